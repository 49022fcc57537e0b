//! What the manager's replicas agree on. Every change is a [`Command`], applied in the order of the log.
//!
//! A command holds a fact or a decision, and never asks for one. Replicas of different releases must get the same
//! from it, so no heuristic and no bound belongs here: those are in [`crate::leader`]. What an existing command does
//! may not change. Add a command or a field instead.

mod allowances;
mod checkpoints;
mod claims;
mod commands;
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

use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{JobState, Timestamp};
use sk_protocol::storage::HighWater;
use sk_protocol::version::Version;

pub use commands::{Change, Command, Entry, RecordedEnd};
pub use members::{Application, CAPACITY_BYTES_MAX, MemberChange, Members};
pub use queue::{Admitted, Queue, ROOT};
pub use starting::Grant;
pub use stored::Past;
use stored::{Allowances, Receipts, RecentUse};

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
            Command::Ended { node, attempt, outcome }
                if outcome.state == JobState::Pending && members.view.version >= Version(16) =>
            {
                queue.take_back(now, node, attempt)
            }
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
