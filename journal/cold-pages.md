# Two copies in less than twice the DRAM

Jobs could reserve only 47% of the memory nodes' DRAM, so a rack needed twice the memory of the servers that it replaced.

| Option | Needs of other nodes | |
|---|---|---|
| **The second copy on its node's disk** | Readers must know which copy to ask | Built |
| **Compressed frames** | Nothing | Built |
| Parity over several nodes | Stripes, their compaction as pages die, and a read of a whole stripe for each lost page | Only reasoned about |

Both that we built are a node's own business. Each holder still has every page, so the chain, repair and their proofs are as they were.

## What each gives

`sk-bench redundancy` at 1fc9da5, with 12 nodes of 1G that share one virtual machine of 8 EPYC CPUs and its disk. Nothing else ran there. Two figures
are two runs. The second run of the last row had nodes of 768M, because the first all but filled the disk.

| | Data | Held in DRAM | Nodes' CPU s a GB | A miss: p50; p99, in µs | Rewriting 48M, ms | Repair, GB in s | Its traffic |
|---|---|---|---|---|---|---|---|
| Two plain copies | Noise | 39%, 39% | 6.8, 6.1 | 18, 18; 138, 148 | 10, 11 | 0.9 in 0.5, 0.9 in 0.8 | 1.06, 1.11 |
| Second copy on disk | Noise | 78% | 2.2 | 18; 209 | 11 | 1.8 in 0.9 | 1.03 |
| **Both forms** | Noise | 78%, 78% | 3.0, 3.1 | 19, 26; 245, 2,803 | 12, 14 | 1.8 in 1.3, 1.8 in 2.1 | 1.03, 1.03 |
| Both copies compressed | Real | 89% | 14.2 | 33; 776 | 16 | 2.0 in 5.0 | 1.04 |
| Second copy on disk | Real | 79% | 2.3 | 23; 1,794 | 26 | 1.8 in 1.2 | 1.04 |
| **Both forms** | Real | 174%, 174% | 6.6, 6.9 | 37, 22; 966, 483 | 17, 12 | 3.4 in 8.5, 2.9 in 3.2 | 0.90, 1.03 |

Shares are of all twelve nodes' capacity, and were filled with one of them down. *Real* is 64M from each program of the mix, with no pages of zeros.
The CPU time is for filling. It includes polling while the benchmark waits, and designs without a disk wait four times as often for a GB, which adds some 4 s to theirs.
Traffic is in the lost node's shares of the pages. No node's process peaked above 98% of its capacity. In the run that all but filled the disk, a miss on
a page that had just been rewritten took 130 µs in the median, against 13 to 24 in all others. We did not find out why.

We kept both. The disk is what lets more be *promised*, since compression promises nothing about the next job's data. Compression then keeps more of
that in DRAM. It is also what makes repair slow: pages travel plain, so each is unpacked and packed again.

## From 64% and 95%

The first version (d491db5) missed both targets, on nodes of 384M and 256M. It used LZ4, which shrank the mix's memory 1.6 times, and it set records
aside for a full disk. 9a80ee8 changed both: Zstandard, on pages whose bytes are shuffled if that helps, shrinks it 2.5 times, and records take frames only as they
grow. Larger nodes helped too, but nodes of 192M now hold 152% of real data.

## Hot pages

Single runs could not show 5%, so in `sk-bench hot-pages` two racks take 30 turns of half a second, before and after one is filled with idle pages. A job
misses 30,000 to 60,000 times a second on each. These are the medians of the turns, as the second rack's extra time, for dependent and for independent misses:

| Filled to | Both empty | The second full |
|---|---|---|
| 65%, with noise | +1.3%, +1.2% | +2.6%, +1.7% |
| | -0.9%, -1.0% | +1.3%, +0.4% |
| The same, on a machine whose host took 8% of its CPU time | +1.1%, +3.3% | **+9.9%**, +2.7% |
| 130%, with real data | -1.2%, -0.4% | +3.5%, +4.4% |
| | +1.5%, +2.7% | +2.8%, +0.6% |
| | -1.9%, -1.4% | +1.5%, +3.3% |

The quartiles of the turns lie about 5 points either side, and up to 47 on the disturbed machine. So the cost is about 2%, and 5% is within reach of one run's noise.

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
