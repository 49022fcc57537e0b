# `sacct`, `sinfo`, `status` and `logs` gave wrong figures and states

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** 

| What was said | What was true |
|---|---|
| `CANCELLED` | The job had been requeued, and ran |
| 4 CPUs, and 1 of 3 nodes allocated | It held 12, on all three |
| 5 jobs run | One ran on two nodes, and three were suspended |
| It ran for 30 s | It ran for 3 s, and the managers were down |
| It ran for 1 s and 0 s in two periods | It ran for 10 s, and was suspended in the first |
| It died of signal 9 | It never had a process |
| An account has no job | One that named an unknown account was charged to it |
| `-S 12/01` in January lists nothing, and `--begin=01/01` starts at once | Slurm takes last year and next year |
| An empty log | The log of a `NODE_FAIL` job had been removed |

**Cause.** Records lacked these facts, and the commands guessed them from others.

**Fix.** A record now says whether the attempt began, whether it was requeued, and when it was suspended. It has the account that was charged. A report of an end carries its age.

**Test.** Those of `slurm/requeues.rs` and `a_job_is_counted_once_and_on_all_its_nodes`, which failed before, and `moments_read_as_under_slurm`.

**Cost.** Records are some bytes longer.

## What remains

A job whose node dies while the managers are down is charged until they are back. A compute node has no disk, so nothing records whether it died at the start of that outage or at its end, and the managers find the same in both cases.
Dating the end by their last entry would be as wrong in the other direction: it could come before the job's last output. `a_job_that_dies_while_the_managers_are_down_is_not_charged_until_they_are_back` is expected to fail.
