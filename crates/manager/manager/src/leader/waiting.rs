//! The runnable jobs, indexed by what each waits for, so that a scheduling pass meets only those that might start.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, btree_map, btree_set};
use std::iter::Peekable;
use std::sync::Arc;

use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::JobSpec;

use crate::state::queue::Priority;

/// Jobs get room in this order.
pub(super) type Turn = (Priority, JobId);

/// The jobs that compete for the same nodes. Once those are taken, a pass skips the rest of the lane.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lane {
    pub priority: Priority,
    pub node: Option<NodeName>,
    /// Empty if the jobs name their node.
    pub excluded: Vec<NodeName>,
}

impl Lane {
    pub fn of(spec: &JobSpec) -> Self {
        let node = spec.resources.node;
        let excluded = if node.is_some() { Vec::new() } else { spec.resources.excluded.clone() };
        Self { priority: Priority::of(spec), node, excluded }
    }

    pub fn includes(&self, node: NodeName) -> bool {
        self.node.is_none_or(|own| own == node) && !self.excluded.contains(&node)
    }
}

/// What keeps a job from starting however many others end. No pass looks at the job again until that has changed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Obstacle {
    /// It is a child, so the cause may also be what its parent has to lend, or the draining nodes that it may use.
    Parent(JobId),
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
    excluded: Vec<NodeName>,
    cpus: u32,
    cache_bytes: Option<u64>,
    tasks: Option<(u32, u32, u32)>,
}

impl Shape {
    pub fn of(spec: &JobSpec) -> Self {
        Self {
            node: spec.resources.node,
            excluded: spec.resources.excluded.clone(),
            cpus: spec.resources.cpus,
            cache_bytes: spec.resources.cache.map(|cache| cache.0),
            tasks: spec.tasks.map(|tasks| (tasks.count, tasks.nodes, tasks.cpus_each)),
        }
    }
}

/// Disjoint sets of jobs, each under a key.
struct Lists<K> {
    lists: BTreeMap<Arc<K>, BTreeSet<JobId>>,
    keys: HashMap<JobId, Arc<K>>,
}

impl<K> Default for Lists<K> {
    fn default() -> Self {
        Self { lists: BTreeMap::new(), keys: HashMap::new() }
    }
}

impl<K: Ord> Lists<K> {
    fn share(&self, key: K) -> Arc<K> {
        self.lists.get_key_value(&key).map_or_else(|| Arc::new(key), |(shared, _)| shared.clone())
    }

    fn first(&self, key: &K) -> Option<JobId> {
        self.lists.get(key)?.first().copied()
    }

    fn insert(&mut self, key: Arc<K>, id: JobId) {
        self.lists.entry(key.clone()).or_default().insert(id);
        self.keys.insert(id, key);
    }

    fn remove(&mut self, id: JobId) -> Option<Arc<K>> {
        let key = self.keys.remove(&id)?;
        if self.lists.get_mut(&key).is_some_and(|list| list.remove(&id) && list.is_empty()) {
            self.lists.remove(&key);
        }
        Some(key)
    }
}

/// Each job is either in its lane, or parked at an obstacle.
#[derive(Default)]
pub(super) struct Waiting {
    lanes: Lists<Lane>,
    /// Each lane, under the turn of its first job.
    heads: BTreeMap<Turn, Arc<Lane>>,
    parked: Lists<Obstacle>,
}

impl Waiting {
    pub fn enter(&mut self, id: JobId, spec: &JobSpec) {
        self.remove(id);
        let lane = self.lanes.share(Lane::of(spec));
        let head = self.lanes.first(&lane);
        self.lanes.insert(lane.clone(), id);
        if head.is_none_or(|head| id < head) {
            head.and_then(|head| self.heads.remove(&(lane.priority, head)));
            self.heads.insert((lane.priority, id), lane);
        }
    }

    pub fn remove(&mut self, id: JobId) {
        self.parked.remove(id);
        if let Some(lane) = self.lanes.remove(id)
            && self.heads.remove(&(lane.priority, id)).is_some()
            && let Some(head) = self.lanes.first(&lane)
        {
            self.heads.insert((lane.priority, head), lane);
        }
    }

    pub fn park(&mut self, id: JobId, obstacle: Obstacle) {
        self.remove(id);
        self.parked.insert(self.parked.share(obstacle), id);
    }

    /// Each obstacle, with one of the jobs that are parked at it.
    pub fn obstacles(&self) -> impl Iterator<Item = (&Obstacle, JobId)> {
        self.parked.lists.iter().filter_map(|(obstacle, jobs)| Some((&**obstacle, *jobs.first()?)))
    }

    pub fn parked_at(&self, obstacle: &Obstacle) -> impl Iterator<Item = JobId> {
        self.parked.lists.get(obstacle).into_iter().flatten().copied()
    }

    pub fn in_turn(&self) -> InTurn<'_> {
        InTurn {
            waiting: self,
            heads: self.heads.iter().peekable(),
            open: Vec::new(),
            next: BinaryHeap::new(),
        }
    }
}

/// Merges the lanes in order. A lane costs nothing before its first job's turn, or after it has been closed.
pub(super) struct InTurn<'a> {
    waiting: &'a Waiting,
    heads: Peekable<btree_map::Iter<'a, Turn, Arc<Lane>>>,
    open: Vec<OpenLane<'a>>,
    /// The next job of each lane that has been begun, with the lane's place in `open`.
    next: BinaryHeap<Reverse<(Turn, usize)>>,
}

pub(super) struct OpenLane<'a> {
    pub lane: &'a Lane,
    /// For the pass to count the lane's jobs that have had to wait for room.
    pub claims: usize,
    pub is_closed: bool,
    rest: btree_set::Iter<'a, JobId>,
}

impl<'a> InTurn<'a> {
    pub fn next_job(&mut self) -> Option<(JobId, &mut OpenLane<'a>)> {
        loop {
            let begun = self.next.peek().map(|&Reverse((turn, _))| turn);
            if let Some((_, lane)) = self.heads.next_if(|&(&head, _)| begun.is_none_or(|begun| head < begun))
            {
                let rest = self.waiting.lanes.lists[lane].iter();
                self.open.push(OpenLane { lane, claims: 0, is_closed: false, rest });
                self.advance(self.open.len() - 1);
            }
            let Reverse(((_, id), place)) = self.next.pop()?;
            if !self.open[place].is_closed {
                self.advance(place);
                return Some((id, &mut self.open[place]));
            }
        }
    }

    fn advance(&mut self, place: usize) {
        let OpenLane { lane, rest, .. } = &mut self.open[place];
        self.next.extend(rest.next().map(|&id| Reverse(((lane.priority, id), place))));
    }
}
