# A test subtracted one leader's count from another's

**Found by.** Repeating `a_starved_rack_waits_under_three_seconds_for_a_lost_node` on a host with seven times more work than CPUs.

**How it showed.** One run of about 30 failed in its set-up, with "attempt to subtract with overflow".

**Cause.** The set-up waits until a node answers from its leases, and tells that by the count of requests that the metadata service's leader reports. The leader was slow and handed over, and its successor's count was lower.

**Fix.** A round of that wait counts only if the same node led before and after it. The bound is unchanged.

**Test.** Those that call `earn_leases`. Tests that count requests only once still assume one leader.

**Cost.** None.
