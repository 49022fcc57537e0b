# Waiting appends took every buffer

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job starved its own large append, and the same user's job on a second node appended to that file. Another user's write of one byte to another file there took 21 s, until the first job ended.
A login machine that falls silent within an append does the same for the grace time.

**Cause.** Appends wait for the other node's turn to end, and keep their buffers meanwhile. A node has 40 MiB of those for all jobs.

**Fix.** While appends that have waited for over 0.25 s have half of the buffers, writes to other files take theirs from a reserve of their user's (`writer.rs`).

**Not taken.** A limit for each file: twenty files would do as well. Charging the buffers to the job: honest appenders would be killed for another node's slowness. A deadline for the turn would tear the append.

**Test.** `appends_that_wait_for_another_nodes_hold_up_no_other_users_writes`.

**Cost.** Meanwhile each writing user takes up to 4 MiB beyond `file_cache`, and writes more slowly. The users of a login machine share one reserve.
