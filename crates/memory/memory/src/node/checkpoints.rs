//! What a node does with checkpoints of its own accord. Making and forgetting them are ordinary changes.
//!
//! A checkpoint is a set of spaces in its job's own shard. So a page that has not changed since has one record, and is
//! repaired, compressed and spilled once.

use sk_protocol::checkpoints::Generation;
use sk_protocol::memory::{JobKey, Upstream, Writer};
use sk_protocol::placement::GroupId;
use sk_protocol::view::RackView;

use super::Node;
use crate::store::{Page, Shard};

/// Whether only the checkpoints under this key can ever be used again. The copies of its live spaces may even differ.
fn has_died(view: &RackView, job: JobKey) -> bool {
    view.checkpoints.contains(&job) && view.is_fenced(job.owner)
}

/// Drops what no attempt of the job can use any more. Its reservation may have gone to another job.
pub(super) fn trim_if_dead<F: Page>(view: &RackView, job: JobKey, shard: &mut Shard<F>) {
    if has_died(view, job) {
        shard.drop_live_spaces();
    }
    if view.requeued.contains(&job) {
        shard.forget_checkpoint(Generation::PINNED);
    }
}

impl<F: Page> Node<F> {
    /// Every node of a chain does this when it gets the view.
    pub(super) fn free_jobs_that_have_died_since(&mut self, earlier: &RackView) {
        let jobs = self.view.checkpoints.iter().copied();
        let died = jobs.filter(|&job| has_died(&self.view, job) && !earlier.is_fenced(job.owner));
        for job in died.chain(self.view.requeued.difference(&earlier.requeued).copied()) {
            for group in self.store.groups() {
                self.store
                    .shards_mut(group)
                    .entry(job)
                    .and_modify(|shard| trim_if_dead(&self.view, job, shard));
                self.handovers.get_mut(&group).map(|progress| progress.remove(&job));
            }
        }
    }

    /// A full node does this before it ends any job. The writers' own `Forget` would wait behind the refused writes.
    pub(super) fn drop_checkpoints(&mut self) {
        let mut changed = Vec::new();
        for group in self.store.groups() {
            for shard in
                self.store.shards_mut(group).values_mut().filter(|shard| shard.has_standby_checkpoints())
            {
                shard.forget_checkpoints(Some(Generation::PINNED));
                changed.push(group);
            }
        }
        changed.dedup();
        // An incoming node would otherwise want the dropped pages for ever.
        changed.iter().for_each(|&group| self.restart_handover(group));
        self.ask_to_resend(changed);
    }

    pub(super) fn report_not_kept(&mut self, job: JobKey, group: GroupId) {
        let to = self.previous_in(group).map_or(self.writers.of(job), Writer::from);
        self.reply(to, Upstream::NotKept { job, group });
    }
}
