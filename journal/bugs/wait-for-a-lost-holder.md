# The wait for a lost holder's lease had no margin

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job that listed the folder of a node without power took 2.9 s, and on a busy host over the promised 3.

**Cause.** A node must outlive an outage of 2.5 s, and its unsaved changes with it, so its lease cannot end sooner. We ask for 2.62 s of lost pings, and the last ping takes 0.05 s to be lost.
The rest was slack: up to 0.04 s until the leader noticed the recall, and up to 0.05 s between pings.

**Fix, in part.** A recall wakes the leader's watch, and pings overlap on a grid of 25 ms. The session now ends 2.68 s after the job asks, also at a load of 25 for each CPU, where it was 2.73 to 2.77 s.
Three commits add 0.01 to 0.04 s. What the job does before and after is its own time.

**Test.** `a_ping_does_not_wait_for_the_one_before_to_be_lost`.

**Cost.** A holder that is being recalled is pinged twice as often.

**Not taken.** Less proof would kill the jobs of a node whose outage is timed a little generously. Ending the lease without the session would rest on the holder's clock.
Pinging holders that nobody waits for would not shorten the longest wait.

**Still open.** No wait can be under 2.5 s, and a busy host can take the rest: `a_job_that_needs_a_lost_nodes_lease_ends_within_three_seconds`.
A leader that is elected after the loss counts too late, so the wait ends with the fence: `a_lease_that_is_lost_along_with_the_names_leader_is_free_within_three_seconds`. We have not tried having followers ping.
And a leader that gets no CPU for over 0.1 s cannot count that time, since the holder may have been back meanwhile: `a_starved_rack_waits_under_three_seconds_for_a_lost_node`.

**Other late answers.** We traced the 19 of one check, whose host had 110 to 260 runnable threads for 32 CPUs. Nine were waits for a lock that five to ten others held in turn. Two were sequences of
many calls, while their node completed others every second. One was this wait and 0.6 s of its own work, and one in `/tmp` ended 0.5 s after such a wait, which we could not tie to it.
Six were whole rounds of paging: four with no fault of a memory node, one that was 2.4 s old when its fault came, and one under a lossy node that took 3 s to be suspected.
