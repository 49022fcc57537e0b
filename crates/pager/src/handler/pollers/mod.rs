//! Handlers that take the place of the idle loop.
//!
//! Each is pinned to one of the job's CPUs in the idle class. When a thread faults and sleeps, its own CPU goes
//! straight to the poller, which fetches the page. The scheduler counts that CPU as idle, so it puts the woken
//! thread back there. No other CPU is interrupted and none is halted.
//!
//! The price is that any other thread preempts a poller, for up to a second. So waking the thread is a poller's
//! last act, and a sleeper promotes any poller that it finds held up in the middle of a fault.

mod mailbox;
mod poller;
mod shift;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use sk_memory_client::Urgency;

use self::mailbox::{Homes, Letter};
use self::poller::{Phase, Poller};
use super::Inbox;
use crate::fill::Filler;
use crate::job::Job;
use crate::table::pages_of;

/// A fault that the watcher finds to have waited this long in a mailbox is open to all.
const ABANDONED: Duration = Duration::from_millis(3);

/// All of one job's pollers.
pub struct Pollers {
    on: AtomicBool,
    dismissed: AtomicBool,
    started: AtomicBool,
    pollers: Vec<Poller>,
    homes: Homes,
    /// Since the last check there has been work that a resting poller might take.
    help_is_wanted: AtomicBool,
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
            .map(|(index, &cpu)| Poller::new(index, cpu))
            .collect();
        Self {
            on: false.into(),
            dismissed: false.into(),
            started: false.into(),
            pollers,
            homes: Homes::new(),
            help_is_wanted: false.into(),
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
                        shift::work(
                            &inbox.pollers.pollers[index],
                            &job,
                            &inbox,
                            &mut Filler::new(&job, reader),
                        );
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

    fn any_has_mail(&self) -> bool {
        self.pollers.iter().any(|poller| poller.mailbox.has_mail())
    }

    fn steps_begun(&self) -> u64 {
        self.pollers.iter().map(Poller::steps_begun).sum()
    }

    /// Has the watcher wake those that rest.
    fn call_for_help(&self) {
        self.help_is_wanted.store(true, Relaxed);
    }

    pub fn dismiss(&self) {
        self.dismissed.store(true, SeqCst);
        self.unpark();
    }

    fn unpark(&self) {
        self.pollers.iter().for_each(Poller::rouse);
    }

    /// Promotes each poller that is still in the step that it was in last time.
    pub fn inspect(&self) -> Round {
        let mut round = Round::default();
        for poller in &self.pollers {
            let (phase, was_rescued) = poller.rescue_if_stuck();
            // While it wakes a thread, it has most likely just been preempted by that.
            round.rescued += u32::from(was_rescued && phase == Phase::Serving);
            round.busy |= phase == Phase::Serving;
            round.served += poller.take_served();
            round.resting.extend(poller.may_rest().then_some(poller.cpu));
        }
        // The watcher must not get stuck serving it, so its thread faults again, for whoever is free.
        while let Some((Letter { process, fault, .. }, _)) = self.waiting(ABANDONED) {
            self.homes.set(fault.thread, None);
            process.wake(&pages_of(&(fault.address..fault.address + 1)));
        }
        if self.help_is_wanted.swap(false, Relaxed) || round.served == 0 {
            self.unpark();
        }
        round
    }
}
