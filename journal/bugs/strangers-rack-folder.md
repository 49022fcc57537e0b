# Root trusted a folder that a stranger had made

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** An account made `/var/tmp/my-rack` before root ran `up` there. Root overwrote a file through a planted link, and signed credentials with
a planted key, with which the account ran a job as root.

**Cause.** Nothing looked at who owned the folder. A node's `data_dir` and `--credential` had the same flaw.

**Fix.** `cli/src/trust.rs` follows the path, and refuses any folder or link on the way that another account owns or can replace. It is asked by every
command that root runs, and by `node` and `credentials` for anybody. `up` asks after making the folder, so there is no race, and keeps its umask from opening what it makes.

**Tests.** `root_refuses_a_rack_folder_that_a_stranger_could_have_prepared`, `a_node_refuses_a_disk_folder_that_a_stranger_could_have_prepared`

**Cost.** Root cannot keep a rack below a folder that a group may write to, or in a user's home unless that user called `sudo`.
