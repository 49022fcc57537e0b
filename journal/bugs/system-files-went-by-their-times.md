# Jobs could not leave a machine that was installed or upgraded by itself

**Found by.** Independent tests, by a model.

**How it showed.** With `LANG=en_US.UTF-8`, no shell could move or resume between two machines whose locale archives had the same bytes and other times.
And once a package had replaced the rack's binary, every job in an `srun` step lost its checkpoints and held up `drain`, as any job did after an upgrade of the C library.

**Cause.** A system file of over 64 KiB went by its length, its time and its beginning. That also took two files for the same if they differed further on. A file with no name left was refused outright.

**Fix.** From version 16, a large file goes by a hash of all its bytes. A replaced file is copied to a nameless file of root's in the job's `/tmp`, and the manifest names that in its place. The shim keeps both the hashes and the copies for its later descriptions (`supervisor/src/system_files.rs`).

| Other ways | Why not |
|---|---|
| Hash only when the times differ | Images with fixed times would still pass one file for another |
| Keep copies beside the checkpoint, as a suspension does | Each checkpoint would copy them again. And the new node puts such copies in `/tmp`, which is sealed during a move |
| Give each node a copy of the rack's binary | It would mend only that file, and an upgraded node would still decline the job |

**Tests.** `a_job_moves_and_resumes_where_a_large_system_file_has_only_another_time`, `a_job_never_gets_a_system_file_that_differs_only_near_its_end` and `a_job_takes_along_the_system_files_that_an_upgrade_has_replaced_under_it`. Their nodes each have a folder of their own.

**Site folders.** Their files go by their attributes, and two more testers found two faults there. An overwrite that put the old time back went unnoticed, so the digest of such a file has its change time.
And a node whose `[site_folders]` differed from the last node's compared one kind of hash with the other, so it now tries both.
The tests are `a_job_does_not_read_on_in_a_site_file_that_was_overwritten_with_its_old_time` and `a_job_moves_between_nodes_of_which_only_one_names_its_inputs_folder_a_site_folder`.

**Cost.** A job's first description on a node, and each rebuild, read up to 512 MiB of its system files while it is paused. The first description after an upgrade copies up to as much, outside the user's quota.

**Not covered.** A file of over 256 MiB, or beyond the first 512 MiB, goes by its time as before. A file that really differs on the new node, and that the old node still has, is carried only by a suspension.
