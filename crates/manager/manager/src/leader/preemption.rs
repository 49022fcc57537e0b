//! Chooses the jobs that are suspended to make room for an urgent one.
//!
//! A suspended job keeps its reservation, so this frees only CPUs and cache.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{JobState, Timestamp};
use sk_protocol::manager::OrderNumber;
use sk_protocol::sharing::Qos;

use super::rooms::Room;
use crate::state::Queue;
use crate::state::stored::{Phase, Share};

/// The lowest class goes first, and in it the job that started last, whose cache is likely to be the smallest.
type Candidate = Reverse<(Qos, Timestamp, JobId)>;

/// A job that has refused to make way is asked again after this long, and after twice as long with each further refusal,
/// up to 256 times this.
const FIRST_RETRY_MS: u64 = 2000;

/// The running jobs that have refused to be suspended. Many of their reasons pass, such as a lock or a step that is ending.
#[derive(Default)]
pub(super) struct Refusals {
    pub now: Timestamp,
    latest: BTreeMap<JobId, Refusal>,
}

struct Refusal {
    order: OrderNumber,
    earlier: u32,
    lapses: Timestamp,
}

impl Refusals {
    /// Call it whenever the job may have changed.
    pub fn follow(&mut self, queue: &Queue, id: JobId) {
        let job = queue.jobs.get(&id).filter(|job| !job.state.has_ended());
        let start = job.and_then(|job| job.start.as_ref()).filter(|start| !start.is_suspended());
        let Some(suspension) = start.and_then(|start| start.suspension.as_ref()) else {
            self.latest.remove(&id);
            return;
        };
        let last = self.latest.get(&id);
        if suspension.refusal.is_some() && last.is_none_or(|last| last.order != suspension.order) {
            let earlier = last.map_or(0, |last| last.earlier + 1);
            let lapses = Timestamp(self.now.0.saturating_add(FIRST_RETRY_MS << earlier.min(8)));
            self.latest.insert(id, Refusal { order: suspension.order, earlier, lapses });
        }
    }

    pub fn next_lapse(&self) -> Option<Timestamp> {
        self.latest.values().map(|refusal| refusal.lapses).filter(|&at| at > self.now).min()
    }

    fn has_lapsed(&self, id: JobId) -> bool {
        self.latest.get(&id).is_none_or(|refusal| refusal.lapses <= self.now)
    }
}

/// The jobs that may be suspended, during one pass.
pub(super) struct Victims {
    /// For each node, with what each of them holds there together with its steps and children.
    candidates: BTreeMap<NodeName, BTreeMap<Candidate, Share>>,
    /// Those among them that are being suspended already, or are ending.
    leaving: BTreeSet<JobId>,
}

/// Whom to suspend on one node. Plans sort by their cost.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Plan {
    normal_cpus: u32,
    cpus: u32,
    jobs: Vec<Candidate>,
}

impl Victims {
    pub fn new(queue: &Queue, refusals: &Refusals) -> Self {
        let mut victims = Self { candidates: BTreeMap::new(), leaving: BTreeSet::new() };
        for (_, id) in queue.running() {
            let head = queue.head_of(id);
            let (job, qos) = (&queue.jobs[&head], queue.terms_of(&queue.jobs[&head]).queueing.qos);
            let Some((start, own)) = job.start.as_ref().zip(queue.jobs[&id].start.as_ref()) else { continue };
            let has_refused = start.suspension.as_ref().is_some_and(|it| it.refusal.is_some())
                && !refusals.has_lapsed(head);
            match start.phase() {
                Phase::Suspending | Phase::Frozen => drop(victims.leaving.insert(head)),
                Phase::Resumed if job.state == JobState::Completing => drop(victims.leaving.insert(head)),
                Phase::Resumed
                    if job.state == JobState::Running
                        && qos != Qos::Urgent
                        && !has_refused
                        && start.move_under_way().is_none() => {}
                _ => continue,
            }
            for (node, share) in own.shares() {
                let sum = victims
                    .candidates
                    .entry(node)
                    .or_default()
                    .entry(Reverse((qos, start.at, head)))
                    .or_default();
                *sum = sum.plus(share);
            }
        }
        victims
    }

    /// `None` if all the node's candidates together hold too little.
    pub fn plan(&self, room: &Room, need: Share) -> Option<Plan> {
        let all = self.candidates.get(&room.node.name).into_iter().flatten();
        let (leaving, staying): (Vec<_>, Vec<_>) =
            all.partition(|(Reverse((.., job)), _)| self.leaving.contains(job));
        let borrowed = Share { cpus: room.borrowed_cpus, cache_bytes: 0 };
        let (need, mut chosen) = (need.plus(room.kept.owed).plus(borrowed), Vec::new());
        let mut freed = leaving.iter().fold(room.free, |sum, (_, share)| sum.plus(**share));
        let mut staying = staying.into_iter();
        while !freed.covers(need) {
            let (&candidate, &share) = staying.next()?;
            freed = freed.plus(share);
            chosen.push((candidate, share));
        }
        // The last may be so large that earlier ones can be spared.
        chosen.reverse();
        chosen.retain(|&(_, share)| {
            let is_needed = !freed.minus(share).covers(need);
            freed = if is_needed { freed } else { freed.minus(share) };
            is_needed
        });
        let cpus = |least| {
            chosen.iter().filter(|(Reverse((qos, ..)), _)| *qos <= least).map(|(_, share)| share.cpus).sum()
        };
        Some(Plan {
            normal_cpus: cpus(Qos::Normal),
            cpus: cpus(Qos::Low),
            jobs: chosen.iter().map(|it| it.0).collect(),
        })
    }

    /// Gives the jobs to suspend.
    pub fn carry_out(&mut self, plan: Plan) -> Vec<JobId> {
        plan.jobs.into_iter().map(|Reverse((.., job))| job).filter(|&job| self.leaving.insert(job)).collect()
    }
}
