# A long day against ordinary servers

The aim was 1.1 times the jobs an hour of servers that pack by request on a balanced day, and 1.3 times on a memory-heavy one.
[The results](earlier-figures.md#a-day-of-long-jobs) are elsewhere. All runs here had 8-CPU virtual machines to themselves, but not their hosts,
whose speed drifted by a tenth or more within minutes. Each figure is one run, and only figures from one machine are compared.

## The day had to be mended first

We changed it before any tuning, and not since (`331771a`).

| Was | Is |
|---|---|
| Programs were drawn at random, so 40 jobs could miss the stated demand by far | Sizes are quantiles, and the demand is printed. It is within 2% |
| With 8G of DRAM, a memory-heavy day needed the largest programs alone | With 4G, its peaks span 60 times or more, and the other days' over 100 times |
| The servers took jobs in order | They get the best of four backfilling rules, knowing every job's length. That reaches 80 to 100% of a bound that no packing can beat |
| Sampling found peaks of 12K, and "true peak" was half the request | Every sample walks the page tables, and the peak is the measured one |
| The rack's failures came later and later | Both have one timetable |
| The Pareto index was quoted from memory | It is 0.69, checked against a reader's copy of the paper's table. Reiss's "half of the request" is still from memory |

## Where the time went

At `fec2033`:

| Day | Rack over servers by request | CPUs held: servers | The rack, of its seven | Its jobs took |
|---|---|---|---|---|
| CPU-heavy | 0.77 | 84% | 89% | 1.20 times as long |
| Balanced | 0.77 | 81% | 93% | 1.30 |
| Memory-heavy | 0.93 | 41% | 74% | 1.72 |

**The balanced target cannot be met on this hardware.** The servers keep 6.5 of eight CPUs busy, and the rack has seven. With no overhead and no failure
that is 1.08. We had expected servers to strand more, but a good packer with jobs of one CPU strands little.

On the memory-heavy day the rack wrote 26G and fetched 14G, through memory nodes of 170M that share one CPU with storage, and spill to disk. Some of that was
needless: on the CPU-heavy day, with cache to spare, [rent](sizing-the-cache.md#rent) still had it write 9G.

Running the three days side by side on one large machine, each in a different place at a time, was a mistake. The first period was up to a third slower than the last, so the rack
seemed to beat servers on the CPU-heavy day with a CPU fewer. The final runs had a machine each.

## What we tried

The memory-heavy day, on one machine, where servers took 395 s:

| Design | Seconds | CPUs held | Fetched, written |
|---|---|---|---|
| Rent and fair shares; peaks may add up to 1.33 caches | 427 | 74% | 14G, 26G |
| **No squeezing of known jobs, and an auction when cache is short** (`8cb8e28`) | 333 | 79% | 11G, 17G |
| That, and means plus 1.5 standard deviations must fit | 333 | 70% | 5G, 9G |
| The same with 0.7, while the host was a tenth slower | 328 | 80% | 12G, 18G |

Runs are too noisy to choose a margin, so we asked [the model](../docs/internals/benchmarks.md#the-long-day), calibrated on the third row, which it puts at 1.18 for a measured 1.19:

| Standard deviations | 0 | **0.5** | 1 | 1.5 |
|---|---|---|---|---|
| A waiting job claims its cache at once | 1.33 | 1.29 | 1.22 | 1.10 |
| **It may first be overtaken** | 1.41 | **1.39** | 1.32 | 1.18 |
| The same, on 64 machines | 1.31 | 1.34 | 1.36 | 1.32 |

The optimum is flat: what admission gains in busy CPUs it nearly loses in paging. We took 0.5, as the model does not know that memory nodes saturate,
and then 1 (`3f24362`), which paged half as much at the same rate.

**Starting the largest jobs first,** among the next few, should keep small ones for later gaps. In the model it gained nothing on two machines (1.39 to 1.40),
and lost on 64 (1.38 to 1.26), since long small jobs then start late.

**Leaving processes unpaged** while the cache has room would spare them the agent and the pager's first touches. With no limit on that, eight small programs ran 3%
faster in the mean (from 12% faster to 13% slower; medians of three). That is within the noise, and it would charge jobs for all that they map, so it was not kept.

## The day was rebuilt

The day above flattered the rack and hurt it by turns. No rival overcommitted, every job was known and had one CPU, the score included the day's idle end, and most failures struck only the rack. [The new one](../docs/internals/benchmarks.md#the-long-day) mends those, and uses default settings.
`day-model` went with it, since it was fitted to the old day's records.

| Planned | Built | Why |
|---|---|---|
| A cgroup for each machine, with zswap and the kernel's kills | The benchmark measures each server ten times a second, and kills at 1.3 times its DRAM | It needs no swap and no change to the host. Compression then costs the rival nothing, which goes against the rack. Uncounted monitors go for it |
| Jobs of up to 10G on machines of 14G | The mix's sizes, on machines of 4G | The data takes minutes to make as it is |
| Everyday and hard programs, checkpoints, 30 µs more for each trip, and a second day with failures | Not built | |

It has run only once, shrunk to three busy CPUs and 25 s, to show that every place gives right outputs. So it has no figures yet. Expect the default `spill` to decide its memory-heavy days:
these racks can reserve only about as much as [their DRAM](admitting-by-present-use.md#why-spill-still-stops-at-seven-times), which is what Slurm can.
