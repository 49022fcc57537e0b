//! Gives queued jobs their virtual nodes.
//!
//! Jobs are taken in order. One that does not fit yet still claims what it will need, and later jobs get only what
//! is left. So small jobs fill gaps, but cannot keep a large one waiting for ever.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeId, NodeName};
use sk_protocol::job::JobSpec;
use sk_protocol::view::MemberState;

use super::draft::Draft;
use super::rooms::{Room, has_enough_nodes};
use super::waiting::{Obstacle, Shape, Waiting};
use super::{resuming, stuck};
use crate::state::queue::{Job, Priority, Queue};
use crate::state::stored::{OtherNode, Share};
use crate::state::{Command, Grant, RackState};

/// A pass ends after this many jobs have had to wait for room, which bounds the cost of a long queue. Those that name
/// their node are counted apart for each node, so that they cannot keep others from idle ones.
const CLAIMS_MAX: usize = 64;
/// A job that waits only to run better claims nothing until so many times the running jobs have overtaken it.
const OVERTAKING_ROUNDS: usize = 2;

#[derive(Default)]
pub(super) struct Scheduler {
    waiting: Waiting,
    /// The rack as it was when the parked jobs were last judged.
    offer: Offer,
    /// How many later jobs have started while a job waited only to run better. A new leader counts from 0.
    overtaken: BTreeMap<JobId, usize>,
}

/// What the obstacles of parked jobs depend on.
#[derive(Default, PartialEq)]
struct Offer {
    nodes: Vec<(NodeId, MemberState)>,
    reservable_bytes: u64,
    lingering: BTreeMap<NodeName, Incarnation>,
}

/// One walk along the queue, and what is still free at its present place.
struct Pass<'a> {
    state: &'a RackState,
    rooms: Vec<Room<'a>>,
    reservable_bytes: u64,
    free_memory: u64,
    free_dram: u64,
    is_idle: bool,
    /// What each parent has lent to the steps that this pass starts.
    lent: BTreeMap<Option<JobId>, u64>,
}

enum Verdict {
    Starts(Grant),
    /// It waits for cache or DRAM, and claims none yet.
    Deferred,
    Claims,
    Blocked(Obstacle),
}

impl Scheduler {
    pub fn new(queue: &Queue) -> Self {
        let mut scheduler = Self::default();
        scheduler.enter(queue, queue.runnable.iter().map(|&(_, id)| id));
        scheduler
    }

    pub fn schedule(&mut self, draft: &mut Draft) {
        wake_those_that_fit(draft);
        self.follow(draft);
        if draft.state().queue.runnable.is_empty() || draft.state().members.admission_hold().is_some() {
            return;
        }
        // Each round but the last starts or fails a job.
        loop {
            self.choose(draft.state()).into_iter().for_each(|grant| draft.decide(Command::Start(grant)));
            // A job's start may be what another waited for.
            if !self.follow(draft) {
                if !stuck::break_deadlock(draft) {
                    return;
                }
                self.follow(draft);
            }
        }
    }

    /// Brings the index up to date with the state. Returns whether any job has become runnable.
    pub fn follow(&mut self, draft: &mut Draft) -> bool {
        let (touched, mut has_new) = (draft.take_touched(), false);
        let queue = &draft.state().queue;
        for id in touched.runnable {
            if queue.is_runnable(id) {
                self.enter(queue, [id]);
                has_new = true;
            } else {
                self.waiting.remove(id);
                self.overtaken.remove(&id);
            }
        }
        for parent in touched.parents {
            self.enter(queue, self.waiting.parked_at(&Obstacle::Parent(parent)).collect::<Vec<_>>());
        }
        has_new
    }

    fn enter(&mut self, queue: &Queue, jobs: impl IntoIterator<Item = JobId>) {
        jobs.into_iter().for_each(|id| self.waiting.enter(id, queue.spec_of(&queue.jobs[&id])));
    }

    /// Returns jobs to their lanes if the rack has changed in a way that may have removed their obstacle.
    fn unpark(&mut self, pass: &Pass) {
        let RackState { members, queue, .. } = pass.state;
        let offer = Offer {
            nodes: pass.rooms.iter().map(|room| (room.node, room.member.state)).collect(),
            reservable_bytes: pass.reservable_bytes,
            lingering: members.lingering.clone(),
        };
        if offer == self.offer {
            return;
        }
        let may_be_gone = |&(obstacle, sample): &(&Obstacle, JobId)| match obstacle {
            Obstacle::Parent(_) => true,
            Obstacle::Fence => offer.lingering != self.offer.lingering,
            Obstacle::Node(name) => pass.takes_jobs(*name),
            Obstacle::Nodes(_) => offer.nodes != self.offer.nodes && pass.has_nodes_for(&queue.jobs[&sample]),
            Obstacle::Memory(bytes) => *bytes <= pass.reservable_bytes,
        };
        let gone = self.waiting.obstacles().filter(may_be_gone);
        let jobs: Vec<_> = gone.flat_map(|(obstacle, _)| self.waiting.parked_at(obstacle)).collect();
        self.enter(queue, jobs);
        self.offer = offer;
    }

    fn choose(&mut self, state: &RackState) -> Vec<Grant> {
        let mut pass = Pass::new(state);
        self.unpark(&pass);
        let overtakes_max = state.queue.running_jobs().max(4) * OVERTAKING_ROUNDS;
        let (mut grants, mut deferred, mut blocked) = (Vec::new(), Vec::new(), Vec::new());
        let (mut in_turn, mut claims) = (self.waiting.in_turn(), 0);
        while let Some((id, open)) = in_turn.next_job() {
            let is_child = open.lane.priority == Priority::Child;
            // Only steps, which come first, can do without free memory.
            if claims == CLAIMS_MAX || (pass.free_memory == 0 && !is_child) {
                break;
            }
            let overtaken = self.overtaken.get(&id).copied().unwrap_or(0);
            match pass.consider(id, overtaken < overtakes_max && deferred.len() < CLAIMS_MAX) {
                Verdict::Starts(grant) => grants.push(grant),
                Verdict::Deferred => deferred.push(id),
                Verdict::Blocked(obstacle) => blocked.push((id, obstacle)),
                Verdict::Claims => {
                    claims += usize::from(open.lane.node.is_none());
                    open.claims += 1;
                    let has_cpus = |room: &Room| {
                        room.is_up() && room.free.cpus > 0 && open.lane.includes(room.node.name)
                    };
                    open.is_closed =
                        open.claims == CLAIMS_MAX || !(is_child || pass.rooms.iter().any(has_cpus));
                }
            }
        }
        blocked.into_iter().for_each(|(id, obstacle)| self.waiting.park(id, obstacle));
        for id in deferred {
            *self.overtaken.entry(id).or_default() +=
                grants.iter().filter(|grant| grant.attempt.job > id).count();
        }
        grants
    }
}

/// Suspended jobs go before all that have yet to start.
fn wake_those_that_fit(draft: &mut Draft) {
    let RackState { members, queue, .. } = draft.state();
    if queue.resuming.is_empty() {
        return;
    }
    let mut rooms = queue.rooms(members);
    let fitting = queue.resuming.iter().copied().filter(|&id| resuming::claim_room(&mut rooms, queue, id));
    fitting.collect::<Vec<_>>().into_iter().for_each(|id| draft.decide(Command::Wake(id)));
}

impl<'a> Pass<'a> {
    fn new(state: &'a RackState) -> Self {
        let RackState { members, queue, .. } = state;
        let reservable_bytes = members.reservable_bytes();
        let mut rooms = queue.rooms(members);
        queue.resuming.iter().for_each(|&id| _ = resuming::claim_room(&mut rooms, queue, id));
        Self {
            state,
            rooms,
            reservable_bytes,
            free_memory: reservable_bytes.saturating_sub(queue.reserved_bytes),
            free_dram: queue.unexpected_dram(members),
            is_idle: queue.running_jobs() == 0,
            lent: BTreeMap::new(),
        }
    }

    fn takes_jobs(&self, name: NodeName) -> bool {
        self.rooms
            .binary_search_by_key(&name, |room| room.node.name)
            .is_ok_and(|place| self.rooms[place].is_up())
    }

    fn has_nodes_for(&self, job: &Job) -> bool {
        let queue = &self.state.queue;
        self.rooms.iter().any(|room| queue.suits(room, job))
            && has_enough_nodes(&self.rooms, queue.spec_of(job))
    }

    /// A job that needs nodes which are down claims nothing: no amount of waiting by others would help it.
    fn obstacle(&self, job: &Job) -> Option<Obstacle> {
        let RackState { members, queue, .. } = self.state;
        let spec = queue.spec_of(job);
        let lacks_memory = spec.reservation().0 > self.reservable_bytes.max(queue.borrowable_bytes(job));
        if queue.awaited_fence(job, members).is_some() {
            Some(Obstacle::Fence)
        } else if let Some(parent) = spec.parent {
            (lacks_memory || !self.has_nodes_for(job) || queue.has_frozen_parent(job))
                .then_some(Obstacle::Parent(parent))
        } else if let Some(name) = spec.resources.node.filter(|&name| !self.takes_jobs(name)) {
            Some(Obstacle::Node(name))
        } else if !self.has_nodes_for(job) {
            Some(Obstacle::Nodes(Shape::of(spec)))
        } else {
            lacks_memory.then(|| Obstacle::Memory(spec.reservation().0))
        }
    }

    /// Unless the job is deferred or blocked, what it needs is no longer free for later ones.
    fn consider(&mut self, id: JobId, may_defer: bool) -> Verdict {
        let queue = &self.state.queue;
        let job = &queue.jobs[&id];
        if let Some(obstacle) = self.obstacle(job) {
            return Verdict::Blocked(obstacle);
        }
        let (spec, expected) = (queue.spec_of(job), queue.expectation(job));
        let (resources, reservation, priority) = (&spec.resources, spec.reservation().0, Priority::of(spec));
        let suitable = self.rooms.iter().enumerate().filter(|(_, room)| queue.suits(room, job));
        let best = suitable.max_by_key(|(_, room)| {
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
        let (first, room) = best.expect("a job that no node suits has an obstacle");
        let others = self.other_rooms(first, spec);
        let lent = self.lent.entry(spec.parent).or_default();
        let is_borrowed = reservation <= queue.borrowable_bytes(job).saturating_sub(*lent);
        let memory = if is_borrowed { 0 } else { reservation };
        let has_room = room.fits(resources, priority)
            && memory <= self.free_memory
            && others.iter().all(|&other| self.rooms[other].has_cpus_for_steps(spec, priority));
        let has_dram = self.is_idle || priority == Priority::Child || expected.memory_bytes <= self.free_dram;
        let starts = has_room && has_dram && room.has_cache_for(resources, expected, priority);
        if has_room && !starts && may_defer {
            return Verdict::Deferred;
        }

        let mut share = Share::needed(resources, room.member);
        let parent = queue.parents_start(job).filter(|_| spec.is_step);
        if parent.is_some_and(|parent| parent.other_nodes.iter().any(|other| other.name == room.node.name)) {
            // A step uses the CPUs that its job holds there.
            share.cpus = 0;
        }
        let held = |&other: &usize| OtherNode {
            name: self.rooms[other].node.name,
            share: Share { cpus: self.rooms[other].cpus_for_steps(spec), cache_bytes: 0 },
        };
        let grant = Grant {
            attempt: AttemptId { job: id, attempt: job.attempt },
            node: room.node,
            share,
            other_nodes: others.iter().map(held).collect(),
            expected: room.share_of(expected),
            is_borrowed,
        };
        if starts {
            *lent += reservation - memory;
        }
        // One that waits only to run better leaves its CPUs to jobs that need little memory.
        if starts || !has_room {
            let held = grant.other_nodes.iter().map(|other| other.share);
            for (place, share) in others.into_iter().zip(held).chain([(first, share)]) {
                self.rooms[place].free = self.rooms[place].free.minus(share);
            }
            self.rooms[first].jobs += 1;
            self.free_memory = self.free_memory.saturating_sub(memory);
        }
        self.rooms[first].expected = self.rooms[first].expected.plus(grant.expected);
        (self.free_dram, self.is_idle) = (self.free_dram.saturating_sub(expected.memory_bytes), false);
        if starts { Verdict::Starts(grant) } else { Verdict::Claims }
    }

    /// The places in `rooms` of the other nodes for a job that asks for several: those with the most CPUs to spare.
    fn other_rooms(&self, first: usize, spec: &JobSpec) -> Vec<usize> {
        let wanted = spec.nodes() as usize - 1;
        if wanted == 0 {
            return Vec::new();
        }
        let suits = |&place: &usize| place != first && self.rooms[place].suits_steps(spec);
        let mut places: Vec<_> = (0..self.rooms.len()).filter(suits).collect();
        places.sort_by_key(|&place| {
            let room = &self.rooms[place];
            (room.free.cpus < room.cpus_for_steps(spec), Reverse(room.free.cpus), room.jobs)
        });
        places.truncate(wanted);
        places.sort_unstable();
        places
    }
}
