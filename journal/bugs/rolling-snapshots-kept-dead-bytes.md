# A schedule of snapshots stopped compaction

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** A file of 24 MiB was overwritten at random while each snapshot replaced the last. After 14 rounds the only snapshot equalled the file, but the two took 107 MiB for good.

**Cause.** Compaction left out every chunk that a snapshot named, so a chunk stayed whole while one byte of it lived.

**Fix.** After each change to the list of snapshots, the leader looks at all versions of each wasteful file. If together they show under three quarters of a chunk, it copies those bytes, and one entry points all versions at the copy.

**Test.** `rolling_snapshots_keep_only_what_they_show_and_never_change`, which failed without the fix, and `a_relocation_changes_no_byte_of_any_version_however_late_it_comes`.

**Cost.** The leader copies up to three bytes for each that it frees. Extents are moved but not joined, so such a file stays fragmented. Not measured for files of millions of extents.
