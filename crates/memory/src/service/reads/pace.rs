//! Whether a thread that waits for the next request spins or sleeps.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::event::{Timespec, epoll};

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

    /// Returns the token of a connection that is ready.
    pub fn next_event(&mut self, epoll: &OwnedFd) -> u64 {
        let poll = |timeout: Option<&Timespec>| {
            let mut room = [MaybeUninit::uninit()];
            let (events, _) = epoll::wait(epoll, &mut room, timeout).ok()?;
            events.first().map(|event| event.data.u64())
        };
        let at_once = Some(&Timespec { tv_sec: 0, tv_nsec: 0 });
        if let Some(token) = poll(at_once) {
            self.flood += 1;
            return token;
        }
        self.flood = 0;
        let began = Instant::now();
        let mut last = began;
        loop {
            let now = Instant::now();
            if now - last > CROWDED {
                self.crowded_until = now + ((now - last) * BACKOFF).min(MAX_BACKOFF);
            }
            let keeps_spinning = now - began < self.spin && now >= self.crowded_until;
            last = now;
            if let Some(token) = poll(at_once.filter(|_| keeps_spinning)) {
                return token;
            }
            std::thread::yield_now();
        }
    }
}
