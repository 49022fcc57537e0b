# Descriptors of unlinked FIFOs and folders went stale

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After `mkfifo p; exec 3<>p; rm p`, `fstat` of the descriptor failed with `ESTALE` within seconds, and so did `cat`. So did an open folder, and `O_PATH`.

**Cause.** Only opening a regular file takes a hold, so the storage nodes destroyed the inode. FUSE hears nothing of the opening of a FIFO or a path.

**Fix.** The file client answers with the attributes that it last knew, and no link. Holding every inode that a kernel knows would keep deleted files' space for as long as any node caches their names.

**Test.** `descriptors_of_fifos_folders_and_paths_outlive_their_names`

**Cost.** None.

## Changing them, and opening them again

**How it showed.** `fchmod`, `futimens` and an `open` through `/proc` still gave `ESTALE`.

**Fix.** The kernel forgets a removed inode as soon as nothing uses it. So the machine that removes the last name holds the inode until then (`inode/holds.rs`), and everything works.
If another machine has removed it, a change of mode, owner or times is made to the attributes that this one last knew.

**Tests.** `what_a_machine_has_removed_itself_lasts_just_as_long_as_its_descriptors`, `a_removed_file_in_tmp_can_be_opened_through_a_descriptor_of_its_path` and `what_another_node_has_removed_can_be_changed_through_its_descriptor`. All failed before.

**Cost.** If a heartbeat falls between a removal and the kernel's notice, the file's room comes back a second later.

**A flaw in that fix.** An independent test of it, by a model, hung a job for good. So that its hold came in time, a removal kept every new orphan in the rack alive until it returned. In `/tmp` it can wait for a commit that waits for a quota, and so for those orphans.
It now takes its hold as a creation does (`a_removal_in_tmp_that_waits_for_a_quota_keeps_no_file_from_being_freed`).
A lookup in `/tmp` closed the same circle, ever since a refusal has waited for orphans without limit. It now keeps none, since the kernel lets no removal pass it there. The test has both.

**What stays.** The contents and extended attributes are gone if another machine removed the name. To a FUSE server, an `O_PATH` descriptor looks just like a cached name: the kernel calls no `open` for it (`do_dentry_open` in `fs/open.c`).
The only way to tell them apart is to have the kernel evict the inode if it can (`fuse_notify_prune`), and that drops its cached pages. Each machine would have to hear of every removal in the rack before any file could be destroyed.
For the same reason nothing is held if the kernel has known the inode by a second name, which it may still cache. Nor does it say which file a rename replaces in `/tmp`.
`a_file_that_another_node_has_removed_can_be_opened_through_a_descriptor_of_its_path` is expected to fail.
