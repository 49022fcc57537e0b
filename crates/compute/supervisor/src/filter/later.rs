//! The filters that a process gets only once it needs them, since their stops would slow small and short programs down.
//!
//! A process is paged before it may add a filter of its own, and has all of these by then. So ours are always its oldest.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{
    O_DIRECTORY, O_RDWR, O_WRONLY, SECCOMP_SET_MODE_FILTER, SYS_getrusage, SYS_open, SYS_openat, SYS_seccomp,
};
use sk_sys::seccomp::{self, Instruction};

use super::bpf::Verdict::{Allow, Trap};
use super::bpf::{argument, compile};
use super::{always, lean};
use crate::batch::Caller;
use crate::procfs;

pub const FLAGS: u64 = libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;

/// A shim has only one job, so this is the job's.
static TRAPS_ALL_OPENS: AtomicBool = AtomicBool::new(false);
static TRAPS_SITE_CHANGES: AtomicBool = AtomicBool::new(false);

/// Those that any but a lean process must have.
pub fn required() -> &'static [fn() -> Vec<Instruction>] {
    match (TRAPS_ALL_OPENS.load(Relaxed), TRAPS_SITE_CHANGES.load(Relaxed)) {
        (false, _) => &[for_grown],
        (true, false) => &[for_grown, for_reading],
        (true, true) => &[for_grown, for_reading, super::site_changes::program],
    }
}

/// Call it while the job is frozen and has no filter of its own, and then give every process what it lacks.
pub fn require_trapping_all_opens(has_site_folders: bool) {
    TRAPS_SITE_CHANGES.store(has_site_folders, Relaxed);
    TRAPS_ALL_OPENS.store(true, Relaxed);
}

/// The required ones that the task has yet to be given. A lean one does without the first.
pub fn lacking(pid: i32, is_lean: bool) -> io::Result<Vec<Vec<Instruction>>> {
    Ok(required()
        .iter()
        .skip(procfs::later_filters(pid)? + usize::from(is_lean))
        .map(|make| make())
        .collect())
}

/// The same for a task that is to have them all.
pub fn lacking_of_all(pid: i32, is_lean: bool) -> io::Result<Vec<Vec<Instruction>>> {
    Ok(is_lean.then(for_grown).into_iter().chain(lacking(pid, is_lean)?).collect())
}

/// Has a process add those that it is [`lacking`] to all its threads.
pub fn add_lacking(caller: &mut Caller, is_lean: bool) -> io::Result<()> {
    lacking(caller.tracee.0, is_lean)?.iter().try_for_each(|filter| {
        caller.make(|batch| {
            let place = batch.reserve(0);
            batch.put(&seccomp::encode(filter, place));
            batch.call(SYS_seccomp, &[SECCOMP_SET_MODE_FILTER.into(), FLAGS, place]);
        })
    })
}

/// What a lean process lacks, and the call that could show a paged one too low a peak.
fn for_grown() -> Vec<Instruction> {
    compile(&[lean::lacking(), vec![(SYS_getrusage, always(Trap))]].concat(), Allow)
}

/// Any open may give a FIFO of the system image, and no file system of ours would hear of that.
fn for_reading() -> Vec<Instruction> {
    let reads = |flags| vec![(vec![!argument(flags).has_any(O_WRONLY | O_RDWR | O_DIRECTORY)], Trap)];
    compile(&[(SYS_open, reads(1)), (SYS_openat, reads(2))], Allow)
}
