# Auditing jobs that are moved and resumed

A job that resumes from an older checkpoint runs some of its steps again. In a prototype that left files as they were, five small programs all exited 0 with a wrong answer:
appended lines, a counter that is replaced by renaming, a work queue, a database and a chain of files in `/tmp`. The audit could not have noticed. Its batch jobs last 0.1 s, and its workers are attached, so none could even move.

## The options

| How to judge | Finds | Misses |
|---|---|---|
| Compare the final files with a native run's | An effect that is there twice | An effect that somebody saw, and that was then undone and made again. It leaves the same bytes |
| Have the job report each step to the audit, as the attached workers do | Everything | Any connection to the outside voids the checkpoint, so no job would ever resume |
| **Store a fresh random mark with each step, and keep what readers saw** | Both. A step that is run again stores another mark | A resume that nobody could have noticed, which is allowed |

The marks come from `getrandom`. A generator in the job's memory would go back with the checkpoint, and draw the same marks again.

## The load

Nine programs take 40 steps each. Five are the prototype's, in kind. The others stream into one file, overwrite and cut a file, call `fsync` after each step, and hold a lock throughout.
Before each step a program compares its files with its memory, of which a third is cached. One step in ten rests for 3 s, so that even a program whose every step voids its checkpoint can be caught with one.

Reading a guarded file voids the checkpoint. If all jobs were read, none would resume, and the audit would pass on nothing. So half of the jobs are left alone.
A quarter are read now and then: by a mount, by a job on their own node, which shares their page cache, or by a job elsewhere. The rest are read as soon as their node's failure is reported, which races with the resume.

## The checks

A *run* is one history from the program's beginning, with a random id and a folder of its own. An attempt that prints its predecessor's id has resumed.

| Check | Violation |
|---|---|
| `OneHistory` | A run's files or an attempt's log lack a step or have one twice. A completed job's files and log differ. A mark that a reader saw is gone. A run went on after another had got its lock. The program found its memory or files wrong |
| `SyncedData` | A step that any attempt printed after `fsync` or an unlock is gone, or a reader got an error |
| `OnlyItsJobsDie` | An attempt died on a node that had no fault left to explain it |
| `KeptCheckpoint` | A job began again after one machine's failure, although `checkpoint` had succeeded and nothing had voided it. A later move or suspension excuses that, since the job then has none until it has taken a new one |
| `NoHang` | A job printed nothing for 35 s of the time for which the rack was whole |

One loss is allowed. A job on the writer's own node may have seen unsynced writes that died with that node, provided that the run did not go on to complete.

An earlier trial limited a job's whole time, and so could not tell a hang from a slow host. This one limits silences.

A fault of a random compute node often met no such job: the first run struck eight nodes, and only six attempts died. So the target `movable` is a node on which one is running.

## Snapshots of the files

With `--file-snapshots` a mount reads 24 of the load's registers in each snapshot. Those count as reads that lasted as long as `snapshot create`, so the usual check of reads judges them.
It reads them again six seconds later, and they must not have changed. A snapshot voids the checkpoint of every job that has written since, so at first the two options excluded each other. Now they run together, and a job that writes to `/rack` is excused for beginning again if a snapshot came [between its checkpoint and its next attempt](checking-tests-that-got-easier.md).

`--quota` has the second user try to exceed a quota at each visit. And after a memory node's fault, the audit reads the memory nodes' RAM, and counts the copies of the pages of the workers that only load. It cannot do that once pages have been compressed or spilled, and a freed frame that still has its bytes counts as a copy.
