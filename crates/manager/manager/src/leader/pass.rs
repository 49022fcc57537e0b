//! One walk along the queue: what is still free at its present place, and whether the next job fits into that.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use sk_protocol::ids::{AttemptId, JobId, NodeName};
use sk_protocol::job::{JobSpec, Layout, Timestamp};
use sk_protocol::manager::Shortage;

use super::backfill::{Deadlines, deadline};
use super::capacity::are_enough;
use super::gauges::Gauges;
use super::ledger::Holding;
use super::preemption::{Refusals, Victims};
use super::rooms::{Room, has_enough_nodes};
use super::waiting::{Class, Obstacle, Shape};
use crate::state::queue::{Job, Priority};
use crate::state::stored::{OtherNode, Share};
use crate::state::{Grant, RackState};

/// So many of the first waiting jobs claim the node that must be free first. The rest claim the one with the most free
/// CPUs, which would otherwise all go to the smallest jobs, whatever their users' shares.
const CLAIMS_BY_DEADLINE: usize = 4;

pub(super) struct Pass<'a> {
    pub state: &'a RackState,
    pub rooms: Vec<Room<'a>>,
    pub reservable_bytes: u64,
    pub free_memory: u64,
    now: Timestamp,
    deadlines: &'a Deadlines,
    refusals: &'a Refusals,
    /// Only an urgent job that does not fit needs these.
    victims: OnceCell<Victims>,
    free_dram: u64,
    /// A job waits for DRAM, so later ones may not take it, whatever is known of them.
    is_dram_awaited: bool,
    is_idle: bool,
    claims: usize,
    /// What each parent has lent to the steps that this pass starts.
    lent: BTreeMap<Option<JobId>, u64>,
    lent_caches: Vec<(Option<JobId>, NodeName)>,
}

pub(super) enum Verdict {
    Starts(Grant),
    /// It waits for cache or DRAM, and claims none yet.
    Deferred,
    /// It waits for room, which these jobs are to make. `gathers` says that it has claimed something that was free.
    Waits {
        victims: Vec<JobId>,
        gathers: bool,
    },
}

/// A job that has no obstacle.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub id: JobId,
    /// Its user's limits have room for what this asks.
    pub spec: &'a JobSpec,
    pub class: Class,
    /// Whether they have room for it at a larger size.
    pub may_hold: &'a dyn Fn(Holding) -> bool,
}

/// What a job may do if it cannot start.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    pub may_defer: bool,
    pub may_claim: bool,
}

impl<'a> Pass<'a> {
    pub fn new(
        state: &'a RackState,
        gauges: &Gauges,
        deadlines: &'a Deadlines,
        refusals: &'a Refusals,
        now: Timestamp,
    ) -> Self {
        let RackState { members, queue, .. } = state;
        let (reservable_bytes, rooms) = (members.reservable_bytes(), gauges.rooms(queue, members));
        Self {
            state,
            free_dram: members.unexpected_dram(&rooms),
            is_dram_awaited: false,
            rooms,
            reservable_bytes,
            free_memory: reservable_bytes.saturating_sub(queue.reserved_bytes),
            now,
            deadlines,
            refusals,
            victims: OnceCell::new(),
            is_idle: queue.started_jobs() == 0,
            claims: 0,
            lent: BTreeMap::new(),
            lent_caches: Vec::new(),
        }
    }

    pub fn takes_jobs(&self, name: NodeName) -> bool {
        self.rooms
            .binary_search_by_key(&name, |room| room.node.name)
            .is_ok_and(|place| self.rooms[place].is_up())
    }

    pub fn has_nodes_for(&self, job: &Job) -> bool {
        let (queue, spec) = (&self.state.queue, &self.state.queue.sized_spec_of(job));
        self.rooms.iter().any(|room| queue.suits(room, spec)) && has_enough_nodes(&self.rooms, spec)
    }

    /// Whether a short enough job could have a CPU on one of these nodes.
    pub fn has_cpus_on(&self, is_wanted: impl Fn(NodeName) -> bool) -> bool {
        let soon = Some(Timestamp(self.now.0.saturating_add(1)));
        self.rooms
            .iter()
            .any(|room| room.is_up() && room.free_until(soon).cpus > 0 && is_wanted(room.node.name))
    }

    /// A job that needs nodes which are down claims nothing: no amount of waiting by others would help it.
    pub fn obstacle(&self, job: &Job) -> Option<Obstacle> {
        let RackState { members, queue, .. } = self.state;
        let spec = &*queue.sized_spec_of(job);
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

    /// If the job starts or claims, what it needs is no longer free for later ones.
    ///
    /// As under Slurm, one with a range of nodes gets the most on which it can start at once. It waits only for the least.
    pub fn consider(&mut self, candidate: Candidate, patience: Patience) -> Verdict {
        let (Candidate { id, spec, .. }, queue) = (candidate, &self.state.queue);
        // A job goes on from its checkpoint on one node, as it had.
        let is_settled = || queue.jobs[&id].layout.is_some() || queue.checkpoints.contains_key(&id);
        if !spec.sizing.more_nodes.is_empty() && !is_settled() {
            let with_free_cpus = self.rooms.iter().filter(|room| room.free.cpus > 0).count();
            for &nodes in
                spec.sizing.more_nodes.iter().rev().filter(|&&nodes| nodes as usize <= with_free_cpus)
            {
                let layout = spec.spread_over(nodes);
                let wider = Candidate { spec: &spec.with_layout(&layout), ..candidate };
                if self.may_grow_to(candidate, &layout)
                    && let Verdict::Starts(mut grant) = self.place(wider, Patience::NONE)
                {
                    grant.layout.get_or_insert_with(|| layout.into());
                    return Verdict::Starts(grant);
                }
            }
        }
        self.place(candidate, patience)
    }

    /// Whether its user's limits, and the rack's memory once that is free, would allow the job this size.
    fn may_grow_to(&self, Candidate { spec, may_hold, .. }: Candidate, layout: &Layout) -> bool {
        let holding = Holding::wanted(&spec.with_layout(layout));
        holding.memory_bytes <= self.reservable_bytes && may_hold(holding)
    }

    /// Finds as many nodes as the candidate's spec says.
    fn place(&mut self, candidate: Candidate, patience: Patience) -> Verdict {
        let Candidate { id, spec, class, .. } = candidate;
        let queue = &self.state.queue;
        let job = &queue.jobs[&id];
        let (resources, expected, priority) = (&spec.resources, queue.expectation(job), Priority::of(spec));
        let takes_nodes_size = resources.is_exclusive && job.layout.is_none();
        let affords_all_of = |cpus| self.may_grow_to(candidate, &spec.on_whole_nodes(cpus, Vec::new()));
        // Such a job passes over the nodes that would make it too large. If it needs one of those, it can afford that
        // only beside the smallest others.
        let needs_smallest = takes_nodes_size && !resources.cpus_by_node(spec.nodes()).all(affords_all_of);
        let is_affordable = |room: &Room| {
            !takes_nodes_size
                || needs_smallest
                || (resources.node.is_some() && resources.listed.contains(&room.node.name))
                || affords_all_of(room.member.cpus)
        };
        // A job on several nodes borrows no CPUs, since those that it would find on one might be gone before it had the rest.
        let end = deadline(self.now, queue.terms_of(job).time_limit_seconds).filter(|_| spec.nodes() == 1);
        let fits = |room: &Room| {
            room.fits(resources, priority)
                || self.may_borrow_cache(job, room)
                || room.free_until(end).covers(Share::needed(resources, room.member))
        };
        let suitable = || {
            self.rooms.iter().enumerate().filter(|(_, room)| queue.suits(room, spec) && is_affordable(room))
        };
        let smallest = needs_smallest.then(|| suitable().map(|(_, room)| room.member.cpus).min()).flatten();
        let suitable = || suitable().filter(|(_, room)| smallest.is_none_or(|cpus| room.member.cpus == cpus));
        let is_in_reach = |room: &Room| !job.out_of_reach.contains(&room.node.name);
        let any_is_in_reach = job.out_of_reach.is_empty() || suitable().any(|(_, room)| is_in_reach(room));
        let suitable = || suitable().filter(|(_, room)| is_in_reach(room) || !any_is_in_reach);
        let roominess = |room: &Room| (room.free.cpus, Reverse(room.jobs), Reverse(room.node));
        let fitting = suitable().filter(|(_, room)| fits(room)).max_by_key(|(_, room)| {
            let has_cache = room.has_cache_for(queue, job, resources);
            (
                room.is_up(),
                has_cache,
                room.shortage == Shortage::None,
                Reverse(room.shortfall(expected)),
                roominess(room),
            )
        });
        let awaited = || {
            suitable().filter(|_| patience.may_claim).max_by_key(|(_, room)| {
                (
                    room.is_up(),
                    self.prospect(room, Share::needed(resources, room.member), class),
                    roominess(room),
                )
            })
        };
        let Some((first, room)) = fitting.or_else(awaited) else { return Verdict::PASSED_OVER };
        let Some(others) = self.other_rooms(first, spec, class, needs_smallest, is_affordable) else {
            return Verdict::PASSED_OVER;
        };
        let other_cpus = others.iter().map(|&other| self.rooms[other].member.cpus);
        let layout = takes_nodes_size.then(|| spec.on_whole_nodes(room.member.cpus, other_cpus.collect()));
        if layout.as_ref().is_some_and(|layout| !self.may_grow_to(candidate, layout)) {
            return Verdict::PASSED_OVER;
        }
        let reservation =
            layout.as_ref().map_or(spec.reservation(), |it| spec.with_layout(it).reservation()).0;
        let lent = self.lent.get(&spec.parent).copied().unwrap_or(0);
        let is_borrowed = reservation <= queue.borrowable_bytes(job).saturating_sub(lent);
        let memory = if is_borrowed { 0 } else { reservation };
        let has_memory = memory <= self.free_memory;
        let has_room = fits(room)
            && has_memory
            && others.iter().all(|&other| self.rooms[other].has_room_for_steps(spec, priority));
        let has_dram = self.is_idle
            || priority == Priority::Child
            || expected.memory_bytes <= self.free_dram
            || !(self.is_dram_awaited || queue.is_bet_on_dram(job));
        let has_cache = room.has_cache_for(queue, job, resources);
        let starts = has_room && (class.is_urgent() || (has_dram && has_cache));
        if has_room && !starts && patience.may_defer {
            return Verdict::Deferred;
        }
        if !starts && !patience.may_claim {
            return Verdict::PASSED_OVER;
        }

        let mut share = Share::needed(resources, room.member);
        let parent = queue.parents_start(job).filter(|_| spec.is_step);
        if parent.is_some_and(|parent| parent.other_nodes.iter().any(|other| other.name == room.node.name)) {
            // A step uses the CPUs that its job holds there.
            share.cpus = 0;
        }
        if starts && self.may_borrow_cache(job, room) {
            share.cache_bytes = 0;
            self.lent_caches.push((spec.parent, room.node.name));
        }
        let held = |&other: &usize| OtherNode {
            name: self.rooms[other].node.name,
            share: self.rooms[other].share_for_steps(spec),
        };
        let grant = Grant {
            attempt: AttemptId { job: id, attempt: job.attempt },
            node: room.node,
            share,
            other_nodes: others.iter().map(held).collect(),
            expected: room.share_of(expected),
            is_borrowed,
            layout: layout.map(Box::new),
        };
        let held = grant.other_nodes.iter().map(|other| other.share);
        let shares: Vec<_> = others.into_iter().zip(held).chain([(first, share)]).collect();
        self.rooms[first].expect(grant.expected);
        self.rooms[first].is_awaited |= !starts && !has_cache;
        self.is_dram_awaited |= !starts && !has_dram;
        (self.free_dram, self.is_idle) = (self.free_dram.saturating_sub(expected.memory_bytes), false);
        // One that waits only to run better leaves its CPUs to jobs that need little memory.
        if has_room && !starts {
            return Verdict::Waits { victims: Vec::new(), gathers: true };
        }
        self.rooms[first].jobs += 1;
        self.free_memory = self.free_memory.saturating_sub(memory);
        if !starts {
            return self.claim(&shares, class, has_memory);
        }
        self.lent.insert(spec.parent, lent + reservation - memory);
        shares.into_iter().for_each(|(place, share)| self.rooms[place].take(share));
        Verdict::Starts(grant)
    }

    /// Whether it is a step, and no other step uses the cache that its job holds on this node.
    fn may_borrow_cache(&self, step: &Job, room: &Room) -> bool {
        let (queue, name) = (&self.state.queue, room.node.name);
        let spec = queue.spec_of(step);
        let Some(parent) = spec.parent.filter(|_| spec.is_step).map(|parent| &queue.jobs[&parent]) else {
            return false;
        };
        let needed_bytes = Share::needed(&spec.resources, room.member).cache_bytes;
        let mut held = parent.start.iter().flat_map(|start| &start.other_nodes);
        let mut steps = parent.children.iter().filter_map(|child| queue.jobs[child].start.as_ref());
        held.any(|other| other.name == name && other.share.cache_bytes >= needed_bytes)
            && !steps.any(|start| start.node.name == name && start.share.cache_bytes == 0)
            && !self.lent_caches.contains(&(spec.parent, name))
    }

    fn claim(&mut self, shares: &[(usize, Share)], class: Class, has_memory: bool) -> Verdict {
        // Suspended jobs may hold the memory that it waits for, and need these CPUs in order to end.
        if !has_memory && !self.state.queue.resuming.is_empty() {
            return Verdict::PASSED_OVER;
        }
        self.claims += 1;
        let (mut victims, mut has_no_plan) = (Vec::new(), false);
        // Nobody is suspended for a job that could not start even then.
        if let Some(candidates) = self.victims.get_mut().filter(|_| class.is_urgent() && has_memory) {
            let plans: Option<Vec<_>> =
                shares.iter().map(|&(place, share)| candidates.plan(&self.rooms[place], share)).collect();
            has_no_plan = plans.is_none();
            victims.extend(plans.into_iter().flatten().flat_map(|plan| candidates.carry_out(plan)));
        }
        let gathers = shares.iter().any(|&(place, _)| self.rooms[place].free.cpus > 0) || !has_memory;
        for &(place, share) in shares {
            let needed_at = self.deadlines.when_free(&self.rooms[place], share.cpus);
            let room = &mut self.rooms[place];
            if has_no_plan {
                room.kept.lent_to_suspended = room.kept.lent_to_suspended.plus(share.at_most(room.free));
            }
            room.keep(share, needed_at.filter(|_| !class.is_urgent()));
        }
        Verdict::Waits { victims, gathers }
    }

    /// How good a node is to wait for. The one that must be free first stays the best while short jobs borrow its CPUs,
    /// which the one with the most free CPUs would not.
    fn prospect(&self, room: &Room, need: Share, class: Class) -> impl Ord + use<> {
        let victims = class
            .is_urgent()
            .then(|| self.victims.get_or_init(|| Victims::new(&self.state.queue, self.refusals)));
        let plan = victims.and_then(|victims| victims.plan(room, need));
        let free_at = (self.claims < CLAIMS_BY_DEADLINE).then(|| self.deadlines.when_free(room, need.cpus));
        (plan.map(Reverse), free_at.flatten().map(Reverse))
    }

    /// The places in `rooms` of the other nodes for a job that asks for several. `None` if too few would do.
    fn other_rooms(
        &self,
        first: usize,
        spec: &JobSpec,
        class: Class,
        needs_smallest: bool,
        is_affordable: impl Fn(&Room) -> bool,
    ) -> Option<Vec<usize>> {
        let wanted = spec.nodes() as usize - 1;
        if wanted == 0 {
            return Some(Vec::new());
        }
        let suits = |&place: &usize| {
            place != first && self.rooms[place].suits_steps(spec) && is_affordable(&self.rooms[place])
        };
        let mut places: Vec<_> = (0..self.rooms.len()).filter(suits).collect();
        places.sort_by_cached_key(|&place| {
            let room = &self.rooms[place];
            let need = room.share_for_steps(spec);
            let (is_listed, has_room) =
                (spec.resources.listed.contains(&room.node.name), room.free.covers(need));
            let smallness = Reverse(needs_smallest.then_some(room.member.cpus));
            let prospect = self.prospect(room, need, class);
            (Reverse((is_listed, smallness, has_room, prospect, room.free.cpus)), room.jobs)
        });
        places.truncate(wanted);
        places.sort_unstable();
        are_enough(spec, places.iter().chain([&first]).map(|&place| self.rooms[place].node.name))
            .then_some(places)
    }
}

impl Patience {
    const NONE: Self = Self { may_defer: false, may_claim: false };
}

impl Verdict {
    const PASSED_OVER: Self = Self::Waits { victims: Vec::new(), gathers: false };
}
