# Starved nodes were taken for sick

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With 60 busy processes for each CPU and no fault, nodes were suspected 16 times in 30 s, at times all three memory nodes at once. No job started, and paging jobs stalled for 9 s.
Each suspicion doubled a node's probation, so on a crowded host some answers took over a minute.

**Causes.** A probe counted the time that its two ends waited for a CPU against the link. Memory nodes alone still ran at niceness 0, and the call that shortens a read thread's slice also reset its niceness.
And slow links could take out two memory or storage nodes of three.

**Fix.** Both ends of a probe read from the kernel how long they have waited for a CPU, and that does not count. A peer that says nothing gets five times as long while its kernel answers pings. Memory nodes run at niceness -10.
Slow links take no second node out if that leaves too few, and keep none out that is needed. The same load then had no suspicion, stalls of 0.2 s, and starts of 1 to 6 s.

**Tests.** `a_late_peer_passes_only_if_it_has_waited_for_cpus`, `slow_links_never_leave_too_few_nodes_for_new_jobs`, `nodes_get_a_busy_machines_cpus_before_other_work`.

**Cost.** The probe's messages have changed. A narrow link with a short queue is found up to 0.2 s later. A node whose machine alone lacks CPUs stays in service until it takes 2 s to answer.

**Not taken.** Asking the kernel whether the whole machine is short of CPUs. On any busy host that would hide links that really are slow.
