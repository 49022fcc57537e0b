# Another machine's `data_dir` hid a folder from jobs

**Found by.** An independent test of the operator's settings, by a model.

**How it showed.** A memory machine had `data_dir = "/mnt"`, and a compute machine kept jobs' input in its own `/mnt`. Jobs found that folder empty and closed, so a loop over its files did nothing and succeeded.

**Cause.** A compute node covers every `data_dir` in `rack.toml` that exists on its machine (`sandbox/secrets.rs`), since those hold other users' pages and files.

**Fix.** A compute node refuses to start if such a folder has entries and no node's label, and names it. It looks again before each job, since the folder may be filled or mounted later, and then fails that job with the same words.
`lost+found` and other nodes' folders do not count as entries, so a new disk whose node has yet to start is no obstacle.

**Not chosen.** Showing the folder, by either of two rules, can uncover what must stay hidden. A node's label is missing until it first starts, and jobs that are running by then keep their image.
A node's address does not say where its folder is, since that may be on a file system which the compute machine mounts too.

**Test.** `a_compute_node_refuses_to_hide_a_folder_that_is_a_data_dir_only_on_another_machine`.

**Cost.** Each job's start lists the `data_dir` paths that have no label on its machine, which mostly do not exist there.
