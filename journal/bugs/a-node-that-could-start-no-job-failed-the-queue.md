# A node that could start no job failed the whole queue

**Found by.** An independent test.

**How it showed.** A file appeared on a compute machine, in a folder that is another node's `data_dir`. Its node stayed `up`, and failed every job that it was sent. Being the emptiest, it was sent nearly all.

**Cause.** A compute node always said that it was ready, and its failure to make a shim counted as the job's own.

**Fix.** After two failures in a row to make a shim, for any reason, the node says that it is not ready, and why. It tries again every second.
It checks its image before it asks for leave to begin a batch job. If it is still unable after 3 s, it gives the job back, which the managers queue as the same attempt.
A job that has begun and gets no shim, as a `run` command's may in the second or two before the managers hear, ends as `NODE_FAIL`.

**Test.** `a_node_that_cannot_start_jobs_gives_them_back_and_leaves_service_until_it_can`.

**Cost.** Each batch job's start reads the host's mounts once more. Giving back needs version 16, and until then the job waits on that node.

**Not taken.** Restarting the node, which would kill its running jobs. Requeueing the job, which would count a restart for one that never ran.
