# Who serves a fault, and on which CPU

A job that misses at random runs at the speed of one miss. The fetch takes 14 to 17 µs, yet the first pager took about
100 µs from one miss to the next. The rest went on waking CPUs: the handler's, and then the thread's again.

All figures are µs from one miss to the next, for each thread, on random pages with half of them dirtied. They were taken
on four CPUs of a busy host, so trust the ratios.

## First, in a small C program

| Handler | One thread | Four threads |
|---|---|---|
| Asleep in `poll` | 115 to 128 | 45 to 89 |
| Asleep, with the CPUs kept from halting | 86 to 116 | |
| A spinner on each CPU, in the idle class | 47 to 70 | |
| The same, leaving the idle class for each fault | 56 to 70 | |
| A spinner in the normal class that yields | 33 to 37 | |
| In the idle class, leaving a fault to its own CPU's spinner for 20 µs | 28 to 34 | 34 to 35 |

The last won. The scheduler counts a CPU with only an idle-class thread as idle, so the woken thread goes back there and
no other CPU is interrupted. A normal-class spinner was as fast, but takes time from the job, which has no other cores.

## Then, in the pager

| At `8507650`, switched by `SK_POLL` and `SK_MAIL` | One thread | Four threads |
|---|---|---|
| Sleepers alone, as in the baseline | 94 to 109 | 84 to 93 |
| Pollers (`8846a67`) | 25 to 36 | 59 to 67 |
| Pollers with mailboxes (`118a248`), kept | 26 to 29 | 46 to 50 |

We had guessed that the courtesy delay would keep faults on their own CPU. With four threads it did not. A userfaultfd
gives the oldest fault to whoever reads, so two pollers often swapped faults, and each woken thread then preempted the
other's poller. A profile put 18 µs a miss in those wake-ups. Now a poller remembers which thread preempted it, and others
pass it that thread's faults. 97% are served where they arose.

Jobs whose traffic is mostly bulk gain nothing: at a 50% cache the matrix product, DuckDB and the JVM took 6.2, 12.2 and
9.3 s with sleepers alone, against 6.6 to 6.9, 10.7 to 13.5 and 10.2 to 10.4 s.

## In the faulting thread

With `SIGBUS` in place of a sleep, a thread can fetch its own page. We built that against real memory nodes (`77839fe`,
removed in `6d47a10`), beside handlers at their best: pinned, with a userfaultfd for each thread. Neither side evicts or
keeps tables. A system call on an absent buffer fails with `EFAULT`, so the fallback touches the buffer and calls again.

| One quiet EPYC host, one run: median µs, and misses a second | In the thread | Handlers |
|---|---|---|
| One thread, loads | 27.1; 33,000 | 31.8; 27,800 |
| One thread, system calls | 31.5; 27,700 | 34.3; 26,000 |
| Four threads, loads | 29.8; 113,800 | 33.6; 104,000 |
| Four threads, system calls | 34.3; 100,600 | 34.6; 103,200 |
| Sixteen threads, loads (the memory nodes were the limit) | 88.5; 112,400 | 91.9; 109,000 |

It saves 4 or 5 µs, as we had reasoned, and it cannot be hidden. Programs block `SIGBUS` or have handlers of their own, the
signal needs stack that may itself be evicted, and a real fallback would have to know every buffer of every system call,
including those that fail after doing half their work. The program would also hold the job's links and tables. Handlers stay.

## Why four threads were slower than one

We had put the gap down to queueing at memory nodes and to write-protected spans. That was wrong. A picture of every context
switch showed **the four threads sharing one or two CPUs** for tens of milliseconds, while the other pollers had nothing to
do. An eviction chases a thread to a neighbour's CPU. The scheduler thinks that CPU idle, so the thread stays there, and
two threads that sleep in turn never look like load.

Now a poller with nothing to do takes a fault that waits at another (`a55be8b`). Before waking the thread it promotes the
crowded poller for a moment. That CPU then has load, and the scheduler moves the thread to its waker's.

| Four threads on four CPUs, quiet EPYC hosts | Misses a second | p99 µs |
|---|---|---|
| Before (`55523b1`) | 54,000 to 55,000 | 400 |
| Taking over faults, without the promotion | 60,000 to 61,000 | 170 |
| With it (kept) | 66,000 to 69,000 | 150 to 160 |
| Never taking over (an earlier trial on another host, where taking over gave 56,000 to 65,000) | 38,000 to 46,000 | 250 to 270 |

All but the first row include three smaller changes (`4242ba7`, `cb5ffaf`):

- The agent runs on its caller's CPU. Each eviction used to preempt three pollers, any of which might hold the job's lock.
- Only one worker is woken for a batch, and choosing victims holds the lock for less.
- A memory node passed its polling to another thread whenever four requests in a row were waiting. That wake-up cost more
  than it saved: with sixteen threads a fetch took 109 µs with it, and 45 without.

**The mix gained nothing that we could show.** The geometric mean of the matrix product, sort and the JVM at 50% and xz at 75%
was 1.96 and 1.86 before, and 1.81 and 1.88 after. Spinning on `poll` for an answer, and yielding less often in memory
nodes, changed nothing in the storm and were not kept.

## What it costs

- **CPU seconds.** Pollers burn the idle time of the job's own CPUs, and the tables show it. Single-threaded SQLite's
  monitor used 48 s in a run of 15 s, so pollers with no faults now rest (`3828bd8`).
- **A poller can be preempted for long.** A sleeper checks them every millisecond, and takes over if the CPUs are crowded.
  A job whose CPUs are shared with outside work still pages badly at times.

## What is left

**Sixteen CPUs are slower than eight.** Eight threads take 77,000 to 86,000 misses a second, and 32 take 58,000 to 61,000
(44,000 before). Two locks are shared by all. Sixteen threads waited some 30 µs a miss for the job's lock, whose data
moves from CPU to CPU. And the kernel wakes a thread while it holds the userfaultfd's lock, where a profile of 32 threads found 40% of
all time. A userfaultfd and a table for each stripe of addresses would cure both. That was only reasoned about: it splits
the program's mappings, which `mremap` would show.

The watcher frees a fault that has waited 3 ms in a mailbox (`a1cbea8`). With 0.1 ms, 32 threads kept losing their homes and fell
to 34,000, though on another host and with twice the memory.

Memory nodes are no longer the limit. Three served 101,000 to 104,000 single reads a second to sixteen threads. Now more of their
threads poll while a flood lasts (`0299b52`), and they serve 242,000 to 251,000, with a p99 of 0.14 ms instead of 0.75.
