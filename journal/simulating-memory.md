# Simulating the memory protocol

The dangerous schedules need three things at once: a late message from an old connection, a map that one node has and
another has not, and a second fault in the middle of a repair. Real processes meet a few faults a minute, and cannot
replay one.

## Options

| Option | Verdict |
|---|---|
| A model in TLA+ | Only reasoned about. Exhaustive, but of a model |
| The whole monitors on a simulated runtime | Only reasoned about. Reads use plain threads and raw sockets on purpose, which no such runtime covers |
| Protocol logic as plain values, driven by a seeded loop | Chosen. It runs the shipped node, store, log, search, map and detector |

The racks are tiny, with at most five memory nodes and six groups, so that faults keep hitting the same pages. A seed
takes about 6 ms of CPU. 100,000 seeds held 490,000 crashes, 650,000 one-way cuts, 2 million broken connections and
290,000 failures of a memory node during a repair. The run prints these counts, since a fault that is never drawn
proves nothing.

## What it found

Two bugs, both after a group had lost both copies, and both mended in 0404cd4. Neither gave a wrong answer.

- **A leak.** The group's heir, a node with part of it, could have missed the end of a job, and kept its pages for ever.
  Each compute node now tells an heir which jobs it still has.
- **A hang.** The lost chain could have acknowledged a change out of turn. The heir then waited for a change that nobody
  had any more. The writer now sends again when it finds such a hole, and says that nothing earlier will come.

## Would it notice?

`scripts/plant-bugs` edits a copy of the shipped source, so the product has no switch for bugs.

| Planted | First failing seed | As |
|---|---|---|
| A dropped epoch check | 2 | A write acknowledged with too few copies |
| An early acknowledgement | 0 | The same |
| A skipped version check | 3 | A holder's table that differs from the model's |
| A skipped digest check | 28 | A read with wrong contents |

## What it cannot see

The drivers: sockets, timers and threads. The hang in [page-digests.md](page-digests.md) was in one. Nor does it count
load, so it had no complaint when [one node headed most chains](replicating-pages.md#a-wrong-guess).
