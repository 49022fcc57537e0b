# What a process costs, alone and among thousands

Figures are from a shared 32-CPU EPYC virtual machine whose other CPUs were compiling.

## Thousands asleep

A wait for any tracee walks past them all, before it sleeps and again when it is woken. With over 512 threads the supervisor now first asks, by name, the four that last stopped or were born,
for as long as a walk would take. `SIGCHLD` names its sender and would need no polling, but two that come together merge, and every thread of the shim would have to block it.

| Forks and exits a second | None alive | 4,000 alive |
|---|---|---|
| Linux | 3,560 | 3,390 |
| Now, with `--mem 8G --cache 4G`, so that all stay light | 1,670 | 1,000 to 1,050 |
| Now, with `--mem 2G --cache 2G`, so that the parent and the last 1,300 are paged | | 716, and 78 while those get their agents |
| Now, with `--mem 2G` and no `--cache`, so that they also page | 1,690 | 76 |
| `ee1418c`, likewise | 1,375 | 51 |

So it is not flat. Light relatives are each charged for the pages that they share, and so are paged long before they need to be.

## A short process

It stops some twenty times, and each stop wakes two idle CPUs. [Spinning lost before](supervising-calls.md#making-a-stop-cheaper), in parallel builds. It is now limited to the 4 ms after a birth, in a job with no more threads than CPUs.

| `sk-bench spawn`, µs more than natively | |
|---|---|
| No spinning | 1,771 and 1,978 |
| For up to 100 µs | 1,284 |
| For up to 400 µs | 1,494 |

Moving to the new process's CPU would save the other wake-up too. We only reasoned about that: a process that then computes would keep the supervisor from the rest of its pipeline for up to 6 ms.

## 2,000 Python threads that wake at once

They wait for one `flock` on one CPU, and then end. Linux takes under a second for that. We suspected a regression, but `ee1418c` took 3 to 17 s and `0b8bd5f` 9 to 15.

A thread that ends unmaps its frames while it has the interpreter's lock. On Linux it keeps the CPU, so no other thread ever waits for that lock. Here it stops, the others run and queue for the lock, and each then wakes
every 5 ms. A few hundred of them fill the CPU, and the supervisor and the lock's holder wait behind them all, twice for each call.

| Option, in single runs | Seconds | Verdict |
|---|---|---|
| None | 11.1 | |
| The supervisor has the shortest time slice | 5.4 | Kept, for jobs of over 512 threads |
| And so has a thread that it resumes | 2.9 | A program can read its slice, and it could not be put back before the thread runs |
| Or that thread gets a higher priority | 3.4 | Likewise |

Four more runs with the option that we kept took 3.9, 4.6, 9.1 and 12.6 s. So the convoy still forms, and the test of such waiters still lengthens Python's switch interval.
