//! What the compute nodes have to offer, and which of them suit a job.

use sk_protocol::ids::{JobId, NodeId, NodeName, Role};
use sk_protocol::job::{JobSpec, Resources, Timestamp};
use sk_protocol::manager::Shortage;
use sk_protocol::view::{Member, MemberState};

use super::capacity::{are_enough, suits, suits_steps};
use crate::state::Members;
use crate::state::queue::{Job, Priority, Queue};
use crate::state::stored::{Expectation, Share, Start};

/// Of memory nodes' capacity, about this much holds first copies. Compression is left as a margin.
const FIRST_COPIES_PERCENT: u64 = 75;

/// A serving compute node, during one pass.
pub(super) struct Room<'a> {
    pub node: NodeId,
    pub member: &'a Member,
    /// What no job holds or has claimed.
    pub free: Share,
    /// What resumed jobs have taken of idle urgent jobs' CPUs.
    pub borrowed_cpus: u32,
    pub kept: Kept,
    pub jobs: usize,
    pub expected: Expectation,
    pub shortage: Shortage,
    /// What jobs have locked beyond their shares.
    pub locked_bytes: u64,
    /// The cache that jobs are known to need, without what those use that never wait for cache.
    pub held_by_patient_bytes: u64,
    /// A job waits for this node's cache.
    pub is_awaited: bool,
}

/// What the jobs that have had to wait in this pass claim of one node.
#[derive(Default)]
pub(super) struct Kept {
    /// What running jobs have yet to free for them.
    pub owed: Share,
    /// What is kept for an urgent job that no suspension can make room for. Suspended jobs may resume in it, since the jobs
    /// that cannot make way may be waiting for them.
    pub lent_to_suspended: Share,
    idle_cpus: u32,
    /// The idle CPUs may be lent until then. It is zero if nobody knows when they will be needed.
    needed_at: Option<Timestamp>,
}

impl Room<'_> {
    pub fn keep(&mut self, share: Share, needed_at: Option<Timestamp>) {
        let (kept, needed_at) = (&mut self.kept, needed_at.unwrap_or_default());
        if self.free.cpus > 0 {
            kept.idle_cpus += share.cpus.min(self.free.cpus);
            kept.needed_at = Some(kept.needed_at.map_or(needed_at, |earlier| earlier.min(needed_at)));
        }
        (kept.owed, self.free) = (kept.owed.plus(share.minus(self.free)), self.free.minus(share));
    }

    pub fn take(&mut self, share: Share) {
        self.kept.idle_cpus = self.kept.idle_cpus.saturating_sub(share.minus(self.free).cpus);
        self.free = self.free.minus(share);
    }

    /// What a job may take that must have ended by then.
    pub fn free_until(&self, end: Option<Timestamp>) -> Share {
        let is_in_time = end.is_some() && end <= self.kept.needed_at;
        self.free.plus(Share { cpus: if is_in_time { self.kept.idle_cpus } else { 0 }, cache_bytes: 0 })
    }

    pub fn is_up(&self) -> bool {
        self.member.state == MemberState::Up
    }

    /// Whether the job would get its `--cache` here, or else leave this node's jobs enough cache not to thrash.
    ///
    /// One that is small for its CPUs always does, so that no CPU need idle. All such together take at most a quarter of the
    /// cache, and any job may start beside that much, so they cannot keep a large one waiting for ever.
    pub fn has_cache_for(&self, queue: &Queue, job: &Job, resources: &Resources) -> bool {
        let need = self.share_of(queue.expectation(job));
        if resources.cache.is_some() {
            return queue.may_be_awaited(job) || self.has_unlocked_cache_for(resources);
        }
        !queue.may_wait_for_cache(job)
            || self.is_small(resources, need)
            || self.held_by_patient_bytes <= self.member.capacity_bytes / 4
            || (self.is_calm() && (need.is_guess() || self.would_hold(need)))
    }

    pub fn has_unlocked_cache_for(&self, resources: &Resources) -> bool {
        let unlocked_bytes = self.free.cache_bytes.saturating_sub(self.locked_bytes);
        self.locked_bytes == 0 || resources.cache.is_none_or(|cache| cache.0 <= unlocked_bytes)
    }

    pub fn is_small(&self, resources: &Resources, need: Expectation) -> bool {
        let a_cpu = self.member.capacity_bytes / 4 / u64::from(self.member.cpus.max(1));
        let bytes = if need.is_guess() { need.cache_bytes } else { need.known_cache_bytes };
        bytes <= a_cpu.saturating_mul(resources.cpus.into())
    }

    /// Whether no job lacks cache here, running or waiting.
    pub fn is_calm(&self) -> bool {
        self.shortage == Shortage::None && !self.is_awaited
    }

    pub fn would_hold(&self, need: Expectation) -> bool {
        self.expected.plus(need).likely_cache_bytes() <= self.member.capacity_bytes
    }

    /// For a job that starts here, or waits to.
    pub fn expect(&mut self, need: Expectation) {
        self.expected = self.expected.plus(need);
        self.held_by_patient_bytes = self.held_by_patient_bytes.saturating_add(need.known_cache_bytes);
    }

    /// How much of the cache that they are expected to need this node's jobs would lack, with this one.
    pub fn shortfall(&self, expected: Expectation) -> u64 {
        self.expected
            .cache_bytes
            .saturating_add(expected.cache_bytes)
            .saturating_sub(self.member.capacity_bytes)
    }

    pub fn share_of(&self, expected: Expectation) -> Expectation {
        expected.on_node(self.member.capacity_bytes)
    }

    /// A child may overfill a node's CPUs, since its parent's are likely to be idle.
    pub fn fits(&self, resources: &Resources, priority: Priority) -> bool {
        let need = Share::needed(resources, self.member);
        self.free.covers(if priority == Priority::Child { Share { cpus: 0, ..need } } else { need })
    }

    /// Whether it could be one of the nodes of a job that asks for several, were it empty.
    pub fn suits_steps(&self, spec: &JobSpec) -> bool {
        self.is_up() && suits_steps(spec, self.node.name, self.member)
    }

    /// What a job holds here if this is one of its other nodes.
    pub fn share_for_steps(&self, spec: &JobSpec) -> Share {
        let Resources { cpus, cache, is_exclusive, .. } = spec.resources;
        let step =
            Resources { cpus: cpus.min(self.member.cpus), cache, is_exclusive, ..Resources::default() };
        Share::needed(&step, self.member)
    }

    pub fn has_room_for_steps(&self, spec: &JobSpec, priority: Priority) -> bool {
        self.suits_steps(spec)
            && (priority == Priority::Child || self.free.covers(self.share_for_steps(spec)))
    }
}

/// Whether enough nodes are up for a job that asks for several.
pub(super) fn has_enough_nodes(rooms: &[Room], spec: &JobSpec) -> bool {
    spec.nodes() == 1
        || are_enough(spec, rooms.iter().filter(|room| room.suits_steps(spec)).map(|room| room.node.name))
}

impl Members {
    fn dram_bytes(&self) -> u64 {
        let capacity = |role| self.usable(role).map(|(_, node)| node.capacity_bytes).sum::<u64>();
        capacity(Role::Memory) / 100 * FIRST_COPIES_PERCENT + capacity(Role::Compute)
    }

    /// The DRAM that the jobs in these rooms neither use nor are expected to.
    pub(super) fn unexpected_dram(&self, rooms: &[Room]) -> u64 {
        let taken = |room: &Room| room.member.capacity_bytes - room.free.cache_bytes;
        let set_aside = rooms.iter().map(|room| taken(room).saturating_add(room.expected.memory_bytes));
        set_aside.fold(self.dram_bytes(), u64::saturating_sub)
    }

    /// The sum of `--mem` that fills the rack, if jobs use half of what they reserve.
    pub(super) fn memory_to_share(&self) -> u64 {
        self.reservable_bytes().min(self.dram_bytes().saturating_mul(2))
    }
}

impl Queue {
    pub(super) fn rooms<'a>(&self, members: &'a Members) -> Vec<Room<'a>> {
        let room = |(node, member): (NodeId, &'a Member)| {
            let load = self.loads.get(&node.name).map(|load| (load.taken, load.jobs.len(), load.expected));
            let (taken, jobs, expected) = load.unwrap_or_default();
            let holders = self.holders_of_cpus(node.name).take_while(|_| taken.cpus > member.cpus);
            Room {
                borrowed_cpus: holders.map(|(_, cpus)| cpus).sum::<u32>().saturating_sub(member.cpus),
                node,
                member,
                free: Share::whole(member).minus(taken),
                kept: Kept::default(),
                jobs,
                expected,
                shortage: Shortage::None,
                locked_bytes: 0,
                held_by_patient_bytes: expected.known_cache_bytes,
                is_awaited: false,
            }
        };
        members.serving(Role::Compute).map(room).collect()
    }

    /// The jobs that hold CPUs of the node, with how many. Children are left out, since they may overfill a node anyway.
    pub(super) fn holders_of_cpus(&self, node: NodeName) -> impl Iterator<Item = (JobId, u32)> {
        let held = |&id: &JobId| {
            let job = Some(&self.jobs[&id]).filter(|job| self.spec_of(job).parent.is_none())?;
            job.start.as_ref().filter(|start| !start.is_suspended()).map(|start| (id, start.share.cpus))
        };
        self.loads.get(&node).into_iter().flat_map(|load| &load.jobs).filter_map(held)
    }

    /// A draining node still takes the children of the jobs that it waits for, which might never finish otherwise.
    pub(super) fn suits(&self, room: &Room, spec: &JobSpec) -> bool {
        let is_awaited =
            |parent: &Start| parent.node == room.node || parent.claimed.contains(&room.node.name);
        (room.is_up()
            || spec.parent.and_then(|parent| self.jobs[&parent].start.as_deref()).is_some_and(is_awaited))
            && suits(&spec.resources, room.node.name, room.member)
    }

    pub(super) fn expectation(&self, job: &Job) -> Expectation {
        let submission = &self.submissions[&job.submission];
        Expectation::of(&submission.spec, submission.kind.and_then(|kind| self.experience.of(kind)))
    }

    /// Only a batch job that no other job has submitted does.
    pub(super) fn may_wait_for_cache(&self, job: &Job) -> bool {
        self.submissions[&job.submission].kind.is_some()
    }

    /// Whether a running job may be waiting for this one, and so would never free what that lacks.
    fn may_be_awaited(&self, job: &Job) -> bool {
        let spec = self.spec_of(job);
        spec.parent.is_some() || (spec.batch.is_some() && !self.may_wait_for_cache(job))
    }

    /// Whether the job is held to the rack's DRAM. Any other is known, and is held to its node's cache.
    pub(super) fn is_bet_on_dram(&self, job: &Job) -> bool {
        self.expectation(job).is_guess() || self.spec_of(job).resources.cache.is_some()
    }

    /// A fenced node that may still run what must end before this job starts: its last attempt, a job that it depends
    /// on, or a task that counts against its array's limit. After an override that may be any node of the earlier era.
    pub(super) fn awaited_fence(&self, job: &Job, members: &Members) -> Option<NodeName> {
        let submission = &self.submissions[&job.submission];
        let siblings = submission.running_max().map(|_| &submission.lost_on);
        let mut all = [&job.lost_on, &submission.awaited_lost_on].into_iter().chain(siblings);
        all.find_map(|lost_on| lost_on.lingering(members)).or_else(|| {
            let mut nodes = members.lingering.iter().take_while(|_| self.is_from_an_earlier_era(job));
            nodes
                .find(|(_, incarnation)| **incarnation < members.view.first_incarnation)
                .map(|(&name, _)| name)
        })
    }
}
