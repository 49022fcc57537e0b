# Commits waited behind a snapshot

**Found by.** One failure of `a_hundred_thousand_jobs_that_cannot_start_delay_no_job_no_report_of_a_death_and_no_restart`: 100 jobs took 971 ms at best of three beside the queue, and 214 ms alone. It has not recurred.

**What reading found.** The logs showed no election and no suspicion, and no pass meets the parked jobs. But the test's flood makes each replica write snapshots of tens of megabytes, and all three share a disk.
Each was synced in one piece, and the log's own thread waited for the blocks of the file that it had replaced.

**Fix.** Large files are synced 4M at a time, and another thread closes the replaced one.

**Figures.** A script replaced three files of 60M beside a loop of small synced writes. The longest of those took 64, 81 and 89 ms. With the files written and freed 1M at a time, it took 3.5, 4.8 and 7.7 ms.
The product's own sizes were not timed.

**Still in doubt.** That burst lasts 0.15 to 0.4 s here, and the failed test was slow for three seconds. So this explains it only if the disk was ten times slower just then, as it may be after the flood's writes.
Those are mostly one environment, which the log repeats for each of the 100,000 jobs. If the test fails again, have `Admit` name an environment that the state has already.

**Test.** None, since it is a matter of time.
