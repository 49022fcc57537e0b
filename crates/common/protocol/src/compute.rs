//! What commands say to a compute node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, Incarnation, JobId};
use crate::job::{JobReport, Outcome, Program, Recipients};
use crate::rpc::{Rpc, Service};

/// Where a job finds the rack's configuration, and the socket through which its monitor speaks for it.
pub const JOB_RACK_DIR: &str = "/run/splitkernel-job";
/// A job has its own of these, which end with it.
pub const PRIVATE_FOLDERS: [&str; 4] = ["/tmp", "/var/tmp", "/dev/shm", "/run"];
pub const RELAY_SOCKET: &str = "relay.sock";
/// Where a job finds its node's binary, as `splitkernel` and under each of Slurm's names.
pub const JOB_COMMANDS_DIR: &str = "/run/splitkernel-bin";
pub const SLURM_COMMANDS: [&str; 10] =
    ["sacct", "sacctmgr", "salloc", "sbatch", "scancel", "scontrol", "sinfo", "squeue", "srun", "sstat"];
/// The file in which `srun` counts a job's steps and locks its CPUs.
pub const STEPS_PATH: &str = "/run/splitkernel-job/steps";
pub const SCRIPT_PATH: &str = "/run/splitkernel-job/script/slurm_script";

/// The service of the link between `run` and its job. `run` sends an [`Attach`], and gets a receipt for nothing
/// once the job has begun. From then on the link is resumable, and it sends [`ToJob`]s and gets [`FromJob`]s. The job is cancelled when the link closes.
pub const ATTACH_SERVICE: Service = Service::new("attach").open_to_users();
/// For a link that takes the place of one that has gone silent. `run` begins it with a [`Reattach`].
pub const REATTACH_SERVICE: Service = Service::new("reattach").open_to_users();
/// As [`ATTACH_SERVICE`], but for a *visitor*: one more program in a job that runs already. Only the job's owner may
/// start one. It is killed when the link closes, and no other link can take that one's place.
pub const VISIT_SERVICE: Service = Service::new("visit").open_to_users();
pub const ALIVE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);
/// TCP's fifteen tries then last for the default grace time, after which the job of a `run` whose machine has vanished
/// is cancelled. Kernels before 6.15 cannot do this, and take a quarter of an hour.
pub const ATTACH_BACKOFF_MAX: std::time::Duration = std::time::Duration::from_millis(2300);

/// The most bytes of one stream that may be sent and not yet consumed. Both ends can therefore always read
/// the link, and a signal never waits behind a full pipe.
pub const STREAM_WINDOW_BYTES: usize = 512 << 10;
pub const STREAM_PIECE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attach {
    pub attempt: AttemptId,
    /// Of the node. If the job goes to a later one, `run` drops this link and makes another.
    pub incarnation: Incarnation,
    pub program: Program,
    /// Both output streams lead to one place, so the job gets one pipe and their order is kept.
    pub merge_output: bool,
    /// The job gets a terminal of this size in place of pipes.
    pub terminal: Option<WindowSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reattach {
    pub attempt: AttemptId,
    /// Counts from 1, so that a link that was held up on its way cannot displace a later one.
    pub number: u64,
    /// For the link of a step that has [entered](crate::steps::STEP_SERVICE) the attempt.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub step: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowSize {
    pub rows: u16,
    pub columns: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stream {
    Input,
    Output,
    Error,
}

/// What the two ends of one standard stream tell each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Flow {
    Data(Bytes),
    End,
    /// From the receiver: this many more bytes have left its buffer.
    Consumed(u32),
    /// From the receiver: its reader is gone, so the writer should get `SIGPIPE`.
    Broken,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToJob {
    Stream(Stream, Flow),
    Signal(i32),
    Resize(WindowSize),
    /// Since version 14.
    Relayed(Relayed),
}

/// The process that stands for a step's tasks on another node takes this name once it can relay. Pid 1 then sends it each [`Relayed`] as the value of a `SIGRTMAX`.
pub const STEP_RELAY_NAME: &std::ffi::CStr = c"srun-relay";

/// What a job's pid 1 has done to its own node's processes, and the pid 1 of each of its steps on other nodes must do too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relayed {
    Termination,
    ToTasks { signal: u8 },
    ToAll { signal: u8 },
    ToStep { step: u32, signal: u8 },
}

impl Relayed {
    pub fn to_value(self) -> u64 {
        let (kind, signal, step) = match self {
            Self::Termination => (1, 0, 0),
            Self::ToTasks { signal } => (2, signal, 0),
            Self::ToAll { signal } => (3, signal, 0),
            Self::ToStep { step, signal } => (4, signal, step),
        };
        kind | u64::from(signal) << 8 | u64::from(step) << 32
    }

    pub fn from_value(value: u64) -> Option<Self> {
        let (signal, step) = ((value >> 8) as u8, (value >> 32) as u32);
        let all = [
            Self::Termination,
            Self::ToTasks { signal },
            Self::ToAll { signal },
            Self::ToStep { step, signal },
        ];
        all.into_iter().find(|it| it.to_value() == value)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromJob {
    Stream(Stream, Flow),
    /// Sent every second, so that `run` can tell a quiet job from a cut link.
    Alive,
    /// The job is over and its files are published. Output may follow, until both streams have ended.
    Ended(Box<Outcome>),
}

/// The refusal of a signal for a job that is frozen for a move or a checkpoint. The caller is to ask again.
pub const BEING_SAVED: &str = "the job is being moved or saved; try again";

pub struct ComputeRpc;

impl Rpc for ComputeRpc {
    const SERVICE: &'static str = "compute";
    const OPEN_TO_USERS: bool = true;
    type Request = Request;
    /// An error is a refusal, in plain words.
    type Response = Result<Response, String>;

    fn has_large_response(request: &Request) -> bool {
        matches!(request, Request::ReadLog { .. })
    }
}

/// Users may ask only about their own jobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Writes a running job's cached pages and layouts back to the memory nodes.
    Flush(JobId),
    /// Figures for the jobs that run on this node.
    LiveJobs,
    /// The next piece of a batch job's log. Logs are on storage nodes, so any compute node can answer.
    ReadLog {
        attempt: AttemptId,
        offset: u64,
    },
    Signal {
        attempt: AttemptId,
        signal: i32,
        recipients: Recipients,
    },
    /// Holds every thread of a running job still until `Thaw`. It keeps its resources, and its time runs on.
    Freeze {
        attempt: AttemptId,
    },
    Thaw {
        attempt: AttemptId,
    },
    /// Freezes a job for a moment, to see whether a checkpoint could hold all that it has.
    Describe {
        attempt: AttemptId,
    },
    /// Takes a standby checkpoint now.
    Checkpoint {
        attempt: AttemptId,
    },
    /// The steps that `srun` is running in a job.
    Steps {
        attempt: AttemptId,
    },
    SignalStep {
        attempt: AttemptId,
        step: u32,
        signal: i32,
    },
    /// From another compute node, since version 16: which job has taken this lock.
    LockHolder {
        inode: crate::storage::InodeId,
        lock: crate::storage::Lock,
    },
    /// Freezes a job while a core file of one process is written to that process's folder. The pid is as the job sees it.
    DumpCore {
        attempt: AttemptId,
        pid: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Flushed(AttemptId),
    LiveJobs(Vec<LiveJob>),
    /// Empty at the end of the log.
    Log(Bytes),
    /// It has not been made, or has been removed.
    NoLog,
    /// This node cannot read the log now, for this reason. Another may.
    LogUnreadable(String),
    Signalled,
    Frozen,
    Thawed,
    Described,
    Checkpointed,
    Steps(Vec<LiveStep>),
    /// With its user.
    LockHolder(Option<(JobId, u32)>),
    /// The file's name.
    CoreFile(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveStep {
    pub number: u32,
    /// That of its program.
    pub name: String,
    pub seconds_run: u64,
    /// The step was started on another of its job's nodes, whose `srun` passes on its signals.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_relayed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveJob {
    pub attempt: AttemptId,
    pub used_bytes: u64,
    pub cached_bytes: u64,
    pub report: JobReport,
}
