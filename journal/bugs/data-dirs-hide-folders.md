# Another machine's `data_dir` hides a folder from jobs

**Found by.** An independent test of the operator's settings, by a model.

**How it showed.** A memory machine had `data_dir = "/mnt"`, and a compute machine kept jobs' input in its own `/mnt`. Jobs found that folder empty and closed, so a loop over its files did nothing and succeeded.

**Cause.** A compute node covers every `data_dir` in `rack.toml` that exists on its machine (`secret_folders`), since those hold other users' pages and files.

**Still open.** No fix was built. Two were weighed, and each can uncover what must stay hidden. A node's label is missing until it first starts, and jobs that are running by then keep their image.
A node's address does not say where its folder is, since that may be on a file system which the compute machine mounts too. So the manual now names the rule.

**Test.** `a_job_sees_a_folder_that_is_a_data_dir_only_on_another_machine`, which is expected to fail.
