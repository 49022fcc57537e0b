//! The compute monitor: runs jobs whose memory and files live on other nodes.
//!
//! The pager, the supervisor and the file client do that work. This crate takes the manager's orders, gives
//! each job a shim to hold them, a sandbox and a pid 1, connects it to the `run` command or to a log, and says how it ended.

mod announcements;
mod arriving;
mod attach;
mod attempt;
mod bounds;
mod cache;
mod checkpoints;
mod control;
mod cpus;
mod curve;
mod earlier_run;
mod idleness;
mod init;
mod jobs;
pub mod lines;
mod machine_files;
mod monitor;
mod moving;
mod node_names;
mod process;
mod program;
mod relay;
mod restart;
mod run_clock;
mod sandbox;
mod self_fence;
mod service;
mod shim;
mod start;
mod status;
mod stop;
pub mod streams;
mod suspension;
mod visits;
mod watch;

use std::io;

pub use bounds::cgroup::delegated_cgroup;
pub use bounds::priority::may_raise_priority;
pub use bounds::process_table::STEP_THREAD_PREFIX;
pub use init::{check_outlasts_job, is_job_terminating, job_visit};
pub use program::{FileNaming, inherit_from_caller};
pub use shim::job_shim;
use sk_protocol::job::User;
pub use sk_sys::socket_list::can_list_sockets;
pub use start::run;

/// A pipe that belongs to the job's user, who could otherwise not open it as `/dev/stdout`.
fn pipe_for(user: &User) -> io::Result<(io::PipeReader, io::PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    std::os::unix::fs::fchown(&reader, Some(user.uid), Some(user.gid))?;
    Ok((reader, writer))
}
