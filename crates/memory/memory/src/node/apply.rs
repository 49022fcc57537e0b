//! Applying a change in its turn, and passing it down each group's chain.

use std::collections::BTreeMap;

use sk_protocol::ids::NodeId;
use sk_protocol::memory::{Change, Downstream, Edit, JobKey, Step, Upstream, Writer};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_protocol::placement::GroupId;

use super::{Action, Node};
use crate::store::{Contents, Holding, Page, Shard, in_one_region};

/// A demand read may have to wait while so many are applied.
const STEPS_AT_ONCE: usize = 16;

/// A write's pages in one region, and that region's group.
type Run<'a, F> = (GroupId, &'a [PageVersion], &'a [F]);

pub(super) fn frees_all(edit: &Edit) -> bool {
    matches!(edit, Edit::Close | Edit::KeepOnly { .. })
}

impl<F: Page> Node<F> {
    pub(super) fn change(&mut self, writer: Writer, mut change: Change, frames: Vec<F>) {
        let from = writer.node;
        if self.view.is_fenced(change.job.owner) || (writer.job.is_some() && writer != change.job.into()) {
            return;
        }
        if from == change.job.owner && self.is_over_reservation(&change) {
            return self.reply(writer, Upstream::OverReservation { job: change.job });
        }
        match &mut change.edit {
            Edit::Close => self.writers.close(change.job),
            // A job that began after this was sent has a link of its own, on which its changes may have come first.
            Edit::KeepOnly { jobs } if from == change.job.owner => {
                jobs.extend(self.writers.jobs_since(from, change.epoch))
            }
            _ if writer.job.is_some() => self.writers.note_change(change.job, change.epoch),
            _ => {}
        }
        let runs = self.runs_by_group(&change, &frames);
        let runs_of = |group| {
            &runs[runs.partition_point(|run| run.0 < group)..runs.partition_point(|run| run.0 <= group)]
        };

        let mut onward = BTreeMap::<NodeId, Vec<Step>>::new();
        let mut held = Vec::new();
        let frees_all = frees_all(&change.edit);
        for (count, &step) in (1..).zip(&change.steps) {
            if count % STEPS_AT_ONCE == 0 {
                self.store.give_way();
            }
            if !self.is_sent_by_right(from, &change, step.group)
                || (!frees_all && self.is_half_sent(step.group, change.job))
                || self.must_wait_for_donors(&change, step)
                || !self.apply(&change, step, runs_of(step.group))
            {
                continue;
            }
            if from == change.job.owner {
                self.report_losses(&change, step);
            }
            match self.next_in(step.group) {
                Some(next) => {
                    if self.hand_over_part(step.group, change.job) {
                        onward.entry(next).or_default().push(step);
                    }
                }
                None => held.push((step.group, step.sequence)),
            }
        }
        for (to, steps) in onward {
            let runs = || steps.iter().flat_map(|step| runs_of(step.group));
            let frames = runs().flat_map(|(.., frames)| frames.iter().cloned()).collect();
            let edit = match &change.edit {
                Edit::Write { spaces, .. } => {
                    let pages = runs().flat_map(|(_, pages, _)| pages.iter().copied()).collect();
                    Edit::Write { spaces: spaces.clone(), pages }
                }
                other => other.clone(),
            };
            let message = Downstream::Change(Change { steps, edit, ..change });
            self.actions.push(Action::Forward { to, message, frames });
        }
        self.acknowledge(change.job, held);
    }

    fn runs_by_group<'a>(&self, change: &'a Change, frames: &'a [F]) -> Vec<Run<'a, F>> {
        let mut runs = Vec::with_capacity(change.steps.len());
        let mut rest = frames;
        for pages in change.edit.pages().chunk_by(in_one_region) {
            let group = self.store.group_of(change.job.attempt, pages[0].number.region());
            runs.push((group, pages, rest.split_off(..pages.len()).expect("a frame a page")));
        }
        runs.sort_by_key(|run| run.0);
        runs
    }

    /// The epoch check. A change from an earlier chain is dropped: its writer will learn of the new one.
    pub(super) fn is_sent_by_right(&self, from: NodeId, change: &Change, group: GroupId) -> bool {
        self.group(group).is_some_and(|group| {
            let sender =
                if group.head() == Some(self.me) { Some(change.job.owner) } else { group.before(self.me) };
            group.changed <= change.epoch && sender == Some(from)
        })
    }

    fn is_over_reservation(&self, change: &Change) -> bool {
        let is_over = |holding: &Holding| holding.pages * PAGE_BYTES as u64 > change.reservation_bytes;
        matches!(change.edit, Edit::Write { .. }) && self.holdings.get(&change.job).is_some_and(is_over)
    }

    /// Returns whether the change has taken effect, now or earlier. If not, one before it is still missing,
    /// or the checkpoint that it restores.
    fn apply(&mut self, change: &Change, step: Step, runs: &[Run<F>]) -> bool {
        let mut shards = self.store.shards_mut(step.group);
        let is_over = |job: &JobKey| match &change.edit {
            Edit::KeepOnly { jobs } => job.owner == change.job.owner && !jobs.contains(&job.attempt),
            _ => *job == change.job,
        };
        if frees_all(&change.edit) {
            // An earlier stay may have the pages of tables that are yet to come. The last of those frees what has ended.
            let may_free = self.has_all_tables(step.group);
            let _freed: Vec<_> = shards.extract_if(.., |job, _| may_free && is_over(job)).collect();
            drop(shards);
            return true;
        }
        let applied = shards.get(&change.job).map_or(0, |shard| shard.applied.0);
        let skips_some = step.sequence.0.saturating_sub(applied) > 1;
        if skips_some && !step.is_oldest {
            return false;
        }
        if let Some(from) = change.edit.source().filter(|_| applied == 0) {
            let checkpoint =
                if let Edit::Restore { generation, .. } = change.edit { Some(generation) } else { None };
            let source = shards.get(&from).filter(|it| it.digest_key == change.digest_key);
            let has_failed = !self.view.placement.group(step.group).lost_with.is_empty();
            let is_usable = |heir: &Shard<F>| checkpoint.is_none() || !has_failed || heir.lost_count() == 0;
            if let Some(heir) = source.and_then(|source| source.heir(checkpoint)).filter(is_usable) {
                shards.insert(change.job, heir);
            } else if checkpoint.is_some() {
                drop(shards);
                self.report_not_kept(change.job, step.group);
                return false;
            }
        }
        let shard = shards.entry(change.job).or_insert_with(|| Shard::new(change.digest_key));
        // Under another key its pages would later pass for the damage of a bad disk.
        if shard.digest_key != change.digest_key {
            return false;
        }
        if step.sequence > shard.applied {
            shard.reservation_bytes = change.reservation_bytes;
            shard.applied = step.sequence;
            if skips_some {
                (shard.has_gaps, shard.gap_before) = (true, Some(step.sequence));
            }
            match &change.edit {
                Edit::Write { spaces, .. } => {
                    runs.iter().for_each(|(_, pages, frames)| shard.write(spaces, pages, frames));
                    return true;
                }
                Edit::Fork { parent, child } => shard.fork(*parent, *child),
                Edit::Discard { space, pages } => shard.discard(*space, pages),
                Edit::SetLayout { space, layout } => shard.set_layout(*space, layout.clone()),
                Edit::DropSpace { space } => shard.drop_space(*space),
                Edit::Keep(generation) => shard.keep(*generation),
                Edit::Forget { except } => shard.forget_checkpoints(*except),
                Edit::Inherit { .. } | Edit::Restore { .. } => {}
                Edit::Close | Edit::KeepOnly { .. } => unreachable!("handled above"),
            }
        }
        // We may know a repeat's pages only from tables. Only current versions take contents.
        for (&page, frame) in runs.iter().flat_map(|&(_, pages, frames)| pages.iter().zip(frames)) {
            shard.set_contents(page, Contents::Held(frame.clone()));
        }
        true
    }
}
