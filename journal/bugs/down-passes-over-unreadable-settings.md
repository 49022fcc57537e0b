# `down` lost suspended jobs if it could not read `rack.toml`

**Found by.** An independent test of the operator's commands, by a model.

**How it showed.** With a typo in `rack.toml`, `down` succeeded without `--force`, and a suspended job was `NODE_FAIL` after the next `up`.

**Cause.** `down` asked the managers for suspended jobs only if it could connect, since a broken rack must be able to stop too.

**Fix.** While a manager and a memory node run, `down` asks for `--force` if it cannot read the settings or its credential. It finds those nodes by their processes' records.

**Test.** `down_spares_a_suspended_job_though_the_settings_cannot_be_read`, whose script lost the job before.

**Managers that do not answer.** `down` went ahead then too, and also if no manager ran. It now asks the memory nodes, which hold every suspended job's pages, and goes ahead only if each that runs says that it has none.
Always asking for `--force` would have broken every script that stops an idle rack without a quorum. Asking a lone manager would miss a suspension that it had not heard of.
At first a memory node answered only once it had joined, so `down` refused for a rack that had never had a quorum, which two tests of foreign disks showed.
Then checkpoints stopped paging small processes, so a small job that was suspended in place left nothing on the memory nodes, and `down` lost it. So the compute nodes are asked too.
A small job that had left its node was missed as well, since its checkpoint went only to the groups of its paged processes. The managers look for it in the job's home group, so after any earlier loss there they would also have failed such a job. A checkpoint now always reaches that group.
The test, which caught that, is `down_spares_a_suspended_job_though_the_managers_do_not_answer`.

**No memory node.** A later independent check found that `down` asked nobody if no memory node ran, and so lost a small job that was suspended in place, which `up` would have let go on.
It now asks while a compute node runs, too (`down_spares_a_job_that_is_suspended_in_place_though_no_memory_node_runs`).

**Cost.** Stopping a running rack whose settings are broken takes `--force`. So does stopping one without a quorum while any job runs.
