# Foreseeing independent look-ups

The hard jobs miss millions of times, and [even a bare pager would leave them at about 8x](what-bounds-each-target.md). Most of them make many independent look-ups, each a dependent chain.
Runahead could give up a look-up at its first unknown value and go on to the next. Then many look-ups' first misses would come in one batch, their second ones in another, and so on. We meant to build that if it could foresee a third of the misses.

**It passes that test: at 16,000 instructions ahead, it would foresee 61% on average, and a third or more in each of the six jobs.** But interpreting costs most of the gain. On one host it would save about a fifth of the misses' time, and under a tenth in three jobs.
We did not build it, for lack of time.

## The traces

A recording for [a replay](replaying-jobs.md) has no dependences, and our kernel cannot say which pages a native program has used lately. So we traced jobs on the rack, where the cache is the real one, with all of its prefetching.
[The patch](patches/stepping-through-look-ups.patch) has the tracer, the sampler and the analysis. It is for study only: its last step once killed `network` with a stray `SIGTRAP`.

Each job ran on `3df8e4c0` with `sk-bench slowdown --scale 0.25 --caches 25 --seed 7`. The set-aside jobs were not traced. After each 2 to 6 s of the job, the supervisor stopped all threads, and single-stepped a busy one for about 130,000 instructions.
It noted each instruction's registers and addresses. A *miss* is a touch of a page that was absent, and that did not come as zeros.

## The count

A trace is cut into blocks, whose length is how far runahead sees. A value's *level* is the number of round trips that must end before it is known, and a miss is one level above its address.
A block needs as many round trips as its highest level. All of its other misses count as foreseen. The 32 pages on either side of a miss share its level, in case they came with it.

At a branch on an unknown value, runahead *gives up:* it skips to where that branch's paths meet again (its post-dominator among the paths in the trace). Whatever the skipped code wrote is unknown.
For comparison, an oracle guesses every such branch right, and skips nothing.

The price is one pass over the block for each round trip, less what is skipped. At runahead's own prices, a step takes 6 ns, and a foreseen miss takes 7 µs and not 30. A block *pays* if it saves more than its passes cost.
Each trace with ten misses or more counts alike, since they began at moments of a wall time that is mostly misses.

Made-up traces checked the count. A pointer chase gives 0%, independent chains of two give 100%, and an endless binary search gives 0%, or 100% with the oracle.

## Results

| Job | Traces; their misses | Instructions a miss | Foreseen at 1,000 instructions ahead | 4,000 | 16,000 | 65,000 | With the oracle, at 65,000 | Foreseen in blocks that pay | The misses' time that is saved |
|---|---|---|---|---|---|---|---|---|---|
| `network` | 15; 1,094 | 1,800 | 7% | 21% | 34% | 44% | 70% | 14% | 5% |
| `phrases` | 22; 763 | 4,400 | 13% | 27% | 34% | 37% | 84% | 21% | 7% |
| `align` | 26; 171 | 20,000 | 47% | 81% | 82% | 82% | 85% | 82% | 51% |
| `join` | 30; 6,808 | 560 | 9% | 36% | 73% | 89% | 89% | 18% | 7% |
| `reports` | 24; 3,470 | 930 | 36% | 61% | 77% | 85% | 89% | 68% | 30% |
| `build` | 11; 753 | 2,000 | 26% | 47% | 68% | 80% | 86% | 46% | 15% |
| Mean | | | 23% | 46% | 61% | 70% | 84% | 42% | 19% |

The last two columns take each job's best length. If the skipped code's stores are taken to be harmless, only `phrases` changes, from 37% to 55% at the longest.

## How far to trust this

The figures lean high.

- Runahead is taken to know beforehand which blocks pay, and where paths meet. A branch that went only one way in a trace is guessed right, so no wrong page is ever fetched.
- It is taken to follow every instruction, and calls such as `read`. Ours knows no floating point or thread-local storage, and pays 1 µs for each block of memory that it reads.
- The traces are few, and of small jobs. No traced run reached its end, so late phases are missing. Only seven of `align`'s have ten misses, so its row is the least sure.

In one way they lean low: each pass starts again, where a real design could resume each look-up at its missing page. That is what `join` would need, as its chains are long.

## What follows

The hard group would go from about 15x to 12x on one host, by this estimate, and not to 8x. The case is stronger on a real network, where a miss costs more and a step does not.
`reports` and `align` are the jobs to try it on. [An earlier estimate](switching-within-a-run.md#foresight-across-independent-look-ups) found that it cannot pay in SQLite, the pool or the JVM, whose misses lie further apart.
