//! Jobs that go on from a checkpoint: after their node has failed, or after a suspension in which they have left it.
//!
//! ```text
//!  running, listed --its node is fenced--> pending --Start--> being restored --Rehearsed--> running
//!                                             ^                     |
//!                                             '----- a refusal -----'
//!
//!  suspended --Stored--> stored --Resume--> queued --Restore--> being restored --Rehearsed--> running
//!                                             ^                     |
//!                                             '----- a refusal -----'
//! ```
//!
//! The first is a new attempt, which starts from the beginning if its checkpoint is void or no node can rebuild it. The
//! second stays the same attempt, and waits for as long as its checkpoint exists. In both, `Rehearsed` is the node's leave
//! to run the job, and ends the listing.

use std::sync::Arc;

use sk_protocol::checkpoints::mingled_output_reason;
use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{JobReport, JobState, Outcome, Recipients, Timestamp};
use sk_protocol::manager::OrderNumber;
use sk_protocol::memory::JobKey;
use sk_protocol::version::Version;

use super::queue::{Job, Queue, ROOT};
use super::stored::{Listing, Move, MovePhase, Phase, Recovery, Start, Target};
use super::{Members, RackState};

/// So many nodes may fail to rebuild a job before it starts from the beginning.
const TRIES_MAX: u8 = 3;
const FIRST_REAL_TIME_SIGNAL: i32 = 32;
const HAS_LEFT: &str = "it no longer runs there";
const NO_STAY_LEFT: &str = "it has been moved or suspended too often";

/// A node, an attempt, and the attempt's stay on that node.
type Stay = (NodeId, AttemptId, u16);

impl Start {
    /// Whether it is a new attempt that its node has yet to rebuild from a checkpoint.
    pub fn awaits_restoring(&self) -> bool {
        self.resumes.is_some() && !self.has_begun
    }
}

impl Job {
    pub(crate) fn why_begun_again(&self) -> Option<String> {
        self.start.as_ref().filter(|start| start.resumes.is_none())?;
        let Some(Recovery { lack, refusal, .. }) =
            self.recovery.as_deref().filter(|it| it.attempt == self.attempt)
        else {
            let has_failed_before = self.node_failures > u32::from(self.has_just_lost_its_node());
            return has_failed_before.then(|| "it had no checkpoint".into());
        };
        let refusal = refusal.as_deref().unwrap_or("its checkpoint was given up after further failures");
        Some(lack.as_ref().map_or(refusal.into(), |lack| format!("{refusal} (before the failure: {lack})")))
    }

    /// Whether this attempt must keep what is in its `-o` file, and in its `-e` file.
    pub(crate) fn kept_files(&self) -> [bool; 2] {
        let recovery = self.recovery.as_deref().filter(|it| it.attempt == self.attempt);
        let is_meant = |&kept: &_| recovery.is_some_and(|it| it.refusal == Some(mingled_output_reason(kept)));
        [[true, false], [false, true], [true; 2]].into_iter().find(is_meant).unwrap_or_default()
    }

    /// Whether `node_failures` counts the present attempt.
    fn has_just_lost_its_node(&self) -> bool {
        let ending = self.start.as_ref().and_then(|start| start.ending.as_ref());
        ending.map_or(self.state, |it| it.outcome.state) == JobState::NodeFail
    }
}

impl RackState {
    /// Call it after each command.
    pub(super) fn settle_checkpoints(&mut self, now: Timestamp) {
        if !self.queue.checkpoints_changed {
            return;
        }
        self.queue.end_stored_jobs_that_must(now);
        self.queue.checkpoints_changed = false;
        let listed = self.queue.checkpoints.values().map(|it| it.key).collect();
        let view = &self.members.view;
        // Its reservation has gone back to the rack, so the memory nodes must drop what a move or a suspension had pinned.
        let is_requeued = |(id, listing): &(&JobId, &Listing)| {
            view.version >= Version(16)
                && view.is_fenced(listing.key.owner)
                && !self.queue.stored.contains(id)
        };
        let requeued = self.queue.checkpoints.iter().filter(is_requeued).map(|(_, it)| it.key).collect();
        if view.checkpoints != listed || view.requeued != requeued {
            let view = Arc::make_mut(&mut self.members.view);
            (view.checkpoints, view.requeued, view.epoch.0) = (listed, requeued, view.epoch.0 + 1);
        }
    }
}

impl Queue {
    /// Gives a spare stay number.
    pub(super) fn list_checkpoints(&mut self, stay: Stay, members: &Members) -> Result<u16, String> {
        let (start, (owner, attempt, number)) = (self.start_of_stay(stay, members)?, stay);
        let key = JobKey { attempt: start.resumes.unwrap_or(attempt).at_stay(number), owner };
        let spare = start.last_move().checked_add(1).ok_or(NO_STAY_LEFT)?;
        self.change_start(attempt.job, |start| start.last_stay = spare);
        self.set_listing(attempt.job, Some(Listing { key, last_stay: spare, tries: 0 }));
        Ok(spare)
    }

    pub(super) fn note_checkpoint(
        &mut self,
        now: Timestamp,
        (node, attempt, stay): Stay,
        lack: Option<String>,
    ) {
        if self.stay_on(node, attempt) == Some(stay) {
            self.change_start(attempt.job, |start| start.protection = Some(lack.map_or(Ok(now), Err)));
        }
    }

    pub(super) fn note_progress(&mut self, (node, attempt, stay): Stay, report: Box<JobReport>) {
        if self.stay_on(node, attempt) == Some(stay) {
            self.change_start(attempt.job, |start| {
                if start.awaits_restoring() {
                    start.resumed_at_ms = (report.wall_seconds * 1000.0) as u64;
                }
                start.report = Some(report);
            });
        }
    }

    pub(crate) fn stored_checkpoints(&self) -> Vec<(JobId, JobKey)> {
        self.stored.iter().filter_map(|&job| Some((job, self.checkpoints.get(&job)?.key))).collect()
    }

    fn is_stored_under(&self, id: JobId, key: JobKey) -> bool {
        self.stored.contains(&id) && self.checkpoints.get(&id).is_some_and(|listing| listing.key == key)
    }

    pub(super) fn lose_checkpoint(&mut self, id: JobId, key: JobKey) {
        if self.is_stored_under(id, key) {
            self.set_listing(id, None);
        }
    }

    pub(super) fn lose_pages(&mut self, now: Timestamp, id: JobId, key: JobKey) {
        if self.is_stored_under(id, key) {
            let reason = "it was suspended, and the memory nodes have lost both copies of its pages";
            self.end_stored_job(now, id, Outcome::killed(JobState::NodeFail, reason));
        }
    }

    /// Succeeds if the stay is over, now or since earlier. The node may thaw the job only after a refusal.
    pub(super) fn note_stored(
        &mut self,
        now: Timestamp,
        stay @ (node, attempt, number): Stay,
        order: OrderNumber,
        members: &Members,
    ) -> Result<(), String> {
        if self.stay_on(node, attempt) != Some(number) {
            return Ok(());
        }
        let (id, start) = (attempt.job, self.start_of_stay(stay, members)?);
        let is_suspended =
            start.suspension.as_ref().is_some_and(|it| it.order == order && it.phase != Phase::Resumed);
        let is_alone = start.other_nodes.is_empty() && self.jobs[&id].children.is_empty();
        let listing = self.checkpoints.get(&id).filter(|_| is_suspended && is_alone);
        listing.ok_or("it has been resumed, or waits for jobs that it has started")?;
        self.note_suspended(now, node, attempt, order, None);
        self.complete_suspensions();
        self.change_start(id, |start| {
            (start.last_stay, start.is_stored) = (start.last_move(), true);
            (start.moving, start.protection) = (None, Some(Ok(now)));
        });
        Ok(())
    }

    pub(super) fn hold_signal(
        &mut self,
        id: JobId,
        signal: (Recipients, i32),
        uid: u32,
    ) -> Result<(), String> {
        let start = self.start_of_head(id, uid)?;
        if !start.is_stored || start.move_under_way().is_some() {
            return Err(format!("job {id} has a node again"));
        }
        if self.is_strict() || !start.held_signals.contains(&signal) {
            // As in the kernel, only real-time signals are counted. The last of a `SIGSTOP` and a `SIGCONT` must win.
            self.change_start(id, |start| {
                start.held_signals.retain(|&held| held != signal || signal.1 >= FIRST_REAL_TIME_SIGNAL);
                start.held_signals.push(signal);
            });
        }
        Ok(())
    }

    pub(super) fn begin_restoring(&mut self, id: JobId, to: Target) -> Result<(), String> {
        let start = self.start_of_head(id, ROOT)?;
        if !start.is_stored || !self.resuming.contains(&id) {
            return Err("the job does not wait for a node to resume on".into());
        }
        let stay = start.last_move().checked_add(1).ok_or(NO_STAY_LEFT)?;
        let moving = Move { stay, to, order: self.next_order(), phase: MovePhase::Restoring };
        self.change_start(id, |start| start.moving = Some(moving.into()));
        self.touched.nodes.push(to.node.name);
        Ok(())
    }

    /// For a job that is being started: the attempt that it resumes and its stay, unless it starts from the beginning.
    pub(super) fn next_try(&mut self, id: JobId) -> Option<(AttemptId, u16)> {
        let last = *self.checkpoints.get(&id)?;
        let stay = last.last_stay.checked_add(1).filter(|_| last.tries < TRIES_MAX);
        self.set_listing(id, stay.map(|last_stay| Listing { last_stay, tries: last.tries + 1, ..last }));
        Some((last.key.attempt.at_stay(0), stay?))
    }

    /// A node's answer to an order to restore. Does nothing if the order was to rehearse a move, or is out of date.
    pub(super) fn note_restored(
        &mut self,
        now: Timestamp,
        (node, attempt, stay): Stay,
        (refusal, is_lost): (Option<String>, bool),
        members: &Members,
    ) {
        // The fence itself puts the job back in the queue.
        let Some(last_node) = self.node_of(attempt).filter(|_| !members.view.is_fenced(node)) else { return };
        let (id, job) = (attempt.job, &self.jobs[&attempt.job]);
        let start = job.start.as_deref().expect("it has a node");
        if start.awaits_restoring() && (start.node, start.stay) == (node, stay) {
            match (&job.stop, refusal) {
                (Some(stop), _) => {
                    self.program_ended(now, node, attempt, Outcome::killed(stop.state, &stop.reason))
                }
                (None, None) => {
                    self.note_begun(id);
                    self.touched.jobs.push(id);
                    self.touched.nodes.push(node.name);
                    self.set_listing(id, None);
                }
                (None, Some(reason)) => {
                    if let Some(recovery) = &mut self.job_mut(id).recovery {
                        recovery.refusal =
                            Some(if is_lost { reason } else { format!("on {}, {reason}", node.name) });
                    }
                    if is_lost {
                        self.set_listing(id, None);
                    } else {
                        self.job_mut(id).out_of_reach.insert(node.name);
                    }
                    self.vacate(id);
                    self.return_to_queue(id);
                }
            }
        } else if let Some(&Move { to, order, .. }) =
            start.move_under_way().filter(|it| start.is_stored && (it.to.node, it.stay) == (node, stay))
        {
            match refusal {
                Some(reason) if is_lost => {
                    self.program_ended(now, last_node, attempt, Outcome::killed(JobState::NodeFail, reason))
                }
                Some(reason) => self.call_off_move(now, id, format!("on {}, {reason}", node.name)),
                None if members.is_draining(node.name) => {
                    self.call_off_move(now, id, format!("{} no longer takes jobs", node.name))
                }
                None => {
                    self.switch(id, to, order, stay);
                    self.end_suspension(now, id);
                }
            }
        }
    }

    /// Ends an attempt whose node has failed. If another follows, that will find the checkpoint.
    pub(super) fn end_keeping_checkpoint(
        &mut self,
        now: Timestamp,
        node: NodeId,
        attempt: AttemptId,
        outcome: Outcome,
    ) {
        let id = attempt.job;
        let last_stay = self.jobs[&id].start.as_ref().map_or(0, |start| start.last_move());
        let listing = self.checkpoints.get(&id).map(|&listing| Listing { last_stay, ..listing });
        let lack = self.jobs[&id].start.as_ref().and_then(|start| start.protection.clone()?.err());
        let layout = self.jobs[&id].layout.clone().filter(|_| listing.is_some());
        self.program_ended(now, node, attempt, outcome);
        if !self.jobs[&id].state.has_ended() {
            self.set_listing(id, listing);
            if layout.is_some() {
                self.job_mut(id).layout = layout;
            }
            // Only a rack of version 13 has listings, so no older replica meets this.
            self.job_mut(id).recovery =
                listing.map(|_| Recovery { attempt: attempt.attempt + 1, lack, refusal: None }.into());
        }
    }

    /// The lost part of the log may have resumed any of them.
    pub(super) fn forget_all_checkpoints(&mut self) {
        self.checkpoints.clear();
        self.checkpoints_changed = true;
    }

    pub(super) fn set_listing(&mut self, id: JobId, listing: Option<Listing>) {
        let before = match listing {
            Some(listing) => self.checkpoints.insert(id, listing),
            // Only batch jobs have checkpoints, so these are the nodes that could not rebuild it.
            None => self.checkpoints.remove(&id).inspect(|_| self.job_mut(id).out_of_reach.clear()),
        };
        self.checkpoints_changed |= before != listing;
    }

    /// No node would report the end of a stored job.
    fn end_stored_jobs_that_must(&mut self, now: Timestamp) {
        for id in self.stored.clone() {
            let job = &self.jobs[&id];
            let outcome = match &job.stop {
                Some(stop) => Outcome::killed(stop.state, &stop.reason),
                None if self.checkpoints.contains_key(&id) || self.doubt.awaits_archive => continue,
                None => Outcome::killed(
                    JobState::NodeFail,
                    "it was suspended, and `recover` has made its checkpoint void",
                ),
            };
            self.end_stored_job(now, id, outcome);
        }
    }

    fn end_stored_job(&mut self, now: Timestamp, id: JobId, outcome: Outcome) {
        let job = &self.jobs[&id];
        let start = job.start.as_ref().expect("it was started");
        let (node, outcome) = (start.node, Outcome { report: start.report.as_deref().cloned(), ..outcome });
        self.program_ended(now, node, AttemptId { job: id, attempt: job.attempt }, outcome);
    }

    fn start_of_stay(&self, (node, attempt, stay): Stay, members: &Members) -> Result<&Start, String> {
        let is_there = self.stay_on(node, attempt) == Some(stay) && !members.view.is_fenced(node);
        let start = self.start_of_head(attempt.job, ROOT)?;
        if is_there && start.has_begun { Ok(start) } else { Err(HAS_LEFT.into()) }
    }
}
