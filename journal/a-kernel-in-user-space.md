# A splitkernel that is not a kernel

Servers strand resources: one runs out of memory while its neighbour's sits idle. LegoOS (OSDI 2018) answered with a
*splitkernel*: a monitor for each kind of hardware, each the one owner of its state, and only messages between them. We
wanted that for any x86-64 Linux binary, with right answers while any one machine fails.

These choices were made before the first commit. The figures are from throwaway probes on a shared, noisy virtual machine.
Those are not in the history, so the figures cannot be reproduced from it.

## How loads and stores reach us

| Option | Verdict |
|---|---|
| A kernel of our own, as LegoOS is | Only reasoned about. Programs would have only as much of Linux as we had rewritten |
| A kernel module, or swap on a remote block device | Ruled out. Memory nodes would be a block store, which knows nothing of address spaces, forks or whose page was lost |
| A new allocator, by `LD_PRELOAD` or recompiling | Ruled out. Static programs must work, and stacks and globals are memory too |
| **Ordinary Linux processes, whose faults a monitor serves through userfaultfd** | Chosen. A cached page costs nothing, and every system call is Linux's own |

The doubt was whether this could be right at all, and fast enough. A naive pager with no network ran sort, pandas, NumPy, a JVM
and a static Go program correctly. Here it is beside Linux swapping to compressed RAM, as slowdown in one run each:

| | Swap, 50% local | Swap, 25% | The probe, 50% | The probe, 25% |
|---|---|---|---|---|
| GNU sort | Killed | 3.1x | 2.8x | 2.9x |
| pandas | 1.5x | 2.2x | 2.2x | 2.0x |
| NumPy matrix product | Killed | Over 6x | 3.2x | Over 6x |
| JVM hash aggregation | 14x | Over 13x | 1.9x | 4.9x |
| Go hash map | Killed | Killed | 12x | Over 11x |

So user space was not hopeless beside the kernel's own paging. These are not [the mix](../workloads/README.md#the-mix), and cannot be
compared with its figures.

## Where a process's threads run

All on one compute node, as in LegoOS. The hardware then keeps them coherent, and each address space has one writer. Much rests
on that: the writer can [number its changes](replicating-pages.md) and [remember each page's digest](page-digests.md), so
memory nodes need no consensus. Spreading threads over nodes was not tried.

## What it costs

- **A fault is dear.** A native first touch took 2.2 µs, and one through a sleeping handler 73. Most of the pager is about
  [taking fewer](unit-of-transfer.md), and [waking no other CPU](the-path-of-a-miss.md) for the rest.
- **Linux does not tell us enough.** It gives no access bits, so [replacement](replacement.md) sees only misses. It does not
  report every change of a mapping, so [calls are traced](supervising-calls.md), and debuggers are kept out.
- **Some things can be done only from inside a process,** so each needs [an agent](the-agent.md).
- **A job is no wider than one compute node.** A forked child stays with its parent.

## A wrong guess

The plan put its hope in large units where access is dense, and prefetch for streams. That is enough for some jobs.
But sort and DuckDB, with a quarter of their memory, miss at random millions of times. Mending that took [scouts](scouts.md), which were in no
plan, and [the target for slowdown](../docs/status.md#targets) is still missed.
