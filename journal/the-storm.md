# The storm, with the new pager

The aim was 150,000 misses a second with 32 threads on 16 CPUs, at a p99 of 1 ms, and eight times the rate of one CPU. The rebuilt pager did 45,000 to 54,000, where the old one did 60,600.
Its first design, [a fault log for each CPU](rebuilding-the-pager.md#choices), was meant to keep pollers off the userfaultfd's queue. Counting showed that they still read it all the time.

Figures are thousands of misses a second on a 32-CPU EPYC virtual machine that ran nothing else, from two rounds of 2 s. They tell large effects only.

| Why a poller read the queue, or waited | Cure |
|---|---|
| A thread had moved to its CPU, and only a read could identify it | One table of known threads for all loops |
| It moved threads on purpose whenever another poller had been idle for an instant | Only to a CPU that no thread has needed for 300 µs |
| Its own page faults were in the log, and nothing explained them | It skips its own process |
| Each read went on for 64 events, nearly all of them in other CPUs' logs | Four at most. Two were too few |
| It slept for the lock on a space's events | It comes back later |
| Sixteen evictions queued for one agent | Four at a time |

Together these gave 110 to 114 at a p99 of 1.1 to 1.2 ms, and 127 at 0.34 ms with 16 threads. Four CPUs gave 69 to 70, and one 24. [Later figures](earlier-figures.md#miss-storms) are with the others.

## What did not help

- Taking wake-ups one at a time in user space, so that they would not spin in the kernel.
- Larger or smaller batches, more buffers, or spinning eight times as long for a shard.
- Not promoting the pollers that might hold a lock.

## What is left

About half of all CPU time is spent on the lock of the userfaultfd's wait queue, in the kernel. Each fault takes it to go to sleep, and each wake-up takes it and walks every sleeper.
We had thought that not reading the queue was the way round it, but reads were only one of its three users. The other two can be avoided only with several userfaultfds for a process.
Each would own a part of a mapping, which splits it, and then `mremap` fails where it works on Linux. We did not build that.
