//! Gives queued jobs their virtual nodes.
//!
//! Jobs are taken in order. One that does not fit yet still claims what it will need, and later jobs get only what
//! is left. So small jobs fill gaps, but cannot keep a large one waiting for ever.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use sk_protocol::ids::{JobId, NodeId, Role};
use sk_protocol::job::{Exit, JobState, Outcome, Resources, Timestamp};
use sk_protocol::view::{Member, MemberState};

use super::Members;
use super::capacity::{Share, suits};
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
    /// A draining node still takes children, or their parents might never finish.
    pub fn suits(&self, resources: &Resources, priority: Priority) -> bool {
        (self.is_up() || priority == Priority::Child) && suits(resources, self.node.name, self.member)
    }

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

/// The outcome of one pass.
struct Choice {
    chosen: Vec<(JobId, NodeId, Share, Expectation)>,
    /// Jobs that wait for cache or DRAM, and claim none yet.
    deferred: Vec<JobId>,
}

impl Queue {
    pub(super) fn rooms<'a>(&self, members: &'a Members) -> Vec<Room<'a>> {
        let room = |(node, member): (NodeId, &'a Member)| {
            let load = self.loads.get(&node.name).map(|load| (load.taken, load.jobs.len(), load.expected));
            let (taken, jobs, expected) = load.unwrap_or_default();
            Room { node, member, free: Share::whole(member).minus(taken), jobs, expected }
        };
        members.serving(Role::Compute).map(room).collect()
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
        // A job's start may be what another waits for.
        loop {
            let Choice { chosen, deferred } = self.choose(members);
            for id in deferred {
                let later = chosen.iter().filter(|(other, ..)| *other > id).count();
                self.jobs.get_mut(&id).expect("it is runnable").overtaken += later as u32;
            }
            chosen.iter().for_each(|&(id, node, share, expected)| self.start(id, node, share, expected, now));
            let runnable = self.runnable.len();
            let hopeless = chosen.iter().flat_map(|&(id, ..)| self.tell_dependents(id)).collect();
            let has_released = self.runnable.len() > runnable;
            self.finish_all(now, hopeless);
            if !has_released {
                break;
            }
        }
        if let Some(child) = self.deadlocked_child(members) {
            let reason = "it cannot fit beside the jobs that are waiting for it; lower --mem or --cache, here or for its parent";
            self.finish(
                now,
                child,
                Outcome { exit: Exit::Code(125), ..Outcome::killed(JobState::Failed, reason) },
            );
            self.schedule(now, members);
        }
    }

    fn choose(&self, members: &Members) -> Choice {
        let mut rooms = self.rooms(members);
        let reservable = members.reservable_bytes();
        let mut free_memory = reservable.saturating_sub(self.reserved_bytes);
        let (mut free_dram, mut is_idle) = (self.unexpected_dram(members), self.running_jobs() == 0);
        let (mut chosen, mut claims) = (Vec::new(), 0);
        let (mut hopeless, mut deferred) = (None, Vec::new());
        let overtakes_max = self.running_jobs().max(4) * OVERTAKING_ROUNDS;
        for &(priority, id) in &self.runnable {
            let job = &self.jobs[&id];
            if hopeless == Some(job.submission) {
                continue;
            }
            let resources = &self.spec_of(job).resources;
            let expected = self.expectation(job);
            let suitable = rooms.iter_mut().filter(|room| room.suits(resources, priority));
            let best = suitable.max_by_key(|room| {
                (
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
            let Some(room) = best.filter(|_| resources.memory.0 <= reservable) else {
                hopeless = Some(job.submission);
                continue;
            };
            let share = Share::needed(resources, room.member);
            let has_room = room.fits(resources, priority) && resources.memory.0 <= free_memory;
            let has_dram = is_idle || priority == Priority::Child || expected.memory_bytes <= free_dram;
            let starts = has_room && has_dram && room.has_cache_for(resources, expected, priority);
            if has_room && !starts && (job.overtaken as usize) < overtakes_max && deferred.len() < CLAIMS_MAX
            {
                deferred.push(id);
                continue;
            }
            if starts {
                chosen.push((id, room.node, share, room.share_of(expected)));
            } else {
                claims += 1;
            }
            // One that waits only to run better leaves its CPUs to jobs that need little memory.
            if starts || !has_room {
                room.free = room.free.minus(share);
                room.jobs += 1;
                free_memory = free_memory.saturating_sub(resources.memory.0);
            }
            room.expected = room.expected.plus(room.share_of(expected));
            (free_dram, is_idle) = (free_dram.saturating_sub(expected.memory_bytes), false);
            if free_memory == 0 || claims == CLAIMS_MAX {
                break;
            }
        }
        Choice { chosen, deferred }
    }

    fn start(&mut self, id: JobId, node: NodeId, share: Share, expected: Expectation, at: Timestamp) {
        self.reserved_bytes += self.spec_of(&self.jobs[&id]).resources.memory.0;
        self.runnable.remove(&(Priority::Child, id));
        self.runnable.remove(&(Priority::Ordinary, id));
        let load = self.loads.entry(node.name).or_default();
        load.jobs.insert(id);
        load.taken = load.taken.plus(share);
        load.expected = load.expected.plus(expected);
        self.last_order.0 += 1;
        let job = self.jobs.get_mut(&id).expect("it was runnable");
        (job.state, job.start) =
            (JobState::Running, Some(Start { order: self.last_order, at, node, share, expected }));
        self.touched.jobs.push(id);
        self.touched.nodes.push(node.name);
    }

    /// The oldest queued child, if every running job is waiting for a child and no missing node could make room.
    fn deadlocked_child(&self, members: &Members) -> Option<JobId> {
        let queued =
            self.runnable.iter().take_while(|(priority, _)| *priority == Priority::Child).map(|&(_, id)| id);
        let oldest = queued.clone().next()?;
        let running = || self.loads.values().flat_map(|load| &load.jobs).copied();
        let parents: BTreeSet<_> =
            queued.chain(running()).filter_map(|id| self.spec_of(&self.jobs[&id]).parent).collect();
        let stuck = running().all(|id| parents.contains(&id) && self.jobs[&id].state == JobState::Running);
        let mut nodes = members.of_role(Role::Compute).chain(members.of_role(Role::Memory));
        let is_returning = |(node, member): (NodeId, &Member)| {
            member.state == MemberState::Suspected
                || (member.state == MemberState::Up && !members.is_ready(node.name))
        };
        let resources = &self.spec_of(&self.jobs[&oldest]).resources;
        let has_a_node = self.rooms(members).iter().any(|room| room.suits(resources, Priority::Child));
        (stuck && has_a_node && !nodes.any(is_returning)).then_some(oldest)
    }
}
