//! What a trapped call asks for.

mod decode;

use std::ops::Range;

use crate::addresses::pages;

/// The numbers that Linux has given to calls since 6.19, or has yet to give.
pub const UNKNOWN_CALLS: Range<i64> = 471..512;

/// The `futex` commands that store to their first word, and those that store to their second.
pub const CHANGING_FIRST_FUTEX: [i32; 4] =
    [libc::FUTEX_LOCK_PI, libc::FUTEX_LOCK_PI2, libc::FUTEX_TRYLOCK_PI, libc::FUTEX_UNLOCK_PI];
pub const CHANGING_SECOND_FUTEX: [i32; 3] =
    [libc::FUTEX_WAKE_OP, libc::FUTEX_WAIT_REQUEUE_PI, libc::FUTEX_CMP_REQUEUE_PI];

/// The advice for which the kernel copies pages that a fork has shared.
pub const COPYING_ADVICE: [i32; 2] = [libc::MADV_POPULATE_WRITE, libc::MADV_COLLAPSE];

/// A call that changes an address space. A space runs these one at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LayoutCall {
    Map(Map),
    Unmap(Range<u64>),
    Remap(Remap),
    /// `brk`.
    Break(u64),
    Advise(Range<u64>, i32),
    Lock(Range<u64>),
    Unlock(Range<u64>),
    /// `mlockall`.
    LockAll {
        flags: i32,
    },
    /// An `mprotect` of a large range.
    MakeWritable(Range<u64>),
    /// `shmat`.
    Attach(Attach),
    /// `shmdt`.
    Detach(u64),
    CreateMemfd {
        name: u64,
        flags: u32,
    },
    /// On the stack, the data or the address space.
    SetLimit,
    /// Adds a seccomp filter, which may forbid the calls that create an agent.
    AddFilter,
    Fork,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    Layout(LayoutCall),
    /// A `madvise` with [`COPYING_ADVICE`].
    Copy {
        bytes: u64,
    },
    /// `shmget`.
    CreateSegment {
        bytes: u64,
    },
    /// `shmctl` with `IPC_RMID`, `SHM_LOCK` or `SHM_UNLOCK`.
    ControlSegment,
    GetSeals(i32),
    AddSeals {
        descriptor: i32,
        seals: u32,
    },
    SetTidAddress(u64),
    Futex {
        /// The word that the kernel stores to.
        changed: Option<u64>,
        /// The kernel then knows a word by its page.
        may_be_shared: bool,
    },
    /// `sysinfo`.
    SystemInformation(u64),
    /// Sends a signal.
    Kill {
        target: i32,
        signal: i32,
    },
    /// The same, to the process that a descriptor names.
    KillByDescriptor {
        pidfd: i32,
        signal: i32,
        flags: u32,
    },
    /// Makes a thread, or a process that shares its address space.
    CloneInSpace,
    ExitGroup,
    /// `execve` or `execveat`.
    Execute {
        environment: u64,
    },
    /// `PR_SET_CHILD_SUBREAPER`.
    SetSubreaper,
    /// `kill` with no signal, which asks whether a process exists.
    Probe(i32),
    /// `getrusage`.
    Usage,
    /// A call whose result we correct in a resumed job.
    Continued,
    /// In a resumed job, a call that asks for a socket's peer.
    AskOfSocket,
    /// `F_SETLEASE` with `F_WRLCK`.
    TakeWriteLease(i32),
    /// `alarm`, `setitimer` or `timer_settime`. It `is_dated` with `TIMER_ABSTIME`.
    SetTimer {
        is_dated: bool,
    },
    /// `timer_create`. The timer's id will be at this address.
    CreateTimer(u64),
    /// In a resumed job, `clock_nanosleep` on a CPU clock with `TIMER_ABSTIME`.
    DatedSleep,
    /// `PR_SET_PTRACER`.
    SetPtracer,
    /// `semget` or `msgget`.
    CreateIpcObject,
    /// `setsockopt` with an option that no description holds, by its level and name.
    SetUnsavedOption {
        descriptor: i32,
        option: [i32; 2],
    },
    /// A call that begins to use this feature, which keeps a job from being saved.
    Unsaved(&'static str),
    /// `wait4` or `waitid`.
    Wait {
        is_for_any_child: bool,
    },
    SetAffinity {
        target: i32,
        mask: u64,
        mask_bytes: usize,
    },
    /// A wait whose deadline we must note, in case we have to restart it.
    TimedWait,
    /// A `recvmsg` with `MSG_WAITALL`, whose header we must note, in case we have to finish it.
    ReceiveAll,
    /// `process_vm_writev`.
    WriteRemotely,
    /// `ftruncate` with its descriptor, or `truncate`.
    Resize(Option<i32>),
    /// `fallocate` with `FALLOC_FL_PUNCH_HOLE`, or `MADV_REMOVE`.
    Punch,
    Open {
        flags: i32,
    },
    /// `openat2`, whose flags are in memory.
    OpenHow(u64),
    /// An `F_SETFL` with `O_DIRECT`.
    SetDirect {
        descriptor: i32,
        flags: i32,
    },
    Flock {
        descriptor: i32,
        operation: i32,
    },
    /// `getcwd`.
    NameWorkingFolder,
    /// `F_OFD_SETLK` or `F_OFD_SETLKW`, with its descriptor.
    LockOpenFile(i32),
    /// `syncfs` with its descriptor, or `sync`.
    Sync(Option<i32>),
    /// A `pwritev2` whose flags say whether it appends.
    PlacedWrite {
        descriptor: i32,
        flags: i32,
    },
    /// `io_submit`.
    Submit {
        count: u64,
        pointers: u64,
    },
    /// This and the next three stop only in a job that may get standby checkpoints.
    Connect {
        address: u64,
        bytes: usize,
    },
    Accept,
    /// It is trapped only in a job that has had a standby checkpoint.
    OpenToRead,
    /// Makes a socket that can reach a peer with no `connect` or `accept`.
    UnwatchedSocket {
        family: i32,
    },
    /// Sends with `MSG_FASTOPEN`, which connects too.
    FastOpen,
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
    pub may_move: bool,
    /// `MREMAP_DONTUNMAP`.
    pub keeps_source: bool,
}

impl Remap {
    /// The part of the source that is not cut off.
    pub fn kept(&self) -> Range<u64> {
        self.from.start..self.from.end.min(self.from.start + self.new_length)
    }

    pub fn must_move(&self) -> bool {
        self.onto.is_some() || self.keeps_source
    }

    pub fn growth_bytes(&self) -> u64 {
        self.new_length.saturating_sub(self.from.end - self.from.start)
    }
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

    /// Where the program would like it, if it says.
    pub fn hinted(&self) -> Option<Range<u64>> {
        pages(self.address, self.length).filter(|_| self.address != 0)
    }
}
