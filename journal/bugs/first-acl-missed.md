# A folder's first ACL was missed for a second

**Found by.** An independent test of files, by a model.

**How it showed.** A login machine gave a folder its first ACL. A job that named the folder as `..` or `/rack` was told that it had none, 20 times of 20.

**Cause.** The file client trusted attributes of up to a second ago, assuming that the kernel had just asked for them.

**Fix.** It refreshes them by the same rule as for `stat`.

**Test.** `a_folders_first_attribute_is_seen_by_a_path_that_needs_no_lookup`.

**Cost.** One more round trip to read the extended attributes of a folder that is not leased.
