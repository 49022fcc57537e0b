//! How a job's steps reach its nodes, with no help from the managers.
//!
//! A job on several nodes has a *sandbox* on each node but its first: a child job with no program of its own, which has
//! the job's `/tmp`, `/dev/shm`, memory and cache there until the job ends. The monitor of the first node keeps the list of
//! sandboxes, and numbers the steps.
//!
//! It also keeps the job's *lineup*: the nodes that steps take, in order. At first those are the job's own. One that fails
//! before any step has run there may lose its place, also to a *stand-in* from outside the job, which then gets a sandbox.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, NodeName};
use crate::job::JobState;
use crate::rpc::{Rpc, Service};
use crate::version::Version;

/// A job that began on a rack of an earlier version has no sandboxes, and runs each step elsewhere as a child job.
pub const SINCE: Version = Version(15);

/// Only a job with sandboxes has this variable. It holds the number of the job's attempt.
pub const ATTEMPT_VARIABLE: &str = "SPLITKERNEL_SANDBOXED_ATTEMPT";

/// The service of the link by which one node's part of a step enters a sandbox, or the job's first node.
///
/// The caller sends that [`AttemptId`], and gets a number for [`Reattach::step`](crate::compute::Reattach::step). Until then
/// nothing has been done, so it may try again. The rest is as on [`ATTACH_SERVICE`](crate::compute::ATTACH_SERVICE), and an
/// outcome other than [`JobState::Completed`] is that of the sandbox.
pub const STEP_SERVICE: Service = Service::new("step").open_to_users();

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
    pub fn has_been_entered(&self) -> bool {
        matches!(self, Self::Entered(_) | Self::Lost { .. })
    }
}
