//! Giving an incoming node a group's page tables.
//!
//! Tables travel in order with changes, and are a three-hundredth of the data. From then on the incoming node
//! applies changes like any holder, and fetches only versions that its tables still name. So a copy that is slow
//! to arrive can never bring back a page that was overwritten or discarded meanwhile.

use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::memory::{Downstream, JobKey, ShardImage};
use sk_protocol::placement::GroupId;

use super::{Action, Node};
use crate::store::{Page, Shard};

impl<F: Page> Node<F> {
    /// Sends the rest of one group's tables to a node that has room. Returns whether there was such a group.
    pub fn hand_over_next(&mut self, has_room: impl Fn(NodeId) -> bool) -> bool {
        let mut due = self.handovers.keys().filter_map(|&group| Some((group, self.next_in(group)?)));
        let Some((group, to)) = due.find(|&(_, to)| has_room(to)) else { return false };
        let jobs: Vec<JobKey> = self.store.shards(group).keys().copied().collect();
        jobs.iter().for_each(|&job| self.hand_over_shard(group, job));
        self.handovers.remove(&group);
        self.send(to, Downstream::TablesDone { epoch: self.view.placement.epoch, group, jobs });
        true
    }

    pub fn has_handovers(&self) -> bool {
        !self.handovers.is_empty()
    }

    pub(super) fn restart_handover(&mut self, group: GroupId) {
        self.handovers.remove(&group);
        if self.next_in(group).is_some_and(|next| self.view.placement.group(group).incoming == Some(next)) {
            self.handovers.entry(group).or_default();
        }
    }

    /// Does nothing unless the next node still needs this job's tables.
    pub(super) fn hand_over_shard(&mut self, group: GroupId, job: JobKey) {
        if self.handovers.get_mut(&group).is_some_and(|sent| sent.insert(job)) {
            let tables = self.store.shards(group).get(&job).map(Shard::image);
            if let (Some(to), Some(tables)) = (self.next_in(group), tables) {
                self.send(to, Downstream::Tables { epoch: self.view.placement.epoch, group, job, tables });
            }
        }
    }

    pub(super) fn is_handed_over(&self, from: NodeId, group: GroupId, epoch: Epoch) -> bool {
        self.group(group).is_some_and(|group| {
            group.incoming == Some(self.me) && group.before(self.me) == Some(from) && group.changed <= epoch
        })
    }

    pub(super) fn install_tables(&mut self, group: GroupId, job: JobKey, tables: ShardImage) {
        if !self.view.is_fenced(job.owner) {
            let mut shards = self.store.shards_mut(group);
            let old = shards.remove(&job);
            shards.insert(job, Shard::from_image(tables, old));
        }
    }

    /// A node that held the group before may still have jobs that have ended since.
    pub(super) fn finish_tables(&mut self, group: GroupId, jobs: &[JobKey]) {
        self.store.shards_mut(group).retain(|job, _| jobs.contains(job));
        self.described.insert(group);
    }

    fn send(&mut self, to: NodeId, message: Downstream) {
        self.actions.push(Action::Forward { to, message, frames: Vec::new() });
    }
}
