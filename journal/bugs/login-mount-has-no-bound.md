# Any account can grow a login machine's mount

**Found by.** A review of the documents, by a model.

**How it shows.** A program maps 128 MiB for writing and reads it. The mount's process grows by as much, though `file_cache` is 48M. Each open file and each waiting `write` takes memory too.

**Cause.** The mount keeps a twin of each mapped page, to find the stores to it. A compute node evicts such pages, and ends a job whose records grow too large.

**Why it stays.** A login machine used to evict them too, and that lost `O_DIRECT` reads into mappings. Without its twin, a page's write-back would undo other machines' bytes.
FUSE does not pass `mmap` on, so the only way to refuse is a `SIGBUS` for an ordinary program with a large mapping. Bounding open files alone would leave this way open.

**Test.** `a_mapping_leaves_a_login_mount_within_its_cache`, which is expected to fail.
