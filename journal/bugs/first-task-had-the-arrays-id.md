# An array's first task had the array's id

**Found by.** A trial of Slurm's commands. It was a known issue of `ee1418c`.

**How it showed.** The first task ran `scancel $SLURM_JOB_ID`, and every task was cancelled.

**Cause.** Tasks have consecutive ids, and the array had the first. An array's id stands for all its tasks.

| Option | |
|---|---|
| An id that no task has | No task could cancel the others by accident. But scripts find the last task by `$SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID`, and would silently skip their final step |
| Slurm's very numbers: the lowest id goes to the last task | The order of ids would no longer be the order of starts, of pages of jobs, or of `logs` |
| **The array has the highest id, which is its last task's** | Chosen |

The last task can still cancel them all by its own id, as under Slurm. A stored submission names its first job apart from its id, so arrays of an earlier release keep theirs.

**Tests.** `an_arrays_first_task_that_cancels_itself_leaves_the_others`, `only_an_arrays_last_task_has_the_arrays_id`.

**Cost.** A script that adds an index to the array's id must write `ID_INDEX`.
