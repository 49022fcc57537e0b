//! The changes that a compute node has made and memory nodes have not yet acknowledged.
//!
//! This is the only log in the system. Memory nodes relay changes and acknowledgements and keep neither, so
//! every failure has the same cure: send again what is still here. There is no socket or clock in this file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sk_protocol::checkpoints::Generation;
use sk_protocol::ids::{AttemptId, Epoch, JobId, NodeId};
use sk_protocol::memory::{Change, Edit, JobKey, MAX_PAGES, Sequence, Step, Upstream};
use sk_protocol::page::{DigestKey, SpaceId};
use sk_protocol::placement::{GroupId, RECOVERY_SINCE};
use sk_protocol::view::RackView;

use crate::MemoryLost;

/// Changes that belong to no job are logged under this name.
const HOUSEKEEPING: AttemptId = AttemptId { job: JobId(u64::MAX), attempt: u32::MAX };

/// `D` stands for a change's data. The log drops it when all the change's copies are in place.
pub struct ChangeLog<D> {
    me: NodeId,
    /// Only a monitor knows all of its node's jobs, and outlives them. So only it frees anything.
    is_monitors: bool,
    view: Arc<RackView>,
    jobs: BTreeMap<AttemptId, JobLog<D>>,
    outgoing: Vec<Outgoing<D>>,
    /// For one job: the groups that it has sent anything to.
    used_groups: BTreeSet<GroupId>,
}

pub struct Outgoing<D> {
    pub to: NodeId,
    pub change: Change,
    pub entry: Arc<Entry<D>>,
    /// Which of the entry's pages this change carries.
    pub pages: Vec<usize>,
}

pub struct Entry<D> {
    edit: Edit,
    pub data: Option<D>,
}

struct JobLog<D> {
    digest_key: DigestKey,
    reservation_bytes: u64,
    is_closed: bool,
    opened_under: Epoch,
    spaces: BTreeMap<SpaceId, Footprint>,
    groups: BTreeMap<GroupId, GroupLog<D>>,
    unacknowledged: usize,
    /// The groups in which it had pages when they lost their last holder.
    at_risk: BTreeSet<GroupId>,
}

/// Where a space has anything, so that a process that has evicted nothing causes no message.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Footprint {
    regions: BTreeSet<u64>,
    has_layout: bool,
}

/// What the log on a job's next node must know of its memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inheritance {
    from: JobKey,
    spaces: BTreeMap<SpaceId, Footprint>,
}

struct GroupLog<D> {
    last: Sequence,
    waiting: VecDeque<(Sequence, Arc<Entry<D>>)>,
}

/// A point in a job's changes.
pub struct Mark(Vec<(GroupId, Sequence)>);

impl<D> ChangeLog<D> {
    pub fn new(me: NodeId, view: Arc<RackView>) -> Self {
        let mut log = Self {
            me,
            is_monitors: true,
            view,
            jobs: BTreeMap::new(),
            outgoing: Vec::new(),
            used_groups: BTreeSet::new(),
        };
        log.open(HOUSEKEEPING, DigestKey([0; 16]), 0);
        log
    }

    /// For the process that serves one job.
    pub fn for_one_job(me: NodeId, view: Arc<RackView>) -> Self {
        Self { is_monitors: false, ..Self::new(me, view) }
    }

    /// Memory nodes learn of it with the job's next changes.
    pub fn set_reservation(&mut self, attempt: AttemptId, bytes: u64) {
        self.jobs.get_mut(&attempt).into_iter().for_each(|job| job.reservation_bytes = bytes);
    }

    pub fn open(&mut self, attempt: AttemptId, digest_key: DigestKey, reservation_bytes: u64) {
        let (spaces, groups) = (BTreeMap::new(), BTreeMap::new());
        let job = JobLog {
            digest_key,
            reservation_bytes,
            is_closed: false,
            opened_under: self.view.placement.epoch,
            spaces,
            groups,
            unacknowledged: 0,
            at_risk: BTreeSet::new(),
        };
        assert!(self.jobs.insert(attempt, job).is_none(), "an attempt runs only once");
    }

    /// Changes to a closed job are ignored. Closing gives up the changes that are still waiting.
    pub fn record(&mut self, attempt: AttemptId, edit: Edit, data: Option<D>) {
        assert!(edit.pages().len() <= MAX_PAGES);
        let Some(job) = self.jobs.get_mut(&attempt).filter(|job| !job.is_closed) else { return };
        let mut groups = job.groups_changed_by(attempt, &edit, self.view.placement.group_count());
        if !self.is_monitors {
            if job.is_closed {
                groups.clear();
            }
            self.used_groups.extend(&groups);
        }
        self.append(attempt, groups, Arc::new(Entry { edit, data }));
        self.forget_if_over(attempt);
    }

    /// All of the job's changes must have been acknowledged, and it must make no more until its heir's first is.
    pub fn inheritance(&self, attempt: AttemptId) -> Option<Inheritance> {
        let job = self.jobs.get(&attempt).filter(|job| !job.is_closed)?;
        Some(Inheritance { from: JobKey { attempt, owner: self.me }, spaces: job.spaces.clone() })
    }

    /// This must be the job's first change. With a `checkpoint`, the inheritance must date from when that was kept.
    pub fn inherit(
        &mut self,
        attempt: AttemptId,
        Inheritance { from, spaces }: Inheritance,
        checkpoint: Option<Generation>,
    ) {
        let Some(job) = self.jobs.get_mut(&attempt) else { return };
        assert!(job.groups.is_empty(), "a job inherits before it changes anything");
        job.spaces = spaces;
        let edit = checkpoint.map_or(Edit::Inherit { from }, |generation| Edit::Restore { from, generation });
        self.record(attempt, edit, None);
    }

    pub fn used_groups(&self) -> Vec<GroupId> {
        self.used_groups.iter().copied().collect()
    }

    /// Closes a job whose changes were in another log: in the groups that it `used`, or else in all.
    ///
    /// If the map has changed, a node may know the job's writer and have none of its groups. So then all are told too.
    pub fn close_delegated(&mut self, attempt: AttemptId, used: Option<&[GroupId]>) {
        let Some(job) = self.jobs.get_mut(&attempt).filter(|job| !job.is_closed) else { return };
        let map = &self.view.placement;
        let used = used.filter(|used| used.is_empty() || job.opened_under == map.epoch);
        let is_told = |group: &GroupId| used.is_none_or(|used| used.binary_search(group).is_ok());
        let unused = || GroupLog { last: Sequence(Sequence::LAST.0 - 1), waiting: VecDeque::new() };
        job.groups =
            map.iter().map(|(group, _)| group).filter(is_told).map(|group| (group, unused())).collect();
        self.record(attempt, Edit::Close, None);
    }

    fn append(&mut self, attempt: AttemptId, groups: BTreeSet<GroupId>, entry: Arc<Entry<D>>) {
        let job = self.jobs.get_mut(&attempt).expect("only open jobs are appended to");
        let mut by_head = BTreeMap::<NodeId, Vec<Step>>::new();
        for group in groups {
            let log =
                job.groups.entry(group).or_insert(GroupLog { last: Sequence(0), waiting: VecDeque::new() });
            log.last.0 += 1;
            log.waiting.push_back((log.last, entry.clone()));
            job.unacknowledged += 1;
            if let Some(head) = self.view.placement.group(group).head() {
                let step = Step { group, sequence: log.last, is_oldest: log.waiting.len() == 1 };
                by_head.entry(head).or_default().push(step);
            }
        }
        for (head, steps) in by_head {
            self.outgoing.push(self.address(attempt, head, steps, &entry));
        }
    }

    /// The job that this message shows to have lost pages, if it does. Ask before it is handled.
    pub fn loss_in(&self, message: &Upstream) -> Option<(JobKey, MemoryLost)> {
        let (Upstream::LostChanges { job: key, group } | Upstream::LostPages { job: key, group, .. }) =
            *message
        else {
            return None;
        };
        let job = self.jobs.get(&key.attempt).filter(|job| !job.is_closed && job.at_risk.contains(&group))?;
        if let Upstream::LostPages { pages, .. } = message {
            let waiting = job.groups.get(&group).into_iter().flat_map(|log| &log.waiting);
            let kept: BTreeSet<_> =
                waiting.flat_map(|(_, entry)| entry.edit.pages()).map(|page| page.digest.0).collect();
            pages.iter().find(|page| !kept.contains(&page.digest.0))?;
        }
        Some((key, MemoryLost::Failed(self.view.placement.group(group).lost_with.clone())))
    }

    pub fn handle(&mut self, from: NodeId, message: Upstream) {
        match message {
            Upstream::LostChanges { .. } | Upstream::LostPages { .. } => {
                if let Some((job, _)) = self.loss_in(&message) {
                    self.record(job.attempt, Edit::Close, None);
                }
            }
            Upstream::Held { job, steps } => self.acknowledge(job.attempt, &steps),
            Upstream::Resend { groups } => {
                let (view, groups) = (self.view.clone(), BTreeSet::from_iter(groups));
                self.resend(|id| groups.contains(&id) && view.placement.group(id).head() == Some(from));
            }
            Upstream::OverReservation { job }
            | Upstream::Damaged { job }
            | Upstream::NoRoom { job, .. }
            | Upstream::NotKept { job, .. } => {
                // A job that has a writer of its own must stay open here, to be closed everywhere later.
                if self.jobs.get(&job.attempt).is_some_and(|job| !job.groups.is_empty()) {
                    self.record(job.attempt, Edit::Close, None);
                }
            }
            Upstream::Pong => {}
        }
    }

    /// For one job, returns the heads of those of its groups whose chains have changed.
    pub fn follow(&mut self, view: Arc<RackView>) -> BTreeSet<NodeId> {
        if view.epoch <= self.view.epoch {
            return BTreeSet::new();
        }
        let known = std::mem::replace(&mut self.view, view.clone()).placement.epoch;
        self.resend(|id| view.placement.group(id).changed > known);
        let lost = view.placement.iter().filter(|(_, group)| group.lost > known);
        let lost: BTreeSet<_> = lost.map(|(id, _)| id).collect();
        if !lost.is_empty() && view.version >= RECOVERY_SINCE {
            self.ask_heirs(&lost);
        }
        if self.is_monitors {
            let census = Entry { edit: Edit::KeepOnly { jobs: Vec::new() }, data: None };
            self.append(HOUSEKEEPING, lost, Arc::new(census));
        }
        let used = self.used_groups.iter().map(|&id| view.placement.group(id));
        used.filter(|group| group.changed > known).filter_map(|group| group.head()).collect()
    }

    /// A job that has lost pages must end now, though it may not read them for hours. Its checkpoints would be worthless.
    fn ask_heirs(&mut self, lost: &BTreeSet<GroupId>) {
        let group_count = self.view.placement.group_count();
        let roll_call = Arc::new(Entry { edit: Edit::ROLL_CALL, data: None });
        for attempt in Vec::from_iter(self.jobs.iter().filter(|(_, job)| !job.is_closed).map(|(&it, _)| it)) {
            let job = self.jobs.get_mut(&attempt).expect("it was just listed");
            let regions = job.spaces.values().flat_map(|space| &space.regions);
            let groups = regions.map(|&region| GroupId::of(attempt, region, group_count));
            let groups: BTreeSet<_> = groups.filter(|group| lost.contains(group)).collect();
            job.at_risk.extend(&groups);
            self.append(attempt, groups, roll_call.clone());
        }
    }

    /// Messages to and from this node may have been lost.
    pub fn link_was_reset(&mut self, node: NodeId) {
        let view = self.view.clone();
        self.resend(|id| view.placement.group(id).head() == Some(node));
    }

    /// The messages to send, in order.
    pub fn take_outgoing(&mut self) -> Vec<Outgoing<D>> {
        std::mem::take(&mut self.outgoing)
    }

    pub fn unacknowledged(&self, attempt: AttemptId) -> usize {
        self.jobs.get(&attempt).map_or(0, |job| job.unacknowledged)
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.values().all(|job| job.unacknowledged == 0)
    }

    pub fn mark(&self, attempt: AttemptId) -> Mark {
        let groups = self.jobs.get(&attempt).into_iter().flat_map(|job| &job.groups);
        Mark(groups.filter(|(_, log)| !log.waiting.is_empty()).map(|(&id, log)| (id, log.last)).collect())
    }

    /// Whether every change before the mark has all its copies.
    pub fn has_passed(&self, attempt: AttemptId, mark: &Mark) -> bool {
        let Some(job) = self.jobs.get(&attempt) else { return true };
        mark.0.iter().all(|(id, last)| job.groups[id].waiting.front().is_none_or(|(oldest, _)| oldest > last))
    }

    /// An acknowledgement says nothing of earlier changes: an incoming node may know those only from page
    /// tables, without their contents.
    fn acknowledge(&mut self, attempt: AttemptId, steps: &[(GroupId, Sequence)]) {
        let Some(job) = self.jobs.get_mut(&attempt) else { return };
        let mut past_holes = Vec::new();
        for (group, sequence) in steps {
            let Some(log) = job.groups.get_mut(group) else { continue };
            if let Ok(position) = log.waiting.binary_search_by_key(sequence, |(sequence, _)| *sequence) {
                log.waiting.remove(position);
                job.unacknowledged -= 1;
                if position == 0 && log.waiting.front().is_some_and(|(next, _)| next.0 > sequence.0 + 1) {
                    past_holes.push(*group);
                }
            }
        }
        // Only an earlier chain can have made a hole. If that was lost, its heir is waiting for what is in it.
        if !past_holes.is_empty() {
            self.resend(|group| past_holes.contains(&group));
        }
        self.forget_if_over(attempt);
    }

    fn forget_if_over(&mut self, attempt: AttemptId) {
        if self.jobs.get(&attempt).is_some_and(|job| job.is_closed && job.unacknowledged == 0) {
            self.jobs.remove(&attempt);
        }
    }

    fn resend(&mut self, is_affected: impl Fn(GroupId) -> bool) {
        for (&attempt, job) in &self.jobs {
            for (&group, log) in job.groups.iter().filter(|&(&id, _)| is_affected(id)) {
                let Some(head) = self.view.placement.group(group).head() else { continue };
                for (position, (sequence, entry)) in log.waiting.iter().enumerate() {
                    let step = Step { group, sequence: *sequence, is_oldest: position == 0 };
                    let mut repeat = self.address(attempt, head, vec![step], entry);
                    repeat.change.is_repeat = true;
                    self.outgoing.push(repeat);
                }
            }
        }
    }

    /// The part of an entry that concerns these steps' groups, which are in ascending order.
    fn address(
        &self,
        attempt: AttemptId,
        to: NodeId,
        steps: Vec<Step>,
        entry: &Arc<Entry<D>>,
    ) -> Outgoing<D> {
        let (all, map) = (entry.edit.pages(), &self.view.placement);
        let is_concerned = |&index: &usize| {
            let group = GroupId::of(attempt, all[index].number.region(), map.group_count());
            steps.binary_search_by_key(&group, |step| step.group).is_ok()
        };
        let pages: Vec<usize> = (0..all.len()).filter(is_concerned).collect();
        let edit = match &entry.edit {
            Edit::Write { spaces, .. } => {
                Edit::Write { spaces: spaces.clone(), pages: pages.iter().map(|&index| all[index]).collect() }
            }
            // Listed afresh for each sending, so that it spares every job whose changes have gone before it.
            Edit::KeepOnly { .. } => Edit::KeepOnly {
                jobs: self
                    .jobs
                    .iter()
                    .filter(|(_, job)| !job.is_closed)
                    .map(|(&attempt, _)| attempt)
                    .collect(),
            },
            other => other.clone(),
        };
        let JobLog { digest_key, reservation_bytes, .. } = self.jobs[&attempt];
        let job = JobKey { attempt, owner: self.me };
        let change =
            Change { epoch: map.epoch, job, digest_key, reservation_bytes, steps, edit, is_repeat: false };
        Outgoing { to, change, entry: entry.clone(), pages }
    }
}

impl<D> JobLog<D> {
    /// Also brings the footprints up to date.
    fn groups_changed_by(&mut self, attempt: AttemptId, edit: &Edit, group_count: u16) -> BTreeSet<GroupId> {
        let group_of = |region: &u64| GroupId::of(attempt, *region, group_count);
        let home = GroupId::home_of(attempt, group_count);
        let groups_of = |space: &Footprint| -> BTreeSet<GroupId> {
            space.regions.iter().map(group_of).chain(space.has_layout.then_some(home)).collect()
        };
        match edit {
            Edit::Write { spaces, pages } => {
                let mut regions: Vec<u64> = pages.iter().map(|page| page.number.region()).collect();
                regions.dedup();
                for &space in spaces {
                    self.spaces.entry(space).or_default().regions.extend(&regions);
                }
                regions.iter().map(group_of).collect()
            }
            Edit::Fork { parent, child } => {
                assert!(!self.spaces.contains_key(child), "a fork makes a new space");
                let Some(footprint) = self.spaces.get(parent).cloned() else { return BTreeSet::new() };
                groups_of(self.spaces.entry(*child).or_insert(footprint))
            }
            Edit::Discard { space, pages } => {
                let Some(footprint) = self.spaces.get_mut(space).filter(|_| !pages.is_empty()) else {
                    return BTreeSet::new();
                };
                let touched = pages.start.region()..pages.end.region() + u64::from(pages.end.slot() > 0);
                let whole = pages.start.region() + u64::from(pages.start.slot() > 0)..pages.end.region();
                let groups = footprint.regions.range(touched.clone()).map(group_of).collect();
                footprint.regions.extract_if(touched, |region| whole.contains(region)).for_each(drop);
                groups
            }
            Edit::SetLayout { space, .. } => {
                self.spaces.entry(*space).or_default().has_layout = true;
                BTreeSet::from([home])
            }
            Edit::DropSpace { space } => {
                self.spaces.remove(space).as_ref().map(groups_of).unwrap_or_default()
            }
            Edit::Inherit { .. } | Edit::Restore { .. } => self.spaces.values().flat_map(groups_of).collect(),
            // The rack looks for a suspended job's checkpoint in its home group, even if the job has no paged process.
            Edit::Keep(_) => self.spaces.values().flat_map(groups_of).chain([home]).collect(),
            Edit::Forget { .. } => self.groups.keys().copied().collect(),
            Edit::KeepOnly { .. } => unreachable!("no job makes this change"),
            Edit::Close => {
                self.groups.values_mut().for_each(|log| log.waiting.clear());
                (self.is_closed, self.unacknowledged) = (true, 0);
                self.groups.keys().copied().collect()
            }
        }
    }
}
