# A child of a job that had not begun could stop every manager

**Found by.** The test suite.

**How it showed.** Only in a test that applies random commands to the managers' state, which panicked. We know no way for a sound compute node to send those commands, but the panic would have come again at every replay.

**Cause.** A job that has not begun goes back to the queue when its node fails, with no regard for children. A step of its then gave its memory back to an attempt that was gone.

**Fix.** The state refuses any command from an attempt that has not begun.

**Tests.** `a_job_that_has_not_begun_can_ask_for_nothing`, `no_series_of_commands_starts_a_job_out_of_turn_or_strands_one`.

**Cost.** None.
