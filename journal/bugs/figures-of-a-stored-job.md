# A resumed job was told of time that it did not have, and a suspended one had no figures

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** A job ended as `TIMEOUT` while `squeue` gave it 26 s more. A job that was cancelled while suspended had no CPU time.

**Cause.** Only the checkpoint had the job's figures.

**Fix.** The node sends them to the manager before the job leaves it, and before a job goes on from a checkpoint.

**Test.** `a_job_that_is_cancelled_while_suspended_keeps_its_figures_and_one_that_cannot_start_refuses`, and `a_resumed_attempt_has_used_the_time_up_to_its_checkpoint`. The first failed before.

**Cost.** One more commit for each suspension and resume.
