# Restarting a storage node with millions of files

## The problem

A storage node read all of its disk before it joined the rack. With five million files that took 28 s, and the metadata service counts a node out after 4 s. From a million files on, every restart cost a member its seat,
and its chunks began to be copied. Every rolling upgrade would have met that.

## Options

| Option | Against it |
|---|---|
| Wait longer before counting out, by the number of files | A real loss would wait as long for its repair |
| The leader asks a missing node whether it is loading | It needs a new message, so it would not help during the upgrade that brings it |
| Let Raft run while the state is still being decoded | The node could vote sooner. But listing chunks and checking the log take long too, and readers could see an empty state |
| Join first, serve chunks as soon as they are listed, and load the names meanwhile | Chosen. It works with the last release's leader |

Joining fences the node's earlier incarnation, so the checks for another rack's disk and for a copy still come first. A small disk is read within half a second, and then nothing has changed: a node that refuses it has not joined.
A node that is present but never ready would block its own replacement for ever, so it reports its disk as failed after five minutes, or at once if the disk is full.

A snapshot from the leader is now decoded outside the state's lock too. A wiped member used to be called sick while it did that.

The member does not vote while it loads, so the service cannot lose a second member in that time. That is as before, and only a state that stays on disk would shorten it.

A tester, a model, found that a member which died in every load rejoined each time, and so kept its seat for ever. A node now joins early only if its last load ended.

## Figures

`sk-bench scale files --files 2000000`, one run on four CPUs of a busy host. The three members were whole after 20, 31 and 35 s, and no seat changed hands. The five restarts copied 71, 158, 210, 18 and 31 KB, where a node holds 77 MB.
We expected none. The logs that we read show no node counted out and no copy lost. We guessed that each new life starts a pass of rebalancing, which moves chunks that had gone to second-best disks while the files were made.
Waiting until nothing was copied for 10 s before the first restart made no difference.

## Why a restart copied chunks

At five million files the first restart copied 11.5 MB. The guess above was only half of it. A node's weight in the placement of chunks is its capacity, which it measures from the free room of its file system at each start.
Other nodes' files and its own snapshot had changed that room, so the weight changed by a few percent, and as many chunks had a new best node.
From version 15 on, a start keeps the old weight unless the capacity differs by over a quarter (`a_restart_changes_a_disks_weight_only_if_its_size_has_changed_much`).

With 100,000 files on a disk that others were writing to, the five restarts copied 9.1, 5.8, 8.1, 6.3 and 2.3 KB before that change, and 28.5, 0, 16.8, 0 and 0 KB after it, with a slower build on a busier host.
We take what is left for chunks that had gone to second-best disks, since only a change to the map or of the leader starts a pass that moves those.
