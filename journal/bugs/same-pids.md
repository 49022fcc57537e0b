# Every job had the same pids

**Found by.** Using the rack as a new user would: an array whose script names a work file after `$(uname -n).$$`.

**How it showed.** Each job has a pid namespace, which counts from 1, so `$$` was 2 and `$PPID` was 1 in every job. Two tasks on one node shared one work file, delivered each
other's results, and were `COMPLETED`. It needed no fault. Lock files, abstract sockets and seeds that are made of a pid met the same.

**Options.**

| Option | Why not |
|---|---|
| No pid namespace | Jobs would see and signal each other, and a job that moves could not keep its pids |
| One fixed range for each job, from the manager | There are 4,194,304 pids, and 64 nodes of 128 CPUs run 8,192 jobs: 512 each. A job may have 8,192 threads or more, and one that went round its range would use a pid again after 512 forks, where Linux takes at least 32,468. More ranges would put the manager on the path of a fork |
| A random first pid | Among 8,192 tasks, 8 pairs would have the same `$$`, and jobs on one node would run into each other as they fork |
| The namespace's own `pid_max` as the range's end | The kernel then wraps to 300, in every job |
| Stop each `clone`, and choose its pid | A second stop for every thread |
| **A slot from the job's id, then ranges from its node** | Chosen |

**Fix.** A job begins in a slot of 251 pids that follows from its id, so any 8,192 consecutive jobs begin apart on whatever nodes, and the manager stores nothing. Before the slot can run
out, the job takes the next free range of its node's pool, which goes round 2,097,152 pids from a random start. A requeued job, and one whose slot an older job still holds, begins in the pool.

- The supervisor sees a pid only after the kernel has given it, but the thread that made it waits. So it asks for a range when fewer pids are left than the job has threads, plus 64.
- Only a member of a namespace can set its `ns_last_pid`. Pid 1's main thread can wait for the job's files, so a second thread does it, with that one capability.
- The node's table is a file with a byte-range lock for each range. The kernel frees them when a job ends, and no monitor is asked. Of an old range, only the pids that are still in use are kept.
- A job that moves must take its living pids in the target's table, one by one. If another job holds one, the target declines, as it would for a port.

**Siblings.**

- `$PPID` was 1. The first process now has a parent, `job-parent`, which exits when it does and leaves it for pid 1 to reap. Programs that take a parent of 1 to mean that they are orphans are right again too.
- A program that finds its own host in a lock file asks `kill(pid, 0)`, and breaks the lock of a dead owner. In another job's namespace every owner was dead. That call now succeeds for any pid that another
  job holds in the node's table. It errs towards alive, since the table has ranges and not processes.
- The host name and the boot id were the machine's, so the nodes of a rack on one host looked like one. See [node-names-were-not-host-names](node-names-were-not-host-names.md).

**Cost.** It is within the noise of a busy machine. In three alternating runs, a thread took 104 to 139 µs before and 136 to 147 after, a `fork` 213 to 276 and 235 to 271, and a whole empty job 22.7 to 25.0 ms and 23.1 to 27.2.

**What remains.** Failed forks could carry a child past its range, until [every `clone` stopped](failed-clones-left-the-range.md).
A program that looks for a lock file's owner in `/proc`, as `ps -p` and psutil do, takes a living owner in another job for dead.
For one live pid of another job on the node, `kill -0` gave 0 and `ps -p` gave 1. That is a limit. Nothing can be mounted on a `/proc/PID` that does not exist, so showing it would mean serving all of `/proc`, at
[a dozen times the cost of a read](size-counted-only-the-cache.md). And the script would still be wrong whenever its jobs land on two nodes, as it is under Slurm.
`ps_finds_the_owner_of_a_lock_file_in_another_job` is expected to fail.

**Tests.** `jobs_and_their_steps_have_pids_of_their_own`, `jobs_that_outgrow_their_first_pids_do_not_get_each_others`, `the_jobs_of_64_full_nodes_begin_with_different_pids`,
`a_pid_is_given_again_only_when_it_is_free_and_the_pool_has_gone_round`, `the_owner_of_a_lock_file_is_alive_to_other_jobs_on_its_node_until_its_job_ends`,
`a_job_ends_with_its_own_status_whatever_it_does_to_its_parent`.
