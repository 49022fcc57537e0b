# Tasks on other nodes lost the script's `HOME`

**Found by.** An independent test of Slurm's commands, by a model.

**How it showed.** After `export HOME=/rack/project`, only the first node's tasks read their settings from there.

**Cause.** The other nodes' tasks run in a child job, whose node sets both variables anew.

**Fix.** The step carries both, and makes a `TMPDIR` that is below `/tmp`.

**Test.** `tasks_on_all_nodes_have_the_scripts_home`, whose script failed before.

**Cost.** None.

**An independent test of the fix, by a model,** found that a `TMPDIR` in `/var/tmp` was missing on other nodes. Any is now made, or else replaced by `/tmp`, as under Slurm (`tasks_on_all_nodes_have_a_tmpdir_that_exists`).
