# `aftercorr` did not wait without a partner

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** An array that was `aftercorr` a plain job ran at once, and also if that job went on to fail.

**Cause.** A task with no task of its index to follow was given nothing to wait for.

**Fix.** It waits for the success of the whole of the other job, as under Slurm.

**Test.** `a_task_with_no_partner_waits_for_the_whole_of_the_other_job`.

**Cost.** None.
