//! Waits for tracees to stop.

use std::collections::VecDeque;
use std::io;
use std::num::NonZero;
use std::time::{Duration, Instant};

use sk_sys::alarm::Alarm;
use sk_sys::ptrace::{Stop, Tracee, wait_without_reaping};

use crate::procfs;

/// To find any thread's stop the kernel walks past them all, and takes about this long for each.
const SEARCH_TIME: Duration = Duration::from_nanos(100);
/// With more threads than this, it pays to ask the likeliest by name first.
const FEW_THREADS: usize = 512;
const MOST_LIKELY: usize = 4;
/// After so many stops of likely threads, the others have their turn.
const MOST_SHORTCUTS: u32 = 64;
const NAP: Duration = Duration::from_micros(10);
/// The shortest that the scheduler allows. Of the threads that are ready, it runs those with short slices first.
const SLICE: Duration = Duration::from_micros(100);
/// A new process stops some twenty times within this long, and each stop would have to wake our CPU.
const STARTING: Duration = Duration::from_millis(4);
const SPIN: Duration = Duration::from_micros(150);

/// The stops of a job's threads, with room to put back those that were taken too early.
///
/// Whoever handles a [`Stop::Dead`] must reap the thread.
pub struct Stops {
    alarm: Alarm,
    backlog: VecDeque<(Tracee, Stop)>,
    /// The threads that last stopped or were born, the latest first.
    likely: VecDeque<Tracee>,
    /// How many of their stops have been taken since the last search.
    shortcuts: u32,
    has_had_many_threads: bool,
    /// The job's.
    cpus: usize,
    /// That of a process.
    last_birth: Option<Instant>,
}

impl Stops {
    pub fn new(cpus: usize) -> io::Result<Self> {
        let (backlog, likely, shortcuts, has_had_many_threads, last_birth) = Default::default();
        let alarm = Alarm::for_this_thread()?;
        Ok(Self { alarm, backlog, likely, shortcuts, has_had_many_threads, cpus, last_birth })
    }

    /// The next stop of any thread, or perhaps `None` once `deadline` has passed.
    pub fn next(&mut self, deadline: Instant) -> io::Result<Option<(Tracee, Stop)>> {
        match self.backlog.pop_front() {
            Some(stop) => Ok(Some(stop)),
            None => self.wait(None, deadline),
        }
    }

    /// The same, for a job that has so many `threads`. It takes about as long however many of them sleep.
    pub fn next_among(&mut self, threads: usize, deadline: Instant) -> io::Result<Option<(Tracee, Stop)>> {
        if threads > FEW_THREADS && !std::mem::replace(&mut self.has_had_many_threads, true) {
            // A stopped thread may hold a lock that the others keep waking for, so we must not queue behind them all.
            _ = sk_sys::scheduling::set_slice(0, SLICE);
            // A nap would otherwise last 50 µs longer than it was meant to.
            _ = rustix::thread::set_current_timer_slack(NonZero::new(1000));
        }
        if let found @ Some(_) = self.spin_for_new_process(threads)? {
            return Ok(found);
        }
        let is_worthwhile =
            threads > FEW_THREADS && self.backlog.is_empty() && self.shortcuts < MOST_SHORTCUTS;
        let likely = is_worthwhile
            .then(|| self.next_likely(deadline.min(Instant::now() + SEARCH_TIME * threads as u32)))
            .flatten();
        self.shortcuts = if likely.is_some() { self.shortcuts + 1 } else { 0 };
        let found = if likely.is_some() { likely } else { self.next(deadline)? };
        found.inspect(|&(tracee, _)| self.expect(tracee));
        Ok(found)
    }

    pub fn note_birth(&mut self, tracee: Tracee, is_process: bool) {
        self.expect(tracee);
        self.last_birth = is_process.then(Instant::now).or(self.last_birth);
    }

    /// Only a job with no more threads than CPUs can spare one of them for this.
    fn spin_for_new_process(&mut self, threads: usize) -> io::Result<Option<(Tracee, Stop)>> {
        let began = Instant::now();
        let may_spin =
            (2..=self.cpus).contains(&threads) && self.last_birth.is_some_and(|it| began - it < STARTING);
        while may_spin && began.elapsed() < SPIN {
            if let found @ Some(_) = self.ready()? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The thread is likely to stop soon.
    fn expect(&mut self, tracee: Tracee) {
        self.likely.retain(|&other| other != tracee);
        self.likely.push_front(tracee);
        self.likely.truncate(MOST_LIKELY);
    }

    fn next_likely(&mut self, deadline: Instant) -> Option<(Tracee, Stop)> {
        loop {
            let found = self.likely.iter().find_map(|&it| wait_without_reaping(Some(it), false).ok()?);
            if found.is_some() || Instant::now() >= deadline {
                return found;
            }
            std::thread::sleep(NAP);
        }
    }

    /// As [`Self::next`], without waiting.
    pub fn ready(&mut self) -> io::Result<Option<(Tracee, Stop)>> {
        self.backlog.pop_front().map_or_else(|| wait_without_reaping(None, false), |stop| Ok(Some(stop)))
    }

    /// The stop of one thread, if it has one that [`Stops::next`] has not come to.
    pub fn overlooked(&mut self, tracee: Tracee) -> Option<Stop> {
        let is_queued = self.backlog.iter().any(|(other, _)| *other == tracee);
        (!is_queued).then(|| wait_without_reaping(Some(tracee), false).ok()?.map(|(_, stop)| stop))?
    }

    pub fn put_back(&mut self, tracee: Tracee, stop: Stop) {
        if stop != Stop::Dead || !self.backlog.contains(&(tracee, stop)) {
            self.backlog.push_back((tracee, stop));
        }
    }

    /// Takes the thread's stop or death from the kernel now, if it has one, to be handled in its turn.
    pub fn collect(&mut self, tracee: Tracee) -> Option<Stop> {
        let (_, stop) = wait_without_reaping(Some(tracee), false).ok()??;
        self.put_back(tracee, stop);
        Some(stop)
    }

    /// Whether `tracee` has left the stop that we had it in, which only a kill can make it do.
    pub fn was_killed(&mut self, tracee: Tracee) -> bool {
        if tracee.registers().is_err() {
            return true;
        }
        self.collect(tracee);
        self.backlog.iter().any(|(other, _)| *other == tracee)
    }

    pub fn next_of(&mut self, tracee: Tracee) -> io::Result<Stop> {
        loop {
            let deadline = Instant::now() + Duration::from_millis(50);
            match self.wait(Some(tracee), deadline)? {
                Some((_, stop)) => return Ok(stop),
                // A leader's death is reported only after its threads', which we are not waiting for.
                None if procfs::has_exited(tracee.0) => return Err(killed()),
                None => {}
            }
        }
    }

    fn wait(&mut self, which: Option<Tracee>, deadline: Instant) -> io::Result<Option<(Tracee, Stop)>> {
        self.alarm.limit(deadline, || wait_without_reaping(which, true))
    }
}

pub fn killed() -> io::Error {
    io::Error::from_raw_os_error(libc::ESRCH)
}
