# A checkpoint or a move froze a job for as long as another machine was silent

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A login machine that had a file mapped was paused for 20 s. A job that wrote to that file was frozen throughout by a move, and so was its neighbour by a checkpoint. With the storage nodes frozen, [a move once kept a job from exiting](../standby-checkpoints.md).

**Cause.** The job was frozen first. Then its node waited, with no deadline, until every mapper of every written file had heard of the writes. The first description of a job also asks the storage nodes about its files while it is frozen.

**Fix.** A job's writes are saved once before it is first frozen, which also shows that the storage nodes answer. A neighbour's writes are only committed, and not announced. Each wait for other machines during the pause ends after 7 s, as a refusal.
A lost write of which the job has yet to hear now refuses the checkpoint too. It used to kill the job.

**Test.** `no_job_is_frozen_while_a_silent_login_machine_holds_up_its_own_or_a_neighbours_writes`, `a_job_runs_on_while_its_move_waits_for_silent_storage_nodes`. Both fail without the fix. In the two reproductions, the job now stands still for 0.1 and 0.2 s.

**Cost.** One more flush before the pause, which was not timed. If most storage nodes fall silent within the pause itself, the job still waits for them.
