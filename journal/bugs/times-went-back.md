# A later change had an older time

**Found by.** The checker of the promises, with real programs and no fault.

**How it showed.** In `/tmp` and `/dev/shm`, a file that was written just after another had been made was older than that, by up to a tick. CPython's `test_touch_common` failed.

**Cause.** Those mounts use the write-back cache, so the kernel stamps writes, with its coarse clock. We stamped the rest with the fine one.

**Fix.** We take a fine stamp from the kernel, which then stamps nothing earlier (`sys/src/clock.rs`). At first we took its coarse one, and a folder's time then did not always show a change
(`a_folder_shows_each_of_this_nodes_changes_at_once`).

**Test.** `of_two_changes_in_a_row_the_second_never_has_the_older_time`.

**Cost.** A memfd is made and closed for each change. With a pipe in its place, creating a file in `/dev/shm` took 156 µs in one timing, where it had taken 76.

**Not chosen.** `CLOCK_REALTIME_COARSE`. Since Linux 6.13 stamps can be ahead of it, so times would go back the other way.
