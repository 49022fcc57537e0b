//! Follows each `execve` of a job that is larger than its node, so that the [`loader`] can finish one that the kernel cuts short.

use std::io;

use sk_sys::ptrace::{Stop, Tracee};

use super::Tracer;
use super::adoption::give_back;
use super::tracees::{ExitAction, Tracees};
use crate::addresses::PAGE;
use crate::filter::own::has_own_filter;
use crate::inject::{Borrowed, Position};
use crate::job::Job;
use crate::loader::{self, Rseq};
use crate::opens::InjectedCall;
use crate::paged::MOST_ARGUMENT_BYTES;
use crate::registers::{answered, failure, postponed};
use crate::stops::Stops;
use crate::thread_memory::ThreadMemory;

/// For a thread at the entry to an `execve`, which passes the list of variables at `environment`.
pub fn on_entry(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    tracee: Tracee,
    environment: u64,
) -> io::Result<()> {
    let (memory, process) = (tracees.memory_of(tracee), tracees.task(tracee).process);
    // Its own filter might kill it for a call that it did not make.
    let is_followed =
        job.is_larger_than_its_node() && !(job.has_added_filters.get() && has_own_filter(tracee.0)?);
    let variables = is_followed.then(|| count_pointers(&memory, environment)).flatten();
    tracees.task_mut(process).passed_variables = variables;
    if variables.is_some()
        && let Some(rseq) = Rseq::of(tracee)?
        && let Ok(_pin) = memory.pin(rseq.address, rseq.bytes)
    {
        let mut thread = Borrowed::new(stops, tracee, Position::Trapped)?;
        thread.call_in_place(libc::SYS_rseq, &rseq.arguments_to_end())?;
        give_back(tracees, thread)?;
        tracees.task_mut(tracee).exit_action = Some(ExitAction::RenewRseq(rseq));
    }
    Ok(())
}

/// For a thread whose `execve` has failed and left it its old program. Returns the call that it is to make next.
pub fn renew(tracee: Tracee, rseq: Rseq) -> io::Result<Box<InjectedCall>> {
    // The kernel would have restarted an interrupted call on the way out of this one.
    let exit = tracee.registers()?;
    let is_interrupted = (exit.rax as i64) < failure(libc::EHWPOISON);
    let then = if is_interrupted { postponed(&exit) } else { answered(&exit, exit.rax as i64) };
    InjectedCall::begin(tracee, libc::SYS_rseq, &rseq.arguments_to_renew(), then)
}

/// The length of a list that ends with a null pointer, unless `execve` would refuse it.
fn count_pointers(memory: &ThreadMemory, list: u64) -> Option<usize> {
    const WORD: u64 = size_of::<u64>() as u64;
    let mut address = list;
    while address != 0 {
        let mut words = vec![[0; WORD as usize]; (PAGE - address % PAGE).div_ceil(WORD) as usize];
        memory
            .read(address, words.as_flattened_mut())
            .ok()
            .filter(|()| address - list < MOST_ARGUMENT_BYTES)?;
        let end = words.iter().position(|&word| u64::from_ne_bytes(word) == 0);
        address += end.unwrap_or(words.len()) as u64 * WORD;
        if end.is_some() {
            break;
        }
    }
    Some(((address - list) / WORD) as usize)
}

impl Tracer {
    /// Returns true if this was the thread's first stop after such an `execve`, and has been dealt with.
    pub(super) fn finish_exec(&mut self, tracee: Tracee, stop: Stop) -> io::Result<bool> {
        let Some(variables) = self.tracees.task(tracee).passed_variables else { return Ok(false) };
        if !matches!(stop, Stop::Syscall | Stop::Paused { .. } | Stop::Signal(libc::SIGSEGV))
            || !loader::is_cut_short(tracee)?
        {
            return Ok(false);
        }
        loader::finish(&self.job, &mut self.stops, tracee, stop, variables)?;
        self.handle(tracee, Stop::Executed).map(|()| true)
    }
}
