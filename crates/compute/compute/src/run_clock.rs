//! A job's own clock, which stands still while the job is suspended.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// It stands still until it is set running.
#[derive(Clone, Default)]
pub struct RunClock(watch::Sender<Reading>);

#[derive(Clone, Copy, Default)]
struct Reading {
    earlier: Duration,
    running_since: Option<Instant>,
    has_started: bool,
}

impl Reading {
    fn elapsed(self) -> Duration {
        self.earlier + self.running_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl RunClock {
    /// For a clock that has yet to start.
    pub fn set(&self, time: Duration) {
        self.0.send_modify(|it| it.earlier = time);
    }

    pub async fn has_started(&self) {
        _ = self.0.subscribe().wait_for(|it| it.has_started).await;
    }

    pub fn elapsed(&self) -> Duration {
        self.0.borrow().elapsed()
    }

    pub fn set_running(&self, is_running: bool) {
        self.0.send_modify(|it| {
            *it = Reading {
                earlier: it.elapsed(),
                running_since: is_running.then(Instant::now),
                has_started: true,
            }
        });
    }

    /// Waits for a moment that depends on the job's time limit, which may be set, changed or removed meanwhile.
    pub async fn reaches_moment_of(
        &self,
        limit: &watch::Sender<Option<Duration>>,
        moment: impl Fn(Duration) -> Duration,
    ) {
        let mut limits = limit.subscribe();
        loop {
            let time = limits.borrow_and_update().map(&moment);
            tokio::select! {
                biased;
                _ = limits.changed() => {}
                () = self.reaches(time.unwrap_or_default()), if time.is_some() => return,
            }
        }
    }

    pub async fn reaches(&self, time: Duration) {
        let mut readings = self.0.subscribe();
        loop {
            let reading = *readings.borrow_and_update();
            tokio::select! {
                biased;
                _ = readings.changed() => {}
                () = tokio::time::sleep(time.saturating_sub(reading.elapsed())), if reading.running_since.is_some() => return,
            }
        }
    }
}
