# `afterok` was given up at an array's first failure

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** An array, a job with `afterok` on it, and a clean-up with `afterany` on that job. When one task failed, the clean-up ran while the other tasks still did.

**Cause.** The dependent was cancelled as soon as it could never start. Slurm judges `afterok` only once the whole array has ended, and pipelines rely on that order.

**Fix.** So do we.

**Test.** `a_job_that_needs_an_arrays_success_is_given_up_only_once_all_of_it_has_ended`.

**Cost.** `submit` accepts such a job while the array has tasks left, and it is cancelled later.
