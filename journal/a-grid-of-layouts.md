# A grid of plain layouts

A scan of 512 buffers of 1 MiB took three to five times as long as a scan of one buffer. The prefetchers had only been timed on whole programs, so we wrote `sk-bench layouts`:
one checked pass over 512 MiB with a cache of 128 MiB, in 26 layouts. All figures are for each 4 KiB that is read, from single runs on a busy host. **Trust the counts, and not the times,** which vary twofold.

| Case | CPUs | Before: µs, misses, pages fetched | After |
|---|---|---|---|
| One buffer, upwards | 1 | 6.1, 0.000, 1.00 | 5.9, 0.001, 0.97 |
| The same | 4 | 3.3, 0.011, 1.70 | 2.4, 0.006, 1.26 |
| One buffer, downwards | 4 | 1.8, 0.005, 0.95 | 3.0, 0.007, 1.45 |
| Buffers of 64 KiB, reversed | 1 | 3.6, 0.023, 0.79 | 4.1, 0.003, 0.80 |
| Buffers of 256 KiB | 1 | 12.4, 0.023, 1.02 | 10.2, 0.004, 0.96 |
| Buffers of 1 MiB | 1 | 7.1, 0.007, 1.00 | 9.1, 0.003, 0.91 |
| Buffers of 16 MiB | 4 | 3.3, 0.013, 1.75 | 2.8, 0.008, 1.28 |
| Buffers of 256 KiB, shuffled | 1 | 13.4, 0.036, 1.32 | 18.3, 0.028, 1.70 |
| 16 buffers side by side | 4 | 5.1, 0.014, 1.60 | 3.0, 0.017, 1.12 |
| Every second page | 4 | 5.5, 0.018, 3.32 | 4.4, 0.012, 2.05 |

"After" also has [learnt eviction](learning-what-to-evict.md). With 48 memory nodes on four CPUs the counts were about the same as with three, and the times 1.2 to 2.1 times as long.

## What was mended

1. **Buffers that lie in falling order.** The C library maps each large buffer below the last. A pass goes up through each and down through memory, so its stream began anew in every buffer.
   Now a stream also starts when the two regions behind a miss have just been used up in turn, in whatever order within them.
   That alone gained no time, as the table shows: such a stream enters a region anywhere, did not wait there for room, and was cut down to single pages. Now it waits.
   Hashing 512 buffers in Python then took 1.7 s, against 1.3 s for one buffer. The last misses must also lie close together, or a random one would revive a finished scan.
2. **Several streams fetched too far ahead.** Each took a twelfth of the cache, so four threads' regions were evicted before they were reached, and fetched twice.
   A stream's depth now follows from how many fills pass between two of its regions, and all streams share an eighth.

## What lost

[The patch](a-grid-of-layouts.patch) has all three.

| Idea | On the grid | Why it was dropped |
|---|---|---|
| Start a stride from every second miss, for rows that cover two pages | Half the misses at a stride of 64 KiB, in replay | The replayed matrix product fetched 11% more |
| Let a stride overrule a stream that has only just started | A quarter of the misses at a stride of 40,000 bytes, in replay | The replayed matrix product fetched 23% more |
| Runahead fetches nothing beyond a short row | 1.8 pages instead of 5.7 at a stride of 1 MiB | Six times the misses, for the same time |

## What is still bad

- Columns with strides of 256 KiB or more cost 35 to 75 µs a row, and four threads fetch 10 to 20 pages for each.
- Shuffled records of 16 KiB take two misses each.
- Buffers of 3 MiB in falling order still begin a new stream each.
