# The rack's own work on a job was held against it

**Found by.** Independent tests, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A moved job of 400 processes was killed for memory that it never had | Each rebuilt process inherits a descriptor for all the job's files, and Linux never shrinks a table. The sampler charged 256 bytes for each slot | A slot costs its 8 bytes, and only an open descriptor 256. None is charged as open during a rebuild | `a_moved_job_is_not_charged_for_its_relatives_descriptors` |
| A checkpoint killed a job for memory while some 50 MiB waited in its sockets | The manifest and its encoding are copies of those bytes, and the sampler charged the shim's memory to the job | What the shim gains while it saves or rebuilds is excused, up to 256 MiB and for as long as it keeps it. A description stops at 64 MiB of sockets' bytes, which no manifest could hold | `a_job_is_not_charged_for_the_copy_of_its_connections_bytes_that_saves_it` |
| A checkpoint of small processes filled the disks for some seconds, and other jobs failed with `ENOSPC` | It asked for no room, and only a complete checkpoint can be dropped | A standby checkpoint is refused if its copy would take over a quarter of the free room | `a_checkpoint_that_would_take_much_of_the_racks_free_room_is_not_written` |
| A listed checkpoint could not be resumed: "Bad file descriptor" | Those descriptors did not fit the node's hard limit | A description counts them, and refuses by name | `a_job_gets_no_checkpoint_that_its_nodes_limit_on_open_files_would_not_let_it_use` |
| No job with a pipe could be rebuilt beside a job of its user's that had over 1,024 | The unprivileged seed set each pipe's size, which `fs.pipe-user-pages-soft` refuses | The supervisor sets the size that the pipe had | `a_job_with_a_pipe_moves_though_its_user_has_used_up_the_machines_large_pipes` |

**Cost.** A node may hold up to 256 MiB more for each job that is being saved. One more `stat` for each process in each sample. A user's rebuilt pipes can exceed the machine's soft limit, by what they had on their last machine.

**Not covered.** The tables stay large, at 8 bytes a slot. A node with a lower limit on open files than the job's last still declines it. Nothing holds the room for a checkpoint, so five that begin together on a nearly full rack can still fill it, and so can a move or a suspension.
