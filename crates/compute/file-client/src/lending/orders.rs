//! The lender's queue: first the names that have earned a loan, and while no program asks anything, those that were used once.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use sk_protocol::storage::InodeId;

/// Of each kind. A name that finds the queue full is offered again when it is next used.
const ORDERS_MAX: usize = 16_384;
/// The mount is idle once no program has asked anything for this long.
const IDLE_TIME: Duration = Duration::from_millis(10);

pub enum Order {
    Earned(InodeId, Instant),
    InIdleTime(InodeId),
}

#[derive(Default)]
pub struct Orders {
    queues: Mutex<Queues>,
    news: Condvar,
    /// No program has asked anything since the lender began to wait.
    is_idle: AtomicBool,
}

#[derive(Default)]
struct Queues {
    earned: VecDeque<(InodeId, Instant)>,
    for_idle_time: VecDeque<InodeId>,
    /// The lender has waited for [`IDLE_TIME`] since `is_idle` was last set.
    has_waited: bool,
    is_lender_asleep: bool,
}

impl Orders {
    pub fn note_request(&self) {
        self.is_idle.store(false, Ordering::Relaxed);
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle.load(Ordering::Relaxed)
    }

    /// Says whether there was room.
    pub fn add_earned(&self, id: InodeId) -> bool {
        let earned = &mut self.queues.lock().earned;
        let has_room = earned.len() < ORDERS_MAX;
        if has_room {
            earned.push_back((id, Instant::now()));
            self.news.notify_one();
        }
        has_room
    }

    /// `is_new` is asked only if there is room.
    pub fn add_for_idle_time(&self, id: InodeId, is_new: impl FnOnce() -> bool) {
        let mut queues = self.queues.lock();
        if queues.for_idle_time.len() < ORDERS_MAX && is_new() {
            queues.for_idle_time.push_back(id);
            if queues.is_lender_asleep {
                self.news.notify_one();
            }
        }
    }

    pub fn wait_for_any(&self) {
        let mut queues = self.queues.lock();
        queues.is_lender_asleep = true;
        self.news.wait_while(&mut queues, |it| it.earned.is_empty() && it.for_idle_time.is_empty());
        queues.is_lender_asleep = false;
    }

    /// Gives nothing once the mount is idle and no order is left.
    pub fn next(&self) -> Option<Order> {
        let mut queues = self.queues.lock();
        loop {
            if let Some((id, at)) = queues.earned.pop_front() {
                return Some(Order::Earned(id, at));
            }
            if self.is_idle.swap(true, Ordering::Relaxed) && queues.has_waited {
                return queues.for_idle_time.pop_front().map(Order::InIdleTime);
            }
            queues.has_waited = self.news.wait_for(&mut queues, IDLE_TIME).timed_out();
        }
    }
}
