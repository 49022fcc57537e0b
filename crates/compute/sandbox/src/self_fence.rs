//! Kills the jobs of a node that may have been fenced, and cannot be told.
//!
//! A fence keeps a job from the rack's files, but not from the world outside. So a job runs only for the
//! [limit](sk_protocol::config::RackConfig::isolation_limit) after its node last heard from most managers or from the
//! names group, and the manager lets that time pass before the job runs again. The monitor keeps the limit, and so does
//! the job's shim, since the monitor alone may be frozen.

use std::time::{Duration, Instant};

use sk_protocol::job::JobState;

use crate::bounds::{descriptors, procfs};
use crate::stop::Stop;

const TICK: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// The monitor goes first, since it can tell the job's log why.
const SHIMS_DELAY: Duration = Duration::from_millis(500);
/// A process that has not run for this long has had no chance to hear anything, and gets some time for that.
const PAUSE: Duration = Duration::from_secs(1);
const TIME_TO_HEAR: Duration = Duration::from_secs(3);
/// The kill waits no longer than this for the search for the job's sockets.
const SOCKET_SEARCH_TIMEOUT: Duration = Duration::from_millis(200);

/// For a shim. A killed process closes its descriptors in order, and closing a rack's file, such as its output, waits
/// for a monitor that may be frozen. So its sockets are shut down for it, or a server would keep its locks.
pub async fn kill_own_job() {
    assert!(rustix::process::getpid().is_init(), "our namespace holds only the job");
    let (found, sockets) = tokio::sync::oneshot::channel();
    _ = std::thread::Builder::new().spawn(|| found.send(descriptors::copy_sockets(&procfs::job_threads())));
    let sockets = tokio::time::timeout(SOCKET_SEARCH_TIMEOUT, sockets).await;
    _ = sk_sys::launch::send_signal(-1, libc::SIGKILL);
    for socket in sockets.into_iter().flatten().flatten() {
        _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
    }
}

pub fn stop() -> Stop {
    let reason = "its compute node lost touch with the managers and the storage nodes; run it again, or submit it with --requeue";
    Stop { state: JobState::NodeFail, reason: reason.into() }
}

/// Returns once the deadline, which may move, has passed.
pub async fn expiry(deadline: impl Fn() -> Instant) {
    let mut countdown = Countdown::new(Instant::now());
    while !countdown.has_expired(Instant::now(), deadline()) {
        tokio::time::sleep(TICK).await;
    }
}

/// Gives a process that was paused time to hear from the rack, but only once for each deadline. Otherwise a machine
/// that keeps stalling would never kill its jobs.
struct Countdown {
    last_tick: Instant,
    extended_deadline: Option<Instant>,
    /// Only the time in which the process runs is taken from this.
    time_to_hear: Duration,
}

impl Countdown {
    fn new(now: Instant) -> Self {
        Self { last_tick: now, extended_deadline: None, time_to_hear: Duration::ZERO }
    }

    fn has_expired(&mut self, now: Instant, deadline: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        let was_paused = elapsed > PAUSE;
        self.time_to_hear = self.time_to_hear.saturating_sub(if was_paused { TICK } else { elapsed });
        if was_paused && self.extended_deadline != Some(deadline) && now + TIME_TO_HEAR > deadline {
            (self.extended_deadline, self.time_to_hear) = (Some(deadline), TIME_TO_HEAR);
        }
        now >= deadline && self.time_to_hear.is_zero()
    }
}

/// Returns when a job that the manager has just allowed to begin must be killed. `renew` tells its shim the time left.
pub async fn guard<F: Future>(
    limit: Duration,
    last_heard: impl Fn() -> Instant,
    renew: impl Fn(Duration) -> F,
) -> Stop {
    let began = Instant::now();
    let deadline = || began.max(last_heard()) + limit;
    let keep_renewing = async {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // If it has passed, the shim's has too, unless both were paused.
            if let Some(left) = deadline().checked_duration_since(Instant::now()) {
                renew(left + SHIMS_DELAY).await;
            }
        }
    };
    tokio::select! {
        () = expiry(deadline) => {}
        () = keep_renewing => {}
    }
    stop()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds after which a deadline of 7 s expires, if ticks come at these intervals over and over.
    fn expiry_with(intervals: &[u64]) -> Option<u64> {
        let (start, mut at) = (Instant::now(), 0);
        let mut countdown = Countdown::new(start);
        intervals.iter().cycle().take(1000).find_map(|interval| {
            at += interval;
            countdown
                .has_expired(start + Duration::from_millis(at), start + Duration::from_secs(7))
                .then_some(at)
        })
    }

    #[test]
    fn a_machine_that_keeps_stalling_gets_time_to_hear_only_once() {
        assert_eq!(expiry_with(&[250]), Some(7000));
        assert_eq!(expiry_with(&[&[60_000][..], &[250; 99]].concat()), Some(63_000));
        assert!(expiry_with(&[&[1200][..], &[250; 8]].concat()).is_some_and(|at| at < 13_000));
        assert!(expiry_with(&[1200]).is_some());
    }
}
