# A fenced node could still open a path

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it showed.** On a node that was fenced and had not heard, an open with `O_PATH` succeeded in a program that had a seccomp filter of its own.

**Cause.** FUSE hears nothing of such an open, so the supervisor has the program follow it with a `statfs`. It left that out if the program's filter might kill it for the call.

**Fix.** For those programs a thread of the supervisor's makes the `statfs` (`tracer/file_calls.rs`).

**Test.** `a_program_that_forbids_itself_statfs_can_open_a_path_until_its_node_is_fenced`.

**Cost.** A round trip for each such open, and each `openat2`, in those programs.
