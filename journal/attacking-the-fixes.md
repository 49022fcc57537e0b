# Attacking the fixes

**Problem.** Half an hour with the code of `2a0fa89` gave wrong bytes, hangs and ways into other jobs, after audits with thousands of faults had found none.
Once those were fixed, models that had written none of the fixes read the code again in order to break it. [An earlier pass](following-the-kernel.md#a-second-attack) took the
supervisor. This one began with what was newest: shared memory in the cache, the zygote, the meter, the bounds without cgroups, and cold pages.

## Why the audits missed the wrong bytes

[The audit](auditing.md) varies what happens to the *rack*, and holds the *program* still. Every one of those bugs needed no fault at all, only another program.

| The audit's memory job | What the bug needed |
|---|---|
| Stores words that look random | Two pages that differ in two particular bits. Random changes collide once in 2^96, which is what we had [argued](page-digests.md#the-hash-that-lost-stores) |
| Makes only calls that succeed, since its checker needs a model of each | A `madvise` that fails halfway |
| Changes a mapping only while no other thread uses it | A thread that reads during `mmap` |
| Had only private anonymous memory | File mappings, segments, locks and memfds |
| Was written from the documents, by design | Knowing where the code guesses. No document says that |

The mapping fuzzer had the first three limits too. More faults or more rounds would have found nothing, so the counts in our results said little about P1 for other programs.
What did find bugs was [Linux itself as the model](following-the-kernel.md#a-fuzzer-with-no-model), and asking of each line what it assumes of the kernel. The same holds below:
the differential fuzzer kills no writer, and the cache's simulator had never kept a thread from running for more than 8 ms.

## What was found

Each has a test that fails without its fix. All but the last three were seen on a running rack.

| Found | Cause | Cure |
|---|---|---|
| A `process_vm_writev` to a memfd was lost | FUSE drops all of a file's pages when it is resized, pinned or not | The two calls take turns. In `/rack` and `/tmp`, where anybody can have pages dropped, the write is refused |
| A direct write to half a page was undone | It goes round the cached page, which a store to the other half then writes back | It goes through the cache |
| A `write` and a `process_vm_writev` hung | One kept a page locked until a drop, which the other's pin held back | The drop goes ahead, and the pinned write is repeated |
| Forked workers held 384 MiB with a cache of 320 | `MADV_POPULATE_WRITE` copies with no fault for [the meter](metering-copies.md) to count | It is charged beforehand |
| A value that had been loaded went back to an older one | [Its writer had been killed](#writers-that-are-killed) | The kill waits |
| A job with `--mem 64M` kept 400 MiB until it chose to end | [Long paths](#long-paths) | |
| A small job made its shim take 900 MiB | The same | |
| A job was killed because one of its processes was, while it had a `vfork` child | The tracer had let a thread go from its exit, and so missed the result of its `munmap` | Most calls can be finished by looking. [The rest](../docs/known-issues.md) still end the job |
| A load after a `write` gave the old bytes | [A timeout](#a-timeout-that-stood-for-a-fact) | A probe |
| A job went 62 pages over its cache | A punched hole's room was free before the kernel had dropped its pages | They keep it until then |
| And 46 pages over, with our own cure for killed writers | Reads wait for no room where pages are being dropped, and that was now the whole file | It is dropped in runs of 16 cached pages |

## Writers that are killed

FUSE copies a `write` into the cached page, and then queues the request. A fatal signal takes it off the queue if no server has read it. The page is then clean and has bytes that the file
never got. With a memfd, 94 to 144 of 500 kills left a value that went back at the next drop, and in `/rack` 31 and 53. `/tmp` has the kernel's write-back cache, and is immune.
We had expected worse: that the page would be marked invalid, and read again over other processes' stores. On Linux 7.3 that did not happen in 500 kills. We have not tried older kernels.

| Option | Verdict |
|---|---|
| The write-back cache everywhere | Only reasoned about. It would end this and every race behind a write's back. But the kernel then ignores other nodes' sizes, and we would hear of a write too late for seals and for the budget |
| Repeat the write for the dead thread | Only reasoned about. It could undo a later write |
| Drop the file's pages before the death is reported | Built first. Our own test then hung, because one of its threads had seen a value that the drop took back. Kept for the kills that we cannot see coming |
| **Pause the victims, and kill them once none is in a write** | Chosen. Every `execve` and `exit_group` now costs one more stop |

## Long paths

`/proc/PID/maps` prints whole paths, which have no limit. One file under 4,000 folders, mapped 60,000 times, makes it 60 GB long, for 15 MiB of the job's own.
The sampler counted that file's lines, in the same thread that counts memory, and so counted nothing for as long. The supervisor read it into a string.
Both now ask for mappings one by one, which gives no long path. Since a job may find other ways to slow a survey, surveys also have a thread of their own.

## A timeout that stood for a fact

A write's last page may be stale, and must then be dropped before we answer. Or the write may have it locked, and then the drop never ends. After 200 ms we assumed the second.
We could not make a real kernel do both the race and the delay. The simulator, with a starved thread, missed it too in 600 seeds, until it made pages stale on purpose. Then seed 6 failed.

| Option | Verdict |
|---|---|
| Count the time only while the dropping thread sleeps | What `/rack` did. A reader that holds the lock, and is starved, still defeats it |
| `mincore`, which says whether a page is valid | Its `munmap` would write the file back while it holds the shim's own address space |
| Answer, but keep the writer stopped until the drop has ended | Only reasoned about. The next write could begin meanwhile |
| **Read the page from another thread** | Chosen. A valid page is read with no lock. An invalid one is locked only by the write or by a reader, and we know those |

A write that has its page locked now waits 3 to 8 ms, in four tries on a busy host. The read has a thread of its own. In the thread that drops pages it could have gone on to wait for the *next* write's lock, with that write's drops queued behind it.

## Read, and not broken

- **The zygote.** A shim closes the others' descriptors before it forks pid 1, and gets its credential only afterwards.
- **Compressed and spilled pages.** A move holds the old frame or slot while it compares addresses, so none can be reused meanwhile. A frame is packed from one job's pages, and readers check every digest.
- **The meter's real-time threads** sleep, and do not spin, for a lock whose holder has lost its CPU.
- **Robust mutexes** on an evicted shared page reported the death of an owner that was killed.

## One more reading

A model that had written none of the above then took what it had left, and read it and everything else that was new. Each finding was seen on a running rack, and its test fails without the fix.

| Found | Cause | Cure |
|---|---|---|
| A word of a memfd changed by itself, after a `write` and a store to it had both ended: 35 times in 4,070 rounds | [Their order](#a-store-that-races-a-write) | None in 4,261 |
| A job hung, and its own alarm could not end it | `F_ADD_SEALS` had the tracer wait for a file's lock. A `write` held that in a page fault, and the fault waited for another thread's call, and so for the tracer | Another thread waits for the lock |
| So did one whose process crashed while another listed its folder | The same, with the folder's lock and the creation of the core file | The same |
| `tkill(-1, SIGKILL)` killed the job's other processes, where Linux gives `EINVAL` | We carry out `kill(-1)` ourselves, to spare the agents, and took the two for the same | Only `kill` names groups |
| A killed writer's bytes vanished | `sigqueue`, and `pidfd_send_signal` to a folder in `/proc`, were not held back. Nor were pages dropped after `io_submit` | They are. So is a pidfd's group |
| `/rack` answered a write while a starved reader had its stale page locked, in four tries of four | [The timeout](#a-timeout-that-stood-for-a-fact) | The probe |

`/rack`'s probe must open the file, and both our answer to an `open` and a new size in a `getattr` can have pages dropped, which would wait for the very lock in question. So its thread gets answers of its own. A write that has its page locked now waits 12 to 19 ms, in five tries on a busy host.
Opening by number takes a capability, so a user's own mount on a login machine keeps the timeout. On Linux 7.3 the old bytes never showed, even with our cure switched off: once it is answered, the writer waits for
the page that has replaced its own. So the test watches when we answer. We have not run it on an older kernel.

### A store that races a write

We had listed this as a store that may be undone *until the call returns*. It was worse. The request has the bytes from the moment that we read it. A store after that can be written back while the write waits for
a fetch, or for its thread. The write was then applied on top, and the kernel's clean page showed the store until it was evicted, any time later.

| Option | Verdict |
|---|---|
| **A write that waits takes the bytes of any write-back of its pages** | Chosen for shared memory. The store is kept |
| **A write that a write-back has overtaken has its pages dropped** | Chosen for the rest, going by FUSE's numbers for its requests. The store is undone before the call returns: 14 times in 4,261 rounds, and in `/rack` 3 in 1,524 |
| Leave out of such a write the pages that were written back | Only reasoned about. It would keep those stores, but none to a page that may be stale, which is the first write after every miss |
| Merge by bytes | A store that puts the old value back looks like no store, and others would be torn |
| Hold the file's lock during every drop | Only reasoned about. No page could be stale. But a write holds that lock while it faults, and so while it waits for room |
| The write-back cache | It would end this and the killed writers' too. `/tmp` has it, and lost no store in 15,000 rounds. [Its costs](#writers-that-are-killed) make it a new design |

So one exception to P1 is left, and the documents call it that. We cannot tell a page that was read again before the write's copy from one that was read after it.

### Tried, and not broken

- **Kills that wait.** 1,014 processes whose threads raced `execve`, `exit_group` and `SIGKILL` against `vfork`, failing `execve`s, forks, new threads and writes all ended, the slowest in 0.15 s.
- **Dropping a killed writer's pages** while others wrote to the file from evicted memory and forked: 1,350 kills. Older kernels take the file's lock when the tracer closes its copy, which is the seals' hang again, but we had none to try.
- **A `process_vm_writev` beside a write whose page is replaced.** None of 68,337 was lost.
- **Only read:** the idle class (the pager's threads reset what they inherit from a pinned tracer), the table of known threads (it is one job's), repeated futex calls, inline chunks, and names in the kernel.
  Reattaching checks the job's user before it changes anything.

## Left

[The known defects](../docs/known-issues.md) have the kills that we cannot hold back, and the bytes of a write that has yet to return. A job that answers its own page faults slowly can
[keep a file locked](../SECURITY.md#what-does-not-hold) for as long as it runs. From outside, that looks like a long write from evicted memory.

## A request that the agent never got

Holding back `sigqueue`'s kills also made the supervisor spare agents from them. `a_job_that_frees_its_agents_pid_reads_nothing_of_whoever_gets_it` used that call to kill its agent, so it no longer freed a pid, and
its thread that poses as the agent now ran beside the real one. In five runs of ten that thread took a request and then faulted, and the pager waited for ever. The job could be cancelled, and hurt no other.

A plain timeout would kill honest jobs, since an agent can wait for a lock through a whole outage. But an agent that sleeps on its socket while we wait for its answer never had the request. After five seconds of that, with nothing left in the socket, the job is killed.
A job can still hang itself by taking a request that passes descriptors, or by keeping a hijacked agent busy.
The test now has the kernel send the signal, and insists that the job is killed.
