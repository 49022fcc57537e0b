# Job ids and epochs went back after `recover`

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After `recover --without` a manager, a new job was reported COMPLETED with an earlier job's output, and a memory node's crash was never repaired.

**Cause.** The override lost the end of the log, while nodes ran on with the ids, orders and epochs that it had given out.

**Fix.** Each command carries its leader's era. The first of a new era fences every node, also those that the log has forgotten, and makes job ids, epochs
and incarnations leap by a billion, or to the era's time in milliseconds, which also passes an earlier override that was lost.

**Test.** `job_ids_and_epochs_do_not_go_back_when_an_override_loses_the_end_of_the_log`, `no_number_goes_back_when_the_end_of_the_log_is_lost`.

**Why running jobs end.** Nobody can tell whether anything was lost. If it was, the lost part may have declared a job dead or cancelled, or moved its pages in a view that memory nodes still hold.

**Cost.** An override ends all running jobs, even if nothing was lost. Job ids have 13 digits afterwards.
