//! Shows that a long phase is getting on.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(5);

/// Runs `work`, which calls its argument as each of so many jobs ends. The count goes to standard error every few seconds.
pub fn with_progress<T>(phase: &str, jobs: usize, work: impl FnOnce(&(dyn Fn() + Sync)) -> T) -> T {
    let (began, ended) = (Instant::now(), &AtomicUsize::new(0));
    let (under_way, over) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while over.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                eprintln!(
                    "{phase}: {} of {jobs} jobs after {:.0?}",
                    ended.load(Ordering::Relaxed),
                    began.elapsed()
                );
            }
        });
        let _under_way = under_way;
        work(&|| _ = ended.fetch_add(1, Ordering::Relaxed))
    })
}
