//! Giving an incoming node a group's page tables.
//!
//! Tables travel in order with changes, and are a three-hundredth of the data. From then on the incoming node
//! applies changes like any holder, and fetches only versions that its tables still name. So a copy that is slow
//! to arrive can never bring back a page that was overwritten or discarded meanwhile.
//!
//! Forks can make a shard's tables as large as they like, so those go in parts, between other jobs' changes. The
//! shard takes no change until the last part has gone, and its writer is then asked to send them again.
//!
//! An incoming node passes the tables on to a returning one in the same way, and so does a donor to [an heir](super::recovery).

use std::collections::BTreeMap;

use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::memory::{Downstream, JobKey, ShardImage};
use sk_protocol::placement::GroupId;

use super::checkpoints::trim_if_dead;
use super::{Action, Node};
use crate::store::{ImageCursor, Page, Shard};

/// About what a part takes on the wire. Making or installing one holds up other changes for a few milliseconds.
pub const PART_BYTES: usize = 256 << 10;

/// How far the next node has got with each of a group's jobs.
pub type Handover = BTreeMap<JobKey, Progress>;

pub enum Progress {
    Sending(ImageCursor),
    Sent,
}

/// A shard whose last part has yet to come. The old one serves reads until then.
pub struct Arriving<F> {
    shard: Shard<F>,
    next_part: u64,
}

impl<F: Page> Node<F> {
    /// Sends some tables to a node that has room. Returns whether there was such a node.
    pub fn hand_over_next(&mut self, has_room: impl Fn(NodeId) -> bool) -> bool {
        let due = self
            .handovers
            .iter()
            .filter_map(|(&group, jobs)| Some((group, self.recipient_of_tables(group)?, jobs)));
        let due: Vec<_> = due.filter(|&(_, to, _)| has_room(to)).collect();
        // Those that are half sent go first, since their jobs may be waiting.
        let half_sent = due.iter().find_map(|&(group, _, jobs)| {
            let (&job, _) = jobs.iter().find(|(_, progress)| matches!(progress, Progress::Sending(_)))?;
            Some((group, job))
        });
        if let Some((group, job)) = half_sent {
            self.hand_over_part(group, job);
            return true;
        }
        let Some(&(group, to, _)) = due.iter().find(|&&(group, ..)| self.may_hand_over(group)) else {
            return false;
        };
        let jobs: Vec<JobKey> = self.store.shards(group).keys().copied().collect();
        if jobs.iter().all(|&job| self.hand_over_part(group, job)) {
            self.handovers.remove(&group);
            self.send(to, Downstream::TablesDone { epoch: self.view.placement.epoch, group, jobs });
        }
        true
    }

    pub fn has_handovers(&self) -> bool {
        let is_half_sent = |progress: &Progress| matches!(progress, Progress::Sending(_));
        self.handovers
            .iter()
            .any(|(&group, jobs)| self.may_hand_over(group) || jobs.values().any(is_half_sent))
    }

    fn may_hand_over(&self, group: GroupId) -> bool {
        self.owes_tables(group, self.me) || (self.has_all_tables(group) && !self.is_still_collecting(group))
    }

    pub(super) fn recipient_of_tables(&self, id: GroupId) -> Option<NodeId> {
        let group = self.view.placement.group(id);
        if self.owes_tables(id, self.me) {
            group.head()
        } else {
            group.after(self.me).filter(|&next| group.is_joining(next))
        }
    }

    /// For a simulator, whose shards are tiny.
    pub fn with_part_bytes(self, part_bytes: usize) -> Self {
        Self { part_bytes, ..self }
    }

    pub(super) fn restart_handover(&mut self, group: GroupId) {
        self.handovers.remove(&group);
        self.reopen_handover(group);
    }

    /// Does nothing unless some node needs our tables.
    fn reopen_handover(&mut self, group: GroupId) -> Option<&mut Handover> {
        self.recipient_of_tables(group).map(|_| self.handovers.entry(group).or_default())
    }

    pub(super) fn has_all_tables(&self, group: GroupId) -> bool {
        self.described.contains(&group) || self.holds(group)
    }

    pub(super) fn is_half_sent(&self, group: GroupId, job: JobKey) -> bool {
        matches!(self.handovers.get(&group).and_then(|jobs| jobs.get(&job)), Some(Progress::Sending(_)))
    }

    /// Sends the next part of this job's tables, if the next node needs one. Returns whether it needs no more.
    pub(super) fn hand_over_part(&mut self, group: GroupId, job: JobKey) -> bool {
        let (to, was_half_sent) = (self.recipient_of_tables(group), self.is_half_sent(group, job));
        let (Some(to), Some(jobs)) = (to, self.handovers.get_mut(&group)) else { return true };
        let cursor = match jobs.insert(job, Progress::Sent) {
            Some(Progress::Sent) => return true,
            Some(Progress::Sending(cursor)) => Some(cursor),
            None => None,
        };
        let tables = self.store.shards(group).get(&job).map(|shard| {
            let mut cursor = cursor.unwrap_or_else(|| shard.begin_image());
            let tables = shard.image_part(&mut cursor, self.part_bytes);
            if !tables.is_last {
                jobs.insert(job, Progress::Sending(cursor));
            }
            tables
        });
        if let Some(tables) = tables {
            self.send(to, Downstream::Tables { epoch: self.view.placement.epoch, group, job, tables });
        }
        let is_sent = !self.is_half_sent(group, job);
        if is_sent && was_half_sent {
            self.ask_to_resend(vec![group]);
        }
        is_sent
    }

    pub(super) fn is_handed_over(&self, from: NodeId, group: GroupId, epoch: Epoch) -> bool {
        self.group(group).is_some_and(|group| {
            group.is_joining(self.me) && group.before(self.me) == Some(from) && group.changed <= epoch
        })
    }

    pub(super) fn install_tables(&mut self, from: NodeId, group: GroupId, job: JobKey, tables: ShardImage) {
        self.note_own_donation(group);
        let is_donated = self.awaits_donors(group);
        let begun = self.arriving.remove(&(group, from, job)).filter(|begun| begun.next_part == tables.part);
        let first = || (tables.part == 0).then(|| Shard::new(tables.digest_key));
        let shard = begun.map(|begun| begun.shard).or_else(first);
        let Some(mut shard) = shard.filter(|_| !self.view.is_abandoned(job)) else { return };
        let (next_part, is_last) = (tables.part + 1, tables.is_last);
        let mut shards = self.store.shards_mut(group);
        if is_donated && shards.get(&job).is_some_and(|own| own.applied >= tables.applied) {
            return;
        }
        shard.add_image_part(tables, shards.get(&job));
        if is_last {
            if !is_donated {
                trim_if_dead(&self.view, job, &mut shard);
            }
            // A resumed or moved job's first change names its pages without carrying them. This node may have reported
            // the group as filled already, so it must take them from the job's earlier stay, and not wait for a pull.
            // An heir's own shard may also have taken writes since the first part came.
            let digest_key = shard.digest_key;
            shards
                .iter()
                .filter(|&(&other, stay)| {
                    (other != job || is_donated)
                        && other.attempt.job == job.attempt.job
                        && stay.digest_key == digest_key
                })
                .for_each(|(_, stay)| shard.fill_from(stay));
            let _freed = shards.insert(job, shard);
            drop(shards);
            // Whatever the next node has got from here is outdated, and changes that waited for it must come again.
            if let Some(Progress::Sending(_)) = self.reopen_handover(group).and_then(|jobs| jobs.remove(&job))
            {
                self.ask_to_resend(vec![group]);
            }
        } else {
            self.arriving.insert((group, from, job), Arriving { shard, next_part });
        }
    }

    /// A node that held the group before may still have jobs that have ended since.
    pub(super) fn finish_tables(&mut self, group: GroupId, jobs: &[JobKey]) {
        self.note_own_donation(group);
        self.arriving.retain(|&(other, ..), _| other != group);
        self.store.shards_mut(group).retain(|job, _| jobs.contains(job));
        self.described.insert(group);
        self.free_ended_jobs(group);
        self.trim_dead_jobs(group, |_| true);
        self.reopen_handover(group);
    }

    fn send(&mut self, to: NodeId, message: Downstream) {
        self.actions.push(Action::Forward { to, message, frames: Vec::new() });
    }
}
