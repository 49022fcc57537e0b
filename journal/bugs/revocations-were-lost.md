# A revoked credential worked again after `recover`

**Found by.** An independent test of the guards between users, by a model.

**How it showed.** A credential was revoked while one manager was away, and the other two lost their disks. After `recover`, the user's job ran. A manager that was only restarting also answered that user's `status`.

**Cause.** Only the managers' log had the revocations, and a manager served users before it had applied its log.

**Fix.** The metadata service keeps a copy, which `credentials --revoke` waits for. Each manager compares with that copy at every new view, and the leader logs whatever its own log has lost. After a start or a census, a manager serves no user until it has compared. Storage nodes also get the copy from their own leader, in case they hear no manager.

**Test.** `a_revoked_user_gets_no_answer_from_managers_that_restart_or_have_lost_their_disks`, and the last line of `a_revoked_user_gets_in_neither_by_a_cancelled_job_nor_by_a_restart_nor_by_recover`. Both failed without the fix. No test cuts a storage node off from the managers.

**Cost.** While the storage nodes have no leader, a manager that restarts serves only the administrator and jobs, and so does a follower that sees it restart. `credentials --revoke` then takes effect but fails, and says to repeat it.
