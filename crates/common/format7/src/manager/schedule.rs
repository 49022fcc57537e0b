//! Gives queued jobs their virtual nodes.
//!
//! Jobs are taken in order. One that does not fit yet still claims what it will need, and later jobs get only what
//! is left. So small jobs fill gaps, but cannot keep a large one waiting for ever.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::protocol::ids::Timestamp;
use crate::protocol::ids::{JobId, NodeId, NodeName, Role};
use crate::protocol::job::{Exit, JobState, Outcome, Resources};
use crate::protocol::view::{Member, MemberState};

use super::Members;
use super::capacity::{Share, reservable_bytes, suits};
use super::expectation::Expectation;
use super::queue::{Job, Priority, Queue, Start};

/// A pass gives up after this many jobs have had to wait for room, which bounds the cost of a long queue.
const CLAIMS_MAX: usize = 64;
/// A job that waits only to run better claims nothing until so many times the running jobs have overtaken it.
const OVERTAKING_ROUNDS: usize = 2;
/// Of memory nodes' capacity, about this much holds first copies. Compression is left as a margin.
const FIRST_COPIES_PERCENT: u64 = 75;

/// A serving compute node, during one pass.
pub(super) struct Room<'a> {
    pub node: NodeId,
    pub member: &'a Member,
    pub free: Share,
    jobs: usize,
    expected: Expectation,
}

impl Room<'_> {
    fn is_up(&self) -> bool {
        self.member.state == MemberState::Up
    }

    /// Whether the job would leave this node's jobs enough cache not to thrash.
    ///
    /// One that is small for its CPUs always does, so that no CPU need idle. All such together take at most a quarter of the
    /// cache, and any job may start beside that much, so they cannot keep a large one waiting for ever.
    pub fn has_cache_for(&self, resources: &Resources, expected: Expectation, priority: Priority) -> bool {
        let (cache, need) = (self.member.capacity_bytes, self.share_of(expected));
        let small = cache / 4 / u64::from(self.member.cpus.max(1)) * u64::from(resources.cpus);
        priority == Priority::Child
            || resources.cache.is_some()
            || need.known_cache_bytes <= small
            || self.expected.known_cache_bytes <= cache / 4
            || self.expected.plus(need).likely_cache_bytes() <= cache
    }

    /// How much of the cache that they are expected to need this node's jobs would lack, with this one.
    fn shortfall(&self, expected: Expectation) -> u64 {
        self.expected
            .cache_bytes
            .saturating_add(expected.cache_bytes)
            .saturating_sub(self.member.capacity_bytes)
    }

    fn share_of(&self, expected: Expectation) -> Expectation {
        expected.on_node(self.member.capacity_bytes)
    }

    /// A child may overfill a node's CPUs, since its parent's are likely to be idle.
    pub fn fits(&self, resources: &Resources, priority: Priority) -> bool {
        let need = Share::needed(resources, self.member);
        self.free.covers(if priority == Priority::Child { Share { cpus: 0, ..need } } else { need })
    }
}

struct Chosen {
    id: JobId,
    node: NodeId,
    share: Share,
    expected: Expectation,
    is_borrowed: bool,
}

/// The outcome of one pass.
struct Choice {
    chosen: Vec<Chosen>,
    /// Jobs that wait for cache or DRAM, and claim none yet.
    deferred: Vec<JobId>,
}

impl Queue {
    fn running_jobs(&self) -> usize {
        self.loads.values().map(|load| load.jobs.len()).sum()
    }

    pub(super) fn rooms<'a>(&self, members: &'a Members) -> Vec<Room<'a>> {
        let room = |(node, member): (NodeId, &'a Member)| {
            let load = self.loads.get(&node.name).map(|load| (load.taken, load.jobs.len(), load.expected));
            let (taken, jobs, expected) = load.unwrap_or_default();
            Room { node, member, free: Share::whole(member).minus(taken), jobs, expected }
        };
        members.serving(Role::Compute).map(room).collect()
    }

    /// A draining node still takes the children of the jobs that it waits for, which might never finish otherwise.
    pub(super) fn suits(&self, room: &Room, job: &Job) -> bool {
        let is_awaited =
            |parent: &Start| parent.node == room.node || parent.claimed.contains(&room.node.name);
        (room.is_up() || self.parents_start(job).is_some_and(is_awaited))
            && suits(&self.spec_of(job).resources, room.node.name, room.member)
    }

    fn parents_start(&self, job: &Job) -> Option<&Start> {
        self.jobs[&self.spec_of(job).parent?].start.as_ref()
    }

    /// What the job may take of its parent's reservation.
    pub(super) fn borrowable_bytes(&self, job: &Job) -> u64 {
        self.parents_start(job).filter(|_| self.spec_of(job).is_step).map_or(0, |start| start.spare_bytes)
    }

    /// Whether enough nodes are up for the steps of a job that asks for several.
    pub(super) fn has_its_other_nodes(&self, rooms: &[Room], job: &Job) -> bool {
        let spec = self.spec_of(job);
        let usable =
            rooms.iter().filter(|room| room.is_up() && !spec.resources.excluded.contains(&room.node.name));
        spec.nodes() == 1 || usable.count() >= spec.nodes() as usize
    }

    pub(super) fn expectation(&self, job: &Job) -> Expectation {
        let submission = &self.submissions[&job.submission];
        self.experience.expect(submission.kind, &submission.spec)
    }

    /// The DRAM that running jobs are not expected to use.
    pub(super) fn unexpected_dram(&self, members: &Members) -> u64 {
        let capacity = |role| members.usable(role).map(|(_, node)| node.capacity_bytes).sum::<u64>();
        let loads = || self.loads.values();
        let set_aside: u64 = loads().map(|load| load.taken.cache_bytes + load.expected.memory_bytes).sum();
        let dram = capacity(Role::Memory) / 100 * FIRST_COPIES_PERCENT + capacity(Role::Compute);
        dram.saturating_sub(set_aside)
    }

    pub(super) fn schedule(&mut self, now: Timestamp, members: &Members) {
        if self.runnable.is_empty() || members.admission_hold().is_some() {
            return;
        }
        // Each round but the last starts or fails a job.
        while self.start_what_fits(now, members) || self.break_deadlock(now, members) {}
    }

    /// Returns whether a job's start was what another waited for.
    fn start_what_fits(&mut self, now: Timestamp, members: &Members) -> bool {
        let Choice { chosen, deferred } = self.choose(members);
        for id in deferred {
            let later = chosen.iter().filter(|other| other.id > id).count();
            self.job_mut(id).overtaken += later as u32;
        }
        chosen.iter().for_each(|chosen| self.start(chosen, now));
        let runnable = self.runnable.len();
        let hopeless = chosen.iter().flat_map(|chosen| self.tell_dependents(chosen.id)).collect();
        let has_released = self.runnable.len() > runnable;
        self.finish_all(now, hopeless);
        has_released
    }

    fn choose(&self, members: &Members) -> Choice {
        let mut rooms = self.rooms(members);
        let reservable = members.reservable_bytes();
        let mut free_memory = reservable.saturating_sub(self.reserved_bytes);
        let (mut free_dram, mut is_idle) = (self.unexpected_dram(members), self.running_jobs() == 0);
        let (mut chosen, mut claims) = (Vec::new(), 0);
        let (mut hopeless, mut deferred) = (None, Vec::new());
        let mut lent = BTreeMap::<Option<JobId>, u64>::new();
        let overtakes_max = self.running_jobs().max(4) * OVERTAKING_ROUNDS;
        for &(priority, id) in &self.runnable {
            let job = &self.jobs[&id];
            // Only steps, which come first, can do without free memory.
            if claims == CLAIMS_MAX || (free_memory == 0 && priority != Priority::Child) {
                break;
            }
            if hopeless == Some(job.submission) || self.awaited_fence(job, members).is_some() {
                continue;
            }
            let spec = self.spec_of(job);
            let (resources, reservation) = (&spec.resources, spec.reservation().0);
            let lent = lent.entry(spec.parent).or_default();
            let is_borrowed = reservation <= self.borrowable_bytes(job).saturating_sub(*lent);
            let memory = if is_borrowed { 0 } else { reservation };
            let (expected, has_its_other_nodes) =
                (self.expectation(job), self.has_its_other_nodes(&rooms, job));
            let suitable = rooms.iter_mut().filter(|room| self.suits(room, job));
            let best = suitable.max_by_key(|room| {
                (
                    !job.out_of_reach.contains(&room.node.name),
                    room.fits(resources, priority),
                    room.is_up(),
                    room.fits(resources, priority).then(|| {
                        (room.has_cache_for(resources, expected, priority), Reverse(room.shortfall(expected)))
                    }),
                    room.free.cpus,
                    Reverse(room.jobs),
                    Reverse(room.node),
                )
            });
            // A job that needs nodes which are down claims nothing: no amount of waiting by others would help it.
            let Some(room) = best.filter(|_| memory <= reservable && has_its_other_nodes) else {
                hopeless = Some(job.submission);
                continue;
            };
            let share = Share::needed(resources, room.member);
            let has_room = room.fits(resources, priority) && memory <= free_memory;
            let has_dram = is_idle || priority == Priority::Child || expected.memory_bytes <= free_dram;
            let starts = has_room && has_dram && room.has_cache_for(resources, expected, priority);
            if has_room && !starts && (job.overtaken as usize) < overtakes_max && deferred.len() < CLAIMS_MAX
            {
                deferred.push(id);
                continue;
            }
            if starts {
                chosen.push(Chosen {
                    id,
                    node: room.node,
                    share,
                    expected: room.share_of(expected),
                    is_borrowed,
                });
                *lent += reservation - memory;
            } else {
                claims += 1;
            }
            // One that waits only to run better leaves its CPUs to jobs that need little memory.
            if starts || !has_room {
                room.free = room.free.minus(share);
                room.jobs += 1;
                free_memory = free_memory.saturating_sub(memory);
            }
            room.expected = room.expected.plus(room.share_of(expected));
            (free_dram, is_idle) = (free_dram.saturating_sub(expected.memory_bytes), false);
        }
        Choice { chosen, deferred }
    }

    fn start(&mut self, &Chosen { id, node, share, expected, is_borrowed }: &Chosen, at: Timestamp) {
        let spec = self.spec_of(&self.jobs[&id]).clone();
        match spec.parent.filter(|_| is_borrowed) {
            Some(parent) => *self.spare_bytes_of(parent) -= spec.reservation().0,
            None => self.reserved_bytes += spec.reservation().0,
        }
        self.runnable.remove(&(Priority::Child, id));
        self.runnable.remove(&(Priority::Ordinary, id));
        let load = self.loads.entry(node.name).or_default();
        load.jobs.insert(id);
        load.taken = load.taken.plus(share);
        load.expected = load.expected.plus(expected);
        self.last_order.0 += 1;
        let (order, spare_bytes) = (self.last_order, spec.reservation().0 - spec.resources.memory.0);
        let start = Start {
            order,
            at,
            node,
            share,
            expected,
            is_borrowed,
            spare_bytes,
            claimed: Default::default(),
            has_begun: false,
            ending: None,
        };
        let job = self.job_mut(id);
        (job.state, job.start) = (JobState::Running, Some(start));
        job.lost_on = Default::default();
    }

    /// If every running job is waiting for a child and no missing node could make room, fails the oldest queued children
    /// until one fits or a parent is free to go on. Returns whether it failed any.
    fn break_deadlock(&mut self, now: Timestamp, members: &Members) -> bool {
        let mut running = self.loads.values().flat_map(|load| &load.jobs).map(|id| &self.jobs[id]);
        let mut nodes = members.of_role(Role::Compute).chain(members.of_role(Role::Memory));
        let is_returning = |(node, member): (NodeId, &Member)| {
            member.state == MemberState::Suspected
                || (member.state == MemberState::Up && !members.is_ready(node.name))
        };
        if !running.all(|job| self.waits_for_a_child(job)) || nodes.any(is_returning) {
            return false;
        }
        let (rooms, mut has_failed_any) = (self.rooms(members), false);
        let spaces =
            members.expected(Role::Memory).map(|(node, member)| members.room(node, member).space_bytes);
        let free_memory = reservable_bytes(spaces).saturating_sub(self.reserved_bytes);
        let is_down = |(_, member): &(NodeId, &Member)| member.state == MemberState::Fenced;
        for id in self.queued_children() {
            let job = &self.jobs[&id];
            if job.state != JobState::Pending {
                continue;
            }
            let spec = self.spec_of(job).clone();
            let mut suitable = rooms.iter().filter(|room| self.suits(room, job)).peekable();
            let has_memory = spec.reservation().0 <= free_memory.max(self.borrowable_bytes(job));
            let mut down = members.expected(Role::Compute).filter(is_down);
            let has_cache = suitable.clone().any(|room| room.fits(&spec.resources, Priority::Child))
                || down.any(|(node, member)| suits(&spec.resources, node.name, member));
            if suitable.peek().is_none() || (has_memory && has_cache) {
                break;
            }
            let reason = "it cannot fit beside the jobs that are waiting for it; lower --mem or --cache, here or for its parent";
            self.finish(
                now,
                id,
                Outcome { exit: Exit::Code(125), ..Outcome::killed(JobState::Failed, reason) },
            );
            has_failed_any = true;
            if spec.parent.is_some_and(|parent| !self.waits_for_a_child(&self.jobs[&parent])) {
                break;
            }
        }
        has_failed_any
    }

    fn waits_for_a_child(&self, job: &Job) -> bool {
        job.state == JobState::Running && !job.children.is_empty()
    }

    /// A fenced node that may still run what must end before this job starts: its last attempt, a job that it depends
    /// on, or a task that counts against its array's limit. After an override that may be any node of the earlier era.
    pub(super) fn awaited_fence(&self, job: &Job, members: &Members) -> Option<NodeName> {
        let submission = &self.submissions[&job.submission];
        let array = submission.spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
        let siblings = array.and_then(|array| array.running_max).map(|_| &submission.lost_on);
        let mut all = [&job.lost_on, &submission.awaited_lost_on].into_iter().chain(siblings);
        all.find_map(|lost_on| lost_on.lingering(members)).or_else(|| {
            let mut nodes = members.lingering.iter().take_while(|_| self.is_from_an_earlier_era(job));
            nodes
                .find(|(_, incarnation)| **incarnation < members.view.first_incarnation)
                .map(|(&name, _)| name)
        })
    }
}
