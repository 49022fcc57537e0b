//! How a job's steps reach its nodes, with no help from the managers.
//!
//! A job on several nodes has a *sandbox* on each node but its first: a child job with no program of its own, which has
//! the job's `/tmp`, `/dev/shm`, memory and cache there until the job ends. The monitor of the first node keeps the list of
//! sandboxes, and numbers the steps.
//!
//! It also keeps the job's *lineup*: the nodes that steps take, in order. At first those are the job's own. One that fails
//! before any step has run there may lose its place, also to a *stand-in* from outside the job, which then gets a sandbox.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, NodeName};
use crate::job::JobState;
use crate::rpc::{Rpc, Service};
use crate::version::Version;

/// A job that began on a rack of an earlier version has no sandboxes, and runs each step elsewhere as a child job.
pub const SINCE: Version = Version(15);

/// Only a job with sandboxes has this variable. It holds the number of the job's attempt.
pub const ATTEMPT_VARIABLE: &str = "SPLITKERNEL_SANDBOXED_ATTEMPT";

/// Only a job that began on a rack of this version has a lineup. Such a job has [`LINEUP_VARIABLE`].
pub const LINEUPS_SINCE: Version = Version(16);
pub const LINEUP_VARIABLE: &str = "SPLITKERNEL_HAS_LINEUP";

/// From this version on, every compute node answers [`RootRpc`].
pub const ROOTS_SINCE: Version = Version(16);

/// On a link to [`STEP_SERVICE`] of this version, the caller's own node speaks first. It sends the caller's
/// [`User`](crate::job::User), whose groups need not fit in a greeting.
pub const CALLERS_SINCE: Version = Version(16);

/// The service of the link by which one node's part of a step enters a sandbox, or the job's first node.
///
/// The caller sends that [`AttemptId`], and gets a number for [`Reattach::step`](crate::compute::Reattach::step). Until then
/// nothing has been done, so it may try again. The rest is as on [`ATTACH_SERVICE`](crate::compute::ATTACH_SERVICE), and an
/// outcome other than [`JobState::Completed`] is that of the sandbox.
pub const STEP_SERVICE: Service = Service::new("step").open_to_users();

/// What a compute node asks another before it starts a sandbox or a step for a job that runs there.
pub struct RootRpc;

impl Rpc for RootRpc {
    const SERVICE: &'static str = "root";
    type Request = AttemptId;
    /// Nothing if the attempt does not run there.
    type Response = Option<Root>;
}

/// What a job's root was made of when the job began. No process of the job has a say in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Root {
    /// These two are as in [`Program`](crate::job::Program).
    #[serde(with = "crate::path_bytes::optional")]
    pub image: Option<PathBuf>,
    #[serde(with = "crate::path_bytes::optional")]
    pub files_alias: Option<PathBuf>,
    /// Of the folder that has the image.
    pub image_inode: Option<u64>,
    /// What the root shows of the image and of `[mounts]`, by path.
    pub entries: Vec<(CString, ImageEntry)>,
}

/// A job's root has the image's entries as they were when it began, whatever has become of their names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageEntry {
    /// By its inode number.
    Folder(u64),
    File(u64),
    Link(CString),
}

/// What `srun` asks the first node of a job that has sandboxes.
pub struct StepsRpc;

impl Rpc for StepsRpc {
    const SERVICE: &'static str = "steps";
    const OPEN_TO_USERS: bool = true;
    type Request = (AttemptId, Request);
    /// An error is a refusal, in plain words.
    type Response = Result<Response, String>;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    NextNumber,
    /// A step names the sandbox that it is `entering` before it runs anything there. From then on no other can replace it.
    Sandboxes {
        entering: Option<AttemptId>,
    },
    /// The job must not go on without these tasks, and is killed.
    TasksLost {
        state: JobState,
        reason: String,
    },
    /// A `change` is the lineup that a step has seen, and the one that it wants. It is ignored if the lineup is no longer
    /// the first, or if the second lacks a stand-in or a node that has had a step.
    Lineup {
        change: Option<(Vec<NodeName>, Vec<NodeName>)>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Number(u32),
    Sandboxes(BTreeMap<NodeName, SandboxState>),
    Killed,
    Lineup(Vec<NodeName>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SandboxState {
    /// The managers have yet to start it.
    Opening,
    /// Its node is down. No step had entered it, so another is opened when the node is back.
    NodeDown,
    Empty(AttemptId),
    Entered(AttemptId),
    /// It has failed for this reason, with whatever earlier steps had left in it.
    Lost {
        reason: String,
    },
}

impl SandboxState {
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Empty(_) | Self::Entered(_))
    }

    pub fn has_been_entered(&self) -> bool {
        matches!(self, Self::Entered(_) | Self::Lost { .. })
    }
}
