# Compiling slices

**This first try was not shipped.** [The patch](compiling-slices.patch) has it. Its compiler came later, with [forecasts](forecasts.md). Runahead costs about 6 µs for each page that sort, DuckDB and PageRank fetch, and we wanted 2.
We took the interpreter's steps to be most of that, and removing most of them saved little.

## The choice of compiler

| Option | Verdict |
|---|---|
| Cranelift | Only reasoned about. A root process would run machine code made from a job's bytes, and would need executable memory, `unsafe` and a large dependency |
| Threaded code | Only reasoned about. A step costs 9 ns, and sort's slice has 25 a lap, most of which only move its variables through memory |
| **A dataflow graph** | Built, in safe Rust |

The slice is run with expressions in place of values. That finds the induction variables, keeps variables out of memory and merges repeated loads, so a round's addresses follow from its number alone.
The graph is evaluated a column at a time for 32 to 128 rounds, and any CPU can take any rounds. About nine in ten of sort's long slices compile. A loop whose addresses come from a random generator stays interpreted.

Three more things are in the patch:

- **Strands.** The two sides of a merge share no variable, so each gets a prediction of its own and goes at its own pace.
- **Markers.** Two stretches are fetched ahead of a running thread, and one page of each is left out to show how far it has come.
- **Keeping what an episode foresees,** for a sixteenth of a cache's worth of fills.

## Results

At 25%, with [learnt eviction](learning-what-to-evict.md) and eviction by held frames. These are single runs on a busy host, where one build's time varies by a quarter. The changes were not timed apart.

| Seconds; seconds in runahead; thousands of pages | sort | DuckDB | PageRank |
|---|---|---|---|
| The interpreter | 31.5; 15.8; 2,880 | 22.0; 13.8; 1,854 | 30.9; 27.4; 4,506 |
| The patch, with 1 page in 12 eligible | 35.8; 20.6; 3,387 | 23.6; 14.0; 1,812 | 26.9; 17.6; 4,896 |
| The patch, with reuse scores and 1 in 4 while much is foreseen | 30.0; 19.0; 3,881 | 25.2; 20.2; 2,250 | 39.4; 30.8; 4,926 |

Only PageRank gained. One early run of sort took 22.7 s, and none repeated it.

## What we learnt

1. **Look-ups are the next cost.** Each page that is touched costs 80 to 250 ns under the shards' locks, and PageRank touches 80 million. Taking each lock once for a whole chunk did not help.
   We suspect waits for the locks, and records that move between CPUs, but have no profile of that.
2. **A gather costs about 140 ns a word,** through the agent's `writev`, and keeps evictions waiting for the agent.
3. **Cheaper finding finds more that is useless.** Sort's chunks touched 11 to 20 million pages, and a chunk of 200 pages still cost 50 µs.
4. **Many gathers are dense.** DuckDB loads through lists of a vector's rows. Reading those word by word took 482 reads an episode, where the interpreter's blocks took 24.
5. **Late stamps clog the cache.** Keeping foreseen pages a sixth of a cache longer made sort fetch 4.6 million pages. PageRank fetched least with the tightest stamps.
6. **Sort is a poor judge.** Most runs either missed about 100,000 times and fetched 2.4 to 2.7 million pages, or missed half as often and fetched over 3.2 million. We took that for the effect of three settings in turn.
   Load control is the likelier cause, so compare with it switched off.

`long_loops_stay_right_through_forks_unmaps_and_the_loss_of_a_memory_node` failed in both of its runs with the patch, once by running out of time. Two or more racks shared two CPUs then, but that has not been shown to be the cause.
