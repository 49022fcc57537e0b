# A stop signal hung a job that was making an agent

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job that throttled its workers with `SIGSTOP` and `SIGCONT`, as `cpulimit` does, never ended. Nearly every run.

**Cause.** An agent is made by a go-between, which is born in the program's process group and is not traced. It stopped with the group. The supervisor
waited for it, and so never resumed the thread that would have sent `SIGCONT`.

**Fix.** The thread that has made the go-between moves it to a group of its own, where no later stop can reach it, and then sends it `SIGCONT`.

**Test.** `a_group_may_be_stopped_while_its_members_get_their_agents`.

**Cost.** Two more calls for each agent.

**Seen on the way.** Linux 7.3 can fail to send a group's `F_SETOWN` signal to some members while another changes its group, also with no rack.
A go-between does that, so the test stops its workers with `kill`.
