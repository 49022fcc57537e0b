# A write behind the page tables was lost

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** `process_vm_writev` reported every byte written and lost pages, if its target was made read-only meanwhile, or was a memfd that grew.
A write with `O_DIRECT` to shared memory was undone by a store to other bytes of its page.

**Cause.** The kernel pins such pages and fills them with no fault. Eviction copied a read-only page and dropped it without seeing the pin, FUSE drops all of a file's pages
when its size changes, and a direct write goes round the cached page.

**Fix.** A remote write is made in pieces whose target pages stay cached, whatever their protection or key, and it takes turns with resizing. So does the supervisor's
own store for `sysinfo`. No descriptor gets `O_DIRECT`, so no read or write pins anything.

**Tests.** `a_remote_write_is_kept_though_its_target_is_moved_or_made_read_only_meanwhile`, `a_remote_write_is_kept_while_its_file_grows`,
`a_direct_write_is_kept_beside_stores_to_its_page`, `direct_io_loses_nothing_while_its_buffers_are_evicted`.

**Cost.** A job makes one remote write at a time, with two stops a megabyte. Protection keys are untested, since no machine of ours has them.
