//! The threads that serve a job's faults, and do its prefetches and evictions: one event loop for each CPU.
//!
//! While faults are rare the loops sleep in `epoll`. That crosses CPUs twice for each fault, which costs several times
//! what the fetch does. So while they are frequent, a `watchdog` has the loops poll.

mod attending;
mod faults;
mod polling;
mod sleeping;
mod watchdog;

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_cache::reclaim::Reclaimer;
use sk_cache::{Cache, Host, Waiter};
use sk_time_budget::time;

use self::attending::Seats;
use self::faults::{Faults, KnownThreads, Logs};
use self::watchdog::Watchdog;
use crate::housekeeping::Housekeeping;
use crate::job::{Job, Paged};
use crate::lanes::{Lanes, Load};
use crate::meter::Meter;
use crate::process::Process;
use crate::runahead::{Context, Engine, Plan, Runahead};

/// One of them may wait for the kernel, which may wait for another to read an event.
const LEAST_LOOPS: usize = 2;
const SPARE_LOOPS_NAP: Duration = Duration::from_millis(2);

/// [`Reclaimer::step`] or [`Reclaimer::short_step`].
type Step = fn(&Reclaimer, &Cache) -> bool;

/// What a job's event loops share.
pub struct EventLoops {
    pub job: Arc<Job>,
    pub housekeeping: Arc<Housekeeping>,
    pub meter: Arc<Meter>,
    lanes: Lanes,
    logs: Logs,
    known: KnownThreads,
    seats: Seats,
    runahead: Runahead,
    watchdog: Watchdog,
    started: Mutex<usize>,
    /// Loops that are in the middle of an eviction.
    evicting: Apart<AtomicUsize>,
    /// As [`Lanes::stamp`]s: when a poller last had nothing to do, and before when reclaiming is no use.
    last_idle: Apart<AtomicU64>,
    next_reclaim: Apart<AtomicU64>,
    /// When one was last idle that no thread had needed for some time.
    last_vacant: Apart<AtomicU64>,
    /// When a poller last read the userfaultfds.
    last_sweep: Apart<AtomicU64>,
    /// How many write-backs had ended when a step of reclaiming last failed.
    ended_at_failure: Apart<AtomicU64>,
}

/// Has a cache line to itself, so that writing it does not slow the readers of its neighbours.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

impl<T> std::ops::Deref for Apart<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// One thread's own part.
struct EventLoop {
    /// Each step clones this, so the count must be one that no other CPU writes to.
    #[expect(clippy::redundant_allocation)]
    all: Rc<Arc<EventLoops>>,
    index: usize,
    faults: Faults,
    engine: Engine,
    /// Threads that can go on, and have yet to be woken.
    ready: Vec<Waiter>,
    load: Load,
}

impl EventLoops {
    pub fn new(job: Arc<Job>) -> Arc<Self> {
        let (started, evicting, last_idle, next_reclaim, last_vacant, last_sweep, runahead) =
            Default::default();
        let (lanes, housekeeping) = (
            Lanes::new(job.clone(), job.signals.pollers.len().max(LEAST_LOOPS)),
            Housekeeping::new(job.clone()),
        );
        Arc::new(Self {
            job,
            housekeeping,
            meter: Arc::default(),
            lanes,
            logs: Logs::default(),
            known: KnownThreads::default(),
            seats: Seats::default(),
            runahead,
            watchdog: Watchdog::new(),
            started,
            evicting,
            last_idle,
            next_reclaim,
            last_vacant,
            last_sweep,
            ended_at_failure: Apart::default(),
        })
    }

    /// Serves a space from now on, and starts the first loops if it is the first.
    pub fn listen_to(self: &Arc<Self>, paged: &Paged) -> io::Result<()> {
        self.start_first()?;
        if self.job.space_count() == 2 {
            self.housekeeping.wake();
        }
        self.job.listen_to(paged)
    }

    pub fn start_first(self: &Arc<Self>) -> io::Result<()> {
        self.start(LEAST_LOOPS)
    }

    pub fn close(&self) {
        self.job.signals.close();
        self.watchdog.close();
        self.housekeeping.close();
    }

    fn start(self: &Arc<Self>, count: usize) -> io::Result<()> {
        let mut started = self.started.lock();
        while *started < count {
            let (all, index) = (self.clone(), *started);
            let (faults, engine, ready, load) = Default::default();
            self.job.spawn("paging", move || {
                EventLoop { all: Rc::new(all), index, faults, engine, ready, load }.run()
            })?;
            *started += 1;
        }
        Ok(())
    }

    /// Without a thread for that, the process is merely slow.
    fn tend_crowd(self: &Arc<Self>, process: Arc<Process>) {
        let all = self.clone();
        let _ = self.job.spawn("crowd", move || {
            all.job.signals.crowds.fetch_add(1, Relaxed);
            process.crowd.tend(&process.uffd);
            all.job.signals.crowds.fetch_sub(1, Relaxed);
        });
    }

    /// Takes one step towards fitting the cache, and says whether any could be taken.
    fn reclaim(&self, step: Step) -> bool {
        let _timer = time!("evict: choose, digest, records");
        let (job, began) = (&self.job, Instant::now());
        if job.signals.is_polling() {
            job.pages.poll_writes();
        }
        let has_worked = step(&job.reclaimer, &job.cache);
        if has_worked {
            job.signals.statistics.record_background_work(began.elapsed());
            self.housekeeping.note_eviction();
        }
        has_worked
    }
}

impl EventLoop {
    fn run(mut self) {
        let signals = self.all.job.signals.clone();
        while !signals.is_closed() {
            let cpu = self.all.job.cpus.get().and_then(|cpus| cpus.get(self.index)).copied();
            match cpu.filter(|_| self.index < signals.pollers.len()) {
                _ if !signals.is_polling() => self.sleep_and_serve(),
                Some(cpu) => self.poll(cpu),
                // It has no CPU to poll on, and only sees its last fetches through.
                None if self.receive() || !self.all.lanes.is_idle(self.index) => {}
                None => std::thread::sleep(SPARE_LOOPS_NAP),
            }
        }
    }

    fn wake_ready(&mut self) {
        let signals = &self.all.job.signals;
        if let Some(me) = signals.pollers.get(self.index) {
            me.will_wake.store(0, std::sync::atomic::Ordering::SeqCst);
            me.served.fetch_add(self.ready.len() as u64, Relaxed);
        }
        self.ready.drain(..).for_each(|waiter| signals.resume(waiter));
    }

    /// What is to be done for a thread before it is woken, once its page is in.
    fn take_due_plan(&mut self) -> Option<Plan> {
        self.faults.plan.take_if(|plan| self.ready.iter().any(|waiter| plan.is_for(waiter)))
    }

    fn with_runahead<T>(&mut self, work: impl FnOnce(&mut Context) -> T) -> T {
        let _timer = time!("runahead, with its waits");
        let EventLoops { job, lanes, runahead, .. } = &**self.all;
        work(&mut Context { job, lanes, lane: self.index, engine: &mut self.engine, all: runahead })
    }

    fn with_lane<T>(&mut self, work: impl FnOnce(&mut crate::lanes::Lane) -> T) -> T {
        let (result, load) = self.all.lanes.with(self.index, &mut self.ready, work);
        self.load = load;
        result
    }
}
