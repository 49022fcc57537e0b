# Asking first

A dependent miss took about twice as long as [a bare pager's](the-roofline.md). The bare pager sends its request at once. Ours first admitted the fault, consulted five
prefetchers, took room, claimed the pages, and set up a read with its rounds and timeouts.

Figures are from a quiet 32-CPU EPYC virtual machine, with three racks side by side. Each had four CPUs for a job of 1 GiB that chases pointers, and four for its other nodes.

## Where a miss goes

We read the clock at some thirty points of the path, with early requests on. Medians in µs, from one run each. The readings add about 1 µs in all.

| Step | One thread, spinning | Four threads |
|---|---|---|
| From seeing the fault to sealing the request | 1.5 | 2.2 |
| `sendto` | 5.6 | 7.2 |
| Planning, of which the prefetchers | 3.2; 1.4 | 4.2; 2.2 |
| Setting up the read | 1.5 | 2.3 |
| Waiting, with nothing left to do | 4.5 | 4.1 |
| `recv` | 1.5 | 1.9 |
| Decrypting; the digest | 1.3; 1.0 | 1.6; 1.2 |
| From there to the install | 0.7 | 0.9 |
| `UFFDIO_COPY` | 3.1 | 3.5 |
| Books and statistics | 1.1 | 1.5 |
| From the wake-up to the next fault, with the job's own work | 4.0 | 17.1 |

No step is long because of what it computes. Each runs once a miss, after a system call or a context switch, and so from cold caches. No function of ours but the polling loops had over 1.2% of a profile.

## Options

| Option | Verdict |
|---|---|
| Claim only the missed page, ask for it, and then plan its neighbours | Not built. Half of SQLite's misses bring a companion, which would need a second request, and that costs more than all of the planning |
| Send under the shard's lock, in the middle of the plan | Not built. A poller can lose its CPU there, and the prefetchers come before that point |
| **Guess the page and its companions, ask, and then plan as before** | Chosen. The guess changes no record, so the cache's rules and its simulator are as they were |

The read adopts what it wants of the early request. A lane sends one only for instructions at which two guesses in three have lately needed no second request.

## What it gains by itself

| | Planning first | Asking first | The prototype |
|---|---|---|---|
| One thread, µs a miss | 41.6, 36.6, 41.7 | 39.4, 36.5, 38.2 | 19.6, 21.2, 20.4 |
| Its median | 35 | 32 | |
| Four threads | 83.3, 63.0, 71.2 | 72.9, 65.1, 61.0 | 32.8, 38.8, 33.2 |
| Their median | 55 | 49 | |
| SQLite at 25%: seconds; its median fault in µs | 26.7; 39 | 26.9; 36 | |
| The pool | 32.3; 33 | 32.6; 31 | |
| The JVM | 45.3; 59 | 40.6; 57 | |

The jobs ran once each, and their builds also differed in switches that gained nothing, so only their median faults say anything. 88% of SQLite's misses asked early, 95% of the pool's, and 68% of the JVM's.
We had hoped for the whole 5 µs of planning, and got 2 to 3. The guess takes 1 µs of it back.

## What did not pay

| Idea | Four threads, µs a miss, against 72.9, 65.1 and 61.0 |
|---|---|
| Pinning the threads from outside, as a bound on any better placing | 69.9, 64.9, 61.7 |
| [Having a vacant poller wake a thread that shares a CPU](patches/handing-threads-over.patch), which the baseline above had | Without it 70.0, 70.1, 67.6, and with no moves at all 74.3, 62.5, 69.7. The threads were on 3.5 or 3.6 CPUs in each case |
| The agent in the idle class | 70.7, 64.6, 62.6 |
| That, and no promotion for an eviction | 66.7, 63.4, 68.6 |
| Examining two victims between polls, not four | 78.8, 69.5, 63.2 |
| A watchdog that looks every 10 ms | 76.5, 64.2, 63.3 |

So our guess that threads pile up on a few CPUs was wrong for a quiet machine. Four threads are bound by the sum of the work on their CPUs: about 50 µs for the path above, and 15 for evicting a page.

A second series, on an EPYC without AVX-512, tried these. SQLite at 25% took 30.7, 30.5 and 26.2 s, and one thread's chase 33.9, 34.5 and 32.2 µs, where the prototype took 16.6, 19.1 and 17.6.

| Idea | Result |
|---|---|
| [For a thread that spins, asking for the missed page alone](patches/missed-page-first.patch), and for its companions by a second request, which the baseline of this series had | Without it SQLite took 29.4, 34.2 and 26.4 s. The missed page came about 7 µs sooner, but in three cases of four the thread faulted again at once, presumably on the companion |
| [Pausing in the attendant's loop](patches/promotion-as-a-test.patch), for the sake of a hyperthread, which the baseline had too | Without it SQLite took 29.2, 29.0 and 27.9 s, and the chase 34.3, 35.6 and 34.4 µs |
| Thin link-time optimisation, as the profile shows many tiny calls between crates | SQLite 28.3, 29.5 and 30.5 s. The chase 39.7, 33.1 and 33.2 µs, and with four threads 72.7, 65.9 and 66.6 against 67.9, 68.3 and 70.3 |
| A connected socket for each node | Not built. In a bare program on a busy machine it took 0.5 µs off a round trip of 9.9, and staying out of `epoll` took 0.2 |

## What bounds it now

One thread's miss is still 1.9 times the prototype's, and four threads' 2.1 times. The goal was 1.25. Of one thread's 16 µs more, by the medians above and the prototype's steps on another such machine:

| µs | Goes to |
|---|---|
| About 4 | The memory node and the way back, which take 10.7 against 6.7. That includes its encrypting |
| About 3 | The job, which checks every word of each page that it touches, where the prototype's reads two. This is an estimate |
| About 3 | The tail, as the mean lies above the median and the job's work. The p99 is 125 µs |
| About 3 | Decrypting, a slower digest, and the steps up to the install |
| About 3 | The guess, the choice of a node and sealing, and a dearer `sendto` |

So no one step is left that would give more than a tenth. Leaving pages unencrypted in datagrams would save over 1 µs a page at each end. [SECURITY.md](../SECURITY.md) promises that they are encrypted, so we did not try it.
