//! What describing and rebuilding a traced process need from the kernel, beyond ordinary tracing.

use std::arch::x86_64::__cpuid_count;
use std::cmp::Ordering;
use std::io;
use std::os::fd::{AsFd, AsRawFd};

use crate::ptrace::{Registers, Tracee};

const KCMP_FILE: i32 = 0;
const KCMP_FS: i32 = 3;
const KCMP_EPOLL_TFD: i32 = 7;
const SIGNALS_AT_ONCE: usize = 32;
const OPTION_BYTES_MAX: usize = 256;

fn check(result: libc::c_long) -> io::Result<libc::c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

pub fn words_of(registers: Registers) -> [u64; 27] {
    // SAFETY: the structure is 27 plain words.
    unsafe { std::mem::transmute(registers) }
}

pub fn registers_of(words: [u64; 27]) -> Registers {
    // SAFETY: the structure is 27 plain words.
    unsafe { std::mem::transmute(words) }
}

impl Tracee {
    /// The `siginfo_t` of each signal that is queued for this thread alone, or else for its whole process.
    pub fn queued_signals(self, of_process: bool) -> io::Result<Vec<[u64; 16]>> {
        let (mut all, mut some) = (Vec::new(), [[0; 16]; SIGNALS_AT_ONCE]);
        loop {
            let which = [all.len() as u64, u64::from(of_process) | (SIGNALS_AT_ONCE as u64) << 32];
            // SAFETY: `which` is a `ptrace_peeksiginfo_args`, which asks for no more than `some` has room for.
            match check(unsafe { libc::ptrace(libc::PTRACE_PEEKSIGINFO, self.0, &which, some.as_mut_ptr()) })?
            {
                0 => return Ok(all),
                count => all.extend(&some[..count as usize]),
            }
        }
    }

    /// The address, length and signature with which it has called `rseq`, or zeros.
    pub fn rseq_registration(self) -> io::Result<(u64, u32, u32)> {
        let (request, mut words) = (libc::PTRACE_GET_RSEQ_CONFIGURATION, [0u64; 2]);
        // SAFETY: this request fills as many bytes as we say.
        check(unsafe { libc::ptrace(request, self.0, size_of_val(&words), words.as_mut_ptr()) })?;
        Ok((words[0], words[1] as u32, (words[1] >> 32) as u32))
    }

    /// Orders threads by their working directory and umask, which are equal only if they are shared (`CLONE_FS`).
    pub fn compare_directories(self, other: Self) -> io::Result<Ordering> {
        compare(self, other, KCMP_FS, 0, 0)
    }

    /// Orders the open files behind two threads' descriptors. See kcmp(2).
    pub fn compare_files(self, own: i32, other: Self, others: i32) -> io::Result<Ordering> {
        compare(self, other, KCMP_FILE, own, others as u64)
    }

    /// The same, with the file of the `nth` entry that the other's `epoll` has under the number `watched`.
    pub fn compare_with_watched(
        self,
        own: i32,
        other: Self,
        [epoll, watched, nth]: [i32; 3],
    ) -> io::Result<Ordering> {
        let slot = [epoll, watched, nth];
        compare(self, other, KCMP_EPOLL_TFD, own, slot.as_ptr() as u64)
    }
}

fn compare(first: Tracee, second: Tracee, kind: i32, own: i32, others: u64) -> io::Result<Ordering> {
    // SAFETY: the call writes to no memory, and fails if it cannot read what it wants.
    Ok(match check(unsafe { libc::syscall(libc::SYS_kcmp, first.0, second.0, kind, own as u64, others) })? {
        0 => Ordering::Equal,
        1 => Ordering::Less,
        _ => Ordering::Greater,
    })
}

/// Any socket option whose value is plain bytes.
pub fn socket_option(socket: impl AsFd, level: i32, name: i32) -> io::Result<Vec<u8>> {
    // SAFETY: the kernel writes no more than `length` bytes.
    filled(|bytes, length| unsafe {
        libc::getsockopt(socket.as_fd().as_raw_fd(), level, name, bytes.cast(), length)
    })
}

/// A socket's own `struct sockaddr`, or its peer's.
pub fn socket_address(socket: impl AsFd, of_peer: bool) -> io::Result<Vec<u8>> {
    let call = if of_peer { libc::getpeername } else { libc::getsockname };
    // SAFETY: the kernel writes no more than `length` bytes.
    filled(|bytes, length| unsafe { call(socket.as_fd().as_raw_fd(), bytes.cast(), length) })
}

fn filled(call: impl FnOnce(*mut u8, &mut libc::socklen_t) -> i32) -> io::Result<Vec<u8>> {
    let (mut bytes, mut length) = (vec![0; OPTION_BYTES_MAX], OPTION_BYTES_MAX as libc::socklen_t);
    check(call(bytes.as_mut_ptr(), &mut length).into())?;
    bytes.truncate(length as usize);
    Ok(bytes)
}

/// Reads from a System V segment of the calling thread's namespace.
pub fn first_page_of_segment(id: i32) -> io::Result<Vec<u8>> {
    // SAFETY: the kernel chooses a free address, and maps at least one page there, which is copied before it is unmapped.
    unsafe {
        let start =
            check(libc::shmat(id, std::ptr::null(), libc::SHM_RDONLY) as libc::c_long)? as *const [u8; 4096];
        let page = start.read();
        libc::shmdt(start.cast());
        Ok(page.into())
    }
}

/// Gives such a segment its owner and mode, and has it go with its last attachment if it `is_removed`.
pub fn set_segment(id: i32, [user, group]: [u32; 2], mode: u32, is_removed: bool) -> io::Result<()> {
    // SAFETY: a `shmid_ds` is all integers, and the kernel only reads it.
    unsafe {
        let mut status: libc::shmid_ds = std::mem::zeroed();
        (status.shm_perm.uid, status.shm_perm.gid, status.shm_perm.mode) = (user, group, mode as _);
        let mut commands = [libc::IPC_SET].into_iter().chain(is_removed.then_some(libc::IPC_RMID));
        commands.try_for_each(|command| check(libc::shmctl(id, command, &raw mut status).into()).map(drop))
    }
}

/// Uses up so many ids for each kind of System V object in the calling thread's namespace.
pub fn skip_ipc_ids(count: u64) -> io::Result<()> {
    /// In an empty namespace the kernel goes round 64 places, each with 65,536 ids.
    const CYCLE: u64 = 64 << 16;
    use libc::{IPC_PRIVATE, IPC_RMID};
    let id = |result: i32| check(result.into()).map(|_| result);
    for _ in 0..count % CYCLE {
        // SAFETY: with these commands, none of the calls uses any memory.
        unsafe {
            id(libc::shmctl(id(libc::shmget(IPC_PRIVATE, 1, 0))?, IPC_RMID, std::ptr::null_mut()))?;
            id(libc::msgctl(id(libc::msgget(IPC_PRIVATE, 0))?, IPC_RMID, std::ptr::null_mut()))?;
            id(libc::semctl(id(libc::semget(IPC_PRIVATE, 1, 0))?, 0, IPC_RMID))?;
        }
    }
    Ok(())
}

/// The words of `cpuid` by which programs choose their instructions, and the layout of `xsave`.
///
/// Bits for mitigations, virtual machines and power are left out, since a microcode update may change them.
pub fn instruction_sets() -> Vec<u32> {
    let [basic, extended, more, state, amd] =
        [(1, 0), (7, 0), (7, 1), (0xd, 0), (0x8000_0001, 0)].map(|(leaf, part)| __cpuid_count(leaf, part));
    vec![
        basic.ecx & 0x7ed8_3203,
        extended.ebx & 0xfdaf_0b39,
        extended.ecx & 0x1a40_5f72,
        extended.edx & 0x03c1_410c,
        more.eax & 0x00a0_00bf,
        more.edx & 0x0028_4530,
        amd.ecx & 0x0021_0961,
        state.eax,
        state.ebx,
    ]
}
