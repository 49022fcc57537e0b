//! Temporary racks for tests: the real binary, driven through its command line and watched from outside.
//!
//! Everything here panics with a message when it fails.

mod account;
mod arbitrary;
mod c_programs;
pub mod examples;
mod job;
mod known_issue;
mod link;
pub mod network;
mod other_build;
pub mod procfs;
mod rack;
pub mod stand_in;

use std::time::{Duration, Instant};

pub use account::Account;
pub use arbitrary::Fuzzer;
pub use c_programs::compile_once;
pub use job::{Finished, Running, finish, start};
pub use known_issue::must_fail_with;
pub use link::CuttableLink;
pub use other_build::OtherBuild;
pub use rack::{Node, Rack, binary};

/// How long a test waits for what must happen. It is no promise of speed, and allows for a busy host.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Polls until `probe` gives something. If it never does, the message has the last command that `probe` has run.
#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    job::LAST_SEEN.take();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}{}", job::LAST_SEEN.take());
        std::thread::sleep(Duration::from_millis(25));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    wait_for(what, || condition().then_some(()));
}
