# What a memory node's data path can still give

The memory nodes' CPUs looked full during bulk paging: 15 to 19 µs a page, against the bare pager's 4 or 5. We took them for the limit, and tried six changes. **None made a job page faster,** and two are kept for other reasons.

## Where their time goes

From `perf record` of three nodes on four CPUs of a busy host, under `sk-bench exchange --threads 4`:

| Share of the pollers' time | Scattered | Dense |
|---|---|---|
| Looking for work and finding none | About 60% | About 25% |
| Copying from and to sockets | 6% | 15% |
| The kernel clearing new socket buffers (`init_on_alloc`) | 5% | 9% |
| Digests and encryption | 4% | 7% |

The rest is flat, over TCP and the tables. So "full" was mostly spinning, and a scattered page costs the nodes about 9 µs.
With nothing but scattered writes of 64 pages they take 250,000 pages a second, which will bound `exchange` once the pager passes that. Real jobs write about 250 pages at a time.

## What was tried

A quiet machine ran three or four racks side by side, each with another variant, six times, with the variants' CPUs rotated. That makes every figure worse than for a rack alone.
Cells are medians and ranges. The first column is `sk-bench transfer --exchange-only`, and the others are `sk-bench exchange --threads 4 --without load-control`.

| Four CPUs for the nodes | Writes alone, thousands of pages a second | Scattered | Dense | A dependent miss, µs |
|---|---|---|---|---|
| As before | 251 (227-265) | 154 (150-162) | 266 (245-321) | 85 (79-102) |
| **A rest after a look that finds no demand read** | 271 (240-310) | 159 (139-180) | 267 (251-314) | 80 (74-101) |
| Lending forwarded pages, and sending a lone answer from page fragments | 225 (213-238) | 164 (155-197) | 249 (228-257) | 90 (82-102) |
| All three, with **rarer reports** | 247 (240-259) | 159 (132-172) | 254 (228-311) | 98 (81-100) |

| Six CPUs for the nodes | Scattered | Dense | A dependent miss, µs |
|---|---|---|---|
| As before | 173 (157-184) | 291 (263-307) | 78 (69-96) |
| The last row above | 169 (161-180) | 297 (292-303) | 83 (78-97) |
| That, with the bulk crew spinning for 100 µs | 164 (151-175) | 287 (257-294) | 85 (72-92) |
| That, with the bulk crew never spinning | 176 (168-197) | 276 (263-316) | 83 (78-88) |
| That, with one poller a node | 167 (158-202) | 274 (263-345) | 84 (63-96) |
| That, with four looks for datagrams to each for TCP | 171 (168-176) | 310 (282-322) | 78 (69-87) |

- **The rests are kept.** They save system calls, and gave 8% on writes alone, which is within the range.
- **Rarer reports are kept.** A node that took writes described itself every 20 ms, and looked at every region twice to do so. That was 1% of its time with a job of 1 GB, and grows with what it holds.
  A shard now remembers that it lacks nothing, and plain writes are reported every 120 ms.
- **Lending lost 10% of the writes,** though the profile had promised as much in gain. We did not find why. [The patch](patches/lending-forwarded-pages.patch) has it, with the loans that keep frames until the next node has read them.
  It also has the lone answer from page fragments, which spares the kernel clearing 8 KiB, 1.8 µs in the profile. That was not timed by itself.

## What is left

| Idea | Bound, from the profile |
|---|---|
| An index from digest to frame, in place of eight dependent loads | 2 µs of a lone read |
| The tail acknowledges to the compute node itself | 0.4 µs a scattered page |
| Larger messages, by evicting one head's pages together or placing a job on fewer nodes | Most of TCP's part. It matters most on large racks, where each scattered page is a message |
