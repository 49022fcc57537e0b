# Copy on write at the kernel's speed

A worker that is forked for each task ran 7 to 9 times slower than natively, with a cache that fitted it. The kernel does not say when it
copies a shared page. So [the pager protected them all](forks-and-the-cache.md), and each copy cost a fault of ours as well: 860,000 of them
for 48 workers of a 1 GiB parent.

| Option | Verdict |
|---|---|
| Lift protection from more pages at a fault | Lost earlier. Workers touch one page in thirteen, and the rest would be charged too |
| Measure the processes often, and protect when they near the limit | Only reasoned about. Four CPUs copy 6 MB a millisecond, and a measurement takes 30 |
| A `SIGTRAP` from perf after so many faults of a thread | Only reasoned about. A thread can block it |
| A memory cgroup | The rack must work without one |
| **Count faults on each CPU, and take the CPUs away when the cache is full** | Kept |

A fault copies at most one page, so a count of faults bounds the copies. The kernel wakes a real-time thread on the same CPU after every 64 to
1,024. That needs no luck: if the host takes the CPU from the thread, it takes it from the job too. When room runs out, those threads take the census together,
and the job cannot run until it is protected again. A later fault that finds room lifts a whole region. A process that exits gives its copies back.

| 8-CPU EPYC virtual machine, two runs each | Seconds | Native | Faults that we served |
|---|---|---|---|
| `2a0fa89` | 28.1, 24.9 | 3.2, 3.5 | 861,384 |
| The new pager without it | 17.2, 21.9 | 2.9, 3.3 | 839,563 |
| With it | 3.2, 2.9 | 3.5, 3.7 | 8 |

It beats native there only because the pager gave the parent huge pages.

## What went wrong

1. **It first started only when a copy would not fit.** By then one worker of the Python pool had been charged in full, and the pool still took 55,000 faults.
   Starting when sixteen copies would not fit left 629.
2. **The meter lowered its bound to the number of doubtful pages.** A fork raises the bound just before it raises that number, so a wake-up between the two lost
   the parent's whole size. Found by reading. Only a fork lowers it now, behind the barrier.

## What it does not cure

- **`reports` is no faster.** We had taken it for a job that fits. But the benchmark's samples miss its short-lived workers: they give a peak of 410M, which is the parent
  alone, and stopping the processes for each sample gave 516M or more. So its cache of "125%" is too small, the parent's heap leaves, and each worker fetches its own. We left the peak as it was fixed.
- We tried two cures for that in replay, and committed neither. Evicting a stripe from all relatives together took it from 5.57x to 5.46x at 125%. Also fetching the
  parent's pages back after a fork gave 4.96x. At 75% and 50% both together gained 1% or less.
- **Other programs' faults on the job's CPUs count too.** They can only bring a census sooner.
- **The kernel also copies with no fault,** and we first left that to the next measurement. Then six workers of a 400M parent called `MADV_POPULATE_WRITE`, held 2.4 GB
  with a cache of 700M, and were killed. So that, `MADV_COLLAPSE` and `process_vm_writev` are now charged beforehand. The measurement finds what a futex, `mlock` or `khugepaged` copies, and until then the job is over its cache,
  though within [its bound](../SECURITY.md#what-a-job-can-make-its-node-hold).
- Where perf events or real-time threads are refused, or the cache is under 32 MiB for each CPU, pages are protected as before.
