# A later change had an older time

**How it showed.** In `/tmp` and `/dev/shm`, a file that was written just after another had been made was older than that, by up to a tick. CPython's `test_touch_common` failed.

**Cause.** Those mounts use the write-back cache, so the kernel stamps writes, with its coarse clock. We stamped the rest with the fine one.

**Fix.** We use the kernel's stamp too (`sys/src/clock.rs`).

**Test.** `of_two_changes_in_a_row_the_second_never_has_the_older_time`.

**Cost.** A pipe is made and closed for each change, which takes a few microseconds.

**Not chosen.** `CLOCK_REALTIME_COARSE`. Since Linux 6.13 stamps can be ahead of it, so times would go back the other way.
