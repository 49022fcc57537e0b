# Four small flaws in the commands

**Found by.** Independent tests of the operator's tools and of the queue, by a model, as leads from reading.

**How it showed.** Closing a `--write-behind` mount's terminal skipped its last flush. `"/data" = "/rack/datasets"` showed an empty `/rack/rack/datasets`. `up --node-memory 16M` was saved, and failed every later `up`. `squeue --me -u OTHER` listed both users' jobs.

**Cause.** `SIGHUP` was not caught, and the three inputs were not checked.

**Fix.** A hangup is an interruption unless it is ignored. The two settings are refused, and the last of `--me` and `-u` wins, as under Slurm.

**Test.** `bad_input_is_refused_and_a_hangup_ends_a_mount_cleanly`.

**Cost.** A `[mounts]` folder that begins with `/rack/` is now refused.
