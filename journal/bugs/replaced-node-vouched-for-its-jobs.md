# A node on a new machine vouched for the jobs on its old one

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** By reading. A compute node is cut off, and is started under the same name at another address within 8 s. Its jobs' next attempts then began while the first still ran.

**Cause.** Any join ended the wait for a fenced node's jobs, since a monitor's jobs do not outlive it. But only one at the same address shows that the last has gone.

**Fix.** After a join from another address the wait runs its course.

**Test.** `a_node_that_joins_from_another_machine_does_not_vouch_for_the_jobs_on_its_old_one`.

**Cost.** Up to 8.5 s for those jobs.
