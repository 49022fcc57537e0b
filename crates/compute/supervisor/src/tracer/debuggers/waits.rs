//! Adds a debugger's tracees to what its `wait4` finds.
//!
//! No filter traps every wait. So a debugger that may have news stops at each of its calls. The kernel makes the wait, for the
//! caller's own children, and we correct the result on its way out.

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::table::Found;
use crate::registers::failure;
use crate::tracer::Tracer;
use crate::tracer::tracees::Reason;

/// A parked debugger takes no signal and holds up a freeze, so it is let go this often, and makes its call again.
const LONGEST_SLEEP: Duration = Duration::from_millis(20);
/// The kernel makes such a call again, unless a handler without `SA_RESTART` runs.
const INTERRUPTED: i64 = -512;
/// What the result's register holds at the entry to a call.
const AT_ENTRY: i64 = failure(libc::ENOSYS);
const NO_CHILD: i64 = failure(libc::ECHILD);

impl Tracer {
    /// For any thread that enters or leaves a call. Returns false if it has been parked.
    pub(in crate::tracer) fn follow_debuggers_call(&mut self, caller: Tracee) -> io::Result<bool> {
        if !self.debuggers.applicants.is_empty() {
            self.finish_attaching(caller)?;
        }
        let has_slept =
            !self.debuggers.sleepers.is_empty() && self.debuggers.sleepers.remove(&caller).is_some();
        if !self.tracees.task(caller).awaits_tracees {
            return Ok(true);
        }
        let call = caller.registers()?;
        if i64::from(call.orig_rax as i32) != libc::SYS_wait4 {
            return Ok(true);
        }
        let may_block = call.rdx as i32 & libc::WNOHANG == 0;
        let result = match (self.debuggers.table.find(caller, call.rdi as i32), call.rax as i64) {
            // A pending pause keeps the kernel from sleeping.
            (Found::News(..), AT_ENTRY) => {
                self.tracees.task_mut(caller).must_pause = true;
                return Ok(true);
            }
            (Found::News(pid, status), 0 | NO_CHILD | INTERRUPTED) => {
                if !self.may_store(caller, Stop::Syscall) {
                    return Ok(false);
                }
                self.tell(caller, &call, pid, status)
            }
            (Found::NothingYet, NO_CHILD) if !may_block => 0,
            (Found::NothingYet, NO_CHILD) if has_slept => {
                // Only on its way to a pause does the kernel look at that result.
                self.tracees.task_mut(caller).must_pause = true;
                INTERRUPTED
            }
            (Found::NothingYet, NO_CHILD) => {
                self.debuggers.sleepers.insert(caller, Instant::now() + LONGEST_SLEEP);
                self.tracees.parking.park(caller, Stop::Syscall, Reason::OwnCall);
                return Ok(false);
            }
            _ => return Ok(true),
        };
        caller.set_registers(&Registers { rax: result as u64, ..call }).map(|()| true)
    }

    /// Gives the call's result. A tracee's usage is not told.
    fn tell(&mut self, caller: Tracee, call: &Registers, pid: i32, status: i32) -> i64 {
        self.debuggers.table.note_heard(pid);
        self.debuggers.follow(&mut self.tracees, caller);
        let results = [(call.rsi, &status.to_ne_bytes()[..]), (call.r10, &[0; size_of::<libc::rusage>()])];
        let mut wanted = results.into_iter().filter(|&(place, _)| place != 0);
        wanted
            .try_for_each(|(place, bytes)| self.store(caller, place, bytes))
            .map_or_else(failure, |()| pid.into())
    }
}
