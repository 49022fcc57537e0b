# A write that extended a file waited for our own probe

**Found by.** An independent check of clients' records under faults of disks, by a model.

**How it showed.** An edit hung for 220 s during an upgrade. Neither the upgrade nor a fault was needed: with `SEED=22 FAULTS=none DISK=250`, `disk_history.py` hung in four runs of five on crowded CPUs, each time in a `pwrite` that extended a file.

**Cause.** To raise the kernel's size without the inode's lock, a thread of ours calls `statx` while we hold a pass at the file's gate. A `write` grants that pass between two of its requests, and is not answered until the pass is back.
On Linux 7.3 that `statx` slept in `fuse_update_get_attr` for as long as an extending `write` was under way, so each waited for the other. We saw this in the threads' stacks, and did not find that kernel's source.

**Fix.** If the `statx` has not returned within 20 ms and a `write` is under way, we first see to it that no later answer can change the size, and wait for threads that have an answer already.
Unless the kernel has taken the size by then, the pass is given back (`Revalidator::grow_unless_held_up`). The size follows when the `write` is over, as it did on kernels that ignore such an answer.

**Test.** `a_long_write_that_extends_a_file_returns_though_another_node_changes_it`. It is a race, which showed in about half the runs without the fix.

**Cost.** Such a `write` pauses for 20 ms.
