# Each `fallocate` in `/dev/shm` took longer than the last

**Found by.** A test of the last fixes, by a model.

**How it showed.** Five batches of 3,000 files took 4, 5, 9, 9 and 15 s.

**Cause.** [An earlier fix](shared-memory-unlike-tmpfs.md) counted the unused pages of every promise at each call.

**Fix.** The last count is kept, and new promises are added to it. It is made again only before a refusal.

**Test.** The script `fallocate_in_dev_shm_is_quadratic.py`.

**Cost.** Promised pages that were only read at the last count, and have been evicted since, can be promised again.
