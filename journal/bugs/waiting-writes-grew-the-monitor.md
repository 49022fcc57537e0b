# Waiting writes grew the monitor

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Found by reading. A job of 64M, whose 900 threads each wrote the same megabyte to a file of their own, grew its monitor by 812 MB, and was charged nothing.

**Cause.** A write that finds no buffer is copied, so that the FUSE thread can go on. The kernel puts no bound on the requests that programs wait for.

**Fix.** The copies count against a quota of half the job's bound (`quota.rs`). A write beyond it gives `ENOMEM`, and the job is killed with the advice to raise `--mem`.
Sampling would not do, as the copies grow by a gigabyte a second.

**Test.** `a_job_is_charged_for_its_writes_that_wait_in_the_monitor`.

**Cost.** A job of 64M can have only some 100 writes of 1 MiB waiting at once, and one of 1G some 570.
