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

/// Drops what no attempt of the job can use any more. Its reservation may have gone to another job. Says whether it is dead.
pub(super) fn trim_if_dead<F: Page>(view: &RackView, job: JobKey, shard: &mut Shard<F>) -> bool {
    let (is_dead, is_requeued) = (has_died(view, job), view.requeued.contains(&job));
    if is_dead {
        shard.drop_live_spaces();
    }
    if is_requeued {
        shard.forget_checkpoint(Generation::PINNED);
    }
    is_dead || is_requeued
}

impl<F: Page> Node<F> {
    /// Every node of a chain does this when it gets the view.
    pub(super) fn free_jobs_that_have_died_since(&mut self, earlier: &RackView) {
        let jobs = self.view.checkpoints.iter().copied();
        let died = jobs.filter(|&job| has_died(&self.view, job) && !earlier.is_fenced(job.owner));
        let jobs: Vec<_> = died.chain(self.view.requeued.difference(&earlier.requeued).copied()).collect();
        if !jobs.is_empty() {
            self.store.groups().for_each(|group| self.trim_dead_jobs(group, |job| jobs.contains(&job)));
        }
    }

    /// A node that has missed changes does so only when it has caught up. It may know a checkpoint's pages as live ones.
    pub(super) fn trim_dead_jobs(&mut self, group: GroupId, is_chosen: impl Fn(JobKey) -> bool) {
        if !self.has_all_tables(group) {
            return;
        }
        for (&job, shard) in self.store.shards_mut(group).iter_mut().filter(|(job, _)| is_chosen(**job)) {
            if trim_if_dead(&self.view, job, shard) {
                self.handovers.get_mut(&group).map(|progress| progress.remove(&job));
            }
        }
    }

    /// A full node does this before it ends any job. The writers' own `Forget` would wait behind the refused writes.
    pub(super) fn drop_checkpoints(&mut self) {
        let mut changed = Vec::new();
        // Where we have missed changes, a job may have resumed from the checkpoint.
        for group in self.store.groups().filter(|&group| self.has_all_tables(group)) {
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
