# A checkpoint waited for every program that its job started meanwhile

**Found by.** CI, where `a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes` failed now and then. The output of the last such failure was not kept.

**How it showed.** After 30 s the checkpoint was refused: "its processes did not hold still to be paged". On a busy host we ran that test's job 16 times. One *second* checkpoint was refused in this way, though only one process was left to page, and another took 15 s, where most took 2.
The two peaks that the test compares were never 0.5% apart, and it allows 5%.

**Cause.** A flush waited for a scan that found no unpaged process. The job's shell starts `sleep 0.05` again and again, and a new process brings the next scan forward, but to no less than five times what the last one took.
With 200 processes that can be longer than `sleep` lives. So each scan found a new `sleep`, and none saw the one that had been paged.

We had [suspected this wait before](checkpoints-refused-on-busy-nodes.md#a-refusal-that-remains), and acquitted it, since our jobs could not keep it from ending. In those, paging one process delayed the start of the next until a scan was due.

**Fix.** The flush waits only for the processes that the job had when it began, through any `execve`. Later ones are paged once the job is frozen, as those always were that began between the flush and the freeze.

**Test.** `a_flush_does_not_wait_for_processes_that_began_after_it`, whose job always has new processes that wait in `vfork`. Without the fix it fails after 30 s. The test that failed in CI is unchanged.

**Cost.** `inspect --flush` leaves out small processes that begin while it runs.
