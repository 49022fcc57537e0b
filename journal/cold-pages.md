# Two copies in less than twice the DRAM

Jobs could reserve only 47% of the memory nodes' DRAM, so a rack needed twice the memory of the servers that it replaced.

| Option | Needs of other nodes | |
|---|---|---|
| **The second copy on its node's disk** | Readers must know which copy to ask | Built |
| **Compressed frames** | Nothing | Built |
| Parity over several nodes | Stripes, their compaction as pages die, and a read of a whole stripe for each lost page | Only reasoned about |

Both that we built are a node's own business. Each holder still has every page, so the chain, repair and their proofs are as they were.

## Lent frames

A test that reads every form while nodes fail killed its job once, for a "corrupt" page that was intact. Large answers are *lent* to the kernel,
which may read them after we have freed the frames. That was safe while only a page's death freed its frame. But a frame that is made for one answer
is reused at once, and any move frees the frames of live pages. Frames are now lent only from regions in which no move has ever begun. The
simulator has no kernel, and could not have found this.
