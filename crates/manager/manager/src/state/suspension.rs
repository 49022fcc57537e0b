//! Suspends jobs in place, and resumes them.
//!
//! A job is suspended together with its steps and attached children, its *family*. Each member's node gets an order of
//! its own. The family gives up its CPUs and cache only once all have obeyed, so after a refusal it can run on at once.
//!
//! ```text
//!  Resumed --Suspend--> Suspending --its node--> Frozen --all nodes--> Suspended --Resume--> Queued --Wake--> Resumed
//!     ^                     |                      |
//!     '--- any node's refusal, or Resume ----------'
//! ```

use std::time::Duration;

use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{BEING_SUSPENDED, JobState, Order, TimeSuspended, Timestamp};
use sk_protocol::manager::OrderNumber;

use super::queue::{Job, Queue, ROOT};
use super::stored::{Cause, Phase, Start, Suspension};

/// Of later suspensions, only the sum of their lengths is kept.
const DATED_SUSPENSIONS_MAX: usize = 64;

impl Start {
    pub fn phase(&self) -> Phase {
        self.suspension.as_ref().map_or(Phase::Resumed, |it| it.phase)
    }

    /// Whether it has given up its CPUs and cache.
    pub fn is_suspended(&self) -> bool {
        matches!(self.phase(), Phase::Suspended | Phase::Queued)
    }

    pub fn time_run(&self, now: Timestamp) -> Duration {
        self.suspended.time_run(self.at, now)
    }
}

impl Suspension {
    pub fn order_for(&self, attempt: AttemptId) -> (OrderNumber, Order) {
        let unless_locking = matches!(self.cause, Cause::Preemption(_));
        let is_over = self.phase == Phase::Resumed;
        (
            self.order,
            if is_over { Order::Resume { attempt } } else { Order::Suspend { attempt, unless_locking } },
        )
    }

    /// What `jobs` says of it.
    pub fn reason(&self) -> Option<String> {
        Some(match (self.phase, self.cause) {
            (Phase::Resumed, _) => format!("it could not be suspended: {}", self.refusal.as_ref()?),
            (Phase::Suspending | Phase::Frozen, _) => BEING_SUSPENDED.into(),
            (_, Cause::Preemption(job)) => {
                format!("it has made way for job {job}, and resumes when there is room")
            }
            (Phase::Suspended, Cause::User(uid)) => format!("it was suspended by user {uid}"),
            (Phase::Queued, _) => "it resumes once other jobs have freed enough CPUs and cache".into(),
        })
    }
}

impl Queue {
    pub(super) fn suspend(&mut self, now: Timestamp, id: JobId, cause: Cause) -> Result<(), String> {
        let uid = if let Cause::User(uid) = cause { uid } else { ROOT };
        match (self.start_of_head(id, uid)?.phase(), cause) {
            (Phase::Resumed, _) => {
                self.call_off_move(now, id, "it was suspended meanwhile".into());
                for member in self.family_of(id) {
                    let order = self.next_order();
                    self.change_start(member, |start| {
                        start.suspension =
                            Some(Suspension { order, phase: Phase::Suspending, cause, refusal: None });
                    });
                }
            }
            (_, Cause::Preemption(_)) => {}
            // It now stays suspended until somebody resumes it. The owner cannot take over a suspension of root's.
            (phase, Cause::User(_)) => {
                self.call_off_move(now, id, "it was suspended meanwhile".into());
                self.change_suspension(id, |it| {
                    if phase == Phase::Queued {
                        (it.phase, it.cause) = (Phase::Suspended, cause);
                    } else if it.cause != Cause::User(ROOT) {
                        it.cause = cause;
                    }
                })
            }
        }
        Ok(())
    }

    /// An answer to any but the latest order does nothing.
    pub(super) fn note_suspended(
        &mut self,
        now: Timestamp,
        node: NodeId,
        attempt: AttemptId,
        order: OrderNumber,
        refusal: Option<String>,
    ) {
        let is_awaited = |it: &Suspension| (it.order, it.phase) == (order, Phase::Suspending);
        if self.node_of(attempt) != Some(node) || !self.suspension_of(attempt.job).is_some_and(is_awaited) {
            return;
        }
        let head = self.head_of(attempt.job);
        if let Some(refusal) = refusal {
            let part =
                if head == attempt.job { String::new() } else { format!("in its job {}, ", attempt.job) };
            self.end_suspension(now, head);
            self.change_suspension(head, |it| it.refusal = Some(part + &refusal));
        } else {
            self.change_suspension(attempt.job, |it| it.phase = Phase::Frozen);
            self.change_start(attempt.job, |start| start.suspended.since = Some(now));
            self.nearly_suspended.push(head);
        }
    }

    /// The job is losing its node, so its family need not wait for that node's answer.
    pub(super) fn excuse_from_suspension(&mut self, id: JobId) {
        if self.phase_of(id) == Phase::Suspending {
            self.nearly_suspended.push(self.head_of(id));
        }
    }

    pub(super) fn complete_suspensions(&mut self) {
        for head in std::mem::take(&mut self.nearly_suspended) {
            let family = self.family_of(head);
            if family.iter().all(|&member| self.phase_of(member) == Phase::Frozen) {
                for member in family {
                    self.change_suspension(member, |it| {
                        let is_queued = member == head && matches!(it.cause, Cause::Preemption(_));
                        it.phase = if is_queued { Phase::Queued } else { Phase::Suspended };
                    });
                }
            }
        }
    }

    pub(super) fn resume(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        let Some(suspension) = &self.start_of_head(id, uid)?.suspension else { return Ok(()) };
        let is_for_root = matches!(suspension.cause, Cause::User(ROOT) | Cause::Preemption(_));
        match suspension.phase {
            Phase::Queued | Phase::Resumed => {}
            _ if is_for_root && uid != ROOT => {
                return Err(format!("you did not suspend job {id}, so only root can resume it"));
            }
            Phase::Suspending | Phase::Frozen => self.end_suspension(now, id),
            Phase::Suspended => self.change_suspension(id, |it| it.phase = Phase::Queued),
        }
        Ok(())
    }

    /// A requeue would let the job run again, so it takes the same right as a resume.
    pub(crate) fn check_may_restart(
        &self,
        AttemptId { job, attempt }: AttemptId,
        uid: u32,
    ) -> Result<(), String> {
        let is_roots = |it: &Suspension| {
            it.cause == Cause::User(ROOT) && !matches!(it.phase, Phase::Queued | Phase::Resumed)
        };
        if uid != ROOT
            && self.find(job, uid)?.attempt == attempt
            && self.suspension_of(job).is_some_and(is_roots)
        {
            return Err(format!("root has suspended job {job}, so only root can requeue it"));
        }
        Ok(())
    }

    pub(super) fn wake(&mut self, now: Timestamp, id: JobId) -> Result<(), String> {
        if !self.resuming.contains(&id) {
            return Err("the job does not wait to resume".into());
        }
        self.end_suspension(now, id);
        Ok(())
    }

    /// If so, the command that started the job is frozen. It can neither attach to the job nor ask after it.
    pub(crate) fn has_frozen_parent(&self, job: &Job) -> bool {
        self.parents_start(job).is_some_and(|start| start.phase() != Phase::Resumed)
    }

    /// The job itself, and those of its steps and attached descendants that have a node.
    pub(crate) fn family_of(&self, head: JobId) -> Vec<JobId> {
        let (mut family, mut visited) = (vec![head], 0);
        while let Some(member) = family.get(visited) {
            family.extend(self.jobs[member].children.iter().filter(|child| self.jobs[child].start.is_some()));
            visited += 1;
        }
        family
    }

    pub(super) fn end_suspension(&mut self, now: Timestamp, head: JobId) {
        let keeps_dates = self.is_strict();
        for member in self.family_of(head) {
            let order = self.next_order();
            self.change_start(member, |start| {
                start.suspension.iter_mut().for_each(|it| (it.order, it.phase) = (order, Phase::Resumed));
                if keeps_dates && start.suspensions.len() < DATED_SUSPENSIONS_MAX {
                    start.suspensions.extend(start.suspended.since.map(|since| (since, now)));
                }
                start.suspended = TimeSuspended { earlier_ms: start.suspended.total_ms(now), since: None };
            });
            self.touched.parents.push(member);
        }
    }

    /// The start of a running job of the user's that no other job waits for.
    pub(crate) fn start_of_head(&self, id: JobId, uid: u32) -> Result<&Start, String> {
        let job = self.find(id, uid)?;
        let start = job.start.as_deref().filter(|_| job.state == JobState::Running);
        let start = start.ok_or_else(|| format!("job {id} is not running: it is {}", job.state))?;
        match self.head_of(id) {
            head if head == id => Ok(start),
            head => Err(format!("job {id} is a part of job {head}; name that one")),
        }
    }

    pub(crate) fn head_of(&self, id: JobId) -> JobId {
        let ancestors = std::iter::successors(Some(id), |id| self.spec_of(&self.jobs[id]).parent);
        ancestors.last().unwrap_or(id)
    }

    fn suspension_of(&self, id: JobId) -> Option<&Suspension> {
        Some(&self.jobs[&id]).filter(|job| !job.state.has_ended())?.start.as_ref()?.suspension.as_ref()
    }

    fn phase_of(&self, id: JobId) -> Phase {
        self.suspension_of(id).map_or(Phase::Resumed, |it| it.phase)
    }

    pub(super) fn next_order(&mut self) -> OrderNumber {
        self.last_order.0 += 1;
        self.last_order
    }

    fn change_suspension(&mut self, id: JobId, change: impl FnOnce(&mut Suspension)) {
        self.change_start(id, |start| _ = start.suspension.as_mut().map(change));
    }

    /// Keeps the nodes' sums right, and wakes those who wait for the job or for its node's orders.
    pub(super) fn change_start(&mut self, id: JobId, change: impl FnOnce(&mut Start)) {
        self.vacate_nodes(id);
        let start = self.job_mut(id).start.as_mut().expect("it was started");
        change(start);
        let node = start.node.name;
        self.occupy_nodes(id);
        self.touched.jobs.push(id);
        self.touched.nodes.push(node);
    }
}
