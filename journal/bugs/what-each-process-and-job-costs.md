# Each process and each job keeps some memory on the compute node

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it shows.** 700 forked processes in a cache of 16M keep about 40M. Each job takes 0.9 MiB or more, so some tens of small jobs pass the monitor's bound of 64 MiB and 0.5% of theirs.

**Cause.** A process's agent, and the pages with its command line, [cannot be evicted](../../docs/differences.md#memory-that-stays-on-the-compute-node): eviction waits for the agent, and the kernel does not wait for a page that `/proc` reads.
A shim is a process of its own, with stacks, buffers and a heap: 0.65 MiB for an idle job, and 0.2 more in the monitor. `RssAnon` shows another 0.7 MiB for each, which all share with the zygote.

**What was saved.** Another 0.5 MiB was the start of four FUSE buffers, which glibc took from the heap and so cleared. They now have mappings of their own (`an_idle_jobs_shim_adds_little_to_what_it_shares_with_the_zygote`).

**Why it is open.** Both grow with a count that the bounds leave out, so no smaller constant keeps them.

- The cache could be kept by refusing the `fork` that would pass it. That fails a program which Linux runs, and which is within its `--mem`, to save some megabytes. It is already charged for them, and other pages leave first.
- The monitor's bound could be kept by serving all jobs from one process again, where one job's failure ended the others. Taking each shim out of its job's cache would only move the excess into a smaller cache than was asked for.

**Tests.** `hundreds_of_processes_stay_within_a_small_cache` and `a_small_job_for_each_of_many_cpus_leaves_the_monitor_within_its_bound` are expected to fail.
