//! Holds a thread until the job's [standby checkpoint](crate::standby) is void, if its call reaches out of the job.
//!
//! The file client does the same for what the job does to files, and the monitor for signals.

use std::io;

use sk_sys::ptrace::{Stop, Tracee};

use super::errands::{Errands, Verdict};
use super::tracees::{Reason, Tracees};
use crate::call::Call;
use crate::job::Job;
use crate::peers::Caller;
use crate::procfs;

/// For every trapped call.
pub fn judge_entry(
    job: &Job,
    errands: &mut Errands,
    tracees: &mut Tracees,
    tracee: Tracee,
    call: &Call,
) -> Verdict {
    if !job.standby.may_exist() {
        return Verdict::Allow;
    }
    tracees.task_mut(tracee).may_reach_out = matches!(
        call,
        Call::Connect { .. } | Call::Accept | Call::OpenToRead | Call::Open { .. } | Call::OpenHow(_)
    );
    let errand = Errand { job, errands, tracees, tracee, stop: Stop::Trapped };
    match *call {
        Call::Connect { address, bytes } => {
            let mut copy = vec![0; bytes.min(size_of::<libc::sockaddr_storage>())];
            match tracees.memory_of(tracee).read(address, &mut copy) {
                Ok(()) => errand.void_if(move |caller| caller.about_to_connect(&copy)),
                Err(_) => errand.void_if(|_| Some("it connected to an unreadable address".into())),
            }
        }
        Call::UnwatchedSocket { family } => errand.void_if(move |caller| caller.about_to_make_socket(family)),
        Call::FastOpen => errand.void_if(|_| Some("it connected by TCP Fast Open".into())),
        Call::Unsaved(feature) => errand.void_if(move |_| Some(format!("it has used {feature}"))),
        _ => Verdict::Allow,
    }
}

/// For the exit from any call. Returns false if the thread has been parked.
pub fn admit_exit(
    job: &Job,
    errands: &mut Errands,
    tracees: &mut Tracees,
    tracee: Tracee,
) -> io::Result<bool> {
    if !tracees.task(tracee).may_reach_out {
        return Ok(true);
    }
    let exit = tracee.registers()?;
    let (errand, result) = (Errand { job, errands, tracees, tracee, stop: Stop::Syscall }, exit.rax as i32);
    let verdict = match i64::from(exit.orig_rax as i32) {
        libc::SYS_connect => errand.void_if(move |caller| caller.has_connected(exit.rdi as i32)),
        _ if result < 0 => Verdict::Allow,
        libc::SYS_accept | libc::SYS_accept4 => errand.void_if(move |caller| caller.has_connected(result)),
        _ if procfs::open_file(tracee.0, result).is_some_and(|(kind, _)| kind.is_fifo()) => {
            errand.void_if(move |caller| caller.has_opened_fifo(result))
        }
        _ => Verdict::Allow,
    };
    match verdict {
        Verdict::Wait => Ok(tracees.admit_unless(true, tracee, Stop::Syscall, Reason::OwnCall)),
        // The call has been made, so the job must not go on.
        Verdict::Refuse(errno) => Err(io::Error::from_raw_os_error(errno)),
        Verdict::Allow | Verdict::Done => {
            errands.forget(tracee);
            tracees.task_mut(tracee).may_reach_out = false;
            Ok(true)
        }
    }
}

struct Errand<'a> {
    job: &'a Job,
    errands: &'a mut Errands,
    tracees: &'a Tracees,
    tracee: Tracee,
    stop: Stop,
}

impl Errand<'_> {
    /// Voids the checkpoint if `examine` gives a reason.
    fn void_if(self, examine: impl FnOnce(Caller) -> Option<String> + Send + 'static) -> Verdict {
        let Self { job, errands, tracees, tracee, stop } = self;
        errands.outcome(tracee, stop).unwrap_or_else(|| {
            let leaders = tracees.tasks().filter(|&(id, task)| task.process == id).map(|(id, _)| id);
            let (caller, standby) =
                (Caller { thread: tracee, processes: leaders.collect() }, job.standby.clone());
            errands.begin(tracee, stop, move || {
                examine(caller).into_iter().for_each(|reason| standby.void(reason));
                Ok(())
            })
        })
    }
}
