# `scancel` killed jobs that it had not been asked to

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** `-q`, `-p`, `-t PENDING` and `--me -b -s` hit other jobs' tasks on their second nodes. `-A ''` cancelled every job without an account. `ID.0` in an array's last task killed that step of every task. `SLURM_CLUSTERS=other` was ignored. `squeue` cut a long id of task 12 down to that of task 1.

**Cause.** A step on another node is a job of its own to the manager, with its own state and default labels. The rest were loose matches.

**Fix.** Filters on state, QOS and partition never match a step. `scancel` spares an attached child that matches only by a default, or by being queued. A job without an account matches no account. Another cluster is refused, by `squeue`, `sacct` and `scontrol` too. No usual format cuts an id.

**Test.** `scancel_spares_the_jobs_that_it_does_not_name_and_their_steps` and `a_job_is_not_charged_for_an_outage_of_the_managers_and_no_long_id_is_cut_short`. Each failed before, at its first case.

**Cost.** A long id shifts the rest of its line.
