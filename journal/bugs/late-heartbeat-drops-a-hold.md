# A late heartbeat destroyed a resumed job's open file

**Found by.** An independent test of suspending and moving, by a model.

**How it showed.** A job kept an unlinked file open, and was suspended. Its node was cut off from the storage nodes for 2 s as it resumed. About one time in five, the file was then destroyed.

**Cause.** The leader took whichever heartbeat came last for the newest. A request is sent again by another route after a cut, and the first copy can still arrive. It lacked the hold that the node had taken since. We did not trace such a heartbeat, but the failure ended with this fix.

**Fix.** Heartbeats are numbered. A heartbeat also says which leader's term its session has heard of, so that a new leader trusts none from before its election, and a deposed leader's answer confirms no hold.

**Test.** `a_late_heartbeat_gives_up_no_hold_at_the_same_leader_or_the_next`. The unit test was not run without the fix.

**Cost.** After an election, deleted files are destroyed about 0.2 s later.
