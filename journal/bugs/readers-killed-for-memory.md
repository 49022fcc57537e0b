# Jobs that only read memory were killed for outgrowing `--mem`

**Found by** an independent test of the pager, by a model.

**How it showed.** Four jobs that fit their `--mem` on Linux were killed. Some ran with a smaller cache.

**Cause.** There were three.

- A cached page that had never been stored counted as the job's, unless we had filled it on a guess. But a read fault also brings in zeros, or a file's bytes, in a copy for each process.
- Each 2 MiB region cost each process two pages, where a page table costs Linux one. For 128 workers and a table of 1 GiB that was 512 MiB.
- Relatives' copies of stored pages could fill a cache beyond `--mem`, and the node kills a job at `--mem` plus 128 MiB.

**Fix.** Every page that was never stored is evicted before a job is judged, which drops those that are unchanged. A file's pages no longer come as huge pages, which cannot be write-protected and so were stored.
A region is charged one page. What its records really take comes out of the cache, with shared digests counted once. And relatives' copies get no room beyond `--mem`.
A test of this fix found that a checkpoint or a move still stored a file's unchanged pages, so a flush now passes over those (`a_move_charges_no_job_for_a_mapped_file_that_it_has_only_read`).

**Test.** `pages_that_are_only_read_get_no_job_killed`, `forked_readers_of_stored_pages_stay_within_what_the_node_allows` and `forked_children_pay_for_a_region_what_a_page_table_costs_and_share_its_digests`. The last was not run without the fix.

**Cost.** Workers whose copies together exceed `--mem` now page. A private file mapping that is only read has small pages, as on Linux. Neither was measured. In a 2 MiB region of such a mapping that is stored to, the pages that were only read can still count.
