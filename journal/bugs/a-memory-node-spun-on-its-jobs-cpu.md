# A memory node spun on its job's CPU

**Found by.** CI, where `workloads::gives_its_native_output::reports` ran past its 120 s.

**How it showed.** On a crowded machine, a job of one CPU with 68,000 misses took 82 s. A round trip for one page took 1.2 ms. A trace of context switches showed memory nodes' pollers on the job's CPU for 73% of the time.

**Cause.** The kernel wakes a node's poller on the CPU that sent the request, if no other is idle. After its answer the poller spun there for up to 3 ms, while the pager waited behind it to take that answer.
Its `sched_yield` gave way to nobody, since with autogroups each node is a scheduling group of its own. It would have backed off after a gap of 0.5 ms. But nodes have niceness -10, so the job got the CPU only in shorter spells.
We had first suspected the changes to eviction and to early requests, and that to the pollers' rule for a hypervisor. The counts of misses did not need any of them to explain the time.

**Fix.** Gaps add up in a leaky bucket, which drains at a 32nd of the time. When it holds 0.5 ms the poller stops spinning, and for twice as long each time that it finds the CPU still wanted.
Asking the socket for the sender's CPU was not built. It would spare only the job that asks, and not another job on the poller's CPU.

**A wrong first fix.** It applied to every node. Three nodes with six CPUs of their own then backed off too, probably for each other's pollers. On a quiet machine the pool took 59.9, 47.8 and 46.6 s, against 34.8, 41.7 and 34.6.
SQLite took 28.2, 31.3 and 28.7 s, against 24.5, 31.2 and 23.8. [Switches](../switching-within-a-run.md) in that build explain about 3% of those. So only a node that shares its CPUs with a compute node has the bucket.

**Gain.** These are single runs of unoptimised builds, with a load average of 120 to 200 on 32 CPUs. The job took 21.6 s in place of 82.3. A third of it took 7.8 s, and 19.1 s just afterwards without the fix.
SQLite at 25% shared eight CPUs with all nodes, and four of them with compilers. Optimised builds took turns: 44.9 and 30.3 s with the fix, and 57.4 and 43.4 s without. Shared CPUs have not been timed on a quiet machine.

**Tests.** `a_poller_leaves_its_cpu_to_a_lighter_thread_that_gets_only_short_spells` and `only_a_poller_beside_jobs_adds_up_short_gaps`.
