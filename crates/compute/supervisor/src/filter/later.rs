//! The filters that a process gets only once it needs them, since their stops would slow small and short programs down.
//!
//! A process is paged before it may add a filter of its own, and has all of these by then. So ours are always its oldest.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{
    O_DIRECTORY, O_RDWR, O_WRONLY, SECCOMP_SET_MODE_FILTER, SYS_getrusage, SYS_open, SYS_openat, SYS_seccomp,
};
use sk_sys::seccomp::{self, Instruction};

use super::always;
use super::bpf::Verdict::{Allow, Trap};
use super::bpf::{argument, compile};
use crate::batch::Caller;
use crate::procfs;

pub const FLAGS: u64 = libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;

/// A shim has only one job, so this is the job's.
static TRAPS_ALL_OPENS: AtomicBool = AtomicBool::new(false);

/// Those that a paged or rebuilt process must have, oldest first.
pub fn required() -> &'static [fn() -> Vec<Instruction>] {
    if TRAPS_ALL_OPENS.load(Relaxed) { &[for_usage, for_reading] } else { &[for_usage] }
}

/// Call it while the job is frozen and has no filter of its own, and then give every process what it lacks.
pub fn require_trapping_all_opens() {
    TRAPS_ALL_OPENS.store(true, Relaxed);
}

/// The required ones that the task has yet to be given.
pub fn lacking(pid: i32) -> io::Result<Vec<Vec<Instruction>>> {
    Ok(required().iter().skip(procfs::later_filters(pid)?).map(|make| make()).collect())
}

/// Has a process add those to all its threads.
pub fn add_lacking(caller: &mut Caller) -> io::Result<()> {
    lacking(caller.tracee.0)?.iter().try_for_each(|filter| {
        caller.make(|batch| {
            let place = batch.reserve(0);
            batch.put(&seccomp::encode(filter, place));
            batch.call(SYS_seccomp, &[SECCOMP_SET_MODE_FILTER.into(), FLAGS, place]);
        })
    })
}

fn for_usage() -> Vec<Instruction> {
    compile(&[(SYS_getrusage, always(Trap))], Allow)
}

/// Any open may give a FIFO of the system image, and no file system of ours would hear of that.
fn for_reading() -> Vec<Instruction> {
    let reads = |flags| vec![(vec![!argument(flags).has_any(O_WRONLY | O_RDWR | O_DIRECTORY)], Trap)];
    compile(&[(SYS_open, reads(1)), (SYS_openat, reads(2))], Allow)
}
