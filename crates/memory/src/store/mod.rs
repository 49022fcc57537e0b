//! All that a memory node holds: groups, then jobs, then regions, then tables and frames.
//!
//! `F` is a shared handle to one page's contents. Each group has a lock of its own, held only for work on
//! tables, so a read waits for no socket and for no other group.

mod region;
mod shard;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Deref;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
pub use region::Contents;
pub use shard::Shard;
use sk_protocol::ids::AttemptId;
use sk_protocol::memory::{Found, JobKey};
use sk_protocol::page::PageVersion;
use sk_protocol::placement::GroupId;

pub trait Page: Clone + Deref<Target: Deref<Target = [u8]>> {}

impl<F: Clone + Deref<Target: Deref<Target = [u8]>>> Page for F {}

pub type Shards<F> = BTreeMap<JobKey, Shard<F>>;

pub struct Store<F> {
    groups: Vec<RwLock<Shards<F>>>,
}

impl<F: Page> Store<F> {
    pub fn new(group_count: u16) -> Self {
        Self { groups: (0..group_count).map(|_| RwLock::default()).collect() }
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<F> {
        (0..self.groups.len() as u16).map(GroupId)
    }

    pub fn group_of(&self, attempt: AttemptId, region: u64) -> GroupId {
        GroupId::of(attempt, region, self.groups.len() as u16)
    }

    pub fn shards(&self, group: GroupId) -> RwLockReadGuard<'_, Shards<F>> {
        self.groups[group.index()].read()
    }

    pub fn shards_mut(&self, group: GroupId) -> RwLockWriteGuard<'_, Shards<F>> {
        self.groups[group.index()].write()
    }

    /// Does not check contents: the reader will.
    pub fn read(&self, job: JobKey, pages: &[PageVersion]) -> Vec<Option<F>> {
        let mut frames = Vec::with_capacity(pages.len());
        for run in pages.chunk_by(in_one_region) {
            let shards = self.shards(self.group_of(job.attempt, run[0].number.region()));
            let shard = shards.get(&job);
            // Cloning a handle stalls the CPU, which would keep the lookups' cache misses from overlapping.
            let found: Vec<Option<&F>> = run.iter().map(|&page| shard?.frame(page)).collect();
            frames.extend(found.into_iter().map(Option::<&F>::cloned));
        }
        frames
    }

    /// Gives a page only if it is intact. A corrupt one is thrown away, and is wanted from then on.
    pub fn read_checked(&self, job: JobKey, page: PageVersion) -> Result<F, Found> {
        let group = self.group_of(job.attempt, page.number.region());
        let entry = self
            .shards(group)
            .get(&job)
            .and_then(|shard| Some((shard.digest_key, shard.contents(page)?.clone())));
        match entry.ok_or(Found::Absent)? {
            (digest_key, Contents::Held(frame)) if page.matches(digest_key, &frame) => return Ok(frame),
            (_, Contents::Held(_)) => {
                tracing::warn!(job = %job.attempt.job, page = %page.number, "found a corrupt page");
                if let Some(shard) = self.shards_mut(group).get_mut(&job) {
                    shard.set_contents(page, Contents::Wanted);
                }
            }
            (_, Contents::Wanted | Contents::Lost) => {}
        }
        Err(Found::Damaged)
    }

    pub fn regions(&self, group: GroupId) -> Vec<(JobKey, u64)> {
        let shards = self.shards(group);
        shards.iter().flat_map(|(&job, shard)| shard.regions().map(move |region| (job, region))).collect()
    }

    /// The pages of a region whose contents are here.
    pub fn held(&self, job: JobKey, region: u64) -> Vec<PageVersion> {
        let shards = self.shards(self.group_of(job.attempt, region));
        shards.get(&job).map(|shard| shard.held(region)).unwrap_or_default()
    }

    pub fn wanted_count(&self, group: GroupId) -> usize {
        self.shards(group).values().map(Shard::wanted_count).sum()
    }

    pub fn frame_count(&self, job: JobKey) -> usize {
        self.groups().filter_map(|group| self.shards(group).get(&job).map(Shard::frame_count)).sum()
    }
}

pub fn in_one_region(a: &PageVersion, b: &PageVersion) -> bool {
    a.number.region() == b.number.region()
}
