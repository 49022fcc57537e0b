//! Gives nobody a right to attach that Linux would not. See "Ptrace access mode checking" in ptrace(2).
//!
//! The applicant makes another call in place of its own, which the kernel checks as it would a `ptrace`: by users, groups,
//! capabilities, the target's being dumpable, and Landlock. Only Yama tells the two calls apart, so we apply its rule ourselves.

use std::io::ErrorKind;

use sk_sys::ptrace::{Registers, Tracee};

use crate::filter;
use crate::procfs;
use crate::registers::{failure, replaced};
use crate::tracer::tracees::Tracees;

const YAMA_SCOPE: &str = "/proc/sys/kernel/yama/ptrace_scope";
/// The scope in which a process may trace only its descendants, and those that have named it.
const RELATIVES: u32 = 1;

/// The call to make in place of this `ptrace`. It has no argument in memory that another thread could change.
pub fn probe(entry: &Registers) -> Registers {
    replaced(entry, libc::SYS_get_robust_list, &[entry.rsi, 0, 0])
}

/// The probe fails to store its result, but only if it was allowed to get so far. A filter of the program's own could say so too.
pub fn has_passed(applicant: Tracee, entry: &Registers, result: i64) -> bool {
    result == failure(libc::EFAULT) && filter::own::allows(applicant, &probe(entry))
}

/// The higher scopes take `CAP_SYS_PTRACE`, which no job has.
pub fn yama_allows_any() -> bool {
    yama_scope() <= RELATIVES
}

/// Both are processes.
pub fn yama_allows(tracees: &Tracees, debugger: Tracee, target: Tracee) -> bool {
    let descends = |process: Tracee, ancestor: i32| {
        let line =
            std::iter::successors(Some(process.0), |&it| procfs::parent(it).filter(|&parent| parent > 0));
        line.take(tracees.count() + 1).any(|it| it == ancestor)
    };
    let is_named = || match tracees.find(target).map_or(0, |leader| leader.noted.ptracer as i32) {
        0 => false,
        -1 => true,
        named => target.resolve(named).is_ok_and(|named| descends(debugger, named)),
    };
    match yama_scope() {
        0 => true,
        RELATIVES => descends(target, debugger.0) || is_named(),
        _ => false,
    }
}

fn yama_scope() -> u32 {
    match std::fs::read_to_string(YAMA_SCOPE) {
        Ok(scope) => scope.trim().parse().unwrap_or(u32::MAX),
        Err(error) if error.kind() == ErrorKind::NotFound => 0,
        Err(_) => u32::MAX,
    }
}
