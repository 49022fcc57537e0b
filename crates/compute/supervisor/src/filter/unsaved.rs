//! The calls that may leave state in the kernel which a description of the job would not find.
//!
//! Where one call has many commands, we list those that are known to be saved or harmless. Any other keeps the job from being saved.

use libc::*;

use super::bpf::Verdict::{Refuse, Trap};
use super::bpf::{Clause, Test, Word, argument};
use super::{Rules, always, any_of};
use crate::call::UNKNOWN_CALLS;
use crate::socket_options;

const PR_GET_IO_FLUSHER: i32 = 58;
const PR_GET_AUXV: i32 = 0x4155_5856;
const PR_FUTEX_HASH: i32 = 78;

#[rustfmt::skip]
const PRCTL_OPTIONS: &[i32] = &[
    // These only ask.
    PR_GET_PDEATHSIG, PR_GET_DUMPABLE, PR_GET_KEEPCAPS, PR_GET_TIMING, PR_GET_NAME, PR_GET_SECCOMP, PR_CAPBSET_READ, PR_GET_TSC,
    PR_GET_SECUREBITS, PR_GET_TIMERSLACK, PR_MCE_KILL_GET, PR_GET_CHILD_SUBREAPER, PR_GET_NO_NEW_PRIVS, PR_GET_TID_ADDRESS,
    PR_GET_THP_DISABLE, PR_GET_SPECULATION_CTRL, PR_GET_IO_FLUSHER, PR_GET_MDWE, PR_GET_MEMORY_MERGE, PR_GET_AUXV,
    // A description looks at what these set.
    PR_SET_PDEATHSIG, PR_SET_DUMPABLE, PR_SET_KEEPCAPS, PR_SET_NAME, PR_SET_SECUREBITS, PR_SET_TIMERSLACK, PR_MCE_KILL, PR_SET_MM,
    PR_SET_THP_DISABLE, PR_CAP_AMBIENT, PR_SET_SPECULATION_CTRL, PR_SET_MDWE,
    // Every job has the first, and none has the right to the second.
    PR_SET_NO_NEW_PRIVS, PR_CAPBSET_DROP,
    // A label in `/proc`, and the size of a table.
    PR_SET_VMA, PR_FUTEX_HASH,
];

/// From `asm/prctl.h`: the bases of segments, `cpuid`, the right to use AMX, and two questions about shadow stacks.
const ARCH_PRCTL_OPTIONS: &[i32] =
    &[0x1001, 0x1002, 0x1003, 0x1004, 0x1011, 0x1012, 0x1021, 0x1022, 0x1023, 0x3001, 0x5005];

/// Those that only look.
const KEYCTL_COMMANDS: [u32; 6] = [
    KEYCTL_GET_KEYRING_ID,
    KEYCTL_DESCRIBE,
    KEYCTL_SEARCH,
    KEYCTL_READ,
    KEYCTL_GET_SECURITY,
    KEYCTL_GET_PERSISTENT,
];

/// Each of these clocks counts the time of whichever thread names it.
pub const CALLERS_CLOCKS: [i32; 4] = [CLOCK_THREAD_CPUTIME_ID, -2, -3, -4];

pub fn rules() -> Rules {
    let calls = [SYS_mq_open, SYS_add_key, SYS_landlock_restrict_self].into_iter().chain(UNKNOWN_CALLS);
    let creating = |flags| any_of([argument(flags).has_any(IPC_CREAT), argument(0).is(IPC_PRIVATE)], Trap);
    let mut rules = vec![
        (SYS_setsockopt, setsockopt_clauses()),
        (SYS_timer_create, always(Trap)),
        (SYS_arch_prctl, vec![(is_none_of(argument(0), ARCH_PRCTL_OPTIONS), Trap)]),
        (SYS_keyctl, vec![(is_none_of(argument(0), &KEYCTL_COMMANDS.map(|it| it as i32)), Trap)]),
        (SYS_semget, creating(2)),
        (SYS_msgget, creating(1)),
    ];
    rules.extend(calls.map(|call| (call, always(Trap))));
    rules
}

/// This also traps the options that the supervisor follows for other reasons.
pub fn prctl_clause() -> Clause {
    (is_none_of(argument(0), PRCTL_OPTIONS), Trap)
}

fn setsockopt_clauses() -> Vec<Clause> {
    let unknown = socket_options::LEVELS.iter().map(|it| {
        (
            [
                vec![argument(1).is(it.level)],
                is_none_of(argument(2), &[it.saved, it.until_connected, it.others].concat()),
            ]
            .concat(),
            Trap,
        )
    });
    // The kernel's TLS can write to pinned pages as it decrypts. Libraries then do that themselves.
    unknown.chain([(vec![argument(1).is(SOL_TLS), argument(2).is(TLS_RX)], Refuse(ENOPROTOOPT))]).collect()
}

fn is_none_of(word: Word, values: &[i32]) -> Vec<Test> {
    values.iter().map(|&value| !word.is(value)).collect()
}
