# A file that another machine had cached got a late time

**Found by.** A review of the documents, by a model.

**How it showed.** One node had read a file. Another wrote to it later, and the file's time moved at the `close`, so `make` could take it for newer than a source that had changed in between.

**Cause.** The commit recalled the reader's lease, and the end of a lease [counts as a look](write-older-than-its-readers.md) at the old bytes.

**Fix.** The first `write` of each commit ends the file's leases before it takes its time.

**Not chosen.** Having the holder say when it last used the lease: its kernel answers under that lease without telling it.

**Test.** `a_file_that_another_node_has_cached_has_the_time_of_its_last_write`

**Cost.** One more round trip for each commit to a file that is not delegated, and no more log entries. That `write`, and not only the `close`, now waits for a silent holder or an election.

**A flaw in that fix.** An independent test of it, by a model, paused the leader while a job of 100M began 128 writes of 1 MiB. All of them now waited, which passed the bound on a job's waiting writes, and it was killed.
A job that has used half of that bound now leaves the leases to the commit (`a_job_of_many_writers_outlives_a_paused_storage_node`). With 256 such writes it is killed as before, once the buffers are full:
FUSE has one queue for all of a node's jobs, so each request must be read and kept. Nor can we make a direct write wait before it is sent, since the kernel asks nothing first (`fuse_direct_write_iter` in `fs/fuse/file.c`).
A short count would reach the program. We [tried sharing one copy](../patches/shared-copies-of-waiting-writes.patch) among writes of the same bytes, and the test then passed. That is not in the product:
it hashes every waiting write, and does nothing for writes that differ. `a_small_job_with_hundreds_of_large_writes_under_way_outlives_a_pause_of_the_storage_nodes` is expected to fail.

**A node's death did the same,** as an independent test of files, by a model, found. When its leases lapsed, every file in the rack counted as looked at. Now only those that it had leased do.
`a_nodes_death_changes_the_time_of_no_file_that_it_had_not_leased` failed before.

**What stays.** If another machine looks at the file, writes it or takes a lease on it between the `write` and the commit, or the leader changes, the file still gets the commit's time. That machine may have used the old bytes,
and keeping the earlier time [was tried](write-older-than-its-readers.md): `make` and `tar` then missed the write for good. Only a commit within every `write` would avoid both.
We [tried that](../patches/commit-within-each-write.patch), and the test passed. But a login machine then made 158 small writes a second instead of 3,900, in one run each on a crowded host with a less optimised build.

**A time that has been shown now stays.** POSIX lets a write's time be set as late as the next `stat` or the `close`, but not after. So a `stat` on the writer's machine commits the file first, as on NFS.
`a_time_that_its_writer_has_seen_stays_though_another_node_looks_at_the_file` failed before. Such a `stat` costs a commit, which under a delegation is a local step for a small write.

**Two flaws in that,** which an independent test, by a model, found.

- The commit waits behind another machine's append, so a `stat` hung for as long as that writer was stuck on its buffer. It now gives up after a second if another machine has the turn, whose append moves the time in any case.
  `a_stat_of_a_log_does_not_wait_for_another_machines_stuck_append` failed before.
- Loggers that watch for rotation `stat` their file at each line. On a crowded host, 80 bytes and an `fstat` fell from 24,000 a second to about 250. Such commits now earn the file a delegation, as opens for appending do.
  `a_logger_that_stats_its_file_after_each_line_shares_log_entries` failed before.

Other writes [now do too](../commits-and-busy-folders.md). What stays that slow is a log that two nodes share and all writes on a login machine, which takes none. Leaving out the commit for a program that keeps doing this would bring the moving time back for its last write.
