//! All that a memory node holds: groups, then jobs, then regions, then tables and frames.
//!
//! `F` is a shared handle to one page's contents. Each group has a lock of its own, held only for work on
//! tables, so a read waits for no socket and for no other group.

mod codec;
mod contents;
mod moves;
mod plan;
mod read;
mod region;
mod shard;
mod slots;
#[cfg(test)]
pub(crate) mod tests;
mod versions;

use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use sk_protocol::ids::AttemptId;
use sk_protocol::memory::JobKey;
use sk_protocol::page::PageVersion;
use sk_protocol::placement::GroupId;

pub use self::contents::{Compressed, Contents, Form};
pub use self::moves::{Batch, Converted, Move};
pub use self::plan::{Census, Holding, Means, Plan};
pub use self::read::Ready;
pub use self::shard::{ImageCursor, Shard};
pub use self::slots::Slots;
pub use self::versions::Counts;

const SAMPLE_PAGES: usize = 64;

pub trait Page: Clone + Deref<Target: Deref<Target = [u8]>> {}

impl<F: Clone + Deref<Target: Deref<Target = [u8]>>> Page for F {}

pub type Shards<F> = BTreeMap<JobKey, Shard<F>>;

/// The frames and the disk in which pages take their other forms.
pub trait Media<F>: Send + Sync {
    /// Has `fill` write the new frames. Gives `None` if there are not that many to be had now.
    fn make_frames(&self, count: usize, fill: &mut dyn FnMut(&mut [&mut [u8]])) -> Option<Vec<F>>;
    fn write(&self, first_slot: u64, pages: &[&[u8]]) -> io::Result<()>;
    fn read(&self, first_slot: u64, pages: &mut [&mut [u8]]) -> io::Result<()>;
    /// A page that was read from the disk has failed its digest.
    fn note_corrupt_slot(&self) {}
    /// A long task has come to a point where it holds no lock of the store, so more urgent reads may be served.
    fn give_way(&self) {}
}

pub struct Store<F> {
    pub slots: Slots,
    media: Arc<dyn Media<F>>,
    groups: Vec<RwLock<Shards<F>>>,
}

impl<F: Page> Store<F> {
    pub fn new(group_count: u16, media: Arc<dyn Media<F>>) -> Self {
        Self { slots: Slots::default(), media, groups: (0..group_count).map(|_| RwLock::default()).collect() }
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

    /// See [`Media::give_way`].
    pub fn give_way(&self) {
        self.media.give_way();
    }

    pub fn regions(&self, group: GroupId) -> Vec<(JobKey, u64)> {
        let shards = self.shards(group);
        shards
            .iter()
            .flat_map(|(&job, shard)| shard.regions().map(move |(region, _)| (job, region)))
            .collect()
    }

    /// The pages of a region whose contents are here.
    pub fn held(&self, job: JobKey, region: u64) -> Vec<PageVersion> {
        let shards = self.shards(self.group_of(job.attempt, region));
        shards.get(&job).map(|shard| shard.held(region)).unwrap_or_default()
    }

    /// A few of the group's pages that are on disk, if any is. Each `turn` takes them from another region.
    pub fn spilled_sample(&self, group: GroupId, turn: usize) -> Option<(JobKey, Vec<PageVersion>)> {
        let shards = self.shards(group);
        let regions =
            shards.iter().flat_map(|(&job, shard)| shard.regions().map(move |region| (job, region)));
        let regions: Vec<_> = regions.filter(|(_, (_, region))| region.counts().spilled > 0).collect();
        let (job, (number, region)) = regions[turn.checked_rem(regions.len())?];
        let spilled = region.versions().filter(|version| version.contents.form() == Some(Form::Spilled));
        Some((job, spilled.take(SAMPLE_PAGES).map(|version| shard::page_of(number, version)).collect()))
    }

    pub fn has_compressed(&self, job: JobKey, region: u64) -> bool {
        let shards = self.shards(self.group_of(job.attempt, region));
        shards.get(&job).and_then(|shard| shard.region(region)).is_some_and(|one| one.counts().compressed > 0)
    }

    pub fn wanted_count(&self, group: GroupId) -> usize {
        self.shards(group).values().map(Shard::wanted_count).sum()
    }
}

pub fn in_one_region(a: &PageVersion, b: &PageVersion) -> bool {
    a.number.region() == b.number.region()
}
