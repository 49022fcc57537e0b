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
//! `start` and `serve` run in the shim. `process` and `link` are the monitor's side. The `zygote` forks shims.

mod container_image;
mod freezer;
mod holdings;
mod inspection;
mod link;
mod messages;
mod process;
mod saving;
mod serve;
pub mod spare_files;
mod start;
mod zygote;

pub use self::saving::inheritance_path;
pub use link::Shim;
pub use messages::{Admission, FreezerOrder, Notice, Source, Status};
pub use process::{ShimProcess, Spare, Spares};
pub use zygote::job_shim;
