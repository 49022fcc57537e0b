# A sparse job was killed for zeros that we had guessed

**How it showed.** A job touched one page in each 2 MiB of 64 GiB, which takes 256 MiB on Linux. With `--mem 1G` it was killed for holding over 1.1G. With `--cache 200M` it ran.

**Found by** a tester of the core, on a running rack.

**Cause.** Its first touches brought in whole regions of zeros, until they filled a cache as large as its `--mem`. Page tables and our records came on top, and the node's bound has only a little for those.
Guesses were dropped once the job seemed past its reservation, but no fault waited for that.

**Fix.** What tables and records take beyond 16 MiB and 1/128 of the reservation is taken from the reservation, and the cache gets no more than is left (`Budget::left_by_tables`). So faults wait for that room as for any other.
Another tester showed that this was half of it: on a busy host a job of only 1,000 such pages was still killed, as its faults guessed faster than guesses were dropped. Past the reservation a fault now guesses no new page.
That alone left 3 of 10 killed, since a cache may be twice the reservation. So the part beyond is now only for relatives' copies, and faults wait for room.

**Test.** `a_sparse_job_is_not_killed_for_the_zeros_that_were_guessed_for_it`.

**Cost.** A sparse or much forked job whose cache is near its `--mem` pages a little sooner.

**After a fork.** A sparse job that forked was still killed. Pages that relatives share are charged by their frame, and a frame had no record of being a guess, so the job
lost the benefit of the doubt, and those pages were never examined. Now a shared frame counts as a guess until a sharer has stored it, and a job past its reservation has such pages evicted from
every sharer, which drops the zeros (`a_sparse_job_that_forks_is_not_killed_for_the_zeros_that_were_guessed_for_it`). A forked job that really has outgrown its reservation is killed that much later.
