# Paging showed through in locks, futexes, `pagemap` and `mremap`

**Found by** two independent tests of the pager, by models.

**How it showed.** In four ways.

| What happened | Cause | Now |
|---|---|---|
| A `flock` was still held after `munmap` and `close` | A fill dropped the program's open file only after it had ended | Fills and evictions drop it first |
| `FUTEX_LOCK_PI` gave `EFAULT` beside another thread's `madvise` | We cannot fetch a page that a layout call covers | The call waits for that. Holding a thread's exit likewise was tried and taken out, after a test of processes that are killed twice hung |
| A program that skipped untouched pages by `pagemap` saved zeros | The kernel knows nothing of evicted pages | We serve the file, and show them as swapped |
| A buffer that `realloc` had grown beyond the node's RAM made `fork` fail | It was mapped before its process was paged, and so without `MAP_NORESERVE` | Mappings of 128 KiB or more get the flag from the start |

**Cause.** See the table.

**Fix.** See the table.

**Test.** `a_lock_ends_with_its_files_last_private_mapping`, `an_evicted_futex_can_be_taken_while_another_thread_advises_on_its_page`, `pagemap_calls_no_evicted_page_untouched` and `a_buffer_from_before_a_process_was_paged_can_outgrow_its_node`. The eviction has none.

**Cost.** Each paged process has a sixth mount, and such an `mmap` in a small process a second stop. Neither was measured.
