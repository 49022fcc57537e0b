//! The *shim*: a process for each job, which holds its supervisor, its pager and its `/dev/shm`.
//!
//! Whatever goes wrong in those ends the shim, and with it only that job. The monitor never waits for a shim without a
//! limit, and can always kill it.
//!
//! ```text
//! monitor ── shim ── job-init ── the job's processes
//!            │       └ pid 1 of the job's pid namespace
//!            └ pid 1 of a namespace around that, so no pid that it can name is another job's
//! ```
//!
//! The `zygote` forks shims, which run `start` and then `serve`. Each forks its job's pid 1, which runs `init`.

mod announcements;
mod container_image;
mod freezer;
mod holdings;
mod init;
mod inspection;
mod out_of_memory;
mod own_work;
mod sampler;
mod saving;
mod serve;
mod spare_files;
mod start;
mod steps;
mod zygote;

pub use init::{job_idle, job_login, job_visit};
use sk_sandbox::output::pipe_for;
use sk_sandbox::{bounds, control, curve, lines, messages, node_names, program, sandbox, self_fence, stop};
pub use zygote::job_shim;
