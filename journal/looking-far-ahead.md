# Staying with a thread through a long loop

At a 25% cache PageRank took 17 times as long as it should. Of its 69 s, 55 went on [scouts' trips](scouts.md), during which its one
thread sleeps. Each trip started afresh from the thread's registers, found some 500 pages, and forgot the loop.

That wastes two things. Finding, fetching and running take turns, where they could overlap. And a scout knows the future, but
eviction made no use of that. If a fraction of `N` equally likely pages is absent, and no victim is wanted within the next `W` touches,
then an absent page stays away for `N + W` touches instead of `N`. So looking `N` touches ahead halves the misses.

Figures are from a Xeon host, two racks side by side. Other work made its times vary by up to a third, so **trust the bytes more than the seconds.**

## Options

| PageRank at 25% | Seconds | MiB fetched | Verdict |
|---|---|---|---|
| Trips, shared by [a party](sharing-a-trip.md) (last at `9ac0e66`) | 69.1, 69.4 | 33,800, 34,000 | Removed in `92d8f2d` |
| An *expedition*: one trip carried on for as long as the loop lasts | 39.2 to 53.5 | 24,200 to 24,800 | Kept |
| The same, with at most 65% of the cache kept for later, not 80% | 53.1, beside the 53.5 | 28,100 | |
| With 88% | 51.7 | 22,600 | Fewer pages, but each batch of victims has to protect a wider span |
| With two pathfinders, not four | 46.8 beside 41.8; 48.6 beside 53.9 | 24,300 | Four were faster in most runs, though their reads contend |
| With stretches of a 24th of the cache, not a 64th | 53.9 | 27,100 | |

Those variants were constants, and are not in the history. About 5,000 MiB of each figure is streamed, mostly by the iterations.

| Others at 25%, seconds and MiB | Trips | Expeditions |
|---|---|---|
| GNU sort, two runs each | 25.8, 25.8; 11,100, 16,200 | 20.8, 21.3; 10,300, 10,600 |
| NumPy indexing by an array | 3.6; 2,610 | 3.1; 2,180 |
| Rust `HashMap` | 6.9; 3,170 | 6.5; 2,240 |
| C++ map, Go map, breadth-first search | 4.8, 5.4, 1.8 | 4.9, 5.3, 1.8, and the same bytes |

The maps' scouts walk and take no shortcut, and the search's loops are short, as are DuckDB's. For those nothing changes. At 50% and 75%
six jobs ran once each way, and no difference was outside the noise.

## How a page is kept

Our clock counts fills, and a page's stamp says when it came in. A pathfinder stamps each page that it passes with a time *in the future*:
now, plus the absent pages that are listed before it. Such a page goes last. That took no new field and no second look-up.

## What went wrong

1. **Expeditions died young,** 56 times in one run. A page of the table that addresses come from would be evicted, and listed to be fetched
   when the thread got there. Until then every lap that read it was lost. Now a pathfinder fetches what it cannot read.
2. **We expected the misses to halve, and they fell by a third.** The keys are skewed, so the popular pages were being kept already.
3. **A merge drifts.** A shortcut of seven laps takes four records from one side and three from the other. We made the number even, and
   sort's expeditions still last only about 10,000 pages. They end with its merge's chunk, or go wrong. Its gain is mostly the overlap.
4. **A review found** that a whole cache with one stamp would turn young at once, be taken for pinned, and let the cache outgrow its bound.
   It also found that a leg could spin for seconds when there was no room. Both are cured in `c373c71`. No run had shown either.

## Measured, and not built

- **Batching the reads.** We had guessed four times cheaper. In a small program `pread` took 650 ns, and each part of a `process_vm_readv` 440.
- **Remembering which miss followed which.** In a trace of the pool, the last four successors of a page held the next miss 33% of the time.
  For the JVM it was 1%, for SQLite 3% and for DuckDB 6%.
- **Less slack.** Buffers, free room and unpaged memory take 4 to 12% of these caches. Smaller batches might win half of that back,
  and would cost huge pages.

## What is left

Reading the table is a quarter of PageRank's CPU time, and moving pages most of the rest. Loops that have to be walked get no expedition.
