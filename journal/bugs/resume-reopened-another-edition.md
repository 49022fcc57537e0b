# A resumed job opened another edition of a file that it had read

**Found by.** An independent test, by a model. [An earlier fix](resume-read-two-editions.md) had covered only overwrites of files that were open at the checkpoint.

**How it showed.** A job read its input in two passes, with a checkpoint between them. The input was replaced, and the job's node died. It resumed, took its second pass over the new edition, and completed.

**Cause.** Nothing remembered a file once it was closed, and nothing watched the names by which a job finds its files.

**Fix.** The file client notes each shared file that a job opens for reading, its folder, and each symbolic link that the job looks up. The list goes along in moves and checkpoints. From version 16 the metadata service indexes it, with the folders above (`names/checkpoints/inputs.rs`).

- Any change to the contents of such a file voids the checkpoint. One that was still open may grow, as before.
- When one of those inodes loses its name, the checkpoint notes that name, and is void while another inode has it. So a plain removal or a renamed folder costs nothing.
- A file that has changed again between the job's last `close` and the checkpoint may grow too, so that a busy log does not void all the job's later checkpoints. At first such a file was not watched at all, and a tester replaced it after one append.
- A snapshot counts as a whole, and its deletion voids the checkpoint. That too was a tester's find: its name can be given again.
- The list has room for 16,384 files and as many folders. For the rest it keeps the lowest and the highest inode number, and all inodes between are watched.

A job also gets a new checkpoint soon after the rack's version has risen, since its old one has no such list.

| Other ways | Why not |
|---|---|
| Compare versions at the claim | The job's node would not hear of the loss, and would take no new checkpoint |
| Void at any removal or rename | Cleaning up inputs that a job has consumed would make it begin again, and fail |
| No checkpoint beyond the bound | Jobs that read large data sets of small files need checkpoints most |

**The same mistake in locks.** [A lock file](lock-folder-was-set-aside.md) could be taken over by turning a symbolic link on its path, which the list now covers. A neighbour's overwrite passed for the job's own. Now only a write that the checkpoint guards does.

**Tests.** `a_job_that_reads_its_input_twice_never_mixes_two_editions`, `changing_or_replacing_a_file_that_a_job_has_read_voids_its_checkpoint` and `a_lock_file_that_is_taken_over_through_a_link_or_on_the_jobs_own_node_voids_its_checkpoint`.

**Cost.** The kernel no longer caches the names of symbolic links, so each use of one in `/rack` takes a request to the node's file client. Each listed inode takes 256 bytes of the room for names. A job begins again if an input is replaced while its node is down, even one that it would never have opened again.

**Not covered.** Closed files in site folders. What a job had read before a move or a suspension that came before version 16, since a node of the last release keeps no list. A file that the job first opens after its checkpoint, and a name that it has only listed or looked at. A file with several hard links is watched under all of them, but only the folders above the last name that its node looked up.
