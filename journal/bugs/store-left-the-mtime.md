# A store to a mapping left the file's time as it was

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A job stored to a mapped file and kept the mapping. Its mtime was unchanged 40 s later, so `make` and `rsync` in the same job skipped it.

**Cause.** Without its write-back cache, FUSE tells us of a store only when the page is written back.

**Fix.** A job's `stat` of a file that is mapped for writing on its node has the dirty pages written back first.

So does a `stat` on a login machine, which at first was left as it was. That machine cannot tell a mapped file from one that is open for reading and writing, and opening each would break programs' write leases.
Only the holder of a file's one handle can have such a lease. So the file is left alone if that handle's opener has no mapping of it in `/proc`, has no children, and has closed none of its descriptors.
Otherwise we look for a lease in `/proc/locks`, which is slow to read. At first we did not, and an independent test, by a model, had a lease's holder killed by `SIGIO` (`a_stat_on_a_login_machine_breaks_no_write_lease`).

**Later.** The time still changed late under a write lease, and for a mapping that had become read-only. Now any shared mapping counts, and under a lease the mount [borrows its holder's descriptor](write-lease-lost-direct-reads.md).
The test of login machines got a case for each, and failed before.
That test then failed beside another: a lease on any file with the same number, on any file system, had been taken for this file's. The device is now compared too.

It still failed in 1 of 15 runs, and a loop of its case with a lease had the old time in 20 of 268 turns. The mount's other work had begun to break the lease. `/proc/locks` lists such a lease as the read lease that it will become, although it still keeps every opener out.
Now a refused `open` also leads to borrowing, and the loop gave 0 of 208. The test has a case that begins the break itself, which failed in 4 of 5 runs before.
A refused `open` reads the list up to three times, since the kernel gives it out in pieces and skips a line if an earlier lock ends in between. We have not seen that cause a failure.

**On a crowded machine, each such `stat` took 0.1 to 1.2 s,** and two tests in `files/direct_reads.rs` that call it thousands of times timed out. We suspected a new commit in `stat`, but 0.4.0 was as slow beside it.
`strace` showed single reads of `/proc/locks` taking 20 to 50 ms: each can wait for an RCU grace period, and Rust began with reads of 32 bytes.
The lease of a file's only handle also shows in its opener's `fdinfo`, so we now look there. The machine's list is read, in large pieces, only if the opener has no descriptor left.

**Left.** A mapper that is no child of the opening thread is not found, nor the descriptor of a lease whose taker has closed it. `a_stat_on_a_login_machine_finds_a_store_by_a_descriptor_that_another_process_opened` is expected to fail.
The kernel tells of a dirty page only through a descriptor. So each `fstat` of a file that is merely open would have to read `/proc/locks` and open the file, which takes milliseconds and shows in `inotify`.

**Tests.** `a_store_in_a_job_gives_its_file_a_new_time_at_once_and_only_once`. It was written with the fix. `a_store_on_a_login_machine_gives_its_file_a_new_time_at_once_and_only_once` failed before.

**Cost.** Such a `stat` waits for the write-back. Any `getattr` of such a file looks at its caller's system call. Neither was timed.
