# Page tables went in one message

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job of 1.2 GB had over 256 MiB of tables in one group. After one memory node's loss the survivors' link was closed and made again
for ever. Repair never ended, and every job that wrote hung.

**Cause.** A shard's whole image was one message, made and installed under the node's lock. The receiver refused it, and the sender tried again.

**Fix.** An image goes in parts of 256 KiB, as fast as the link takes them. The shard takes no change meanwhile, and its writer is asked again afterwards. The incoming node builds
the shard aside, so an old copy serves reads until the new one is whole. A layout that forks share is sent once. Of the other lists in memory messages, pages were bounded already, and steps, groups,
spaces and jobs are bounded by the counts of groups, processes and jobs. A layout of over 4 million mappings now ends its job.

A change that names another's job, repeats a group or has the wrong digest key is now refused where it first arrives. Passed on, it could have broken a link between memory nodes again and again.

**Tests.** `tables_of_any_size_go_in_small_messages_and_hold_up_only_their_own_job`, `tables_of_many_forks_in_one_group_are_rebuilt_while_they_change`,
`a_writer_that_lies_can_neither_speak_for_another_job_nor_have_a_change_grow_on_its_way`. The simulator sends tables in parts too.

**Cost.** A job's writes to a group wait while over 256 KiB of its tables there are sent, which takes a job of about 35 GB. The protocol has changed.
