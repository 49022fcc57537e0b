# A job was adopted while it gave up root

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** About one start in 1,200 failed with "a process's memory could not be paged (Permission denied)", with a cache of 2M on a node that kept being paused.

**Cause.** An agent [confines itself](privileges-back-through-the-agent.md) with a seccomp filter, which takes `CAP_SYS_ADMIN` or `no_new_privs`. The job's first process dropped the one before it set the other,
and an agent that was made in between had neither. A trace of failed system calls showed the agent's `prctl`.

**Fix.** `no_new_privs` is set first.

**Test.** `jobs_with_a_tiny_cache_start_however_their_node_stutters`, which failed in 10 runs of 50 when ten ran at once.

**Cost.** None.
