//! Voids the job's checkpoint, and takes the seals off its [site folders](crate::site_folders), when a call needs that.

use std::io;

use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::errands::{Errands, Verdict};
use super::tracees::{Reason, Tracees};
use crate::call::Call;
use crate::filter::site_changes::may_change_files;
use crate::job::Job;
use crate::procfs;
use crate::registers::failure;

/// What becomes of a thread at the exit from a call.
pub enum Exit {
    GoesOn,
    IsParked,
    /// The call has done nothing, and is to be made again with these registers.
    Repeats(Box<Registers>),
}

/// For every trapped call. A lock needs no writable mount, so that is judged here.
pub fn judge_entry(
    job: &Job,
    errands: &mut Errands,
    tracees: &mut Tracees,
    tracee: Tracee,
    (call, entry): (&Call, &Registers),
) -> Verdict {
    let mut folders = job.site_folders.borrow_mut();
    // Another thread may take the seals off before we hear how this call has ended.
    tracees.task_mut(tracee).call_under_seal =
        (folders.is_sealed() && may_change_files(entry.orig_rax as i32)).then(|| Box::new(*entry));
    let Call::Flock { descriptor, operation } = *call else { return Verdict::Allow };
    let link = procfs::descriptor_path(tracee.0, descriptor);
    if !folders.contain_target_of(&link) {
        return Verdict::Allow;
    }
    folders.note_flock(&link);
    match operation & libc::LOCK_EX {
        0 => Verdict::Allow,
        _ => void(job, errands, tracee, Stop::Trapped, "it locked a file in a site folder"),
    }
}

/// For the exit from any call.
pub fn judge_exit(
    job: &Job,
    errands: &mut Errands,
    tracees: &mut Tracees,
    tracee: Tracee,
) -> io::Result<Exit> {
    let Some(entry) = tracees.task_mut(tracee).call_under_seal.take() else { return Ok(Exit::GoesOn) };
    if tracee.registers()?.rax as i64 != failure(libc::EROFS) {
        return Ok(Exit::GoesOn);
    }
    match void(job, errands, tracee, Stop::Syscall, "it was about to write to a folder of its machine") {
        Verdict::Wait => {
            tracees.task_mut(tracee).call_under_seal = Some(entry);
            tracees.parking.park(tracee, Stop::Syscall, Reason::OwnCall);
            return Ok(Exit::IsParked);
        }
        Verdict::Refuse(errno) => return Err(io::Error::from_raw_os_error(errno)),
        Verdict::Allow | Verdict::Done => errands.forget(tracee),
    }
    // If it has had another checkpoint meanwhile, the repeated call voids that too.
    if !job.standby.may_exist() {
        job.site_folders.borrow_mut().unseal()?;
    }
    Ok(Exit::Repeats(entry))
}

fn void(job: &Job, errands: &mut Errands, tracee: Tracee, stop: Stop, reason: &'static str) -> Verdict {
    if !job.standby.may_exist() {
        return Verdict::Allow;
    }
    errands.outcome(tracee, stop).unwrap_or_else(|| {
        let standby = job.standby.clone();
        errands.begin(tracee, stop, move || {
            standby.void(reason.into());
            Ok(())
        })
    })
}
