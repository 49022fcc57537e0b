//! Finds out when an interrupted sleep is to end, which only the thread's restart block knows.
//!
//! The thread goes on sleeping for a moment, and its timer then shows in the kernel's list of all timers. That list names
//! no owners. But no other timer comes and goes with the thread, and is set to the same nanosecond each time.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use sk_sys::ptrace::{Resume, Stop};

use super::ERESTART_RESTARTBLOCK;
use crate::batch::Caller;
use crate::procfs;

/// The list changes while it is read, so on a busy machine it always lacks a few timers.
const SIGHTINGS_NEEDED: usize = 3;
const NAPS_MAX: usize = 24;
const LOOK_INTERVAL: Duration = Duration::from_micros(30);
const FALLING_ASLEEP_MAX: Duration = Duration::from_millis(250);

pub enum Finding {
    Deadline(Instant),
    /// The call has ended, with this result.
    Over(i64),
    Nothing,
}

pub fn find(caller: &mut Caller) -> io::Result<Finding> {
    let (mut sightings, mut others) = (HashMap::<u64, usize>::new(), HashSet::new());
    for _ in 0..NAPS_MAX {
        let (result, while_asleep) = nap(caller)?;
        if result != ERESTART_RESTARTBLOCK {
            return Ok(Finding::Over(result as i64));
        }
        while_asleep?.into_iter().for_each(|timer| *sightings.entry(timer).or_default() += 1);
        others.extend(sleepers_timers()?);
        sightings.retain(|timer, _| !others.contains(timer));
        let recurring = sightings.iter().filter(|&(_, &count)| count > 1);
        if let [(&expiry, SIGHTINGS_NEEDED..)] = Vec::from_iter(recurring)[..] {
            let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
            return Ok(Finding::Deadline(Instant::now() + Duration::from_nanos(expiry).saturating_sub(now)));
        }
    }
    Ok(Finding::Nothing)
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
