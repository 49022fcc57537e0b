//! Putting a group together again after its last holder has failed.
//!
//! Suspicions may have passed its second copies from node to node before that, so no survivor need have them all. But
//! a node gets a job's tables before it acknowledges any change of that job. So the survivor that has applied most of a
//! job's changes has tables with every acknowledged one, and each page that those name is on some survivor.
//!
//! The map makes one survivor the heir, and the others its donors. They send it their tables, and it keeps the newest of
//! each job. Until it has heard them all it takes only changes that skip none, frees nothing, and overwrites no donor's
//! tables. It then pulls the pages that it lacks, and only then lets an incoming node finish, which releases the donors.
//! What is still missing is lost, and its job is told. See journal/bugs/false-verdicts-lost-pages.md.

use std::collections::BTreeSet;

use sk_protocol::ids::{Epoch, JobId, NodeId, NodeName};
use sk_protocol::memory::{Change, JobKey, MAX_PAGES, Step, Upstream};
use sk_protocol::page::PageVersion;
use sk_protocol::placement::{GroupId, RECOVERY_SINCE};

use super::Node;
use crate::store::Page;

impl<F: Page> Node<F> {
    /// Whether the heir has yet to get this donor's tables, as far as we know.
    pub(super) fn owes_tables(&self, group: GroupId, node: NodeId) -> bool {
        self.view.placement.group(group).donors.contains(&node) && !self.donated.contains(&(group, node))
    }

    /// Whether we are the heir, and some donor may have newer tables than ours.
    pub(super) fn awaits_donors(&self, id: GroupId) -> bool {
        let group = self.view.placement.group(id);
        group.donors.iter().any(|&donor| self.owes_tables(id, donor)) && group.head() == Some(self.me)
    }

    /// Whether what this node's tables lack of the group is really gone.
    pub fn holds(&self, id: GroupId) -> bool {
        self.group(id).is_some_and(|group| group.holders.contains(&self.me)) && !self.awaits_donors(id)
    }

    /// The donors that this node waits for, in any group.
    pub fn awaited_donors(&self) -> BTreeSet<NodeName> {
        let groups = self.view.placement.iter().filter(|&(id, _)| self.awaits_donors(id));
        let donors = groups.flat_map(|(id, group)| group.donors.iter().map(move |&donor| (id, donor)));
        donors.filter(|&(id, donor)| self.owes_tables(id, donor)).map(|(_, donor)| donor.name).collect()
    }

    pub(super) fn is_donation(&self, from: NodeId, group: GroupId, epoch: Epoch) -> bool {
        self.group(group).is_some_and(|group| group.head() == Some(self.me) && group.changed <= epoch)
            && self.owes_tables(group, from)
    }

    /// Whether a change has to wait for a donor. Its writer is asked for it again when that has been heard.
    pub(super) fn must_wait_for_donors(&self, change: &Change, step: Step) -> bool {
        if !self.awaits_donors(step.group) {
            return false;
        }
        let applied = self.store.shards(step.group).get(&change.job).map_or(0, |shard| shard.applied.0);
        step.sequence.0.saturating_sub(applied) > 1
            || change.edit.source().is_some()
            || super::apply::frees_all(&change.edit)
            || self.next_in(step.group).is_some_and(|next| self.owes_tables(step.group, next))
    }

    pub(super) fn finish_donation(&mut self, group: GroupId, donor: NodeId) {
        self.donated.insert((group, donor));
        self.resume_after_a_donor(group);
    }

    /// A donor has been heard or fenced. If it was the last one, what has been put off is done now.
    pub(super) fn resume_after_a_donor(&mut self, group: GroupId) {
        self.free_ended_jobs(group);
        self.trim_dead_jobs(group, |_| true);
        self.ask_to_resend(vec![group]);
    }

    /// The heir sends a donor tables only when it has the donor's own.
    pub(super) fn note_own_donation(&mut self, group: GroupId) {
        if self.owes_tables(group, self.me) {
            self.donated.insert((group, self.me));
            self.handovers.remove(&group);
        }
    }

    /// Whether we head a group that has lost its last holder at some time.
    fn has_inherited(&self, group: GroupId) -> bool {
        let group = self.view.placement.group(group);
        !group.lost_with.is_empty() && group.head() == Some(self.me) && self.view.version >= RECOVERY_SINCE
    }

    fn is_heir(&self, group: GroupId) -> bool {
        self.has_inherited(group) && self.view.placement.group(group).holders.len() == 1
    }

    /// The donors drop their pages when the next node has filled, so those would be left with one copy. An heir
    /// without room must let that happen, since it can give no group away before.
    pub(super) fn is_still_collecting(&self, group: GroupId) -> bool {
        self.is_heir(group) && !self.is_short_of_room() && self.store.wanted_count(group) > 0
    }

    /// For a change that has been applied. A repeat is answered again, since the first report's link may have broken.
    pub(super) fn report_losses(&mut self, change: &Change, Step { group, sequence, .. }: Step) {
        if !self.has_inherited(group) {
            return;
        }
        let (job, shards) = (change.job, self.store.shards(group));
        let report = shards.get(&job).and_then(|shard| {
            if shard.gap_before == Some(sequence) {
                return Some(Upstream::LostChanges { job, group });
            }
            let pages: Vec<_> =
                change.edit.is_roll_call().then(|| shard.lost_live_pages())?.take(MAX_PAGES).collect();
            (!pages.is_empty()).then_some(Upstream::LostPages { job, group, pages })
        });
        drop(shards);
        report.into_iter().for_each(|report| self.reply(self.writers.of(job), report));
    }

    pub(super) fn report_lost_pages(&mut self, job: JobKey, group: GroupId, pages: Vec<PageVersion>) {
        if self.is_heir(group) && !pages.is_empty() {
            self.reply(self.writers.of(job), Upstream::LostPages { job, group, pages });
        }
    }

    /// The jobs of which this node knows that pages are gone with failed nodes.
    pub fn jobs_with_losses(&self) -> BTreeSet<JobId> {
        let mut jobs = BTreeSet::new();
        for group in self.store.groups().filter(|&group| self.has_inherited(group)) {
            let shards = self.store.shards(group);
            jobs.extend(
                shards.iter().filter(|(_, shard)| shard.lost_count() > 0).map(|(job, _)| job.attempt.job),
            );
        }
        jobs
    }
}
