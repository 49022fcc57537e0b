//! The two ways in which an event loop hears of faults.
//!
//! A userfaultfd has them all. But it has one lock, gives the oldest fault to whoever reads it, and does not say which
//! CPU that came from. So a poller goes by its own CPU's *fault log* instead, which also has the thread's registers. The
//! fault is then never read: waking its thread takes it off the queue. What the log misses, a later read finds.

use std::io;
use std::mem::MaybeUninit;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{Timespec, epoll};
use sk_cache::control::fork;
use sk_cache::table::{PAGE, Page};
use sk_cache::{Fault, FaultKind, Missed, Waiter};
use sk_protocol::page::SpaceId;
use sk_sys::fault_log::{FaultLog, Registers};
use sk_sys::userfaultfd::{self, Event};
use sk_time_budget::time;

use super::EventLoop;
use crate::KillReason;
use crate::job::Paged;
use crate::poller::key;
use crate::process::Process;
use crate::runahead::{Plan, ThreadRunahead};
use crate::signals::{ALARM, DOORBELL};

/// Logs make every fault on their CPUs a little dearer, so they wait until a loop has missed this often.
const MISSES_BEFORE_LOG: u64 = 256;
/// Earlier faults were most likely served by the kernel itself.
const MOST_LOGGED: usize = 8;
/// So many events are read from one space before the others have their turn.
const MOST_EVENTS: usize = 64;
/// And by a loop that has a log. Most of what it would read is in other CPUs' logs, and each read walks the whole queue
/// under the lock that every fault and every wake-up needs.
const MOST_EVENTS_WITH_LOG: usize = 4;
/// With so many fetches in flight, a sleeper takes the answers that have come before it reads another fault.
const MOST_DEMANDS: usize = 16;
const EVENTS_TIMEOUT: Duration = Duration::from_micros(100);
/// An id may come to be another's, whose registers must not be run on this job's memory. One is kept this long in
/// [`KnownThreads`], and as long again by a loop.
const IDS_LAST: Duration = Duration::from_millis(250);

/// One for each of the job's CPUs. If the kernel allows none, the job does without runahead.
#[derive(Default)]
pub struct Logs(OnceLock<Vec<Arc<FaultLog>>>);

impl Logs {
    /// For a loop that does not know which CPU a fault came from.
    fn latest_at(&self, page: Page) -> Option<Registers> {
        let mut recent =
            self.0.get()?.iter().flat_map(|log| log.between(0, log.head()).take(MOST_LOGGED / 2));
        recent.find(|registers| registers.address / PAGE == page)
    }
}

/// The threads that any loop has identified, by their ids in our own pid namespace, and when. It spares a read for each
/// CPU that a thread visits. Nobody waits for it, as its holder may have been preempted.
#[derive(Default)]
pub struct KnownThreads(Mutex<FxHashMap<i32, (Thread, Instant)>>);

impl KnownThreads {
    fn get(&self, id: i32, now: Instant) -> Option<Thread> {
        let mut known = self.0.try_lock()?;
        known.retain(|_, (_, since)| now.saturating_duration_since(*since) < IDS_LAST);
        known.get(&id).map(|(thread, _)| thread.clone())
    }

    fn insert(&self, id: i32, thread: &Thread, now: Instant) {
        if let Some(mut known) = self.0.try_lock() {
            known.insert(id, (thread.clone(), now));
        }
    }

    /// Whoever holds the lock is a poller, which has yet to stop and do this too.
    pub fn forget(&self) {
        if let Some(mut known) = self.0.try_lock() {
            known.clear();
        }
    }
}

#[derive(Default)]
pub struct Faults {
    misses: u64,
    /// Its own CPU's, while it polls.
    log: Option<Arc<FaultLog>>,
    head: u64,
    /// Our own faults are logged too, and no read would explain them.
    own_process: i32,
    /// By their ids in our own pid namespace.
    threads: FxHashMap<i32, Thread>,
    threads_since: Option<Instant>,
    /// Logged faults that have been left for a read to explain.
    unexplained: Vec<Registers>,
    /// What is to be done for a thread before it is woken.
    pub plan: Option<Plan>,
    /// The threads of the last two faults that were served from the log.
    pub last_threads: [u32; 2],
    /// The last of those, and what spinning would have gained it lately.
    pub candidate: (u32, i32),
}

#[derive(Clone)]
pub struct Thread {
    pub id: u32,
    pub paged: Paged,
    runahead: Arc<ThreadRunahead>,
    /// The page of its last logged fault, if the table said that it was there already.
    stale: Option<Page>,
}

impl Faults {
    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }

    pub fn has_news(&self) -> bool {
        self.log.iter().any(|log| log.head() != self.head)
    }

    pub fn has_unexplained(&self) -> bool {
        !self.unexplained.is_empty()
    }

    pub fn follow_log(&mut self, logs: &Logs, index: usize) {
        if self.log.is_none() && logs.0.get().is_some() {
            self.own_process = std::process::id() as i32;
            self.log = logs.0.get().and_then(|logs| logs.get(index).cloned());
        }
    }

    fn expire_ids(&mut self, now: Instant) {
        if self.threads_since.is_none_or(|since| now - since > IDS_LAST) {
            self.threads.clear();
            self.threads_since = Some(now);
        }
    }

    /// For when polling ends. Threads are forgotten too, as they keep their processes' descriptors open.
    pub fn forget(&mut self) {
        self.log = None;
        self.threads.clear();
        self.unexplained.clear();
        self.plan = None;
    }
}

impl EventLoop {
    /// Serves the faults that this CPU has logged. Says whether there were some, and it could serve them all.
    pub(super) fn serve_logged(&mut self, now: Instant) -> bool {
        let faults = &mut self.faults;
        let Some(log) = &faults.log else { return false };
        let (old, mut latest) = (std::mem::replace(&mut faults.head, log.head()), Vec::<Registers>::new());
        for registers in log.between(old, faults.head).take(MOST_LOGGED) {
            let is_superseded = latest.iter().any(|later| later.thread == registers.thread);
            if registers.process != faults.own_process && !is_superseded {
                latest.push(registers);
            }
        }
        faults.expire_ids(now);
        faults.unexplained.clear();
        for &registers in latest.iter().rev() {
            if !self.faults.threads.contains_key(&registers.thread) {
                let known = self.all.known.get(registers.thread, now);
                self.faults.threads.extend(known.map(|thread| (registers.thread, thread)));
            }
            let page = Some(registers.address / PAGE);
            let thread = self.faults.threads.get(&registers.thread).filter(|it| it.stale != page).cloned();
            let missed = thread.map_or(Missed::Ignored, |it| {
                let missed = self.serve_own(&it, FaultKind::Unknown, registers, now);
                self.consider_seating(&it, &registers, missed, now);
                missed
            });
            // If it comes again, the table is wrong about the page, and only a read tells how.
            if let Some(thread) = self.faults.threads.get_mut(&registers.thread) {
                thread.stale = page.filter(|_| missed == Missed::Stale);
            }
            self.faults.unexplained.extend(Some(registers).filter(|_| missed == Missed::Ignored));
        }
        !latest.is_empty() && self.faults.unexplained.is_empty()
    }

    /// Reads the userfaultfds that have something to say, waiting up to `timeout` for one. Returns how many of their
    /// faults were news to the cache.
    pub(super) fn serve_reported(&mut self, timeout: Option<Duration>) -> usize {
        let (all, mut served) = (self.all.clone(), 0);
        let mut events = [MaybeUninit::uninit(); 32];
        let timeout = timeout.map(|timeout| Timespec::try_from(timeout).expect("it is short"));
        let Ok((events, _)) = epoll::wait(&all.job.signals.epoll, &mut events, timeout.as_ref()) else {
            return 0;
        };
        let spaces =
            events.iter().map(|event| event.data.u64()).filter(|key| !matches!(*key, DOORBELL | ALARM));
        let most = if self.faults.has_log() { MOST_EVENTS_WITH_LOG } else { MOST_EVENTS };
        for paged in spaces.filter_map(|id| all.job.find(SpaceId(id))) {
            for count in 1..=most {
                match self.next_fault(&paged) {
                    Ok(Some(fault)) => served += usize::from(self.serve_reported_fault(&paged, fault)),
                    Ok(None) => break,
                    Err(error) => all
                        .job
                        .signals
                        .kill(KillReason::Supervision(format!("its page faults could not be read: {error}"))),
                }
                // A sleeper's thread need not wait for the others', since it will run on another CPU.
                if !all.job.signals.is_polling() {
                    self.run_ahead_and_wake();
                    while self.load.demands >= MOST_DEMANDS && self.receive() {}
                }
                if count == most && paged.process.crowd.is_gathering(&paged.process.uffd) {
                    all.tend_crowd(paged.process.clone());
                }
                // A fault that is read now would only be woken to fault again, which is dear in a crowd.
                if paged.process.crowd.is_gathered() && all.job.cache.is_short_of_room() {
                    break;
                }
            }
        }
        self.faults.unexplained.clear();
        served
    }

    /// Deals with the events before it.
    fn next_fault(&self, paged: &Paged) -> io::Result<Option<userfaultfd::Fault>> {
        let job = &self.all.job;
        let _events = loop {
            // A poller has other work, and will be back. A sleeper must see to it that the holder gets a CPU.
            let is_polling = job.signals.is_polling();
            match paged.space.events.try_lock_for(if is_polling { Duration::ZERO } else { EVENTS_TIMEOUT }) {
                Some(events) => break events,
                None if is_polling => return Ok(None),
                None => sk_cache::Host::contended(&*job.signals),
            }
        };
        loop {
            match paged.process.uffd.next_event()? {
                Some(Event::Fault(fault)) => return Ok(Some(fault)),
                Some(Event::Fork(uffd)) => {
                    let child = job.add(Process::new(uffd, job.pipes.clone()));
                    fork::add_child(&job.cache, paged.space.id, child.space.clone())
                        .map_err(|_| io::Error::other("a process forked unseen"))?;
                    self.all.listen_to(&child)?;
                }
                // The supervisor says what moved. The event is wanted only because it keeps the mapping registered.
                Some(Event::Remap) => {}
                None => return Ok(None),
            }
        }
    }

    /// Says whether it began a fill.
    fn serve_reported_fault(&mut self, paged: &Paged, fault: userfaultfd::Fault) -> bool {
        let (job, page, now) = (self.all.job.clone(), fault.address / PAGE, Instant::now());
        if job.signals.pollers.iter().any(|poller| poller.will_wake.load(SeqCst) == key(paged.space.id, page))
        {
            return false;
        }
        let kind = if fault.protected { FaultKind::Protected } else { FaultKind::Missing };
        let own = self.faults.unexplained.iter().find(|registers| registers.address / PAGE == page).copied();
        let logged = if job.signals.is_polling() { own } else { self.all.logs.latest_at(page) };
        self.faults.expire_ids(now);
        let is_known = |registers: &Registers| {
            self.faults.threads.get(&registers.thread).is_some_and(|it| it.id == fault.thread)
        };
        let missed = match logged
            .filter(|registers| is_known(registers) || job.resolve(fault.thread) == Some(registers.thread))
        {
            Some(registers) => {
                let thread = Thread {
                    id: fault.thread,
                    paged: paged.clone(),
                    runahead: self.all.runahead.of(paged, fault.thread),
                    stale: None,
                };
                if self.faults.has_log() {
                    self.all.known.insert(registers.thread, &thread, now);
                }
                self.faults.threads.insert(registers.thread, thread.clone());
                self.serve_own(&thread, kind, registers, now)
            }
            None => self.serve(paged, fault.thread, page, kind, None, now).0,
        };
        if missed == Missed::Other && !fault.protected && paged.process.fail_own_read(page) {
            job.signals.kill(KillReason::dropped_unseen(fault.address));
        }
        matches!(missed, Missed::Fill { .. })
    }

    /// For a thread that faulted on this CPU, or spins for it.
    pub(super) fn serve_own(
        &mut self,
        thread: &Thread,
        kind: FaultKind,
        registers: Registers,
        now: Instant,
    ) -> Missed {
        let site = Some((registers.instruction, registers.address));
        let (missed, waiter) =
            self.serve(&thread.paged, thread.id, registers.address / PAGE, kind, site, now);
        if let Missed::Fill { pages, fetched } = missed {
            self.faults.last_threads = [thread.id, self.faults.last_threads[0]];
            if self.faults.plan.is_none() {
                self.faults.plan = thread.runahead.plan(&self.all.job, &waiter, registers, pages, fetched);
            }
        }
        missed
    }

    fn serve(
        &mut self,
        paged: &Paged,
        thread: u32,
        page: Page,
        kind: FaultKind,
        site: Option<(u64, u64)>,
        since: Instant,
    ) -> (Missed, Waiter) {
        let waiter = Waiter { space: paged.space.clone(), page, thread, since, is_delayed: false };
        let missed = self.with_lane(|lane| {
            let _timer = time!("fault: plan");
            lane.fault(Fault { waiter: waiter.clone(), kind, site })
        });
        self.faults.misses += u64::from(matches!(missed, Missed::Fill { fetched: 1.., .. }));
        if let Some(cpus) = self.all.job.cpus.get().filter(|_| self.faults.misses == MISSES_BEFORE_LOG) {
            self.all.logs.0.get_or_init(|| {
                cpus.iter().map_while(|&cpu| FaultLog::open(cpu).ok().map(Arc::new)).collect()
            });
        }
        (missed, waiter)
    }

    /// Promises to wake a thread that is ready, although that may take a while.
    pub(super) fn hold(&self, waiter: &Waiter) {
        self.all.job.signals.pollers[self.index].will_wake.store(key(waiter.space.id, waiter.page), SeqCst);
    }
}
