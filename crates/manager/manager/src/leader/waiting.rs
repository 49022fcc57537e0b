//! The runnable jobs, indexed by what each waits for, so that a scheduling pass meets only those that might start.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, btree_map, btree_set};
use std::iter::Peekable;
use std::sync::Arc;

use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{JobSpec, Resources, Timestamp};
use sk_protocol::sharing::{Association, Qos};

use crate::state::RackState;

/// Every job of one class comes before all of the next, whatever their users' shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// Its parent holds resources while it waits.
    Child,
    /// `boost` is the job's nice value if that is below zero, and otherwise zero.
    Ordinary { qos: Qos, boost: i32 },
}

impl Class {
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Ordinary { qos: Qos::Urgent, .. })
    }
}

/// The jobs of one line get room in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    topped: Reverse<u64>,
    nice: i32,
    id: JobId,
}

/// The jobs of one line that compete for the same nodes. Once those are taken, a pass skips the rest of the lane.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lane {
    pub node: Option<NodeName>,
    /// Both are empty if the jobs name their node.
    pub listed: Vec<NodeName>,
    pub excluded: Vec<NodeName>,
}

impl Lane {
    fn of(spec: &JobSpec) -> Self {
        let Resources { node, listed, excluded, .. } = &spec.resources;
        let [listed, excluded] =
            [listed, excluded].map(|it| if node.is_some() { Vec::new() } else { it.clone() });
        Self { node: *node, listed, excluded }
    }

    pub fn includes(&self, node: NodeName) -> bool {
        self.node.is_none_or(|own| own == node)
            && (self.listed.is_empty() || self.listed.contains(&node))
            && !self.excluded.contains(&node)
    }
}

/// What keeps a job from starting however many others end. No pass looks at the job again until that has changed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Obstacle {
    /// It may not start before then. These sort first, so that the earliest is quick to find.
    Begin(Timestamp),
    /// It is held, or exceeds a limit all by itself. Only a change of the job or of the limits helps.
    Rule,
    /// It is a child, so the cause may also be what its parent has to lend, or the draining nodes that it may use.
    Parent(JobId),
    /// It is a singleton, and this job of the same name runs or is suspended.
    Namesake(JobId),
    /// A fenced node may still run what must end first.
    Fence,
    /// The node that it names takes no jobs.
    Node(NodeName),
    /// No node suits it, or too few do.
    Nodes(Shape),
    /// The memory nodes that are up cannot protect so many bytes.
    Memory(u64),
}

/// All that decides which nodes suit a job that has no parent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Shape {
    node: Option<NodeName>,
    listed: Vec<NodeName>,
    excluded: Vec<NodeName>,
    cpus: u32,
    cache_bytes: Option<u64>,
    tasks: Option<(u32, u32, u32)>,
}

impl Shape {
    pub fn of(spec: &JobSpec) -> Self {
        Self {
            node: spec.resources.node,
            listed: spec.resources.listed.clone(),
            excluded: spec.resources.excluded.clone(),
            cpus: spec.resources.cpus,
            cache_bytes: spec.resources.cache.map(|cache| cache.0),
            tasks: spec.tasks.map(|tasks| (tasks.count, tasks.nodes, tasks.cpus_each)),
        }
    }
}

/// One association's jobs of one class.
#[derive(Default)]
pub(super) struct Line {
    lanes: BTreeMap<Arc<Lane>, BTreeSet<Turn>>,
    /// Each lane, under the turn of its first job.
    heads: BTreeMap<Turn, Arc<Lane>>,
}

impl Line {
    fn change_lane(&mut self, lane: &Arc<Lane>, change: impl FnOnce(&mut BTreeSet<Turn>)) {
        let turns = self.lanes.entry(lane.clone()).or_default();
        turns.first().and_then(|head| self.heads.remove(head));
        change(turns);
        match turns.first() {
            Some(&head) => drop(self.heads.insert(head, lane.clone())),
            None => drop(self.lanes.remove(lane)),
        }
    }

    pub fn in_turn(&self) -> InTurn<'_> {
        InTurn { line: self, heads: self.heads.iter().peekable(), open: Vec::new(), next: BinaryHeap::new() }
    }
}

enum Place {
    Lane((Class, Association), Arc<Lane>, Turn),
    Parked(Arc<Obstacle>),
}

/// Each job is either in its lane, or parked at an obstacle.
#[derive(Default)]
pub(super) struct Waiting {
    lines: BTreeMap<(Class, Association), Line>,
    parked: BTreeMap<Arc<Obstacle>, BTreeSet<JobId>>,
    places: HashMap<JobId, Place>,
}

/// The map's own copy of the key, if it has one.
fn shared<K: Ord, V>(map: &BTreeMap<Arc<K>, V>, key: K) -> Arc<K> {
    map.get_key_value(&key).map_or_else(|| Arc::new(key), |(shared, _)| shared.clone())
}

impl Waiting {
    pub fn enter(&mut self, RackState { queue, allowances, .. }: &RackState, id: JobId) {
        self.remove(id);
        let job = &queue.jobs[&id];
        let (spec, terms) = (queue.spec_of(job), queue.terms_of(job));
        let (qos, nice) = (terms.queueing.qos, terms.queueing.nice);
        let class =
            if spec.parent.is_some() { Class::Child } else { Class::Ordinary { qos, boost: nice.min(0) } };
        let (key, turn) =
            ((class, allowances.association_of(spec)), Turn { topped: Reverse(terms.topped), nice, id });
        let line = self.lines.entry(key.clone()).or_default();
        let lane = shared(&line.lanes, Lane::of(spec));
        line.change_lane(&lane, |turns| _ = turns.insert(turn));
        self.places.insert(id, Place::Lane(key, lane, turn));
    }

    pub fn remove(&mut self, id: JobId) {
        match self.places.remove(&id) {
            Some(Place::Lane(key, lane, turn)) => {
                let line = self.lines.get_mut(&key).expect("the job is in it");
                line.change_lane(&lane, |turns| _ = turns.remove(&turn));
                if line.lanes.is_empty() {
                    self.lines.remove(&key);
                }
            }
            Some(Place::Parked(obstacle)) => {
                let jobs = self.parked.get_mut(&obstacle).expect("the job is among them");
                jobs.remove(&id);
                if jobs.is_empty() {
                    self.parked.remove(&obstacle);
                }
            }
            None => {}
        }
    }

    pub fn park(&mut self, id: JobId, obstacle: Obstacle) {
        self.remove(id);
        let obstacle = shared(&self.parked, obstacle);
        self.parked.entry(obstacle.clone()).or_default().insert(id);
        self.places.insert(id, Place::Parked(obstacle));
    }

    /// Each obstacle, with one of the jobs that are parked at it.
    pub fn obstacles(&self) -> impl Iterator<Item = (&Obstacle, JobId)> {
        self.parked.iter().filter_map(|(obstacle, jobs)| Some((&**obstacle, *jobs.first()?)))
    }

    pub fn parked_at(&self, obstacle: &Obstacle) -> Vec<JobId> {
        self.parked.get(obstacle).into_iter().flatten().copied().collect()
    }

    /// In the order of their classes.
    pub fn lines(&self) -> Vec<(Class, &Association, &Line)> {
        self.lines.iter().map(|((class, association), line)| (*class, association, line)).collect()
    }
}

/// Merges a line's lanes in order. A lane costs nothing before its first job's turn, or after it has been closed.
pub(super) struct InTurn<'a> {
    line: &'a Line,
    heads: Peekable<btree_map::Iter<'a, Turn, Arc<Lane>>>,
    open: Vec<OpenLane<'a>>,
    /// The next job of each lane that has been begun, with the lane's place in `open`.
    next: BinaryHeap<Reverse<(Turn, usize)>>,
}

pub(super) struct OpenLane<'a> {
    pub lane: &'a Lane,
    /// For the pass to count the lane's jobs that have had to wait for room.
    pub waits: usize,
    pub is_closed: bool,
    rest: btree_set::Iter<'a, Turn>,
}

impl<'a> InTurn<'a> {
    pub fn peek(&mut self) -> Option<JobId> {
        while self.next.peek().is_some_and(|&Reverse((_, place))| self.open[place].is_closed) {
            self.next.pop();
        }
        let begun = self.next.peek().map(|&Reverse((turn, _))| turn);
        if let Some((_, lane)) = self.heads.next_if(|&(&head, _)| begun.is_none_or(|begun| head < begun)) {
            self.open.push(OpenLane { lane, waits: 0, is_closed: false, rest: self.line.lanes[lane].iter() });
            self.advance(self.open.len() - 1);
        }
        self.next.peek().map(|Reverse((turn, _))| turn.id)
    }

    pub fn next_job(&mut self) -> Option<(JobId, &mut OpenLane<'a>)> {
        self.peek()?;
        let Reverse((turn, place)) = self.next.pop()?;
        self.advance(place);
        Some((turn.id, &mut self.open[place]))
    }

    fn advance(&mut self, place: usize) {
        self.next.extend(self.open[place].rest.next().map(|&turn| Reverse((turn, place))));
    }
}
