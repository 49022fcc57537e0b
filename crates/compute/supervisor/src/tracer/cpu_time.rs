//! Makes a resumed job's limits and absolute timers count the CPU time that it had used before, which this kernel never saw.

use std::io;
use std::time::Duration;

use libc::{SYS_timer_settime, timespec};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use sk_sys::ptrace::{Registers, Tracee};
use zerocopy::IntoBytes;

use super::describe::list_timers;
use super::tracees::Tracees;
use super::virtual_node;
use crate::job::Job;
use crate::procfs;
use crate::registers::RED_ZONE;
use crate::resumed::time_on_this_node;

/// How often [`enforce_limits`] should be called. Limits are in whole seconds.
pub const LIMITS_PERIOD: Duration = Duration::from_millis(100);

/// For the entry to a `timer_settime` or `clock_nanosleep` with an absolute time. If that is on the CPU clock of a rebuilt
/// task, this gives the call with the same moment by this node's clock. The copy lies where a signal's frame would.
pub fn with_nodes_expiry(
    job: &Job,
    tracees: &Tracees,
    tracee: Tracee,
    entry: &Registers,
) -> Option<Registers> {
    let (resumed, process) = (job.resumed.borrow(), tracees.task(tracee).process);
    (resumed.generation > 0).then_some(())?;
    let id = entry.rdi as i32;
    // A timer's expiry comes after its interval.
    let (clock, thread, times) = if entry.orig_rax as i64 == SYS_timer_settime {
        let timer = list_timers(process).ok()?.into_iter().find(|timer| timer.id == id)?;
        let maker = tracees.threads_of(process).find(|&it| tracees.task(it).own_timers.contains(&id));
        (timer.clock, maker.unwrap_or(tracee), 2)
    } else {
        (id, tracee, 1)
    };
    let [pid, tid] = [process, thread].map(|task| job.pids.borrow().own_pid(task).ok());
    let earlier = resumed.on_clock(clock, pid?, tid?).filter(|it| !it.is_zero())?;

    let mut setting = vec![[0u64; 2]; times];
    tracees.memory_of(tracee).read(entry.rdx, setting.as_mut_bytes()).ok()?;
    let [seconds, nanoseconds] = setting[times - 1];
    // Zero stops a timer, and the kernel refuses the rest.
    let is_a_moment = [seconds, nanoseconds] != [0, 0] && seconds as i64 >= 0 && nanoseconds < 1_000_000_000;
    let expiry = is_a_moment.then(|| Duration::new(seconds, nanoseconds as u32))?;
    let expiry = expiry.saturating_sub(earlier).max(Duration::from_nanos(1));
    setting[times - 1] = [expiry.as_secs(), expiry.subsec_nanos().into()];
    let copy = entry.rsp.checked_sub(RED_ZONE + 2 * size_of::<timespec>() as u64)?;
    virtual_node::store(job, tracees, tracee, copy, setting.as_bytes()).ok()?;
    Some(Registers { rdx: copy, ..*entry })
}

/// Does for rebuilt processes what the kernel does about `RLIMIT_CPU`. See setrlimit(2).
pub fn enforce_limits(job: &Job, tracees: &Tracees) {
    let resumed = job.resumed.borrow();
    let Some((any_task, _)) = tracees.tasks().next() else { return };
    for (&pid, earlier) in resumed.processes.iter().filter(|(_, it)| it.own.total() > LIMITS_PERIOD) {
        if let Ok(process) = any_task.resolve(pid).map(Tracee)
            && tracees.contains(process)
        {
            // It fails if the process has just ended.
            _ = enforce_limit(process, earlier.own.total());
        }
    }
}

fn enforce_limit(process: Tracee, earlier: Duration) -> io::Result<()> {
    let Rlimit { current, maximum } = procfs::Limits::of(process.0)?.get("Max cpu time")?;
    let Some((soft, pid)) = current.zip(Pid::from_raw(process.0)) else { return Ok(()) };
    let seconds = earlier.saturating_add(time_on_this_node(process)?).as_secs();
    if maximum.is_some_and(|hard| seconds >= hard) {
        kill_process(pid, Signal::KILL)?;
    } else if seconds >= soft {
        prlimit(Some(pid), Resource::Cpu, Rlimit { current: Some(soft + 1), maximum })?;
        kill_process(pid, Signal::XCPU)?;
    }
    Ok(())
}
