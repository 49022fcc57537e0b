# The advice for a job on two nodes got it killed

**Found by.** An independent check, by a model.

**How it showed.** A job used 200M on its second node and next to nothing on its first. `jobs` advised `--mem 32M`, with which it ended as `OUT_OF_MEMORY`.

**Cause.** A job's report was its first node's. `sacct` added the other nodes' CPU time and traffic, but nothing added their peaks.

**Fix.** The managers keep the largest peaks of a job's sandboxes and steps as those end, and put them into the job's report at its own end. So `jobs`, `wait`, `--report`, `sacct` and the archive agree.
The advice on `--cache` follows the node that needed the most. A step outside the job's nodes that had a `--mem` of its own is left out.
Adding them up in each command, as `sacct` does with CPU time, would have meant a search of the archive for every summary.

**Test.** `the_peak_and_the_advice_cover_a_jobs_fullest_node`.

**Cost.** One more report in the managers' state for each such job while it runs.
