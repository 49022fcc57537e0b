# A requeued job's first log expired while the job ran

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** With a short `keep_logs_days`, `logs` of a running job lacked its first attempt, and exited 0.

**Cause.** Each attempt's log expired with that attempt's record.

**Fix.** Only the record of a job's last attempt says that it has logs, and all of them expire with it.

**Test.** `the_logs_of_a_requeued_job_expire_only_after_its_last_attempt`, which failed before.

**Cost.** An attempt that the earlier release has archived still loses its log by its own age.
