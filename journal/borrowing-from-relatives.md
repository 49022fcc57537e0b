# Borrowing a page from a forked relative

Four forked Python workers read one heap. Reference counts make them write to every page that they read, so the kernel cannot
[share those pages](forks-and-the-cache.md), and no scout can foresee an interpreter. At 25% they missed 2.9 million times, at 47 µs each.

But they wrote back only a sixth of what they fetched: the counts go up and down again. So a page that one misses is often in
another's cache, byte for byte.

| Option | Verdict |
|---|---|
| One copy for all | Impossible, as each must be able to write |
| Keep evicted pages on the compute node | [Lost](compression.md), because they take room from the cache |
| Copy the relative's page, and check it against our own digest | Kept. It takes no room, and needs no lock in the relative |

The digest makes it safe. Whatever the relative is doing to its page, a copy is used only if it is exactly the version that the
borrower last wrote. Otherwise the page is fetched as usual.

| The pool at 25%, `SK_LOAN` at `2f4042f`, one run each | Without | With |
|---|---|---|
| Misses that go to a memory node | 2.9 million | 2.1 million |
| Seconds, on two EPYC machines | 79.9 and 70.7 | 75.4 and 66.2 |

In a third of the misses a relative had the page, 97% of those copies were right, and one takes 3 µs where a fetch takes 25.
We had hoped for a quarter of the time, and got 6%. The fault, the install and the eviction remain. Across a real network the saving should be
larger, but we have not measured that. Only fills of up to three pages are borrowed, so moving in for a [turn](load-control.md) gains nothing.
