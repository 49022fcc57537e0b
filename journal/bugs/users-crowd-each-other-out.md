# Users could crowd each other out

**Found by.** A review of the documents, by a model.

**How it showed.** Two users each filled their half of the queue, and nobody else could submit a job.

**Cause.** The bound on the whole queue held for everybody alike.

**Fix.** Each user may have a thousandth of the bound however full the queue is: 250 jobs, or 262 KiB.

**Test.** `two_users_cannot_keep_a_third_out_of_the_queue`.

**Cost.** The queue can exceed its bound by that much for each user.

## What stays open

**Ports.** A bound for each user, on top of each job's, would not help. In `one_users_closed_connections_leave_another_user_a_quarter_of_the_ports` a job takes every port while it never holds more than two.
Its closed connections keep them for a minute, also after it has ended, and the kernel reports no owner for those (`inet_twsk_diag_fill` gives user 0 and inode 0).
AIO events likewise have one count for the machine (`aio_nr`, in `ioctx_alloc`). A job with `--private-network` has ports of its own, but that cannot be the default, since jobs must reach each other.

**`drain`.** An ended job's last output is only on its node until its `run` command takes it, and a stopped command takes nothing. So `drain` must either wait or lose that output, and it promises that no job is disturbed.
The operator can switch the node off instead. (`a_user_who_stops_a_run_command_keeps_no_drain_waiting`)

**CPUs.** Without a cgroup, each of a job's sessions weighs as much as one of the kernel's threads, and Linux has no other way to give several sessions one weight (sched(7)). The packaged unit has a cgroup.
(`a_job_with_many_busy_sessions_leaves_others_on_its_cpu_a_quarter`)
