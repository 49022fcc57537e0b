# A submission that was sent again could run twice

**Found by.** [Reading the code](../liars-strangers-and-clocks.md).

**How it showed.** In a unit test: the first try is admitted, 20,000 later jobs push it out of the history, the leader's clock leaps ahead, and the next try makes a second job.

**Cause.** The leader subtracted the try's age from its own clock, and compared that with the date of the newest forgotten job. It needed no wrong clock at all if a frozen replica
passed on a try late, since that still had its small age.

**Fix.** A submitter first asks for the queue's position: the last job, and the submission that ended last. Submissions are forgotten in the order of their ends, so while that one is remembered,
every later one is. No clock is read, and nothing more is stored.

Keeping tokens for longer would only have moved the limit. Each replica's monotonic clock would have refused every submission that waited through a restart of the managers.

**Test.** `a_forgotten_submission_cannot_run_again_and_a_new_one_can_whatever_the_clock_does`.

**Cost.** One more call to the leader for each submission, with no write. Commands of the last release are still judged by the clock.
