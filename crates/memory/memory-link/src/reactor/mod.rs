//! Runs the tasks that move pages, on whichever threads are polling anyway.
//!
//! Waking a thread that sleeps on a socket costs the sender more than a whole read does, and a write passes four sockets
//! before it is acknowledged. Tokio's workers sleep, and no other thread can take their turn. A reactor has no thread of
//! its own: anybody may call [`Reactor::turn`], and only a thread that chooses to sleep on its descriptor is ever woken.

mod readiness;
mod standby;
mod task;

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

pub use self::readiness::{Direction, Readiness};
pub use self::standby::Standby;
use self::task::Task;
pub use self::task::yield_now;

const DOORBELL: u64 = 0;
const EVENTS_AT_ONCE: usize = 32;
/// Which priority is looked at first in each turn, so that none can starve another.
const TURNS: [Priority; 4] = [Priority::Demand, Priority::Prefetch, Priority::Demand, Priority::Changes];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Demand reads, and acknowledgements, which take next to no time.
    Demand,
    Prefetch,
    Changes,
}

thread_local! {
    /// The reactor whose turn this thread is taking.
    static TURNING: Cell<*const Reactor> = const { Cell::new(std::ptr::null()) };
}

pub struct Reactor {
    epoll: OwnedFd,
    doorbell: OwnedFd,
    sockets: Mutex<HashMap<u64, Weak<Readiness>>>,
    next_token: AtomicU64,
    ready: Mutex<Ready>,
}

#[derive(Default)]
struct Ready {
    /// For each priority.
    tasks: [VecDeque<Arc<Task>>; 3],
    turn: usize,
}

impl Reactor {
    pub fn new() -> io::Result<Arc<Self>> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        epoll::add(&epoll, &doorbell, EventData::new_u64(DOORBELL), EventFlags::IN | EventFlags::ET)?;
        let (sockets, ready) = Default::default();
        Ok(Arc::new(Self { epoll, doorbell, sockets, next_token: (DOORBELL + 1).into(), ready }))
    }

    /// Runs one task until it waits or yields, and says whether there was one. It never sleeps.
    ///
    /// The descriptor tells only of new work. So a caller that stops before this has returned false must call
    /// [`Self::leave`].
    pub fn turn(&self) -> bool {
        let outer = TURNING.replace(self);
        let mut room = [MaybeUninit::uninit(); EVENTS_AT_ONCE];
        while let Ok((events, rest)) = epoll::wait(&self.epoll, &mut room, Some(&Timespec::default())) {
            for event in events {
                let socket = self.sockets.lock().get(&event.data.u64()).and_then(Weak::upgrade);
                socket.inspect(|socket| socket.note(event.flags));
            }
            if !rest.is_empty() {
                break;
            }
        }
        let task = self.ready.lock().pop();
        let has_run = task.map(Task::run).is_some();
        TURNING.set(outer);
        has_run
    }

    /// Leaves the tasks that are ready to a thread that sleeps on the descriptor.
    pub fn leave(&self) {
        if self.ready.lock().tasks.iter().any(|tasks| !tasks.is_empty()) {
            self.ring();
        }
    }

    fn queue(&self, task: Arc<Task>) {
        self.ready.lock().tasks[task.priority as usize].push_back(task);
        if !std::ptr::eq(TURNING.get(), self) {
            self.ring();
        }
    }

    fn ring(&self) {
        rustix::io::write(&self.doorbell, &1u64.to_ne_bytes()).expect("an eventfd takes 2^64 rings");
    }
}

impl Ready {
    fn pop(&mut self) -> Option<Arc<Task>> {
        let favoured = self.tasks[TURNS[self.turn] as usize].pop_front();
        let task = favoured.or_else(|| self.tasks.iter_mut().find_map(VecDeque::pop_front))?;
        self.turn = (self.turn + 1) % TURNS.len();
        Some(task)
    }
}

impl AsFd for Reactor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use futures::FutureExt;
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;

    #[test]
    fn busy_demand_reads_starve_no_change_and_a_dropped_task_runs_no_more() {
        let (reactor, counts) = (Reactor::new().unwrap(), Arc::new([0, 0, 0].map(AtomicU64::new)));
        let tasks = [Priority::Demand, Priority::Prefetch, Priority::Changes].map(|priority| {
            let counts = counts.clone();
            reactor.spawn(priority, async move {
                while counts[priority as usize].fetch_add(1, Relaxed) < 1000 {
                    yield_now().await;
                }
            })
        });
        assert!((0..40).all(|_| reactor.turn()));
        drop(tasks);
        while reactor.turn() {}
        assert_eq!(Arc::into_inner(counts).unwrap().map(AtomicU64::into_inner), [20, 10, 10]);
    }

    #[test]
    fn a_sleeper_hears_of_a_task_that_is_woken_from_outside_or_left_ready() {
        let (reactor, (send, receive)) = (Reactor::new().unwrap(), tokio::sync::oneshot::channel());
        let is_readable =
            || poll(&mut [PollFd::new(&reactor, PollFlags::IN)], Some(&Timespec::default())) == Ok(1);
        let task = reactor.spawn(Priority::Changes, receive.then(|value| yield_now().map(|()| value)));
        assert!(reactor.turn() && !reactor.turn() && !is_readable());
        send.send(7).unwrap();
        assert!(is_readable() && reactor.turn() && !is_readable());
        reactor.leave();
        assert!(is_readable() && reactor.turn());
        assert_eq!(task.now_or_never(), Some(Ok(7)));
    }
}
