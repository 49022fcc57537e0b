# Checking the last build

A model that wrote none of the code read the parts that [the last check](checking-checkpoints-and-snapshots.md) had left unread, tried the places where features meet, and read each later commit.
It then repeated the audit, the old bugs' scripts, the simulators and the differential fuzzer on one build.

## What was found

All were shown on a running rack, most on `e836517`.

| Bug | Kind | Found by | Now |
|---|---|---|---|
| A moved or resumed job looked its container image up again by its path. If the user had turned a link or swapped two folders, the job went on in the other image | Wrong answer | Reading | Fixed, and tried again |
| A suspended job never resumed if its image had been renamed | Lost job | Reading | Fixed, and tried again |
| A suspended job that had a snapshot's file open never resumed once that snapshot was deleted | Lost job | Reading | Fixed, and tried again. Such a job is suspended in place |
| One user's quota gave `EDQUOT` to another user's `syncfs` on the same node | Wrong error | Reading | Open |
| The wait before a quota's refusal held the folder, so other users' creations there stalled for 3.1 s again and again | Delay | Reading | Changed, and not measured again |
| Small files in `/tmp` are accepted first, and lost with their job if their owner is over the quota when they are sent. A checkpoint, a move or a suspension sends them at once | Killed job | A directed case | Open |
| A listener whose path had `..` could not be rebuilt | Refused move | A directed case | Fixed |
| The audit wanted one line from a worker whose two jobs had died together, and each rightly had one | False alarm | The audit | Fixed |
| Promise F31 had been narrowed to fit a change, and eleven promises had no row | Documents | Comparing the list with its history | Mended |

We first blamed the checkpoint for the job that lost its `/tmp`, since a job that was left alone for 8 s succeeded. One that was left alone for 70 s failed too.

The guard against FIFOs in the system image has a cost. After a job's first checkpoint, a read-only `open` took 38 µs where it had taken 3, on a busy host and a lightly optimised build.

## What held

- Reading found nothing in runahead's compiler and forecasts, in chunked fills and held frames, or in root's other steps inside an image.
- Moves, suspensions and checkpoints while a memory or storage node died and was repaired, and checkpoints at the same moment as snapshots and crashes.
- A suspended job through a restart of every manager, memory node and storage node, two drains and two crashes, and another through an upgrade from `0b8bd5f`.
- A preempted job whose node died, which went on from its checkpoint.
- Lent names through nine drains, and mounts with `--write-behind` beside a crash, a freeze, a snapshot, an unmount and a quota.
- Private, sealed and appended mappings, 1,500 threads and thousands of descriptors through a checkpoint, a move and a suspension.

One gap was read and not tried. A job is not frozen for a move while a thread is in the vDSO, but a signal handler that has interrupted it there is not noticed.
On a node with another kernel, that one call could crash or read a coarse clock as zero.

## Tests that were changed

| Test | Change | Judgement |
|---|---|---|
| `signals_to_everyone_spare_the_agents` | It lists `/proc`, and no longer guesses pids | Stricter |
| The unit test of a write that a write-back overtakes | It asserts the opposite | Right, since it had asserted the bug |
| The audit's check of a death's report | It allows one line for each of a worker's jobs | Looser only by the false alarm |
| The rule that only `sys` has `unsafe` code | It allows `test-sys` too | As strict for what is shipped |
| The tests that crowd one CPU | They run one after another | As strict. Their loads and limits are the same |

## Rehearsals

These ran with four CPUs each, beside other work.

| Build | Run | Seed | Result |
|---|---|---|---|
| `e836517` | Audit with checkpoints and domains, 16 faults | 930983469 | **Failed:** the false alarm above |
| `e836517` | Audit with checkpoints, short of DRAM, 13 faults | 969946618 | **Failed:** one answer took 3.1 s |
| `e836517` | Audit of an upgrade, 24 restarts | 969861345 | Held |
| `e836517` | Audit with checkpoints and snapshots of files | 403015557 | Did not start, since the audit refuses that pair of options |
| `e836517` | The simulators, 94,000 seeds | | Held. We cut the run with `--shared` off after 30 s |
| `e836517` | The differential fuzzer, without and with `--moving` | 562711415, 963811491 | **Failed:** the host had a stray folder `/rack`, so the native half took itself for a job |
| Just after `b362fbd` | The same, 60,000 operations each | 3030691950, and one not kept | Held |

## The last build

On `e53a7cc`, the audits counted 388 faults, short of the 500 that were wanted. They ran side by side, which kept the host busy. Of 22, six failed, on answers that took 3.0 to 6.4 s. Four more were cut off, and are not counted.
The memory simulator failed with seed 180760810. Of 127 scripts for older bugs, 125 held, and two are out of date.
