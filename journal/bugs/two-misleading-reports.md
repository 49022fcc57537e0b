# Two reports on a running job misled

**Found by.** A model, in the role of a new user.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job with one thread, which paged for 79% of its time, was told only to raise `-c` | The pager works on the job's CPUs, so the job had also waited for one for 21% | That advice is left out if paging took longer | `a_job_that_mostly_pages_is_not_told_to_ask_for_more_cpus` |
| `scontrol show job` gave `EndTime=Unknown`, though `squeue` gave the time limit's end | It writes its values as `sacct` does, which shows only real ends | It shows the deadline, as Slurm's does | `the_queue_the_accounts_and_the_nodes_print_in_slurms_formats` |
