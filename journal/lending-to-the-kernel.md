# Lending names and attributes to the kernel

## The problem

Since [the first design](names-in-the-kernel.md) was [removed](bugs/kernel-keeps-old-attributes.md), each step of a path took two requests, even under a lease.
That design gave lifetimes to jobs' threads, and trusted answers to change the kernel's copy. Its rules were spread over many files, and nothing could run them but a kernel.

## The design

A lifetime now only confirms what the kernel has. The eight rules are one state machine for each inode, with private state (`inode/lease_state.rs`).
The simulator runs it against a model of the kernel's cache, whose threads can stall between an answer and its effect. `scripts/plant-bugs loans` breaks each rule in turn.
[What it gains](small-files-on-credit.md#what-each-change-gains) is measured beside the other changes for small files.

The model leaves out the kernel's forgetting of inodes, folders that move, and a change that holds a folder's lock while it waits for a recall. Tests on a rack cover the last two.

## Where we left the plan

| Planned | Built | Why |
|---|---|---|
| A job's lookup is lent a file's attributes for a second | It is lent none, which costs a first `stat` one more request | Dropping attributes does nothing for an inode that the kernel has yet to make. Say that a first lookup's thread stalls, another node changes and renames the file, and a second thread looks the new name up. The first then makes the inode with the old attributes, which voids the second's answer, and the second's `stat` is stale |
| A file with two names is not lent | Its name is lent until the kernel is about to learn another, and is recalled before that answer. Its attributes are lent all along | Package managers link their files, and use only one of the names. And a name can be lent already when the second appears |
| A folder is lent whenever it is leased | Not while the kernel has one of its subfolders in another place | `moved_folders.rs` needs the question about that folder's attributes |

## What failed

The simulator found a race that the eight rules missed. A thread renames a lent file under a delegation, and stalls before the kernel has moved the name. Another node then makes a new file with the old name, for which it recalls only the folder.
The old name still led to the old file. A folder's recall now includes the inodes that last lost a name in it. The last change is enough, since its thread holds the folder's lock until the name has moved.

A test waited in vain for a path to be lent. A folder whose lease had come without its entries could not be shown to have no such subfolder, and once its own names were lent, no lookup came to earn the entries. Such a folder now asks for them.

## The cost

A file's attributes were at first lent for an hour, which [made a fenced node's `fstat` stale](bugs/fenced-fstat.md). They now cost a request a second while they are in use.

## Not chosen

These were tried on a FUSE server that does no work, or on a rough patch, before this was built.

| Option | Why not |
|---|---|
| Expire names by `FUSE_NOTIFY_INVAL_ENTRY` | It waited for a folder that a job's `unlink` had locked, 50 times of 50. Opening the inode by its handle took 24 µs |
| Give a name's lifetime to a job's thread | Stale 50 times of 50, if that thread runs only after the recall |
| `inc_epoch` | Unchanged open files then showed as deleted |
| Lend absent names, and do without `opendir` | A third off `git status` on that server. But an absent name can be recalled only under its folder's lock, and nothing would check the lease |
