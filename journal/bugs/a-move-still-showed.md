# A moved job lost a lock, a sender's name, a report of its child, or its container image

**Found by.** Going through what the manual still admitted after [the first round](a-move-showed.md), all of `semantics` under moves, and a review that changed the world around suspended jobs.

| How it showed | Cause | Fix |
|---|---|---|
| A job that read a FIFO of the system image kept its checkpoint | Opens for reading were not trapped, and no file system of ours sees those | They are trapped from the job's first checkpoint on |
| A `flock` that was taken after a move ended with its descriptor, though a mapping should have kept it | Each mapping was rebuilt through an open file of its own | We find out which open file a mapping has |
| `recvfrom` named no sender | The connection was rebuilt as a nameless pair | Its ends get their addresses back, so `getsockname` and `getpeername` need no trap either |
| `/proc` counted the times of threads, zombies and ended children from the move | Only a live process's `stat` had offsets | Each rebuilt thread's and zombie's is covered too |
| `waitpid` with `WCONTINUED` never returned | The report was not saved | The parent is asked with `WNOWAIT`, and the rebuilt child stops and continues itself |
| A job went on in another container image, with no error | Pid 1 looked the image up by its path, and the user had turned a link | The manifest has the image's inode number |
| A suspended job never resumed once a snapshot was deleted | It had one of the snapshot's files open | Such a job is suspended in place |
| No node could rebuild a listener whose path had `..` | We walked the path name by name, and refused to go up | The kernel resolves it, within the job's root |
| `PR_SET_KEEPCAPS`, `SO_ZEROCOPY` and `TCP_NOTSENT_LOWAT` were forgotten | They were on no list | They are saved |
| So were `F_SETOWN`, `SO_BINDTODEVICE` and a TCP `shutdown` for reading | The same | They are refused |

## Seeing a FIFO

| Option | |
|---|---|
| Trap every open, from the job's start | `sbatch` requeues by default, so every short job would pay |
| **Add a filter at the first checkpoint** | Chosen. An `open` and `close` then take 42 to 49 µs, and 3 before, on a busy host and with a build at opt-level 1. Compiling a C file of 0.3 s or 1 s changed by less than that host's noise, which was up to twofold |
| fanotify's permission events, with a mark to ignore each ordinary file | It would cost nearly nothing. But the kernel opens the file for the listener, which wakes a FIFO's writer, and refuses the job its file where root may not open it, as on NFS. Not built |
| fanotify's plain events | The void would come after the read |
| An overlay over the image, whose FIFOs are not the host's | Too large a change for every job |

## Finding a mapping's open file

We had written that nothing shows it. But the kernel joins two neighbouring mappings only if they have the same open file. So the agent maps one page of the mapping again with `mremap`, and maps the next page behind it through each candidate.

The first version missed private mappings in a forked child, since the kernel joins nothing to a mapping that has inherited written pages. Moving all pages out of the copy with `MREMAP_DONTUNMAP` ends that link.
A mapping that is locked, or has no unwritten page, cannot be copied harmlessly. It gets its neighbour's answer, as a library's data does, and with no neighbour the job is refused.

A write lease would prove only that there is no other open file, and the pager has its own. Noting the file at `mmap` would take a trap that read-only mappings are spared.

## Naming a connection's ends

Correcting `recvfrom` and `recvmsg` would have meant a stop in each. An end of a `socketpair` can be bound, and its address is only the text that it was given. So a thread whose root is an empty tmpfs binds it.
An abstract name has no file system to hide in, so that end is accepted from a listener which has the name for a moment.

A move of 500 threads took 1.17 to 1.28 s with the new mounts over their `stat`, and 0.84 to 1.41 s before, on two CPUs of a busy host.

## The long runs

The differential fuzzer gave plain Linux's results under moves, for 100,000 operations before these fixes and 100,000 after, with a new seed each.
On a host with three times more work than CPUs, three of the 172 tests in `semantics::moved` still failed:

- `a_small_process_that_has_all_the_mappings_it_may_goes_on` ran out of time. With 65,000 mappings a move took 10 s there, and the test lets the job run for 60 ms between two. Left alone, it ended rightly within 2 s.
- `children_read_all_they_inherit_while_their_parents_threads_keep_storing_to_it` met its own alarm, after 31 moves. It had passed in the run before.
- `ignored_signals_cost_no_count_of_bytes_when_a_waiting_write_is_reset` got the error without the count, after a declined move. Either the pause outlasted the peer's delay before the `write` began, or it met the known race of a reset with a write that we carry on. We do not know which.

## A deadline that could not be found

`checkpoints_leave_nothing_behind_in_a_shim_or_its_job` failed in 3 of 13 runs on a crowded host, as its job's timer was not found in `/proc/timer_list`.
Another thread's timer that was missed between two naps, and then ended, stayed a rival for the rest of the search. Such a timer is now forgotten after three naps.

That is not the whole cause. Beside 1,500 threads that keep waking on the same two CPUs, a job with four sleepers was refused 8 times of 8 before, and 5 of 8 after. With fewer wake-ups it was 4 of 5, and 1 of 3.
We suspect that the thread then gets no CPU within the 250 ms that it has to fall asleep.

## What remains

A suspended job whose program is overwritten in place ends, as a running one does when another machine overwrites it. `ETXTBSY` would need a question to the storage nodes at each open for writing.

**Tests.** `only_a_peer_outside_the_job_voids_its_checkpoint`, `a_mapping_keeps_the_open_file_that_it_was_made_through_over_a_move`, `a_local_connection_names_its_sender_after_a_move`, `no_clock_goes_back_at_a_move`,
`a_zombie_keeps_its_cpu_time_over_a_move`, `a_move_keeps_parents_groups_sessions_orphans_and_zombies`, `a_resumed_job_keeps_its_image_though_another_has_taken_that_name`,
`a_suspended_job_outlives_a_snapshot_whose_file_it_has_open`, `a_move_keeps_what_pipes_and_local_sockets_hold`, `what_cannot_be_rebuilt_is_refused_by_name_and_the_job_runs_on`. The two socket options have none.
