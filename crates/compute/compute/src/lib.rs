//! The compute monitor: runs jobs whose memory and files live on other nodes.
//!
//! The pager, the supervisor and the file client do that work. This crate takes the manager's orders, gives
//! each job a shim to hold them, a sandbox and a pid 1, connects it to the `run` command or to a log, and says how it ended.

mod arriving;
mod attach;
mod attempt;
mod cache;
mod cache_use;
mod checkpoints;
mod cpus;
mod earlier_run;
mod growth;
mod idleness;
mod jobs;
mod lock_holders;
mod machine_files;
mod monitor;
mod moving;
mod process;
mod relay;
mod restart;
mod run_clock;
mod service;
mod shim;
mod silent_shim;
mod start;
mod status;
mod step_registry;
mod steps;
mod suspension;
mod visits;
mod watch;

pub use bounds::cgroup::{delegated_cgroup, hand_back_cgroup};
pub use bounds::priority::may_raise_priority;
pub use bounds::process_table;
pub use program::{FileNaming, LOGIN_VARIABLE, LOGIN_WITH_PATH, inherit_from_caller, path_with_our_commands};
use sk_sandbox::output::pipe_for;
pub use sk_sandbox::output::{check_outlasts_job, open_with_folders};
pub use sk_sandbox::sandbox::site_folders::check_paths as check_site_folders;
pub use sk_sandbox::termination::is_job_terminating;
use sk_sandbox::{bounds, control, curve, node_names, program, sandbox, self_fence, stop};
pub use sk_sandbox::{lines, step_signals, step_thread, streams};
pub use sk_sys::socket_list::can_list_sockets;
use sk_transport::{MonitorFuture, NodeContext};

/// Runs the monitor.
#[inline(never)]
pub fn run(context: NodeContext) -> MonitorFuture<anyhow::Error> {
    Box::pin(start::run(context))
}
