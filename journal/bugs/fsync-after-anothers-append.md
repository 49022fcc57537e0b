# An `fsync` did not wait for other nodes' mappings

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One thread appended to a file and another synced it. A mapping on another node still had the old bytes afterwards, for up to 40 ms.

**Cause.** An append counted as under way until its own thread made another call. An `fsync` within one must not wait for mappers, whose reads may be waiting for its rest.

**Fix.** The kernel holds the inode's lock for every `fsync`, which shows that the append is over.

**Test.** `a_mapping_shows_a_synced_write_although_another_thread_had_appended`.

**Cost.** None. Such an `fsync` saves an entry in the log.
