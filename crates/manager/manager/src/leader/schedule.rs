//! Gives queued jobs their virtual nodes.
//!
//! Jobs are taken class by class, and within a class by fair share. One that does not fit yet still claims what it will
//! need, and later jobs get only what is left, or borrow it for a time. So small jobs fill gaps, but cannot keep a large
//! one waiting for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sk_protocol::ids::{Incarnation, JobId, NodeId, NodeName};
use sk_protocol::job::Timestamp;
use sk_protocol::sharing::Association;
use sk_protocol::view::MemberState;

use super::backfill::Deadlines;
use super::draft::Draft;
use super::fair_share::{FairOrder, Standings};
use super::gauges::Gauges;
use super::growth::Wishes;
use super::ledger::{Holding, Ledger};
use super::lending::{self, Lenders};
use super::pass::{Candidate, Pass, Patience, Verdict};
use super::preemption::Refusals;
use super::waiting::{Class, Line, Obstacle, Waiting};
use super::{resuming, stuck};
use crate::state::queue::{Job, Queue};
use crate::state::stored::Cause;
use crate::state::{Command, RackState};

/// So many waiting jobs claim room in one pass. Those that name their node are not counted, so that they cannot keep
/// others from claiming.
const CLAIMS_MAX: usize = 64;
/// A pass leaves a lane after so many of its jobs have had to wait, and ends after so many in all. That bounds the cost
/// of a long queue.
const LANE_WAITS_MAX: usize = 64;
const WAITS_MAX: usize = 128;
/// A job that waits only to run better claims nothing until so many times the running jobs have overtaken it.
const OVERTAKING_ROUNDS: usize = 2;
/// So long after a job was first at the front of the queue, it stays there. Shares change as others' jobs end, and
/// would otherwise take what it has gathered from it again and again.
const SENIORITY_MS: u64 = 300_000;
/// A new leader's figures of recent use are at most this much older than the last entry.
const NOTING_INTERVAL_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Scheduler {
    pub lenders: Lenders,
    pub gauges: Arc<Gauges>,
    pub wishes: Wishes,
    waiting: Waiting,
    ledger: Ledger,
    deadlines: Deadlines,
    refusals: Refusals,
    /// The rack as it was when the parked jobs were last judged.
    offer: Offer,
    /// How many later jobs have started while a job waited only to run better. A new leader counts from 0.
    overtaken: BTreeMap<JobId, usize>,
    /// The jobs that have lost room to others while a limit kept them out. They no longer leave their limits to later jobs.
    keep_their_limits: BTreeSet<JobId>,
    /// For each line, a job that has gathered room at the front of the queue, and since when. A new leader knows none.
    fronts: BTreeMap<(Class, Association), (Timestamp, JobId)>,
}

/// What the obstacles of parked jobs depend on.
#[derive(Default, PartialEq)]
struct Offer {
    nodes: Vec<(NodeId, MemberState)>,
    reservable_bytes: u64,
    lingering: BTreeMap<NodeName, Incarnation>,
}

impl Scheduler {
    pub fn new(state: &RackState) -> Self {
        let mut scheduler = Self { ledger: Ledger::new(state), ..Self::default() };
        scheduler.reconsider_all(state);
        scheduler
    }

    /// Call it when the operator's settings have changed.
    pub fn reconsider_all(&mut self, state: &RackState) {
        self.fronts.clear();
        state.queue.running().for_each(|(_, id)| self.follow_job(state, id));
        state.queue.runnable.iter().for_each(|&(_, id)| self.enter(state, id));
    }

    /// When there must be a pass even if nothing changes.
    pub fn next_pass(&self) -> Option<Timestamp> {
        self.next_begin().into_iter().chain(self.refusals.next_lapse()).chain(self.wishes.next_lapse()).min()
    }

    /// When a job's `--begin` next calls for a pass.
    fn next_begin(&self) -> Option<Timestamp> {
        match self.waiting.obstacles().next()? {
            (&Obstacle::Begin(at), _) => Some(at),
            _ => None,
        }
    }

    /// Call it before an entry changes anything.
    pub fn advance(&mut self, now: Timestamp) {
        self.ledger.advance(now);
        self.refusals.now = now;
        self.wishes.drop_stale(now);
    }

    pub fn schedule(&mut self, draft: &mut Draft) {
        let mut has_begun_any = false;
        // Each round but the last starts, resumes or fails a job.
        loop {
            while let Some(at) = self.next_begin().filter(|&at| at <= draft.now()) {
                let jobs = self.waiting.parked_at(&Obstacle::Begin(at));
                jobs.into_iter().for_each(|id| self.waiting.enter(draft.state(), id));
                has_begun_any = true;
            }
            let queue = &draft.state().queue;
            if queue.runnable.is_empty() && queue.resuming.is_empty() {
                break;
            }
            let (state, now) = (draft.state(), draft.now());
            let mut outcome = self.choose(state, now, false);
            // Looking for a hold walks every placement group, which a pass that changes nothing need not pay for.
            let has_effect = !outcome.decisions.is_empty()
                || !state.queue.resuming.is_empty()
                || outcome.front.iter().flatten().any(|(line, _)| !self.fronts.contains_key(line));
            if has_effect && state.members.admission_hold().is_some() {
                outcome = self.choose(state, now, true);
            }
            self.adopt(outcome, now).into_iter().for_each(|it| draft.decide(it));
            // A job's start may be what another waited for.
            if !self.follow(draft) {
                if !stuck::break_deadlock(draft) {
                    break;
                }
                self.follow(draft);
            }
        }
        let RackState { members, queue, .. } = draft.state();
        let recalls = lending::recall(queue, &self.lenders, &queue.rooms(members), &self.refusals);
        recalls.into_iter().for_each(|it| draft.decide(it));
        self.follow(draft);
        self.note_use(draft, has_begun_any);
    }

    fn note_use(&self, draft: &mut Draft, at_once: bool) {
        let RackState { queue, recent_use, .. } = draft.state();
        let age = draft.now().0.abs_diff(recent_use.as_of.0);
        // No entry may follow for a long time once the last job has ended.
        let is_due = age >= NOTING_INTERVAL_MS || (age > 0 && queue.started_jobs() == 0);
        if at_once || (is_due && !self.ledger.balances().is_empty()) {
            draft.decide(Command::NoteUse(self.ledger.to_stored()));
        }
    }

    /// Brings the indexes up to date with the state. Returns whether any job has become runnable.
    pub fn follow(&mut self, draft: &mut Draft) -> bool {
        let (touched, mut has_new) = (draft.take_touched(), false);
        let state = draft.state();
        touched.jobs.iter().for_each(|&id| self.follow_job(state, id));
        self.fronts.retain(|_, (_, id)| !touched.runnable.contains(id));
        for id in touched.runnable {
            if state.queue.is_runnable(id) {
                self.enter(state, id);
                has_new = true;
            } else {
                self.waiting.remove(id);
                self.overtaken.remove(&id);
                self.keep_their_limits.remove(&id);
            }
        }
        let namesakes = touched.jobs.into_iter().map(Obstacle::Namesake);
        for obstacle in touched.parents.into_iter().map(Obstacle::Parent).chain(namesakes) {
            for id in self.waiting.parked_at(&obstacle) {
                self.waiting.enter(state, id);
                has_new = true;
            }
        }
        has_new
    }

    fn follow_job(&mut self, state: &RackState, id: JobId) {
        self.ledger.follow(state, id);
        self.deadlines.follow(&state.queue, id);
        self.refusals.follow(&state.queue, id);
    }

    fn enter(&mut self, state @ RackState { queue, allowances, .. }: &RackState, id: JobId) {
        let job = &queue.jobs[&id];
        let (spec, terms) = (&queue.sized_spec_of(job), queue.terms_of(job));
        let excess = allowances.excess(&allowances.association_of(spec), |_| Holding::wanted(spec));
        if terms.is_held() || (excess.is_some() && spec.parent.is_none()) {
            self.waiting.park(id, Obstacle::Rule);
        } else if let Some(at) = terms.queueing.begin {
            self.waiting.park(id, Obstacle::Begin(at));
        } else {
            self.waiting.enter(state, id);
        }
    }

    /// The result may be thrown away, since this changes no job's place in the order.
    fn choose(&mut self, state: &RackState, now: Timestamp, is_held: bool) -> Outcome {
        let mut pass = Pass::new(state, &self.gauges, &self.deadlines, &self.refusals, now);
        unpark(&mut self.waiting, &mut self.offer, &pass);
        let cpus = pass.rooms.iter().map(|room| u64::from(room.member.cpus)).sum();
        let mut standings =
            Standings::new(&state.allowances, &self.ledger, cpus, state.members.memory_to_share());
        pass.free_memory = pass.free_memory.saturating_sub(self.wishes.kept_bytes(state));
        for (id, wanted) in self.wishes.holdings(state) {
            let association = state.allowances.association_of(state.queue.spec_of(&state.queue.jobs[&id]));
            standings.add(&association, wanted, false);
        }
        let mut walk = Walk { scheduler: self, now, pass, standings, waits: 0, outcome: Outcome::default() };
        let lines = if is_held { Vec::new() } else { self.waiting.lines() };
        let (first, rest) = lines.split_at(lines.partition_point(|&(class, ..)| !needs_free_cpus(class)));
        walk.serve(first);
        walk.resume_those_that_fit();
        walk.serve(rest);

        let mut outcome = walk.outcome;
        outcome.blocked.drain(..).for_each(|(id, obstacle)| self.waiting.park(id, obstacle));
        outcome
    }

    /// Notes who was overtaken in a pass that is carried out, and who was at its front.
    fn adopt(
        &mut self,
        Outcome { decisions, deferred, limited, front, .. }: Outcome,
        now: Timestamp,
    ) -> Vec<Command> {
        for (id, node) in limited {
            if decisions.iter().any(
                |it| matches!(it, Command::Start(grant) if node.is_none_or(|node| node == grant.node.name)),
            ) {
                self.keep_their_limits.insert(id);
            }
        }
        for (id, earlier_decisions) in deferred {
            *self.overtaken.entry(id).or_default() += decisions.len() - earlier_decisions;
        }
        if let Some((line, id)) = front.flatten() {
            self.fronts.entry(line).or_insert((now, id));
        }
        decisions
    }
}

/// Returns jobs to their lanes if the rack has changed in a way that may have removed their obstacle.
fn unpark(waiting: &mut Waiting, last: &mut Offer, pass: &Pass) {
    let RackState { members, queue, .. } = pass.state;
    let offer = Offer {
        nodes: pass.rooms.iter().map(|room| (room.node, room.member.state)).collect(),
        reservable_bytes: pass.reservable_bytes,
        lingering: members.lingering.clone(),
    };
    if offer == *last {
        return;
    }
    let may_be_gone = |&(obstacle, sample): &(&Obstacle, JobId)| match obstacle {
        Obstacle::Begin(_) | Obstacle::Rule | Obstacle::Namesake(_) => false,
        Obstacle::Parent(_) => true,
        Obstacle::Fence => offer.lingering != last.lingering,
        Obstacle::Node(name) => pass.takes_jobs(*name),
        Obstacle::Nodes(_) => offer.nodes != last.nodes && pass.has_nodes_for(&queue.jobs[&sample]),
        Obstacle::Memory(bytes) => *bytes <= pass.reservable_bytes,
    };
    let gone = waiting.obstacles().filter(may_be_gone);
    let jobs: Vec<_> = gone.flat_map(|(obstacle, _)| waiting.parked_at(obstacle)).collect();
    jobs.into_iter().for_each(|id| waiting.enter(pass.state, id));
    *last = offer;
}

/// Hands the jobs to a pass in their order.
struct Walk<'a> {
    scheduler: &'a Scheduler,
    now: Timestamp,
    pass: Pass<'a>,
    standings: Standings<'a>,
    /// The jobs that have had to wait for room, and name no node.
    waits: usize,
    outcome: Outcome,
}

#[derive(Default)]
struct Outcome {
    decisions: Vec<Command>,
    /// Each with the number of decisions before it.
    deferred: Vec<(JobId, usize)>,
    blocked: Vec<(JobId, Obstacle)>,
    /// Those that a limit has kept out, each with the node that it names.
    limited: Vec<(JobId, Option<NodeName>)>,
    /// Set by the first job that has had to wait in its fair turn: to that job and its line, if it gathers room.
    front: Option<Option<((Class, Association), JobId)>>,
}

enum Served {
    GoOn,
    Waits { gathers: bool },
    IsLimited,
}

impl Walk<'_> {
    fn serve(&mut self, lines: &[(Class, &Association, &Line)]) {
        for lines in lines.chunk_by(|a, b| a.0 == b.0) {
            let class = lines[0].0;
            if self.is_exhausted_for(class) {
                return;
            }
            let seniors = self.serve_seniors(class);
            let mut order = FairOrder::new(
                lines.iter().map(|&(_, association, line)| (association, line)),
                &self.standings,
            );
            while !self.is_exhausted_for(class)
                && let Some((id, association, open)) = order.next_job(&self.standings)
            {
                match if seniors.contains(&id) {
                    Served::GoOn
                } else {
                    self.serve_job(id, class, association)
                } {
                    Served::GoOn => {}
                    Served::IsLimited => open.is_closed = true,
                    Served::Waits { gathers } => {
                        // A job that waits for one busy node is not at the front of the other nodes' queue.
                        if gathers || open.lane.node.is_none() {
                            self.outcome
                                .front
                                .get_or_insert_with(|| gathers.then(|| ((class, association.clone()), id)));
                        }
                        open.waits += 1;
                        let has_hope =
                            !needs_free_cpus(class) || self.pass.has_cpus_on(|node| open.lane.includes(node));
                        open.is_closed = open.waits == LANE_WAITS_MAX || !has_hope;
                    }
                }
            }
        }
    }

    fn is_exhausted_for(&self, class: Class) -> bool {
        // Only steps can do without free memory.
        self.waits >= WAITS_MAX
            || (class != Class::Child && self.pass.free_memory == 0)
            || (needs_free_cpus(class) && !self.pass.has_cpus_on(|_| true))
    }

    fn serve_seniors(&mut self, class: Class) -> Vec<JobId> {
        let fronts = self.scheduler.fronts.iter();
        let is_senior = |since: Timestamp| since.0.abs_diff(self.now.0) >= SENIORITY_MS;
        let mut seniors: Vec<_> =
            fronts.filter(|&(&(own, _), &(since, _))| own == class && is_senior(since)).collect();
        seniors.sort_by_key(|&(_, front)| front);
        for &((_, association), &(_, id)) in &seniors {
            self.serve_job(id, class, association);
        }
        seniors.into_iter().map(|(_, &(_, id))| id).collect()
    }

    fn serve_job(&mut self, id: JobId, class: Class, association: &Association) -> Served {
        let (queue, Outcome { decisions, deferred, blocked, limited, .. }) =
            (&self.pass.state.queue, &mut self.outcome);
        let job = &queue.jobs[&id];
        if let Some(obstacle) = self.pass.obstacle(job).or_else(|| started_namesake(queue, job, decisions)) {
            blocked.push((id, obstacle));
            return Served::GoOn;
        }
        let spec = &*queue.sized_spec_of(job);
        let mut wanted = Holding::wanted(spec);
        // A parent would never end if its child had to wait for it to.
        if class != Class::Child && !self.standings.is_within_limits(association, wanted) {
            limited.push((id, spec.resources.node));
            return Served::IsLimited;
        }
        // Nobody may claim more room than their limits would let them use.
        let must_start_now = class != Class::Child && self.standings.needs_lent_limits(association, wanted);
        let is_patient = |&overtaken: &usize| overtaken < queue.started_jobs().max(4) * OVERTAKING_ROUNDS;
        let patience = Patience {
            may_defer: !must_start_now
                && self.scheduler.overtaken.get(&id).is_none_or(is_patient)
                && deferred.len() < CLAIMS_MAX,
            may_claim: !must_start_now
                && (self.waits < CLAIMS_MAX || spec.resources.node.is_some() || !needs_free_cpus(class)),
        };
        let may_hold = |holding| class == Class::Child || self.standings.has_limits_for(association, holding);
        let served = match self.pass.consider(Candidate { id, spec, class, may_hold: &may_hold }, patience) {
            Verdict::Deferred => {
                deferred.push((id, decisions.len()));
                return Served::GoOn;
            }
            Verdict::Starts(grant) => {
                wanted = grant.layout.as_ref().map_or(wanted, |it| Holding::wanted(&spec.with_layout(it)));
                decisions.push(Command::Start(grant));
                Served::GoOn
            }
            Verdict::Waits { victims, gathers } => {
                decisions.extend(
                    victims.into_iter().map(|job| Command::Suspend { job, cause: Cause::Preemption(id) }),
                );
                self.waits += usize::from(spec.resources.node.is_none() && !must_start_now);
                Served::Waits { gathers }
            }
        };
        let starts = matches!(served, Served::GoOn);
        if (patience.may_claim || starts) && !spec.is_step {
            let lends_limits =
                !starts && needs_free_cpus(class) && !self.scheduler.keep_their_limits.contains(&id);
            self.standings.add(association, wanted, lends_limits);
        }
        served
    }

    /// Suspended jobs hold memory, so they go before all but urgent jobs.
    fn resume_those_that_fit(&mut self) {
        let queue = &self.pass.state.queue;
        let rooms = &mut self.pass.rooms;
        let unclaimed: Vec<_> = rooms.iter().map(|room| room.free).collect();
        for room in rooms.iter_mut() {
            let idle = lending::on_offer(queue, &self.scheduler.lenders, room);
            room.free = room.free.plus(room.kept.lent_to_suspended).plus(idle.minus(room.kept.owed));
        }
        let decide = |&id| resuming::decide(rooms, queue, id, self.now);
        self.outcome.decisions.extend(queue.resuming.iter().filter_map(decide));
        rooms
            .iter_mut()
            .zip(unclaimed)
            .for_each(|(room, unclaimed)| room.free = room.free.at_most(unclaimed));
    }
}

/// A singleton's dependency covers only the jobs that had its name when it was submitted.
fn started_namesake(queue: &Queue, job: &Job, decisions: &[Command]) -> Option<Obstacle> {
    let own = Some(queue.spec_of(job))
        .filter(|spec| spec.dependency.singleton && !spec.dependency.any_of_every_kind)?;
    let starting = decisions
        .iter()
        .filter_map(|it| if let Command::Start(grant) = it { Some(grant.attempt.job) } else { None });
    let is_namesake = |id: &JobId| {
        let (other, spec) = (&queue.jobs[id], queue.spec_of(&queue.jobs[id]));
        other.submission != job.submission && (spec.user.uid, &spec.name) == (own.user.uid, &own.name)
    };
    let mut started = queue.running().map(|(_, id)| id).chain(queue.stored.iter().copied()).chain(starting);
    started.find(is_namesake).map(Obstacle::Namesake)
}

/// A child may overfill a node, and an urgent job has others suspended.
fn needs_free_cpus(class: Class) -> bool {
    class != Class::Child && !class.is_urgent()
}
