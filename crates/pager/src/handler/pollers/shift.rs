//! What a poller does, from when it is roused until it rests.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use sk_protocol::page::SpaceId;
use sk_sys::scheduling;
use sk_sys::userfaultfd::Fault;

use super::Pollers;
use super::mailbox::Letter;
use super::poller::Poller;
use crate::fill::Filler;
use crate::handler::{Inbox, Mail, process_of, serve};
use crate::job::Job;
use crate::process::Process;
use crate::worker;

/// A gap this long between two polls means that another thread had the CPU, and it has probably just faulted.
const PREEMPTED: Duration = Duration::from_micros(4);
/// How long a poller leaves a fault to the poller whose CPU it came from.
const COURTESY: Duration = Duration::from_micros(15);
/// A poller that has had nothing to do for this long takes over a thread that waits at another.
const UNEMPLOYED: Duration = Duration::from_micros(100);
/// How long it goes on helping expeditions before it looks for faults again.
const WITH_EXPEDITIONS: Duration = Duration::from_micros(300);
/// An errand is as good a reason to poll as this many faults.
const FAULTS_PER_ERRAND: u32 = 16;
/// The process that was served last may always have another fault, so the others are looked at this often regardless.
const ROUNDS_PER_LOOK: u32 = 8;

struct Shift<'a, 'f> {
    me: &'a Poller,
    all: &'a Pollers,
    job: &'a Arc<Job>,
    inbox: &'a Inbox,
    filler: &'a mut Filler<'f>,
    /// When it last looked at the time.
    clock: Instant,
    last_preempted: Instant,
    last_served: Weak<Process>,
    /// How many steps all pollers had begun when a fault was last seen waiting.
    seen_waiting: Option<u64>,
}

/// The life of a poller's thread.
pub fn work(me: &Poller, job: &Arc<Job>, inbox: &Inbox, filler: &mut Filler) {
    let all = &inbox.pollers;
    me.embody(|| {
        while !all.dismissed.load(SeqCst) {
            let (clock, last_served) = (Instant::now(), Weak::new());
            Shift {
                me,
                all,
                job,
                inbox,
                filler,
                clock,
                last_preempted: clock,
                last_served,
                seen_waiting: None,
            }
            .run();
            me.promote();
            // Whoever posts a letter comes here afterwards, so none is left behind.
            for letter in all.pollers.iter().flat_map(|poller| poller.mailbox.take_all()) {
                filler.serve(&letter.process, letter.fault, false);
                filler.wake_served();
            }
            if !all.dismissed.load(SeqCst) {
                std::thread::park();
            }
        }
    });
}

impl Shift<'_, '_> {
    fn run(mut self) {
        self.me.demote();
        let mut rounds = 0u32;
        while self.all.are_on() && !self.me.may_rest() {
            if self.me.is_promoted() {
                self.me.demote();
                continue;
            }
            let was_preempted = self.spin();
            rounds = rounds.wrapping_add(1);
            if rounds.is_multiple_of(ROUNDS_PER_LOOK)
                && was_preempted
                && let Some(Mail::From(id)) = self.inbox.check(false)
            {
                self.serve_unless_anothers(id, true);
                continue;
            }
            if (was_preempted && self.serve_preemptor()) || self.open_mail() {
                continue;
            }
            match self.inbox.check(false) {
                Some(Mail::Stop) => return,
                Some(Mail::From(id)) => self.serve_unless_anothers(id, was_preempted),
                None if self.all.any_has_mail() => self.adopt_if_unemployed(),
                None => self.idle(),
            }
        }
    }

    /// Watches the clock for up to [`COURTESY`] or until work comes, and says whether it jumped. Polling the kernel
    /// all that time would contend for the very locks that a faulting thread needs.
    fn spin(&mut self) -> bool {
        let deadline = self.clock + COURTESY;
        loop {
            let before = std::mem::replace(&mut self.clock, Instant::now());
            if self.clock - before > PREEMPTED {
                self.last_preempted = self.clock;
                return true;
            }
            if self.clock > deadline || self.me.mailbox.has_mail() || self.could_help() {
                return false;
            }
            std::hint::spin_loop();
        }
    }

    /// The thread that has just given up this CPU is most likely of the process that we last served.
    fn serve_preemptor(&mut self) -> bool {
        let mut queued_at = None;
        let has_read = self.step(|shift| {
            shift.last_served.upgrade().is_some_and(|process| shift.read(&process, &mut queued_at))
        });
        let looks_again = has_read && queued_at != Some(self.me.index);
        if looks_again {
            // If that fault was another's, ours is still to be read.
            self.clock -= 2 * PREEMPTED;
        }
        looks_again
    }

    fn open_mail(&mut self) -> bool {
        self.me.mailbox.has_mail()
            && self.step(|shift| {
                shift.me.mailbox.take(Duration::ZERO).map(|letter| shift.open(letter)).is_some()
            })
    }

    /// Leaves a fault that came from another CPU to that CPU's poller, for as long as some poller makes progress.
    fn serve_unless_anothers(&mut self, id: SpaceId, was_preempted: bool) {
        let steps = Some(self.all.steps_begun());
        if was_preempted || std::mem::replace(&mut self.seen_waiting, steps) == steps {
            self.step(|shift| {
                let Some(process) = process_of(shift.job, id) else { return false };
                shift.last_served = Arc::downgrade(&process);
                shift.read(&process, &mut None)
            });
        }
    }

    /// Serves a fault that waits at a busy poller, so that its thread will wake on this CPU.
    ///
    /// The scheduler thinks both CPUs idle, and would leave their threads crowded together for good. But it moves
    /// a woken thread to its waker's CPU if the old one has more load, which a promoted poller gives it.
    fn adopt_if_unemployed(&mut self) {
        if self.clock - self.last_preempted > UNEMPLOYED {
            self.step(|shift| {
                let Some((letter, home)) = shift.all.waiting(COURTESY) else { return false };
                shift.open(letter);
                if shift.filler.served_thread().is_some() {
                    home.promote();
                    home.is_repelling.store(true, SeqCst);
                }
                true
            });
        }
    }

    /// Does one piece of the work that any idle poller may take, if there is some.
    fn idle(&mut self) {
        self.seen_waiting = None;
        let help =
            |shift: &mut Self| shift.do_chore(false) || shift.filler.run_errand() || shift.help_expeditions();
        if self.could_help() && self.step(help) {
            self.me.count_served(FAULTS_PER_ERRAND);
            self.clock = Instant::now();
        }
        // A thread that has had more than its share does not preempt even us, until the next tick.
        std::thread::yield_now();
    }

    fn could_help(&self) -> bool {
        self.job.errands.any() || self.job.chores.is_due()
    }

    fn open(&mut self, letter: Letter) {
        self.filler.serve(&letter.process, letter.fault, false);
    }

    /// Deals with one of a process's events, and says whether there was one. A fault may be `queued_at` a poller instead.
    fn read(&mut self, process: &Arc<Process>, queued_at: &mut Option<usize>) -> bool {
        let (me, all) = (self.me, self.all);
        serve(self.job, process, self.filler, |fault| {
            *queued_at = forward(me, all, process, fault);
            queued_at.is_some()
        })
    }

    /// Runs `serve` where the watcher can see it, and wakes the thread that it served.
    fn step(&mut self, serve: impl FnOnce(&mut Self) -> bool) -> bool {
        self.me.enter_next_phase();
        // If polling has just ended, whoever ended it may have missed our last demotion.
        let served = self.all.are_on() && serve(self);
        if self.filler.has_outing() {
            self.all.call_for_help();
            self.at_length(|shift| shift.filler.scout());
        }
        if self.filler.served_thread().is_some() && self.job.chores.is_overdue() {
            // If its thread were woken first, it would go and take another poller's CPU.
            self.do_chore(true);
        }
        if served {
            self.me.count_served(1);
        }
        self.me.enter_next_phase();
        if let Some(thread) = self.filler.served_thread() {
            self.wake(thread);
        }
        self.me.enter_next_phase();
        served
    }

    /// Wakes the thread that was served, and learns whether it lives on this CPU.
    fn wake(&mut self, thread: u32) {
        // If it does, it will fault again before we next run.
        let (homes, here) = (&self.all.homes, self.me.index);
        let home = homes.of(thread);
        homes.set(thread, Some(here));
        if self.me.is_repelling.load(Relaxed) && self.me.is_repelling.swap(false, SeqCst) {
            self.demote();
        }
        let before = scheduling::preemptions();
        self.filler.wake_served();
        if scheduling::preemptions() == before {
            // It is most likely still where it was.
            homes.set(thread, home.filter(|&home| home != here));
            self.all.call_for_help();
        }
    }

    fn help_expeditions(&mut self) -> bool {
        let (job, began) = (self.job, Instant::now());
        let goes_on = || {
            job.errands.any_for_expeditions() && !job.chores.is_due() && began.elapsed() < WITH_EXPEDITIONS
        };
        let is_wanted = job.errands.any_for_expeditions();
        if is_wanted {
            self.at_length(|shift| while shift.filler.help_expeditions() && goes_on() {});
        }
        is_wanted
    }

    fn do_chore(&mut self, is_keeping_a_thread: bool) -> bool {
        let is_ours = self.job.chores.take();
        if is_ours {
            self.at_length(|shift| worker::do_chore(shift.job, is_keeping_a_thread));
        }
        is_ours
    }

    /// Does something long. Every thread that wakes meanwhile would choose this CPU if it looked idle.
    fn at_length(&mut self, work: impl FnOnce(&mut Self)) {
        self.me.promote();
        self.me.is_away.store(true, Relaxed);
        work(self);
        self.me.is_away.store(false, Relaxed);
        self.demote();
    }

    /// For the middle of a step, when the watcher may have left.
    fn demote(&self) {
        self.me.demote();
        if !self.all.are_on() {
            self.me.promote();
        }
    }
}

/// Queues a fault at the poller on its thread's CPU, and says which, unless `me` should serve it now.
fn forward(me: &Poller, all: &Pollers, process: &Arc<Process>, fault: Fault) -> Option<usize> {
    let home = &all.pollers[all.homes.of(fault.thread)?];
    if home.mailbox.has_mail() {
        all.call_for_help();
    } else if home.index == me.index {
        return None;
    }
    (home.takes_mail() && home.mailbox.post(process, fault)).then_some(home.index)
}
