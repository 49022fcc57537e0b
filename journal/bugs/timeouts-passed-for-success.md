# Timeouts in the file client passed for success

**Found by.** A review of the code, by a model.

**How it showed.** A review listed eleven waits that went on after their time had run out. Only the mount's was shown to lose data on a rack.

**Cause.** Most of them break a deadlock, and were written as if the awaited event had come.

**Fix.** Each was looked at:

| Wait | Now |
|---|---|
| For a reader, or a thread that has learnt a size, to get a CPU (2 s) | No limit while the thread can run. Merely removing the limit hung a test, since a zombie looks like a thread that waits for a CPU |
| For a job's stores before it changes a name on a full rack (1 s) | They are written back, which needs no lock and has no limit. If the file cannot be opened for that, and a drop takes over 1 s, the call gives `EBUSY` |
| For the mount's last writes (2 s) | [The grace time, and then an error](lost-stores-went-unreported.md) |
| For the inode's lock, before a mapper frees a version (20 ms) | [The size is raised without the lock](changes-that-missed-mappings.md) |
| For a `getattr` to raise the size, for the supervisor's drop, for a listing's drop, and for a fenced mount's | Unchanged. The work goes on after the answer |
| For our own commit, before pages are dropped | Unchanged. It only saves a needless comparison or drop |
| For a drop that needs a `write`'s locked page | Unchanged. A drop that is still under way keeps the next reads suspect |
| For a stuck truncation, before the guard is taken again | Unchanged. That truncation is then refused, and asks again |
| For the inode's lock, and then for pending commits, before a guard makes way (3 s each) | No limit. The circle that these broke no longer forms, since [no guard waits for a mapping](guard-waited-for-a-mapping.md) |
| For an earlier cut, in a truncation (3 s) | It comes before the change, and gives `EBUSY` after 10 s. The kernel ignores a cut that begins during the truncation |
| For an earlier cut, in a `write` (50 ms) | Unchanged. Its answer makes void a cut that the kernel has yet to take. Any other needed a guard that had made way too early, or a loss of writes, which fails that `write` |

**Tests.** `the_file_client_ignores_no_timeout_without_saying_what_follows` reads the code. `no_two_changes_of_a_mapped_files_size_stall_each_other` made the guard's time run out. No test has got a wrong result from that, from the cuts or from the first two.

**Cost.** A reader that is starved of CPU now holds up that file's changes of size on its machine for as long as it starves. Any stuck call on a guarded file now holds up other nodes' truncations, as only a `write` did.
