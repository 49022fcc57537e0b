# A suspended job stayed stopped, or suspended, for ever

**Found by** an independent test of suspending and moving, by a model, and one of the operator's tools.

**How it showed.** After `CONT`, `STOP`, `CONT` a job resumed stopped. A `-w` job that had been moved off a drained node never resumed. After `recover --accept-loss`, a job without a checkpoint kept its reservation.

**Cause.** The manager dropped a signal that it held already, went by `-w` alone, and did not hear that the storage nodes had dropped all checkpoints.

**Fix.** A repeated signal goes to the end, and real-time signals are counted. A job may resume on the node that it left. When the storage nodes begin a recovery epoch, the leader ends the stored jobs whose checkpoints are gone.

**Test.** `a_step_of_a_job_that_has_moved_runs_where_the_job_is_now`, which failed before, and `a_stored_job_gets_its_last_stop_or_continue_last_and_every_real_time_signal`.

**Cost.** A 61st signal for a stored job is refused.
