# A checkpoint paged small processes, for good

**Found by.** Independent tests of checkpoints, by a model.

**How it showed.** Scripts that completed by themselves died after a checkpoint: one with `ulimit -u 100` and 81 processes, and one with `ulimit -s unlimited` and a later `ulimit -v 1000000`.
A job with a tight `ulimit -v` or `-d` got no checkpoint. Once, on a crowded host, a checkpoint ended 400 `sleep`s for the memory that they made their node hold.

**Cause.** Saving a job handed every process to the pager. Each then had an agent and a fully grown stack, and [each of its forks needed an agent too](forks-at-a-hard-limit.md).
The 400 agents are the likely cause of the last case, but that was never repeated.

**Fix.** A light process is described as it is. It maps a workspace of 4 MiB for the moment, its written pages are copied into the checkpoint file, and it is rebuilt as a light process.
Pages that it has only read are left out, or a rebuild would give it memory that it never had. `supervisor/src/paging_scope.rs` has the few that are still paged:

| Order | Pages |
|---|---|
| A checkpoint, a move, or a suspension that leaves the node | The largest light processes of over 1 MiB, while more than 256 MiB would have to be copied. The copy is made while the job is frozen. One whose limits forbid an agent is copied all the same |
| A suspension in place | Those of over 1 MiB, as the node wants their memory back |
| `inspect --flush`, a core file, and any order while the rack's version is 14 | All |

The two sizes are estimates, and were not tuned.

**What failed first.** To find a mapping's open file we map each candidate beside it, and only an agent could be lent another process's. So the first version paged a process that had mapped a file that another had open, which seemed rare.
But the loader of every new program has the C library open for a moment, and one checkpoint of a shell loop paged 20 processes. A light process is now lent the file itself.
Closing that would drop its `fcntl` locks, so one that has any, or has no free descriptor, is still paged in that case.

**Found afterwards.** A rebuild wrote the saved pages before it restored `PR_SET_THP_DISABLE`. Where huge pages are allowed, each scattered page then brought 2 MiB, and a job that held a few MiB outgrew its `--mem` as it arrived. Its move was refused, or it was killed just after.
A light process now has no huge pages until its pages are written: `a_small_process_with_scattered_pages_gets_no_huge_ones_when_it_is_rebuilt`. One that had some gets them back only from khugepaged.

**Test.** `small_processes_stay_without_agents_however_their_job_is_saved`, `a_suspension_in_place_leaves_small_processes_without_agents`, `a_small_process_is_saved_though_its_limits_leave_no_room_for_an_agent`,
`a_script_can_fork_within_its_limit_on_processes_after_a_checkpoint_or_a_move` and `a_script_with_an_unlimited_stack_can_limit_its_addresses_after_a_checkpoint_or_a_move`. All fail on 396d2f9b.
The promises in `rebuilding.rs` now run twice, once with their programs paged.

**Cost.** Every checkpoint writes all the light processes' pages to the storage nodes, changed or not, and forked light relatives each have their own copy after a move. Neither was timed.
One lasting cost of a standby checkpoint remains: the filter that stops each `open` for reading, in case it gives a FIFO.

**A later find.** On a crowded host, a process with `ulimit -n 2` was once refused a checkpoint. Most likely a new `sleep` beside it had the C library open in its loader, and the process had no descriptor under which to be lent that file.
That refusal is now tried again for a second, like others that pass (`a_process_with_no_spare_descriptor_is_saved_though_another_has_its_program_open_for_a_moment`).
