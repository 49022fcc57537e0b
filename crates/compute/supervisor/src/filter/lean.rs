//! The traps that a process is spared for as long as it is *lean*, and gets as a later filter when that ends.
//!
//! `tracer/lean.rs` says when that is.

use libc::*;

use super::bpf::Verdict::Allow;
use super::bpf::{Clause, argument, argument_high};
use super::{Rules, always, layout_rules, process_rules};

/// It is where glibc begins to map memory for single blocks. Few libraries have more data.
const SMALL_BYTES: u32 = 128 << 10;

/// Takes those traps out of `rules`.
pub(super) fn spare(rules: &mut Rules) {
    for (call, clauses) in rules {
        clauses.splice(0..0, spared(*call));
        let last = clauses.iter().position(|(tests, _)| tests.is_empty());
        clauses.truncate(last.map_or(usize::MAX, |last| last + 1));
    }
}

/// The whole rules for the calls that [`spare`] changes.
pub(super) fn lacking() -> Rules {
    layout_rules().into_iter().chain(process_rules()).filter(|(call, _)| !spared(*call).is_empty()).collect()
}

fn spared(call: i64) -> Vec<Clause> {
    let is_small = || vec![!argument(1).is_at_least(SMALL_BYTES), argument_high(1).is(0)];
    let is_null = |index| vec![argument(index).is(0), argument_high(index).is(0)];
    let (protection, flags) = (argument(2), argument(3));
    let special = MAP_ANONYMOUS | MAP_SHARED | MAP_LOCKED | MAP_GROWSDOWN | MAP_HUGETLB | MAP_DROPPABLE;
    // Only a loader gives this flag. Anonymous mappings all stop, or the cache's bound would rest on the scan alone.
    let is_library = || vec![flags.has_any(MAP_DENYWRITE), !flags.has_any(special)];
    let is_read_only = vec![!protection.has_any(PROT_WRITE), !protection.is(PROT_NONE)];
    match call {
        libc::SYS_mmap => {
            [is_small(), is_read_only].map(|tests| ([is_library(), tests].concat(), Allow)).into()
        }
        libc::SYS_munmap => vec![(is_small(), Allow)],
        libc::SYS_brk => vec![(is_null(0), Allow)],
        libc::SYS_wait4 => vec![([vec![!argument(2).has_any(WNOHANG)], is_null(3)].concat(), Allow)],
        libc::SYS_execve | libc::SYS_execveat | libc::SYS_exit_group => always(Allow),
        _ => Vec::new(),
    }
}
