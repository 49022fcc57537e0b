//! What the manager's replicas agree on. Every change is a [`Command`], applied in the order of the log.
//!
//! A command holds a fact or a decision, and never asks for one. Replicas of different releases must get the same
//! from it, so no heuristic and no bound belongs here: those are in [`crate::leader`]. What an existing command does
//! may not change. Add a command or a field instead.

mod allowances;
mod checkpoints;
mod claims;
pub(crate) mod ending;
pub(crate) mod environments;
mod experience;
pub(crate) mod history;
mod loss;
mod lost_on;
mod members;
mod moving;
pub(crate) mod queue;
mod sandboxes;
mod settling;
pub(crate) mod sizes;
mod snapshot;
mod starting;
mod stopping;
pub mod stored;
mod suspension;
mod unarchived;
mod updating;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, NodeId, NodeName};
use sk_protocol::job::{JobReport, JobState, Outcome, Progress, Recipients, Timestamp};
use sk_protocol::manager::{OrderNumber, Token};
use sk_protocol::memory::JobKey;
use sk_protocol::placement::{Group, GroupId};
use sk_protocol::sharing::{Holder, JobChange, Setting, TaskUpdate};
use sk_protocol::storage::HighWater;
use sk_protocol::version::Version;

pub use members::{Application, CAPACITY_BYTES_MAX, MemberChange, Members};
pub use queue::{Admitted, Queue, ROOT};
pub use settling::RecordedEnd;
pub use starting::Grant;
pub use stored::Past;
use stored::{Allowances, Cause, Kind, Receipts, RecentUse, Target, Use};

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
    ForgetNode {
        node: NodeName,
    },
    Revoke {
        uid: u32,
        issued_until: Timestamp,
    },
    Admit(Admitted),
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
    Suspend {
        job: JobId,
        cause: Cause,
    },
    /// A compute node's answer to an order to suspend.
    Suspended {
        node: NodeId,
        attempt: AttemptId,
        order: OrderNumber,
        refusal: Option<String>,
    },
    /// Queues a suspended job.
    Resume {
        job: JobId,
        uid: u32,
    },
    /// The leader has found room for a job that is queued to resume.
    Wake(JobId),
    /// The leader has found another node for a running job.
    BeginMove {
        job: JobId,
        to: Target,
    },
    /// See [`sk_protocol::manager::Request::Saved`].
    Saved {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        outcome: Result<Box<Progress>, String>,
    },
    /// Without a refusal, this is the one step in which a job changes nodes.
    Rehearsed {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        refusal: Option<String>,
        #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
        is_lost: bool,
    },
    /// This and the next three are [requests](sk_protocol::manager::Request) of the same names.
    ListCheckpoints {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
    },
    NoteCheckpoint {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        lack: Option<String>,
    },
    Stored {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        order: OrderNumber,
    },
    HoldSignal {
        job: JobId,
        signal: i32,
        recipients: Recipients,
        uid: u32,
    },
    /// The leader has found a node for a stored job that is queued to resume.
    Restore {
        job: JobId,
        to: Target,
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
    /// Every node of the view with this epoch speaks the version. After a later view it does nothing, since a node may
    /// have gone back.
    RaiseVersion {
        version: Version,
        as_of: Epoch,
    },
    Claim {
        job: JobId,
        nodes: BTreeSet<NodeName>,
    },
    /// The leader's era has risen, so an operator's override may have lost the end of the log.
    BeginEra(u64),
    Start(Grant),
    /// Queued jobs that the leader has given up on.
    Fail {
        jobs: Vec<JobId>,
        outcome: Outcome,
    },
    /// The groups of pages that change in the view with this epoch.
    Place {
        epoch: Epoch,
        groups: Vec<(GroupId, Group)>,
    },
    Learn {
        kind: Kind,
        used: Use,
    },
    /// See [`sk_protocol::manager::Request::Update`]. The leader has checked that the user may make these changes.
    Update {
        job: JobId,
        task_only: bool,
        changes: Vec<JobChange>,
        uid: u32,
    },
    Allow {
        holder: Holder,
        settings: Option<Vec<Setting>>,
    },
    NoteUse(RecentUse),
    /// The oldest so many of the ended submissions, of the runs of forgotten jobs, and of the kinds of job.
    Forget {
        submissions: usize,
        runs: usize,
        kinds: usize,
    },
    /// The archive on the storage nodes has these.
    Archived {
        attempts: Vec<AttemptId>,
    },
    /// The oldest of the tokens with which the node has joined.
    ForgetToken(NodeName),
    /// An earlier leader has announced the ids up to this one, and a lost part of the log may have given them out.
    SkipJobIds {
        last: JobId,
    },
    /// This and the next two are [requests](sk_protocol::manager::Request) of the same names. They and the rest need version 14.
    CancelTasks {
        jobs: Vec<JobId>,
        states: Vec<JobState>,
        uid: u32,
    },
    UpdateTasks {
        updates: Vec<TaskUpdate>,
        uid: u32,
    },
    NoteProgress {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        report: Box<JobReport>,
    },
    /// Queues the next attempt of a task that has ended, while its array goes on.
    RequeueEnded {
        attempt: AttemptId,
        uid: u32,
        is_held: bool,
    },
    /// Ends the delays after other jobs' starts that are over by the entry's time.
    EndDelays,
    /// The report of this end has been held up, and follows.
    DateEnd {
        node: NodeId,
        attempt: AttemptId,
        at: Timestamp,
    },
    /// A step on another node has outgrown its job's memory.
    PartOutOfMemory {
        attempt: AttemptId,
        reason: String,
    },
    /// A stored job's checkpoint is gone from the storage nodes.
    CheckpointLost {
        job: JobId,
        key: JobKey,
    },
    /// A stored job's pages are gone from the memory nodes.
    PagesLost {
        job: JobId,
        key: JobKey,
    },
    /// Keeps the answer to a request that had a ticket, and forgets so many of the oldest.
    KeepReceipt {
        token: Token,
        refusal: Option<String>,
        forget: usize,
    },
    /// What the archive has of jobs from before the present recovery epoch.
    AdoptEnds(Vec<RecordedEnd>),
    /// The archive has no more such ends. It does nothing unless `epoch` is still the view's first incarnation.
    EndsAdopted {
        epoch: Incarnation,
        unrecorded_until: Timestamp,
    },
}

/// An entry of the log: what the leader was asked at one time, and what it decided. Nobody sees it half applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    /// The count of entries in the state on which the leader decided. After any other, this entry does nothing.
    pub follows: u64,
    /// By the leader's clock.
    pub now: Timestamp,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The attempt from inside which the command came.
    pub by: Option<AttemptId>,
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Done,
    Joined(NodeId),
    Submitted(JobId),
    AwaitsChildren(JobId),
    Listed {
        spare_stay: u16,
    },
    /// Nothing was done, since the submission needs an id that the storage nodes have not been told of.
    NeedsIds,
    Refused(String),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RackState {
    /// Counts the entries that have been applied.
    pub entries: u64,
    pub members: Members,
    pub queue: Queue,
    pub era: u64,
    pub past: Past,
    pub allowances: Allowances,
    pub recent_use: RecentUse,
    pub receipts: Receipts,
}

/// A number above all that a lost part of the log can have given out after `last`.
///
/// It is no less than the milliseconds at which the era began, so it also passes the numbers of an era that was lost whole.
fn leap(last: u64, began: Timestamp) -> u64 {
    last.saturating_add(1_000_000_000).max(began.0)
}

impl RackState {
    /// Returns whether the entry was applied. It is not if its leader decided on a state that has changed since.
    pub fn apply_entry(&mut self, Entry { follows, now, changes }: Entry) -> bool {
        if follows != self.entries {
            return false;
        }
        changes.into_iter().for_each(|change| _ = self.apply(now, change));
        self.entries += 1;
        true
    }

    pub(crate) fn apply(&mut self, now: Timestamp, Change { by, command }: Change) -> Reply {
        let reply = self.check_asker(by).and_then(|()| self.change(now, command));
        self.queue.rack_version = self.members.view.version;
        self.queue.complete_suspensions();
        self.settle_checkpoints(now);
        reply.unwrap_or_else(Reply::Refused)
    }

    pub(crate) fn check_asker(&self, by: Option<AttemptId>) -> Result<(), String> {
        let Some(attempt) = by else { return Ok(()) };
        if self.queue.node_of(attempt).is_none_or(|node| self.members.view.is_fenced(node)) {
            Err(format!("job {}, which asks for this, has ended", attempt.job))
        } else if !self.queue.has_begun(attempt.job) {
            // One that has not begun goes back to the queue with no regard for children.
            Err(format!("job {}, which asks for this, has not begun", attempt.job))
        } else {
            Ok(())
        }
    }

    pub fn high_water(&self) -> HighWater {
        HighWater {
            job: self.queue.last_job(),
            epoch: self.members.view.epoch,
            version: self.members.view.version,
        }
    }

    fn change(&mut self, now: Timestamp, command: Command) -> Result<Reply, String> {
        let known = self.high_water();
        let Self { members, queue, past, era, allowances, recent_use, receipts, .. } = self;
        match command {
            Command::Join(application) => return members.join(now, application).map(Reply::Joined),
            Command::Introduced { had_others, high_water } => {
                let is_successor = std::mem::replace(past, Past::Settled) != Past::Settled && had_others;
                if is_successor || known.join(high_water) != known {
                    let began = Timestamp(leap(high_water.job.0.max(high_water.epoch.0), now));
                    members.begin_era(began, now);
                    members.raise_version(high_water.version);
                    queue.rack_version = members.view.version;
                    queue.begin_era(began, now);
                }
            }
            Command::RaiseVersion { as_of, .. } if as_of != known.epoch => {}
            Command::RaiseVersion { version, .. } => members.raise_version(version),
            Command::SkipJobIds { last } => queue.last_job = queue.last_job.max(last),
            Command::LeapJobIds => queue.skip_ids_before(now),
            Command::Members(changes) => members.change(changes),
            Command::FenceHolds(node) => {
                members.fence_holds(node);
                queue.fail_jobs_on(now, node);
            }
            Command::JobsGone(node) => members.jobs_gone(node),
            Command::Drain { node, draining } => members.drain(node, draining)?,
            Command::ForgetNode { node } => members.forget(node)?,
            Command::Revoke { uid, issued_until } => members.revoke(uid, issued_until),
            Command::Admit(admitted) => return queue.submit(now, admitted).map(Reply::Submitted),
            Command::Begin { node, .. } if members.view.is_fenced(node) => return Err("it is fenced".into()),
            Command::Begin { node, attempt } => queue.begin(node, attempt)?,
            // What a fenced node's job wrote may not have been saved, so its word on how the job ended is void.
            Command::Ended { node, .. } if members.view.is_fenced(node) => {}
            Command::Ended { node, attempt, outcome } => {
                queue.program_ended(now, node, attempt, outcome);
                if queue.awaits_children(attempt) {
                    return Ok(Reply::AwaitsChildren(attempt.job));
                }
            }
            Command::Overdue { node, attempt } => queue.note_overdue(node, attempt),
            Command::Cancel { job, uid } => queue.cancel(now, job, uid)?,
            Command::CancelTask { job, uid } => queue.cancel_task(now, job, uid)?,
            Command::Requeue { attempt, uid } => queue.requeue(attempt, uid)?,
            Command::RequeueEnded { attempt, uid, is_held } => queue.requeue_ended(attempt, uid, is_held)?,
            Command::EndDelays => queue.end_delays(now),
            Command::Move { attempt, uid } => queue.move_elsewhere(attempt, uid)?,
            Command::Claim { job, nodes } => queue.claim(job, nodes, members)?,
            Command::PartOutOfMemory { attempt, reason } => queue.part_out_of_memory(attempt, &reason),
            Command::PartLost { attempt, reason } => queue.part_lost(attempt, &reason),
            Command::Suspend { job, cause } => queue.suspend(now, job, cause)?,
            Command::Suspended { node, attempt, order, refusal } => {
                queue.note_suspended(now, node, attempt, order, refusal);
            }
            Command::Resume { job, uid } => queue.resume(now, job, uid)?,
            Command::BeginMove { job, to } => queue.begin_move(job, to)?,
            Command::Saved { node, attempt, stay, outcome } => {
                queue.note_saved(now, node, attempt, stay, outcome)
            }
            Command::Rehearsed { node, attempt, stay, refusal, is_lost } => {
                queue.note_restored(now, (node, attempt, stay), (refusal.clone(), is_lost), members);
                queue.note_rehearsed(now, (node, attempt, stay), refusal, members)?;
            }
            Command::ListCheckpoints { node, attempt, stay } => {
                let spare_stay = queue.list_checkpoints((node, attempt, stay), members)?;
                return Ok(Reply::Listed { spare_stay });
            }
            Command::NoteCheckpoint { node, attempt, stay, lack } => {
                queue.note_checkpoint(now, (node, attempt, stay), lack)
            }
            Command::Stored { node, attempt, stay, order } => {
                queue.note_stored(now, (node, attempt, stay), order, members)?
            }
            Command::HoldSignal { job, signal, recipients, uid } => {
                queue.hold_signal(job, (recipients, signal), uid)?
            }
            Command::Restore { job, to } => queue.begin_restoring(job, to)?,
            Command::Wake(job) => queue.wake(now, job)?,
            Command::Abandoned(jobs) => jobs.into_iter().for_each(|job| queue.abandon(now, job)),
            Command::BeginEra(next) if next <= *era => {}
            Command::BeginEra(next) => {
                // Nodes may hold jobs and views of which we know nothing, so all start afresh.
                *era = next;
                let began = Timestamp(next.saturating_mul(1000));
                members.begin_era(began, now);
                queue.begin_era(began, now);
            }
            Command::Start(grant) => queue.start(now, grant, members)?,
            Command::Fail { jobs, outcome } => queue.fail_queued(now, jobs, &outcome),
            Command::Place { epoch, groups } => members.place(epoch, groups)?,
            Command::Learn { kind, used } => queue.experience.learn(kind, used),
            Command::Update { job, task_only, changes, uid } => {
                queue.update(job, task_only, &changes, uid)?
            }
            Command::Allow { holder, settings } => allowances.change(holder, settings),
            Command::NoteUse(noted) => *recent_use = noted,
            Command::Forget { submissions, runs, kinds } => {
                queue.forget_oldest(submissions);
                queue.history.forget_oldest_runs(runs);
                queue.experience.forget_oldest(kinds);
            }
            Command::Archived { attempts } => queue.note_archived(attempts),
            Command::ForgetToken(node) => members.forget_oldest_token(node),
            Command::CancelTasks { jobs, states, uid } => queue.cancel_tasks(now, jobs, &states, uid),
            Command::UpdateTasks { updates, uid } => {
                updates.iter().for_each(|it| queue.update_tasks(&it.jobs, &it.changes, uid))
            }
            Command::NoteProgress { node, attempt, stay, report } => {
                queue.note_progress((node, attempt, stay), report)
            }
            Command::DateEnd { node, .. } if members.view.is_fenced(node) => {}
            Command::DateEnd { node, attempt, at } => queue.date_end(node, attempt, at),
            Command::PagesLost { job, key } => queue.lose_pages(now, job, key),
            Command::CheckpointLost { job, key } => queue.lose_checkpoint(job, key),
            Command::KeepReceipt { token, refusal, forget } => {
                receipts.forgotten += receipts.kept.drain(..forget.min(receipts.kept.len())).count() as u64;
                receipts.kept.push_back((token, refusal));
            }
            Command::AdoptEnds(ends) => ends.into_iter().for_each(|end| queue.adopt_end(now, end)),
            Command::EndsAdopted { epoch, .. } if epoch != members.view.first_incarnation => {}
            Command::EndsAdopted { unrecorded_until, .. } => queue.finish_settling(unrecorded_until),
        }
        Ok(Reply::Done)
    }
}
