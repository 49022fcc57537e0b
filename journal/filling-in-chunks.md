# Filling in chunks

A dirty scan by four threads cost the pager 9.3 µs a page, where a bare prototype takes 2.6. Its time budget showed why: 57% of its pages were installed as 4 KiB copies.

A fill of a region needed a buffer of 2 MiB besides the region's own room. When there was none, it was cut to 64 pages. The region could then never be a huge page, it was not *whole*,
and it left again as scattered victims, with a span protected and lifted for each batch.

Figures are from a shared 32-CPU EPYC virtual machine with Linux 7.3, with four CPUs for the job and four for the other nodes. Builds ran on the other CPUs, and runs of one build differ by 20%.

## What was built

| Way to do without the buffer | Verdict |
|---|---|
| Wait for one | Only reasoned about. Buffers take up to a sixteenth of the cache, and each new one is cleared by the kernel |
| Have the memory client hand over verified pages from a scratch buffer | Only reasoned about. A read that is retried asks several nodes at once, so its pages can arrive in any order |
| Ask for all of a fill's chunks of 64 pages as ordinary reads, each with no buffer until its first byte | Chosen. Answers on one connection come in order, so a lane seldom has more than two buffers |

A fault whose whole region loses the race for room now waits for more, where it used to take one page. And the buffers that are always set aside for evictions are no longer freed
when idle. Their page faults had taken 2.8 s of CPU time in the JVM job.

| `sk-bench exchange`, dense, four threads | Before | After |
|---|---|---|
| Pages installed as 4 KiB copies | 57% | 1% |
| Protecting, lifting, copying out and dropping, µs a page | 2.5 | 0.6 |
| Thousands of pages touched a second, dirty | 431, 525 | 513, 571 |
| The same, clean | 751 | 952 |

Sending the eight requests of a region in one system call then took asking from 0.20 to 0.05 µs a page.

The dirty scan is now bound by the memory nodes, whose three pollers take 4.8 µs a page.
