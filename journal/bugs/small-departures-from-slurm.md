# Small departures from Slurm

**Found by.** A tester of the clients, on a running rack.

| How it showed | Fix |
|---|---|
| Open MPI could not start in any batch job | `SLURM_TASKS_PER_NODE` is set outside steps too |
| A step's other nodes lacked `SPLITKERNEL_ARRAY_TASK_ID` | The array's variables go along with Slurm's |
| `--export` split a value at a comma within quotes | It does not |
| `srun --pty -n 2` ran one task and succeeded. Inside a job it also dropped `-w`, `-t` and `-o` | Those are refused. A plain shell may still ask for several tasks, since the others would end at once |
| `scancel $(squeue -t PD -o %A)` left all of an array's waiting tasks but one | For a line of several tasks, `%A` is the array's id |
| `run --pty yes` never ended after its reader had left | Its terminal hangs up |

**Tests.** `tasks_on_every_node_know_their_layout_their_index_and_what_was_exported`, `a_step_with_a_terminal_is_refused_if_some_of_it_would_not_be_done`, `a_terminal_hangs_up_when_its_reader_has_left`, `the_raw_id_of_a_line_of_waiting_tasks_stands_for_them_all`.

**Cost.** `srun --pty -n 4 python` is refused, where Slurm runs it.

**Still open.** An array's first task has the array's id, so its `scancel $SLURM_JOB_ID` cancels them all (`an_arrays_first_task_that_cancels_itself_leaves_the_others`).
`scancel` cannot cure that: the same task's `scancel $SLURM_ARRAY_JOB_ID` has the same words, and must. The cure is to give the id to the last task, as Slurm does.
The queue, its dependencies and its listings all find an array by its first job, and we have not tried to change that.
