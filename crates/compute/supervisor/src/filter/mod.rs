//! Which calls stop in the tracer, and which are refused. A stop costs tens of microseconds, so few do.

mod bpf;
pub mod later;
mod lean;
pub mod own;
pub mod site_changes;
pub mod unsaved;

use libc::*;
use linux_raw_sys::general::{__NR_futex_requeue, __NR_futex_wait, __NR_futex_wake, MADV_GUARD_INSTALL};
use sk_sys::agent::{Area, PIPE, SOCKET, USERFAULTFD};
use sk_sys::seccomp::{Instruction, NotificationFd};

use self::bpf::Verdict::{Allow, Notify, Refuse, Trap};
use self::bpf::{CALLER_HIGH, CALLER_LOW, Clause, Test, Verdict, Word, argument, argument_high};
use crate::call::{CHANGING_FIRST_FUTEX, CHANGING_SECOND_FUTEX, COPYING_ADVICE};
use crate::procfs::IGNORED_BY_DEFAULT;

/// Smaller writable file mappings, which are nearly all libraries' data, stay as they are unless they crowd the cache.
pub const LARGE_FILE_MAPPING: u64 = 2 << 20;
/// Shorter waits are not worth a stop. If one is interrupted, its time counts from then.
pub const SHORTEST_TIMED_EPOLL_MS: u32 = 20;

const USERFAULTFD_IOC_NEW: i32 = 0xAA00;

/// The advice that changes what memory holds, here or in a forked child.
const TRACKED_ADVICE: [i32; 7] = [
    MADV_DONTNEED,
    MADV_DONTNEED_LOCKED,
    MADV_FREE,
    MADV_DONTFORK,
    MADV_DOFORK,
    MADV_WIPEONFORK,
    MADV_KEEPONFORK,
];

/// What the filter watches only in some jobs, since each stop costs time.
#[derive(Clone, Copy)]
pub struct Extras {
    pub is_resumed: bool,
    pub has_standbys: bool,
}

pub fn program(Extras { is_resumed, has_standbys }: Extras) -> Vec<Instruction> {
    let mut rules = layout_rules();
    // Rules are tried in order, and this call is the most frequent.
    rules.insert(0, (SYS_futex, futex_clauses()));
    rules.push((NotificationFd::CALL, Area::CANDIDATES.map(|area| (made_by_agent(area), Notify)).into()));
    rules.extend(process_rules());
    rules.extend(shared_futex_rules());
    rules.extend(timed_wait_rules());
    rules.extend([SYS_alarm, SYS_setitimer, SYS_timer_settime].map(|call| (call, always(Trap))));
    rules.push((SYS_recvmsg, receiving_clauses()));
    rules.extend(pinning_rules());
    rules.extend(file_rules());
    rules.extend(if is_resumed { continuity_rules() } else { Vec::new() });
    rules.extend(if has_standbys { peer_rules() } else { vec![(SYS_socket, refused_families())] });
    rules.extend(refusals());
    rules.extend(unsaved::rules());
    // A job is rebuilt when its first process stops at an `execve`.
    if !is_resumed {
        lean::spare(&mut rules);
    }
    bpf::compile(&rules, Allow)
}

/// An agent's own filter, which leaves it nothing but its memory, its socket, its pipe, its signals and the limit on core files.
///
/// Its program can take it over, and may by then have given up a user, a capability or calls that the agent still has.
pub fn for_agent() -> Vec<Instruction> {
    let on_memory = [SYS_madvise, SYS_process_madvise, SYS_mmap, SYS_munmap, SYS_mremap, SYS_brk];
    let on_mappings = [SYS_mprotect, SYS_pkey_mprotect, SYS_mlock2, SYS_msync];
    let others =
        [NotificationFd::CALL, SYS_close, SYS_exit, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_sigaltstack];
    let mut rules: Rules =
        on_memory.iter().chain(&on_mappings).chain(&others).map(|&it| (it, always(Allow))).collect();
    let on_descriptors = [
        (SYS_read, SOCKET),
        (SYS_write, SOCKET),
        (SYS_writev, SOCKET),
        (SYS_ioctl, USERFAULTFD),
        (SYS_vmsplice, PIPE),
    ];
    rules.extend(on_descriptors.map(|(call, it)| (call, vec![(vec![argument(0).is(it as i32)], Allow)])));
    rules.push((SYS_prlimit64, vec![(vec![argument(1).is(RLIMIT_CORE as i32)], Allow)]));
    bpf::compile(&rules, Refuse(EPERM))
}

type Rules = Vec<(i64, Vec<Clause>)>;

/// The calls that the agent makes too, and with no stop.
fn layout_rules() -> Rules {
    let (protection, flags) = (argument(2), argument(3));
    let mmap = vec![
        (vec![flags.has_any(MAP_DROPPABLE)], Refuse(EINVAL)),
        (vec![flags.has_any(MAP_HUGETLB)], Refuse(ENOMEM)),
        (vec![flags.has_any(MAP_ANONYMOUS | MAP_FIXED | MAP_SHARED)], Trap),
        (vec![protection.has_any(PROT_WRITE)], Trap),
        // Reservations of /dev/zero.
        (vec![protection.is(PROT_NONE)], Trap),
    ];
    // Allocators and compilers make small ones all the time. The periodic scan finds what those add up to.
    let large = [argument(1).is_at_least(LARGE_FILE_MAPPING as u32), !argument_high(1).is(0)];
    let mprotect: Vec<_> = large.map(|large| (vec![protection.has_any(PROT_WRITE), large], Trap)).into();
    let trapped_advice = TRACKED_ADVICE.into_iter().chain(COPYING_ADVICE).chain([MADV_REMOVE]);
    let mut madvise = any_of(trapped_advice.map(|advice| argument(2).is(advice)), Trap);
    madvise.push((vec![argument(2).is(MADV_GUARD_INSTALL as i32)], Refuse(EINVAL)));
    // Merging a page loses its write protection, so a store could slip in while it is evicted.
    madvise.push((vec![argument(2).is(MADV_MERGEABLE)], Refuse(EINVAL)));
    // What kernels before 6.13 accepted.
    let hints = [MADV_COLD, MADV_PAGEOUT, MADV_WILLNEED, MADV_COLLAPSE];
    let prctl = vec![(vec![argument(0).is(PR_SET_MEMORY_MERGE)], Refuse(EINVAL)), unsaved::prctl_clause()];
    let mut rules = vec![
        (SYS_mmap, mmap),
        (SYS_munmap, always(Trap)),
        (SYS_mremap, always(Trap)),
        (SYS_mprotect, mprotect.clone()),
        (SYS_pkey_mprotect, mprotect),
        (SYS_madvise, madvise),
        (SYS_process_madvise, vec![(hints.map(|hint| !argument(3).is(hint)).into(), Refuse(EINVAL))]),
        (SYS_brk, always(Trap)),
        (SYS_mlock2, always(Trap)),
        (SYS_clone, always(Trap)),
        (SYS_prctl, prctl),
        (SYS_ioctl, vec![(vec![argument(1).is(USERFAULTFD_IOC_NEW)], Refuse(EPERM))]),
    ];
    for (_, clauses) in &mut rules {
        clauses.splice(0..0, Area::CANDIDATES.map(|area| (made_by_agent(area), Allow)));
    }
    rules
}

fn process_rules() -> Rules {
    let unless = |index, harmless: &[i32]| {
        vec![(harmless.iter().chain(&[0]).map(|&signal| !argument(index).is(signal)).collect(), Trap)]
    };
    // Every traced thread stops for a `SIGCONT`, and no thread can take a signal that is meant for another.
    let to_process = |index| unless(index, &[SIGCONT]);
    let to_thread = |index| unless(index, &IGNORED_BY_DEFAULT);
    // The argument after the flags is for the child's usage.
    let wait = |any: Test, flags: u32| {
        [any_of([any, argument(flags).has_any(WNOHANG)], Trap), trap_if_not_null(flags + 1)].concat()
    };
    let probe = vec![(vec![argument(1).is(0), !argument(0).is(0), !argument(0).has_any(i32::MIN)], Trap)];
    let limits = [RLIMIT_STACK, RLIMIT_DATA, RLIMIT_AS].map(|it| it as i32);
    let mut prlimit = vec![(limits.map(|it| !argument(1).is(it)).into(), Allow)];
    prlimit.extend(trap_if_not_null(2));
    let mut fcntl = any_of(
        [F_ADD_SEALS, F_GET_SEALS, F_NOTIFY, F_OFD_SETLK, F_OFD_SETLKW]
            .map(|command| argument(1).is(command)),
        Trap,
    );
    fcntl.push((vec![argument(1).is(F_SETLEASE), argument(2).is(F_WRLCK)], Trap));
    fcntl.push((vec![argument(1).is(F_SETFL), argument(2).has_any(O_DIRECT)], Trap));
    vec![
        (SYS_fcntl, fcntl),
        (SYS_fork, always(Trap)),
        (SYS_vfork, always(Trap)),
        (SYS_set_tid_address, always(Trap)),
        (SYS_sysinfo, always(Trap)),
        (SYS_mlock, always(Trap)),
        (SYS_munlock, always(Trap)),
        (SYS_mlockall, always(Trap)),
        (SYS_munlockall, always(Trap)),
        (SYS_memfd_create, always(Trap)),
        (
            SYS_shmget,
            vec![
                (vec![argument(2).has_any(SHM_HUGETLB)], Refuse(ENOMEM)),
                (vec![argument(2).has_any(IPC_CREAT)], Trap),
                (vec![argument(0).is(IPC_PRIVATE)], Trap),
            ],
        ),
        (SYS_shmctl, any_of([IPC_RMID, SHM_LOCK, SHM_UNLOCK].map(|command| argument(1).is(command)), Trap)),
        (SYS_shmat, always(Trap)),
        (SYS_shmdt, always(Trap)),
        (SYS_setrlimit, any_of(limits.map(|it| argument(0).is(it)), Trap)),
        (SYS_prlimit64, prlimit),
        (SYS_seccomp, vec![(vec![argument(0).is(SECCOMP_SET_MODE_FILTER as i32)], Trap)]),
        (SYS_wait4, wait(argument(0).is(-1), 2)),
        (SYS_waitid, wait(argument(0).is(P_ALL as i32), 3)),
        (SYS_getrusage, vec![(vec![argument(0).is(RUSAGE_CHILDREN)], Trap)]),
        (SYS_sched_setaffinity, always(Trap)),
        (SYS_ptrace, always(Trap)),
        (SYS_pidfd_send_signal, to_process(1)),
        (SYS_kill, [to_process(1), probe].concat()),
        (SYS_tkill, to_thread(1)),
        (SYS_tgkill, to_thread(2)),
        (SYS_rt_sigqueueinfo, to_process(1)),
        (SYS_rt_tgsigqueueinfo, to_thread(2)),
        (SYS_execve, always(Trap)),
        (SYS_execveat, always(Trap)),
        (SYS_exit_group, always(Trap)),
    ]
}

/// The commands that store, and those that look up a page. Ordinary mutexes and condition variables use none of them.
fn futex_clauses() -> Vec<Clause> {
    let commands = CHANGING_FIRST_FUTEX.into_iter().chain(CHANGING_SECOND_FUTEX);
    let storing =
        commands.map(|command| ([8, 4, 2, 1].map(|bit| bit_as_in(argument(1), command, bit)).into(), Trap));
    trap_unless_private(1).into_iter().chain(storing).collect()
}

/// The other calls that may look up the page of a futex.
fn shared_futex_rules() -> Rules {
    vec![
        (__NR_futex_wake.into(), trap_unless_private(3)),
        (__NR_futex_wait.into(), trap_unless_private(3)),
        // Their flags are in memory.
        (__NR_futex_requeue.into(), always(Trap)),
        (SYS_futex_waitv, always(Trap)),
        // It goes on with a timed wait after a stop.
        (SYS_restart_syscall, always(Trap)),
    ]
}

fn trap_unless_private(flags: u32) -> Vec<Clause> {
    vec![(vec![!argument(flags).has_any(FUTEX_PRIVATE_FLAG)], Trap)]
}

/// Waits that the kernel cannot restart with the time that is left. The tracer notes when they begin.
fn timed_wait_rules() -> Rules {
    let timeout = argument(3);
    let epoll = vec![(vec![timeout.is_at_least(SHORTEST_TIMED_EPOLL_MS), !timeout.has_any(i32::MIN)], Trap)];
    vec![
        (SYS_epoll_wait, epoll.clone()),
        (SYS_epoll_pwait, epoll),
        (SYS_epoll_pwait2, trap_if_not_null(3)),
        // The tracer must also know who waits for which signals.
        (SYS_rt_sigtimedwait, always(Trap)),
        (SYS_semtimedop, trap_if_not_null(3)),
        (SYS_io_getevents, trap_if_not_null(4)),
    ]
}

/// A `recvmsg` that waits for all its bytes. If it is interrupted, the kernel overwrites what we need to finish it.
fn receiving_clauses() -> Vec<Clause> {
    let flags = argument(2);
    vec![(vec![flags.has_any(MSG_WAITALL), !flags.has_any(MSG_PEEK | MSG_DONTWAIT | MSG_OOB)], Trap)]
}

/// Calls after which the kernel may write to pages behind the page tables or drop such pages, and opens that no file
/// system sees.
fn pinning_rules() -> Rules {
    let sees_every_file = !crate::uncached_mounts::devices("self").is_empty();
    let open = |flags| {
        let unless =
            |flag| (vec![argument(flags).has_any(O_WRONLY | O_RDWR), !argument(flags).has_any(flag)], Trap);
        // A file that must be new is not `/proc/PID/mem`.
        let mut clauses =
            vec![(vec![argument(flags).has_any(O_DIRECT | O_PATH)], Trap), unless(O_CREAT), unless(O_EXCL)];
        clauses.extend(sees_every_file.then(|| (vec![!argument(flags).has_any(O_DIRECTORY)], Trap)));
        clauses
    };
    vec![
        (SYS_creat, always(Trap)),
        (SYS_open, open(1)),
        (SYS_openat, open(2)),
        (SYS_openat2, always(Trap)),
        (SYS_process_vm_writev, always(Trap)),
        (SYS_ftruncate, always(Trap)),
        (SYS_truncate, always(Trap)),
        (SYS_fallocate, vec![(vec![argument(1).has_any(FALLOC_FL_PUNCH_HOLE)], Trap)]),
    ]
}

/// Calls on files of which FUSE hears too little.
fn file_rules() -> Rules {
    vec![
        (SYS_flock, always(Trap)),
        (SYS_getcwd, always(Trap)),
        (SYS_sync, always(Trap)),
        (SYS_syncfs, always(Trap)),
        (SYS_pwritev2, vec![(vec![argument(5).has_any(RWF_APPEND | RWF_NOAPPEND)], Trap)]),
        (SYS_io_submit, always(Trap)),
    ]
}

/// The calls that would show a resumed job its new mounts, sockets and threads. See [`crate::resumed`].
fn continuity_rules() -> Rules {
    let clock = argument(0);
    let cpu_clocks =
        [clock.is(CLOCK_PROCESS_CPUTIME_ID), clock.is(CLOCK_THREAD_CPUTIME_ID), clock.has_any(i32::MIN)];
    let dated_sleeps = cpu_clocks.map(|clock| (vec![clock, argument(1).has_any(TIMER_ABSTIME)], Trap));
    let calls = [SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_times];
    let of_peer = [SO_PEERCRED, SO_PEERGROUPS, SO_PEERPIDFD]
        .map(|it| (vec![argument(1).is(SOL_SOCKET), argument(2).is(it)], Trap));
    calls
        .map(|call| (call, always(Trap)))
        .into_iter()
        .chain([
            (SYS_clock_nanosleep, dated_sleeps.into()),
            (SYS_clock_gettime, any_of(cpu_clocks, Trap)),
            (SYS_getsockopt, of_peer.into()),
        ])
        .collect()
}

/// The calls by which a job can reach another. See [`crate::peers`].
fn peer_rules() -> Rules {
    let is_of = |family, kind: i32| {
        let bits = [8, 4, 2, 1].map(|bit| bit_as_in(argument(1), kind, bit));
        [&[argument(0).is(family)][..], &bits].concat()
    };
    let mut socket = refused_families();
    socket.extend([SOCK_STREAM, SOCK_SEQPACKET].map(|kind| (is_of(AF_UNIX, kind), Allow)));
    for family in [AF_INET, AF_INET6] {
        let with = |protocol| [is_of(family, SOCK_STREAM), vec![argument(2).is(protocol)]].concat();
        socket.extend([0, IPPROTO_TCP].map(|protocol| (with(protocol), Allow)));
    }
    // Programs list the machine's addresses with this, and a job can change nothing by it.
    socket.push((vec![argument(0).is(AF_NETLINK), argument(2).is(NETLINK_ROUTE)], Allow));
    socket.extend(always(Trap));
    let fast_open = |flags| any_of([argument(flags).has_any(MSG_FASTOPEN)], Trap);
    vec![
        (SYS_socket, socket.clone()),
        (SYS_socketpair, socket),
        (SYS_connect, always(Trap)),
        (SYS_accept, always(Trap)),
        (SYS_accept4, always(Trap)),
        (SYS_sendto, fast_open(3)),
        (SYS_sendmsg, fast_open(2)),
        (SYS_sendmmsg, fast_open(3)),
    ]
}

/// Sockets of these families can write their results to pinned pages.
fn refused_families() -> Vec<Clause> {
    any_of([AF_ALG, AF_RDS].map(|family| argument(0).is(family)), Refuse(EAFNOSUPPORT))
}

/// Calls that would change memory unseen. Each fails as on an older or hardened kernel.
fn refusals() -> Rules {
    vec![
        // Its flags are in memory, where the filter cannot see them. Every C library falls back to `clone`.
        (SYS_clone3, always(Refuse(ENOSYS))),
        // A ring can run `madvise` and open files for direct I/O.
        (SYS_io_uring_setup, always(Refuse(EPERM))),
        (SYS_io_uring_register, always(Refuse(EPERM))),
        (SYS_userfaultfd, always(Refuse(EPERM))),
        (SYS_mseal, always(Refuse(ENOSYS))),
        (SYS_memfd_secret, always(Refuse(ENOSYS))),
    ]
}

fn made_by_agent(area: Area) -> Vec<Test> {
    let (high, low) = ((area.entry() >> 32) as i32, area.entry() as u32);
    vec![CALLER_HIGH.is(high), CALLER_LOW.is_at_least(low), !CALLER_LOW.is_at_least(low + 4096)]
}

/// Whether this `bit` of the word is the same as in `value`.
fn bit_as_in(word: Word, value: i32, bit: i32) -> Test {
    if value & bit != 0 { word.has_any(bit) } else { !word.has_any(bit) }
}

fn always(verdict: Verdict) -> Vec<Clause> {
    vec![(Vec::new(), verdict)]
}

fn any_of(tests: impl IntoIterator<Item = Test>, verdict: Verdict) -> Vec<Clause> {
    tests.into_iter().map(|test| (vec![test], verdict)).collect()
}

fn trap_if_not_null(index: u32) -> Vec<Clause> {
    any_of([!argument(index).is(0), !argument_high(index).is(0)], Trap)
}
