# Earlier audits

The audits of builds before 0.5.0, newest first, each as it was written up then. [auditing.md](auditing.md) has the design.

## A summary, up to `e53a7cc`

`sk-audit` and a second, independent checker ran on one host, on builds before the present one. [results/audit.md](../docs/results/audit.md) has those runs. [The latest checks](checking-the-fixed-build.md) used other checkers. Two audits [on 128 machines](the-full-rack.md) each found a hang.

| | Runs | Faults | Operations | Runs with a wrong answer, lost data or a hang | Runs with late answers |
|---|---|---|---|---|---|
| [On `e53a7cc`](checking-the-last-build.md), on a busy host | 22, and four that were cut off | 388 | Not counted | 0 | 6 |
| On `e03e69d`, on a quiet host, with no slack | 32 | 877 | 1,469,405 | 0 | 15 |
| On `5b9c237`, on a busy host, with no slack | 37 | 609 | 1,064,012 | 1, [a stall of 52 s](bugs/new-leader-restarts-the-grace-time.md) | 22 |
| On `af80731`, on a quiet host, with no slack | 20 | 260 | 318,360 | 0 | 3 |
| From then to `4460826`, with CPUs of their own and no slack | 31 | 299 | 393,625 | 0 | 6 |

[Trials](../docs/results/audit.md#trials) added other loads: real programs, shared databases, Slurm's commands, full disks and a login machine that fails. In 33 runs and 471 faults they found no wrong answer.
**Real programs [with no fault](../docs/results/audit.md#with-no-fault) did:** SQLite in WAL mode and LMDB [lost commits](bugs/database-taken-in-turns.md) when machines took turns at them, and times in `/tmp` could go back. Those are fixed.

**The limit of 3 s is not always kept.** On `e03e69d` 57 answers were late, by up to 2.9 s. On `af80731` 19 were, and those that we looked at were rounds of many page faults, or waited for a lock, a folder or a lease while a node failed.
Beside builds one took 22 s, and on a starved host [there were waits of 45 to 80 s](../docs/results/audit.md#where-late-answers-come-from).

Before `af80731`, 148 runs with 1,479 faults on a crowded host showed eight bugs, among them lost data in `/tmp` and a short `read` after a lock. All were fixed.

**What this does not show.** These runs had no separate machines, no seals against writing, and no steps of a job's own clock.
Models that read the code [found over thirty bugs](testers.md) in a build that had passed this audit.
Earlier audits [passed while about a hundred bugs stood](why-the-audits-missed-so-much.md), most of which needed a call that the load does not make. The sections below have their results.

## The last audit that took the rack at its word

The audit was of `92df604`, on one host with 32 CPUs, two racks at a time. **It had every kind of fault, and found no violation.** Links were encrypted, except in the bursts.

| Run on `92df604` | Host's load | Faults | Rounds of loads and stores | File operations | Batch jobs | Violations |
|---|---|---|---|---|---|---|
| Memory nodes and pagers fail, with pages plain, compressed and on disk | 15 to 61 | 32 | 7,450 | 244,055 | 948 | None |
| Every other kind of fault | 18 to 52 | 54 | 12,841 | 369,669 | 1,322 | None |
| Four faults in a row, with no time to recover | The same | 21 | 1,282 | 37,751 | 132 | None |

Twelve separate machines, of one or two CPUs and with memory nodes short of DRAM, ran `ef40318`, a little earlier. They had 17 faults: seven power losses, and freezes, cuts and flaps.
All 3,962 rounds and 82,495 file operations were right and in time, and so was the last reading of the files. **That record ends before the checks for leaks, lost appends and jobs started twice,**
so `sk-audit check` calls it incomplete. That build's audit also [let a torn word pass](auditing.md#a-torn-word), here and in one run of 85 faults below.

| Worst seen, in seconds | One host | Separate machines | Promised |
|---|---|---|---|
| A death reported | 3.5 | 3.6 | 5 |
| A job accepted after a manager's loss | 1.2 | 0.9 | 3 |
| One sick machine: a round of loads and stores elsewhere | 1.7 | 2.2 | 3 |
| One sick machine: a file operation elsewhere | 2.7 | 2.1 | 3 |
| One sick machine: a new job | 1.7 | 1.3 | 5 |
| A round, when one memory node crashes or goes silent | 1.5 | 1.5 | 30 |
| A file operation, when one storage node does | 1.2 | 2.0 | 30 |

These are all the answers that took over 3 s in those runs. None of them is promised sooner.

| When | Who waited | Seconds |
|---|---|---|
| A memory node lost one packet in twenty | Two rounds | 11.6 and 14.3 |
| A compute node did | Four rounds of its own jobs | 3.2 to 10.8 |
| A storage node did | One file operation | 3.3 |
| A compute node was delayed, throttled or flapping | Nine rounds and two reads of its own jobs | 3.3 to 16.4 |
| One memory node crashed, and another then froze | One round | 3.9 |
| A compute node lost power with a lock | Four waits for that lock | 3.2 to 3.7 |

**The runs that led up to these were not all clean.** [The journal](auditing.md#what-the-audit-lacked) explains each.

| Run | Host's load | Faults | Found |
|---|---|---|---|
| Three short audits, and two long ones that we stopped | 130 to 294 | 29 in the long ones | Late answers, of up to 19 s. The audit gave all its nodes together one job's share of the CPUs, which is mended |
| Every kind of fault, before that was mended | 27 to 116 | 85 | **Five reads with a torn word,** which was a bug and is fixed. **Seven late answers:** file operations of 4.2, 4.2, 4.3 and 4.4 s and a round of 3.2 s when the leader was cut from others, a file operation of 4.0 s when a compute node was delayed, and a round of 3.2 s after a flap. An eighth, of 3.1 s, came as two managers thawed. They were not traced, and did not recur |
| Three more, one with every kind of fault | 17 to 221 | 117 | Nothing |
| Bursts, and the first try at the other kinds | 15 to 61 | 43 | Two mistakes of the audit's own: it forgot a requeued job's second log, and a power loss brought back the file that had filled a disk. Both were run again above, with their seeds |

**Not covered:** a quiet host, most kinds of fault more than once a build, seals, a rack whose disks are all full, and steps of a compute or memory node's clock. So a rare failure could have gone unseen.
What each kind cost was in `docs/results/audit.md`, until `37edfba`. [This audit had blind spots](why-the-audits-missed-so-much.md), and about a hundred bugs stood while it passed.

## The first audits of the present pager

The whole audit was run on `509908f`, once. **It failed: seven requests stalled for 3.0 to 4.4 s while one machine was sick,** where 3 s are promised.
No run below saw a wrong load, a lost sync, a job that was lost, started twice or killed for another node's fault, a leak, or a death reported late.
All but the last were on one host with 32 CPUs. The last full run had four racks at once, with six CPUs each, which is most of its load.

| Run | Host's load | Faults | Rounds of loads and stores | File operations | Batch jobs | Violations |
|---|---|---|---|---|---|---|
| `509908f`: every kind of fault once, on three racks | Up to 125 | 78 | 7,315 | 155,279 | 2,184 | 7 of `OneSickMachine` |
| `509908f`: memory nodes short of DRAM | The same | 22 | 1,721 | 25,230 | 527 | None |
| `509908f`: four faults in a row with no time to recover | Up to 76 | 41 | 1,897 | 29,336 | 312 | None |
| `76145a6`, after a further change to the pager: mostly memory and compute nodes | Up to 49 | 16 | 1,801 | 35,108 | 211 | None |
| `0c0a0b2`: two racks, one short of DRAM | 63 to 148 | 12 | 1,470 | 9,903 | 451 | 1 of `OneSickMachine`, 3.1 s |
| `a81203a`: every kind once, and a rack short of DRAM, beside builds and other tests | 117 to 287 | 100 | 10,490 | 36,894 | 6,387 | 487 of `OneSickMachine`, 83 of `ThreeSeconds`, and 1 of `NoHang`, 41 s |
| `31f0023`: crashes, freezes, cuts and power loss of compute and storage nodes, under leases and delegations, with `--busy-host` | 34 at its end | 20 | 1,841 | 43,408 | 427 | None |
| `31f0023`: six separate machines, of which five lost power in turn | | 5 | 2,599 | 67,871 | 590 | None |

- **The seven** all came as a sickness began. Four file operations took 3.2 to 4.0 s when the names group's leader was delayed, though it was replaced after 1.6 s.
  Two took 3.0 and 4.4 s when both leaders flapped, and a round took 3.7 s when the manager's leader and a memory node did. The host's load was 91 to 120. [Later audits](#audits-of-sick-machines) followed their fixes.
- **On the overloaded host** requests were late with no fault too, and [healthy leaders kept handing over](auditing.md#an-audit-on-an-overloaded-host), which made it worse. That is now rare.
- **A death was reported** within 3.5 s on `509908f`, and 4.8 s on the overloaded host. A job was accepted within 1.3 s of a manager's loss, and 8.5 s there.
- **Not covered:** separate machines, a quiet host, and most kinds of fault more than once a run. So a rare failure could have gone unseen.

`docs/results/audit.md` had what each kind cost, until `92df604`.

## Audits of sick machines

These had only cuts from some peers, delays, throttles, flaps and steps of the clock, most of them 14 s long, on encrypted links. No job died but a sick compute node's own, and no answer was wrong.
The namespaces had a virtual machine of 8 CPUs to themselves. The twelve machines had one or two CPUs each, with managers beside storage nodes. Times are the worst for clients on other machines, in seconds.

| Run, in order | Faults | A round of loads and stores | A file operation | A new job | Requests over 3 s |
|---|---|---|---|---|---|
| Namespaces, two runs | 39 | 2.0 | **10.8** | 1.3 | **25** |
| After a fix to reads: the same two seeds, and one more run | 57 | 2.0 | 2.8 | 1.9 | None |
| The same, on twelve machines | 22 | 2.2 | **3.6** | 1.3 | **1** |
| After a fix to probes: namespaces | 25 | 1.9 | 2.7 | 1.6 | None |
| The same, on twelve machines | 14 | 2.0 | 2.9 | 1.2 | None |

The last run throttled a compute node twice, which is little evidence for that fix. It had no delays and no throttled memory node.
No audit loses two memory nodes of a full rack, or a compute node while a leader is slow. `repair_that_lacks_room_says_so_and_ends_when_room_appears` has the first, and the simulator both.
[The journal](three-seconds.md#the-last-runs) explains the failures.

## The last audit of 750 faults

It predates the present pager, shims, datagrams, compression, failure detection and leases. It ran on `44e4476`, once, and found no violation. Eight one-host racks at a time shared a machine, with 4 CPUs each.

| Run on `44e4476` | Faults | Rounds of loads and stores | File operations | Batch jobs | Violations |
|---|---|---|---|---|---|
| One host, ten racks, one fault at a time | 550 | 54,613 | 1,129,318 | 8,659 | None |
| One host, with no memory node restarted before the search for leaks | 56 | 4,343 | 102,995 | 703 | None |
| One host, four faults in a row with no time to recover | 82 | 3,875 | 67,858 | 541 | None |
| One host, two racks, with 60 cut links between storage nodes | 62 | 16,338 | 286,932 | 2,109 | None |
| Twelve separate machines | 23 | 4,535 | 131,334 | 1,100 | None |

The 550 were 100 crashes, 90 power losses, 30 old and 30 empty disks, 130 freezes, 60 nodes cut off, 80 cut links, 20 kills
of pager tasks and 10 corruptions. In 90 of them the manager's leader failed with a node of another role.
The 23 were 7 power losses, 2 more with an old or empty disk,
5 partitions, 3 one-way cuts, 3 freezes, and a storage, a memory and a compute machine destroyed and replaced. There, managers
shared their machines with storage nodes, and times count from up to half a second after a fault was asked for.

| Worst seen in these runs, and in all until then | One host | Separate machines | Promised |
|---|---|---|---|
| A death reported | 3.5 s; 3.6 s | 3.2 s; 3.4 s | 5 s |
| The same, with the leader lost too | 3.6 s; 3.6 s | Not tried | 5 s |
| The same, with four faults in a row | 3.5 s; 3.8 s | Not tried | 5 s |
| A job accepted after a manager's loss | 1.7 s; 1.7 s | 0.9 s; 0.9 s | 3 s |
| The same, with four faults in a row | 1.2 s; 2.1 s | Not tried | 3 s |
| A request held up by a cut link | 9.5 s; 12.0 s | 8.6 s; 9.3 s | 30 s |
| A file operation, when one storage node fails | 2.3 s; 10.2 s | 1.2 s; 2.0 s on `262f057` | 30 s |
| A round of loads and stores, when one memory node fails | 3.1 s; 3.7 s | 2.0 s; 2.1 s | 30 s |

**A silent memory node** should stall a job for at most 1.5 s. In 7 of 20 freezes on one host a round took longer, up to 2.2 s, and so did the one on separate machines. On `262f057`, with the same
memory code and a machine for each rack, 2 of 20 did. A round is a stall and its own work, usually 0.1 to 0.4 s. The 3.1 s came just after a cut had ended, and
[probably has a cure](three-seconds.md#where-the-seconds-went). The 3.7 s was on `8a9ec00`, and [has a cure](auditing.md#a-link-that-was-refused-for-seconds).

**`status`** reported missing copies within 1.4 s in 67 of the 70 seven-second cuts between storage nodes. In the other three it reported nothing, and the record cannot
show whether anything was missing. In 60 such cuts on `262f057` it was as quick in 40, took 2.0 to 5.8 s in four, and reported nothing in 16.

## Before that

They ran on other virtual machines, so their counts do not compare speeds. [The journal](auditing.md#a-load-that-got-slower) does.

| Run | Faults | Rounds of loads and stores | File operations | Batch jobs | Violations |
|---|---|---|---|---|---|
| `262f057`: one host, the first three runs | 688 | 65,735 | 1,536,638 | 9,391 | None |
| `262f057`: twelve separate machines | 23 | 5,886 | 142,671 | 1,100 | None |
| `8a9ec00`: one host, the same three runs | 688 | 55,947 | 1,130,520 | 9,860 | None |
| `8a9ec00`: twelve separate machines | 23 | 4,320 | 99,029 | 1,099 | None |
| `8eabb19`: one host, the same three runs | 688 | 78,090 | 1,986,596 | 9,257 | None |
| `8eabb19`: twelve separate machines | 23 | 7,709 | 199,864 | 1,100 | Three of `NoHang`: see below |
| `f664647`: one host, twelve racks | 660 | 83,319 | 2,097,801 | 9,926 | None |
| `f664647`: twelve separate machines | 23 | 7,849 | 158,693 | 1,100 | None |
| `44bf31c`: one host, twelve racks | 660 | 66,950 | 1,529,977 | 9,928 | One: a frozen memory node ended a healthy job |

Those three were jobs that asked by name for a destroyed node, whose replacement came after the audit had given them up. None had
started, and new work may wait, so we do not count that against the rack. An attempt before it was void, because our script never
restarted two managers. Earlier still, a compute node died instead of rejoining on `dac88b9`, and `cbd1cab`, with the cure, was clean.

**One further audit of `8a9ec00` failed,** with `--seed 100`, beside seven others on one host. Our script kept only the last line of its
output, so we cannot say whether it found a violation or met an error. Nine more runs of that build and seed found nothing. That does
not clear it, since a seed does not fix the timing.

## Other loads

The audit's memory jobs are one simple program, with private memory and a memfd. So other jobs ran on one-host racks, while one memory or storage node after another was killed or frozen:
`workloads/scatter`, `workloads/thrash`, `workloads/differential`, `every_kind.py` and a sort of rack files. Each was checked against a native run, or by itself, and no memory was left afterwards.

| Run | Faults | Right | Took turns | Had continuous runahead |
|---|---|---|---|---|
| `509908f`, with memory nodes of 160M | 37 | 123 of 123 | 80 | 51 |
| `0c0a0b2`, encrypted | 44 | 147 of 147 | 105 | 55 |

The rest of this section is from the earlier pager. On the ten racks of `44e4476`, 232 of its jobs [took turns](../docs/internals/pager.md#load-control) and 135 had [continuous runahead](../docs/internals/runahead.md#continuous-runahead). But its memory
jobs were one simple program with a fixed cache and no shared memory, and it never read `/tmp`. So other jobs ran on `262f057`, on two one-host racks,
while one node after another failed: 43 kills and 42 freezes of memory nodes, and 29 and 20 of storage nodes.

| Jobs | Checked | Right | Also seen |
|---|---|---|---|
| `workloads/scatter` with one, two and four threads, the last two while forking and unmapping | Against a native run | 30 of 30 | 30 continuous runaheads. At most 63.3 MiB of a 64 MiB cache. No miss took over 1.04 s |
| Shared memory, a sealed memfd, a private file mapping and a large `/tmp` | By `every_kind.py` itself | 28 of 28 | One reported 76 KiB more than its 32 MiB cache |
| Reads of 96 MiB files that another node keeps replacing, by rename and in place | No byte older than the last sync before the `open`, and no renamed file mixed | 1,003 of 1,003 | The read-ahead thread had the file open in 62% of samples |

Loads like this ran on `8a9ec00` (394 of 394 jobs right, through 402 faults) and `8eabb19` (874 of 874, through 407), and were not repeated. That of `8a9ec00` had
`workloads/thrash`, sort, xz, the Python pool, PageRank, hash tables, forked relatives that miss the same pages, System V segments, `/tmp` against a model, and jobs with no `--cache`.

## What they found

No run has seen a wrong load, a lost sync, or a job that was lost or started twice, though the fuzzer and the cache's simulator have found wrong loads. These and earlier runs found:

| Found | State |
|---|---|
| `pthread_join` could hang in a job that also forks | Fixed in 4d7504c |
| A job that had lost both copies could hang instead of dying | Fixed in 49b8abd. 192 further losses of both copies gave no hang |
| A leader that was cut off for 3 seconds, while another manager was restarting, fenced every compute node on its return | Fixed in f188c50, with the test `a_leader_that_was_briefly_cut_off_blames_nobody_for_the_silence` |
| After 16 losses of two memory nodes at once, 256 KiB stayed in use with no job left, in one rack of twelve | Three ways to cause that are closed, and `an_answer_that_nobody_reads_keeps_no_frames_of_a_job_that_has_ended` reproduces one. We cannot tell which it was |
| A fenced compute monitor can die of `SIGPIPE` as it replaces itself, and then stays down until it is started again. Seen once in about 350 fences | Fixed, by calling `execv` directly in `crates/compute/compute/src/restart.rs`. The test is `a_fenced_monitor_rejoins_though_it_gets_sigpipe_all_the_while` |
| A memory node that woke from a freeze took two stale sendings of a page for damage, and a healthy job was killed. Seen once, and not again in 420 more freezes | Fixed in f664647. `lent_pages_that_were_reused_while_a_node_was_frozen_do_not_end_their_job` fails without it |
| Repair and writes stood still for 2.4 s after a memory node froze. Seen once | A node that had rejoined could have its next link refused for seconds. That is fixed, and `a_link_that_follows_a_forgotten_one_is_welcome_at_the_first_try` fails without the fix |
| Reads waited up to 10.2 s for a frozen storage node's copy of a chunk that had just been overwritten | [Fixed](storage-design.md#a-read-that-waited-for-a-frozen-node) |
| After the whole rack lost power, four file clients waited 30 s on forgotten connections | [Fixed](auditing.md#what-it-found). The longest wait in 20 such losses on `262f057` was 5.9 s |
| On `262f057`, `status` showed all copies present for 13 s from the cut of a link between storage nodes, and then 764 chunks short | Cut to about a second by 44e4476. [What is left](../docs/known-issues.md) |
