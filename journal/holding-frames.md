# Evicting with no write protection

[The time budget](../docs/internals/benchmarks.md) showed eviction as the largest part of the pager's work at a 25% cache: 7 to 8 µs of the 14 to 20 for each page fetched.
Protecting a span and lifting that took 1.3 µs in the matrix product, 2.3 in PageRank and 4.4 in the pool, where victims are sparsest. It also stopped every store to
the pages between the victims, which is why [fetching while a thread runs](hiding-a-miss.md) had lost.

Figures are from a shared 32-CPU EPYC virtual machine with Linux 7.3, with four CPUs for the job and four for the other nodes. Runs of one build differ by 15% or more.

## Making a pipe safe

We had [twice](eviction.md) [turned down](hiding-a-miss.md) holding victims with `vmsplice`, because a store is lost if the kernel copies the page for it.
[The manual](../docs/internals/pager.md#eviction) lists each cause, and what rules it out. The hard one was the zero page, which the split of a huge page can leave at any time.

| Way to rule out the zero page | Verdict |
|---|---|
| `MADV_POPULATE_WRITE` before the hold | Only reasoned about. A split can come just after it, and the agent would fault on a protected page |
| Ask `pagemap` after the hold | Only reasoned about. A store in between hides that the pipe has the zero page |
| Hold 64 bytes of each page in a second pipe, and read those before the drop | Only reasoned about. It needs no knowledge of huge pages, but costs a third call, and fails for every page that begins with zeros |
| Know it from the table: the kernel collapses a region of a userfaultfd's only if it has all 512 pages | Chosen. One bit a page, and a second look at those bits after the hold |

The last depends on the machine having no smaller huge pages, which each job checks. With the rule taken out, `workloads/races` lost a store on the real kernel within 2 s.
The same program does not catch the lack of the rule for forks, as a fork in a full cache write-protects nearly everything. The simulator does.

| Rule taken out | The simulator failed at seed |
|---|---|
| A fork ends exclusiveness | 7 |
| A fill during a fork gives none | 29 |
| Completing a region ends it | 1 |
| The second look, after the hold | 461 |

One gap was left: an operator who switched smaller huge pages on under a running job was noticed only within 100 ms. It has since been [closed](bugs/small-huge-pages-noticed-late.md).

## What each change gained

Seconds at a 25% cache, and in brackets the µs of eviction and write-back for each page fetched. Each row is one build, with the change switched off and on.

| Change | Without | With | Verdict |
|---|---|---|---|
| Holding frames | matmul 16.7, 15.6 (7.5, 7.3) | 14.1 (6.4) | Kept |
| Examining four victims between two polls of a fetch | matmul 14.1 (6.4) | 14.9 (6.3) | Kept, but **no gain was shown**: spinning fell only from 4.0 to 3.7 µs a page |
| Both of those | JVM 40.4 (8.0) | 40.3 (7.6) | A third of its victims are not exclusive |
| Batches of 256 scattered pages, not 128 | PageRank 36.7, 33.5 (7.8, 6.9); matmul 15.0 (7.0); JVM 42.3 (8.9) | 32.3 (6.6); 13.3 (5.6); 41.2 (7.5) | Kept, for caches of 96 MiB or more |
| Buffers up to a sixteenth of the cache, not a 64th | A dirty scan by four threads: 394,000 and 364,000 pages a second | 545,000 and 516,000 | Kept |
| The last two together | PageRank 36.7, 33.5; JVM 37.5 (7.1); xz 20.9, 20.0 | 28.3, 32.0; 33.8 (5.8); xz 23.5, 22.9 | xz stalled less but took longer. On a loaded machine it took 28.7 and 28.1 without, and 24.1 and 28.3 with, so that is not settled |

Across two builds, holding frames took the pool from 41.1 s to 36.8, and PageRank from 32.5 and 36.1 to 34.4. PageRank's protecting and lifting fell from 10.7 s of CPU time to 1.1,
but it then waited for write-backs instead. We had expected it to gain a quarter.

These lost, or gained nothing that we could measure:

| Change | Result |
|---|---|
| Any number of lanes may begin an eviction during a fetch, and whole batches only when half of the headroom is gone | matmul 15.0 against 14.9, JVM 42.3 against 40.3. Spinning for the fetch became waiting for the agent |
| Four buffers set aside, not two | The scan: 523,000 and 473,000 against 516,000. matmul 14.2 against 13.6 and 15.9 |
| Keeping idle buffers eight times as long | No difference |
| A poller that waits for a fetch looks at the budget only every 25 µs ([the patch](holding-frames.patch)) | Lone misses of four threads took 52 to 64 µs, against 55 to 59 |

The event loops also stopped sharing some cache lines: a count of references that each step changed, and those of write-backs that a fill cannot need. That was not timed by itself.

## What a page costs now

A bare pager that was written only to measure the kernel, and knows its job's future, is the roofline. Thousands of pages a second in `sk-bench exchange`, with four threads:

| Load | Before | Now | The bare pager |
|---|---|---|---|
| Scattered, dirty | 195 | 280 to 350 | 520 to 590 |
| Dense, dirty | 243 | 470 to 545 | 1,460 to 1,600 |
| Dense, clean | 633 | 660 to 900 | 3,100 |
| Lone misses, µs from one to the next | 44 to 57 | 38 to 64 | 26 to 29 |

"Now" has load control off, and includes memory nodes that poll, which gave most of the gain for scattered pages. Lone misses varied more from run to run than with any change.

With batches of 128, a scattered dirty page took, in µs: installing 2.7, runahead and its waits 2.0, reading the pipe 1.8, asking and receiving 1.9, sending and acknowledgements 1.5, holding and dropping 1.6,
planning and waiting for room 1.2, waiting for the agent and moving it 0.7, choosing, hashing and records 0.6, and checking 0.4. Reading the pipe frees each frame by itself, which probably
costs the 0.6 µs by which it exceeds a copy from the process.

## Not built

**An agent for each CPU.** It could save the 0.4 to 0.7 µs that a page waits for the one agent. In the bare pager it was worth 2 to 16%. It would need the agent to create tasks, which its filter forbids.

**Moving huge pages out, and receiving into them.** It is what dense loads lack most. But staging and landing huge pages took under 1 s of CPU time in each of the seven slowest jobs.
