# `recover` without a cut-off leader wedged the group

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A member restarted while cut from the leader, and the operator recovered without that leader. With the link mended, the three never agreed on a leader again.

**Cause.** The override's vote named the excused member. A leader that hears of a higher vote for itself neither steps down nor commits, and its heartbeats kept the third member from voting.

**Fix.** The override's vote is for nobody (`consensus/src/era.rs`).

**Test.** `a_leader_that_was_only_cut_off_makes_way_after_an_override`.

**Cost.** None.
