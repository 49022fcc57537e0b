//! Tells when the news of every shared object that a job has freed must have come in.
//!
//! The call that ends an object wakes a thread of the mount, and from there each step wakes the next. So while any news is on
//! its way, one of those threads is awake, however long it has to wait for a CPU.

use std::time::{Duration, Instant};

use sk_sys::procfs;

/// A look can miss a hand-over, or a thread that waits for a lock.
const QUIET_LOOKS: u32 = 30;
const LOOK_INTERVAL: Duration = Duration::from_millis(3);
/// A job can keep the mount busy with other requests for ever.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

pub struct LateFrees {
    began: Instant,
    next_look: Instant,
    quiet_looks: u32,
}

impl LateFrees {
    pub fn new(now: Instant) -> Self {
        Self { began: now, next_look: now, quiet_looks: 0 }
    }

    pub fn may_come(&mut self, now: Instant, is_busy: impl FnOnce() -> bool) -> bool {
        if now >= self.next_look {
            self.next_look = now + LOOK_INTERVAL;
            self.quiet_looks += u32::from(!is_busy());
        }
        self.quiet_looks < QUIET_LOOKS && now < self.began + LONGEST_WAIT
    }
}

pub fn is_mount_busy() -> bool {
    let mut stats = procfs::numbers_in("/proc/self/task").flat_map(|it| procfs::read_of_thread(it, "stat"));
    stats
        .any(|it| (it.contains("(fuser-") || it.contains("(shm-")) && procfs::stat_field(&it, 3) != Some("S"))
}
