//! What a trapped call asks for, read from its registers.

use std::ops::Range;

use sk_sys::ptrace::Registers;

pub const PAGE: u64 = 4096;
/// No user address is higher, even with five levels of page tables.
const ADDRESS_LIMIT: u64 = 1 << 56;

/// A call that changes an address space. A space runs these one at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LayoutCall {
    Map(Map),
    Unmap(Range<u64>),
    Remap(Remap),
    Break(u64),
    Advise(Range<u64>, i32),
    Lock(Range<u64>),
    Unlock(Range<u64>),
    /// An `mprotect` of a large range.
    MakeWritable(Range<u64>),
    Attach(Attach),
    Detach(u64),
    CreateMemfd {
        flags: u32,
    },
    SetStackLimit,
    /// Adds a seccomp filter, which may forbid the calls that create an agent.
    AddFilter,
    Fork,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    Layout(LayoutCall),
    LockAll {
        flags: i32,
    },
    CreateSegment {
        bytes: u64,
    },
    GetSeals(i32),
    AddSeals {
        descriptor: i32,
        seals: u32,
    },
    SetTidAddress(u64),
    SystemInformation(u64),
    /// Sends `SIGKILL` or `SIGSTOP`, which an agent cannot block.
    Kill {
        target: i32,
        signal: i32,
    },
    /// The same, to the process that a descriptor names.
    KillByDescriptor(i32),
    SetAffinity {
        target: i32,
        mask: u64,
        mask_bytes: usize,
    },
    TimedWait,
    /// `vmsplice`.
    LendPages,
    /// `process_vm_writev`.
    WriteRemotely,
    Open {
        may_be_direct: bool,
    },
    SetDirect {
        descriptor: i32,
        flags: i32,
    },
    /// One that the kernel will reject or that changes nothing.
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Map {
    pub address: u64,
    /// In whole pages.
    pub length: u64,
    pub protection: i32,
    pub flags: i32,
    pub descriptor: i32,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attach {
    pub id: i32,
    pub address: u64,
    pub flags: i32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remap {
    pub from: Range<u64>,
    pub new_length: u64,
    /// What `MREMAP_FIXED` replaces.
    pub onto: Option<Range<u64>>,
    pub keeps_source: bool,
}

impl Map {
    pub fn has(&self, flag: i32) -> bool {
        self.flags & flag != 0
    }

    pub fn is_shared(&self) -> bool {
        self.has(libc::MAP_SHARED)
    }

    pub fn is_writable(&self) -> bool {
        self.protection & libc::PROT_WRITE != 0
    }

    /// What `MAP_FIXED` replaces.
    pub fn replaces(&self) -> Option<Range<u64>> {
        pages(self.address, self.length)
            .filter(|_| self.has(libc::MAP_FIXED) && !self.has(libc::MAP_FIXED_NOREPLACE))
    }

    /// Where the program would like it.
    pub fn names(&self) -> Option<Range<u64>> {
        pages(self.address, self.length).filter(|_| self.address != 0)
    }
}

impl Call {
    pub fn decode(registers: &Registers) -> Self {
        Self::decode_valid(registers.orig_rax as i32, arguments(registers)).unwrap_or(Self::Other)
    }

    fn decode_valid(number: i32, [a, b, c, d, e, f]: [u64; 6]) -> Option<Self> {
        use LayoutCall::*;
        use libc::*;
        let covering = || pages(a - a % PAGE, b.checked_add(a % PAGE)?);
        Some(match i64::from(number) {
            libc::SYS_mmap => Self::Layout(LayoutCall::Map(self::Map {
                address: a,
                length: pages(0, b)?.end,
                protection: c as i32,
                flags: d as i32,
                descriptor: e as i32,
                offset: f,
            })),
            libc::SYS_munmap => Self::Layout(Unmap(pages(a, b)?)),
            libc::SYS_mremap => Self::Layout(LayoutCall::Remap(self::Remap {
                // A length of zero duplicates a shared mapping.
                from: if b.wrapping_add(PAGE - 1) < PAGE { a..a } else { pages(a, b)? },
                new_length: pages(0, c)?.end,
                onto: if d as i32 & MREMAP_FIXED != 0 { Some(pages(e, c)?) } else { None },
                keeps_source: d as i32 & MREMAP_DONTUNMAP != 0,
            })),
            libc::SYS_brk => Self::Layout(Break(a)),
            libc::SYS_madvise => Self::Layout(Advise(pages(a, b)?, c as i32)),
            libc::SYS_mlock | libc::SYS_mlock2 => Self::Layout(Lock(covering()?)),
            libc::SYS_munlock => Self::Layout(Unlock(covering()?)),
            libc::SYS_munlockall => Self::Layout(Unlock(0..ADDRESS_LIMIT)),
            libc::SYS_mprotect | libc::SYS_pkey_mprotect => Self::Layout(MakeWritable(pages(a, b)?)),
            libc::SYS_shmat => {
                Self::Layout(LayoutCall::Attach(self::Attach { id: a as i32, address: b, flags: c as i32 }))
            }
            libc::SYS_shmdt => Self::Layout(Detach(a)),
            libc::SYS_memfd_create if !is_plain_memfd(b as u32) => return None,
            libc::SYS_memfd_create => Self::Layout(CreateMemfd { flags: b as u32 }),
            libc::SYS_setrlimit | libc::SYS_prlimit64 => Self::Layout(SetStackLimit),
            libc::SYS_seccomp | libc::SYS_prctl => Self::Layout(AddFilter),
            libc::SYS_fork => Self::Layout(Fork),
            libc::SYS_clone if a as i32 & CLONE_VM == 0 => Self::Layout(Fork),
            libc::SYS_mlockall => Self::LockAll { flags: a as i32 },
            libc::SYS_shmget => Self::CreateSegment { bytes: b },
            libc::SYS_set_tid_address => Self::SetTidAddress(a),
            libc::SYS_sysinfo => Self::SystemInformation(a),
            libc::SYS_kill | libc::SYS_tkill => Self::Kill { target: a as i32, signal: b as i32 },
            libc::SYS_tgkill => Self::Kill { target: b as i32, signal: c as i32 },
            libc::SYS_pidfd_send_signal => Self::KillByDescriptor(a as i32),
            libc::SYS_sched_setaffinity => {
                Self::SetAffinity { target: a as i32, mask: c, mask_bytes: b as u32 as usize }
            }
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => Self::TimedWait,
            libc::SYS_rt_sigtimedwait | libc::SYS_semtimedop | libc::SYS_io_getevents => Self::TimedWait,
            libc::SYS_fcntl => match b as i32 {
                F_GET_SEALS => Self::GetSeals(a as i32),
                F_ADD_SEALS => Self::AddSeals { descriptor: a as i32, seals: c as u32 },
                _ => Self::SetDirect { descriptor: a as i32, flags: c as i32 },
            },
            libc::SYS_vmsplice => Self::LendPages,
            libc::SYS_process_vm_writev => Self::WriteRemotely,
            libc::SYS_creat => Self::Open { may_be_direct: false },
            libc::SYS_open => Self::Open { may_be_direct: b as i32 & libc::O_DIRECT != 0 },
            libc::SYS_openat => Self::Open { may_be_direct: c as i32 & libc::O_DIRECT != 0 },
            libc::SYS_openat2 => Self::Open { may_be_direct: true },
            _ => return None,
        })
    }
}

/// Whether these flags are valid, and ask for no huge pages.
fn is_plain_memfd(flags: u32) -> bool {
    let opposites = libc::MFD_EXEC | libc::MFD_NOEXEC_SEAL;
    flags & !(libc::MFD_CLOEXEC | libc::MFD_ALLOW_SEALING | opposites) == 0 && flags & opposites != opposites
}

pub fn arguments(registers: &Registers) -> [u64; 6] {
    [registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9]
}

/// `registers`, changed to ask for another call. Arguments that are not given stay.
pub fn replaced(registers: &Registers, number: i64, given: &[u64]) -> Registers {
    let mut all = arguments(registers);
    all[..given.len()].copy_from_slice(given);
    let [rdi, rsi, rdx, r10, r8, r9] = all;
    Registers { orig_rax: number as u64, rdi, rsi, rdx, r10, r8, r9, ..*registers }
}

/// `registers`, changed so that the trapped call is skipped and gives `result`.
pub fn answered(registers: &Registers, result: i64) -> Registers {
    Registers { orig_rax: u64::MAX, rax: result as u64, ..*registers }
}

/// The pages that a call means by `address` and `length`, unless the kernel would do nothing with them.
pub fn pages(address: u64, length: u64) -> Option<Range<u64>> {
    let end = address.checked_add(length.checked_next_multiple_of(PAGE)?)?;
    (address.is_multiple_of(PAGE) && address < end.min(ADDRESS_LIMIT))
        .then_some(address..end.min(ADDRESS_LIMIT))
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> Option<Range<u64>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|both| !both.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_that_the_kernel_rejects_change_nothing() {
        let munmap =
            |address, length| Call::decode_valid(libc::SYS_munmap as i32, [address, length, 0, 0, 0, 0]);
        assert_eq!(munmap(PAGE, 1), Some(Call::Layout(LayoutCall::Unmap(PAGE..2 * PAGE))));
        assert_eq!(munmap(PAGE + 1, 1), None);
        assert_eq!(munmap(PAGE, 0), None);
        assert_eq!(munmap(PAGE, u64::MAX), None);
    }

    #[test]
    fn a_lock_covers_every_page_that_it_touches() {
        let call = Call::decode_valid(libc::SYS_mlock as i32, [2 * PAGE - 1, 2, 0, 0, 0, 0]);
        assert_eq!(call, Some(Call::Layout(LayoutCall::Lock(PAGE..3 * PAGE))));
    }
}
