# The offset after an append leaves out other nodes' appends

**Found by.** A review of the documents, by a model.

**How it shows.** A node opens a log, another appends five bytes, and the first appends one. All six are in the file, but `lseek` gives 1.

**Cause.** The kernel takes an append's offset from its own size for the file (`generic_write_checks` in `fs/read_write.c`), and adds the count in our answer.

**Why it stays.** The answer has no offset, and a count above the request's gives `EIO` (`fuse_direct_io` in `fs/fuse/file.c`). Without the write-back cache the kernel sends no request before it chooses, so we cannot correct its size first.
A supervisor could stop every `write` and set the offset afterwards, but a filter cannot tell which descriptors append, and a login machine has no supervisor.

**Test.** `the_offset_after_an_append_is_the_end_of_its_bytes`, which is expected to fail.
