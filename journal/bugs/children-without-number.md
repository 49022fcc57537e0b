# Children without number

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One job ran a hundred children with `--cache 1M` on a node of four CPUs and 1G. With `--cache 1` only the queue's size would have stopped it. Each has a shim, and may make the node hold 128 MiB besides its memory.

**Cause.** A child needs no free CPU, so only the cache that is set aside for it limits their number, and its user chose that.

**Fix.** A job takes at least the share of one that names no cache: 16 MiB, or less on a node with little cache for each CPU.

**Test.** `children_with_tiny_caches_do_not_crowd_a_node_without_bound`.

**Cost.** A node with 1G of cache runs at most 64 jobs at once, unless it has more CPUs than that.
