//! Finds out when an interrupted sleep is to end, which only the thread's restart block knows.
//!
//! The thread goes on sleeping for a moment, and its timer then shows in the kernel's list of all timers. That list names
//! no owners. But no other timer comes and goes with the thread, and is set to the same nanosecond each time.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use sk_sys::ptrace::{Resume, Stop};

use super::ERESTART_RESTARTBLOCK;
use crate::batch::Caller;
use crate::procfs;

/// The list changes while it is read, so on a busy machine it always lacks a few timers.
const SIGHTINGS_NEEDED: usize = 3;
const NAPS_MAX: usize = 24;
const LOOK_INTERVAL: Duration = Duration::from_micros(30);
/// On crowded CPUs a thread can wait long for its turn. Giving up sooner saves nothing, since it needs that turn to stop again.
const FALLING_ASLEEP_MAX: Duration = Duration::from_secs(5);

pub enum Finding {
    Deadline(Instant),
    /// The call has ended, with this result.
    Over(i64),
    Nothing,
}

pub fn find(caller: &mut Caller, clock: Option<i32>) -> io::Result<Finding> {
    // The kernel counts every other relative timeout by the monotonic clock.
    let clock = clock.filter(|it| [libc::CLOCK_TAI, libc::CLOCK_BOOTTIME].contains(it));
    let mut search = Search::default();
    for _ in 0..NAPS_MAX {
        let (result, while_asleep) = nap(caller)?;
        if result != ERESTART_RESTARTBLOCK {
            return Ok(Finding::Over(result as i64));
        }
        if let Some(expiry) = search.note_nap(while_asleep?, sleepers_timers()?) {
            let now = clock.map_or(ClockId::CLOCK_MONOTONIC, ClockId::from_raw).now()?.into();
            return Ok(Finding::Deadline(Instant::now() + Duration::from_nanos(expiry).saturating_sub(now)));
        }
    }
    Ok(Finding::Nothing)
}

#[derive(Default)]
struct Search {
    /// During how many naps each timer was seen that may be the thread's.
    sightings: HashMap<u64, usize>,
    others: HashSet<u64>,
}

impl Search {
    /// Gives the thread's timer, once it has been seen over twice as often as any other that could be it.
    ///
    /// On a busy machine there are always others: timers that were missed between two naps, and have ended since.
    fn note_nap(&mut self, while_asleep: HashSet<u64>, afterwards: HashSet<u64>) -> Option<u64> {
        while_asleep.into_iter().for_each(|timer| *self.sightings.entry(timer).or_default() += 1);
        self.others.extend(afterwards);
        self.sightings.retain(|timer, _| !self.others.contains(timer));
        let (&best, &most) = self.sightings.iter().max_by_key(|(_, count)| **count)?;
        let is_far_ahead = self.sightings.iter().all(|(&timer, count)| timer == best || 2 * count < most);
        (is_far_ahead && most >= SIGHTINGS_NEEDED).then_some(best)
    }
}

/// Gives the raw result of the call, and the timers that there were during it.
fn nap(caller: &mut Caller) -> io::Result<(u64, io::Result<HashSet<u64>>)> {
    let (thread, began) = (caller.tracee, Instant::now());
    caller.reach_trap()?;
    caller.swap_call(libc::SYS_restart_syscall, &[])?;
    thread.resume_unless_killed(Resume::ToSyscall, 0)?;
    while !procfs::is_asleep(thread.0) && !procfs::is_still(thread.0) && began.elapsed() < FALLING_ASLEEP_MAX
    {
        std::thread::sleep(LOOK_INTERVAL);
    }
    let timers = sleepers_timers();
    thread.interrupt()?;
    caller.wait_for(Resume::ToSyscall, Stop::Syscall)?;
    Ok((thread.registers()?.rax, timers))
}

/// When each of the machine's sleeping threads is to be woken, in nanoseconds of its clock.
fn sleepers_timers() -> io::Result<HashSet<u64>> {
    let expiry = |entry: &str| entry.split_once("expires at ")?.1.split('-').next()?.parse().ok();
    Ok(std::fs::read_to_string("/proc/timer_list")?
        .split("hrtimer_wakeup")
        .skip(1)
        .filter_map(expiry)
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_timer_that_was_missed_once_and_has_ended_does_not_hide_the_threads() {
        let mut search = Search::default();
        let naps: [&[u64]; 5] = [&[7, 8, 9], &[7, 8, 9], &[7, 9], &[7, 9], &[7, 9]];
        let found = naps.map(|timers| search.note_nap(timers.iter().copied().collect(), [9].into()));
        assert_eq!(found, [None, None, None, None, Some(7)]);
    }

    #[test]
    fn the_threads_timer_is_found_although_some_other_is_missed_between_any_two_naps() {
        let mut search = Search::default();
        let mut naps = 100..100 + NAPS_MAX as u64;
        assert_eq!(naps.find_map(|nap| search.note_nap([7, nap, nap + 1].into(), [].into())), Some(7));
    }
}
