//! What the manager tells compute nodes to do, and what they pass on to each other through it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::report::JobReport;
use super::spec::{ArrayTask, JobSpec, Recipients, Resources, User};
use super::state::JobState;
use crate::checkpoints::Generation;
use crate::ids::{AttemptId, NodeId, NodeName};
use crate::memory::JobKey;
use crate::size::ByteSize;
use crate::storage::{CodeFile, MadeNames, ReadFiles};
use crate::timestamp::Timestamp;

/// What the manager tells a compute node to do. Each incarnation gets each of its orders once, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// The node must answer every start with an [`Outcome`](super::Outcome), also if no `run` command ever attaches. It runs
    /// nothing before the manager has granted its [`Begin`](crate::manager::Request::Begin).
    ///
    /// A job `may_have_run` if it is older than an override that may have lost the end of the manager's log.
    Start {
        virtual_node: VirtualNode,
        spec: Arc<JobSpec>,
        array_task: Option<ArrayTask>,
        may_have_run: bool,
        /// Its output file has others' lines, so it appends whatever its open mode.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        keeps_output: bool,
        /// The same for its error file.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        keeps_errors: bool,
    },
    /// The job gets `SIGTERM` first, unless it is to die `at_once`. The attempt may have ended already.
    Stop { attempt: AttemptId, state: JobState, reason: String, at_once: bool },
    /// The node answers with [`Suspended`](crate::manager::Request::Suspended), unless the attempt ends first.
    Suspend {
        attempt: AttemptId,
        /// Refuse if it holds a lock on one of the rack's files, for which the job that it makes way for might wait.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        unless_locking: bool,
    },
    /// It takes the place of a `Suspend` that the node has yet to fetch, so the attempt may be running already.
    Resume { attempt: AttemptId },
    /// Freeze and save the attempt, so that another node can begin this stay of it. The node answers with
    /// [`Saved`](crate::manager::Request::Saved).
    Save { attempt: AttemptId, stay: u16 },
    /// Rebuild a saved attempt, and run none of it unless [`Rehearsed`](crate::manager::Request::Rehearsed) is granted.
    Rehearse {
        virtual_node: VirtualNode,
        spec: Arc<JobSpec>,
        array_task: Option<ArrayTask>,
        progress: Box<Progress>,
    },
    /// Like `Rehearse`, but the job has only the checkpoint of the stay `from`.
    Restore {
        virtual_node: VirtualNode,
        spec: Arc<JobSpec>,
        array_task: Option<ArrayTask>,
        from: JobKey,
        /// It gets these as it goes on.
        signals: Vec<(Recipients, i32)>,
    },
    /// Replaces the time limit that the attempt was started with.
    LimitTime { attempt: AttemptId, seconds: Option<u64> },
    /// The attempt has been given this much memory on each of its nodes, which is never less than before.
    RaiseMemory { attempt: AttemptId, memory: ByteSize },
}

/// The slice of the rack that the manager assembled for one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VirtualNode {
    pub attempt: AttemptId,
    pub compute: NodeId,
    /// The rest of the job's nodes, on which it holds CPUs for its steps.
    pub other_nodes: Vec<NodeName>,
    pub user: User,
    pub resources: Resources,
    /// Earlier runs have shown how much cache it needs, so a node of version 15 need not find out. Later ones ignore it.
    pub is_need_known: bool,
    /// A *stay* is an attempt's time on one node. The first is 0, and each move takes a new number, even if it fails.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub stay: u16,
    /// If the attempt goes on from a checkpoint: the earlier one that started the program, and so has placed its pages.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub resumes: Option<AttemptId>,
    /// When the job was submitted. A manager of version 14 does not say.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub submitted: Option<Timestamp>,
}

impl VirtualNode {
    pub fn memory_id(&self) -> AttemptId {
        self.resumes.unwrap_or(self.attempt).at_stay(self.stay)
    }

    pub fn key(&self) -> JobKey {
        JobKey { attempt: self.memory_id(), owner: self.compute }
    }
}

/// What a compute node knows of an attempt, and passes on when that moves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Its name may be in those of the job's output files.
    pub first_node: NodeName,
    pub time_run: Duration,
    /// It has had its [`Warning`].
    pub is_warned: bool,
    pub report: JobReport,
    pub orphans: Orphans,
    /// It had a standby checkpoint, so it should get another at once.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub was_protected: bool,
    /// That of its pages. Without one, they are its live spaces.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub generation: Option<Generation>,
    /// How far its output had got, which only compute nodes read.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub output_mark: Option<bytes::Bytes>,
    /// For its later checkpoints. In a checkpoint's own note this is empty.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub made_names: MadeNames,
    /// The same holds for these. Since version 16.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub read_files: ReadFiles,
    /// It may go on only while these are unchanged.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub code: Vec<CodeFile>,
    /// The `btime` in its `/proc/stat`, from which programs work out when a process began.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub boot_time: Option<u64>,
}

/// The files that a job has open or mapped, and that have no name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orphans {
    pub in_rack: Vec<u64>,
    pub in_tmp: Vec<u64>,
}
