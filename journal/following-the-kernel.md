# Following the kernel

**Problem.** The pager's table must match the kernel's mappings exactly, or an evicted page comes back where it should not.
The supervisor learnt what a call did from its arguments and its result. That is enough when the call succeeds and nobody
else is looking. On `2a0fa89`, four short programs got wrong bytes and a fifth hung, though the mapping fuzzer had passed
a million operations. That fuzzer checks against a model, so it made only calls whose effect we could state, each
on its own thread's memory: the same calls that we had thought about when we wrote the supervisor.

The five were of three kinds.

## Calls that stop halfway

`madvise` works upwards, stops at the first mapping that refuses, and says only `EINVAL`. We predicted the place from our
own record of locks, which lacked those of unpaged mappings, and those left by an `mlock` that had itself failed halfway.

| Option | Verdict |
|---|---|
| Predict better: keep every flag of every mapping | A second copy of the kernel's rules, which change with each release |
| Look afterwards at which pages are gone | An evicted page looks the same whether it was discarded or not |
| Take userfaultfd's `REMOVE` events | They cover only discards, and our own evictions would raise them too |
| **Make the call one mapping at a time** | Chosen. A single mapping takes advice wholly or not at all |

The agent does that only when the range is not all plain paged memory, or when the thread's own call has failed after all. So
allocators pay nothing. A failed `mlock` is followed by reading `smaps`, which does show locks.

## Moments that another thread can see

A paged file mapping is anonymous memory, and until it is registered the kernel fills it with zeros. A System V attachment
shows the kernel's empty segment until our file covers it. We had reasoned that nobody knows the address yet, which is false
for `MAP_FIXED`, for `shmat` at an address, and for a mapping that becomes paged later while another *process* reads it.

Stopping the other threads would not stop that process. So each mapping is now made inaccessible, or elsewhere, and
is opened or moved into place when it is complete. The thread makes the move, as its `mmap` rewritten to an `mremap`: a move of
registered memory waits until the pager has read its event, and the pager may be waiting for the agent.

Our first fix attached a segment elsewhere only for `SHM_REMAP`, since without it the address is free and "nobody uses it".
The new fuzzer's second thread read zeros there within 17 rounds.

## Calls that fault inside themselves

`mremap` fills the growth of a locked mapping before it returns, and that fault waited for the call to end. The pager cannot
serve it, because the new address is not known until the call returns: the kernel sends its remap event only afterwards. So the
mapping is switched to `MLOCK_ONFAULT` first. Its growth is then locked as it is touched.

## A fuzzer with no model

`workloads/differential` prints each result and hashes of memory, and plain Linux is its model. So it can make any call on
any range. The work was in making Linux agree with *itself*:

- Whether two mappings merge depends on which pages were touched when, and `mremap` depends on that. So it resizes only
  within ranges that no call has ever cut.
- A second thread must leave the trace alone. During a call that keeps contents it counts in each page, and its last store is fixed.
  During any other it checks that a page goes from its old value to its new one with nothing in between.
- Even a load changes the layout, if it is below a stack. One run in 32 rounds differed from another until we saw that.

Each round is a new process with a random four fifths of the operations, so a failure replays in seconds. On `2a0fa89`, nine of
the first ten rounds differ. With the five programs fixed, it still found these:

| Found | Cause |
|---|---|
| "Dropped unseen", or old bytes, after an `mremap` near a stack | We followed growth only where a page had faulted. The untouched pages in between could be moved unseen |
| An attached segment could not be moved or grown | It is two mappings. The agent now does to each what the call would do to one |
| A move that failed with `EACCES`; and, by reading on, a memfd that could not be sealed | The mode of a link in `/proc/PID/map_files` is cached from an earlier mapping at the same addresses |
| A small file mapping could not be moved after an `mremap` of a part had failed | We had paged only that part, which cut the mapping in two. It is now paged whole |
| `shmdt` unmapped more than Linux does, and in another order | Linux spares a later piece that has been grown past the segment's end |
| A load from shared memory with `MADV_HUGEPAGE` hung | Read-ahead locks 4 MiB of pages and asks for them in parts. The first part waited for room, and eviction for a page of a later part |
| A forked child at `vm.max_map_count` hung | Evicting by moves registers a part of the agent's area, which takes one more mapping. Then it now registers all of it |
| Three errors with another number than Linux's | One fixed, and two [documented](../docs/differences.md#memory) |

At `vm.max_map_count` a small process was killed when it needed an agent. An adoption cannot be undone halfway, so it now
waits for eight spare mappings, and meanwhile calls that need it give `ENOMEM`.

## Two crawls

**Children starved on one CPU.** We suspected the supervisor, since it had been seen waiting. But the children were waiting in ordinary
faults. A poller that was preempted went back to the process that it had served last, and four threads that always
miss never let it look anywhere else. With a look at all processes every eighth turn, 60 spawns took 1.5 to 1.9 s, where four runs of four had
not ended in 12 s (on a shared machine). Our first test for it passed without the fix: its threads hit the cache a quarter of the time, which
left gaps enough.

**A private mapping of a memfd took 20 ms a page.** A read of shared memory waits up to that long for private memory to give way. This
reader was the pager, filling a private page, so it waited for itself. Its reads no longer wait, and 64 MiB takes 3.3 to 4.4 s on
one shared CPU, where 20 s had got through less than a third.

## A second attack

A model that had written none of this then read it in order to break it. Six jobs stored, forked, moved, locked and protected memory from four threads
for 40 s each, with caches of 16 to 200 MiB, and saw no wrong byte. The defects were where the kernel does something that no call of ours shows.

**Futex words.** When a `futex` call must store to its word, the kernel takes the fault without leave to wait, and a userfaultfd then gives `EFAULT`.
An older test of priority inheritance had passed, and so did 297 million rounds of a contended mutex, because glibc touches the word just before the
call. A bare call on an evicted word failed at once. The filter cannot see a result, so retrying after `EFAULT` would cost the same stops as pinning, and would be wrong for
a call that has already queued or woken somebody. So those seven commands are trapped, and their word is pinned until they return. On a shared machine such a
call then took 32 to 40 µs, and had taken 0.5. A plain `FUTEX_WAKE` took 328 to 595 ns, against 298 to 365.

**A core file that could not be stopped.** The kernel drops a `SIGKILL` for a process that we hold at its exit. With 500 GiB mapped, its parent still waited after 25 s, where on Linux it
waited 0.1. The supervisor already sees that call, and now ends the file.

**A shim that waits for itself.** Its pager reads its own `/dev/shm`, and a request that a dead server has taken is waited for unkillably. A watchdog aborts
the mount, but the monitor's sweep killed the watchdog too if that had not run within 250 ms. With the watchdog held for 1.5 s, the second of two jobs could never be ended.

**`execve` and `/proc/PID/stat`.** The file client reads that file to learn a program's CPU. Linux long closed files under the lock that this read takes, so two FUSE threads could
both wait for a program that waited for them. Our kernel does not, so we made the read wait by `LD_PRELOAD`. A program that ran another with 100 files open then often hung `/rack`. Now only
one thread asks at a time, and 40 runs of 40 ended.

## Pinned writes

`process_vm_writev` pins its targets and then writes behind the page tables. Eviction spared such pages by moving them out with `UFFDIO_MOVE`,
which refuses a pinned page. But nothing can be moved out of a read-only mapping, and there we assumed that nothing is pinned. Another thread's
`mprotect` in the middle of the call makes that false, and so does a protection key. A test of the first lost a write within a second, three times of three.

| Option | Verdict |
|---|---|
| Ask the kernel whether a page is pinned | Only a move tells, and the agent cannot make the mapping writable without the program seeing it |
| Keep every page that cannot be moved, while such a call runs | The call itself needs room. With a cache full of read-only pages it would wait for ever |
| Pin the same addresses in every process | Needs no pid, but costs a barrier for each process, and counts each pin as memory |
| **Pin the call's targets in the cache** | Chosen. It asks nothing of the kernel, and the cache's simulator already covers pins |

We must then know exactly what the kernel pins. So even a short call runs from our copy of its vectors, our pins follow an `mremap`, and a light
target is not adopted until the piece ends.

That left `vmsplice` as the only reason to evict by moves. We had assumed that a move refuses a page that a pipe holds. It does not: the pipe has a reference and no pin,
and a store after the eviction did not show in the pipe either way. So eviction by moves is gone.

## Segments as one mapping

An attachment was two mappings: the kernel's first page, which kept `shm_nattch` right, and our file for the rest. Every call that could see the seam
had to hide it, and the fuzzer kept finding one that did not. `shmdt` took pieces of the wrong attachment, since `/proc` does not say which is whose.
It also took two steps, between which the first page kept a stack from growing.

| Option | Verdict |
|---|---|
| Keep the seam, and record whose each piece is | Still has to guess whether the two would be one mapping on Linux, which decides what `shmdt` takes |
| Have the shim attach the segment for each process | No trace in the process, but every fork and exit must be followed in time, and a job could use up the shim's mappings |
| **Map the whole file, and keep the kernel's page out of the way** | Chosen. `mremap` and `remap_file_pages` need no help, and the kernel still counts through forks and exits |

## Stacks that merge

`RLIMIT_STACK` applies to each mapping, so whether two `MAP_GROWSDOWN` mappings have merged decides how far they grow. We added `MAP_NORESERVE` to all, which
merged some that Linux keeps apart. With that fixed, one job of 320 still differed, the other way. A racing thread had touched a new stack before we registered it. That gave it
an `anon_vma` of its own, and so it could never merge. Stacks are now prepared elsewhere and moved into place, as files' mappings are.

## Two more ways to wait

**At `vm.max_map_count`** nearly every call read all 65,530 lines of `maps`, and a failed `mlock` all of `smaps`. `PROCMAP_QUERY` now asks for only the range in question, and
`msync(MS_INVALIDATE)` tells whether a mapping is locked. A fuzzer round that had taken nearly 9 minutes on a busy machine took 7 s on another.

**A core file could deadlock its job.** The tracer read 256 KiB at a time, and such a read waits for room. But nothing leaves a range that another process's
call is changing until the tracer has seen that call end. Our first test passed, because the corpse's own pages kept making room. With a third thread locking what
was left, it hung twice of twice. While any such call is under way the tracer now reads two pages at a time, which never wait. This may be the one hang of a core file's test that we
had not explained, but we cannot show it.

## A thousand processes

With a cache of 16 MiB and one CPU, forking 1,000 children and letting them exit took 87 s on an otherwise idle machine. The profile showed surveys of the cache, so we first made each last
longer. That was not the cause. Every process pins a few pages for its command line, and together those exceeded the cache, which exposed two faults:

| Change | Whole run | Longest fault |
|---|---|---|
| None | 86.5 s | 6.8 s |
| Longer surveys, and an exit no longer forgets how much is immovable. Before, everybody had to lose every page before that was counted again | 61.4 s | 2.0 s |
| Surveys also leave out pinned pages. Those only grow staler, so they set a threshold that no victim reached, and each batch took two more surveys | 13.1 and 13.9 s | 0.6 s |
| The same without longer surveys, which is what we kept | 15.0 and 14.9 s | 1.0 s |

The first two rows are single runs, the second under a profiler. What is left is 1.3 GB of write-backs, as each child stores its own copy of the pages that it inherited.

## A hole that filled again

One job in 860 found a page's old contents after `MADV_REMOVE`, and six replays were right. For a hole, FUSE writes the range back, sends `FALLOCATE`, and only then drops its pages.
A thread that stores to one in between makes it dirty again, and any write-back then brings all of the old page. A test that starts write-backs itself failed at once, for a memfd and in `/rack`.
The cache's simulator had missed it because its threads made no store to a page that a call was changing.

| Option | Verdict |
|---|---|
| Ignore write-backs of a page until the kernel has read it again | A page at the hole's edge is never read again |
| Zero, have the kernel drop the range, and zero again | A page can come back and be read between the steps |
| **Zero the hole's bytes in every write-back, until the kernel has dropped the range** | Chosen. It costs each punch one invalidation |

Truncation needs none of this, as the kernel holds write-backs back during it.

## A flag that was there for a moment

`O_DIRECT` was taken from a file as its `open` returned, so another thread that guessed the descriptor could make a direct read. And `F_SETFL` was left to the kernel
if the descriptor was a pipe's, which `dup2` could make untrue. Both tests failed within a second. The flag is now taken from the call's registers, and a pipe's is set on our own copy of
the descriptor. The flags of `openat2` are in memory. A copy on the thread's stack could overrun a goroutine's, and refusing the whole call would cost more programs, so only the flag is refused.

## Shared futexes

The kernel knows a shared futex by its page's file. If the page is dropped between finding it and reading that, the call gives `EFAULT`, and the C library aborts or loses a wake-up.
Linux's own reclaim spares a page that somebody holds, but FUSE's invalidation does not. Four threads on a read-only mapping, whose file kept growing, met this after 3, 6 and 6 s.

| Option | Verdict |
|---|---|
| Unmap first, and then drop only what nobody holds | No call unmaps a file's pages from every process without dropping them |
| Wait between a page's write-back and its drop | An argument from timing, as the thread may be preempted for any time |
| A tracepoint on the call's exit, which stops the thread only for `EFAULT` | Not built. It needs `perf_event_open`, which some hosts forbid, and slows every call on the machine |
| **Trap calls on shared words, and repeat one that gives `EFAULT`** | Chosen |

Such a call now takes 20 to 22 µs, where it took 0.4 to 0.5. Handing a semaphore from one process to another takes 19 to 25, where it took 3.2 to 4.6 (three runs each, on a busy
machine). Private futexes, which threads use, are not trapped. The traps alone make the race too rare for the test, so we checked the repeats by themselves: with another thread protecting
and unprotecting the page, 37 to 39% of calls had failed, and now none of 17,247 did.

A bad address gives the same error, so it is believed after 16 repeats. The kernel's own wake-up at a thread's death is no call. Pinning its page would not hold against
a resize or another job's eviction. So a wait for a robust mutex or for a thread's id is restarted every second. Other waits are not, since a restart undoes a requeue.

## A write that a store beside it undid

The test of direct writes beside stores failed once, and then in 2 runs of 24, only in `/rack`. We first searched the repair of stale pages, in vain. With `O_DIRECT` gone, a descriptor
that is only for writing still goes round the cache there. We put such a write's bytes in the page's twin, though the kernel's page never got them. If the page came back during the
write and was stored to, its old bytes then differed from the twin, and were committed as a change. A twin now follows only what the kernel's page gets. With the write's source in that
same page, the old code lost a write within 0.3 s, six times of six.

## Tests that the old build must fail

We ran each test of [the old defects](../docs/internals/checking-promises.md#defects-that-must-not-come-back) against `2a0fa89`, on a busy machine with Linux 7.3. Both tests of starvation passed there, as did the
programs that had first shown it, in 3 to 19 s. Four threads no longer kept a fault waiting at all times. With 32, one run of four still ended. With 64, none of four did in 90 s, and today's
pager took 5 to 11. The tests with four threads remain beside these.

One doubt about that pager was never settled, and its code is gone. One run of SQLite at 25%, of the 54 beside swap, was stopped at 120 s, where its fellows took 32 and 37. We cannot rule out a hang. With its seed, 43 more runs
on quiet machines took 21 to 40 s. One on a machine whose host took 11 to 18% of its CPU time, paused briefly by a debugger, used CPU in the same way and ended right after 131 s.

## The last long runs

All were on Linux 7.3 and a busy machine, each with a new seed. None was repeated or left out.

| Build | Differential fuzzer | LTP, from its repository at `695827725` |
|---|---|---|
| `1fc9da5` | A million operations, no difference | 473 of 473, with `O_DIRECT` taken away earlier |
| `ba87393` | The same, and 300,000 more with files in `/rack` | 473 of 473 |
| `31f0023` | A million, with files in `/rack` in every other round | 473 of 473 |
| `0c564e5` | The same | Not run |

Neither found the write that a store undid. The fuzzer's other thread races with layout calls, and not with writes to files.

## The tracer's parts

`Tracer` was one `impl` over fifteen files, any of which could change any field. The table of threads is now a type, and so is each thing that keeps other state. What keeps none became
functions that are given what they need, and `Trap` lends those parts for one call.

We tried `procfs-core` for the files in `/proc`. Each figure is the best of 30 batches, in µs for opening, reading and parsing:

| File | By hand | Library |
|---|---|---|
| `statm` | 6.1 | 6.1 |
| `stat` | 8.4 | 8.9 |
| `status` | 13.1 | 24.7 |
| `limits` | 10.4 | 16.3 |
| `smaps` | 136 | 215 |

For the first two it made the code two lines longer, and any of 52 fields that it could not parse would make a thread look dead. Its table of segments holds a user's id in 16 bits. So the parsing stays ours.
Constants come from `libc` and `linux-raw-sys`, which we had already. Flags that come from registers stay plain numbers, as the filter tests them so and unknown bits must reach the kernel.
