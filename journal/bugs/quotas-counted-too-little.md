# A user could fill the rack within a quota, or use up that of another

**Found by.** An independent test of quotas, by a model.

**How it showed.** A user with a quota of 1M stored 250M as extended attributes. Another used up the room for names with scattered bytes, and a third kept 300M in the `/tmp` of suspended jobs. Hard links to a colleague's file gave that colleague `EDQUOT`. Removed logs went on counting. `KEPT` left out partly overwritten chunks, and `--bytes 1e9` meant megabytes.

**Cause.** A quota counted only the data of the live tree, and each name for the file's owner. A removed log's marker stayed its user's.

**Fix.** From version 14, an inode's records count as bytes beyond the first KiB, and so does a suspended job's `/tmp`. The maker of each link to another's file is stored, and charged. Charging the folder's owner would need no state, but would be unbounded in root's folders. Markers are given to root.

**Test.** Those in `names/tests/quotas.rs`, `a_suspended_jobs_tmp_counts_once_towards_its_quota`, `a_number_without_a_unit_counts_bytes_however_it_is_written`, and the rack test `logs_that_are_removed_at_once_no_longer_count`. The unit tests were not run without the fix.

**Cost.** A link to another user's file always takes a round trip. Checking a quota looks at each of the rack's checkpoints.
