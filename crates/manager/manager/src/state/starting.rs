//! Records the leader's decision to start a job, and keeps account of what running jobs hold.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{JobState, Layout, Timestamp};

use super::Members;
use super::queue::{Load, Queue};
use super::stored::{Expectation, OtherNode, Phase, Share, Start};

/// What the leader gives one attempt of a queued job. [`Start`] explains the fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub attempt: AttemptId,
    pub node: NodeId,
    pub share: Share,
    pub other_nodes: Vec<OtherNode>,
    pub expected: Expectation,
    pub is_borrowed: bool,
    /// Without this, the job has the size that it has had so far.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub layout: Option<Box<Layout>>,
}

impl Queue {
    /// Whether the job fits is for the leader to judge. This checks only what later commands rely on.
    pub(super) fn start(&mut self, at: Timestamp, grant: Grant, members: &Members) -> Result<(), String> {
        let Grant {
            attempt: AttemptId { job: id, attempt },
            node,
            share,
            other_nodes,
            expected,
            is_borrowed,
            layout,
        } = grant;
        // An earlier build, which swapped no places, may have logged the start of a task that has lost its place here.
        let has_lost_its_place = self.jobs.get(&id).is_some_and(|job| {
            self.may_swap_places(job.submission) && self.submissions[&job.submission].held.contains(&id)
        });
        let may_start = self.is_runnable(id) || has_lost_its_place;
        let job = self.jobs.get(&id).filter(|job| job.attempt == attempt && may_start);
        let job = job.ok_or("the job does not wait for a node")?;
        let is_member =
            members.view.members.get(&node.name).is_some_and(|it| it.incarnation == node.incarnation);
        if !is_member || members.view.is_fenced(node) {
            return Err(format!("{} is not in the rack", node.name));
        }
        let spec = layout
            .as_ref()
            .map_or_else(|| self.sized_spec_of(job), |it| Cow::Owned(self.spec_of(job).with_layout(it)));
        let (reservation, parent) = (spec.reservation().0, spec.parent);
        let spare_bytes = reservation - spec.resources.memory.0;
        if is_borrowed {
            let lender = parent.filter(|_| reservation <= self.borrowable_bytes(job));
            *self.spare_bytes_of(lender.ok_or("the job's parent cannot lend it that much memory")?) -=
                reservation;
        }
        self.leave_runnable(id);
        if has_lost_its_place {
            let array = self.jobs[&id].submission;
            self.submissions.get_mut(&array).expect("it has not ended").held.remove(&id);
            self.release_afresh(array);
        }
        self.last_order.0 += 1;
        self.last_starts.insert(node.name, (node, self.last_order));
        let (resumes, stay) = self.next_try(id).unzip();
        let start = Start {
            order: self.last_order,
            share,
            claimed: other_nodes.iter().map(|other| other.name).collect(),
            other_nodes,
            expected,
            is_borrowed,
            spare_bytes,
            stay: stay.unwrap_or(0),
            resumes,
            ..Start::new(at, node)
        };
        let job = self.job_mut(id);
        (job.state, job.start, job.lost_on) = (JobState::Running, Some(start.into()), Default::default());
        job.layout = layout.or(job.layout.take());
        self.occupy(id);
        self.touched.jobs.push(id);
        self.touched.nodes.push(node.name);
        let hopeless = self.tell_dependents(id);
        self.finish_all(at, hopeless);
        Ok(())
    }

    /// Adds what a started job holds to the sums for its nodes and for the rack.
    pub(super) fn occupy(&mut self, id: JobId) {
        self.occupy_nodes(id);
        self.yet_to_begin.extend((!self.has_begun(id)).then_some(id));
        let job = &self.jobs[&id];
        if !job.start.as_ref().expect("it was started").is_borrowed {
            self.reserved_bytes = self.reserved_bytes.saturating_add(self.sized_spec_of(job).reservation().0);
        }
    }

    /// A suspended job takes nothing of any node. It is among its node's jobs unless it is stored.
    pub(super) fn occupy_nodes(&mut self, id: JobId) {
        self.occupy_target(id);
        let start = self.jobs[&id].start.as_ref().expect("it was started");
        self.resuming
            .extend((start.phase() == Phase::Queued && start.move_under_way().is_none()).then_some(id));
        if start.is_stored {
            self.stored.insert(id);
            return;
        }
        let load = self.loads.entry(start.node.name).or_default();
        load.jobs.insert(id);
        if start.is_suspended() {
            return;
        }
        (load.taken, load.expected) = (load.taken.plus(start.share), load.expected.plus(start.expected));
        for &OtherNode { name, share } in &start.other_nodes {
            let load = self.loads.entry(name).or_default();
            load.taken = load.taken.plus(share);
        }
    }

    pub(super) fn vacate_nodes(&mut self, id: JobId) {
        self.vacate_target(id);
        let start = self.jobs[&id].start.as_ref().expect("it was started");
        self.resuming.remove(&id);
        self.stored.remove(&id);
        let others = start.other_nodes.iter().map(|other| (other.name, other.share, Expectation::default()));
        for (name, share, expected) in others.chain([(start.node.name, start.share, start.expected)]) {
            let load = self.loads.entry(name).or_default();
            load.jobs.remove(&id);
            if !start.is_suspended() {
                (load.taken, load.expected) = (load.taken.minus(share), load.expected.minus(expected));
            }
            if *load == Load::default() {
                self.loads.remove(&name);
            }
        }
    }

    /// Gives back what a job took when it was started.
    pub(super) fn vacate(&mut self, id: JobId) {
        self.vacate_nodes(id);
        self.yet_to_begin.remove(&id);
        self.excuse_from_suspension(id);
        let job = &self.jobs[&id];
        let (start, reservation) =
            (job.start.as_ref().expect("it was started"), self.sized_spec_of(job).reservation().0);
        match self.spec_of(job).parent.filter(|_| start.is_borrowed) {
            Some(parent) => {
                *self.spare_bytes_of(parent) += reservation;
                self.touched.parents.push(parent);
            }
            None => self.reserved_bytes = self.reserved_bytes.saturating_sub(reservation),
        }
    }

    /// Takes so many more bytes for each node of a started job.
    pub(super) fn reserve_more(&mut self, id: JobId, bytes_each: u64) {
        let job = &self.jobs[&id];
        let Some(start) = &job.start else { return };
        let spec = self.sized_spec_of(job);
        let (bytes, lender) =
            (bytes_each.saturating_mul(spec.nodes().into()), spec.parent.filter(|_| start.is_borrowed));
        *self.spare_bytes_of(id) += bytes - bytes_each;
        match lender {
            Some(parent) => *self.spare_bytes_of(parent) = self.spare_bytes_of(parent).saturating_sub(bytes),
            None => self.reserved_bytes = self.reserved_bytes.saturating_add(bytes),
        }
    }

    fn spare_bytes_of(&mut self, parent: JobId) -> &mut u64 {
        &mut self.job_mut(parent).start.as_mut().expect("an attempt outlasts its children").spare_bytes
    }
}

impl Start {
    /// One that holds nothing.
    pub(super) fn new(at: Timestamp, node: NodeId) -> Self {
        Self {
            order: Default::default(),
            at,
            node,
            share: Share::default(),
            claimed: Default::default(),
            other_nodes: Vec::new(),
            expected: Expectation::default(),
            is_borrowed: false,
            spare_bytes: 0,
            has_begun: false,
            ending: None,
            suspension: None,
            stay: 0,
            resumes: None,
            last_stay: 0,
            is_stored: false,
            held_signals: Vec::new(),
            protection: None,
            moving: None,
            suspended: Default::default(),
            report: None,
            resumed_at_ms: 0,
            suspensions: Vec::new(),
            ended_at: None,
            peaks_elsewhere: None,
        }
    }

    /// What the job holds of each of its nodes, unless it is suspended.
    pub fn shares(&self) -> impl Iterator<Item = (NodeName, Share)> {
        self.other_nodes.iter().map(|other| (other.name, other.share)).chain([(self.node.name, self.share)])
    }
}

impl Share {
    pub fn plus(self, other: Self) -> Self {
        Self {
            cpus: self.cpus.saturating_add(other.cpus),
            cache_bytes: self.cache_bytes.saturating_add(other.cache_bytes),
        }
    }

    pub fn minus(self, other: Self) -> Self {
        Self {
            cpus: self.cpus.saturating_sub(other.cpus),
            cache_bytes: self.cache_bytes.saturating_sub(other.cache_bytes),
        }
    }
}

impl Expectation {
    pub fn plus(self, other: Self) -> Self {
        self.with(other, u64::saturating_add)
    }

    pub fn minus(self, other: Self) -> Self {
        self.with(other, u64::saturating_sub)
    }

    pub(crate) fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            memory_bytes: combine(self.memory_bytes, other.memory_bytes),
            cache_bytes: combine(self.cache_bytes, other.cache_bytes),
            known_cache_bytes: combine(self.known_cache_bytes, other.known_cache_bytes),
            cache_variance: combine(self.cache_variance, other.cache_variance),
        }
    }
}
