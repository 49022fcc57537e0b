//! The manager's state and rules in format 7, whose log holds requests and leaves every decision to these rules.
//!
//! Nobody waits for replies any more, so a refusal is only `None`. Otherwise this is that release's code. Its bugs are
//! part of what its logs mean, and must stay.

mod admission;
mod capacity;
mod claims;
mod ending;
mod expectation;
mod hand_over;
mod history;
mod lost_on;
mod members;
mod queue;
mod schedule;
mod stopping;

use std::collections::BTreeSet;
use std::time::Duration;

use crate::protocol::ids::HighWater;
use crate::protocol::ids::Timestamp;
use crate::protocol::ids::Token;
use crate::protocol::ids::{AttemptId, JobId, NodeId, NodeName, Role};
use crate::protocol::job::{JobSpec, Outcome};
use serde::{Deserialize, Serialize};

pub use self::hand_over::{Files, predecessor};
use self::members::{Application, MemberChange, Members};
use self::queue::Queue;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Application),
    /// These take effect together, in one epoch.
    Members(Vec<MemberChange>),
    /// The storage monitors now refuse this incarnation and all before it, so its jobs may be declared dead.
    FenceHolds(NodeId),
    /// That was so long ago that the node has killed its jobs, even if it is cut off. They may run again.
    JobsGone(NodeId),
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
    Begin {
        node: NodeId,
        attempt: AttemptId,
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
    Move {
        attempt: AttemptId,
        uid: u32,
    },
    PartLost {
        attempt: AttemptId,
        reason: String,
    },
    /// Queued attached jobs whose `run` command has gone.
    Abandoned(Vec<JobId>),
    /// Its node is ending it, for its time limit.
    Overdue {
        node: NodeId,
        attempt: AttemptId,
    },
    /// The storage nodes have said whether the rack had managers before these, whose disks were emptied, and how far
    /// any have counted. If that is further than this log, all its disks are old.
    Introduced {
        had_others: bool,
        high_water: HighWater,
    },
    /// A job needs an id before they have said so.
    LeapJobIds,
    Claim {
        job: JobId,
        nodes: BTreeSet<NodeName>,
    },
}

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub now: Timestamp,
    /// The leader's. It rises when an operator's override may have lost the end of the log.
    pub era: u64,
    /// The attempt from inside which the command came.
    pub by: Option<AttemptId>,
    pub command: Command,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackState {
    pub members: Members,
    pub queue: Queue,
    pub era: u64,
    pub past: Past,
}

/// What is known of the numbers that were given out before this log began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Past {
    #[default]
    Unknown,
    /// There were none, or all have been passed.
    Settled,
}

/// A number above all that a lost part of the log can have given out after `last`.
///
/// It is no less than the milliseconds at which the era began, so it also passes the numbers of an era that was lost whole.
fn leap(last: u64, began: Timestamp) -> u64 {
    last.saturating_add(1_000_000_000).max(began.0)
}

impl RackState {
    pub fn apply_proposal(&mut self, Proposal { now, era, by, command }: Proposal) {
        if era > self.era {
            // Nodes may hold jobs and views of which we know nothing, so all start afresh.
            self.era = era;
            let began = Timestamp(era.saturating_mul(1000));
            self.members.begin_era(began, now);
            self.queue.begin_era(began);
        }
        let is_refused = by.is_some_and(|attempt| {
            self.queue.node_of(attempt).is_none_or(|node| self.members.view.is_fenced(node))
                || !self.queue.has_begun(attempt.job)
        });
        if !is_refused {
            self.change(now, command);
            self.queue.schedule(now, &self.members);
            self.queue.forget_old_jobs();
        }
    }

    pub fn high_water(&self) -> HighWater {
        HighWater { job: self.queue.last_job(), epoch: self.members.view.epoch }
    }

    fn change(&mut self, now: Timestamp, command: Command) -> Option<()> {
        let known = self.high_water();
        let Self { members, queue, past, .. } = self;
        match command {
            Command::Join(application) => drop(members.join(now, application)?),
            Command::Introduced { had_others, high_water } => {
                let is_successor = std::mem::replace(past, Past::Settled) != Past::Settled && had_others;
                if is_successor || known.join(high_water) != known {
                    let began = Timestamp(leap(high_water.job.0.max(high_water.epoch.0), now));
                    members.begin_era(began, now);
                    queue.begin_era(began);
                }
            }
            Command::LeapJobIds => queue.skip_ids_before(now),
            Command::Members(changes) => members.change(changes),
            Command::FenceHolds(node) => {
                members.fence_holds(node);
                queue.fail_jobs_on(now, node);
                queue.fail_stranded_steps(now, members);
            }
            Command::JobsGone(node) => members.jobs_gone(node),
            Command::Drain { node, draining } => {
                let begins = draining && !members.is_draining(node);
                members.drain(node, draining, queue.reserved_bytes)?;
                if begins && node.role == Role::Compute {
                    queue.claim_where_needed(node, members);
                }
            }
            Command::Submit { token, age, spec, all_nodes_known } => {
                if queue.earlier_submission(now, token, age)?.is_some() {
                    return None;
                }
                admission::check_spec(&spec)?;
                if all_nodes_known {
                    admission::check_could_ever_fit(&spec, members)?;
                }
                let job = queue.submit(now, token, *spec)?;
                queue.fail_if_stranded(now, job, members);
            }
            Command::Begin { node, .. } if members.view.is_fenced(node) => return None,
            Command::Begin { node, attempt } => queue.begin(node, attempt)?,
            // What a fenced node's job wrote may not have been saved, so its word on how the job ended is void.
            Command::Ended { node, .. } if members.view.is_fenced(node) => {}
            Command::Ended { node, attempt, outcome } => queue.program_ended(now, node, attempt, outcome),
            Command::Overdue { node, attempt } => queue.note_overdue(node, attempt),
            Command::Cancel { job, uid } => queue.cancel(now, job, uid)?,
            Command::CancelTask { job, uid } => queue.cancel_task(now, job, uid)?,
            Command::Requeue { attempt, uid } => queue.requeue(attempt, uid)?,
            Command::Move { attempt, uid } => queue.move_elsewhere(attempt, uid, members)?,
            Command::Claim { job, nodes } => queue.claim(job, nodes, members)?,
            Command::PartLost { attempt, reason } => queue.part_lost(attempt, &reason),
            Command::Abandoned(jobs) => jobs.into_iter().for_each(|job| queue.abandon(now, job)),
        }
        Some(())
    }
}
