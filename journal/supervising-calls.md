# How calls are supervised

The pager keeps a table of every page of a process. `munmap`, `mremap`, `madvise` and `fork` change what that table must
say. If it learns of a change late, it fills a page that was just discarded with its old contents, or evicts from a
mapping that is no longer there.

## Options

Costs of one `mmap` are from a probe made before the project began, on a shared virtual machine. A bare call took 2.3 µs.

| Option | Verdict |
|---|---|
| userfaultfd's own events | Only reasoned about. `mmap`, `brk` and `exec` send none, and faults are delivered ahead of earlier events |
| Seccomp notification | 9.5 µs. Not built. It cannot see a call's result, a signal can abort it, and it does not report a thread's exit or let us borrow a thread |
| ptrace at every call | Only reasoned about. Every `read` and `futex` would pay |
| A seccomp filter that stops chosen calls in a tracer | 126 µs for entry and exit, or 25 µs on one core. Chosen |

It is the slowest of the real candidates, and it won because one mechanism gives the result of a call, new threads and
processes, `exec`, and the moment before a thread exits. It keeps debuggers out, and ignored signals wake a traced thread.

## How often real programs stop

Counted with `strace` on the benchmark's jobs, which each run for several seconds:

| | `brk` | `mmap` | `munmap` | `madvise` |
|---|---|---|---|---|
| SQLite | 4,440 | 42 | 6 | 0 |
| DuckDB | 100 | 550 | 226 | 5,152 |
| Polars | 58 | 382 | 98 | 1,630 |
| JVM | 7 | 2,529 | 40 | 19 |
| The forked pool | 22 | 534 | 470 | 3 |

## Making a stop cheaper

Nearly all of a stop is waking two idle CPUs. We built three remedies in a7ea44a, and removed two in 42375b2. The figures are
from a quiet 32-CPU virtual machine: the median of three runs, with their range, in µs.

| | Before | `brk` in the tracer | Also spinning for 60 µs | Also a higher priority |
|---|---|---|---|---|
| `brk` | 154 (132–168) | 86 (73–92) | 31 (28–38) | 28 (27–29) |
| `madvise` | 171 (161–186) | 144 (136–160) | 53 (47–70) | 51 (46–62) |
| `mmap` and `munmap` | 236 (223–374) | 275 (260–304) | 129 (124–166) | 152 (136–163) |
| A short process, more than natively | 829 (790–998) | 568 (519–988) | 1,100 (932–1,465) | 1,055 (999–1,177) |
| Twenty compilations, four at once, ms | 793 (745–921) | 783 (746–824) | 1,199 (1,162–1,205) | 925 (814–972) |
| DuckDB with a cache that fits, slowdown | 1.23 (1.20–1.24) | 1.06 (0.94–1.41) | 1.14 (0.92–1.21) | 1.16 (1.10–1.20) |

The last two columns also have [larger light processes](when-paging-starts.md).

- **`brk` in the tracer stayed.** The heap is mapped an eighth ahead of the break, so most calls stop once and tell the
  pager nothing, and the pager can fill the heap in huge pages instead of 128 KiB at a time.
- **Spinning went.** We expected it to win, and on the calls themselves it did, by two to three times. But processes
  started more slowly and a parallel build lost half as much again, and DuckDB's gain was within the noise. Our guess is that
  a spinning tracer hides an idle CPU from the scheduler, and on a busy one yields a whole time slice.
- **The priority went** with it, since it only repaired part of that damage.

## Following a thread

LightGBM took 1.6 times as long with a cache that fitted it, and missed no page. CPython 3.11 maps and unmaps a 16 KiB chunk of its frame
stack whenever a call crosses that chunk's end, and this job did so 14,000 times. The file client already cured the same cost by
[serving a program on its own CPU](file-speed.md), in the idle class so that the scheduler leaves the program there. Now the tracer does that too, after 16 layout calls in a row
from one thread. Unlike spinning, it costs nothing to programs that have no such streaks.

| Three runs each, alternately, on an 8-CPU virtual machine | Before | After |
|---|---|---|
| `mmap` and `munmap`, µs | 278, 216, 225 | 58, 56, 55 |
| `madvise` | 130, 115, 115 | 22, 22, 22 |
| `brk` | 78, 62, 60 | 13, 14, 14 |
| Starting and joining a thread | 385, 284, 290 | 395, 373, 315 |
| SQLite with a cache that fits, seconds, the median of five | 5.83 | 5.11 |
| LightGBM's slowdown, twice on a busy host | 1.51, 1.69 | 1.18, 1.29 |

Polars, DuckDB, the JVM and the pool did not move beyond the noise: their calls come from several threads at once. We also tried it for shared memory's
misses. PostgreSQL at 50% took 30 s instead of 36, in one run each, which was too little to risk starving a thread that holds the objects' lock.

## What bit

- An exiting thread's faults are not delivered, which we knew, so its words were fetched and pinned. We had missed that
  the same goes for *write-protect* faults. With a sibling forking, `pthread_join` hung within about 200 rounds. Since
  4d7504c those pages are made writable, and the pager protects no range that covers them.
- We had finished interrupted writes, and forgotten that `sendmsg`, `MSG_WAITALL` and reads of `/dev/urandom` are cut short
  by an ignored signal too.
- `wait` reports stops in a fixed order of threads. Beside stress-ng's `mprotect` stressor, whose signals kept the tracer
  busy, another process waited over 2 seconds for one `mmap`. Every 64 stops or so, each thread is now asked by name.

## Refusing writes to `/proc/PID/mem`

Such a write holds its page with no call that we see, so an eviction could lose it.

| Option | Verdict |
|---|---|
| Refuse the open by its name | Our first way. A link or `/proc/self/fd` got round it |
| Mount `/proc` read-only | Only reasoned about. Programs name their threads and set `oom_score_adj` there |
| Look at the file that the open gave, and have the thread close it again (`1df2a8b`) | Kept. Every open for writing stops once more |

At first the tracer waited for that `close`. A review showed that the thread could fault on its way, behind a fork that only the
tracer can end. Now it is followed like any other call (`1b05e6b`).

## Opens that no file system sees

A fenced node must open nothing. The file client sees to that in FUSE's `open`, but the kernel sends none for `O_PATH`, and finds the
name in its own cache. We first reasoned that this was a hole, and `a_fenced_node_that_has_not_heard_opens_no_path` then showed it.

| Option | Verdict |
|---|---|
| Let the kernel cache no names in `/tmp` | Only reasoned about. Every path would pay, and a mount's root is never looked up |
| The tracer asks the storage nodes | Only reasoned about. While they are away, all the job's mappings and exits would wait |
| The thread goes on to a `statfs`, as it does to that `close` | Kept. Other opens stop no more than before |

Three runs on one busy host: such an open in `/tmp` took about 1 µs and now takes 650 to 690, where an ordinary one takes 380 to 470.
For a file of the image it is 240. A program with a seccomp filter of its own is spared the `statfs`, which might kill it.
