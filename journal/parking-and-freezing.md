# Parking threads, and freezing a job

**The problem.** Five parts of the supervisor kept a thread in its stop, each with a list of its own: layout calls, remote writes, seals, kills and file calls. Each had its own loop to let threads go,
and had to be told of every death. Moving a job needs a sixth, which holds all threads and must know where each one is.

## One table

`tracer/tracees/parking.rs` has each parked thread's stop and one *reason*. The tracer asks the part that owns a reason whether it still holds, and handles the same stop afresh when it does not.
Any new stop or death unparks a thread, in one place. Threads leave a reason in the order in which they came.

| Option | Verdict |
|---|---|
| Several reasons for a thread, with a count | Not needed. A thread that is handled afresh meets its next obstacle by itself |
| Each part wakes its own threads | That is what we had. A part that forgets one hangs the job |
| **The tracer asks after each stop whether any reason is over** | Chosen. It costs nothing while nobody is parked, and otherwise a look for each reason in use |

New threads that await their parents, and crashed ones that await a core file, are not in it. The first have no task yet, and the second are never handled afresh.

## Freezing

Every thread is asked to pause, and is parked when it does (`tracer/freeze.rs`). The kernel pauses a thread only on its way back to its own code, so layout calls and writes to files have ended by then.

| Option | Verdict |
|---|---|
| `SIGSTOP` | Parents see it, and a `SIGCONT` at the thaw would wake processes that the job has stopped |
| The cgroup freezer | Not every node gives jobs cgroups, and a thread must be in a tracer's stop to be described |
| Walking the tree from parents to children | The order matters only for `vfork`, and a new thread begins with a pause anyway |
| **Asking all at once, but letting a `vfork` child run until it frees its parent** | Chosen |

Whoever asks holds a claim, and the job thaws when that is dropped. So giving up after 2 s is no separate path, and no message can be lost that would leave a job frozen.
Signals that were on their way are delivered before the freeze is complete. Later ones wait for the thaw, but for `SIGKILL`.
At first the scan went on adopting a frozen job's processes, and a test saw a borrowed thread run. Now only a flush does that.

**Not done.** Load control can keep a thread in a fault inside a call for longer than 2 s, and the freeze is then given up. A thread may be parked between two calls that we make for it, which a description of the job must allow for.

**Tests.** `freezing.rs`, and `semantics::frozen`, which runs the promises of `workloads/semantics` while their job is frozen for 5 ms in every 20.
Of 180, six failed in the first run, and are now run only without freezes:

- In two the freeze shows, as a stop would on Linux. A `recvmsg` that gets credentials ends early, and a signal goes to another thread while the one that awaits it is out of its call.
- One waits for robust mutexes to be evicted, which [every resume](bugs/exit-stop-missed.md) fetches again.
- A seventh failed later for the same reason: it waits to see a futex word evicted, which its waiter reads again at every thaw. So did an eighth, which evicts robust mutexes and timed out on a busy host.
- Three ran out of time, with about twice as much work as the machine had CPUs. Two of them were run again and watched, and made steady progress. One of those ran at a third of its speed without freezes.

## Two promises that stay out of those runs

`children_read_all_they_inherit_while_their_parent_always_has_a_fault_waiting` and `reading_about_the_machine_loses_nothing_while_the_buffer_is_evicted` were put back, came near their time limits, and were taken out again.
We suspected that load control held their threads back. These runs, in seconds, had two CPUs each on a host with four to five times more work than CPUs:

| | No freezes | Freezes | Freezes, and no load control | Moves |
|---|---|---|---|---|
| The children | 15 | 16, 27, 28, 28, 43 | 15, 17, 19, 20, 23 | 50 |
| The reader | 17 | 37, 38, 39, 40 | 25, 27, 28, 29 | 29 |

So load control costs about a third, but it is not why they run out of time. With three more racks on their CPUs, and an unoptimised build that logged each quantum, the children took 54, 66 and 92 s with no freezes,
and had 0.4 s of quanta in all. The reader took 107 s, of which 20 were a quantum. Each fetches over a gigabyte, and the reader writes back 2.7 GB, so their time follows the CPU time that their rack gets.
We found no stall to mend. Only faster paging on crowded CPUs would let them back in.
