# Two tests waited for an election that a replica kept losing

**Found by.** A comparison of tests' times across runs of CI. Two tests of saved racks mostly took 30 s, but had once taken 135 s and 143 s. CI stops a test after 480 s.

**How it showed.** Both kill the leaders until each of six replicas has led. In 17 runs that took from 3 to 48 rounds. In the long ones, two replicas of a group took turns, and the third never won.

**Cause.** The tests were wrong to count on luck. Openraft draws a replica's election timeout when it starts, and again only when it stands (`resample_election_timeout`). The killed replicas drew anew in every round, while one with a long timeout kept it.
So the chance of needing over *n* rounds fell only as 1/*n*. The product is not harmed, since any replica may lead.

**Fix.** After a round that shows no new replica, those that have yet to lead are restarted, and so draw again. Each must still lead, and give every file, job and log. 15 runs then took at most 9 rounds.

**Test.** `a_crashed_rack_of_format_7_opens_with_all_that_was_confirmed_on_every_replica` and `a_disk_of_format_7_that_comes_back_much_later_catches_up`.

**Cost.** None.
