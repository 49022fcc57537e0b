# A checkpoint killed a job of detached workers

**Found by.** An independent test of moves and suspensions, by a model.

**How it showed.** A small Python launcher detached 60 idle workers by forking twice. They peaked at 70M of `--mem=150M`, and one checkpoint, move or suspension ended the job as `OUT_OF_MEMORY`.

**Cause.** The pager knows that pages are shared only if it has seen the fork. The launcher's forks never crowded the light processes, but each child's did. So each child was adopted by itself, and the flush stored the launcher's pages sixty times.

**Fix.** When a process is adopted because its fork would crowd the others, so are the light processes of which it is a copy.

**Test.** `a_checkpoint_does_not_kill_a_job_of_detached_workers`.

**Cost.** Such a launcher's later forks go through the pager, which is slower. That was not timed.
