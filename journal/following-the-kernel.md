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

Somebody who had written none of this then read it in order to break it. Six jobs stored, forked, moved, locked and protected memory from four threads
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
