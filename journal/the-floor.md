# How good could a pager be?

Without a floor, nobody knows whether 4x on a job is a bug or a law. We want the traffic of an ideal policy on a real
trace, priced at the best costs that we have measured.

## Getting a trace

| Option | Verdict |
|---|---|
| Access bits: idle-page, soft-dirty | Not usable on our kernels |
| A Valgrind tool | Only reasoned about. Exact, but it runs one thread at a time, and emulating the matrix product would take hours |
| `mprotect` and a signal handler | Only reasoned about. System calls would fail with `EFAULT`, and the JVM has its own handler |
| Our own pager's faults, with a tiny cache | Only reasoned about. Prefetch hides most touches, and the floor would depend on the thing that it judges |
| Stop the job, swap all of it out, let it run a moment, and see what came back | Chosen. The program is unchanged, and the kernel does the work |

A moment is 25 ms of the job's user time, summed over its threads. That gave 150 to 630 moments and 3 to 32 million
touches a job, in at most 13 minutes. Every traced run's output is checked.

## From a trace to a floor

The trace has no order within a moment, and no repeats. The replay assumes the kindest order, and afterwards keeps the
pages that are needed soonest (Belady). First touches are free, and a page that is ever fetched is written once. Two
prices are put on the result, each spread over the job's threads as its own CPU time is:

- **Prefetching:** 1.3 µs for each page moved, and nothing else.
- **On demand:** also 26 µs for each run of neighbouring pages. Prediction can beat this, and on the matrix product's
  strides it should. On a hash table it cannot.

We first gave only the second. It put the matrix product at 3.5x, which is no floor for a pager that sees strides.

## What it showed

The figures are in [a later page](earlier-figures.md).

- **xz does not stream.** We had grouped it with sort. Its match finder probes hash chains all over the dictionary: at
  25% an ideal policy still takes 4.7 million misses and fetches 33 GB for a job of 0.6 GB. That is 14.6x on demand,
  which by itself puts the streaming four's geometric mean above 1.9x.
- **PageRank does.** We had grouped it with the random jobs, but its randomly read array is a tenth of its memory. At
  25% it needs 24,000 misses and 4 GB of long runs.
- **Polars and the JVM need nothing at 50%,** to one who knows the future: half of their peak is never read again.
- **DuckDB has a cliff.** It needs 46,000 misses at 25%, and 4.9 million at 10%.

## Where it is wrong

Repeats within a moment are invisible, so the floor is far too low once a moment's pages outnumber the cache. It is too
high for the forked pool, since a page that workers only read is counted once for each. Memory that is unmapped and
mapped again within one moment looks as if it were fetched. The JVM sizes its heap by the clock, which tracing distorts.
Compression, which could make a cache hold more, is left out.
