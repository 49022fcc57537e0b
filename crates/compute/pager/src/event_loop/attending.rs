//! Serves a thread's lone misses from a CPU that the job leaves vacant, while the thread spins in its fault.
//!
//! That spares the miss two context switches, and lets the thread and the pager each keep their CPU's caches. A thread
//! whose misses are mostly lone ones is given a *seat*, which has a [mailbox](sk_sys::fault_spin). A poller with nothing
//! to do *attends* a seat in place of idling, and the mailbox is open only then. Any fault that it does not serve in time
//! goes on to sleep on the userfaultfd, so all of this decides only speed.

use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, Once};
use sk_cache::policy::Heuristic;
use sk_cache::table::PAGE;
use sk_cache::{FaultKind, Missed};
use sk_sys::fault_log::Registers;
use sk_sys::fault_spin::{ANSWER_TIMEOUT, SPIN_TIMEOUT, Ticket};
use sk_time_budget::{time, waited};

use super::EventLoop;
use super::faults::Thread;
use super::polling::{BUSY_SWEEP, LATELY};
use crate::poller::Poller;
use crate::spins::Spin;

const MOST_SEATS: usize = 4;
/// A miss of more pages than this gains little, and its thread's CPU could be helping.
const LONE_PAGES: usize = 32;
/// A thread's *score* adds up about what spinning would gain on each of its faults, in microseconds.
const LONE_MISS: i32 = 12;
const NEEDLESS_FAULT: i32 = -2;
const LONG_WAIT: i32 = -24;
const SEATING_SCORE: i32 = 400;
const HIGHEST_SCORE: i32 = 1000;
/// A thread loses its seat when it has not faulted for this long.
const SEAT_TIMEOUT: Duration = Duration::from_millis(4);
/// How often an attendant looks at what others write.
const LOOK_INTERVAL: Duration = Duration::from_micros(20);

#[derive(Default)]
pub struct Seats {
    preparation: Once,
    seats: [Seat; MOST_SEATS],
}

#[derive(Default)]
struct Seat {
    /// The guest's thread, or 0.
    thread: AtomicU32,
    /// Its attendant holds this.
    guest: Mutex<Option<Guest>>,
}

struct Guest {
    thread: Thread,
    /// Its process and itself, in our own pid namespace.
    ids: (i32, i32),
    score: i32,
    last_fault: Instant,
    _event: OwnedFd,
}

impl EventLoop {
    /// Takes note of a fault that slept, and seats its thread if spinning would pay.
    pub(super) fn consider_seating(
        &mut self,
        thread: &Thread,
        registers: &Registers,
        missed: Missed,
        now: Instant,
    ) {
        let (last, score) = self.faults.candidate;
        let score = (if last == thread.id { score } else { 0 } + self.gain(missed)).clamp(0, SEATING_SCORE);
        self.faults.candidate = (thread.id, score);
        let (all, job) = (&self.all, &self.all.job);
        let has_vacancy = || {
            all.last_vacant.load(Relaxed) + LATELY.as_nanos() as u64 > all.lanes.stamp(now)
                || job.signals.pollers.iter().any(Poller::is_resting)
        };
        if score < SEATING_SCORE || !job.cache.policies().has(Heuristic::Spinning) || !has_vacancy() {
            return;
        }
        self.faults.candidate = (0, 0);
        all.seats.preparation.call_once(|| {
            let (signals, count) = (job.signals.clone(), MOST_SEATS.min(job.signals.pollers.len() / 2));
            let _ = job.spawn("spin set-up", move || signals.spins.prepare(count));
        });
        let mut seats = all.seats.seats.iter().zip(job.signals.spins.all());
        if seats.clone().all(|(seat, _)| seat.thread.load(Relaxed) != thread.id) {
            let Some((seat, spin)) = seats.find(|(seat, _)| seat.thread.load(Relaxed) == 0) else { return };
            let Some(mut guest) = seat.guest.try_lock().filter(|guest| guest.is_none()) else { return };
            let _timer = time!("spin: seat or unseat a thread");
            let Ok(_event) = spin.mailbox.attach(registers.thread) else { return };
            let ids = (registers.process, registers.thread);
            *guest = Some(Guest { thread: thread.clone(), ids, score, last_fault: now, _event });
            seat.thread.store(thread.id, Relaxed);
        }
        job.signals.pollers.iter().find(|poller| poller.is_resting()).inspect(|poller| poller.rouse());
    }

    /// For a poller that has nothing to do. Attends a seat until something else needs it, and says whether there was one.
    pub(super) fn attend(&mut self, me: &Poller) -> bool {
        let is_wanted = |seat: &Seat| seat.thread.load(Relaxed) != 0 && !seat.guest.is_locked();
        let Some(index) = self.all.seats.seats.iter().position(is_wanted) else { return false };
        let all = self.all.clone();
        let (seat, spin) = (&all.seats.seats[index], &all.job.signals.spins.all()[index]);
        // A thread that has only stopped for a moment will want its CPU back.
        let is_its_cpu = self.poller_of(spin).is_some_and(|its| std::ptr::eq(its, me));
        let Some(mut seated) = seat.guest.try_lock().filter(|_| !is_its_cpu) else { return false };
        let Some(guest) = &mut *seated else { return false };
        me.set_spare(false);
        let mut looked = Instant::now();
        while guest.score > 0 && !self.faults.has_news() && all.lanes.is_idle(self.index) {
            spin.mailbox.set_open(true);
            if let Some(ticket) = spin.mailbox.take() {
                me.beat();
                self.serve_guest(guest, spin, ticket);
                me.beat();
            } else if looked.elapsed() < LOOK_INTERVAL {
                continue;
            }
            looked = Instant::now();
            if looked - guest.last_fault > SEAT_TIMEOUT {
                guest.score = 0;
            }
            if !self.ready.is_empty() || self.is_needed_elsewhere(me, looked) {
                break;
            }
        }
        spin.mailbox.set_open(false);
        spin.mailbox.take().inspect(|&ticket| spin.mailbox.release(ticket));
        if guest.score <= 0 {
            let _timer = time!("spin: seat or unseat a thread");
            *seated = None;
            seat.thread.store(0, Relaxed);
        }
        true
    }

    /// For when polling ends. A seat that is held has an attendant, who has yet to do this too.
    pub(super) fn unseat_all(&self) {
        for seat in &self.all.seats.seats {
            if let Some(mut guest) = seat.guest.try_lock() {
                *guest = None;
                seat.thread.store(0, Relaxed);
            }
        }
    }

    /// What takes long is left in the lane, for the poller's ordinary steps.
    fn serve_guest(&mut self, guest: &mut Guest, spin: &Spin, ticket: Ticket) {
        let (all, thread, began) = (self.all.clone(), &guest.thread, Instant::now());
        let registers = spin.mailbox.registers(guest.ids.0, guest.ids.1);
        spin.expect(thread.id, ticket);
        let missed = self.serve_own(thread, FaultKind::Unknown, registers, began);
        let (mut gain, mut now, mut timeout) = (self.gain(missed), began, ANSWER_TIMEOUT);
        // Any other wait may be for an eviction, which needs a TLB shootdown.
        if gain > 0 && self.load.demands > 0 {
            spin.hold(
                self.faults.plan.is_none().then_some((thread.paged.space.id, registers.address / PAGE)),
            );
            timeout = SPIN_TIMEOUT;
        }
        while gain > 0 && self.ready.is_empty() && spin.is_awaited_by(thread.id) {
            if !all.lanes.is_idle(self.index) {
                self.with_lane(|lane| lane.poll(now));
            }
            now = Instant::now();
            if now - began > timeout {
                gain = LONG_WAIT;
            }
        }
        if gain != LONG_WAIT && !self.ready.is_empty() {
            self.run_ahead_and_wake();
        }
        if spin.is_awaited_by(thread.id) {
            all.job.signals.spins.release(thread.id, now - began);
            self.poller_of(spin).filter(|its| its.is_resting()).inspect(|its| its.rouse());
            waited!("spins that ended in a sleep", now - began);
        } else {
            waited!("spins that were served", began.elapsed());
        }
        (guest.score, guest.last_fault) = (HIGHEST_SCORE.min(guest.score + gain), began);
    }

    fn gain(&self, missed: Missed) -> i32 {
        match missed {
            _ if self.faults.plan.as_ref().is_some_and(|plan| plan.is_long()) => LONG_WAIT,
            Missed::Fill { pages: ..=LONE_PAGES, .. } => LONE_MISS,
            Missed::Fill { .. } => LONG_WAIT,
            Missed::Other => 1,
            Missed::Stale | Missed::Ignored => NEEDLESS_FAULT,
        }
    }

    /// Whether there is work that no other poller will do. Any that is resting is roused for it first.
    fn is_needed_elsewhere(&self, me: &Poller, now: Instant) -> bool {
        let (all, job, stamp) = (&self.all, &self.all.job, self.all.lanes.stamp(now));
        if !job.signals.is_polling() || me.is_promoted() {
            return true;
        }
        let is_neglected = all.last_idle.load(Relaxed) + (LATELY.as_nanos() as u64) < stamp
            && (job.cache.has_prefetches()
                || all.runahead.has_work()
                || (all.evicting.load(Relaxed) == 0
                    && (job.reclaimer.is_urgent(&job.cache)
                        || all.last_sweep.load(Relaxed) + (BUSY_SWEEP.as_nanos() as u64) < stamp)));
        is_neglected
            && job.signals.pollers.iter().find(|it| it.is_resting()).inspect(|it| it.rouse()).is_none()
    }

    /// The poller of the CPU on which the mailbox's last fault was taken.
    fn poller_of(&self, spin: &Spin) -> Option<&Poller> {
        let job = &self.all.job;
        job.signals.pollers.get(job.cpus.get()?.iter().position(|&cpu| cpu == spin.mailbox.cpu())?)
    }
}
