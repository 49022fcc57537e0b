# One job's log filled the rack, and nobody could delete it

**Found by.** Using a rack as a new operator would.

**How it showed.** `submit -- yes` filled a small rack. With every file deleted and the rack restarted, nobody could write.

**Cause.** A log had no bound, lay in a folder that no mount or command showed, and was removed only 20,000 jobs later.

**Fix.** A log has a bound, `log_limit`. `logs --usage` shows whose logs take the room, and `logs --remove` deletes them. Both ask a storage node, and need no room and no compute node.

| At the bound | |
|---|---|
| End the job, and say why | Chosen. Its output is a result, and a job that has lost some must not pass for a success |
| Go on, and drop the rest or the middle | `wait` would succeed on a job whose output is cut, and a job that prints in a loop would hold its CPUs for ever |
| Make the job's writes fail | Scripts ignore that |

| Default bound | |
|---|---|
| A fixed size | Any that is generous on a real rack fills a small one |
| A share of the room that is free | The same job would pass on one day and fail on the next |
| A tenth of the rack's whole room, and 10G at most | Chosen. Pid 1 asks for the rack's size only once a log passes 1M, so other jobs pay nothing |

One user's many logs can still fill a rack, as their files can. The operator can now find and remove them.

**Tests.** `a_job_whose_log_reaches_the_bound_is_ended_and_told_why`, `the_operator_finds_whose_logs_fill_the_rack_and_removes_them`.
