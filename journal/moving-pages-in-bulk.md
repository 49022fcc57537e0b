# What real jobs pay for pages that move in bulk

Sort, the matrix product, PageRank, DuckDB and Polars move 0.7 to 3.4 million pages at a 25% cache. We hoped to halve the cost of each, and profiled the jobs' four CPUs, kernel included, to find the large items.
**The cost of a page is flat, and we did not halve it.** Two jobs each had one large item of their own, and those are gone.

Quiet figures are from a virtual machine with 32 AMD EPYC CPUs, with three racks side by side: `sk-bench slowdown --caches 25 --pairs 1 --native-once --time-budget`. Every output was right.
Profiles and counts are from a busy Intel machine, where the same steps take up to twice as long.

## Where the time goes

Seconds of the pager's steps in one quiet run of `3c0d5795`:

| | sort | matmul | PageRank | DuckDB | Polars |
|---|---|---|---|---|---|
| Wall time; millions of pages fetched | 23.9; 3.16 | 14.1; 1.79 | 24.7; 3.36 | 24.1; 2.11 | 8.0; 0.75 |
| All steps | 49.1 | 24.6 | 58.0 | 54.0 | 12.1 |
| Ask, receive and check | 11.1 | 6.3 | 10.6 | 11.0 | 2.4 |
| Install | 8.8 | 4.9 | 8.5 | 7.5 | 2.3 |
| Choose victims, hash them, and keep records | 6.1 | 3.2 | 7.2 | 5.2 | 2.1 |
| Hold, drop and read them | 7.9 | 4.5 | 8.6 | 6.5 | 1.7 |
| Write back | 0.4 | 1.6 | 3.4 | 1.9 | 0.9 |
| Plan faults and prefetches | 3.5 | 1.9 | 3.1 | 4.6 | 0.6 |
| Runahead | 8.2 | 0.8 | **13.3**, and 2.0 waiting for the agent | **15.3** | 0.3 |

In the matrix product's profile no function of ours but the idle loop has over 2.5% of the pager's time. `UFFDIO_COPY` has 10%, reading held frames 7%, the digests 5%, the allocator 4%, the clock 5% and ciphers 3%.

## A column that ends with its region

A stride's fill stopped at the end of the 2 MiB region, so the matrix product missed for every 14 pages. Its first pass faulted for nearly every page: first touches had the say before strides, and fill one page where an earlier guess was evicted untouched.

| Change | The matrix product's faults; misses, in thousands |
|---|---|
| Before | 142 to 147; 87 |
| A walk of over 512 rows queues the next 256 rows as scattered prefetches | 107; 47, but 15% more pages |
| And it goes by exact addresses, rounds its stride, and comes before first touches of one page | 36 to 39; 34 to 37, and 4% fewer pages than before |
| And the column's cached pages count as used (**not kept**) | 62; 59 |

Looking further ahead needed a better line. The old one measured its stride from the middle of a column that slid sideways, so a wrong stride could last for a whole walk. Now it is measured from the walk's first miss,
and rounded to the largest power of two that the error allows, which mostly makes it exact. In a model of a tiled kernel:

| Stride and width, in bytes | Misses before, and pages fetched for each that was used | After |
|---|---|---|
| 48,000; 1,536 | 2,668; 1.42 | 561; 1.09 |
| 48,000; 4,096 | 16,735; 1.55 | 865; 1.03 |
| 40,001; 8 | 2,081; 1.54 | 544; 1.25 |
| 131,072; 6,000 | 8,420; 1.14 | 692; 1.18 |
| 300,008; 8, where most walks never start | 10,684; 1.20 | 11,256; 1.01 |
| 24,008; 2,048, downwards | 17,078; 1.38 | **20,389**; 1.07 |
| The same upwards, with no exact addresses | 2,145; 1.38 | **6,485; 1.73** |

On the quiet machine it took **11.1, 11.3, 11.3 and 11.7 s, against 13.8, 14.1, 14.4 and 15.2.** Those runs also read by TCP, as below, which by itself showed no gain in this job. With cached pages counted as used it took 12.0 to 13.3.

## Words that the kernel copied one by one

PageRank's runahead reads 40 million scattered words. The agent passed them to `writev`, after prefetching them, which [a small program had put at 30 ns](forecasts.md) a word. The job paid 150 ns on the quiet machine and 400 on the busy one.
Meanwhile no eviction could have the agent, which was taken for two thirds of the graph's building.

| Ns a word, from a table of 24 MB that is not cached, on the Intel machine | Before the call | In `writev` |
|---|---|---|
| No prefetch | | 348 |
| Prefetched; two lines for each word; already loaded | 28; 32; 25 | 268; 236; 250 |
| **Plain loads** | 26 | |

So the cost was the kernel's copy, and not the cache miss. Plain loads had been turned down because an `mprotect` could kill the agent. It now has a handler that fails the request, and unblocks its two signals only while it loads.
A program's own seccomp filter may kill for `sigaltstack`, as the first version showed, so an agent that has inherited one still uses `writev`.

Gathering now takes 3.6 to 3.9 s of PageRank's steps, against 6.3 to 7.8. The rest is the calls to the agent and finding which pages are cached.

## Prefetches by TCP

A prefetch of 16 to 45 pages went by datagram, and its pages were decrypted and copied once more. By TCP, asking and receiving took 6.4 and 6.5 s in PageRank against 7.6 twice, and 2.2 to 2.5 µs a page in sort against 2.6 to 2.9. That is 2% of the steps, and no job's time shows it.

## All three together

They took turns with their parent, `f079d709`. **The parent's first two runs were disturbed:** their CPUs waited 24 and 18 s for the host's, and those of the others under 7 s. So the third pair is the fairest.

| Seconds | Before | After |
|---|---|---|
| matmul | 12.8, 17.7, 14.7 | 11.2, 11.8, 10.2 |
| PageRank | 33.2, 44.2, 28.3 | 25.9, 27.4, 23.9 |
| DuckDB | 28.3, 26.7, 24.2 | 24.0, 25.5, 21.5 |
| Polars | 10.5, 9.2, 8.9 | 9.1, 9.6, 8.3 |

Only the matrix product's gain is beyond doubt. All steps were about a tenth cheaper in the third pair's second run, even those that we did not touch, and on the earlier machine PageRank had taken 24.7 and 25.8 s before these changes.
Sort and `sk-bench exchange` were not timed.

## Not kept

Each was tried in one quiet run of each job, and one build's runs differ by 10 to 20%.

| Idea | Result |
|---|---|
| Queued prefetches count towards the room that is to be made, so that more CPUs evict ([the patch](patches/evicting-for-the-queue.patch)). Sort leaves 30% of its CPUs idle or polling | That share did not move. PageRank lost its forecast and took 37 to 51 s in four runs of five, and in none of three without it |
| [Prefetches of 128 pages](patches/larger-prefetches.patch), with first touches of 64 | Sort took 23.9 s and DuckDB 24.9, both within the old range |
| Demand reads of over 15 pages by TCP | No gain |
| Four times the least headroom, more buffers, and spare pollers that rest later | DuckDB fetched a fifth more, and took 31 s |
| Receiving before evicting, and up to four evictions begun during fetches | Waiting for the agent rose by about 1 s, and no job gained |

## What is left

| Lead | Bound |
|---|---|
| DuckDB's episodes of runahead | 15% of its CPUs' time |
| A digest takes 0.95 µs on a CPU without AVX-512, where our library multiplies 128 bits at a time. Most pages are hashed twice | 7 to 9% of each job's busy time, of which 256-bit multiplies, which that CPU has, might save half |
| The kernel allocates, clears, charges and frees each small page by itself | About 5 µs a page, which only huge pages avoid |
| Sort's merges take turns, so one thread runs at a time, and each turn starts a new forecast | The 30% above |
