# A restarted manager locked users out

**Found by.** A review of [the fix for lost revocations](revocations-were-lost.md), by a model.

**How it showed.** The storage nodes had no leader, because two were down or their disks had no room at all. A manager restarted, and users' `squeue` and `scancel` got no answer.

**Cause.** A manager's log may have lost a revocation, so it served no user until the storage leader had given it the list.

**Fix.** Revocations only grow, so any copy can be merged, and no leader is needed. After 1.5 s the manager asks every node, and merges all answers (`transport/src/endpoint/revocations.rs`).
It then serves users if one running process has ever had the storage leader's list, or if two storage nodes have read their own logs. A confirmed revocation is in at least one of any two.

Serving users after a mere timeout was not taken. Managers with old disks would then let a revoked user in.

The first of those two conditions was unsound, and [has been replaced](stale-peer-let-a-revoked-user-in.md).

**Test.** `users_can_list_and_cancel_jobs_when_the_managers_restart_in_turn_while_the_storage_nodes_are_down` and `managers_with_old_disks_learn_of_a_revocation_from_storage_nodes_that_can_elect_no_leader`.

**Cost.** Every node offers one more service, which is closed to users.
