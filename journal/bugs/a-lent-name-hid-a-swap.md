# `..` was wrong after a rename had raced a swap

**Found by.** `dot_dot_is_right_after_a_rename_has_raced_a_swap`, which failed once in a whole run of the tests.

**How it showed.** A job worked in `queue/a` and renamed it to `done/a`, while another node kept swapping `a` and `b`. Afterwards the job's `..` did not list its working folder.

**Cause.** The kernel moves the folder that it has found at the old name, and the metadata service moves the one that is there by then. [We noted that](kernel-misjudges-a-racing-rename.md), but
learnt what the kernel had found only from the thread's last lookups. A [lent name](../lending-to-the-kernel.md) needs none. So it took a swapper that began about 0.1 s late, while the job's node still had its leases,
and whose first swap came between the kernel's use of the name and our request. We had suspected the leases that are wanted in the background, but the hole is as old as lending.
The failing run left no trace, so this is the one cause that we could find which fits its steps, and not a proof.

The same reading found four more ways in which our record of the kernel's place for a folder went wrong:

| Case | Wrong answer |
|---|---|
| An `rmdir` of a lent name that was swapped meanwhile | The kernel marked the other folder as removed, which then listed as empty |
| Our own lookup, or a thread's that asked nothing afterwards, moved the kernel's name, and the folder then moved back | `..` was the parent in between |
| Our lookup of the new path failed, or found another folder | We took the folder for moved, and never tried again |
| The rename's target was looked up twice, because it had changed | That pushed the source out of the thread's last two lookups |

**Fix.** We no longer guess the one parent that the kernel has. `KernelPlace` keeps every place that it has been told of, and drops one only once that answer is known to be applied, and a later lookup has found
that very folder in its true parent. Until then nothing is lent for the folder, and each `getattr` tries again. `LentNames` remembers which inode was lent at each name, beyond the loan's end.

**Tests.** The three in `files/moved_folders.rs` fail in every run without the fix. Two hold the call on its folder's lock, after the kernel has used the name.
`folders_that_two_nodes_rename_and_remove_at_once_match_a_model` is the first model test of names. It failed in all three runs on the old build, within nine rounds.

**Attempt that failed.** Looking up every old name, to wait out answers that may be under way. A rename holds those folders' locks, so the model test took 200 s in timeouts. An answer counts as applied once its thread has asked again or exited.

**Cost.** About 150 bytes for each lent name, and as much for each folder that the kernel knows.
