# `wait` failed for a job that had succeeded

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** `wait A B` exited 1 with "you have no job B", if B completed and 20,000 other jobs ended while it waited for A.

**Cause.** Jobs are watched in turn, and nothing was left of one that had dropped out of the history.

**Fix.** The state and exit of forgotten jobs are kept, as 200,000 runs of consecutive jobs that ended alike, and given to whoever was watching.

**Test.** `wait_succeeds_for_a_job_that_is_forgotten_meanwhile`, `only_its_owner_learns_how_a_forgotten_job_ended`.

**Cost.** Up to 8M in each manager.

**Not taken.** Watching all jobs at once would still lose the race to a few cancelled arrays, or when `wait` is stopped.
