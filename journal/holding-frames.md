# Evicting with no write protection

[The time budget](../docs/internals/benchmarks.md) showed eviction as the largest part of the pager's work at a 25% cache: 7 to 8 µs of the 14 to 20 for each page fetched.
Protecting a span and lifting that took 1.3 µs in the matrix product, 2.3 in PageRank and 4.4 in the pool, where victims are sparsest. It also stopped every store to
the pages between the victims, which is why [fetching while a thread runs](hiding-a-miss.md) had lost.

Figures are from a shared 32-CPU EPYC virtual machine with Linux 7.3, with four CPUs for the job and four for the other nodes. Runs of one build differ by 15% or more.

## Making a pipe safe

We had [twice](eviction.md) [turned down](hiding-a-miss.md) holding victims with `vmsplice`, because a store is lost if the kernel copies the page for it.
[The manual](../docs/internals/pager.md#eviction) lists each cause, and what rules it out. The hard one was the zero page, which the split of a huge page can leave at any time.

| Way to rule out the zero page | Verdict |
|---|---|
| `MADV_POPULATE_WRITE` before the hold | Only reasoned about. A split can come just after it, and the agent would fault on a protected page |
| Ask `pagemap` after the hold | Only reasoned about. A store in between hides that the pipe has the zero page |
| Hold 64 bytes of each page in a second pipe, and read those before the drop | Only reasoned about. It needs no knowledge of huge pages, but costs a third call, and fails for every page that begins with zeros |
| Know it from the table: the kernel collapses a region of a userfaultfd's only if it has all 512 pages | Chosen. One bit a page, and a second look at those bits after the hold |

The last depends on the machine having no smaller huge pages, which each job checks. With the rule taken out, `workloads/races` lost a store on the real kernel within 2 s.
The same program does not catch the lack of the rule for forks, as a fork in a full cache write-protects nearly everything. The simulator does.
