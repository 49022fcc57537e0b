//! Whether a thread that waits for the next request spins or sleeps.

use std::time::{Duration, Instant};

/// If giving way to other threads takes this long, they need the CPU more.
const CROWDED: Duration = Duration::from_micros(500);
/// No request can wake a poller that has given way. So it then sleeps instead, for this many times as long.
const BACKOFF: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_millis(50);
/// This many requests in a row that were already waiting make a flood.
const FLOOD: u32 = 16;

pub struct Pace {
    spin: Duration,
    /// The requests in a row that were already waiting.
    flood: u32,
    crowded_until: Instant,
}

impl Pace {
    pub fn new(spin: Duration) -> Self {
        Self { spin, flood: 0, crowded_until: Instant::now() }
    }

    /// Says whether there is a flood, and if so begins to count again.
    pub fn take_flood(&mut self) -> bool {
        let is_flood = self.flood >= FLOOD;
        if is_flood {
            self.flood = 0;
        }
        is_flood
    }

    /// Calls `step` until it says that it has worked, and returns when that call began. `sleep` returns when it may.
    pub fn next(&mut self, mut step: impl FnMut() -> bool, sleep: impl Fn()) -> Instant {
        let began = Instant::now();
        if step() {
            self.flood += 1;
            return began;
        }
        self.flood = 0;
        let mut last = began;
        loop {
            let may_spin = last - began < self.spin && last >= self.crowded_until;
            if may_spin {
                std::thread::yield_now();
            } else {
                sleep();
            }
            let now = Instant::now();
            if may_spin && now - last > CROWDED {
                self.crowded_until = now + ((now - last) * BACKOFF).min(MAX_BACKOFF);
            }
            last = now;
            if step() {
                return now;
            }
        }
    }
}
