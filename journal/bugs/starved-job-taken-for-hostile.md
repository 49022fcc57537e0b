# A starved job was taken for a hostile one

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two users appended to one file, one of them from evicted memory. Other work kept that job's pager from its CPU, and the job was killed for keeping the file locked in page faults.

**Cause.** The [rule against stalls](a-stalled-listing-locked-a-folder.md) excused late memory nodes, but not a pager that could not run.

**Fix.** Each look reads how long the shim's threads and the agents have waited for a CPU (`bounds/starvation.rs`). If one waited for a quarter of the time, while the job and its shim together used under half of a CPU,
the look does not count. Towards the limit of 10 s for one fault it counts an eighth, since a job can have a second one starve it.

The pause between looks went by how long a look had lasted, so a busy host stretched it to 2 s and victims waited longer. It now goes by the look's CPU time.

**Tests.** `a_job_whose_pager_is_starved_by_other_work_is_not_killed_for_its_slow_faults`, and for the victim `a_job_that_stalls_in_a_listing_delays_another_user_by_under_three_seconds`.

**Cost.** A job that arranges to be starved can stall for 80 s at a time.
