//! Handlers that take the place of the idle loop.
//!
//! Each is pinned to one of the job's CPUs in the idle class. When a thread faults and sleeps, its own CPU goes
//! straight to the poller, which fetches the page. The scheduler counts that CPU as idle, so it puts the woken
//! thread back there. No other CPU is interrupted and none is halted.
//!
//! The price is that any other thread preempts a poller, for up to a second. So waking the thread is a poller's
//! last act, and a sleeper promotes any poller that it finds held up in the middle of a fault.

use std::cell::Cell;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use sk_memory_client::Urgency;
use sk_sys::scheduling;
use sk_sys::userfaultfd::Fault;

use super::mailbox::{Homes, Letter, Mailbox};
use super::{Inbox, Mail, process_of, serve};
use crate::fill::Filler;
use crate::job::{Job, confine_to};
use crate::process::Process;
use crate::table::pages_of;
use crate::worker;

/// A gap this long between two polls means that another thread had the CPU, and it has probably just faulted.
const PREEMPTED: Duration = Duration::from_micros(4);
/// How long a poller leaves a fault to the poller whose CPU it came from.
const COURTESY: Duration = Duration::from_micros(15);
/// A poller that has had nothing to do for this long takes over a thread that waits at another.
const UNEMPLOYED: Duration = Duration::from_micros(100);
/// A fault that the watcher finds to have waited this long in a mailbox is open to all.
const ABANDONED: Duration = Duration::from_millis(3);
/// A poller that has had no fault for this many checks, while others have, rests until one comes from its CPU.
const IDLE_CHECKS: u32 = 4;
/// An errand is as good a reason to poll as this many faults.
const FAULTS_PER_ERRAND: u32 = 16;

pub struct Pollers {
    on: AtomicBool,
    dismissed: AtomicBool,
    started: AtomicBool,
    pollers: Vec<Poller>,
    homes: Homes,
    /// Since the last check there has been work that a resting poller might take.
    strayed: AtomicBool,
}

#[derive(Default)]
#[repr(align(128))]
struct Poller {
    index: usize,
    cpu: usize,
    mailbox: Mailbox,
    thread: OnceLock<Thread>,
    id: AtomicI32,
    /// Counts three to a fault: taking it, being done with it, and having woken its thread.
    steps: AtomicU64,
    steps_at_last_check: AtomicU64,
    served: AtomicU32,
    idle_checks: AtomicU32,
    promoted: AtomicBool,
    /// It would not get to a letter for a long time.
    is_away: AtomicBool,
    /// It was promoted only to send a thread elsewhere, and its others should stay.
    is_repelling: AtomicBool,
}

/// What the pollers did since they were last inspected.
#[derive(Default)]
pub struct Round {
    pub served: u32,
    pub rescued: u32,
    pub busy: bool,
    /// The CPUs whose pollers rest.
    pub resting: Vec<usize>,
}

impl Pollers {
    pub fn new(job: &Job) -> Self {
        let pollers = job
            .cpus
            .get()
            .into_iter()
            .flatten()
            .enumerate()
            .map(|(index, &cpu)| Poller { index, cpu, ..Poller::default() })
            .collect();
        Self {
            on: false.into(),
            dismissed: false.into(),
            started: false.into(),
            pollers,
            homes: Homes::new(),
            strayed: false.into(),
        }
    }

    pub fn are_on(&self) -> bool {
        self.on.load(SeqCst)
    }

    pub fn turn_on(&self, job: &Arc<Job>, inbox: &Arc<Inbox>) -> io::Result<()> {
        self.on.store(true, SeqCst);
        if !self.started.swap(true, SeqCst) {
            for index in 0..self.pollers.len() {
                let inbox = inbox.clone();
                job.spawn("poller", move |job| {
                    job.node.with_reader(Urgency::Demand, |reader| {
                        reader.set_cpu_is_spare(true);
                        inbox.pollers.pollers[index].run(&job, &inbox, &mut Filler::new(&job, reader));
                        reader.set_cpu_is_spare(false);
                    });
                })?;
            }
        }
        self.unpark();
        Ok(())
    }

    /// Nobody will watch the pollers now, so they finish what they are doing in the normal class.
    pub fn turn_off(&self) {
        self.on.store(false, SeqCst);
        self.pollers.iter().for_each(Poller::promote);
    }

    /// A fault that has waited this long for its own poller, and that poller.
    fn waiting(&self, age: Duration) -> Option<(Letter, &Poller)> {
        self.pollers.iter().find_map(|poller| Some((poller.mailbox.take(age)?, poller)))
    }

    /// Serves a fault that waits at a busy poller, so that its thread will wake on the caller's CPU.
    ///
    /// The scheduler thinks both CPUs idle, and would leave their threads crowded together for good. But it moves
    /// a woken thread to its waker's CPU if the old one has more load, which a promoted poller gives it.
    fn adopt(&self, filler: &mut Filler) -> bool {
        let Some((letter, home)) = self.waiting(COURTESY) else { return false };
        filler.serve(&letter.process, letter.fault, false);
        if filler.served_thread().is_some() {
            home.promote();
            home.is_repelling.store(true, SeqCst);
        }
        true
    }

    fn steps(&self) -> u64 {
        self.pollers.iter().map(|poller| poller.steps.load(Relaxed).div_ceil(3)).sum()
    }

    pub fn dismiss(&self) {
        self.dismissed.store(true, SeqCst);
        self.unpark();
    }

    fn unpark(&self) {
        for poller in &self.pollers {
            poller.idle_checks.store(0, Relaxed);
            poller.thread.get().into_iter().for_each(Thread::unpark);
        }
    }

    /// Promotes each poller that is still in the step that it was in last time.
    pub fn inspect(&self) -> Round {
        let mut round = Round::default();
        for poller in &self.pollers {
            let steps = poller.steps.load(SeqCst);
            let is_stuck = poller.steps_at_last_check.swap(steps, Relaxed) == steps && steps % 3 != 0;
            if is_stuck && !poller.promoted.load(SeqCst) {
                poller.promote();
                // In the last step it has most likely just been preempted by the thread that it woke.
                round.rescued += u32::from(steps % 3 == 1);
            }
            round.busy |= steps % 3 == 1;
            let served = poller.served.swap(0, Relaxed);
            let idle_checks = if served > 0 { 0 } else { poller.idle_checks.load(Relaxed).saturating_add(1) };
            poller.idle_checks.store(idle_checks, Relaxed);
            round.served += served;
            round.resting.extend(poller.may_rest().then_some(poller.cpu));
        }
        // The watcher must not get stuck serving it, so its thread faults again, for whoever is free.
        while let Some((Letter { process, fault, .. }, _)) = self.waiting(ABANDONED) {
            self.homes.set(fault.thread, None);
            process.wake(&pages_of(&(fault.address..fault.address + 1)));
        }
        if self.strayed.swap(false, Relaxed) || round.served == 0 {
            self.unpark();
        }
        round
    }
}

impl Poller {
    fn promote(&self) {
        match self.id.load(SeqCst) {
            0 => {}
            // In this order, it cannot end up believing that it is idle when it is not.
            id => self.promoted.store(scheduling::set_idle(id, false).is_ok(), SeqCst),
        }
    }

    fn run(&self, job: &Arc<Job>, inbox: &Inbox, filler: &mut Filler) {
        confine_to(&[self.cpu]);
        self.thread.get_or_init(std::thread::current);
        self.id.store(rustix::thread::gettid().as_raw_nonzero().get(), SeqCst);
        while !inbox.pollers.dismissed.load(SeqCst) {
            self.promoted.store(true, SeqCst);
            self.poll(job, inbox, filler);
            let _ = scheduling::set_idle(0, false);
            // Whoever posts a letter comes here afterwards, so none is left behind.
            for letter in inbox.pollers.pollers.iter().flat_map(|poller| poller.mailbox.take_all()) {
                filler.serve(&letter.process, letter.fault, false);
                filler.wake_served();
            }
            if !inbox.pollers.dismissed.load(SeqCst) {
                std::thread::park();
            }
        }
        self.id.store(0, SeqCst);
    }

    fn poll(&self, job: &Arc<Job>, inbox: &Inbox, filler: &mut Filler) {
        let pollers = &inbox.pollers;
        let mut last_served: Weak<Process> = Weak::new();
        let mut clock = Instant::now();
        let mut last_busy = clock;
        // How many faults had been taken when one was last seen waiting.
        let mut seen_waiting = None;
        while pollers.are_on() && !self.may_rest() {
            if self.promoted.load(Relaxed) && self.promoted.swap(false, SeqCst) {
                let _ = scheduling::set_idle(0, true);
                continue;
            }
            let was_preempted =
                spin(&mut clock, || self.mailbox.has_mail() || job.errands.any() || job.chores.is_due());
            if was_preempted {
                last_busy = clock;
            }
            let is_queued_here = Cell::new(false);
            // The thread that has just given up this CPU is most likely of the process that we last served.
            let read = |process: Option<Arc<Process>>, filler: &mut Filler| {
                process.is_some_and(|process| {
                    serve(job, &process, filler, |fault| {
                        let home = self.forward(pollers, &process, fault);
                        is_queued_here.set(home == Some(self.index));
                        home.is_some()
                    })
                })
            };
            if was_preempted && self.step(job, pollers, filler, |filler| read(last_served.upgrade(), filler))
            {
                // If that fault was another's, ours is still to be read.
                if !is_queued_here.take() {
                    clock -= 2 * PREEMPTED;
                    continue;
                }
            }
            if self.mailbox.has_mail()
                && self.step(job, pollers, filler, |filler| open(self.mailbox.take(Duration::ZERO), filler))
            {
                continue;
            }
            match inbox.check(false) {
                Some(Mail::Stop) => return,
                Some(Mail::From(id)) => {
                    let taken = Some(pollers.steps());
                    if was_preempted || std::mem::replace(&mut seen_waiting, taken) == taken {
                        self.step(job, pollers, filler, |filler| {
                            read(
                                process_of(job, id).inspect(|process| last_served = Arc::downgrade(process)),
                                filler,
                            )
                        });
                    }
                }
                None if pollers.pollers.iter().any(|poller| poller.mailbox.has_mail()) => {
                    if clock - last_busy > UNEMPLOYED {
                        self.step(job, pollers, filler, |filler| pollers.adopt(filler));
                    }
                }
                None => {
                    seen_waiting = None;
                    if self.help(job, pollers, filler) {
                        clock = Instant::now();
                    }
                    // A thread that has had more than its share does not preempt even us, until the next tick.
                    std::thread::yield_now();
                }
            }
        }
    }

    /// Does one piece of the work that any idle poller may take, if there is some.
    fn help(&self, job: &Arc<Job>, pollers: &Pollers, filler: &mut Filler) -> bool {
        let work = |filler: &mut Filler| {
            self.do_chore(job, pollers, false) || filler.run_errand() || self.join_party(job, pollers, filler)
        };
        let helped = (job.errands.any() || job.chores.is_due()) && self.step(job, pollers, filler, work);
        if helped {
            self.served.fetch_add(FAULTS_PER_ERRAND, Relaxed);
        }
        helped
    }

    fn may_rest(&self) -> bool {
        self.idle_checks.load(Relaxed) >= IDLE_CHECKS
    }

    /// Queues a fault at the poller on its thread's CPU, and says which, unless this one should serve it now.
    fn forward(&self, pollers: &Pollers, process: &Arc<Process>, fault: Fault) -> Option<usize> {
        let home = &pollers.pollers[pollers.homes.of(fault.thread)?];
        if home.mailbox.has_mail() {
            pollers.strayed.store(true, Relaxed);
        } else if home.index == self.index {
            return None;
        }
        (!home.may_rest() && !home.is_away.load(Relaxed) && home.mailbox.post(process, fault))
            .then_some(home.index)
    }

    /// Runs `serve` where the watcher can see it, and wakes the thread that it served.
    fn step(
        &self,
        job: &Arc<Job>,
        pollers: &Pollers,
        filler: &mut Filler,
        serve: impl FnOnce(&mut Filler) -> bool,
    ) -> bool {
        self.steps.fetch_add(1, SeqCst);
        // If polling has just ended, whoever ended it may have missed our last demotion.
        let served = pollers.are_on() && serve(filler);
        if filler.has_trip() {
            // Resting pollers can run its errands.
            pollers.strayed.store(true, Relaxed);
            self.at_length(pollers, || filler.scout());
        }
        if filler.served_thread().is_some() && job.chores.is_overdue() {
            // If its thread were woken first, it would go and take another poller's CPU.
            self.do_chore(job, pollers, true);
        }
        if served {
            self.served.fetch_add(1, Relaxed);
            self.idle_checks.store(0, Relaxed);
        }
        self.steps.fetch_add(1, SeqCst);
        if let Some(thread) = filler.served_thread() {
            // If the thread lives here, it will fault again before we next run.
            let home = pollers.homes.of(thread);
            pollers.homes.set(thread, Some(self.index));
            if self.is_repelling.load(Relaxed) && self.is_repelling.swap(false, SeqCst) {
                self.demote(pollers);
            }
            let before = scheduling::preemptions();
            filler.wake_served();
            let is_here = scheduling::preemptions() != before;
            if !is_here {
                // It is most likely still where it was.
                pollers.homes.set(thread, home.filter(|&home| home != self.index));
                pollers.strayed.store(true, Relaxed);
            }
        }
        self.steps.fetch_add(1, SeqCst);
        served
    }

    fn join_party(&self, job: &Job, pollers: &Pollers, filler: &mut Filler) -> bool {
        let is_invited = job.errands.is_inviting();
        if is_invited {
            self.at_length(pollers, || filler.join_party());
        }
        is_invited
    }

    fn do_chore(&self, job: &Arc<Job>, pollers: &Pollers, is_keeping_a_thread: bool) -> bool {
        let is_ours = job.chores.take();
        if is_ours {
            self.at_length(pollers, || worker::do_chore(job, is_keeping_a_thread));
        }
        is_ours
    }

    /// Does something long. Every thread that wakes meanwhile would choose this CPU if it looked idle.
    fn at_length(&self, pollers: &Pollers, work: impl FnOnce()) {
        self.promote();
        self.is_away.store(true, Relaxed);
        work();
        self.is_away.store(false, Relaxed);
        self.demote(pollers);
    }

    /// For the middle of a step, when the watcher may have left.
    fn demote(&self, pollers: &Pollers) {
        self.promoted.store(false, SeqCst);
        let _ = scheduling::set_idle(0, true);
        if !pollers.are_on() {
            self.promote();
        }
    }
}

/// Serves a letter, if there is one.
fn open(letter: Option<Letter>, filler: &mut Filler) -> bool {
    letter.map(|letter| filler.serve(&letter.process, letter.fault, false)).is_some()
}

/// Watches the clock for up to [`COURTESY`] or until work comes, and says whether it jumped. Polling the kernel
/// all that time would contend for the very locks that a faulting thread needs.
fn spin(clock: &mut Instant, has_work: impl Fn() -> bool) -> bool {
    let deadline = *clock + COURTESY;
    loop {
        let before = std::mem::replace(clock, Instant::now());
        if *clock - before > PREEMPTED {
            return true;
        }
        if *clock > deadline || has_work() {
            return false;
        }
        std::hint::spin_loop();
    }
}
