# A write that failed removed other machines' appends

**How it showed.** A machine had a file open at 5 bytes. Another appended a sixth, and synced. An asynchronous write on the first then failed, and the file had 5 bytes again. It needs no more than a bad buffer in an `io_submit`.

**Found by** the test for [io_uring's append flags](flags-of-asynchronous-writes.md), whose refusal was such a failure.

**Cause.** When an asynchronous or `O_DIRECT` write beyond the kernel's size fails, `fuse_direct_IO` takes it back by truncating the file to that size. The request looks just like `ftruncate`'s.

**Fix** (`placement.rs`). For a truncation by a handle, to no more than the kernel's size, we look at what its thread is calling. If that is a write, we refuse, and the kernel ignores the error.
There is nothing to take back, since a request that we fail adds no bytes. For io_uring, which can also truncate, we refuse one to just the kernel's size if that is not the file's.

**Not chosen.** Remembering which writes we have failed. One with a bad buffer fails before any request, and a program may well follow a failed write with an `ftruncate` of its own.

**Test.** `a_direct_or_asynchronous_write_that_fails_removes_nothing_that_another_machine_has_appended`.

**Cost.** A look at the thread for each `ftruncate` that does not grow the file. That took a delegated file's from 40 µs to 180, so it is left out where the file is delegated and the kernel is known to have its present size.
At first that missed a run of shrinks, which took 280 µs against 42 in one run, since each makes us forget what the kernel has. So we also note the version whose size went into the last truncation's answer, which the kernel always takes.
In three alternating runs in a job, the median shrink took 149 to 169 µs without that note, and 34 to 40 with it, which is what a growth takes.
