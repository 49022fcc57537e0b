# A job's host name changed though nobody had asked for a move

**How it showed.** The rack [moved a batch job](../admitting-by-present-use.md#moving-a-job) off a node that had been short of cache for 30 s. A job that makes a path from its host name, once before the move and once after, then misses its own file.
What the rack does of its own accord must not change what a job sees.

**Cause.** A moved job takes its new node's name. That is right for `move` and `drain`, which somebody has asked for.

**Fix.** Such moves happen only if the operator sets `move_jobs_after_seconds`. The compute node reads it, and without it never calls a shortage lasting. So the managers' rules and all messages are as they were, and a short node still takes no more large jobs.

An independent test, by a model, set it to 0, and two jobs made five moves in 12 s. A moved job's refill had counted as a shortage, and the node that it had left had room. So a shortage now lasts only while a node's jobs do not fit its cache.

| Other ways | Why not |
|---|---|
| Keep the old name | An address that the job publishes later would lead to the wrong machine |
| Move only jobs that have not read the name | Shells and Python call `uname` as they start, and the name is in each job's variables too |
| Remove these moves | A site whose jobs ignore their host names can use them |

**Cost.** By default, jobs that have outgrown their node page until one of them ends, though another node may have room. What the moves gain has not been measured on a real rack.

**Removed.** With the setting off by default and no measured gain, these moves left the product before any release had them. [The patch](../patches/moving-jobs-off-short-nodes.patch) puts them back, with their tests.
