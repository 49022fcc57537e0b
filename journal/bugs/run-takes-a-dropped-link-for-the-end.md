# `run` gave its job up when its node dropped an unused link

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** On a host where `run` got no CPU for half a minute, it ended with "the link to compute-2 broke" in two runs of three, and its healthy job was cancelled.

**Cause.** By reading: after such a pause its link seems silent, so it makes a new one. The node closes that if nothing comes on it for 15 s, and stays on the old one. `run` took the end of any link for final.

**Fix.** Only the end of a link that the node has taken up is final. After any other, `run` makes another.

**Test.** `a_job_outlives_a_new_link_that_its_node_drops_unused`.

**Cost.** None. If the node has died, the manager's word ends the wait, as before.
