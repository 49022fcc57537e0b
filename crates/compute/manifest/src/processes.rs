//! Processes and threads. Arrays of words are the kernel's own structures, as its calls give and take them.

use std::ffi::CString;
use std::ops::{Add, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::codec::is_default;

use crate::files::{Descriptor, InodeIndex};
use crate::memory::AddressSpace;

/// An id in the job's own pid namespace.
pub type Pid = i32;
/// Lower pids belong to the job's pid 1, and to the short-lived helpers of a rebuild.
pub const JOB_PIDS: Range<Pid> = 1 << 15..1 << 22;
/// The session of the job's pid 1, whose leader is outside the namespace.
pub const INIT_SESSION: Pid = 0;
pub const INIT_GROUP: Pid = 1;

/// `struct user_regs_struct`.
pub type Registers = [u64; 27];
/// `siginfo_t`.
pub type SignalInformation = [u64; 16];

/// The id of the POSIX timer that has queued a signal.
pub fn timer_of(signal: &SignalInformation) -> Option<i32> {
    const SI_TIMER: i32 = -2;
    (signal[1] as i32 == SI_TIMER).then_some(signal[2] as i32)
}

/// Those for faults, CPU time and the start, by their numbers in proc_pid_stat(5).
pub const COUNTED_FIELDS: [usize; 9] = [10, 11, 12, 13, 14, 15, 16, 17, 22];
pub type Counters = [u64; COUNTED_FIELDS.len()];

/// The parts of a file in `/dev/shm` that count in a process's size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsedPieces {
    pub inode: u64,
    /// A sparse bitmap: its words, each after its index.
    pub words: Vec<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub pid: Pid,
    /// The thread whose child it is. The first process and orphans have none.
    pub parent: Option<Pid>,
    pub group: Pid,
    pub session: Pid,
    pub state: State,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a live process takes far more, in its box")]
pub enum State {
    Live(Box<Live>),
    Zombie {
        status: i32,
        name: CString,
        /// What `wait4` is to report, which includes its children's times.
        #[serde(default)]
        times: CpuTimes,
        /// The part of that which its parent's `usage_of_children` lacks.
        #[serde(default)]
        uncredited: CpuTimes,
        #[serde(default)]
        counters: Option<Counters>,
        #[serde(default, skip_serializing_if = "is_default")]
        peak_bytes: u64,
        #[serde(default, skip_serializing_if = "is_default")]
        credentials: Option<Box<Credentials>>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Live {
    /// The leader comes first.
    pub threads: Vec<Thread>,
    pub space: AddressSpace,
    pub descriptors: Vec<Descriptor>,
    pub program: InodeIndex,
    pub directory: InodeIndex,
    pub umask: u32,
    /// A `struct sigaction` for each signal from 1 on.
    pub actions: Vec<[u64; 4]>,
    pub pending: Vec<SignalInformation>,
    /// The soft and the hard limit of each resource.
    pub limits: [[u64; 2]; 16],
    /// A `struct itimerval` for each of the three interval timers.
    pub interval_timers: [[u64; 4]; 3],
    pub timers: Vec<Timer>,
    pub is_dumpable: bool,
    pub is_subreaper: bool,
    /// As `PR_GET_THP_DISABLE` gives it.
    pub huge_page_setting: u64,
    /// The commands of `membarrier` that it has registered with.
    pub barriers: u64,
    /// The extended registers that it may use, as `ARCH_GET_XCOMP_PERM` gives them.
    pub permitted_registers: u64,
    pub usage: Usage,
    pub usage_of_children: Usage,
    /// The [`COUNTED_FIELDS`] of its `/proc/PID/stat`, as the job has seen them.
    #[serde(default)]
    pub counters: Option<Counters>,
    #[serde(default)]
    pub used_shared_memory: Vec<UsedPieces>,
    /// The children that a wait with `WCONTINUED` has yet to report.
    #[serde(default)]
    pub continued_children: Vec<Pid>,
    /// It has executed no program since its fork, so its parent may still change its group.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_only_forked: bool,
    /// Unless it is what the job began with.
    #[serde(default, skip_serializing_if = "is_default")]
    pub oom_score_adjustment: Option<i32>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub noted: Noted,
    /// It has lately had signals that it ignores, so that the supervisor follows all its calls.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_watched: bool,
    /// The numbers in its `/proc/PID/io`, and those in its `schedstat`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tallies: [Counters; 2],
}

/// What nobody can ask the kernel about a process, so that the supervisor notes it at the call that sets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Noted {
    /// The POSIX timer that it has made last. It may have been deleted, and its id must not be given again.
    pub last_timer: Option<i32>,
    /// The argument of `PR_SET_PTRACER`.
    pub ptracer: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Thread {
    pub tid: Pid,
    pub name: CString,
    pub registers: Registers,
    /// As `xsave` lays them out.
    pub extended_registers: Vec<u8>,
    pub call: InterruptedCall,
    pub blocked_signals: u64,
    pub pending: Vec<SignalInformation>,
    /// `stack_t`.
    pub signal_stack: [u64; 3],
    pub parent_death_signal: u64,
    pub rseq: Option<Rseq>,
    pub robust_list: u64,
    pub tid_address: u64,
    pub credentials: Credentials,
    /// Places in the job's list of CPUs.
    pub cpus: Vec<usize>,
    /// `struct sched_attr`.
    pub scheduling: [u64; 6],
    pub personality: u64,
    pub timer_slack_ns: u64,
    pub times: CpuTimes,
    /// `PR_SET_KEEPCAPS`.
    #[serde(default)]
    pub keeps_capabilities: bool,
    /// As in its own `stat`, below `/proc/PID/task`.
    #[serde(default)]
    pub counters: Option<Counters>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Vec<Setting>,
}

/// Something that few threads change. Each is left out while it has its default.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    /// Those of `PR_SET_SECUREBITS` that take no privilege.
    SecureBits(u64),
    /// `PR_MCE_KILL`.
    MemoryErrorPolicy(u64),
    /// `PR_SET_SPECULATION_CTRL`.
    Speculation {
        feature: u64,
        control: u64,
    },
    /// `ARCH_SET_CPUID`.
    CpuidFaults,
    IoPriority(u64),
    /// For `set_mempolicy`, with a bit for each NUMA node.
    MemoryPolicy {
        mode: u64,
        nodes: u64,
    },
}

/// What the supervisor knew of the call that a thread was in, beyond its registers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InterruptedCall {
    /// How much longer it is to wait, if it has a relative timeout.
    pub time_left: Option<Duration>,
    /// The supervisor had already set it going again once.
    pub was_restarted: bool,
    /// The room for control messages that a `recvmsg` began with.
    pub control_room: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rseq {
    pub address: u64,
    pub bytes: u32,
    pub signature: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    /// Real, effective, saved, and for files.
    pub users: [u32; 4],
    pub groups: [u32; 4],
    pub other_groups: Vec<u32>,
    /// Effective, permitted and inheritable.
    pub capabilities: [u64; 3],
}

/// One that `timer_create` made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timer {
    pub id: i32,
    pub clock: i32,
    pub signal: i32,
    pub value: u64,
    /// `sigev_notify`, and the thread that it may name.
    pub notify: i32,
    pub thread: Pid,
    /// `struct itimerspec`.
    pub setting: [u64; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub times: CpuTimes,
    pub peak_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuTimes {
    pub user: Duration,
    pub system: Duration,
    /// The end of `struct rusage`, from `ru_minflt` on. The kernel adds these up wherever it adds up the times.
    #[serde(default, skip_serializing_if = "is_default")]
    pub counts: [u64; 10],
}

impl CpuTimes {
    pub fn total(self) -> Duration {
        self.user.saturating_add(self.system)
    }
}

impl Add for CpuTimes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            user: self.user.saturating_add(other.user),
            system: self.system.saturating_add(other.system),
            counts: std::array::from_fn(|at| self.counts[at].saturating_add(other.counts[at])),
        }
    }
}

impl Process {
    pub fn live_mut(&mut self) -> Option<&mut Live> {
        if let State::Live(live) = &mut self.state { Some(live) } else { None }
    }

    pub fn live(&self) -> Option<&Live> {
        if let State::Live(live) = &self.state { Some(live) } else { None }
    }
}
