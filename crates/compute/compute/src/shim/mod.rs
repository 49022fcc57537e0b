//! The monitor's side of each job's *shim*, the process that holds the job's supervisor, its pager and its `/dev/shm`.
//!
//! The monitor never waits for a shim without a limit, and can always kill it. The shim's own code is the crate `sk-shim`.

mod link;
mod process;
mod zygote;

pub use link::Shim;
pub use messages::{Admission, FreezerOrder, Notice, Source, Status};
pub use process::{ShimProcess, Spare, Spares};
use sk_sandbox::messages;
