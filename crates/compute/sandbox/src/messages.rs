//! What the monitor and a shim tell each other.
//!
//! The monitor sends the node's credential, and the shim answers whether it is ready. The rest is [`ToShim`] and [`FromShim`].

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_manifest::Refusal;
use sk_protocol::checkpoints::Generation;
use sk_protocol::compute::LiveStep;
use sk_protocol::ids::NodeId;
use sk_protocol::job::{JobReport, StepNote, StepRecords, VirtualNode};
use sk_protocol::placement::GroupId;
use sk_protocol::size::ByteSize;
use sk_protocol::steps::Root;
use sk_protocol::storage::CodeFile;
use sk_protocol::view::RackView;
use sk_protocol::view_change::ViewChange;
use sk_transport::CallError;

use crate::bounds::Bounds;
use crate::bounds::stalls::Stalls;
use crate::curve::Curve;
use crate::stop::Stop;

/// Each comes after two descriptors.
#[derive(Serialize, Deserialize)]
pub enum ToZygote {
    /// The shim's socket to the monitor, and that of its job's pid 1. The answer is the shim's pid.
    Fork { cgroup: Option<PathBuf> },
    /// A shim's pidfd, and the file that aborts its `/dev/shm`.
    Guard,
}

pub type Readiness = Result<Ready, String>;

#[derive(Serialize, Deserialize)]
pub struct Ready {
    /// The number of the FUSE connection of the job's `/dev/shm`.
    pub connection: u32,
    /// The shim's descriptor for the far end of its lifeline.
    pub lifeline: i32,
}

#[derive(Serialize, Deserialize)]
pub enum ToShim {
    /// The answer has the same number.
    Ask(u64, Question),
    /// From the view that the shim was last given. It has no use for the checkpoints.
    View(Box<ViewChange>),
    CacheBytes(u64),
    /// The shim kills its job after this long, unless it hears this again.
    RunFor(std::time::Duration),
    /// The answer to the [`Notice::MustVoid`] with this number.
    Voided(u64),
    /// The job's reservation has been raised to so many bytes.
    Reservation(u64, Bounds),
    /// The answer to a [`Notice::WantsMemory`]. A grant comes after its `Reservation`.
    Grown(Result<(), String>),
    /// From one of the job's processes, so it may say anything.
    Step(StepNote),
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    Admit(Box<Admission>),
    /// Pid 1 has forked the job's first process.
    Trace,
    Status,
    /// A flush that only shortens the pause of a checkpoint leaves out the processes that this will copy.
    Flush {
        is_for_saving: bool,
    },
    /// This process, by its pid in the job, waits to be traced as a visitor.
    Visit {
        pid: i32,
        patience: Duration,
    },
    Steps,
    /// The answer has only the inodes.
    Root,
    /// Counts the job's threads, and measures its CPU time anew for the next status.
    Count,
    Freezer(FreezerOrder),
    /// The job's processes are gone. The shim gives its last status, and exits.
    Finish,
}

/// Each may be given to a job in any state, and leaves it running if it fails.
#[derive(Serialize, Deserialize)]
pub enum FreezerOrder {
    /// Park every thread of the job.
    Freeze,
    /// This is refused for a suspended job, since its owner may ask for it.
    Thaw,
    /// Freeze the job, give all its memory to the memory nodes, and empty its cache.
    Suspend,
    Resume,
    /// Find out whether the job could be saved, and leave it as it was.
    Describe,
    /// Freeze the job, and write its checkpoint to this file. It then stays frozen until it is resumed or killed.
    Save {
        path: PathBuf,
        with_spare_files: bool,
        /// It is refused if it would copy more of its processes' memory to the file.
        room_bytes: u64,
    },
    /// Have the memory nodes keep the pages of a job that has been saved, as they are now.
    Keep(Generation),
    Forget {
        except: Option<Generation>,
    },
    /// Wait until the memory nodes have given a job that was admitted with a checkpoint its pages.
    AwaitMemory,
    /// Wait until a job that was admitted with a checkpoint has been rebuilt. Pid 1 must have been told to go.
    AwaitRebuilding,
    /// Let that job run.
    Release,
    /// The job has been saved and goes on elsewhere, so it is about to be killed here.
    Abandon,
    /// Write a core file of this process, by its pid in the job, and leave the job as it was.
    DumpCore(i32),
}

#[derive(Serialize, Deserialize)]
pub struct Admission {
    pub node: VirtualNode,
    pub cpus: Vec<usize>,
    pub cache_bytes: u64,
    pub bounds: Bounds,
    pub view: Arc<RackView>,
    pub checkpoint: Option<Source>,
    pub has_standbys: bool,
    /// Steps with lower numbers than this get a record. With 0, the job's report says nothing of steps.
    pub recorded_steps: u32,
    /// From the job's earlier nodes.
    pub earlier_steps: Option<Box<StepRecords>>,
}

/// What a job is to be rebuilt from.
#[derive(Serialize, Deserialize)]
pub struct Source {
    /// In the sandbox.
    pub path: PathBuf,
    /// Without this, its pages are the live ones of an original that has not run since.
    pub generation: Option<Generation>,
    /// The original is on this node, and the copy will never run.
    pub is_trial: bool,
    /// The inodes of the rack's files in whose place it is to get their spare copies.
    pub overwritten: Vec<u64>,
    pub has_private_network: bool,
}

#[derive(Serialize, Deserialize)]
pub enum FromShim {
    Answer(u64, Result<Answer, String>),
    Notice(Notice),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Admitted {
        shared_memory: PathBuf,
    },
    Tracing {
        pid_namespace: u64,
    },
    Status(Box<Status>),
    Flushed,
    Visited,
    Steps(Vec<LiveStep>),
    Root(Root),
    Tasks(u64),
    /// To a [`FreezerOrder`].
    Obeyed,
    /// With the rack's files whose code the job runs.
    Described(Vec<CodeFile>),
    Saved(Result<Saved, Refusal>),
    /// With the groups of memory nodes that may hold something of the job's.
    Finished(Box<Status>, Vec<GroupId>),
}

#[derive(Serialize, Deserialize)]
pub enum Notice {
    /// The job cannot go on.
    Stop(Stop),
    /// The same, because some of its pages are gone for good, and not merely out of reach.
    PagesLost(String),
    Unreachable(NodeId, CallError),
    /// The job has outgrown its reservation, and its `--mem-max` allows this one.
    WantsMemory(ByteSize),
    /// A thread is about to do what others could see. It waits until no checkpoint that the job has had can be used.
    MustVoid {
        number: u64,
        reason: String,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Status {
    /// Counts the shim's answers.
    pub number: u64,
    pub stalls: Stalls,
    pub reservation_bytes: u64,
    pub used_bytes: u64,
    pub cached_bytes: u64,
    /// The part of that which no smaller cache would free, such as locked pages.
    pub unevictable_bytes: u64,
    /// What the job has locked, whether or not it has touched that yet.
    pub locked_bytes: u64,
    /// The cache that would hold all of the job.
    pub bytes_to_fit: u64,
    /// How much paging has delayed the job so far.
    pub delays: Curve,
    /// The smallest pinned cache that would have given it all that it has had.
    pub largest_cache_bytes: u64,
    pub is_paging: bool,
    pub report: JobReport,
}

/// The inodes that a saved job has open or mapped, or works in. They must last until it is rebuilt, even with no name.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub in_rack: Vec<u64>,
    pub in_tmp: Vec<u64>,
    /// Those of `in_rack` that it can read through a descriptor or a mapping.
    pub inputs: Vec<u64>,
    /// Why this checkpoint must not be kept once the job runs on, if there is a reason.
    pub standby_obstacle: Option<String>,
    /// Why the job must not leave this node while it is suspended, if there is a reason.
    pub tie_to_node: Option<String>,
    pub code: Vec<sk_protocol::storage::CodeFile>,
}
