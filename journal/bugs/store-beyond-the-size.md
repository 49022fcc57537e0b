# Stores past a shared file's size turn to zeros

**Found by.** A tester of the core, on a running rack.

**How it shows.** A program sizes a memfd or a file in `/dev/shm` to 100 bytes, maps a page, and stores to byte 200. After an eviction, an `msync` or any `close` of the file, that byte is zero.
Linux's tmpfs keeps it, though POSIX does not promise that, and a file on a local disk loses it as we do. System V segments and shared anonymous mappings are whole pages, and keep it.

**Cause.** Whenever the kernel writes back a FUSE file's last page, it zeroes the part beyond the size in its own cache, and sends only the rest (`iomap_writeback_handle_eof` in `fs/iomap/buffered-io.c`, and `fuse_send_writepage` in `fs/fuse/file.c`).

**No fix.** We never see those bytes. Keeping the page from being evicted was proposed, so we tried the store with nothing evicted: it was gone after `msync`, and after a `close` of another descriptor. The kernel also writes back by itself.
Telling the kernel a rounded size would give wrong answers to `read`, `fstat`, `lseek` and appends, which it serves without asking us.

**Test.** `a_store_beyond_a_shared_objects_size_is_kept_in_its_last_page`, expected to fail.
