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
    let (mut now, mut earliest) = (Instant::now(), Instant::now());
    while now < deadline().max(earliest) {
        tokio::time::sleep(TICK).await;
        if std::mem::replace(&mut now, Instant::now()).elapsed() > PAUSE {
            earliest = now + TIME_TO_HEAR;
        }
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
