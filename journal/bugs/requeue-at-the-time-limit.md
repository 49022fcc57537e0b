# A requeue at the time limit was refused

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A script with `trap 'scontrol requeue $SLURM_JOB_ID' TERM` ended as `TIMEOUT`, where Slurm runs it again. And `scontrol requeue` of an array stopped at its first task that had ended.

**Cause.** The node tells the managers of the limit as it sends the signal. After that report the job was no longer running, so the answer depended on which came first.

**Fix.** A job that is being ended for its time can be requeued, unless somebody has cancelled it. All of an array's tasks are tried.

**Test.** `a_job_can_be_requeued_while_it_is_ended_for_its_time_limit`.

**Cost.** None.
