# `run` gave up a job's last output after three seconds

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job ended while the link to its `run` command was out for 3 s, or an outage of 2.5 s came while a slow reader was still taking its output. The job was `COMPLETED`, but `run`
died of `SIGKILL`, saying that output may be missing. Under `srun` that ended the whole job as `NODE_FAIL`.

**Cause.** Once the managers had said that the job was over, `run` allowed its link three silent ticks, where it otherwise has the grace time. That was meant for a node that dies just then.

**Fix.** The short limit holds only if the job was killed, or its node is fenced. `run` asks about that while the link is silent.

**Test.** `run_waits_out_a_cut_for_the_last_output_of_a_job_that_has_ended_unless_its_node_is_lost`.

**Cost.** Behind a lasting cut from a healthy node, `run` gives up after the grace time.
