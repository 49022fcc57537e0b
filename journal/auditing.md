# Auditing the promises

Each part had fault tests, written by its author, with one fault and one idle or well-behaved job at a time. None could
say whether the whole rack keeps its promises under load. `sk-audit` was written from the documents alone, and knows the
rack only through the command line. [The manual](../docs/internals/checking-promises.md#results) leads to its results.
This page is its history until it was [found to miss a great deal](why-the-audits-missed-so-much.md), and made stricter.

## Three parts that share only a record

The **load** writes down what clients send and get back, with times. The **faults** are a second list. The **checker**
reads both afterwards. So the same load and checker serve a rack on separate machines, whose faults come from outside,
and a verdict can be worked out again without running anything.

The load has memory jobs, eight file clients (four jobs, and four on login mounts), a stream of batch jobs that each
leave a mark when they start, and five samples of `status` a second. One memory job is the child of a job on another node.

### Who knows what a load should see?

| Option | Verdict |
|---|---|
| The job checks itself, as in the other tests | Only reasoned about. Its record of what is right is paged like the data, and nothing is left for a checker |
| Record every load and store | Only reasoned about. A round touches about 1,500 pages, and a long run has tens of thousands of rounds |
| The job is told what to do and answers with digests. The checker replays the steps on a model | Chosen. A round is a seed and 24 numbers, and the job holds no expectation that could go stale with its data |

Four threads swap their shares of 64 MiB every round, under a cache of 16 MiB. They load, store, fork, move, discard and
unmap, and all store to the same counter pages. A job that keeps rewriting its pages would hide a bad repair, so two
others only read what they wrote at their start.

### Faults on one host

`splitkernel up` puts all nodes on loopback, where nothing can be cut. The tests' relay cuts one link, but the kernel goes
on acknowledging its packets. So each node gets a network namespace and an ext4 disk of its own, and is started as the
operator's guide says. Our kernel has no netem, so a cut is a wrong entry in the neighbour table, which also works one way.
A power loss stops the file system without flushing it, and unplugs the node before killing it, so that no peer gets a reset.

### What a fault excuses

A death is excused only by a fault of the job's own compute node, or by two memory nodes that lost their pages together.
"Together" is taken from the rack's own word: a fault lasts until `status` says that all copies are present. A rack that
says so too early loses the excuse, and one scenario kills a second node at that very moment.

## Does it catch anything?

The checker's tests plant each kind of violation in an innocent record. We also planted bugs in the product, and ran the
whole audit on one host:

| Planted bug | Faults | Reported |
|---|---|---|
| Pages' digests are not checked | Bits flipped in a memory node | `LatestStore`, in all four jobs, the first after 0.1 s |
| Small chunks are not synced | Power loss of all nodes | `SyncedData`, `WholeAgain` |
| A compute node is fenced 2 s later | A freeze | `FiveSeconds`: 5.45 s |
| A fenced node's pages are kept | Two compute crashes | `Reclaimed`: 391 MB |
| Repeated submissions are not recognised | Ten losses of the leader | **Nothing** |
| The same | Both followers frozen, twice | `RunsOnce`, four times |

We had guessed that killing the leader would catch a submission between its commit and its answer. With one submission in
400 ms it never did. Freezing both followers holds that window open for seconds, so that is now in every round.

## What it found

1. **`pthread_join` could hang, with no fault at all.** The first two long runs hung within a minute. The kernel clears a
   word for an exiting thread, and gives up if the pager has left that page write-protected, as a fork or an eviction can. The
   supervisor's author had just found the same. Fixed in 4d7504c.
2. **A job that had lost both copies could hang instead of dying.** The supervisor reads that same word for each exiting
   thread. If its page was lost, the supervisor waited for it for ever, and no signal reaches the supervisor. The earlier
   tests' jobs had one thread, whose word was always cached. Now a killed job's words are not read, and a lost page that
   the supervisor is already waiting for is poisoned, so that its read fails. Zeros would work on older kernels too, but a
   thread that has not yet had its signal could read them. Fixed in 49b8abd.

3. **A leader that had been cut off blamed everybody else.** A replica forgave silence only after 3 s without a leader. This
   one was deaf for 3 s but leaderless for only 2, and no other could be elected, since the third was restarting. It led
   again, and 0.4 s later fenced all four compute nodes, which had not yet been heard again. 550 single faults had not shown
   it; faults in bursts of four did. Now a replica that has lost its leader and most nodes takes itself to be cut off (f188c50).
4. **256 KiB were left behind,** once, after many losses of both copies. We looked for a stale table, and found none. But
   a frame also lives while a socket's queue refers to it. A reader that gives up on a slow node throws the late answer away
   only when it next reads, and after its job is killed it may never read again. If the answer does not fit the sockets, the
   memory node holds its frames for good. `an_answer_that_nobody_reads_keeps_no_frames_of_a_job_that_has_ended` does this, and
   the old code still held them after two minutes. Such a link is now closed after 5 s. Frames that were freed when a link
   failed were not reported until the node's next change either, which looks the same from outside. We cannot tell which
   the audit saw, or whether it was the half-sent write that ea27875 removed.
5. **A fenced compute monitor died of `SIGPIPE`** instead of rejoining. It replaces itself with `exec`, and Rust's
   `Command::exec` first gives `SIGPIPE` its default action, while other threads are still writing to links that their peers
   have closed. 288 further freezes did not bring it back, so we widened that moment to 0.3 s with a preloaded library. Then
   the old code died at its 11th fence. With `execv`, which leaves the signal ignored, it passed 24 of 24, for part of which
   we also sent it the signal 50 times a second.
6. **Four writes waited 30 s** after the whole rack lost power. There are four clients on login mounts, which survive that. A
   storage machine that has acknowledged a request's packets and then loses power says nothing, and nor does it once it is
   back. Only a packet from the client brings the reset, and a client whose one write is waiting sends none. So it waited for
   its call's timeout, which is 30 s. We found this by reading, and
   `a_call_does_not_wait_for_a_machine_that_has_forgotten_it` took those 30 s on the old code. Now a link on which a call waits
   carries an empty frame every 2 s. Shorter TCP keepalives would cost all 20,000 idle links of a large rack a packet each
   time (only reasoned about).

None gave a wrong answer.

### A link that was refused for seconds

Once, after a memory node froze, repair stood still at 85 groups for 2.4 s, and two writing jobs with it. 147 more freezes did not
repeat that. It ended about when the node woke, so we guessed that something had waited for it, or for a timeout of 3 s, or for
TCP's backoff after an earlier cut. But the last sample before the node was heard again shows repair already moving, and since writes
stood still too, it had to be a link for changes between two healthy nodes. The logs had another time of about that length: 16 s
earlier, `memory-0` had been fenced for 2.7 s before it could rejoin.

1. A node numbers its connections to a peer, which refuses any number up to the latest that it has seen from that incarnation.
2. A fenced node is refused, and dials again every 50 ms. So its numbers rise by up to 20 a second.
3. On rejoining it takes its new name, and a moment later forgets its links. One that dials in between brings a high number under the new name.
4. The next link to that peer began again at 1, and was refused once every 50 ms until it had caught up: for about as long as the node had been fenced.
5. All chains of one pair of nodes run the same way, so a link in the other direction may not be needed until some node fails.

We widened the moment in step 3 to 150 ms, and ran the audit with 8 cut links and 16 freezes of memory nodes, on one host. Each cut kept
a node fenced for just over a second.

| | Freezes in which repair stood still for three samples or more | Repair was last seen under way, after the freeze |
|---|---|---|
| Each link counts for itself | 4 of 16 | 1.9 to 2.5 s in those, 1.0 to 1.4 s in the others |
| All of a node's links share one count | None of 16 | 1.0 to 1.4 s |

`a_link_that_follows_a_forgotten_one_is_welcome_at_the_first_try` fails on the old code. Refusals are logged only at the debug level, so the record
fits this cause but cannot prove it.

## A status that was late

In the audit of `262f057`, `status` showed all copies present for 13 s after a link between storage nodes was cut, and then 764 chunks short.
It repeated the verdict of repair's last pass, and the next pass was waiting on that link. Reporting every short chunk would not do,
since a new chunk is committed with two copies and nearly always has its third a moment later (only reasoned about). So `44e4476` withdraws the verdict when
a pass has taken over a second and some chunk is short.

| Cuts of 7 s, one host | Reported within 1.4 s | Later | Never |
|---|---|---|---|
| `262f057` | 40 | 4 | 16 |
| `44e4476` | 67 | 0 | 3 |

The record cannot show whether anything was missing in those that were never reported.

**That treats the symptom.** Once, the status went back to whole for 0.8 s. From reading the code, a slow pass judges only the chunks that it began with,
and overwrites the doubt. A verdict from the age of the oldest short chunk would not depend on passes at all; we have not built that. The fix's test
sets no deadline, and so passes without it too, in 8 s instead of 3.

## A load that got slower

With a whole rack and its load on four CPUs, `8a9ec00` seemed to do 5 to 25% fewer rounds than `1df2a8b`. Four pairs of audits with
equal seeds, on one host, gave 1, 4, 5 and 9% fewer rounds a second. But the median read-only round took 49 to 66% longer.

We then ran the load with no faults, on eight builds. The loss came between `9db0407` and `54beab3`, which cleared the scrubber and the
extra stop on `open`. We guessed at [the nap for the job's lock and the pollers' evictions](who-evicts.md), but undoing both did not help.
Nor, in three runs each, did undoing the parties and deeper trips, or the larger share of victims. Undoing the changes to read-ahead did:

| `8a9ec00`, five runs of 13 s on one busy host | Rounds a second | Median read-only round, ms |
|---|---|---|
| As it is | 25.0 to 27.3 | 53 to 65 |
| Neighbours are fetched if 25% of them are used, as before `e1af864`, not 38% | 25.6 to 28.2 | 36 to 45 |
| Streams are resumed as before | 24.5 to 26.3 | 57 to 73 |
| Both | 27.0 to 29.2 | 40 to 47 |

So these rounds gain from neighbours that the higher bar leaves out. We keep that bar, because [the JVM fetches far less with it](unit-of-transfer.md),
and a whole rack on four CPUs is not what it is for.

## An audit on an overloaded host

After the pager, the read path, failure detection and leases had all been rebuilt, we audited `a81203a` on a machine whose load was 117 to 287,
on 32 CPUs. It gave 571 violations. The checker printed the first 30 of each record, all of them late answers, so a wrong load in the second half would have gone
unseen. It now prints some of each promise, and counts them. None was about data or deaths.

It is tempting to put all 571 down to the load. 608 of the 19,765 file operations that were clear of every fault took over 3 s too. But the logs show that the rack adds to such trouble.
Its leaders handed over 168 times, and 108 of those were during no fault nor in the 3 s after one: a leader that waits for a CPU looks like one with a slow link. Two at
once left both groups without a leader, for 5 and 6.5 s. The one `NoHang` began then, when a file was being replaced on a compute node that went on to flap for 17 s, and took 41 s.
We did not trace the 10 s after the flapping had ended. At a load of 63 to 148, two racks handed over five times in twelve faults. We left the rule alone, because
holding back a second handover would also slow the cure of a sick leader, and we had no quiet machine to measure that on.

We repeated it on `509908f`, with the same faults dealt out so that two racks restart no memory node before the search for leaks. The racks alone made a load of up to 125. Seven requests were late, by up to 1.4 s,
all at the start of a sickness. In the four cases with a delayed names leader its successor was there after 1.6 s, and requests that had begun as the delay did took another 1.5 to 2.3 s. So a
quicker handover would not be enough. Our guess, untested, is that they wait for the old leader's answer before they try the new one. We changed no limit, and did not run those faults again.
[Both were mended later](three-seconds.md).

## Three racks that stalled together

Three short audits failed in one run of the suite, at a load of 130 to 290, with requests of 14 to 19 s that ended in the same few seconds. We guessed at the host's disk.
But the nodes' disks are in memory, and two other racks, which wrote their records to the same disk, were served throughout. In the three, even `status` took 2 to 4 s.

They shared one session, and Linux shares CPUs out by session. `splitkernel up` and systemd give each node its own, and each job has one. The audit did not, so
45 nodes together had the weight of one job, and most of that went to the compute monitors, which have the highest priority. With 16 busy sessions on a rack's 8 CPUs for 15 s,
while both leaders were delayed, once each:

| Nodes | Slowest round | File operation | New job |
|---|---|---|---|
| In the audit's session | 14.6 s | 15.9 s | 15.6 s |
| In one each | 1.4 s | 5.8 s | 8.2 s |

So the audit's machines were wrong, and each now has a session. No limit, load or fault changed. This may explain the earlier overloaded hosts too, which we have not run again.

The login machine had been forgotten. At a load of 250, one deposit through a mount took 8.8 s while the names leader was cut from the compute nodes, a fault that does not touch a mount's links.
Others had taken 5.7 s before any fault. The median was 1.1 s through mounts and 0.12 s in jobs, whose slowest took 1.3 s. The mounts and their workers were still in the session of all tests.
With 120 busy processes in that session for 25 s, on 4 CPUs, once each:

| Mounts and their workers | A mount's mean wait for a CPU | A worker's | Slowest deposit through a mount |
|---|---|---|---|
| In the audit's session | 8.4 ms | 14.4 ms | 4.2 s |
| In one each | 0.6 ms | 0.2 ms | 0.5 s |
| The same, and `run` and the other commands too | 1.0 ms | 0.3 ms | 1.3 s |

So these and the other commands now have sessions too. Again no limit, request or fault changed. Niceness -10 for `mount` helped less, since its callers still waited, and was not kept.

## Were the tests made easier?

A model that changed none of them compared every test with `2a0fa89`'s, and looked at two older changes.

| Test | Finding |
|---|---|
| `cached_file_data_stays_within_its_bound` | **It hid a broken promise.** `c6a81b0` raised its bound from 64M to 128M. Put back, it failed with 65.4M, and at the least that the documents allowed, 32M, with 35.5M. The monitor's overhead was in no share. Reserving 11M failed again, with 40.4M of 40M. With 16M, and 48M as the least, the worst is 57M of 64M and 44M of 48M. The default's shares are as before |
| `pages_and_files_are_encrypted_unless_the_network_is_declared_trusted` | `95ff3c5` gave it a sorted input, and neither version checked that it paged, or looked at a packet. It now shuffles, must page, and watches every packet for the job's data, which must show on a trusted network and only there |
| The others of `95ff3c5`, in `small_cache.rs` | They miss less, but still insist on a quarter of the peak, the native output and real paging. The mix's own programs run in `workloads.rs`. Left alone |
| `a_job_that_could_never_fit_is_refused_at_once` | It had come to ask for up to 64M too much. Now 1M too much is refused, and the limit itself runs |
| "No process is left", and the monitor's memory | They ignored any number of spare shims. A second now counts as a leak, and the spare's memory is counted |
| The two tests of a fenced node that has not heard | They now wait out the lease's term, which is a weaker promise, and the documented one. With the holder's check of its clock taken out, both fail, as does `a_frozen_holder_answers_nothing_from_its_leases_once_another_nodes_commit_has_returned`. That one also fails if storage nodes do not wait for the term |
| `earn_leases`, the names group's tests, core files, the home's two inodes, the log line for runahead, the benchmark's bound on files | As strict or stricter, by reading |
| The pager's table test | The cache's simulator checks the same things, with contents, on 100 seeds. `a_page_whose_use_is_foreseen…` has no successor: the simulator evicts among foreseen pages, but nothing checks that they go last |
| `check_last_copy` in the simulator | New. It excuses a reader that complained of the node within the last second |
| The manager's tests of cuts, repair and time limits | They follow new rules. One case went with the old ones: a job whose node fails after its time limit, but before it has ended, was not requeued, and no test said what happened to it. It was requeued, which is mended, and the test is back |

### A second review

Somebody else then compared each test's body with `2a0fa89`'s again, by its name, and read every changed line of the audit's checks and the simulators'.

| Test | Verdict |
|---|---|
| The memory simulator's time to become whole | **Looser, and restored.** `36f8273` raised it from 600 ticks to 6,600, for probation, so any recovery could take eleven times as long. It is 600 again, and the clock stops only while a node is on probation. All 2,000 seeds pass |
| `a_frozen_peer_is_no_cut` | **Its workload was made easier.** `d61203c` ends the stale complaint 0.3 s after the thaw, where it lasted 1 s. A cut of 1 s now takes a memory node out of service on purpose, which costs nothing. `a_complaint_that_outlasts_a_freeze_by_a_second_costs_no_job_and_no_page` has the old timing: nobody is fenced, and both are up 0.1 s after it |
| `a_page_whose_use_is_foreseen_goes_last_but_can_go` | **Dropped, and restored,** against the sweep's ranks |
| `a_job_whose_node_fails_after_its_time_limit_is_not_requeued` | Already restored, with the old one's checks |
| `a_cut_never_costs_the_last_copy` | Stricter on the copy: 60 s, not 6. It no longer wants the compute node fenced, since its jobs now wait for the grace time, which a rack test checks |
| Shared memory's five unit tests, and those of `appetite`, `cached_names` and the kept part of a loop | They went with their code. The cache simulator's `--shared`, the auction's and trial's tests, and the rack's tests of the kernel's cache check the same promises. A loop's kept part was a policy, and is gone |
| The cache simulator's limit and books | As before for private memory, on the same 100 seeds. **With `--shared` they are weaker:** the limit is not checked in seeds with pinned pages, nor the books of a killed job. Those are new seeds, not loosened ones |
| Its model of the page cache | A pinned page may be dropped only if that is counted and the write repeated. Every load is still checked |
| The differential fuzzer | Wider, with the same seeds. But it no longer stores to a mapped `/tmp` file by `process_vm_writev`, as that call is now refused. That is a narrower product, [documented](../docs/differences.md#memory), and the refusal has a test |
| `a_shim_that_is_killed_while_it_waits_for_itself…` | The watchdog that it stopped is gone. It now kills the zygote, which took its place, and also checks that the node still runs jobs |
| The audit's checks | Stricter: 3 s in place of 8 for a sick node's lease, and a short flap excuses no death. `--busy-host`, which the short audits use, allows a sick machine 12 s, so only the long audit holds it to 3 |
| The tests of a cached listing, a silent copy, a write beside a drop and forked workers | Each check is the same, or has more. The write beside a drop passes without its fix on Linux 7.3, so there it shows nothing |
| Some 70 others | Renamed, or they follow a changed signature, format number or policy's constant |

## What the audit lacked

Held against each promise in the documents, the load and faults had these gaps, which are now closed.

| Promise | Now |
|---|---|
| P1 for System V segments and private file mappings | A quarter of the counter pages each |
| Stores through a shared mapping undo no neighbour's bytes | Every fourth write to a shared file |
| An unlinked file lives while it is open | Clients hold a file that its owner keeps replacing, and read it again with nothing cached |
| `/tmp` keeps its data while storage nodes fail | Jobs rewrite files there and read them back likewise. Before, they only left some behind |
| A job's files are published before its exit | Each batch job closes a result without syncing it, and a mount reads that as soon as `wait` returns |
| A job runs again if, and only if, it asked | Every third one asks |
| Lost packets, and one node's full disk | `loss` and `full-disk` |

### A torn word

The first long run with mapped writes reported five garbled words in 283,000 operations. Each was a read that overlapped a `pwrite` on another node, just after a mapped write, and
each word held bytes of exactly those two versions. We guessed that the read had lost its chunks halfway, took it that Linux does the same, and taught the audit to accept such words (`ef40318`).
Both were wrong. An independent check raced `pread` against `pwrite` on ext4 and tmpfs: 49,213 of 391,851 reads were mixed, and none within an aligned word. And a read that loses a chunk starts its window again.

The cause was the windows. A layout comes 64 extents at a time at first, stores are saved as runs of changed bytes, and so a window could end within a word. The next one was of the newer version.

| Option | Verdict |
|---|---|
| Accept such words | Tried, and taken back. It also let a word stay torn after a writer's death |
| Start the read again when the version changes | Only reasoned about. A busy writer could starve a reader |
| End each window at a word's boundary | Chosen. It costs nothing. A patch that is too large for one commit is now split at one too |

The audit's check is again what it was.

### Two mistakes in the new parts

- A run with bursts ended with one inode too many. Its 132 batch jobs had made 133 attempts, and each attempt keeps a log. The audit now counts those.
- A manager did not come back from a power loss, and said that its disk was full. It was: the fault before had filled it, and the filler's removal had not been synced. It now is. So we know
  that a manager needs some free space to start, and says so.

### Left alone

With one packet in twenty lost at a memory node, rounds that take 0.2 s took up to 14 s, as long as the fault. Nothing promises better, and we have not looked at why the node is not taken out of service.
The run on separate machines was cut short, and its record was copied two seconds after the last reading of the files, before the load had written its ending.

## Where the audit was wrong, or is weak

- It took `run`'s reason for waiting, printed before a job began, for a second line about the job's death. Now it ignores
  what comes before the start, and insists on silence afterwards (aa80ad0).
- On a host with a load average above 100, memory rounds took up to 5.5 s while two managers were down, which it reported
  as `ThreeSeconds`. They had taken 2.7 s just before the fault. The limit stayed, and long runs moved to quiet machines.
- It took the second folder of logs, which begins at job 1,000, for a leaked inode. It now allows for those. A leaked
  scratch folder has eleven inodes.
- Leaks are looked for at the end of a round, and restarting a memory node hides them. So the long audit has extra rounds
  in which no memory node fails.
- It does not cover seals, a rack whose disks are all full, or steps of a compute or memory node's clock.
- On a busy host the outages of a flapping node can exceed 2.6 s, and then its jobs' deaths would be excused.
- It replaced `sk-bench file-history` (removed in b36eea0), whose file clients, checks and disks it took over.
