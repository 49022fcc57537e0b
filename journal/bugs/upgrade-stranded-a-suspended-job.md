# An upgrade stranded a suspended job

**Found by.** A review of what the manual admitted, and an independent test of checkpoints, by a model.

**How it showed.** Once every node had a new C library, a job that had left its node stayed suspended for ever. One whose program in `/rack` was overwritten ended as `NODE_FAIL`.
So did one whose program was only touched by a job that then resumed from a checkpoint, since undoing that gives the file a new version.

**Cause.** A running process keeps the old version of each file that it uses. A stored job had only their paths and versions.

**Fix.** A suspension copies the job's system files, and the code that it runs from `/rack`, into its checkpoint's folder (`shim/src/spare_files.rs`).
If one has changed by the resume, the job gets the copy, as a file with no name in its `/tmp`. Later moves take that along. The format of the checkpoint is unchanged.

| Option | Verdict |
|---|---|
| End or requeue the job once no node can rebuild it | It loses the work, for an ordinary upgrade |
| Put the copies in `/tmp` at the suspension | Every resume would then depend on them |
| Give the job a memfd | That memory would be outside its cache, or charged to its `--mem` |
| **Keep the copies beside the checkpoint, and use one only when it is needed** | Chosen |

**Test.** `a_suspended_job_outlives_an_upgrade_of_its_c_library_and_can_still_be_moved` and `undoing_a_touch_of_its_program_ends_no_suspended_job`.
`a_job_never_goes_on_in_an_overwritten_program_but_may_read_one` used to expect `NODE_FAIL`, and now expects the old program's output.

**Cost.** Each suspension writes and syncs those files, up to 512 files and 512 MiB. They [count against no quota](spare-copies-escaped-the-quota.md). Suspending a Python job took 0.46 s where it had taken 0.17, in one run each on a crowded host, and with a less optimised build.

**What remains.** Files beyond that bound get no copy, and nor do those of a job that an earlier release suspended (`a_suspended_job_outlives_an_upgrade_of_a_system_file_of_over_512_mib`, which is expected to fail).
Without the bound, any user could fill the rack past her quota by suspending jobs. Suspending such a job in place would make it die with its node, and keep `drain` waiting, which an upgrade needs.
A job whose user may no longer execute its program, or enter its working folder, still waits until that is allowed again. Its processes are rebuilt with the user's own rights, so that a manifest can give no privilege, and `fchdir` checks those rights too.

**An independent test of the fix, by a model,** found that the copy of an execute-only program could be read. A copy is now execute-only if the mode of its original made that so for anybody (`a_resume_keeps_an_execute_only_program_unreadable`). An ACL that does the same is not looked at.
