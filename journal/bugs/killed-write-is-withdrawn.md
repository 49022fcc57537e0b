# A killed `write` was seen, and then gone

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it shows.** A process maps a file in `/rack`, and another keeps writing a counter to it until a timer kills it. In about one kill of ten the counter goes back by one.

**Cause.** FUSE copies a `write` into the cached page, where others see it, and then queues the request. A fatal signal withdraws one that no server has read (`request_wait_answer` in `fs/fuse/dev.c`).
Only the kernel's own write-backs are exempt. The supervisor holds back the kills that it sees coming, but not a timer's or a limit's.

**Tried.** We [hear of each write](store-undone-by-a-write.md) before it begins. So we noted the threads that were not heard from afterwards, read the cached pages that they could have reached, and committed
what differed from the twins, before any drop and at their last `close`. The test failed as before.

**Why that cannot work.** The dying thread removes the page itself, before it sends anything else. With our server stopped, a mapped page had the new bytes. After the kill it was neither mapped nor cached,
and the server had not run. Older kernels only mark it as not up to date (`fuse_send_write_pages`), which lets the next read overwrite it.

**Not chosen.** Copying every write's buffer out of the program beforehand: we would not know how far the kernel had got, and `splice` has no buffer. The write-back cache, which ignores other nodes' sizes and hides
where an append goes. Direct I/O, which corrupts reads into paged memory. A job's descriptors that were opened with `O_WRONLY` use it already, and are not affected.

**Tried next.** Direct I/O for `O_RDWR` on login machines, which have no paged memory. That cured it there, and lost data: a direct `read` into a mapping of another file lands in pinned pages, which may have been
written back and dropped meanwhile. FUSE cannot make only a handle's writes direct. `a_read_into_a_mapping_on_a_login_machine_is_kept_while_its_pages_are_dropped` now guards against it.

**Test.** `a_write_to_a_file_that_was_seen_is_kept_though_a_timer_kills_its_thread`, which is expected to fail.
