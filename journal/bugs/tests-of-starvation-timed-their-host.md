# The tests of starved children measured their host's speed

**Found by.** CI, and repeated runs of all tests on a busy host.

**How it showed.** `children_read_all_they_inherit_while_their_parent_always_has_a_fault_waiting` met its alarm of 90 s in two runs. In six runs of CI its siblings took from 7 to 88 s.

**Cause.** The alarm was to turn a hang into a failure, but it limited the whole run. Each of these programs fetches over a gigabyte on one CPU, so its time [follows the share of that CPU that it gets](../parking-and-freezing.md#two-promises-that-stay-out-of-those-runs).
On a host with five times more work than CPUs, one that passed in 32 s in CI was still making steady progress after 200 s.

**Fix.** The work is the same, and the alarm now limits a stall. Some child must start, or read 4 MiB, within 45 s of the last that did. The first has 90 s, as before.

**Test.** We put the [old bug](../following-the-kernel.md) back, by letting the pager serve a process for as long as that has a fault waiting. Both tests whose parent always has a fault waiting then met their alarms.
The build that first had the bug, `2a0fa89`, no longer showed it on so busy a host.

**Cost.** These tests no longer notice a pager that is only several times slower. They may take longer than 90 s on a crowded host.

## Four more that were called stuck

A test gives up on a job that has printed nothing for 120 s. Four other promises of `semantics` took 50 s or more in some runs of CI, and two were given up on that crowded host:
`reading_about_the_machine_loses_nothing_while_the_buffer_is_evicted` and, with freezes, `a_remote_write_is_kept_though_its_target_is_moved_or_made_read_only_meanwhile`.
Neither seems to hang. All four now print a line as they get on, and those two then ended rightly there, after 226 and 131 s. Their work and their checks are the same, and a real hang still fails them.
