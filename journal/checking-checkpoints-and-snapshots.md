# Checking checkpoints, snapshots and the faster pager

Standby checkpoints, guards, suspension that frees a node, snapshots, leases on login machines, container images and many changes to paging arrived together.
A model that wrote none of them read them for ways to break them, and tried its suspicions on running racks. The host had four to nine runnable threads for each CPU, so no limit on time was judged strictly.

## What was found

| Bug | Kind | Found by | Now |
|---|---|---|---|
| Pid 1 looked up the user's name as root inside the user's image, so the C library would have loaded the image's modules | Privilege | Reading. A rack showed that it obeyed the image's `nsswitch.conf` | Fixed, and tried again |
| A login mount that was given up in a copy came back without its last files, and `fsync` of each then succeeded. 12 of 400 lacked their data | Lost data | Reading, then a rack | Fixed, and tried again |
| A login machine that had only listed 300 names lost its programs' locks in 7 s of silence | Two holders | The same | Fixed, and tried again |
| A job that read from a FIFO in `/rack` kept its checkpoint | An effect undone | A directed case | Fixed, and tried again |
| A suspended job was lost if anybody removed or renamed a file that it had made | Killed job | Reading, then a rack | Fixed, and tried again |
| A suspended job never resumed if its folder was renamed, its input removed or a file's mode changed | Lost job | Directed cases | Fixed, but for a working folder or a program whose rights are taken away |
| A checkpoint could hold what the job had read of a neighbour's uncommitted writes | Seen and gone | Reading alone | Fixed |
| A resume could undo a neighbour's truncation that had raced with a guard | Lost change | Reading alone | Fixed |
| Snapshots kept a restored `/tmp` on some replicas only | Replicas differ | Reading alone | Fixed |
| A claim voided its own checkpoint while the dead node's lease lapsed. A program in a snapshot could have none | Lost work | Reading alone | Fixed |
| `srun --jobid` stayed outside a job's private network | Wrong peer | Reading alone | Fixed |
| A job that was suspended when the whole rack lost power stayed so for ever, and `status` never had all copies | Hang | The audit | Fixed, and tried again. It ends at its `resume`, and until then `status` can lack copies |
| A suspended job is lost if its program is overwritten in place | Killed job | Reading alone | **Open** |
| During an upgrade, a move from a new node to an old one fails with a misleading reason. The job is unharmed | Message | The audit | **Open** |

## The audit

[Another page](auditing-resumed-jobs.md) explains the new checks. Every run had `--busy-host`. None had a wrong answer, lost data, or an effect that was seen twice or undone.

| Build | Seed | Options | Faults | Moves | Suspensions | Checkpoints asked for | Resumed, began again | Result |
|---|---|---|---|---|---|---|---|---|
| `8a437da` | 15869753309763172687 | | 5 | 18 | 72 | | | Held |
| `cbd3435` | 6154027904411684549 | Domains | 5 | 46 | 40 | | | Held |
| Before `adac9e6` was merged | 18073500658130159004 | | 8 | 26 | 66 | 122 | 4, 2 | Held |
| The same | 3387664801433549210 | Up to three compute nodes at once | 12 | 27 | 69 | 110 | 10, 8 | Held |
| `4cd1b43` | 15278880293101590847 | Both kinds of snapshot | 6 | 53 | 40 | | | Held |
| `4cd1b43` | 12949760434477100388 | The same | 5 | | | | | Held |
| `4cd1b43` | 8143953850210813539 | Domains | 2 | 7 | 13 | 25 | 0, 1 | Held |
| `3fcf14e` | 18257888988418626003 | Upgrade from `0b8bd5f` | 24 | 163 | 116 | | | **Failed:** a mount's write took 15.8 s, beside the whole test suite |
| `3fcf14e` | 8886040490063960139 | Short of DRAM | 13 | 42 | 47 | 112 | 8, 7 | Held |
| `c762819` | 3872139403794497458 | The whole rack loses power | 3 | 31 | 45 | 89 | 1, 2 | **Failed:** the hang above |
| `c762819` | 16518536229350141844 | Second user | 5 | 16 | 27 | 46 | 5, 2 | **Failed:** we asked for a compute node's old disk, which the audit cannot give, so two nodes stayed down |
| Shortly before `cec7c01` | 3244149480716992049 | Second user | 8 | 18 | 37 | 76 | 6, 1 | Held |
| Just before `ed9eaea` was committed | 8097629097709052118 | The whole rack loses power four times | 5 | 17 | 20 | 55 | 1, 11 | Held |

With checkpoints, and without the last run, 34 of 57 attempts that died were resumed. That is no estimate for real jobs: four of the nine programs void their checkpoint at every step, half of the jobs are read, and a job has none for a moment after each move.
`KeptCheckpoint` at first allowed nothing for that moment. No run failed it. It was narrowed to match the manual, which promises less there than the design did.

## The second checker

It had two more streams of jobs that check their own memory, files and output.

| Build | Seed | Faults | Operations | Result |
|---|---|---|---|---|
| `0b8bd5f` | 9412 | 11 | 7,183 | Held |
| `3fcf14e` | 12011 | 3 | 1,044 | **Failed:** four rounds had no answer in 46 to 86 s, one job could not start, and one was silent for 30 s |
| `3fcf14e` | 12011 | 11 | 6,791 | Held. Two jobs that were submitted as their node was cut off were reported after 7.5 s |
| Shortly before `cec7c01` | 12302 | 12 | 9,854 | Held |

The failed run shared four CPUs with an audit, a build and the whole test suite, and its managers kept losing their leader. The second run with its seed had a session of its own.
Without faults the silent job's program took 6.3 and 7.7 s on that build, and 5.8 and 6.9 s on `0b8bd5f`. So starvation is the likely cause, but it is not proven.

**Run 9412 had failed [earlier](checking-moves-and-lent-names.md),** since two moved jobs had not ended after 150 s. With the same seed and 150 rounds they now printed steadily, and ended rightly after 149 and 182 s. That limit measured the host.

## What held

- 106 cases in which a job is checkpointed, has one effect and loses its node. They cover kinds of write, sync, lock and socket, and observers on its own node, on another and on a mount.
- Random locks of three processes against the same locks in `/tmp`, over 42 moves, while a mount kept trying a lock that the job held.
- Two random histories with snapshots, deletions and restarts, against what the job itself had read: 7,328 entries.
- Four threads and forked children on 400 MB, with three sizes of cache, through moves, suspensions, and the loss of a compute and a memory node together.
- TCP and Unix streams with full buffers and half closes, through 26 moves, suspensions and checkpoints, and a second crash during the resume.
- Checkpoints, moves and suspensions on full disks, and of a job in an image. Output files of resumed jobs, also one that two tasks share.
- Twelve commands as another user and as a revoked one. A resumed job's rights to files that were moved out of its reach. Forgetting a node of each role.

Of 125 scripts that reproduce earlier bugs, 119 held on `0b8bd5f`. Three showed defects that were known, and one waited 3.3 s for a dead node's lease where 3 s are allowed.
Two were out of date. One of those held once it looked for the job's new pids, and the other uses an old format of messages and was not run.

## Tests that were changed

All changes up to `cc3ab19` were compared with what they replaced.

| Test | Change | Judgement |
|---|---|---|
| The manager's tests of suspension and moves | They ran only at version 13 | Looser. The older histories are at version 12 again |
| The memory simulator's count of frames | It allows a checkpoint's frames to be present or gone | As strict, since a restore fails the run if one is gone without cause |
| Refused moves, and the drain's job that cannot move | Their examples became movable, and others took their place | As strict |
| Isolation, and counts of scratch inodes | They allow for the private `/var/tmp` | As strict |

## Not checked

Compiled slices and forecasts, the new vDSO and the last hour's changes to paging were not read. Quotas were read and not tried.
Only one audit and 13 directed cases ran on nearly the last build. No history had 500 faults, and nothing ran on a quiet host.
