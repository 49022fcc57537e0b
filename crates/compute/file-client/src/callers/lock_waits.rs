//! How long a job has waited for other programs' locks, and for which it waits now.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{InodeId, Lock};
use tokio::sync::Notify;

#[derive(Default)]
pub struct LockWaits {
    state: Mutex<State>,
    has_begun: Notify,
}

#[derive(Default)]
struct State {
    /// In the order in which they began.
    under_way: BTreeMap<u64, (Instant, InodeId, Lock)>,
    begun: u64,
    waiting_since: Option<Instant>,
    waited: Duration,
}

/// Ends a wait when it is dropped.
pub struct Waiting<'a>(&'a LockWaits, u64);

impl LockWaits {
    pub fn begin(&self, inode: InodeId, lock: Lock) -> Waiting<'_> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let number = state.begun;
        state.begun += 1;
        state.under_way.insert(number, (now, inode, lock));
        state.waiting_since.get_or_insert(now);
        self.has_begun.notify_one();
        Waiting(self, number)
    }

    /// The time during which at least one was under way.
    pub fn waited(&self) -> Duration {
        let state = self.state.lock();
        state.waited + state.waiting_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Returns once a wait has lasted so long.
    pub async fn one_as_long_as(&self, time: Duration) -> (InodeId, Lock) {
        loop {
            let oldest = self.state.lock().under_way.values().next().copied();
            match oldest {
                Some((since, inode, lock)) if since.elapsed() >= time => return (inode, lock),
                Some((since, ..)) => tokio::time::sleep_until((since + time).into()).await,
                None => self.has_begun.notified().await,
            }
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.under_way.remove(&self.1);
        let since = state.waiting_since.take_if(|_| state.under_way.is_empty());
        state.waited += since.map_or(Duration::ZERO, |since| since.elapsed());
    }
}
