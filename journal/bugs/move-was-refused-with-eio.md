# A move was refused with `EIO` in place of its reason

**Found by.** CI.

**How it showed.** `a_job_never_goes_on_in_an_overwritten_program_but_may_read_one` failed once, and in 2 of 48 runs on crowded CPUs. The move was rightly refused, but with "Input/output error".

**Cause.** By reading: the overwrite's truncation reached the kernel between listing the program's written pages and reading them. The check for overwritten programs came only after that.

**Fix.** A move also makes that check before it saves anything. An overwrite during the save can still give `EIO`, and the job runs on.

**Test.** That test.

**Cost.** One more question to the storage nodes for each program of a job that moves.
