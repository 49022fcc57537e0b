# Overwrites filled the rack with dead bytes

**How it was known.** Six jobs overwrote random 4K blocks of their 48M files, on disks of 1000M that were 40% used.

**How it showed.** The disks filled within seconds, and the jobs got `ENOSPC`. Often the dead bytes stayed even after files were deleted.

**Cause.** A chunk lives while any of its bytes does. One task rewrote one file at a time, with one request for each extent, and nothing slowed the writers. It competed with them for room,
and marked a version as tried before it had succeeded. It also skipped unlinked files. And it went in the order of the file's bytes, so after random writes it freed no chunk until it was near the end: it needed room for a whole second copy.

**Fix.** Compaction is now apart from defragmentation (`storage/src/leader/compaction.rs`).

- It empties a file's emptiest chunks first, and reads each with few requests. Every step frees more than it writes.
- Its chunks say so in their ids, and only they may use the last 32nd of a disk.
- A writer that meets full disks tells the leader. That then looks at every file, copies up to seven bytes to free one, and runs eight steps at once. The writer waits for as long as steps succeed, up to two minutes.
- It keeps no record of what it has tried. Defragmentation marks a version only once it has reached the end.

| Option | Why not |
|---|---|
| Run the old rewrite in parallel | The room to be kept would be as large as the largest files |
| Slow writers by the share of dead bytes | It slows them also on a rack with room to spare, and adds a check to every write |
| Always compact down to an eighth | Each overwritten byte would cost up to seven more, for room that nobody needs |
| Punch holes in chunks | Chunks would no longer be immutable, and their checksums cover 16K |

**Test.** `files_that_take_most_of_the_rack_can_be_overwritten_at_random_and_the_room_comes_back`, in which one file takes over half of the rack and one is unlinked.

**Cost.** Up to 3% of the room. A write that finds room takes the same path as before. Seconds in three alternating runs, with a whole rack on four CPUs of a busy host:

| | Before | After |
|---|---|---|
| 512M in order | 1.46, 2.57, 2.01 | 2.27, 2.00, 1.98 |
| 1,000 synced writes of 4K | 1.57, 2.52, 2.99 | 1.85, 1.79, 1.60 |
| 400,000 random overwrites of 4K, with room to spare | 11.0, 10.3, 10.4 | 10.6, 9.2, 10.3 |
