# Running ahead of a stalled thread

At a 25% cache, sort took 3.7 million misses and DuckDB up to 2.9 million, each alone and each costing 20 to 47 µs. A page
in a batch costs about 7. No history predicts those addresses, but the program has already decided them: they follow from
arrays that are cached. [An earlier try](unit-of-transfer.md) searched memory for such arrays, and lost.

Processors have the same problem with their caches, and one answer there is *runahead*: go on executing past the miss with
its result marked unknown. We do that in software. [How it works](../docs/internals/runahead.md) has a page of its own.

Figures are single runs at 25% on a busy Xeon host unless marked, so trust the counts more than the seconds.

## Getting the registers

| Option | Verdict |
|---|---|
| `/proc/PID/syscall` | Gives only the stack and instruction pointers |
| `PTRACE_INTERRUPT` | Only reasoned about. It takes the tracer's thread and two wake-ups, and can interrupt a system call |
| The kernel's `page-faults` event, one ring for each CPU | Chosen. The thread is not disturbed. It gives no vector registers |

## Making it pay

We had expected accuracy to be the problem. It never was: the first version guessed nearly every page right. But it cost as
much to find a page as to miss it, since these loops miss only once in 3 to 40 laps.

| Version | Steps and reads for each page found: sort | DuckDB | sort, seconds |
|---|---|---|---|
| No scouts | | | Stopped at 60; 95 when last measured |
| Interpret everything, and read all that is loaded | 2,391 and 2.1 | 436 and 13.0 | Stopped at 40 |
| Read only what turns out to be an address | 2,264 and 1.4 | 1,034 and 4.8 | Stopped at 40 |
| Slice the loop down to its addresses | 728 and 0.6 | 748 and 5.0 | 44 |
| Idle pollers fetch, and the scout leaves the idle class | 742 and 0.6 | | 38 |
| Fetch ahead in the arrays that the scout itself reads (`1fd27ef`) | 449 and 0.3 | 472 and 1.8 | 33 |

The versions before `1fd27ef` were steps of one piece of work, and are not in the history.

- **Slicing was the turn.** A comparison in GNU sort is about 300 steps, and its slice 25 to 50. We had first planned to skip
  pure functions instead, which would have helped only sorts. A compiler to native code was only reasoned about: it would
  have a root process run code made from a job's bytes.
- **Handing pages to the workers gained little** (44 s against 48). Our guess is that the scheduler put them on the scout's
  own CPU, which looked idle. Pollers are awake already, and only when a CPU is spare.
- **A trip goes blind** at the first absent page of the array that it follows. It then burnt its whole budget finding nothing.
- **Three trips in four were useless** even so. A line that straddles two pages, or a page that was just being evicted,
  makes the thread miss in the middle of what has been fetched. We blamed stale streams and then evictions, and fixing those
  changed little. Now a trip ends when nearly all that it sees was seen a moment ago: after 4,000 steps instead of 26,000.

## Who gains

On quiet 8-CPU EPYC machines, one run each, before [turns](load-control.md):

| | Without: seconds, misses | With scouts |
|---|---|---|
| sort | Stopped at 70, after 3.4 million | 22, and 72,000 |
| DuckDB | 54, and 2.9 million | 35, and 390,000 |
| JVM | 36, and 1.2 million | 36, and 1.2 million |
| Matrix product | 10 | 10 to 12 |

PageRank's graph is built with 6.6 million scattered stores. It took 388 s without scouts, and takes 80 with them. SQLite, the JVM and Python gain nothing: their next miss is thousands of steps away, or depends on the
last one. Their instructions soon rest, and trips took under 2% of their time.

## Programs that we had not tuned on

We then wrote six small programs that do little but miss, and ran each at 25%. Scouts worked on three at once. Go's maps hash with
AES instructions and Rust's search their tags with vectors, so we added those. Pages that had been evicted as zeros were then
most of the faults left, so scouts fill those too. Seconds on 8-CPU EPYC machines, one run without and two with:

| | Without scouts | With |
|---|---|---|
| NumPy indexing by an array | 17.6 | 5.4 and 6.5 |
| C++ `unordered_map` | 18.0 | 6.2 and 6.3 |
| Breadth-first search in C | 8.4 | 2.5 and 2.6 |
| Go map | 28.3 | 7.4 and 7.6 |
| Rust `HashMap` | 29.4 | 8.5 and 11.8 |
| Node.js, with an index that passes through floating point | 15.2 | 11.8 and 13.3 |

Natively they take under half a second, so they are still 9 to 44 times slower.

## What a review found

A second reader found four faults in `1fd27ef`, before any test had. A scout's read between an `mmap` and its registration
could leave zeros in a private file mapping. A counter would have overflowed after days. A run of `nop`s grew the table of
code without bound. And the ring holds every process's registers, so a job might have had its code run on another's.

## What is left

A read of the process costs over 1 µs, and PageRank needs six for each page. `process_vm_readv` could batch them, but it
waits for absent pages and [saves only a third](looking-far-ahead.md#measured-and-not-built). A scout inside the address space would need no system call at all. [Sharing a trip](sharing-a-trip.md) among
idle CPUs gained less than we had hoped.
