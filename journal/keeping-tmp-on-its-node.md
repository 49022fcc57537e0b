# Keeping `/tmp` on its node

Keeping has since been [removed](bugs/kept-files-were-lost-at-a-quota.md). Local opens and truncations, and shared entries, remain.

## The problem

A file in `/tmp` was sent after 5 s, with a chunk and two log entries of its own. From then on each `open` asked the metadata service for its layout, though no other
machine can change it. Each `> file` on an existing file sent the old bytes, and then truncated them there. The benchmark ended before any file was 5 s old, so it showed none of this.

## What each change gains

Counted by `names_requests` and `names_log_entries` in `nodes --json`, in one run of each build. The tests in `files/scratch.rs` pin them.

| Work | Before: questions and changes; entries | Now | Which change does it |
|---|---|---|---|
| Making 1,000 files of 2 KB, and waiting 7 s | 1,006; 1,014 | 7; 1 | Keeping |
| Rewriting each twice | 6,000; 6,037 | 5; 0 | Local truncations, and keeping |
| Making 2,000 files of 60 KB, which is three times what is kept | 2,001; 2,027 | 3; 44 | Shared entries |
| Opening those | 2,001; 0 | 1; 0 | Local opens |

In seconds, by `journal/file-rates.py` on a quiet host, as the median and the worst of three runs in turn:

| | The host | Before (`780b35d3`) | Now |
|---|---|---|---|
| Making, reading and removing 3,000 small files | 0.27 | 1.35 (1.63) | 1.23 (1.60) |
| Reading 5,000 that are 10 s old | 0.11 | 4.7 (6.3) | 0.43 (0.58) |
| Writing 1,000 such files anew | 0.10 | 4.3 (5.9) | 0.25 (0.28) |

So age no longer matters, and what is left is FUSE's five requests for each new file. The target of three times the host's is met only in the last row.

Each step also reads the kernel's file clock, which now takes two system calls where it took five.

## Where kept bytes live

| Option | Verdict |
|---|---|
| Leave them in the write buffers, and send them when somebody waits for one | A file that was written an hour ago can then be refused by a rack that has filled up since, and its job is killed for a neighbour's write. Keeping it instead would block that neighbour's buffers |
| Make each commit a record of the local namespace, as under a delegation | Records are ordered and cannot be refused, so one chunk that meets a full disk would stop the whole folder. Files that are deleted would still be sent |
| **A bounded pool of their own, which the page cache gives way to** | Chosen. Nobody waits for that room, so a refused batch can simply stay. When the pool is full, writes are sent as before, in parcels |

One job can fill the pool. Others then send their files, which costs them no waiting now that opens are local.

The price is that a checkpoint or a move sends up to 40 MiB more while its job is frozen. They seal all closed files at once, so that those share requests and entries.

## Many files in one chunk

We meant to pack them, and did not. The catalog charges a chunk to one file, and compaction goes by files. With shared chunks, one byte that survives would keep 2 MiB
that no quota counts. Storage nodes already append small chunks that arrive together to a pack, with one sync. So the writer sends one request with many chunks, and one entry with many commits, each with an outcome of its own.
What is left is one request for each copy between storage nodes.

## Whether `/tmp` needs a kernel file system

Four programs that work in `/tmp`, by `journal/python-environments.py`. Seconds in the one undisturbed run, and in brackets the worst of three, when the host took much CPU time away.

| | The host | A job | Of that, waiting for files |
|---|---|---|---|
| `sort` of 170 MB in a buffer of 16 | 8.1 (14.4) | 9.3 (11.7) | 0.17 (0.23) |
| 60 small compilations | 3.0 (3.4) | 3.9 (7.8) | 0.05 (0.10) |
| Copying Python's library, and committing it to Git | 1.9 (2.1) | 4.2 (23.4) | 0.30 (0.86) |
| 300 SQLite commits of 200 rows | 4.4 (6.7) | 7.4 (11.3) | 4.3 (6.9) |

**We do not build it.** Three of the four wait for 1 to 7% of their time. SQLite waits for most of its own, presumably in `fsync`, which an image would have to pass on to the storage nodes too.
The count leaves out the kernel's side of each FUSE request, so an image could still gain up to half of Git's time.

## Wrong guesses

- **We took `sort`'s 6 s of waiting for files to be spills.** With its buffer of 2G it opens nothing in `/tmp`, as `strace` shows. It writes its output to `/rack` in 30,000 calls of 8 KiB.
  The figure was also too high: a write counted as waiting until the FUSE thread ran again after its answer, and that thread is in the idle class on the program's CPU. The count now ends before the answer.
- **A truncation could cut the unsent batch in any case.** If the batch replaces stored bytes, a read between the cut and the truncation would find those. Such a batch is never kept, and is committed first.
- **Only calls that need room would send a kept batch.** Two independent tests, by models, filled the rack later and ran `grep`, whose `SEEK_HOLE` committed the file: the batch was lost, and the job failed. Shortening, punching and `fsync` could do the same,
  since a refused batch stayed sealed. It is now opened again, those calls work on it where it is, and a refused `fsync` loses nothing (`old_files_in_tmp_can_be_searched_shortened_and_punched_after_the_room_has_gone`).

## What the model found

`files_in_tmp_match_a_model_wherever_their_writes_are` failed on the old build too. After `truncate` to the size that a file had already, its time jumped at the next move: the kernel had kept its own, and we had saved a new one. We now save only the kernel's.
