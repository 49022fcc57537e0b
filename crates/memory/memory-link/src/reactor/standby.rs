//! Takes a reactor's turns from a tokio runtime, except while other threads are polling it.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Reactor;

/// The longest that a task waits when the pollers stop without saying so.
const CHECK_INTERVAL: Duration = Duration::from_millis(2);
const MOST_TURNS: usize = 8;

pub struct Standby {
    pub reactor: Arc<Reactor>,
    /// Some thread has polled since the last check.
    is_polled: AtomicBool,
    recalled: Notify,
    /// Pollers that came together would only contend for the same locks.
    polling: Mutex<()>,
}

impl Standby {
    pub fn start(runtime: &Handle) -> std::io::Result<Arc<Self>> {
        let standby = Arc::new(Self {
            reactor: Reactor::new()?,
            is_polled: false.into(),
            recalled: Notify::new(),
            polling: Mutex::default(),
        });
        runtime.spawn(standby.clone().run());
        Ok(standby)
    }

    /// Takes a few turns on the calling thread, which is expected to be back soon. Says whether any task ran.
    pub fn poll(&self) -> bool {
        let Some(_polling) = self.polling.try_lock() else { return false };
        if !self.is_polled.load(Relaxed) {
            self.is_polled.store(true, Relaxed);
        }
        let turns = (0..MOST_TURNS).take_while(|_| self.reactor.turn()).count();
        if turns == MOST_TURNS {
            self.reactor.leave();
        }
        turns > 0
    }

    /// The pollers may not be back soon.
    pub fn recall(&self) {
        self.is_polled.store(false, Relaxed);
        self.recalled.notify_waiters();
    }

    async fn run(self: Arc<Self>) {
        let mut watched = None;
        loop {
            while self.reactor.turn() {
                tokio::task::consume_budget().await;
            }
            if self.is_polled.swap(false, Relaxed) {
                // For as long as the runtime watches the descriptor, every packet wakes its thread.
                watched = None;
                let _ = timeout(CHECK_INTERVAL, self.recalled.notified()).await;
                continue;
            }
            // The deprecation is about types that can swap their descriptor while registered, and this one cannot.
            #[allow(deprecated)]
            let watch = || AsyncFd::with_interest(self.reactor.as_fd(), Interest::READABLE).ok();
            watched = watched.or_else(watch);
            match &watched {
                Some(watched) => match watched.readable().await {
                    Ok(mut readable) => readable.clear_ready(),
                    Err(_) => return,
                },
                None => tokio::time::sleep(CHECK_INTERVAL).await,
            }
        }
    }
}
