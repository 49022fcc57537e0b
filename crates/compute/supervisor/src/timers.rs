//! Foresees the signals of a process's timers, from the calls that set them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use sk_manifest::Live;
use sk_sys::ptrace::{Registers, Tracee};

use crate::procfs::signal_set;
use crate::registers::arguments;
use crate::thread_memory::ThreadMemory;

/// Longer than the time between two scans.
const NOTICE: Duration = Duration::from_secs(2);
/// A timer that counts CPU time, or is set to a date, may fire even later than this after the time that we reckon with.
const LATENESS: Duration = Duration::from_secs(10);
const MOST_TIMERS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    /// One of `setitimer`'s, by its signal.
    Interval(i32),
    /// By its id.
    Posix(i32),
}

struct Firing {
    first: Instant,
    is_periodic: bool,
}

#[derive(Default)]
pub struct Timers(HashMap<Timer, Firing>);

impl Timers {
    /// For the entry to `alarm`, `setitimer` or `timer_settime`.
    pub fn note(&mut self, thread: &ThreadMemory, entry: &Registers, now: Instant) {
        let ([a, b, c, ..], read) =
            (arguments(entry), |address| thread.read_words(address).unwrap_or([0; 4]));
        let (timer, [period @ .., seconds, fraction]) = match (entry.orig_rax as i64, a as i32) {
            (libc::SYS_alarm, _) => (Timer::Interval(libc::SIGALRM), [0, 0, u64::from(a as u32), 0]),
            (libc::SYS_setitimer, libc::ITIMER_REAL) => (Timer::Interval(libc::SIGALRM), read(b)),
            (libc::SYS_setitimer, libc::ITIMER_VIRTUAL) => (Timer::Interval(libc::SIGVTALRM), read(b)),
            (libc::SYS_setitimer, _) => (Timer::Interval(libc::SIGPROF), read(b)),
            (_, id) => (Timer::Posix(id), read(c)),
        };
        let is_dated = matches!(timer, Timer::Posix(_)) && b as i32 & libc::TIMER_ABSTIME != 0;
        self.0.remove(&timer);
        if (seconds, fraction) != (0, 0) {
            self.insert(timer, now, if is_dated { 0 } else { seconds }, period != [0, 0]);
        }
    }

    /// Those of a process that has just been rebuilt.
    pub fn of(live: &Live, now: Instant) -> Self {
        let intervals = [libc::SIGALRM, libc::SIGVTALRM, libc::SIGPROF]
            .map(Timer::Interval)
            .into_iter()
            .zip(live.interval_timers);
        let mut timers = Self::default();
        for (timer, setting) in
            intervals.chain(live.timers.iter().map(|it| (Timer::Posix(it.id), it.setting)))
        {
            if setting != [0; 4] {
                timers.insert(timer, now, setting[2], setting[..2] != [0, 0]);
            }
        }
        timers
    }

    fn insert(&mut self, timer: Timer, now: Instant, seconds: u64, is_periodic: bool) {
        if let Some(first) =
            now.checked_add(Duration::from_secs(seconds)).filter(|_| self.0.len() < MOST_TIMERS)
        {
            self.0.insert(timer, Firing { first, is_periodic });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The signals that may soon be sent to the process as a whole.
    pub fn imminent_signals(&mut self, process: Tracee, now: Instant) -> u64 {
        let (mut signals, mut listing) = (0, None);
        self.0.retain(|timer, firing| {
            if now + NOTICE < firing.first {
                return true;
            }
            let list = || sk_sys::procfs::read(process.0, "timers").unwrap_or_default();
            let signal = match *timer {
                _ if !firing.is_periodic && now > firing.first + LATENESS => None,
                Timer::Interval(signal) => Some(signal),
                Timer::Posix(id) => signal_for_process(listing.get_or_insert_with(list), id),
            };
            signals |= signal_set(signal);
            signal.is_some()
        });
        signals
    }
}

/// See proc_pid_timers(5). A timer that has been deleted is not listed.
fn signal_for_process(listing: &str, id: i32) -> Option<i32> {
    let mut lines = listing.split_once(&format!("ID: {id}\nsignal: "))?.1.lines();
    let signal = lines.next()?.split('/').next()?.parse().ok()?;
    lines.next()?.starts_with("notify: signal/pid").then_some(signal)
}
