# Eviction trusted the settings for huge pages for 100 ms

**Found by.** Reading the code. No store is known to have been lost.

**How it would show.** An operator switches on huge pages of under 2 MiB while a job runs. The kernel collapses some of its pages, splits them again, and maps the zero page where it finds zeros.
An eviction then [holds the zero page's frame](../holding-frames.md), and a store before the drop is lost.

**Cause.** A job read the settings only every 100 ms, and only while it evicted. So it also missed a setting that was on for hours between two evictions. Swap had that second gap too.

**Fix.** Settings say nothing of the past, so the check reads the kernel's records, between each hold and its drop. The kernel counts a huge page in `collapse_alloc` before it copies into it,
and no count ever falls. An open `/proc/swaps` remembers any `swapon`.

| Other way | Why not |
|---|---|
| Reading the settings at each batch | Misses a setting that was on only between two batches |
| `MADV_NOHUGEPAGE` on every paged mapping | An agent's call for each mapping, and the program's own advice would have to be trapped and rewritten |
| Holding 64 bytes of each page first, and reading those | A second walk of the page tables, and every page that begins with zeros would need write protection |

**Test.** `one_collapse_into_a_small_huge_page_shows_at_once_whatever_the_settings_say`, on a folder that imitates the kernel's, as tests do not change a machine's settings. The check for swap has no test, for the same reason.

**Cost.** Eight reads and a poll for each batch of 256 pages, about 12 µs. A machine that has ever collapsed into a small huge page evicts by write protection until it restarts.
