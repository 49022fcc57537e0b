# The journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and why the winner won.
Designs that lost are in the history, under the commits that the files name. [docs/internals](../docs/internals) says how
each part works now, and [the glossary](../docs/internals/glossary.md) has the words. A figure here is true of the commit and the machine on
which it was taken. [docs/performance.md](../docs/performance.md) has the present ones.

Models wrote the code, the tests and these pages. "We", "author" and "tester" all mean models.

## The whole

- [a-kernel-in-user-space](a-kernel-in-user-space.md): why jobs are ordinary Linux processes, paged from outside
- [laying-out-the-tree](laying-out-the-tree.md): folders by role, and modules that import in one direction
- [tidying-the-manual](tidying-the-manual.md): the manual's words, and the old results that left it
- [a-newcomers-trial](a-newcomers-trial.md): a model moves a Slurm pipeline to the rack by the manual alone
- [naming-the-fields](naming-the-fields.md): the encoding of messages, and what names cost
- [upgrading-a-running-rack](upgrading-a-running-rack.md): ranges of versions, and when the rack's own may rise
- [failure-domains](failure-domains.md): keeping copies apart when machines fail together
- [where-the-time-goes](where-the-time-goes.md): the main job on 128 machines and on one, beside its limit

## The pager

- [baseline](baseline.md): the first version that worked, against which the rest is measured
- [the-path-of-a-miss](the-path-of-a-miss.md): which thread serves a fault, and on which CPU
- [unit-of-transfer](unit-of-transfer.md): how much to fetch at a miss
- [scouts](scouts.md): running a stalled thread's code ahead of it, to fetch its next misses together
- [sharing-a-trip](sharing-a-trip.md): using the CPUs that a scout leaves idle
- [a-grid-of-layouts](a-grid-of-layouts.md): plain passes over memory that the prefetchers did not follow
- [looking-far-ahead](looking-far-ahead.md): following a long loop, so that the cache keeps just what it will want
- [compiling-slices](compiling-slices.md): runahead by dataflow graphs, which gained little by themselves
- [forecasts](forecasts.md): lock-free look-ups and nearly optimal eviction in long loops, and what bounds sort and PageRank
- [making-frames-count](making-frames-count.md): where a small cache goes, and the settings that gain nothing
- [eviction](eviction.md): how pages leave a process, and how changed ones are found
- [holding-frames](holding-frames.md): evicting with no write protection, a little at a time, and what else a page costs
- [the-cost-of-a-page](the-cost-of-a-page.md): how near the mechanism is to its roofline, and what did not bring it nearer
- [asking-in-bulk](asking-in-bulk.md): one request for many foreseen pages, and what is left between a scattered page and its roofline
- [moving-pages-in-bulk](moving-pages-in-bulk.md): profiles of five real jobs, columns that cross regions, and words that the kernel copied one by one
- [choosing-victims](choosing-victims.md): a regression that was none, stalls that are load control, and ranking a region at a time
- [the-roofline](the-roofline.md): a bare pager inside the benchmark, and two ways in which a share of it misled
- [filling-in-chunks](filling-in-chunks.md): why a large fill needs no buffer, and so stays a huge page
- [rebuilding-the-pager](rebuilding-the-pager.md): shards, event loops, and what a miss must cost
- [against-the-old-pager](against-the-old-pager.md): every group, timed alternately, and what each new design gave
- [the-storm](the-storm.md): doubling the misses that 16 CPUs serve, and the kernel lock that is left
- [replaying-jobs](replaying-jobs.md): judging each heuristic on recorded jobs, and what that found
- [hiding-a-miss](hiding-a-miss.md): following pointers, and fetching while the thread runs; neither paid
- [spinning-in-a-fault](spinning-in-a-fault.md): a BPF program that spares a lone miss its sleep
- [asking-first](asking-first.md): sending a miss's request before planning it, and where the rest of a lone miss goes
- [timing-each-heuristic](timing-each-heuristic.md): what each of the pager's heuristics gains by itself, on a quiet machine
- [switching-within-a-run](switching-within-a-run.md): timing changes of 1% to a miss, what eleven of them gain, and why runahead does not skip from one look-up to the next
- [foreseeing-look-ups](foreseeing-look-ups.md): how many of the hard jobs' misses runahead could foresee by giving up one look-up for the next, from single-stepped traces
- [what-bounds-each-target](what-bounds-each-target.md): each missed target for paging with its bound, three suspected regressions, and what a compute monitor holds
- [when-cpus-are-taken](when-cpus-are-taken.md): misses under steal and other work, and which spinning should stop
- [who-evicts](who-evicts.md): keeping evictions out of the way of faults
- [replacement](replacement.md): which pages leave
- [learning-what-to-evict](learning-what-to-evict.md): a small model that each job trains on its own victims
- [load-control](load-control.md): letting threads that thrash take turns
- [compression](compression.md): whether to keep evicted pages compressed on the compute node
- [forks-and-the-cache](forks-and-the-cache.md): charging once for what forked processes share
- [paging-a-family](paging-a-family.md): the bound for forked workers, fork servers, delayed forks, and shared memory's wake-ups
- [metering-copies](metering-copies.md): letting forked processes copy on write at the kernel's speed
- [borrowing-from-relatives](borrowing-from-relatives.md): copying a missed page from a forked process that has it
- [sizing-the-cache](sizing-the-cache.md): dividing a node's cache among its jobs

## Running unchanged programs

- [many-processes](many-processes.md): what a process costs the supervisor, alone and among thousands
- [supervising-calls](supervising-calls.md): how the pager learns of `munmap`, `fork` and their kin, and what a stop costs
- [moving-jobs](moving-jobs.md): suspending in place, and handing a frozen job's pages, `/tmp` and right to run to another node
- [resuming-jobs](resuming-jobs.md): peers, output, connections and the cache of a job that moves or resumes
- [standby-checkpoints](standby-checkpoints.md): pages that outlive their compute node, and suspensions that free it
- [rebuilding-jobs](rebuilding-jobs.md): a new shim has the job's own unprivileged processes rebuild it from a manifest
- [parking-and-freezing](parking-and-freezing.md): one way to keep a thread stopped, and holding a whole job still
- [following-the-kernel](following-the-kernel.md): calls that fail halfway or race, and a fuzzer that needs no model
- [the-agent](the-agent.md): acting inside an address space unseen, and keeping its userfaultfd open
- [a-job-that-fits](a-job-that-fits.md): no trials, few reviews and scans, fewer stops for short processes, and where a job's CPUs lie
- [watching-for-fifos](watching-for-fifos.md): why every open still stops after a checkpoint
- [when-paging-starts](when-paging-starts.md): why small processes are not paged
- [shared-memory-through-fuse](shared-memory-through-fuse.md): why `/dev/shm` is a file system of our own
- [one-cache-for-shared-memory](one-cache-for-shared-memory.md): shared memory as a space of the same cache, and the write that both pagers could lose
- [sandbox-and-virtual-node](sandbox-and-virtual-node.md): what a job sees, and how it starts in milliseconds
- [site-folders](site-folders.md): letting jobs write to NFS, and how a checkpoint hears of that
- [running-out-of-memory](running-out-of-memory.md): killing one process and not the job, and reservations that grow
- [bounds-without-cgroups](bounds-without-cgroups.md): ports, socket buffers, CPU time and a folder's lock
- [a-process-for-each-job](a-process-for-each-job.md): keeping one job's failures and appetites from the others
- [core-files](core-files.md): a true core of a process that is far larger than its cache
- [slurms-scripts](slurms-scripts.md): steps, signals, paths and homes for scripts that were written for Slurm

## Memory nodes

- [placement](placement.md): where a page lives
- [replicating-pages](replicating-pages.md): who writes the second copy
- [repairing-pages](repairing-pages.md): rebuilding a copy while it changes
- [returning-memory-nodes](returning-memory-nodes.md): why a brief absence cost two whole copies, and now costs none
- [cold-pages](cold-pages.md): holding two copies in less than twice the DRAM
- [full-memory-nodes](full-memory-nodes.md): what a node does when it has no room at all
- [page-digests](page-digests.md): knowing that a fetched page is the right one
- [reading-by-datagram](reading-by-datagram.md): many reads in flight, UDP against TCP, and a slower network to measure on
- [polling-for-pages](polling-for-pages.md): one polling thread for reads, writes and acknowledgements; hedged reads did not pay
- [leaner-memory-nodes](leaner-memory-nodes.md): six changes to the data path, none of which made a job page faster
- [moving-pages](moving-pages.md): what it costs to send and receive a page

## Files

- [storage-design](storage-design.md): immutable chunks and replicated names, so that no synced byte is lost
- [name-leases](name-leases.md): not asking the same question again, while staying exactly right
- [leases-and-delegations](leases-and-delegations.md): small files without round trips, and without stale answers
- [names-in-the-kernel](names-in-the-kernel.md): letting the kernel answer for leased names, and taking them back without a deadlock
- [lending-to-the-kernel](lending-to-the-kernel.md): the second design for that, as a state machine with a simulator
- [voiding-checkpoints](voiding-checkpoints.md): when a job may go on from an older state of its files, and how its locks move
- [snapshots-and-quotas](snapshots-and-quotas.md): old values in place of copies, one instant among delegations, and limits that steps cannot break
- [small-files-on-credit](small-files-on-credit.md): `close`, renames and locks that wait for no disk, and what each gained
- [large-folders](large-folders.md): leasing a folder that is too large for a grant
- [keeping-tmp-on-its-node](keeping-tmp-on-its-node.md): sending scratch files by need and not by age, and why they share no chunk
- [commits-and-busy-folders](commits-and-busy-folders.md): where an `fsync` spends its time, and leases that nobody waits for
- [python-environments](python-environments.md): where the requests of an install by `uv` went
- [private-var-tmp](private-var-tmp.md): a job's own `/var/tmp`
- [login-delegations](login-delegations.md): a login machine takes leases while it copies a tree
- [small-files-measured](small-files-measured.md): what the benchmark of small files found, and what is left
- [extended-attributes](extended-attributes.md): extended attributes, ACLs and `O_TMPFILE`
- [second-designs-for-files](second-designs-for-files.md): what was tried for each missed target, and why memory nodes cache no files
- [file-speed](file-speed.md): reading and writing through FUSE on the job's own cores

## The manager, consensus and links

- [failure-detection](failure-detection.md): telling dead from slow
- [sick-machines](sick-machines.md): whom to blame when a machine fails by halves, and when a leader hands over
- [backing-off](backing-off.md): the retries that fed on overload in a large rack
- [busy-or-sick](busy-or-sick.md): repairs, failovers and full links on separate machines
- [views-as-differences](views-as-differences.md): what a change to the view costs, and who hears of checkpoints
- [restarting-a-large-node](restarting-a-large-node.md): keeping a storage node in the rack while it loads millions of names
- [three-seconds](three-seconds.md): where each second of a sick machine's stall went, and the one that cannot be saved
- [admitting-by-use](admitting-by-use.md): betting that jobs use less than they reserve
- [admitting-by-present-use](admitting-by-present-use.md): correcting that bet from heartbeats, moving a job off a short node, and what bounds `spill`
- [admission-and-queue](admission-and-queue.md): where scheduling happens, and starting each job once
- [an-archive-of-jobs](an-archive-of-jobs.md): where records of ended jobs are kept, each once, and how they expire whatever the date
- [defaults-and-the-end-hook](defaults-and-the-end-hook.md): who applies a partition's settings, and how often the operator's program runs
- [why-a-job-is-slow](why-a-job-is-slow.md): how a job's time is divided at no cost to it, and how a lock's holder is found
- [relaying-ptrace](relaying-ptrace.md): how debuggers work on threads that the supervisor traces already, and where it holds them
- [step-records](step-records.md): how `srun` tells of its steps, what a step's peak is, and where `salloc` runs its command
- [one-sandbox-on-each-node](one-sandbox-on-each-node.md): how a job's steps reach its other nodes without the managers, and what a node's death costs
- [looking-inside](looking-inside.md): who forks a program into a running job, and a core file that leaves its process unchanged
- [container-images](container-images.md): how root mounts a tree that a user can change
- [fair-share](fair-share.md): whose job is next, backfill without starving large jobs, and whom to suspend for an urgent one
- [deciding-on-the-leader](deciding-on-the-leader.md): a log of decisions, so that heuristics can change, and a queue that is indexed by what it waits for
- [old-disks-in-raft](old-disks-in-raft.md): replicas that may have forgotten their votes and logs
- [stored-formats](stored-formats.md): disks that later releases can read, and converting the last that could not be
- [transport](transport.md): authenticated links, and what encryption costs

## Checking and measuring

- [liars-strangers-and-clocks](liars-strangers-and-clocks.md): a job that lies to its pager, bytes before authentication on every port, and wall clocks that step
- [quick-loop](quick-loop.md): what made the build and CI slow, and what each remedy gained
- [auditing](auditing.md): checking the whole rack's promises under faults, and what that found
- [why-the-audits-missed-so-much](why-the-audits-missed-so-much.md): the blind spots behind a hundred bugs, the failure in CI, and what is still not looked at
- [auditing-resumed-jobs](auditing-resumed-jobs.md): how a record shows that a moved or resumed job had one history
- [earlier-audits](earlier-audits.md): the results of every audit but the last
- [attacking-the-fixes](attacking-the-fixes.md): what an outsider still found in memory semantics and isolation, and why no audit had
- [landing-0-6-0](landing-0-6-0.md): what was kept of the refused work, each run of the tests, and what independent tests found
- [testers](testers.md): what fresh testers found once every known script held, and the leads that are left
- [simulating-memory](simulating-memory.md): the memory protocol under seeded faults
- [simulating-the-cache](simulating-the-cache.md): the page cache against a model kernel, and the four bugs that it found
- [measuring-slowdown](measuring-slowdown.md): how not to fool ourselves
- [widening-the-benchmark](widening-the-benchmark.md): more groups of programs, jobs that are set aside, and a storm that cannot be foreseen
- [against-the-last-release](against-the-last-release.md): every run of two builds timed alternately, and what got slower
- [timing-0-5-0](timing-0-5-0.md): every run behind the figures of 0.5.0, and a day that the rack lost to both rivals
- [earlier-figures](earlier-figures.md): what earlier builds measured, with swap, the floor and the first runs on separate machines
- [the-floor](the-floor.md): how good any pager could be
- [a-long-day](a-long-day.md): why the rack beats servers only when memory is short, and how it packs jobs
- [a-days-work](a-days-work.md): why a day of short jobs ran at half speed, and what `/tmp` does without consensus
- [what-a-start-costs](what-a-start-costs.md): ids in blocks, empty logs that go, and why shims still make their own links
- [the-tail-of-a-start](the-tail-of-a-start.md): 64 compute nodes that all chose the idlest CPU
- [checking-the-new-formats](checking-the-new-formats.md): what independent reading, and clients' records under faults, found in the conversion, the archive and the new leader
- [checking-tests-that-got-easier](checking-tests-that-got-easier.md): which loosened tests were put back, and why the others are as strict
- [checking-moves-and-lent-names](checking-moves-and-lent-names.md): the same for moves, preemption, held frames and the faster file client
- [checking-checkpoints-and-snapshots](checking-checkpoints-and-snapshots.md): the same for checkpoints, guards, snapshots, login leases and images
- [the-mix-under-checkpoints](the-mix-under-checkpoints.md): the nine jobs with a checkpoint every 3 s, and little memory to spare
- [what-the-fixes-cost](what-the-fixes-cost.md): the time of seven small operations before and after the fixes of 0.4.0, and what testing those fixes found
- [checking-the-last-build](checking-the-last-build.md): what the last independent check found
- [checking-the-fixed-build](checking-the-fixed-build.md): clients' records through 741 faults and then 160 more, with every run and every missed time limit
- [scripts-survival-and-old-disks](scripts-survival-and-old-disks.md): 183 old bugs' scripts, the nine jobs while moved and killed, and disks of three releases
- [checking-the-fixes-of-0-5-0](checking-the-fixes-of-0-5-0.md): clients' records through 83 faults, the scripts of 354 fixed bugs, and which promises changed
- [checking-the-main-jobs-changes](checking-the-main-jobs-changes.md): clients' records through 51 faults on a crowded host, the mix under kills, and four bugs that directed tests found
- [checking-admission-and-prefetch](checking-admission-and-prefetch.md): clients' records under faults and an upgrade, the rest of the mix under kills, and three bugs that directed tests found
- [the-last-check-of-0-5-0](the-last-check-of-0-5-0.md): clients' records through 854 faults on an overloaded host, and what directed tests found
- [ten-times-the-size](ten-times-the-size.md): what would break first
- [the-full-rack](the-full-rack.md): moves, resumes, lost domains and an upgrade on 128 separate machines, and a job of 200 GB

## Bugs

One file for each: how it showed, its cause, its fix, its test, and what the fix cost. [what-the-fixes-cost](what-the-fixes-cost.md) sums that up.

### Lost data

- [beginning-again-emptied-synced-output](bugs/beginning-again-emptied-synced-output.md): a job that began again emptied output that had been synced
- [down-dropped-the-mounts-stores](bugs/down-dropped-the-mounts-stores.md): `down` succeeded and dropped the mount's stores
- [false-verdicts-lost-pages](bugs/false-verdicts-lost-pages.md): false verdicts let one loss lose pages
- [lone-tasks-wrote-past-srun](bugs/lone-tasks-wrote-past-srun.md): a step's only task wrote past `srun`
- [marks-made-synced-bytes-unreadable](bugs/marks-made-synced-bytes-unreadable.md): marks of lost stores made synced bytes unreadable
- [reserved-room-harmed-others](bugs/reserved-room-harmed-others.md): reserved room harmed others, and was not always there
- [swapped-mapping-was-saved-empty](bugs/swapped-mapping-was-saved-empty.md): a mapping that was wholly in swap was saved with no pages
- [zeroing-erased-and-then-failed](bugs/zeroing-erased-and-then-failed.md): zeroing erased synced data and then failed
- [kept-files-were-lost-at-a-quota](bugs/kept-files-were-lost-at-a-quota.md): a small overwrite destroyed an old file in `/tmp`
- [output-in-a-site-folder](bugs/output-in-a-site-folder.md): a job completed though its output file had been emptied, or its disk was full. Open
- [a-memory-node-spun-on-its-jobs-cpu](bugs/a-memory-node-spun-on-its-jobs-cpu.md): on a crowded machine, each miss waited a millisecond behind the node that had answered it
- [long-loops-were-left-to-episodes](bugs/long-loops-were-left-to-episodes.md): continuous runahead seldom began and soon died, in some runs
- [steps-kept-their-state-in-tmp](bugs/steps-kept-their-state-in-tmp.md): a script that emptied its temporary folders made steps erase earlier output.
- [interrupted-backup](bugs/interrupted-backup.md): one interrupted run of the manual's backup stopped all later ones.
- [nested-step-took-an-old-number](bugs/nested-step-took-an-old-number.md): a step that began on a job's second node was numbered 0 again, and emptied step 0's file.
- [copy-took-the-originals-credentials](bugs/copy-took-the-originals-credentials.md): `credentials --copy`, run as the manual said, deleted the original's authority.
- [read-from-an-uncached-mount](bugs/read-from-an-uncached-mount.md): a `read` from mergerfs or the like succeeded, and left zeros in the buffer
- [patches-changed-other-bytes](bugs/patches-changed-other-bytes.md): a mapping's patch changed sizes, missed races and filled the room for names
- [folder-rename-hid-lost-stores](bugs/folder-rename-hid-lost-stores.md): on a login machine, a folder was renamed into place although its files had lost stores
- [old-managers-lost-jobs-in-silence](bugs/old-managers-lost-jobs-in-silence.md): nothing told the operator which jobs old disks had lost.
- [changes-that-missed-mappings](bugs/changes-that-missed-mappings.md): unlocks, truncations, holes and synced appends did not reach other nodes' mappings
- [truncate-of-dev-stdout](bugs/truncate-of-dev-stdout.md): `truncate(2)` of `/dev/stdout`, and some paths through `/proc`, emptied a job's output
- [resume-read-two-editions](bugs/resume-read-two-editions.md): a resumed job read on in an input that had been overwritten
- [rows-twice-by-default](bugs/rows-twice-by-default.md): after its node had failed, a completed job had rows twice in its output file
- [pwrite-to-dev-stdout](bugs/pwrite-to-dev-stdout.md): DuckDB could not copy to `/dev/stdout` in a job with an output file
- [resume-cut-synced-output](bugs/resume-cut-synced-output.md): a resume cut off output that another machine had synced
- [lost-stores-went-unreported](bugs/lost-stores-went-unreported.md): `syncfs`, an exchange, an unlock and the end of a mount hid lost stores
- [lmdb-trusted-a-stale-index](bugs/lmdb-trusted-a-stale-index.md): LMDB lost rows after a node's death or a full moment
- [repair-filled-slow-links](bugs/repair-filled-slow-links.md): the repair of chunks had one storage node after another taken for sick
- [restart-hid-a-lost-copy](bugs/restart-hid-a-lost-copy.md): a restarted mount with `--write-behind` confirmed files that the last one had lost
- [write-behind-lost-closed-files](bugs/write-behind-lost-closed-files.md): a mount with `--write-behind` that paused for 3 s lost closed files
- [racing-resizes-missed-mappings](bugs/racing-resizes-missed-mappings.md): two nodes that resized a mapped file at once did not wait for each other's mappings
- [unseen-programs-shared-a-database](bugs/unseen-programs-shared-a-database.md): mounts in pid namespaces let two machines into one LMDB
- [unseen-programs-lost-appends](bugs/unseen-programs-lost-appends.md): a mount in a pid namespace let `RWF_APPEND` overwrite other machines' appends
- [two-tests-of-mappings-failed-under-load](bugs/two-tests-of-mappings-failed-under-load.md): a reader's `SIGBUS` between two truncations, and a test that ran out of time
- [stored-zeros-stay-holes](bugs/stored-zeros-stay-holes.md): at a quota, a store over stored zeros gives `EDQUOT`. Still open
- [index-outran-the-log](bugs/index-outran-the-log.md): after a lost write to a database's log, later commits vanished
- [full-rack-had-room-again](bugs/full-rack-had-room-again.md): a refused chunk's single copy was deleted, so a test's bug did not show
- [unlock-left-out-an-index](bugs/unlock-left-out-an-index.md): a lock file's next holder missed the stores to a file that was locked on one byte
- [index-saved-before-its-log](bugs/index-saved-before-its-log.md): a crash beside a slow storage node corrupted a WAL database
- [asynchronous-msync-does-nothing](bugs/asynchronous-msync-does-nothing.md): `MS_ASYNC` publishes no stores. Still open
- [full-rack-killed-sqlite](bugs/full-rack-killed-sqlite.md): on a full rack, a query of a WAL database killed its program
- [write-lease-lost-direct-reads](bugs/write-lease-lost-direct-reads.md): under a write lease, an unlock lost a direct read into a mapping
- [refused-write-failed-reads](bugs/refused-write-failed-reads.md): SQLite called a sound database malformed after one `ENOSPC`
- [logs-passed-a-quota](bugs/logs-passed-a-quota.md): ended jobs' empty logs took a user beyond a quota without bound
- [spare-copies-escaped-the-quota](bugs/spare-copies-escaped-the-quota.md): a user can fill the disks by suspending jobs, and `quota` blames root (open)
- [refusal-failed-other-descriptors](bugs/refusal-failed-other-descriptors.md): one `EDQUOT` failed every other writer of the file on that node
- [guard-waited-for-a-mapping](bugs/guard-waited-for-a-mapping.md): three machines that wrote and truncated one file hung on it
- [joined-append-kept-an-old-layout](bugs/joined-append-kept-an-old-layout.md): a reader of a log got zeros, and a patch saved them
- [old-racks-jobs-were-dropped](bugs/old-racks-jobs-were-dropped.md): copying a rack of format 3 or 4 dropped its queue, history and logs
- [backup-kept-old-bytes](bugs/backup-kept-old-bytes.md): the manual's backup kept old contents and links
- [originals-disk-in-a-copy](bugs/originals-disk-in-a-copy.md): a copy of a rack and its original could destroy each other's files
- [resumed-during-a-repair](bugs/resumed-during-a-repair.md): a job that resumed as a repair ended lost pages with the next failure
- [move-changed-unread-bytes](bugs/move-changed-unread-bytes.md): a move lost spliced or received bytes and joined packets, and a suspension doubled those in a FIFO
- [recover-ignored-the-archive](bugs/recover-ignored-the-archive.md): `recover` lost the ends of jobs, and ran completed and cancelled jobs again
- [recover-missed-a-rerun](bugs/recover-missed-a-rerun.md): `recover` turned the success of a task that was run again into a failure
- [stopping-job-ran-after-recover](bugs/stopping-job-ran-after-recover.md): a job that was being cancelled ran again after `recover`
- [open-mode-of-a-step](bugs/open-mode-of-a-step.md): `srun -o` emptied a file that it was to append to, and appended to one that it was to empty
- [log-of-a-running-job-expired](bugs/log-of-a-running-job-expired.md): a requeued job's first log expired while the job ran
- [deleted-snapshot-lists-as-empty](bugs/deleted-snapshot-lists-as-empty.md): an open folder of a deleted snapshot gave no names and no error
- [late-heartbeat-drops-a-hold](bugs/late-heartbeat-drops-a-hold.md): a heartbeat that a later one had passed gave up the hold on an unlinked file
- [linked-tmpfile-destroyed](bugs/linked-tmpfile-destroyed.md): the metadata service took a linked file for an orphan
- [returned-rename-lost](bugs/returned-rename-lost.md): the rename of a new file was saved only a moment after it returned
- [accounts-with-a-silent-gap](bugs/accounts-with-a-silent-gap.md): after a recovery, `sacct` lacked records and said nothing
- [retry-after-a-clock-leap](bugs/retry-after-a-clock-leap.md): a submission that was sent again could run twice, once the first had been forgotten
- [jobs-ended-just-after-recover](bugs/jobs-ended-just-after-recover.md): a job that started just after a recovery was ended with the older ones
- [vanishing-accounts](bugs/vanishing-accounts.md): after 20,000 later jobs, a job was missing from `sacct` and its log was deleted
- [link-to-dev-stdout](bugs/link-to-dev-stdout.md): `>` to a link to `/dev/stdout` emptied a job's output file
- [resume-cut-others-output](bugs/resume-cut-others-output.md): with `--open-mode=truncate`, a resume cut another task's result from a shared output file
- [sync-by-a-kernel-thread](bugs/sync-by-a-kernel-thread.md): a resume undid a write that `IOCB_CMD_FSYNC` had confirmed
- [undecodable-taken-for-torn](bugs/undecodable-taken-for-torn.md): a record or a snapshot that a replica could not decode cost it its log or its only snapshot
- [job-ran-in-the-wrong-folder](bugs/job-ran-in-the-wrong-folder.md): after another machine had renamed a shell's folder, its `sbatch` ran in a new one of that name
- [steps-killed-their-programs-at-once](bugs/steps-killed-their-programs-at-once.md): under `srun`, a cancelled program below a shell got no time to save its work
- [killed-jobs-last-output](bugs/killed-jobs-last-output.md): `run` dropped a killed job's last output, though its reader was reading
- [drained-too-soon](bugs/drained-too-soon.md): `drain` let a node be switched off that still had a job's output, or that a job needed for its steps
- [output-options-ignored](bugs/output-options-ignored.md): `SBATCH_OPEN_MODE=append` emptied the file, and a step's output went to another node's `/tmp`
- [lmdb-joined-late](bugs/lmdb-joined-late.md): two login machines that started one LMDB together both committed
- [stores-after-close-were-not-announced](bugs/stores-after-close-were-not-announced.md): a mapping lacked what an ended job had stored, and a store to it was then lost
- [changes-overtook-an-unmapped-file](bugs/changes-overtook-an-unmapped-file.md): a synced marker outlived the mapped file that it told of
- [resumed-by-names](bugs/resumed-by-names.md): a suspended job never resumed once its folder had been renamed
- [a-move-still-showed](bugs/a-move-still-showed.md): a moved job lost a lock, a sender's name, a report of its child, or its container image, and a FIFO voided no checkpoint
- [a-move-showed](bugs/a-move-showed.md): a moved job saw other names, peers, start times and deadlines
- [failed-write-truncated-the-file](bugs/failed-write-truncated-the-file.md): an asynchronous write that failed removed what other machines had appended
- [unlock-hides-a-lost-write](bugs/unlock-hides-a-lost-write.md): on a login machine, an unlock succeeded though the writes under the lock were lost
- [tasks-outlive-a-killed-srun](bugs/tasks-outlive-a-killed-srun.md): the tasks of a killed `srun` ran on, and took a part of their input for the whole.
- [two-empty-disks-lose-changes-unnoticed](bugs/two-empty-disks-lose-changes-unnoticed.md): after two members' disks were lost, one file's writes went into another
- [failed-up-kills-added-nodes](bugs/failed-up-kills-added-nodes.md): an interrupted `up` killed the nodes that it had added, with the only copies of jobs' pages
- [receipts-of-drained-nodes](bugs/receipts-of-drained-nodes.md): `fsync` confirmed a chunk whose only copies were on nodes that had been drained and switched off
- [overwrites-filled-the-rack](bugs/overwrites-filled-the-rack.md): dead bytes filled a rack that was 40% used, and were never freed
- [small-files-were-never-compacted](bugs/small-files-were-never-compacted.md): dead bytes under 64K a file filled the rack, and were never freed
- [a-refused-up-changed-the-rack](bugs/a-refused-up-changed-the-rack.md): `up` refused a rack that was too old, but left it unreadable to its own release
- [an-id-nobody-had-heard-of](bugs/an-id-nobody-had-heard-of.md): an id that only the managers knew of was given again after they got old disks
- [racks-had-no-id](bugs/racks-had-no-id.md): disks voted on which rack they were in, and a later rack's won
- [a-copy-passed-for-a-move](bugs/a-copy-passed-for-a-move.md): a copy of a rack that was down started with its original's credentials and addresses
- [files-went-back-in-silence](bugs/files-went-back-in-silence.md): two old disks, put in while the rack was down, undid confirmed changes unnoticed
- [copy-of-a-rack-mingles](bugs/copy-of-a-rack-mingles.md): a backup that was tried out at other addresses reached the original rack, and deleted its files
- [two-old-disks-lose-changes-unnoticed](bugs/two-old-disks-lose-changes-unnoticed.md): after two members were given old disks, programs wrote on behind what was lost
- [late-unlink-and-unsynced-move](bugs/late-unlink-and-unsynced-move.md): a stuck `unlink`, or a power loss after a kill in a compaction, cost a chunk a copy
- [unreadable-or-exchanged-disk-counts](bugs/unreadable-or-exchanged-disk-counts.md): the copies on a disk that failed every read, or had been exchanged, went on counting
- [logs-and-headers-were-never-scrubbed](bugs/logs-and-headers-were-never-scrubbed.md): damage to running replicas' files added up unnoticed, and the next restart lost everything
- [names-outgrow-the-disks](bugs/names-outgrow-the-disks.md): a full rack went on taking names until every storage node stopped for good
- [full-disk-ends-a-replica](bugs/full-disk-ends-a-replica.md): a storage node or manager whose disk another program had filled exited, and could not start
- [foreign-disks-outvote](bugs/foreign-disks-outvote.md): two disks from another rack took over a group, and its last own disk was called foreign
- [new-managers-reuse-ids](bugs/new-managers-reuse-ids.md): after all managers' disks were emptied, new jobs took the ids and logs of old ones
- [old-managers-reuse-ids](bugs/old-managers-reuse-ids.md): so they did after all managers were given old disks
- [session-ids-after-recover](bugs/session-ids-after-recover.md): after a wrong clock and `recover`, a new chunk could get the id, and so the bytes, of a lost one
- [failed-read-discards-copies](bugs/failed-read-discards-copies.md): a pack that could not be read once was deleted, and a lack of descriptors counted as damage
- [owed-log-that-nobody-has](bugs/owed-log-that-nobody-has.md): a group never elected a leader if its newest log was lost just after a restart
- [dead-storage-disk-still-counts](bugs/dead-storage-disk-still-counts.md): the copies on a dead or stuck disk went on counting
- [empty-chunk-counts-as-a-copy](bugs/empty-chunk-counts-as-a-copy.md): a chunk file that a power loss left empty counted as a copy
- [replica-from-before-recover](bugs/replica-from-before-recover.md): a member that returned after `recover` kept a state of its own, and erased newer files once it led
- [disk-from-another-rack](bugs/disk-from-another-rack.md): one disk from another installation replaced the files or the queue
- [outdated-log-forms-a-group](bugs/outdated-log-forms-a-group.md): former members formed a second names group from an old log, and the sweeps deleted every file
- [sync-saves-nothing](bugs/sync-saves-nothing.md): `sync` and `syncfs` returned with nothing saved
- [store-of-an-outdated-value](bugs/store-of-an-outdated-value.md): a store was dropped if it equalled an outdated page, and SQLite's WAL mode ran on two nodes
- [torn-appends](bugs/torn-appends.md): another node's lines landed inside an append, and `RWF_APPEND` overwrote them
- [scheduler-recursion](bugs/scheduler-recursion.md): queued children overflowed every manager's stack, at every start.
- [bare-mount-point](bugs/bare-mount-point.md): files were saved on the disk below a login mount while it came back, and its binds stayed dead
- [overwritten-output](bugs/overwritten-output.md): tasks that shared an output file wrote over each other, and some output went where it vanished
- [cut-short-input](bugs/cut-short-input.md): a job took a failed read of its input, or the death of `run`, for the end of the input
- [unsaved-output-of-a-command](bugs/unsaved-output-of-a-command.md): `run -- seq > FILE` exited 0 on a full rack, with FILE empty
- [lost-steps-took-other-jobs-with-them](bugs/lost-steps-took-other-jobs-with-them.md): one job's write to a full rack killed its neighbours, and a rename behind it destroyed a good file
- [lost-writes-that-nobody-heard-of](bugs/lost-writes-that-nobody-heard-of.md): a job exited 0 on a full rack with its output gone
- [unsaved-rename-and-unlock](bugs/unsaved-rename-and-unlock.md): a rename of a file that another node had synced, and the unlock of a shared lock, saved nothing
- [store-zeroes-an-append](bugs/store-zeroes-an-append.md): a store to a mapped file's last page zeroed what another node had appended
- [kernel-keeps-old-attributes](bugs/kernel-keeps-old-attributes.md): the kernel went by an old size, mode or count of links, and lost stores or showed zeros
- [dead-spill-disk](bugs/dead-spill-disk.md): pages on a dead or hung spill disk counted as copies, and its node hung or killed jobs
- [tls-writes-to-pinned-pages](bugs/tls-writes-to-pinned-pages.md): the kernel's TLS could decrypt into pages that were being evicted

### Wrong answers

- [a-changing-header-gave-eio](bugs/a-changing-header-gave-eio.md): a file whose header kept changing gave `EIO`
- [a-nodes-death-hid-a-kill-for-memory](bugs/a-nodes-death-hid-a-kill-for-memory.md): a node's death hid a kill for want of memory
- [a-silent-node-lost-its-step](bugs/a-silent-node-lost-its-step.md): a node that was silent for two seconds lost its place in a step
- [a-step-was-only-its-process-groups](bugs/a-step-was-only-its-process-groups.md): a step was only its tasks' process groups
- [dot-dot-after-a-timeout](bugs/dot-dot-after-a-timeout.md): old parents and old ancestors of a moved folder
- [move-in-a-handler-wiped-vectors](bugs/move-in-a-handler-wiped-vectors.md): a move inside a signal handler wiped the vector registers
- [move-lost-a-sigstop](bugs/move-lost-a-sigstop.md): a move lost the `SIGSTOP` of a small process
- [moved-job-got-the-new-nodes-mounts](bugs/moved-job-got-the-new-nodes-mounts.md): a moved job got its new node's `[mounts]`
- [resume-reopened-another-edition](bugs/resume-reopened-another-edition.md): a resumed job opened another edition of a file that it had read
- [step-succeeded-without-a-process](bugs/step-succeeded-without-a-process.md): a step succeeded though it had lost a process for memory
- [steps-had-their-jobs-counts](bugs/steps-had-their-jobs-counts.md): steps were given their job's counts, and its first node's
- [lock-in-a-site-folder](bugs/lock-in-a-site-folder.md): a job resumes inside a lock that another has taken over. Open
- [scripts-lacked-slurms-environment](bugs/scripts-lacked-slurms-environment.md): `TMPDIR`, `HOSTNAME`, the login environment and `SLURM_JOB_ID`
- [storms-counted-only-tcp](bugs/storms-counted-only-tcp.md): a benchmark misjudged memory nodes' shares and compute nodes' sizes
- [two-misleading-reports](bugs/two-misleading-reports.md): a job that paged was told to raise `-c`, and `scontrol` gave no deadline
- [host-name-changed-unasked](bugs/host-name-changed-unasked.md): the rack moved a job of its own accord, and so changed its host name
- [new-thread-took-an-announced-signal](bugs/new-thread-took-an-announced-signal.md): an ignored signal from outside cut a write short.
- [lock-folder-was-set-aside](bugs/lock-folder-was-set-aside.md): a resumed job shared a lock that another had taken over
- [renamed-file-looks-deleted](bugs/renamed-file-looks-deleted.md): `/proc` calls an open file deleted once another machine has renamed it (open)
- [wait-kept-an-earlier-code](bugs/wait-kept-an-earlier-code.md): `sbatch --wait` failed for a task that had since succeeded
- [options-are-fixed-at-submission](bugs/options-are-fixed-at-submission.md): `-w a,b`, `--exclusive` and `-N 2-4` were settled at submission, and a stopped `srun` used its owner's hold.
- [slurms-defaults-were-guessed](bugs/slurms-defaults-were-guessed.md): variables, `sacct`'s fields, the wait before `SIGKILL` and contradicting options differed from Slurm's.
- [advised-cache-was-refused](bugs/advised-cache-was-refused.md): a job was advised more cache than any node has.
- [each-step-is-a-job](bugs/each-step-is-a-job.md): on another node, steps shared no `/tmp`, memory or cache.
- [what-sandboxes-missed](bugs/what-sandboxes-missed.md): `srun -o` lost output through a link, and a task that had dropped root's rights could start no step. Open: steps outside their job's nodes.
- [advice-for-one-node-only](bugs/advice-for-one-node-only.md): a job's peak and its advised `--mem` left out all nodes but its first.
- [move-switched-an-images-folder](bugs/move-switched-an-images-folder.md): after a move, a job saw a new `/app` of its image, and could write to the old one
- [move-switched-a-mounted-folder](bugs/move-switched-a-mounted-folder.md): after a move, a job saw the folder that had replaced one of `[mounts]`
- [large-epoll-set-froze-a-job](bugs/large-epoll-set-froze-a-job.md): a checkpoint took minutes to describe 16,000 epoll entries
- [old-node-made-a-listener-ipv6-only](bugs/old-node-made-a-listener-ipv6-only.md): during an upgrade, a resumed job refused IPv4 connections
- [step-got-a-replaced-image](bugs/step-got-a-replaced-image.md): a step ran in two container images.
- [suspension-closed-an-output-fifo](bugs/suspension-closed-an-output-fifo.md): a suspension closed the FIFO that a job printed to
- [down-passes-over-unreadable-settings](bugs/down-passes-over-unreadable-settings.md): `down` lost suspended jobs if `rack.toml` had a typo, or the managers did not answer
- [upgrade-repeated-lines](bugs/upgrade-repeated-lines.md): a job that crashed twice during an upgrade completed with two lines repeated.
- [dashboard-missed-a-requeued-task](bugs/dashboard-missed-a-requeued-task.md): a task that was requeued and completed within a second stayed `FAILED` on the page.
- [other-nodes-lost-the-scripts-home](bugs/other-nodes-lost-the-scripts-home.md): tasks on other nodes got another `HOME` and no `TMPDIR`.
- [small-flaws-in-commands](bugs/small-flaws-in-commands.md): a hangup skipped a mount's last flush, and three bad inputs were accepted.
- [old-files-beside-a-mount-point](bugs/old-files-beside-a-mount-point.md): new jobs saw replaced files and links as they were when the node started.
- [refused-dependencies-and-requeues](bugs/refused-dependencies-and-requeues.md): five documented forms of dependency, and the requeue of a failed task, were refused.
- [cancelling-after-the-queues-fixes](bugs/cancelling-after-the-queues-fixes.md): the queue's fixes made `scancel` miss some jobs, and a step kill its job
- [variables-after-a-move](bugs/variables-after-a-move.md): a step that began after a move was given its job's old node list
- [compaction-steps-blocked-each-other](bugs/compaction-steps-blocked-each-other.md): with a storage node down, overwrites on small disks got `ENOSPC`.
- [repeated-lines-among-others](bugs/repeated-lines-among-others.md): with `--open-mode=truncate`, a resume repeated lines in a shared output file
- [snapshot-kept-dead-bytes](bugs/snapshot-kept-dead-bytes.md): bytes that had died before a snapshot were not freed on full disks.
- [drain-counted-on-old-capacities](bugs/drain-counted-on-old-capacities.md): a storage node could be drained though the other disks had filled since they joined.
- [later-batches-took-the-room](bugs/later-batches-took-the-room.md): a file's later writes took the room that its oldest needed, which gave `ENOSPC`.
- [snapshot-hung-writes-at-a-quota](bugs/snapshot-hung-writes-at-a-quota.md): after a snapshot, every write of an overdrawn user waited for ever.
- [extending-write-waited-for-a-probe](bugs/extending-write-waited-for-a-probe.md): a `write` that extended a file and our own `getattr` waited for each other.
- [overload-costs-copies-and-leaders](bugs/overload-costs-copies-and-leaders.md): three cases in which slowness or a cut still costs a copy or a leader.
- [sparse-file-barred-overwrites](bugs/sparse-file-barred-overwrites.md): a limit below a very sparse file made every overwrite give `EDQUOT`.
- [a-snapshot-missed-a-waiting-write](bugs/a-snapshot-missed-a-waiting-write.md): a snapshot lacked a write that had waited for a buffer
- [promises-under-moves](bugs/promises-under-moves.md): the tests under moves were ignored, and hid two bugs
- [counts-across-a-move](bugs/counts-across-a-move.md): counts, CPU limits, timer ids and epoll edges began again at a move
- [mount-lost-by-a-rename](bugs/mount-lost-by-a-rename.md): a login mount ended when a folder above it was renamed
- [store-left-the-mtime](bugs/store-left-the-mtime.md): `make` missed a store to a mapping
- [timeouts-passed-for-success](bugs/timeouts-passed-for-success.md): the file client's waits that went on after their time
- [marker-in-a-users-quota](bugs/marker-in-a-users-quota.md): a removed log still counted against its user's quota
- [store-after-vmsplice](bugs/store-after-vmsplice.md): a store after `vmsplice` may not show in the pipe. Open.
- [shared-memory-lacked-calls](bugs/shared-memory-lacked-calls.md): `SHM_LOCK`, extended attributes and reopening a memfd did not work.
- [brief-excess-went-unnoticed](bugs/brief-excess-went-unnoticed.md): a job could use half as much again as its `--mem` for a moment.
- [pauses-showed-in-calls](bugs/pauses-showed-in-calls.md): a pause or an ignored signal showed in `sigwait`, batches of messages, credentials and resets.
- [lmdb-reader-let-in](bugs/lmdb-reader-let-in.md): an LMDB reader on a login machine was let into a database that another machine had mapped
- [login-munmap-returned-early](bugs/login-munmap-returned-early.md): on a login machine, other machines read a file's old bytes after its `munmap`
- [contended-create-gave-estale](bugs/contended-create-gave-estale.md): `open` with `O_CREAT` gave `ESTALE` while other nodes made and removed the name
- [contended-create-hung](bugs/contended-create-hung.md): a login machine that lost the race to make a name waited for its own answer
- [sampled-output-fingerprint](bugs/sampled-output-fingerprint.md): a resume replayed what another had written in the middle of a job's output
- [stalling-node-never-fenced-itself](bugs/stalling-node-never-fenced-itself.md): a job ran twice at once on a machine that was cut off and kept stalling
- [a-new-rack-was-not-ready](bugs/a-new-rack-was-not-ready.md): a new rack refused snapshots, and its tests missed write-behind
- [moved-into-a-new-program](bugs/moved-into-a-new-program.md): a moved job went on in the code that had overwritten its program
- [late-mount-was-empty](bugs/late-mount-was-empty.md): jobs saw an empty folder where a disk was mounted after their node's start
- [limits-and-namesakes](bugs/limits-and-namesakes.md): a singleton ran beside its namesake, and limits counted the wrong jobs
- [figures-of-a-stored-job](bugs/figures-of-a-stored-job.md): a resumed job was told of time that it did not have, and a suspended one had no figures
- [paging-showed-through](bugs/paging-showed-through.md): a lock outlived its mapping, a futex gave `EFAULT`, `pagemap` hid evicted pages, and a grown buffer could not be forked
- [shared-memory-unlike-tmpfs](bugs/shared-memory-unlike-tmpfs.md): `/dev/shm` promised room that it lacked, listed for ever, broke leases and ignored `mlock`, and a removed segment was still charged
- [children-and-ids-across-a-move](bugs/children-and-ids-across-a-move.md): after a move a zombie had another user, a System V id was reused, a signalfd was deaf, or a shortened file stranded the job
- [timers-across-a-move](bugs/timers-across-a-move.md): a moved job lost a timer's overruns, died of a deleted timer's signal, or slept for ever
- [moves-failed-open](bugs/moves-failed-open.md): a move reset socket options, secure bits, keyrings and the user for files
- [getlk-misses-a-new-files-lock](bugs/getlk-misses-a-new-files-lock.md): the question reached the metadata service before the file did
- [stalling-node-never-fenced-itself](bugs/stalling-node-never-fenced-itself.md): a job ran twice at once on a machine that was cut off and kept stalling
- [late-mount-was-empty](bugs/late-mount-was-empty.md): jobs saw an empty folder where a disk was mounted after their node's start
- [a-lent-name-hid-a-swap](bugs/a-lent-name-hid-a-swap.md): `..` was wrong, or a folder listed as empty, after a call on a lent name had raced a swap
- [kernel-misjudges-a-racing-rename](bugs/kernel-misjudges-a-racing-rename.md): the kernel took a folder that had only moved for removed, and a linked file for unlinked
- [cut-reader-gets-eio](bugs/cut-reader-gets-eio.md): reads had no route through another node
- [old-quota-command-applied-again](bugs/old-quota-command-applied-again.md): a late copy of the request was applied again
- [shared-file-had-no-blocks](bugs/shared-file-had-no-blocks.md): a file in `/dev/shm` that was filled through a mapping had no blocks, so `tar` archived zeros
- [array-limit-and-after](bugs/array-limit-and-after.md): an array's limit and `after` went by jobs that did not run
- [accounts-were-wrong](bugs/accounts-were-wrong.md): `sacct`, `sinfo`, `status` and `logs` gave wrong figures and states
- [steps-went-astray](bugs/steps-went-astray.md): steps ran on the wrong nodes, and their ends were recorded wrongly
- [signals-on-other-nodes](bugs/signals-on-other-nodes.md): signals reached other processes on a job's other nodes than on its first
- [jobs-changed-one-by-one](bugs/jobs-changed-one-by-one.md): `scancel` and `scontrol` changed jobs one by one, and others started meanwhile
- [no-requeue-job-requeued](bugs/no-requeue-job-requeued.md): `scontrol requeue` ran a `--no-requeue` job a second time
- [late-copy-of-a-command](bugs/late-copy-of-a-command.md): a late copy of `scontrol release` started a job that had been held since
- [first-acl-missed](bugs/first-acl-missed.md): a path that needs no lookup found no extended attributes
- [times-in-tmp](bugs/times-in-tmp.md): a ctime changed by itself, and a new file could be older than its source in `/rack`
- [write-older-than-its-readers](bugs/write-older-than-its-readers.md): a write that became visible late got its earlier time
- [rename-over-snapshots-folder](bugs/rename-over-snapshots-folder.md): a user's folder hid all snapshots, and stopped new ones
- [snapshot-misses-earlier-write](bugs/snapshot-misses-earlier-write.md): a snapshot did not wait for the writes that nodes held for open files
- [slurms-values-misread](bugs/slurms-values-misread.md): options and variables of Slurm's were accepted, and meant something else
- [half-read-status](bugs/half-read-status.md): a `/proc/PID/status` that was half read ended early, or went on in another text
- [size-lacked-shared-memory](bugs/size-lacked-shared-memory.md): a process's size left out its evicted shared pages
- [size-counted-only-the-cache](bugs/size-counted-only-the-cache.md): a program that spills when it grows never saw itself grow, and was killed
- [output-known-by-its-flags](bugs/output-known-by-its-flags.md): resumes repeated lines of an output file, and a renamed one was no longer watched after a move
- [static-array-larger-than-the-node](bugs/static-array-larger-than-the-node.md): a program whose static arrays exceeded its node's RAM died as it started
- [agent-counted-against-ulimit](bugs/agent-counted-against-ulimit.md): a paged process lost 66 MiB of its `ulimit -v` or `-d`
- [failed-clones-left-the-range](bugs/failed-clones-left-the-range.md): failed clones gave a job another's pids, and scattered pids killed jobs with many threads
- [locks-that-locked-nothing](bugs/locks-that-locked-nothing.md): `mlockall` and `MAP_LOCKED` locked nothing, and a move ended `SHM_LOCK`
- [efault-after-a-file-grew](bugs/efault-after-a-file-grew.md): a call kept giving `EFAULT` in a private mapping whose file had grown
- [filters-kill-dumped-zeros](bugs/filters-kill-dumped-zeros.md): after a seccomp kill, the kernel dumped zeros for evicted pages
- [peak-counted-workers-copies](bugs/peak-counted-workers-copies.md): after a move, a job's peak counted a shared table once for each worker
- [exit-during-madvise](bugs/exit-during-madvise.md): a robust mutex stayed locked if its owner exited during another thread's `madvise`
- [same-pids](bugs/same-pids.md): every job had the same pids, so the tasks of an array delivered each other's results
- [node-names-were-not-host-names](bugs/node-names-were-not-host-names.md): a job could not reach its own node by the name that Slurm's variables gave
- [spill-setting-ignored](bugs/spill-setting-ignored.md): `up --node-spill` succeeded on a running rack, whose memory nodes kept their old size
- [given-up-mount-serves-its-cache](bugs/given-up-mount-serves-its-cache.md): after a login mount was given up, old descriptors read cached bytes and not `ENOTCONN`
- [small-departures-from-slurm](bugs/small-departures-from-slurm.md): `mpirun` could not start, `--export` split quotes, `srun --pty` dropped tasks, and three more
- [isolation-limits-differed](bugs/isolation-limits-differed.md): two attempts of a job ran at once while a new `silence_ms` was rolled out
- [torn-output](bugs/torn-output.md): jobs that shared a pipe or an output file tore each other's lines
- [slurms-queries-misread](bugs/slurms-queries-misread.md): `squeue` never said that a job was gone, and `sacct` billed some jobs twice
- [output-through-a-pipe](bugs/output-through-a-pipe.md): a job that also wrote to its `-o` file got its output twice, and long writes mingled
- [old-status](bugs/old-status.md): a paged process read its last umask in `/proc/self/status`, and not its present one
- [reopened-output](bugs/reopened-output.md): `srun -o /dev/stdout` emptied a job's output file, and a header that was filled in later landed at its end
- [store-beyond-the-size](bugs/store-beyond-the-size.md): open: in a memfd or `/dev/shm`, stores past the file's size in its last page turn to zeros
- [layout-from-an-empty-replica](bugs/layout-from-an-empty-replica.md): `sbatch -n 4` during a restart of the managers got four nodes, and one CPU for its script
- [replaced-node-vouched-for-its-jobs](bugs/replaced-node-vouched-for-its-jobs.md): a job could run again at once if its node, though only cut off, was started on another machine
- [shim-died-in-mid-move](bugs/shim-died-in-mid-move.md): the pages of a job that was being moved could be freed before its new node had them
- [requeue-at-the-time-limit](bugs/requeue-at-the-time-limit.md): a script that requeued itself on its time limit's `SIGTERM` ended as `TIMEOUT`
- [afterok-gave-up-early](bugs/afterok-gave-up-early.md): a clean-up job ran beside an array's tasks, since the job between them was cancelled at the first failure
- [cancelled-jobs-ran-on](bugs/cancelled-jobs-ran-on.md): jobs that were cancelled together started, or ended as `COMPLETED` without their steps
- [flags-of-asynchronous-writes](bugs/flags-of-asynchronous-writes.md): on a login machine, an asynchronous write with `RWF_NOAPPEND` went to the wrong place
- [release-between-two-records](bugs/release-between-two-records.md): a description lock had two holders, once, on a crowded host
- [parent-of-a-moved-folder](bugs/parent-of-a-moved-folder.md): `..` led to the old parent of a working folder that another node had moved
- [second-run-after-a-removed-log](bugs/second-run-after-a-removed-log.md): a job whose log had been removed ran again after `recover`.
- [second-run-after-recover](bugs/second-run-after-recover.md): a job whose start was lost with the managers' log ran again, without `--requeue`.
- [unlock-published-one-file](bugs/unlock-published-one-file.md): giving up a lock file published no writes to other open files
- [overwritten-program](bugs/overwritten-program.md): a program that another machine overwrote went on as a mixture of both versions
- [script-was-busy](bugs/script-was-busy.md): a script that was saved elsewhere while it was started gave its readers `ETXTBSY`
- [open-file-stayed-stale](bugs/open-file-stayed-stale.md): a file that stayed open never showed another machine's writes
- [unmapped-stores-came-late](bugs/unmapped-stores-came-late.md): another machine read old bytes just after a job had filled a mapping and ended it
- [hole-taken-for-a-race](bugs/hole-taken-for-a-race.md): jobs that punched holes in their own bytes of a mapped file got `EBUSY`
- [two-moved-folders](bugs/two-moved-folders.md): a rename of two moved folders gave `ESTALE`, and an exchanged one had the wrong `..`
- [moved-folder-is-stale](bugs/moved-folder-is-stale.md): the rename of a folder that another node had moved gave `ESTALE`
- [store-undone-by-a-write](bugs/store-undone-by-a-write.md): a store to a mapped file was undone by a `write` whose bytes it had already seen
- [twin-lacked-an-overtaken-write](bugs/twin-lacked-an-overtaken-write.md): a store over a `write` was lost where it equalled the bytes from before that `write`
- [folder-locks](bugs/folder-locks.md): `flock FOLDER` let two nodes in at once (open between two login machines)
- [status-late-about-new-chunks](bugs/status-late-about-new-chunks.md): `status` showed all copies for a second after a cut had left new chunks short
- [zeros-after-a-truncation](bugs/zeros-after-a-truncation.md): a reader got zeros from a file that had just been made shorter
- [killed-write-is-withdrawn](bugs/killed-write-is-withdrawn.md): a killed `write` to `/rack` can be seen and then be gone (open)
- [quota-refusal-locks-a-folder](bugs/quota-refusal-locks-a-folder.md): a refusal by a quota keeps its folder locked for 3 s (open)
- [getcwd-gives-an-old-path](bugs/getcwd-gives-an-old-path.md): `getcwd` missed another machine's rename (a second's lag remains on login machines)
- [refused-write-stayed-cached](bugs/refused-write-stayed-cached.md): the bytes of a `write` that got `EDQUOT` were read on its node
- [login-mount-has-no-bound](bugs/login-mount-has-no-bound.md): a large mapping grows a login mount beyond its cache (open)
- [running-program-can-be-overwritten](bugs/running-program-can-be-overwritten.md): only its own machine refuses a write to a running program (open)
- [inotify-sees-one-machine](bugs/inotify-sees-one-machine.md): `inotify` misses other machines' changes, and shows the file client's opens (open)
- [offset-after-an-append](bugs/offset-after-an-append.md): the offset after an append leaves out other nodes' appends (open)
- [fallocate-reserves-nothing](bugs/fallocate-reserves-nothing.md): `fallocate` promised the same room to everybody
- [reserved-room-was-stranded](bugs/reserved-room-was-stranded.md): a reserved write failed, since its room was all on one disk
- [starved-replicas-still-elected](bugs/starved-replicas-still-elected.md): three ways in which starved replicas still changed their leader
- [lost-stores-went-unheard](bugs/lost-stores-went-unheard.md): a login program that only exited lost its stores, and readers got the old bytes
- [cached-file-got-a-late-time](bugs/cached-file-got-a-late-time.md): an unused lease gave a write the time of its commit
- [shared-unlock-kept-stores](bugs/shared-unlock-kept-stores.md): giving up a shared lock published no stores to a mapping
- [truncation-within-a-write](bugs/truncation-within-a-write.md): a `write` was seen and then unseen, or a read failed, when another node truncated the file
- [database-taken-in-turns](bugs/database-taken-in-turns.md): SQLite in WAL mode lost rows when two nodes took turns
- [times-went-back](bugs/times-went-back.md): in `/tmp` and `/dev/shm` a later change could have an older time
- [fsync-after-anothers-append](bugs/fsync-after-anothers-append.md): an `fsync` did not wait for mappings if another thread had appended
- [direct-read-into-a-mapping](bugs/direct-read-into-a-mapping.md): on a login machine, a direct read into a mapped file was lost. It is now kept or gives an error, unless its reader is overlooked
- [truncation-within-an-append](bugs/truncation-within-an-append.md): a reader beside an appender got zeros when another node emptied the file
- [path-opened-on-a-fenced-node](bugs/path-opened-on-a-fenced-node.md): a program with its own seccomp filter could open a path on a fenced node
- [shmdt-and-growing-stacks](bugs/shmdt-and-growing-stacks.md): `shmdt` took another attachment's pages, and a stack did not grow where Linux's does
- [pinned-write-lost](bugs/pinned-write-lost.md): a write behind the page tables was lost to an eviction, a resize or a write-back
- [ignored-signal-cuts-transfers](bugs/ignored-signal-cuts-transfers.md): an ignored signal cut `pread`, `readv`, `sendfile` and `splice` short
- [another-thread-takes-the-signal](bugs/another-thread-takes-the-signal.md): an ignored signal, such as `SIGCHLD`, cut a call short if another thread took it first (open for a timer's first)
- [local-message-cut-short](bugs/local-message-cut-short.md): an ignored signal cut a `recvmsg` on a Unix socket short
- [threads-outrun-a-signal](bugs/threads-outrun-a-signal.md): a process with threads ran on after a fatal signal and exited 0, or died of an ignored one (a delay remains in `vfork`)
- [exit-overtakes-a-signal](bugs/exit-overtakes-a-signal.md): a thread's `_exit(0)` gave the status, though a fatal signal had come first
- [own-filter-overruled](bugs/own-filter-overruled.md): a call ran that the program's own seccomp filter had sent to a tracer
- [reset-taken-for-an-end](bugs/reset-taken-for-an-end.md): after an ignored signal, a reset connection seemed to end cleanly
- [socket-never-times-out](bugs/socket-never-times-out.md): ignored signals kept a socket from timing out, and cost a `recvmsg` its descriptors
- [subreaper-reaps-agents](bugs/subreaper-reaps-agents.md): a subreaper was told of killed children that it never had
- [store-revived-by-a-hole](bugs/store-revived-by-a-hole.md): punching a hole in shared memory brought an earlier store back
- [shared-write-and-store-unordered](bugs/shared-write-and-store-unordered.md): a `write` to shared memory undid a later store, or vanished with its killed thread
- [stale-working-folder](bugs/stale-working-folder.md): `stat` of `.` or `/rack` was up to a second old
- [seekdir-skips-names](bugs/seekdir-skips-names.md): `seekdir` skipped files after others had been removed
- [quotas-had-holes](bugs/quotas-had-holes.md): quotas had no bound, missed links, and stalled other users
- [extension-zeroes-an-append](bugs/extension-zeroes-an-append.md): extending a mapped file zeroed another node's append
- [zombie-lost-its-cpu-time](bugs/zombie-lost-its-cpu-time.md): after a move, `wait4` gave no CPU time for a child that had already exited
- [fenced-fstat](bugs/fenced-fstat.md): a fenced node's `fstat` stayed out of date
- [read-stopped-at-an-old-size](bugs/read-stopped-at-an-old-size.md): a `read` found a rewritten file empty, though its node knew the new size
- [commit-moved-a-change-time](bugs/commit-moved-a-change-time.md): `tar` failed on an open file whose mode had just been changed
- [stale-unlinked-descriptors](bugs/stale-unlinked-descriptors.md): `fstat` of an unlinked FIFO or folder gave `ESTALE`
- [order-lost-in-a-hold](bugs/order-lost-in-a-hold.md): a suspended job did not resume while no new one could start
- [log-waits-for-a-snapshot](bugs/log-waits-for-a-snapshot.md): a commit could wait 90 ms for the disk
- [no-blocks](bugs/no-blocks.md): `tar -S` archived zeros in place of a file that was still open
- [time-of-the-close](bugs/time-of-the-close.md): a file got the time of its `close`, so `make` kept a stale target
- [lock-cycles](bugs/lock-cycles.md): cycles of `fcntl` locks, and two upgrades of a `flock`, waited for ever
- [late-release](bugs/late-release.md): a lock outlived its `close`, or was taken from its next holder
- [wait-for-forgotten-job](bugs/wait-for-forgotten-job.md): a job dropped out of the history while `wait` watched another.
- [aftercorr-without-partner](bugs/aftercorr-without-partner.md): a task with no partner ran at once.
- [manager-ignores-era](bugs/manager-ignores-era.md): after an override, jobs got old ids and nodes ignored new views.
- [queued-job-lost-on-dead-node](bugs/queued-job-lost-on-dead-node.md): jobs were given to dead nodes and lost, as after `down` and `up`.
- [dead-job-submits](bugs/dead-job-submits.md): submissions that a cut had held up were accepted after their job's death.
- [lost-step-completes](bugs/lost-step-completes.md): a job went on with half of its results, and was not requeued.
- [fenced-job-runs-on](bugs/fenced-job-runs-on.md): a cut-off node never killed its jobs, so two attempts ran at once.
- [attempt-outlives-its-end](bugs/attempt-outlives-its-end.md): a dead job's tasks on other nodes wrote beside its next attempt.
- [script-was-told-of-one-node](bugs/script-was-told-of-one-node.md): with `-N 2`, a loop over the job's nodes did half of the work, and succeeded
- [first-task-had-the-arrays-id](bugs/first-task-had-the-arrays-id.md): an array's first task that cancelled itself cancelled them all

### Security holes

- [a-closed-folder-let-a-user-in](bugs/a-closed-folder-let-a-user-in.md): a folder of mode 0700 let a user in
- [a-step-chose-its-sandboxs-root](bugs/a-step-chose-its-sandboxs-root.md): a step chose its sandbox's root, and lost its caller's groups
- [drain-showed-private-names](bugs/drain-showed-private-names.md): a drain's note showed a user's file names to everybody, unescaped
- [revoked-job-submitted-from-a-step](bugs/revoked-job-submitted-from-a-step.md): a revoked user's job queued others from a step
- [requeue-undid-roots-suspension](bugs/requeue-undid-roots-suspension.md): an owner's requeue ran a job that root had suspended
- [revoked-users-got-back-in](bugs/revoked-users-got-back-in.md): a revoked user got in by a cancelled job or a restart
- [protected-process-showed-its-memory](bugs/protected-process-showed-its-memory.md): `inspect --core` copied an execute-only program, and anybody in a job could read a paged process's `smaps`
- [quotas-counted-too-little](bugs/quotas-counted-too-little.md): attributes, extents and suspended jobs' `/tmp` were free, and a hard link was charged to the file's owner
- [a-hoard-of-locks-ended-a-job](bugs/a-hoard-of-locks-ended-a-job.md): whoever took all of a file's locks could end another user's job that held one there
- [set-id-bits-outlived-a-write](bugs/set-id-bits-outlived-a-write.md): a write left set-id bits that another machine had set, and so did `fallocate` in `/tmp`
- [revocations-were-lost](bugs/revocations-were-lost.md): a revoked credential worked again after `recover`
- [revoked-job-queued-through-a-visit](bugs/revoked-job-queued-through-a-visit.md): a job of a revoked credential queued others from inside a later job.
- [revoked-credential-kept-its-visits](bugs/revoked-credential-kept-its-visits.md): a shell from `srun --jobid` outlived the revocation of its credential.
- [stale-peer-let-a-revoked-user-in](bugs/stale-peer-let-a-revoked-user-in.md): managers with old disks took the word of one node that had missed a revocation.
- [revoked-credential-kept-its-shell](bugs/revoked-credential-kept-its-shell.md): an open `run` took commands after a revocation, and `sacct` blamed the storage nodes.
- [users-crowd-each-other-out](bugs/users-crowd-each-other-out.md): two users could keep everybody out of the queue. Ports, CPUs and `drain` stay open.
- [cut-off-node-missed-revocations](bugs/cut-off-node-missed-revocations.md): a compute node that heard no manager went on serving a revoked user.
- [open-folders-grew-the-monitor](bugs/open-folders-grew-the-monitor.md): 6,000 descriptors of one folder grew a monitor by 1.9 GB
- [a-job-took-every-port](bugs/a-job-took-every-port.md): a job that bound every port had its node fenced
- [a-stalled-listing-locked-a-folder](bugs/a-stalled-listing-locked-a-folder.md): a job that stalled in a listing held up every change to that folder on its node; a slow holder of a lock still can
- [a-busy-job-froze-a-folder](bugs/a-busy-job-froze-a-folder.md): a job that called `stat` on another user's folder and stayed busy kept everybody from changing it
- [relayed-calls-to-any-address](bugs/relayed-calls-to-any-address.md): a job's calls to a deaf port used up its monitor's descriptors
- [waiting-writes-grew-the-monitor](bugs/waiting-writes-grew-the-monitor.md): a job of 64M with 900 writing threads grew its monitor by 800 MB
- [forged-pack-records](bugs/forged-pack-records.md): a user's bytes could pass for a pack's records
- [proc-stat-of-280-cpus](bugs/proc-stat-of-280-cpus.md): a job of 280 CPUs that read `/proc/stat` aborted its monitor
- [messages-grew-past-their-users-allowance](bugs/messages-grew-past-their-users-allowance.md): six attach messages grew a compute monitor by 2 GB
- [a-grant-too-large-to-send](bugs/a-grant-too-large-to-send.md): a job that looked into folders of long links hung every `fsync` on its node
- [privileges-back-through-the-agent](bugs/privileges-back-through-the-agent.md): a process that had dropped root got it back by taking over its agent
- [set-id-bits-from-an-old-mode](bugs/set-id-bits-from-an-old-mode.md): a write, a truncation or a `chown` put back a mode that had been taken away
- [strangers-mount-point](bugs/strangers-mount-point.md): `mount` followed a stranger's link, and the dashboard took a stranger's token
- [a-user-took-anothers-home](bugs/a-user-took-anothers-home.md): whoever came first could keep everybody from getting a home
- [children-without-number](bugs/children-without-number.md): a job could start any number of children on one node, by giving each a tiny cache
- [deep-folders-grew-the-monitor](bugs/deep-folders-grew-the-monitor.md): a job that kept making a folder and entering it grew its monitor at no charge
- [requests-that-grew-uncharged](bugs/requests-that-grew-uncharged.md): reads of a log, a long environment and silent connections to the dashboard took memory at no charge
- [strangers-rack-folder](bugs/strangers-rack-folder.md): a local account that made the rack's folder first became root
- [permissions-checked-only-by-an-old-view](bugs/permissions-checked-only-by-an-old-view.md): a rename replaced another user's file in a sticky folder, and a former owner took a folder back
- [versions-of-one-slot](bugs/versions-of-one-slot.md): thousands of forked workers crashed both holders of a region, or made its repair endless
- [time-limit-at-the-end-of-time](bugs/time-limit-at-the-end-of-time.md): a user's time limit could crash a compute monitor
- [unread-output-of-ended-jobs](bugs/unread-output-of-ended-jobs.md): a user who read no output kept threads and megabytes in a monitor for each ended job
- [lists-without-a-bound](bugs/lists-without-a-bound.md): a reason, a user's groups and a session's open files could outgrow their messages
- [a-readers-locks-kept-writers-out](bugs/a-readers-locks-kept-writers-out.md): a reader who took all of a file's locks made its owner's appends and mappings fail
- [a-starved-write-locked-a-folder](bugs/a-starved-write-locked-a-folder.md): a job that starved its own write kept a common folder locked for as long as it liked
- [starved-job-taken-for-hostile](bugs/starved-job-taken-for-hostile.md): on a starved host, an honest job was killed for slow page faults inside its writes
- [lock-waiters-filled-a-nodes-link](bugs/lock-waiters-filled-a-nodes-link.md): thousands of threads that waited for a lock held up every other job's files
- [waiting-appends-took-every-buffer](bugs/waiting-appends-took-every-buffer.md): one user's slow append on one node stopped everybody's writes on another
- [tables-in-one-message](bugs/tables-in-one-message.md): a job's page tables could be too large for the one message that repair sent them in

### Crashes and hangs

- [a-node-that-could-start-no-job-failed-the-queue](bugs/a-node-that-could-start-no-job-failed-the-queue.md): a node that could start no job failed the whole queue
- [folder-locks-waited-for-every-mount](bugs/folder-locks-waited-for-every-mount.md): locks on folders waited for every login machine, and lost every turn
- [full-links-cost-copies](bugs/full-links-cost-copies.md): full links cost pages their second copies
- [growth-lost-to-the-queue-and-to-outages](bugs/growth-lost-to-the-queue-and-to-outages.md): a growing job lost to the queue, and to outages
- [large-tmp-stalled-the-rack](bugs/large-tmp-stalled-the-rack.md): removing a large `/tmp` stalled all the rack's files
- [named-tasks-and-forgotten-arrays](bugs/named-tasks-and-forgotten-arrays.md): naming many tasks took minutes, and `aftercorr` refused a forgotten array
- [pinned-pages-outlived-their-job](bugs/pinned-pages-outlived-their-job.md): the pinned pages of a dead job took another job's room
- [rebuilding-was-charged-to-the-job](bugs/rebuilding-was-charged-to-the-job.md): the rack's own work on a job was held against it
- [saving-stalled-a-full-connection](bugs/saving-stalled-a-full-connection.md): saving a job stalled its full connection, and then it could never move
- [steps-waited-for-what-never-came](bugs/steps-waited-for-what-never-came.md): steps and jobs waited for what would never come
- [system-files-went-by-their-times](bugs/system-files-went-by-their-times.md): jobs could not leave a machine that was installed or upgraded by itself
- [tiny-files-left-the-monitor-large](bugs/tiny-files-left-the-monitor-large.md): tiny files in `/tmp` left the compute monitor large
- [version-rose-past-an-added-node](bugs/version-rose-past-an-added-node.md): the version rose while an added node was down
- [write-buffers-beside-a-quota](bugs/write-buffers-beside-a-quota.md): a refusal by a quota stalled another user's writes
- [shared-memory-weighed-an-eighth](bugs/shared-memory-weighed-an-eighth.md): a bystander was killed in place of the largest process
- [renamed-site-folder-stranded-a-job](bugs/renamed-site-folder-stranded-a-job.md): a suspended job never found its working folder again
- [short-transfer-spun-under-strace](bugs/short-transfer-spun-under-strace.md): a call that rightly gave a short count never returned
- [new-forms-had-a-released-version](bugs/new-forms-had-a-released-version.md): a rack of 0.5.0 would have been sent messages that it cannot read
- [overlapping-steps-waited](bugs/overlapping-steps-waited.md): a client's step waits for ever for the memory of its server's (open)
- [copy-into-a-synchronous-file](bugs/copy-into-a-synchronous-file.md): a job failed for a loss of which `sendfile` had told it
- [move-was-refused-with-eio](bugs/move-was-refused-with-eio.md): a refused move did not name its reason.
- [step-failed-for-a-drained-node](bugs/step-failed-for-a-drained-node.md): a step beyond its job's nodes did not wait.
- [killed-sharer-left-its-space-unpaged](bugs/killed-sharer-left-its-space-unpaged.md): a thread that was killed as it got an agent kept its space from being paged.
- [three-flaws-in-steps](bugs/three-flaws-in-steps.md): `srun` died over a quota, hung on unread input, and lacked some variables.
- [blame-for-two-more-cuts](bugs/blame-for-two-more-cuts.md): a fourth sick memory node, or a cut domain of compute nodes, hung jobs.
- [urgent-job-waited-for-its-victim](bugs/urgent-job-waited-for-its-victim.md): an urgent job waited for ever for a lock file of the job that had made way.
- [moved-manager-was-never-found](bugs/moved-manager-was-never-found.md): nodes kept a manager's old address for as long as they ran.
- [flaws-in-the-late-fixes](bugs/flaws-in-the-late-fixes.md): a deadlock, a refused `mremap` and three gaps that tests of other fixes found
- [detached-workers-were-charged-singly](bugs/detached-workers-were-charged-singly.md): a checkpoint charged detached workers once each for the pages that they shared
- [starved-racks-lost-pages](bugs/starved-racks-lost-pages.md): when all memory nodes lacked CPU time, one crash killed every job.
- [fenced-node-forgot-the-managers](bugs/fenced-node-forgot-the-managers.md): a fenced node looked for the managers only at their old addresses.
- [restarted-manager-locked-users-out](bugs/restarted-manager-locked-users-out.md): after a manager restarted, users got no answer while the storage nodes had no leader.
- [one-panic-stopped-every-replica](bugs/one-panic-stopped-every-replica.md): a change that made the metadata service panic would have stopped it for good.
- [patch-starved-by-a-writer](bugs/patch-starved-by-a-writer.md): an `msync`, and a snapshot behind it, waited for as long as another node wrote other bytes of a page
- [signal-during-a-long-move](bugs/signal-during-a-long-move.md): a signal during a move of over 10 s was dropped
- [test-link-starved-its-node](bugs/test-link-starved-its-node.md): the test kit's cuttable link cut off its node unasked
- [killed-for-a-guess](bugs/killed-for-a-guess.md): guesses and old measurements of unpaged memory counted against `--mem`
- [checkpoints-refused-on-busy-nodes](bugs/checkpoints-refused-on-busy-nodes.md): checkpoints were refused beside many timers, and voided by another's new file
- [checkpoint-waited-for-new-processes](bugs/checkpoint-waited-for-new-processes.md): a job that kept starting programs could be refused its checkpoint after 30 s
- [suspended-on-a-full-rack](bugs/suspended-on-a-full-rack.md): a suspension on a full rack killed a job that had unsaved files in `/tmp`
- [tests-of-starvation-timed-their-host](bugs/tests-of-starvation-timed-their-host.md): tests that were to catch a hang failed on a slow host
- [forks-at-a-hard-limit](bugs/forks-at-a-hard-limit.md): open: a paged process's `fork` kills its job if the child's limits forbid an agent
- [killed-for-lack-of-an-agent](bugs/killed-for-lack-of-an-agent.md): a job under `ulimit -v` or its own filter was killed when it needed paging.
- [repair-of-tmp-took-the-writers-room](bugs/repair-of-tmp-took-the-writers-room.md): repairing `/tmp` gave other jobs `ENOSPC`
- [a-writer-waited-for-a-silent-disk](bugs/a-writer-waited-for-a-silent-disk.md): on a well-filled rack, a silent storage node stalled a writer for 35 s
- [rolling-snapshots-kept-dead-bytes](bugs/rolling-snapshots-kept-dead-bytes.md): a schedule of snapshots stopped compaction
- [files-took-the-spill-room](bugs/files-took-the-spill-room.md): files took the room that admitted jobs counted on
- [restart-shrank-the-spill-room](bugs/restart-shrank-the-spill-room.md): a restarted memory node came back with half its spill room
- [added-nodes-spill-room](bugs/added-nodes-spill-room.md): files took the spill room of memory nodes that were added later
- [a-replica-outgrew-its-disk](bugs/a-replica-outgrew-its-disk.md): a replica whose files had filled its disk waited for good
- [locks-were-refused-without-room-for-names](bugs/locks-were-refused-without-room-for-names.md): with no room for names, every new lock gave `ENOSPC`
- [overwriting-gave-edquot](bugs/overwriting-gave-edquot.md): overwriting short records near a quota gave `EDQUOT`
- [thaw-was-skipped](bugs/thaw-was-skipped.md): a job that was frozen again at once did not run in between.
- [fallocate-was-quadratic](bugs/fallocate-was-quadratic.md): each `fallocate` in `/dev/shm` took longer than the last.
- [shared-pages-passed-the-verdict](bugs/shared-pages-passed-the-verdict.md): a job could fill shared memory far beyond `--mem` for 20 s
- [killed-for-freed-memory](bugs/killed-for-freed-memory.md): a job was killed for memory that it had just freed.
- [silent-mount-holds-up-writers](bugs/silent-mount-holds-up-writers.md): why a silent login machine that only has a file open holds up its writers
- [frozen-for-a-silent-machine](bugs/frozen-for-a-silent-machine.md): a checkpoint or a move froze a job for as long as another machine was silent
- [no-checkpoint-in-a-step](bugs/no-checkpoint-in-a-step.md): a job got no checkpoint, and could not move, while an `srun` step ran
- [chattr-waited-for-its-own-lock](bugs/chattr-waited-for-its-own-lock.md): `chattr` on a changed file hung a node's files
- [operators-commands-did-harm](bugs/operators-commands-did-harm.md): settings that cannot work, and commands that undid or killed something unasked
- [rebuild-copied-shared-pages](bugs/rebuild-copied-shared-pages.md): a move gave each forked worker its own copy of its libraries' data
- [suspended-job-needed-its-node](bugs/suspended-job-needed-its-node.md): a suspended job left a node whose address or locks it had, and waited for its own ports
- [only-copy-was-given-up](bugs/only-copy-was-given-up.md): a suspended job was destroyed by any failure of the node that was resuming it
- [drain-took-the-spare-room](bugs/drain-took-the-spare-room.md): one crash after a drain killed an admitted job
- [slow-repair-never-ended](bugs/slow-repair-never-ended.md): repair over a slow link never ended
- [busy-nodes-lost-their-copies](bugs/busy-nodes-lost-their-copies.md): overload left pages with one copy, and one crash then killed jobs
- [machine-counted-as-many-nodes](bugs/machine-counted-as-many-nodes.md): one sick machine with several memory nodes killed or hung others' jobs
- [upkeep-costs-jobs](bugs/upkeep-costs-jobs.md): the rack's own upkeep was taken for a user's action
- [replica-stops-for-lack-of-room](bugs/replica-stops-for-lack-of-room.md): a replica waited for ever for room for its snapshot
- [repair-and-full-disks](bugs/repair-and-full-disks.md): repair took the writers' room, kept choosing a full disk, and held up an added node
- [a-replica-never-led](bugs/a-replica-never-led.md): two tests of saved racks waited for an election that one replica kept losing
- [two-leaders-counts](bugs/two-leaders-counts.md): a test of leases failed if the leader changed while it counted requests
- [launcher-ignored-sigchld](bugs/launcher-ignored-sigchld.md): a compute node could not start under a launcher that ignored `SIGCHLD`
- [silent-machine-gives-edquot](bugs/silent-machine-gives-edquot.md): writers waited a fixed time for deleted files that could not be destroyed yet
- [checkpoint-drops-tmp-over-quota](bugs/checkpoint-drops-tmp-over-quota.md): small files were sent early, refused, and dropped
- [slurms-commands-gave-up](bugs/slurms-commands-gave-up.md): ctrl-Z cancelled a queued `srun`, and requests that Slurm takes were refused
- [no-cache-on-a-jobs-other-node](bugs/no-cache-on-a-jobs-other-node.md): a job timed out while its task waited for cache on the job's own second node
- [killed-at-the-old-limit](bugs/killed-at-the-old-limit.md): a job was killed at its old time limit after an extension had been confirmed
- [urgent-job-never-started](bugs/urgent-job-never-started.md): an urgent job never started, or kept others suspended for nothing
- [short-steps-refused-suspensions](bugs/short-steps-refused-suspensions.md): a step that was ending, or had yet to attach, refused a suspension for its whole job
- [visitor-held-up-a-resume](bugs/visitor-held-up-a-resume.md): a job stayed paused for 10 s after its resume if `srun --jobid` was waiting for it
- [expected-failures-had-thin-margins](bugs/expected-failures-had-thin-margins.md): five tests showed their open bugs only if the host kept up
- [sigwait-got-the-wrong-signals](bugs/sigwait-got-the-wrong-signals.md): `sigwait` got a `SIGCHLD` that Linux drops, and `sigtimedwait` missed others
- [upgrade-stranded-a-suspended-job](bugs/upgrade-stranded-a-suspended-job.md): a suspended job waited for ever after an upgrade of the C library, and ended if its program was overwritten
- [arrival-marked-a-neighbours-file-deleted](bugs/arrival-marked-a-neighbours-file-deleted.md): an arriving job made a neighbour's program look deleted
- [move-merged-hard-links](bugs/move-merged-hard-links.md): a move gave a program the name of its hard link
- [move-made-the-script-new](bugs/move-made-the-script-new.md): a move made a job's script newer than its results
- [undo-left-a-new-ctime](bugs/undo-left-a-new-ctime.md): undoing a write left a new `ctime`
- [resume-repeated-a-line-of-equal-length](bugs/resume-repeated-a-line-of-equal-length.md): a resumed job repeated another's line of the same length
- [trial-hid-a-socket](bugs/trial-hid-a-socket.md): a suspension that was called off hid a socket in `/tmp`
- [move-repeated-a-listing](bugs/move-repeated-a-listing.md): a move repeated a listing in `/dev/shm`
- [held-task-kept-a-place](bugs/held-task-kept-a-place.md): a held task stopped a throttled array that followed another
- [fork-at-a-hard-limit](bugs/fork-at-a-hard-limit.md): a fork at a hard `ulimit -v` killed a moved job
- [freeze-gave-away-an-awaited-signal](bugs/freeze-gave-away-an-awaited-signal.md): a signal that came during a checkpoint killed a process that awaited it with `sigwait`
- [readers-killed-for-memory](bugs/readers-killed-for-memory.md): forked workers that only read a table, a file or zeros were each charged for it
- [archive-after-new-storage-nodes](bugs/archive-after-new-storage-nodes.md): no record was stored once all storage nodes had been replaced
- [stored-jobs-stayed](bugs/stored-jobs-stayed.md): a suspended job stayed stopped, or suspended, for ever
- [scancel-hit-other-jobs](bugs/scancel-hit-other-jobs.md): `scancel` killed jobs that it had not been asked to
- [room-for-names-counted-too-little](bugs/room-for-names-counted-too-little.md): a snapshot's copies, locks and chunks' inodes took the room that replicas need
- [a-log-filled-the-rack](bugs/a-log-filled-the-rack.md): a job's log had no bound, and no command removed it
- [a-failed-disk-walked-every-chunk](bugs/a-failed-disk-walked-every-chunk.md): the names group stood still for a walk through its whole state, just when a disk had failed
- [waiting-jobs-choked-the-managers](bugs/waiting-jobs-choked-the-managers.md): 20,000 jobs for a drained node delayed every command, and the rack did not restart
- [full-queue-killed-running-jobs](bugs/full-queue-killed-running-jobs.md): a running job's next step was refused as new work
- [checkpoint-killed-its-job](bugs/checkpoint-killed-its-job.md): a checkpoint killed forked pools, jobs of many small processes, and jobs with `ulimit -v`
- [second-checkpoint-counted-a-page-twice](bugs/second-checkpoint-counted-a-page-twice.md): a flush took forked relatives one by one, and their job was killed for holding two versions of what they shared
- [checkpoint-paged-small-processes](bugs/checkpoint-paged-small-processes.md): a checkpoint gave every process an agent for good, which killed scripts near their limits
- [silence-taken-for-a-stuck-job](bugs/silence-taken-for-a-stuck-job.md): a slow suspension or a starved shim got its job killed for a neighbour's lock
- [amx-tiles-could-not-be-restored](bugs/amx-tiles-could-not-be-restored.md): Linux refuses a tracer's tiles for a thread that has not used any
- [unrecorded-node](bugs/unrecorded-node.md): a killed `up` left a node that `down` did not stop
- [new-agent-closes-rack-files](bugs/new-agent-closes-rack-files.md): a whole job stood still while a new agent's copy of a descriptor waited for a silent machine
- [silent-spares-delayed-a-fence](bugs/silent-spares-delayed-a-fence.md): after drained storage nodes were switched off, a frozen compute node was not fenced for up to 30 s
- [steps-missed-a-moved-node](bugs/steps-missed-a-moved-node.md): steps could not reach a compute node that had moved to another address
- [child-failed-for-a-restart](bugs/child-failed-for-a-restart.md): a job's child was failed for lack of room while one node was being restarted
- [returning-is-not-restarting](bugs/returning-is-not-restarting.md): a fence undid a drain, and a node that woke after it was replaced fenced its replacement for ever
- [a-clock-that-says-1970](bugs/a-clock-that-says-1970.md): a node whose clock had been reset to 1970 could make and take no connection
- [mount-knows-only-retired-nodes](bugs/mount-knows-only-retired-nodes.md): after the storage nodes had been replaced, a login mount that lost its session never came back
- [terminal-input-never-ends](bugs/terminal-input-never-ends.md): `run --pty` waited for ever if its input did not end with a newline
- [last-output-given-up](bugs/last-output-given-up.md): `run` reported a job that had succeeded as killed, after a short outage at its end
- [cut-off-managers-fenced-everybody](bugs/cut-off-managers-fenced-everybody.md): two managers that were cut off together killed every job when they came back
- [wait-for-a-lost-holder](bugs/wait-for-a-lost-holder.md): a job that needed a lost compute node's lease takes nearly all of its 3 s, and what else made answers late
- [paths-that-are-not-utf8](bugs/paths-that-are-not-utf8.md): `sbatch` waited for ever in a folder whose name is not UTF-8
- [adopted-while-giving-up-root](bugs/adopted-while-giving-up-root.md): a job with a tiny cache could fail as it started, with `Permission denied`
- [writes-and-drops-wait-for-each-other](bugs/writes-and-drops-wait-for-each-other.md): two deadlocks in the fix that makes drops of pages take turns with writes
- [crash-never-ends](bugs/crash-never-ends.md): a monitor or login mount that crashed while it waited for its own mount never died
- [write-back-woke-itself](bugs/write-back-woke-itself.md): a write-back of shared memory could spin for ever when room was short, and hang its job
- [execve-leaves-the-agent](bugs/execve-leaves-the-agent.md): after `execve`, a paged process's old mappings and their locks could stay for ever
- [sparse-job-killed-for-guesses](bugs/sparse-job-killed-for-guesses.md): a job that touched lone pages was killed at a quarter of its `--mem`
- [ignored-layout-call-races](bugs/ignored-layout-call-races.md): threads that mapped over the same pages at once got their job killed
- [execve-over-a-shared-file](bugs/execve-over-a-shared-file.md): `execve` hung a job that had a private mapping of a dirty shared file
- [dead-shim-unnoticed](bugs/dead-shim-unnoticed.md): a killed shim that waited for its own mount left its job running for ever
- [client-killed-with-its-watchdog](bugs/client-killed-with-its-watchdog.md): a file client that was killed together with its watchdog could not die, nor its node start again (open on older kernels)
- [data-dirs-hide-folders](bugs/data-dirs-hide-folders.md): a compute machine's folder was hidden from jobs if its path was another machine's `data_dir`
- [batches-beyond-the-mtu](bugs/batches-beyond-the-mtu.md): answers of several pages were dropped once a path's MTU had fallen
- [tree-removal-counted-pauses](bugs/tree-removal-counted-pauses.md): a test's count of log entries depended on the host's pauses
- [full-racks-were-slow](bugs/full-racks-were-slow.md): what seemed a hang was thousands of commits in a row, and setting a file's times made each refusal wait again
- [refusal-kills-a-busy-job](bugs/refusal-kills-a-busy-job.md): a refused `write` or `fsync` killed a job whose other threads were changing files
- [link-failed-every-job](bugs/link-failed-every-job.md): a link in the place of a folder in `[mounts]` failed every job at its start
- [frozen-nodes-still-answered](bugs/frozen-nodes-still-answered.md): a test could go on before the nodes that it had frozen had stopped
- [last-in-its-namespace](bugs/last-in-its-namespace.md): a login mount that was killed with all else in its mount namespace waited for its own unmount
- [child-of-a-job-that-has-not-begun](bugs/child-of-a-job-that-has-not-begun.md): a step submitted in the name of a job that had not begun could stop every manager.
- [cut-of-callers-not-shown](bugs/cut-of-callers-not-shown.md): `status` showed no cut between a compute node and those who start jobs on it.
- [run-takes-a-dropped-link-for-the-end](bugs/run-takes-a-dropped-link-for-the-end.md): a `run` that was starved or stopped as it made a new link gave its job up.
- [readers-pause-uses-its-grace](bugs/readers-pause-uses-its-grace.md): a job that got no CPU for 30 s was killed as if its memory had been out of reach.
- [starved-nodes-taken-for-sick](bugs/starved-nodes-taken-for-sick.md): on a host with far too much work, healthy nodes kept going out of service.
- [down-leaves-a-shim](bugs/down-leaves-a-shim.md): `down` failed, as a shim that was just starting could not die
- [search-for-a-port-at-each-miss](bugs/search-for-a-port-at-each-miss.md): a job crawled while its node had no free port
- [attach-for-an-earlier-incarnation](bugs/attach-for-an-earlier-incarnation.md): a `run` just after the rack's start was cancelled, as if it had gone away
- [a-full-rack-was-waited-out-for-ever](bugs/a-full-rack-was-waited-out-for-ever.md): a write to a full rack hung for as long as a neighbour kept removing files
- [leaders-lose-their-seats-on-a-busy-host](bugs/leaders-lose-their-seats-on-a-busy-host.md): healthy leaders handed over, or were voted out, when other work took the CPUs
- [crawl-with-thousands-of-threads](bugs/crawl-with-thousands-of-threads.md): 2,000 threads paged at a twentieth of the rate of 20
- [crawl-at-the-mapping-limit](bugs/crawl-at-the-mapping-limit.md): at `vm.max_map_count`, each failing memory call took a third of a second
- [file-mappings-take-all-descriptors](bugs/file-mappings-take-all-descriptors.md): a job with very many large file mappings left its shim no descriptor to reach memory nodes with
- [moved-pages-charged-twice](bugs/moved-pages-charged-twice.md): a buffer that forked children moved with `realloc` was charged once for each
- [lossy-memory-node](bugs/lossy-memory-node.md): a memory node that lost one packet in twenty stayed in service, and slowed every job
- [tiny-memory-node](bugs/tiny-memory-node.md): a memory node of under about 32M exceeded its capacity
- [read-threads-wait-for-frames](bugs/read-threads-wait-for-frames.md): all read threads of a full memory node could wait for frames that only they free
- [write-queued-for-a-suspect](bugs/write-queued-for-a-suspect.md): a write that was queued for a suspected memory node was not done until that was fenced
- [populating-shared-pages](bugs/populating-shared-pages.md): a forked child that had the kernel copy its pages in one call could exceed the cache
- [call-restarted-twice](bugs/call-restarted-twice.md): a thread that was paused twice in a blocked `write` went on two bytes before its call
- [workers-crowd-one-group](bugs/workers-crowd-one-group.md): forked workers' pages all went to one pair of memory nodes
- [forks-copied-whole-tables](bugs/forks-copied-whole-tables.md): forks' page tables filled a memory node's DRAM, and others waited 10 s (lone pages on a huge disk still can)
- [shrunk-or-slow-spill-disk](bugs/shrunk-or-slow-spill-disk.md): a full or slow spill disk killed a job that would have outlived its node
- [rack-admitted-less](bugs/rack-admitted-less.md): small memory nodes promised 4M less than they used to
- [reads-went-to-a-suspect](bugs/reads-went-to-a-suspect.md): reads went back to a throttled memory node that was out of service
- [aborting-a-strangers-mount](bugs/aborting-a-strangers-mount.md): a starting node ended a mount that had taken a dying server's number
- [records-between-censuses](bugs/records-between-censuses.md): a memory node passed its capacity while a job scattered single pages
- [crawling-spill-disk](bugs/crawling-spill-disk.md): one spill disk of 1 MB/s stayed in service, and slowed every job that wrote
- [all-spill-disks-rested](bugs/all-spill-disks-rested.md): a stall of 7 s in a disk that memory nodes share stopped all writes for 37 s
- [stuck-log-stops-a-node](bugs/stuck-log-stops-a-node.md): a node whose log was on a stuck disk stopped serving, while its heartbeats went on
- [large-reads-from-slow-disks](bugs/large-reads-from-slow-disks.md): a read that no disk could answer in a second was asked again until its job was killed
- [node-returns-too-small](bugs/node-returns-too-small.md): a memory node that came back with less room killed a job that had outlived its loss
- [what-each-process-and-job-costs](bugs/what-each-process-and-job-costs.md): hundreds of processes exceed a tiny cache, and tens of jobs the monitor's bound (open)
- [the-waiting-job-was-ended](bugs/the-waiting-job-was-ended.md): a full memory node killed the job that waited, and not the one whose tables filled it
- [storage-addresses](bugs/storage-addresses.md): storage nodes that had moved or been added could not be found
- [census-waits-for-retired-nodes](bugs/census-waits-for-retired-nodes.md): after a disk was replaced, the rack's start waited for storage nodes that had been taken out
- [two-storage-nodes-of-one-name](bugs/two-storage-nodes-of-one-name.md): a storage node that woke after it was replaced kept voiding its replacement's disk
- [moved-member-never-catches-up](bugs/moved-member-never-catches-up.md): a storage node that moved while the others ran never got the names again
- [override-votes-for-the-leader](bugs/override-votes-for-the-leader.md): `recover` without a leader that was only cut off left the group with no leader for ever
- [execve-hangs-files](bugs/execve-hangs-files.md): a node's files hung if a thread entered `execve` while we read its `/proc/PID/stat`
- [mappers-held-up-writers](bugs/mappers-held-up-writers.md): a lost or slow node that had a file mapped held up its writers for over 3 s
- [new-leader-restarts-the-grace-time](bugs/new-leader-restarts-the-grace-time.md): a dead login machine kept its locks while the names group's leader kept changing
- [two-logs-deadlock](bugs/two-logs-deadlock.md): two nodes that appended to two logs and renamed one each hung for ever
- [recalls-without-a-deadline](bugs/recalls-without-a-deadline.md): `ls` waited for as long as a sick compute node kept a folder's lease
- [no-repair-from-a-sick-node](bugs/no-repair-from-a-sick-node.md): repair asked no suspected node, so jobs stalled and none started.
- [writer-cut-from-two-disks](bugs/writer-cut-from-two-disks.md): it could save nothing, so it never gave its leases back.
- [logs-through-a-fenced-node](bugs/logs-through-a-fenced-node.md): a reader took one node's trouble for a refusal.
- [wait-for-a-holder-stalled-a-writer](bugs/wait-for-a-holder-stalled-a-writer.md): after a cut, the 3 s that a silent memory node is given also stalled a job
- [cut-of-a-shared-machine](bugs/cut-of-a-shared-machine.md): two memory nodes of three were taken out, and no job started.
- [child-on-drained-node](bugs/child-on-drained-node.md): a child of a job elsewhere was started on a drained node.
- [steps-lack-room](bugs/steps-lack-room.md): only a job's first node was reserved, so its steps could deadlock.
- [run-loses-flapping-link](bugs/run-loses-flapping-link.md): TCP's backoff missed every spell between outages.
- [run-cannot-reach-its-node](bugs/run-cannot-reach-its-node.md): one failed try to attach, or one cut link, killed the job.
- [incarnation-behind-fence](bugs/incarnation-behind-fence.md): new managers gave incarnations that storage had fenced.
- [live-agent-taken-for-dead](bugs/live-agent-taken-for-dead.md): a signal at the wrong moment of a shared mapping ended the job with `No such process`
- [shim-killed-with-its-node](bugs/shim-killed-with-its-node.md): a shim that was killed with its monitor and zygote stayed in state `D` for ever
- [stuck-shim-barred-a-restart](bugs/stuck-shim-barred-a-restart.md): systemd could not start the monitor that would have freed a stuck shim
- [core-file-waits-for-its-lock](bugs/core-file-waits-for-its-lock.md): the supervisor waited for a lock that the job held in a page fault
- [signal-lost-to-execve](bugs/signal-lost-to-execve.md): a process outlived `SIGTERM`, or stayed stopped, if a thread called `execve` just then
- [crash-waits-for-a-remote-write](bugs/crash-waits-for-a-remote-write.md): a core dump waited for a punch, which waited for a killed thread's remote write
- [shm-ignores-set-gid](bugs/shm-ignores-set-gid.md): files in `/dev/shm` did not get a set-gid folder's group
- [shm-folders-links](bugs/shm-folders-links.md): folders in `/dev/shm` had an `st_nlink` of 1
- [exit-stop-missed](bugs/exit-stop-missed.md): a killed thread was resumed past its exit: jobs died, crashes hung, and mutexes stayed locked
- [scan-of-a-hole](bugs/scan-of-a-hole.md): reading a hole while it was punched took a job past its cache
- [killed-during-adoption](bugs/killed-during-adoption.md): a kill during adoption left an agent and its memory behind, and three of them killed the job
- [stop-during-adoption](bugs/stop-during-adoption.md): `SIGSTOP` to a process group hung the job for ever
- [half-changed-members](bugs/half-changed-members.md): the names group kept four voters for ever after its leader crashed
- [cpu-time-lost-at-a-move](bugs/cpu-time-lost-at-a-move.md): accounts lost CPU time at each move, and that of a one-node job's steps elsewhere
- [view-overtakes-admission](bugs/view-overtakes-admission.md): a job failed if the rack changed as it started, and nothing was logged.
- [small-huge-pages-noticed-late](bugs/small-huge-pages-noticed-late.md): eviction could lose a store if small huge pages or swap were switched on under a job
- [demand-read-behind-a-write](bugs/demand-read-behind-a-write.md): on a memory node with one CPU, a demand read could wait for hundreds of pages
