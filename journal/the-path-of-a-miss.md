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

Serving the fault in the thread itself, by `SIGBUS`, was only reasoned about. It saves some 4 µs, but a system call on an
evicted buffer then fails with `EFAULT`, and programs block signals or have handlers of their own.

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

## What it costs

- **CPU seconds.** Pollers burn the idle time of the job's own CPUs, and the tables show it. Single-threaded SQLite's
  monitor used 48 s in a run of 15 s, so pollers with no faults now rest (`3828bd8`).
- **A poller can be preempted for long.** A sleeper checks them every millisecond, and takes over if the CPUs are crowded.
  A job whose CPUs are shared with outside work still pages badly at times.

## What is left

With four threads, about 27 µs are the path itself, 7 are eviction, and most of the rest is queueing at memory nodes and
waiting for write-protected spans. Hiding eviction in the wait for the network was only reasoned about: it would keep
spans protected for several milliseconds.
