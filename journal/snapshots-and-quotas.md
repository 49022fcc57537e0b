# Snapshots and quotas

A deleted folder was gone, the only backup stopped the rack, and one user's `/tmp` could fill the disks while `du` showed nothing.

## How to keep a snapshot

The first two were rejected by reading, and were not built.

| Option | Verdict |
|---|---|
| Keep a clone of the tree, which is a persistent map already | Instant, but the sharing is lost when the state is written to disk and loaded, so 24 snapshots would take 25 times the memory after a restart. Pinning their chunks takes a walk of all files |
| Keep each changed inode whole | The first new name in a folder of a million would copy all its entries, in one command |
| Keep old values of single inodes and single names | Chosen. A temporary name leaves no trace, since an old value that has become true again is dropped |

With a million files in one folder, on a quiet machine, the state machine took 11 µs for the snapshot, at most 0.7 ms for removing each file afterwards, and at most 5.8 ms for a step of pruning.
An earlier run on a host with five times more work than CPUs had one removal take 124 ms. The figures are the longest times of single commands, applied in one process with no disk or network: take the snapshot, remove each file of one chunk, delete the snapshot, and prune.
Times depend on the host, so the tests count work instead: `a_snapshot_takes_memory_only_for_what_changes_afterwards_and_keeps_no_scratch_file` and `a_deleted_snapshot_is_freed_in_steps_of_bounded_size`.

A file's extents are still copied whole at its first change: about 10 MB for a file of 200 GB.

Compaction would have made a full rack fuller, since it copies live bytes out of chunks that a snapshot then keeps. It now passes over such files and chunks.

## One instant

Nodes keep closed files as unsaved steps under delegations. Asking each node to flush, and then taking the snapshot, gives every closed file, but no single moment: one node's later change can be in it
without another's earlier one. Recalling every delegation gives a moment, and empties the holders' caches. The chosen way needs no new message. Holders are told what they are told on a
full rack, that no steps are taken, and their delegations turn into shared leases as idle ones do. That takes up to a second, during which nobody waits.

## Quotas

Steps cannot be refused, since programs have seen them succeed. Granting each node a budget for each user would bound the overshoot exactly, but budgets strand room on 64 nodes, and need recalls.
Telling nodes who is near a limit is what a nearly full rack does already, and costs nothing for everybody else.

The first version let users ask the names group for the listing. That service refuses users' connections altogether, which is worth keeping, so the archive's service asks for them.
