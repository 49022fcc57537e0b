//! The promises, as they can be checked by someone who sees everything.

use std::collections::{BTreeMap, BTreeSet};

use sk_memory::store::Shard;
use sk_memory_client::MemoryLost;
use sk_protocol::ids::{Epoch, NodeId, Role};
use sk_protocol::memory::{Downstream, JobKey, Usage};
use sk_protocol::page::PageVersion;
use sk_protocol::placement::{COPIES, GroupId};
use sk_protocol::view::{Member, MemberState};

use super::compute::Write;
use super::memory::MemoryMachine;
use super::{Checked, TOLD_OF_LOSSES, World};
use crate::model::{DIGEST_KEY, Frame, Job, REGIONS};

type VersionKey = (JobKey, [u8; 12]);

#[derive(Default)]
pub struct History {
    /// The nodes that each version has been delivered to.
    copies: BTreeMap<VersionKey, BTreeSet<NodeId>>,
    corrupted: BTreeSet<VersionKey>,
    /// The last map in which each group had no second node to write to.
    last_alone: BTreeMap<GroupId, Epoch>,
    last_map: Epoch,
    /// What jobs have just been told.
    pub reported_losses: Vec<(JobKey, MemoryLost)>,
}

impl History {
    pub fn received(&mut self, node: NodeId, message: &Downstream) {
        if let Downstream::Change(change) = message {
            for page in change.edit.pages() {
                self.copies.entry((change.job, page.digest.0)).or_default().insert(node);
            }
        }
    }

    /// The heir shares the frames, and so their damage.
    pub fn inherited(&mut self, from: JobKey, heir: JobKey) {
        let damaged = self.corrupted.iter().filter(|(job, _)| *job == from);
        self.corrupted.extend(damaged.map(|&(_, digest)| (heir, digest)).collect::<Vec<_>>());
    }

    pub fn corrupted(&mut self, job: JobKey, page: PageVersion) {
        self.corrupted.insert((job, page.digest.0));
    }
}

impl World {
    /// Call this whenever the map may have changed.
    pub fn observe_map(&mut self) {
        let view = self.manager.view();
        if std::mem::replace(&mut self.history.last_map, view.placement.epoch) == view.placement.epoch {
            return;
        }
        let alive = view
            .members
            .iter()
            .filter(|(name, it)| name.role == Role::Memory && it.state != MemberState::Fenced);
        // No link between memory nodes is cut in these seeds, so it takes two suspects to leave a group no second node.
        let may_be_alone = !self.faults.has_false_verdicts || alive.count() <= COPIES;
        for (id, group) in view.placement.iter() {
            if group.changed == view.placement.epoch {
                self.trace(format_args!("group {id} is now {group:?}"));
            }
            if group.chain().count() < COPIES && may_be_alone {
                self.history.last_alone.insert(id, view.placement.epoch);
            }
        }
    }

    /// A dirty page leaves the cache only after two nodes have had it, unless there was no second node.
    pub fn check_acknowledged_writes(&mut self) -> Checked {
        let group_count = self.manager.view().placement.group_count();
        for machine in self.compute.values() {
            for Write { job, pages, map_epoch } in machine.released.take() {
                for page in pages.iter().filter(|_| machine.jobs.contains_key(&job.attempt)) {
                    page.is_evicted.set(true);
                    let group = GroupId::of(job.attempt, page.version.number.region(), group_count);
                    let was_alone =
                        self.history.last_alone.get(&group).is_some_and(|&epoch| epoch >= map_epoch);
                    let copies =
                        self.history.copies.get(&(job, page.version.digest.0)).map_or(0, BTreeSet::len);
                    if copies < if was_alone { 1 } else { COPIES } {
                        return Err(format!("{:?} was acknowledged with {copies} copies", page.version));
                    }
                }
            }
        }
        Ok(())
    }

    /// A job that is told of lost pages ends, and one node's failures must never lead to that.
    pub fn check_reported_losses(&mut self) -> Checked {
        for (job, loss) in std::mem::take(&mut self.history.reported_losses) {
            if self.faults.only_victim.is_some() && !self.manager.view().is_fenced(job.owner) {
                return Err(format!("{job:?} was told that {loss}"));
            }
            self.note(TOLD_OF_LOSSES, format_args!("{job:?}"));
            if self.has_shim(job) {
                self.end_job(job);
            }
        }
        Ok(())
    }

    /// A job may lose a page only to two faults, and is then told which nodes failed.
    pub fn check_loss(
        &mut self,
        job: JobKey,
        group: GroupId,
        page: PageVersion,
        loss: &MemoryLost,
    ) -> Checked {
        self.count("reads that ended in a reported loss");
        let is_fenced = self.manager.view().is_fenced(job.owner);
        if is_fenced || self.may_be_lost(job, group, page) {
            Ok(())
        } else {
            Err(format!("{page:?} of {job:?}, in group {group}, was given up: {loss}"))
        }
    }

    fn may_be_lost(&self, job: JobKey, group: GroupId, page: PageVersion) -> bool {
        self.lost_all_holders(group)
            || (self.faults.only_victim.is_none() && self.history.corrupted.contains(&(job, page.digest.0)))
    }

    pub fn lost_all_holders(&self, group: GroupId) -> bool {
        self.faults.only_victim.is_none() && !self.manager.view().placement.group(group).lost_with.is_empty()
    }

    /// What the rack still has to do, if anything.
    pub fn unfinished(&self) -> Option<&'static str> {
        let view = self.manager.view();
        let serves = |member: &Member| matches!(member.state, MemberState::Up | MemberState::Draining);
        let is_whole = |machine: &MemoryMachine| {
            machine.repair.is_none()
                && machine.store.groups().all(|group| machine.store.wanted_count(group) == 0)
        };
        let conditions = [
            (
                self.stopped.is_empty() && self.names.members.len() == 3 && view.members.values().all(serves),
                "a node is not up",
            ),
            (self.moves.iter().all(BTreeMap::is_empty), "a job is being moved"),
            (self.are_checkpoints_settled(), "a job is being saved or restored"),
            (self.memory.values().all(is_whole), "a node wants pages"),
            (view.placement.fully_replicated() && view.placement.is_settled(), "a group is being copied"),
            (self.compute.values().all(|machine| machine.is_idle()), "a change is unacknowledged"),
            (self.started().into_iter().all(|name| self.view_of(name).epoch == view.epoch), "a view is old"),
            (self.manager.is_idle() && self.network.is_empty(), "messages are under way"),
        ];
        conditions.into_iter().find(|(is_met, _)| !is_met).map(|(_, what)| what)
    }

    /// Both holders of each group have exactly what the model has, and nobody has anything else.
    pub fn check_final_state(&self) -> Checked {
        let jobs: BTreeMap<JobKey, &Job> = self
            .compute
            .values()
            .flat_map(|machine| {
                machine.jobs.iter().map(|(&attempt, job)| (JobKey { attempt, owner: machine.id }, job))
            })
            .collect();
        for (name, machine) in &self.memory {
            for (id, group) in self.manager.view().placement.iter() {
                let (shards, is_holder) =
                    (machine.store.shards(id), group.holders.contains(&machine.node.id()));
                if let Some(job) = shards.keys().find(|job| !is_holder || !jobs.contains_key(job)) {
                    return Err(format!("{name} has not reclaimed {job:?} in group {id}"));
                }
                for (&key, job) in jobs.iter().filter(|_| is_holder && !self.lost_all_holders(id)) {
                    self.check_shard(key, job, id, shards.get(&key).unwrap_or(&Shard::new(DIGEST_KEY)))
                        .map_err(|violation| format!("{name}, group {id}, {key:?}: {violation}"))?;
                }
            }
        }
        Ok(())
    }

    fn check_shard(&self, key: JobKey, job: &Job, group: GroupId, shard: &Shard<Frame>) -> Checked {
        let group_count = self.manager.view().placement.group_count();
        let mut versions = BTreeSet::new();
        let mut usage = Usage::default();
        shard.add_usage(&mut usage);
        for (&id, space) in &job.spaces {
            for region in
                (0..REGIONS).filter(|&region| GroupId::of(key.attempt, region, group_count) == group)
            {
                let expected = space
                    .pages
                    .values()
                    .map(|page| page.version)
                    .filter(|page| page.number.region() == region);
                let found: Vec<_> = shard.table(id, region).into_iter().flatten().collect();
                if !expected.clone().eq(found.iter().copied()) {
                    return Err(format!(
                        "space {id} has {found:?} instead of {:?}",
                        Vec::from_iter(expected)
                    ));
                }
                if let Some(page) =
                    found.iter().find(|&&page| !shard.has(page) && !self.may_be_lost(key, group, page))
                {
                    return Err(format!("{page:?} has no contents"));
                }
                versions.extend(found.iter().map(|page| page.digest.0));
            }
            let layout = usage.spaces.get(&id).and_then(|space| space.layout.clone());
            if GroupId::home_of(key.attempt, group_count) == group && layout != space.layout {
                return Err(format!("space {id} has the layout {layout:?} instead of {:?}", space.layout));
            }
        }
        // A full node may have dropped the checkpoint.
        let live = versions.len() as u64;
        let kept = self.checkpoints.of(key).into_iter().flat_map(|job| job.spaces.values());
        let kept = kept.flat_map(|space| space.pages.values()).map(|page| page.version);
        let is_here =
            |page: &PageVersion| GroupId::of(key.attempt, page.number.region(), group_count) == group;
        versions.extend(kept.filter(is_here).map(|page| page.digest.0));
        if ![live, versions.len() as u64].contains(&usage.frames)
            || usage.spaces.keys().any(|id| !job.spaces.contains_key(id))
        {
            return Err(format!("it keeps {usage:?} for {} versions", versions.len()));
        }
        Ok(())
    }
}
