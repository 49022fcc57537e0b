//! Reads a [`Call`] from a thread's registers. Only calls that the filter traps come here.

use libc::*;
use linux_raw_sys::general::{__NR_futex_requeue, __NR_futex_wake};
use sk_sys::ptrace::Registers;

use super::{
    Attach, CHANGING_FIRST_FUTEX, CHANGING_SECOND_FUTEX, COPYING_ADVICE, Call, LayoutCall, Map, Remap,
    UNKNOWN_CALLS,
};
use crate::addresses::{ADDRESS_LIMIT, PAGE, pages, pages_touched};
use crate::registers::arguments;

const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;
const FIRST_FUTEX2_CALL: i64 = __NR_futex_wake as i64;
const LAST_FUTEX2_CALL: i64 = __NR_futex_requeue as i64;

impl Call {
    pub fn decode(registers: &Registers) -> Self {
        // The kernel ignores the number's upper half.
        let (number, arguments) = (i64::from(registers.orig_rax as i32), arguments(registers));
        layout_call(number, arguments).map_or_else(|| other_call(number, arguments), Self::Layout)
    }
}

/// Gives `None` for any other call, and for one whose arguments the kernel will reject.
fn layout_call(number: i64, [a, b, c, d, e, f]: [u64; 6]) -> Option<LayoutCall> {
    Some(match number {
        libc::SYS_mmap => LayoutCall::Map(Map {
            address: a,
            length: pages(0, b)?.end,
            protection: c as i32,
            flags: d as i32,
            descriptor: e as i32,
            offset: f,
        }),
        libc::SYS_munmap => LayoutCall::Unmap(pages(a, b)?),
        libc::SYS_mremap if is_valid_remap([a, b, c, d, e]) => LayoutCall::Remap(Remap {
            // A length of zero duplicates a shared mapping.
            from: if b.wrapping_add(PAGE - 1) < PAGE { a..a } else { pages(a, b)? },
            new_length: pages(0, c)?.end,
            onto: if d as i32 & MREMAP_FIXED != 0 { Some(pages(e, c)?) } else { None },
            may_move: d as i32 & MREMAP_MAYMOVE != 0,
            keeps_source: d as i32 & MREMAP_DONTUNMAP != 0,
        }),
        libc::SYS_brk => LayoutCall::Break(a),
        libc::SYS_madvise if !COPYING_ADVICE.contains(&(c as i32)) && c as i32 != MADV_REMOVE => {
            LayoutCall::Advise(pages(a, b)?, c as i32)
        }
        libc::SYS_mlock | libc::SYS_mlock2 => LayoutCall::Lock(pages_touched(a, b)?),
        libc::SYS_munlock => LayoutCall::Unlock(pages_touched(a, b)?),
        libc::SYS_mlockall if is_valid_for_lock_all(a as i32) => LayoutCall::LockAll { flags: a as i32 },
        libc::SYS_munlockall => LayoutCall::Unlock(0..ADDRESS_LIMIT),
        libc::SYS_mprotect | libc::SYS_pkey_mprotect => LayoutCall::MakeWritable(pages(a, b)?),
        libc::SYS_shmat => LayoutCall::Attach(Attach { id: a as i32, address: b, flags: c as i32 }),
        libc::SYS_shmdt => LayoutCall::Detach(a),
        libc::SYS_memfd_create if is_plain_memfd(b as u32) => {
            LayoutCall::CreateMemfd { name: a, flags: b as u32 }
        }
        libc::SYS_setrlimit | libc::SYS_prlimit64 => LayoutCall::SetLimit,
        libc::SYS_seccomp => LayoutCall::AddFilter,
        libc::SYS_prctl if a as i32 == PR_SET_SECCOMP => LayoutCall::AddFilter,
        libc::SYS_fork => LayoutCall::Fork,
        libc::SYS_clone if a as i32 & CLONE_VM == 0 => LayoutCall::Fork,
        _ => return None,
    })
}

fn is_valid_for_lock_all(flags: i32) -> bool {
    let scope = libc::MCL_CURRENT | libc::MCL_FUTURE;
    flags & scope != 0 && flags & !(scope | libc::MCL_ONFAULT) == 0
}

fn other_call(number: i64, [a, b, c, d, e, f]: [u64; 6]) -> Call {
    match number {
        libc::SYS_madvise if COPYING_ADVICE.contains(&(c as i32)) => Call::Copy { bytes: b },
        libc::SYS_madvise if c as i32 == MADV_REMOVE => Call::Punch,
        libc::SYS_fallocate => Call::Punch,
        libc::SYS_shmget => Call::CreateSegment { bytes: b },
        libc::SYS_shmctl => Call::ControlSegment,
        libc::SYS_set_tid_address => Call::SetTidAddress(a),
        libc::SYS_futex => Call::Futex {
            changed: match b as i32 & FUTEX_CMD_MASK {
                command if CHANGING_FIRST_FUTEX.contains(&command) => Some(a),
                command if CHANGING_SECOND_FUTEX.contains(&command) => Some(e),
                _ => None,
            },
            may_be_shared: b as i32 & FUTEX_PRIVATE_FLAG == 0,
        },
        libc::SYS_futex_waitv | libc::SYS_restart_syscall | FIRST_FUTEX2_CALL..=LAST_FUTEX2_CALL => {
            Call::Futex { changed: None, may_be_shared: true }
        }
        libc::SYS_sysinfo => Call::SystemInformation(a),
        libc::SYS_kill if b as i32 == 0 && a as i32 > 0 => Call::Probe(a as i32),
        libc::SYS_kill => Call::Kill { target: a as i32, signal: b as i32 },
        // To these, 0 and less name no group, but nobody.
        libc::SYS_tkill | libc::SYS_rt_sigqueueinfo if a as i32 > 0 => {
            Call::Kill { target: a as i32, signal: b as i32 }
        }
        libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo if b as i32 > 0 => {
            Call::Kill { target: b as i32, signal: c as i32 }
        }
        libc::SYS_pidfd_send_signal => {
            Call::KillByDescriptor { pidfd: a as i32, signal: b as i32, flags: d as u32 }
        }
        libc::SYS_clone | libc::SYS_vfork => Call::CloneInSpace,
        libc::SYS_exit_group => Call::ExitGroup,
        libc::SYS_execve => Call::Execute { environment: c },
        libc::SYS_execveat => Call::Execute { environment: d },
        libc::SYS_stat | libc::SYS_lstat | libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx => {
            Call::Continued
        }
        libc::SYS_clock_gettime | libc::SYS_times => Call::Continued,
        libc::SYS_getsockopt => Call::AskOfSocket,
        libc::SYS_alarm | libc::SYS_setitimer => Call::SetTimer { is_dated: false },
        libc::SYS_timer_settime => Call::SetTimer { is_dated: b as i32 & TIMER_ABSTIME != 0 },
        libc::SYS_timer_create => Call::CreateTimer(c),
        libc::SYS_clock_nanosleep => Call::DatedSleep,
        libc::SYS_semget | libc::SYS_msgget => Call::CreateIpcObject,
        libc::SYS_setsockopt => Call::SetUnsavedOption { descriptor: a as i32, option: [b as i32, c as i32] },
        libc::SYS_mq_open => Call::Unsaved("POSIX message queues"),
        libc::SYS_add_key | libc::SYS_keyctl => Call::Unsaved("the kernel's keyrings"),
        libc::SYS_landlock_restrict_self => Call::Unsaved("Landlock"),
        libc::SYS_fcntl if b as i32 == F_NOTIFY => Call::Unsaved("F_NOTIFY"),
        libc::SYS_prctl => match a as i32 {
            PR_SET_CHILD_SUBREAPER => Call::SetSubreaper,
            PR_SET_TSC | PR_SET_SYSCALL_USER_DISPATCH => Call::Unsaved("prctl to trap its own instructions"),
            PR_SET_PTRACER => Call::SetPtracer,
            _ => Call::Unsaved("an option of prctl that cannot be saved"),
        },
        libc::SYS_arch_prctl => {
            Call::Unsaved("an option of arch_prctl that cannot be saved, such as a shadow stack")
        }
        _ if UNKNOWN_CALLS.contains(&number) => Call::Unsaved("a system call that is newer than Linux 6.19"),
        libc::SYS_getrusage => Call::Usage,
        libc::SYS_wait4 => Call::Wait { is_for_any_child: a as i32 == -1 },
        libc::SYS_waitid => Call::Wait { is_for_any_child: a as u32 == P_ALL },
        libc::SYS_sched_setaffinity => {
            Call::SetAffinity { target: a as i32, mask: c, mask_bytes: b as u32 as usize }
        }
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => Call::TimedWait,
        libc::SYS_rt_sigtimedwait | libc::SYS_semtimedop | libc::SYS_io_getevents => Call::TimedWait,
        libc::SYS_recvmsg => Call::ReceiveAll,
        libc::SYS_fcntl => match b as i32 {
            F_OFD_SETLK | F_OFD_SETLKW => Call::LockOpenFile(a as i32),
            F_SETLEASE => Call::TakeWriteLease(a as i32),
            F_GET_SEALS => Call::GetSeals(a as i32),
            F_ADD_SEALS => Call::AddSeals { descriptor: a as i32, seals: c as u32 },
            _ => Call::SetDirect { descriptor: a as i32, flags: c as i32 },
        },
        libc::SYS_process_vm_writev => Call::WriteRemotely,
        libc::SYS_ftruncate => Call::Resize(Some(a as i32)),
        libc::SYS_truncate => Call::Resize(None),
        libc::SYS_flock => Call::Flock { descriptor: a as i32, operation: b as i32 },
        libc::SYS_getcwd => Call::NameWorkingFolder,
        libc::SYS_sync => Call::Sync(None),
        libc::SYS_syncfs => Call::Sync(Some(a as i32)),
        libc::SYS_pwritev2 => Call::PlacedWrite { descriptor: a as i32, flags: f as i32 },
        libc::SYS_io_submit => Call::Submit { count: b, pointers: c },
        libc::SYS_creat => Call::Open { flags: 0 },
        libc::SYS_open => open_call(b as i32),
        libc::SYS_openat => open_call(c as i32),
        libc::SYS_openat2 => Call::OpenHow(c),
        libc::SYS_connect => Call::Connect { address: b, bytes: c as u32 as usize },
        libc::SYS_accept | libc::SYS_accept4 => Call::Accept,
        libc::SYS_socket | libc::SYS_socketpair => Call::UnwatchedSocket { family: a as i32 },
        libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg => Call::FastOpen,
        _ => Call::Other,
    }
}

fn open_call(flags: i32) -> Call {
    if flags & (O_WRONLY | O_RDWR | O_DIRECT | O_PATH) == 0 { Call::OpenToRead } else { Call::Open { flags } }
}

/// Otherwise mremap(2) gives `EINVAL`, before it looks at any mapping.
fn is_valid_remap([from, length, new_length, flags, to]: [u64; 5]) -> bool {
    let [length, new_length] = [length, new_length].map(|it| it.wrapping_add(PAGE - 1) / PAGE * PAGE);
    let [may_move, fixed, keeps] = [MREMAP_MAYMOVE, MREMAP_FIXED, MREMAP_DONTUNMAP].map(|flag| flag as u64);
    let overlaps = from.saturating_add(length) > to && to.saturating_add(new_length) > from;
    from.is_multiple_of(PAGE)
        && (flags == 0 || flags & !(fixed | keeps) == may_move)
        && (flags & keeps == 0 || length == new_length)
        && (flags & fixed == 0 || !overlaps)
}

/// Whether these flags are valid, and ask for no huge pages.
fn is_plain_memfd(flags: u32) -> bool {
    let opposites = MFD_EXEC | MFD_NOEXEC_SEAL;
    flags & !(MFD_CLOEXEC | MFD_ALLOW_SEALING | opposites) == 0 && flags & opposites != opposites
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_that_the_kernel_rejects_change_nothing() {
        let munmap = |address, length| layout_call(SYS_munmap, [address, length, 0, 0, 0, 0]);
        assert_eq!(munmap(PAGE, 1), Some(LayoutCall::Unmap(PAGE..2 * PAGE)));
        assert_eq!(munmap(PAGE + 1, 1), None);
        assert_eq!(munmap(PAGE, 0), None);
        assert_eq!(munmap(PAGE, u64::MAX), None);
    }

    #[test]
    fn a_lock_covers_every_page_that_it_touches() {
        let call = layout_call(SYS_mlock, [2 * PAGE - 1, 2, 0, 0, 0, 0]);
        assert_eq!(call, Some(LayoutCall::Lock(PAGE..3 * PAGE)));
    }
}
