# A group waited for ever for a log that nobody had

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** By reading, and then in a test. A whole group restarted, and the member with the newest log died or lost its disk between the census and the election.
The two others never elected a leader, even once the third was back, and refused `recover`.

**Cause.** After its census, a replica neither stands nor votes for less than the newest log that it was shown. That bound was never looked at again.
The window is a second, but lasts for as long as that member's disk is full or stuck.

**Fix.** A voter that still owes a log, and has had no leader for 5 s, takes the census again (`review_owed_log` in `consensus/src/replica.rs`). Any census after a start
bounds what the replica may have forgotten. If a member is missing, `status` names it, and `recover` begins an era as ever. Raft runs meanwhile, so an election ends the census.

Restarting the replica would be simpler, but would turn a long cut of its links into a restart, which needs every member to answer.

**Test.** `members_do_not_wait_for_ever_for_a_log_that_was_lost_after_their_census`.

**Cost.** None while there is a leader.
