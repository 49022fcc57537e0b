# A snapshot hung the writes of a user at a quota

**Found by.** An independent test of quotas, by a model.

**How it showed.** A user had a file of very many small extents, which a snapshot showed, and was over a quota. All that user's writes waited for ever, and so did the next snapshot.

**Cause.** Such writes wait while the leader joins the user's extents. The rewrite left out files that a snapshot shows, copied nothing, and counted as progress.

**Fix.** Listing and rewriting now agree on which files may be copied. Only a fall in a file's number of extents is progress, so a wait that nothing can end gives `EDQUOT`.

**Test.** `a_user_at_a_quota_can_overwrite_a_fragmented_file_that_a_snapshot_shows`, which failed without the fix.

**Cost.** The file takes its room twice until the snapshot goes. The rewrite can void a running job's checkpoint, but never a suspended job's.
