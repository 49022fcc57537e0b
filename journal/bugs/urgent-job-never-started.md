# An urgent job never started, or kept others suspended for nothing

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** A worker made way while its driver, which held a lock, refused: all three then waited for ever. A job that refused once, since a step was just ending, was never asked again. A job that waited for the writer of its `-i` FIFO never answered.

**Cause.** The urgent job's claim came before resuming even when no plan could free enough. A refusal stood for good. Nothing answered orders before a job had started.

**Fix.** Suspended jobs may resume in what is kept for an urgent job that has no plan. A refusal lapses after 2 s, and after twice as long each time. A job that has been starting for 5 s refuses.

**Test.** `a_job_resumes_if_it_has_made_way_in_vain_and_one_that_has_refused_is_asked_again`, and `a_job_that_is_cancelled_while_suspended_keeps_its_figures_and_one_that_cannot_start_refuses`. Neither case was run on the old code.

**Cost.** While one job keeps refusing, those beside it are paused for a moment at each new try, in the end every eight minutes.
