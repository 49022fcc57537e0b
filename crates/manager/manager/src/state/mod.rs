//! What the manager's replicas agree on. Every change is a [`Command`], applied in the order of the log.

mod admission;
mod capacity;
mod describe;
mod ending;
mod expectation;
mod members;
mod queue;
mod schedule;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{JobSpec, Outcome, Timestamp};
use sk_protocol::manager::Token;

pub use admission::check_spec;
pub use members::{Application, MemberChange, Members};
pub use queue::{Queue, ROOT};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Application),
    /// These take effect together, in one epoch.
    Members(Vec<MemberChange>),
    /// The storage monitors now refuse this incarnation and all before it, so its jobs may be declared dead.
    FenceHolds(NodeId),
    Drain {
        node: NodeName,
        draining: bool,
    },
    /// Until `all_nodes_known`, no request can be judged too large.
    Submit {
        token: Token,
        age: Duration,
        spec: Box<JobSpec>,
        all_nodes_known: bool,
    },
    Ended {
        node: NodeId,
        attempt: AttemptId,
        outcome: Outcome,
    },
    Cancel {
        job: JobId,
        uid: u32,
    },
    CancelTask {
        job: JobId,
        uid: u32,
    },
    Requeue {
        attempt: AttemptId,
        uid: u32,
    },
    /// Queued attached jobs whose `run` command has gone.
    Abandoned(Vec<JobId>),
    /// Its node is ending it, for its time limit.
    Overdue {
        node: NodeId,
        attempt: AttemptId,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Joined(NodeId),
    Submitted(JobId),
    Refused(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackState {
    pub members: Members,
    pub queue: Queue,
}

impl RackState {
    /// `now` is the proposer's time. Every command may be applied twice without harm.
    pub fn apply(&mut self, now: Timestamp, command: Command) -> Reply {
        let reply = self.change(now, command).unwrap_or_else(Reply::Refused);
        self.queue.schedule(now, &self.members);
        self.queue.forget_old_jobs();
        reply
    }

    fn change(&mut self, now: Timestamp, command: Command) -> Result<Reply, String> {
        let Self { members, queue } = self;
        match command {
            Command::Join(application) => return members.join(now, application).map(Reply::Joined),
            Command::Members(changes) => members.change(changes),
            Command::FenceHolds(node) => {
                members.fence_holds(node);
                queue.fail_jobs_on(now, node);
            }
            Command::Drain { node, draining } => members.drain(node, draining, queue.reserved_bytes())?,
            Command::Submit { token, age, spec, all_nodes_known } => {
                if let Some(job) = queue.earlier_submission(now, token, age)? {
                    return Ok(Reply::Submitted(job));
                }
                admission::check_spec(&spec)?;
                if all_nodes_known {
                    admission::check_could_ever_fit(&spec.resources, members)?;
                }
                return queue.submit(now, token, *spec).map(Reply::Submitted);
            }
            // What a fenced node's job wrote may not have been saved, so its word on how the job ended is void.
            Command::Ended { node, .. } if members.view.is_fenced(node) => {}
            Command::Ended { node, attempt, outcome } => queue.attempt_ended(now, node, attempt, outcome),
            Command::Overdue { node, attempt } => queue.note_overdue(node, attempt),
            Command::Cancel { job, uid } => queue.cancel(now, job, uid)?,
            Command::CancelTask { job, uid } => queue.cancel_task(now, job, uid)?,
            Command::Requeue { attempt, uid } => queue.requeue(attempt, uid)?,
            Command::Abandoned(jobs) => jobs.into_iter().for_each(|job| queue.abandon(now, job)),
        }
        Ok(Reply::Done)
    }
}
