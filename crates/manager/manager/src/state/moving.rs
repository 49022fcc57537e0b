//! Moves a running batch job to another compute node, its *target*.
//!
//! ```text
//!  running --BeginMove--> Saving --Saved--> Rehearsing --Rehearsed--> running on the target
//!     ^                     |                   |
//!     '------ Failed <------+-------------------'
//! ```
//!
//! The job stays its old node's, frozen, until the target has rebuilt all of it. `Rehearsed` then both switches it and
//! gives the target leave to run it. The old node thaws it only once it has seen that the move is over and has failed.
//! So the job never runs on both, and until it runs on the target nothing that happens there can harm it.

use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{BEING_MOVED, BEING_RESUMED, Progress, Timestamp};
use sk_protocol::manager::OrderNumber;

use super::Members;
use super::queue::{Load, Queue, ROOT};
use super::stored::{Move, MovePhase, Phase, Start, Target};

impl Start {
    pub fn move_under_way(&self) -> Option<&Move> {
        self.moving.as_deref().filter(|it| !matches!(it.phase, MovePhase::Failed { .. }))
    }

    pub fn last_move(&self) -> u16 {
        self.moving.as_ref().map_or(self.stay, |it| it.stay).max(self.last_stay)
    }

    /// What `jobs` says of the latest move or suspension.
    pub fn reason(&self) -> Option<String> {
        let is_latest = |it: &&Move| self.suspension.as_ref().is_none_or(|other| other.order < it.order);
        match self.moving.as_deref().filter(is_latest).map(|it| &it.phase) {
            _ if self.awaits_restoring() && self.suspension.is_none() && self.moving.is_none() => {
                Some(BEING_RESUMED.into())
            }
            Some(MovePhase::Restoring) => Some(BEING_RESUMED.into()),
            Some(MovePhase::Failed { reason, .. }) if self.is_stored => match self.phase() {
                Phase::Queued => Some(format!("it could not be resumed yet: {reason}")),
                _ => self.suspension.as_ref()?.reason(),
            },
            Some(MovePhase::Failed { reason, .. }) => Some(format!("it could not be moved: {reason}")),
            Some(_) => Some(BEING_MOVED.into()),
            None => self.suspension.as_ref()?.reason(),
        }
    }
}

impl Queue {
    /// Gives the job's start, or else what the manager knows against moving it. Its node may find more.
    pub(crate) fn check_movable(&self, id: JobId, uid: u32) -> Result<&Start, String> {
        let (start, job) = (self.start_of_head(id, uid)?, &self.jobs[&id]);
        let obstacles = [
            (self.spec_of(job).batch.is_none(), "it is attached to a `run` command"),
            (!start.other_nodes.is_empty(), "it has several nodes"),
            (!job.children.is_empty(), "it waits for jobs that it has started"),
            (start.phase() != Phase::Resumed, "it is suspended"),
            (start.last_move() == u16::MAX, "it has been moved too often"),
        ];
        match obstacles.into_iter().find(|(applies, _)| *applies) {
            Some((_, obstacle)) => Err(format!("job {id} cannot be moved: {obstacle}")),
            None => Ok(start),
        }
    }

    pub(super) fn begin_move(&mut self, id: JobId, to: Target) -> Result<(), String> {
        let start = self.check_movable(id, ROOT)?;
        if start.move_under_way().is_some() || start.node.name == to.node.name {
            return Err(format!("job {id} is being moved already"));
        }
        let stay = start.last_move() + 1;
        let moving = Move { stay, to, order: self.next_order(), phase: MovePhase::Saving };
        self.change_start(id, |start| start.moving = Some(moving.into()));
        Ok(())
    }

    pub(super) fn note_saved(
        &mut self,
        now: Timestamp,
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        outcome: Result<Box<Progress>, String>,
    ) {
        let moving = self.move_to_stay(attempt, stay).filter(|_| self.node_of(attempt) == Some(node));
        let Some((is_saving, target)) = moving.map(|it| (it.phase == MovePhase::Saving, it.to.node)) else {
            return;
        };
        match outcome {
            Err(reason) => self.call_off_move(now, attempt.job, reason),
            Ok(progress) if is_saving => {
                let next = (self.next_order(), MovePhase::Rehearsing(progress));
                self.change_start(attempt.job, |start| {
                    _ = start.moving.as_mut().map(|it| (it.order, it.phase) = next)
                });
                self.touched.nodes.push(target.name);
            }
            Ok(_) => {}
        }
    }

    /// Succeeds if the stay has begun on that node, now or earlier.
    pub(super) fn note_rehearsed(
        &mut self,
        now: Timestamp,
        (node, attempt, stay): (NodeId, AttemptId, u16),
        refusal: Option<String>,
        members: &Members,
    ) -> Result<(), String> {
        let is_awaited = |it: &&Move| it.to.node == node && matches!(it.phase, MovePhase::Rehearsing(_));
        if let Some(&Move { to, order, .. }) = self.move_to_stay(attempt, stay).filter(is_awaited) {
            let obstacle = match (refusal, self.check_movable(attempt.job, ROOT)) {
                (Some(refusal), _) => Some(format!("on {}, {refusal}", node.name)),
                (_, Err(obstacle)) => Some(obstacle),
                // Memory nodes may have freed its pages before the target had its copy.
                (_, Ok(start)) if members.view.is_fenced(start.node) => Some("its node has failed".into()),
                _ if members.view.is_fenced(node) || members.is_draining(node.name) => {
                    Some(format!("{} no longer takes jobs", node.name))
                }
                _ => None,
            };
            if let Some(obstacle) = obstacle {
                self.call_off_move(now, attempt.job, obstacle);
            } else {
                self.switch(attempt.job, to, order, stay);
            }
        }
        let is_restored = || self.jobs[&attempt.job].start.iter().all(|start| !start.awaits_restoring());
        let has_begun = self.stay_on(node, attempt) == Some(stay) && is_restored();
        if has_begun { Ok(()) } else { Err("it is not to run there".into()) }
    }

    pub(super) fn switch(&mut self, id: JobId, to: Target, order: OrderNumber, stay: u16) {
        self.change_start(id, |start| {
            (start.node, start.share, start.expected) = (to.node, to.share, to.expected);
            (start.order, start.stay, start.moving, start.suspension) = (order, stay, None, None);
            (start.is_stored, start.held_signals, start.protection) = Default::default();
        });
        self.set_listing(id, None);
        let last_start = self.last_starts.entry(to.node.name).or_insert((to.node, order));
        *last_start = (to.node, order.max(last_start.1));
    }

    /// Whether the node that has saved the attempt for this stay may thaw it. `None` while the job may yet move.
    pub fn may_thaw(&self, node: NodeId, attempt: AttemptId, stay: u16) -> Option<bool> {
        let is_over = self.move_to_stay(attempt, stay).is_none();
        is_over.then(|| self.stay_on(node, attempt).is_some_and(|present| present < stay))
    }

    pub(super) fn call_off_moves_to(&mut self, now: Timestamp, fenced: NodeId) {
        for id in self.loads.get(&fenced.name).map(|load| load.arriving.clone()).unwrap_or_default() {
            if self.target_of(id).is_some_and(|to| to.node <= fenced) {
                self.call_off_move(now, id, format!("{} has failed", fenced.name));
            }
        }
    }

    pub(super) fn call_off_move(&mut self, at: Timestamp, id: JobId, reason: String) {
        if self.target_of(id).is_some() {
            let failed = MovePhase::Failed { at, reason };
            self.change_start(id, |start| _ = start.moving.as_mut().map(|it| it.phase = failed));
        }
    }

    pub(super) fn occupy_target(&mut self, id: JobId) {
        let Some(to) = self.target_of(id) else { return };
        let load = self.loads.entry(to.node.name).or_default();
        load.arriving.insert(id);
        (load.taken, load.expected) = (load.taken.plus(to.share), load.expected.plus(to.expected));
    }

    pub(super) fn vacate_target(&mut self, id: JobId) {
        let Some(to) = self.target_of(id) else { return };
        let load = self.loads.entry(to.node.name).or_default();
        load.arriving.remove(&id);
        (load.taken, load.expected) = (load.taken.minus(to.share), load.expected.minus(to.expected));
        if *load == Load::default() {
            self.loads.remove(&to.node.name);
        }
    }

    fn target_of(&self, id: JobId) -> Option<Target> {
        Some(self.jobs[&id].start.as_ref()?.move_under_way()?.to)
    }

    fn move_to_stay(&self, attempt: AttemptId, stay: u16) -> Option<&Move> {
        self.node_of(attempt)?;
        self.jobs[&attempt.job].start.as_ref()?.move_under_way().filter(|it| it.stay == stay)
    }

    /// The attempt's present stay, if that is on this node.
    pub fn stay_on(&self, node: NodeId, attempt: AttemptId) -> Option<u16> {
        self.node_of(attempt).filter(|&present| present == node)?;
        Some(self.jobs[&attempt.job].start.as_ref().filter(|start| !start.is_stored)?.stay)
    }
}
