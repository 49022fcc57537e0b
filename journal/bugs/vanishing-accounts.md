# Records and logs vanished after 20,000 jobs

**Found by.** Using a rack as a new operator would.

**How it showed.** After 20,000 later jobs, which is three days at the reference load, a job was missing from `sacct -S`, which still exited 0. Its saved output was deleted.
Another user's cancelled arrays were enough. A requeued job's earlier attempts were never recorded at all.

**Cause.** The only record of a job was in the managers' state, which is bounded by a count. Compute nodes removed the logs of the jobs that the managers had forgotten.

**Fix.** [An archive on the storage nodes](../an-archive-of-jobs.md), in which records and logs stay for a time that the operator sets.

**Tests.** `a_job_that_the_managers_have_forgotten_keeps_its_record_and_log_for_its_owner_alone`, `each_job_is_in_the_accounts_once_though_leaders_and_storage_nodes_fail`,
`logs_and_then_records_expire_at_the_operators_times_and_a_query_says_so`, `records_that_are_appended_twice_and_merged_under_a_reader_are_each_found_once`, and the manager's `tests/archiving.rs`.
