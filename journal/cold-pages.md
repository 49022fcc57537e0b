# Two copies in less than twice the DRAM

Jobs could reserve only 47% of the memory nodes' DRAM, so a rack needed twice the memory of the servers that it replaced.

| Option | Needs of other nodes | |
|---|---|---|
| **The second copy on its node's disk** | Readers must know which copy to ask | Built |
| **Compressed frames** | Nothing | Built |
| Parity over several nodes | Stripes, their compaction as pages die, and a read of a whole stripe for each lost page | Only reasoned about |

Both that we built are a node's own business. Each holder still has every page, so the chain, repair and their proofs are as they were.

## What each gives

`sk-bench redundancy`, with 12 nodes, in single runs on a host whose load was 100 to 250 on 24 CPUs. The shares and the traffic do not depend much on that.
The times do: they show only that nothing is several times slower.

| | Data, node | Held in DRAM | Nodes' CPU s a GB | A miss, p50 and p99 in µs | Rewriting 48M | Repair | Its traffic |
|---|---|---|---|---|---|---|---|
| Two plain copies | Noise, 384M | 35% | 7.0 | 164, 4,420 | 51 ms | 0.29 GB in 0.9 s | 1.02 |
| Both forms | Noise, 384M | 64% | 3.9 | 130, 5,608 | 42 ms | 0.53 GB in 0.9 s | 1.03 |
| Both copies compressed | Real, 256M | 57% | 10.5 | 193, 5,916 | 70 ms | 0.32 GB in 1.0 s | 1.06 |
| Second copy on disk | Real, 256M | 58% | 3.8 | 132, 2,267 | 50 ms | 0.33 GB in 1.1 s | 1.02 |
| **Both forms** | Real, 256M | 95% | 6.1 | 171, 3,346 | 36 ms | 0.53 GB in 1.1 s | 1.02 |

The CPU time includes polling while the benchmark waits, which is why it falls as more is held. Traffic is in the lost node's shares of the pages.

We kept both. The disk is what lets more be *promised*, since compression promises nothing about the next job's data. Compression then keeps more of
that in DRAM.

**130% was missed.** The mix's pages that LZ4 shrinks at all shrink 2.1 to 1, and on the fullest node about three in ten did not. Zstandard is the next
thing to try. Nodes this small also spend a quarter of their capacity on buffers, records and headroom, where `budget.rs` gives one of 240G about 15%.

## Two mistakes in the order

A round of moves worked down one list, from second copies to first. While writes kept arriving it reached the first copies, though new second copies
had come since its census. A round that has freed anything now stops short of them.

At first a second copy was "hot" for 2 s after any write, and a first copy had to idle for a minute before it went to disk ahead of those. On full nodes,
rewriting 48M then took 186 ms against 45, if on a host that was very busy. Now only *overwriting* makes a second copy hot, and 10 s idle is enough. That gave 42 ms against 51,
and 64% held where it had been 66%.

## Lent frames

A test that reads every form while nodes fail killed its job once, for a "corrupt" page that was intact. Large answers are *lent* to the kernel,
which may read them after we have freed the frames. That was safe while only a page's death freed its frame. But a frame that is made for one answer
is reused at once, and any move frees the frames of live pages. Frames are now lent only from regions in which no move has ever begun. The
simulator has no kernel, and could not have found this.
