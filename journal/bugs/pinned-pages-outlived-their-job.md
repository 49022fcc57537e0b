# The pinned pages of a dead job took another job's room

**Found by.** An independent test, by a model.

**How it showed.** A compute node died while a large job was being moved or suspended. The job was requeued, the next one started, and that was killed for lack of room within its `--mem`.

**Cause.** A move pins the job's pages, so that no full node drops them. They stayed pinned while the job waited in the queue, though its reservation had gone to the next job and no attempt could use them.

**Fix.** The view lists the checkpoints whose job has lost its node, and memory nodes drop their pinned pages. The standby checkpoint stays, and a full node may drop that as before.

**Test.** `pinned_pages_are_given_up_with_the_reservation_of_a_job_that_has_lost_its_node` and `a_requeued_job_keeps_its_checkpoint_but_not_the_pages_that_a_move_had_pinned`.

**Cost.** One more key in the view for each such job.
