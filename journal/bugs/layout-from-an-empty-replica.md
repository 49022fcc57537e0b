# A job was laid out by a replica that knew no nodes

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** `sbatch -n 2`, submitted while the managers restarted, ran on two nodes and gave its script one CPU. With more tasks than nodes it was refused as too large, and `--exclusive` was ignored.

**Cause.** The command asks how many CPUs the nodes have. Without a leader it took any replica's status, and one that has just started has applied nothing.

**Fix.** It waits for a leader, as the submission must anyway. So does a step that chooses its nodes. If no suitable compute node has ever joined, it refuses.

**Test.** `a_job_that_is_submitted_while_the_managers_restart_gets_the_usual_layout`.

**Cost.** None.
