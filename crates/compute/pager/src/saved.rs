//! Writes flushed spaces' tables to a checkpoint, and reads them back in another shim.
//!
//! A table has the digest of every stored page, so a resumed job checks what it fetches just as the first one did.

use std::io::{self, ErrorKind};
use std::time::Duration;

use sk_cache::control::saved::{self, Outline, StoredRegion};
use sk_cache::table::{Extent, Inheritance, Origin, PAGE, Page, REGION, SHARED_SPACE, Stored, region_pages};
use sk_cache::{Cache, Prefetch, sharing};
use sk_manifest::{PagerState, Reader, Region, Table, Writer};
use sk_protocol::page::{Bank, Digest, SpaceId};
use sk_sys::agent::Agent;
use sk_sys::userfaultfd::Userfaultfd;

use crate::job::{Job, WarmRegion};
use crate::{JobMemory, Space};

const VERSION_BYTES: usize = size_of::<Digest>() + size_of::<Bank>();
const PREFETCHES_AT_ONCE: usize = 8;
const FEEDING_INTERVAL: Duration = Duration::from_micros(250);

impl JobMemory {
    pub fn state(&self) -> PagerState {
        self.job.state()
    }

    /// The job must be frozen, and have been flushed since.
    pub fn save_table(&self, space: &Space, to: &mut Writer) -> io::Result<()> {
        save(&self.job.cache, space.id(), to)
    }

    pub fn save_shared_table(&self, to: &mut Writer) -> io::Result<()> {
        save(&self.job.cache, SHARED_SPACE, to)
    }

    /// Starts paging an address space by its saved table. `origin_at` gives what lies behind an address.
    ///
    /// The caller registers the paged mappings afterwards. They must have no pages.
    pub fn restore_space(
        &self,
        uffd: Userfaultfd,
        agent: Agent,
        from: &mut Reader,
        origin_at: impl Fn(u64) -> Origin,
    ) -> io::Result<Space> {
        let Table { space: id, extents, grown, regions } = from.read()?;
        let space = self.adopt_as(id, uffd, agent)?;
        let restore = |saved: sk_manifest::Extent| {
            let inheritance = match (saved.omitted_on_fork, saved.wiped_on_fork) {
                (true, _) => Inheritance::Omit,
                (false, true) => Inheritance::Wipe,
                (false, false) => Inheritance::Copy,
            };
            Extent::numbered(
                saved.pages.clone(),
                saved.first,
                origin_at(saved.pages.start * PAGE),
                inheritance,
            )
        };
        saved::restore_outline(
            &self.job.cache,
            id,
            Outline { extents: extents.into_iter().map(restore).collect(), grown },
        );
        let warm = restore_regions(&self.job.cache, id, regions, from)?;
        self.job.warm_regions.lock().extend(warm);
        Ok(space)
    }

    /// Call it before any shared object is read.
    pub fn restore_shared_table(&self, from: &mut Reader) -> io::Result<()> {
        restore_regions(&self.job.cache, SHARED_SPACE, from.read::<Table>()?.regions, from).map(drop)
    }

    /// Call it after the last table, so that the restored pages count against the job's reservation.
    /// It begins to fetch what was cached.
    pub fn finish_restoring(&self) {
        sharing::recount(&self.job.cache);
        self.job.cache.settle();
        let (job, regions) = (self.job.clone(), std::mem::take(&mut *self.job.warm_regions.lock()));
        // Without it the job is only slower for a while.
        _ = self.job.spawn("warm-up", move || warm_up(&job, regions));
    }
}

fn save(cache: &Cache, space: SpaceId, to: &mut Writer) -> io::Result<()> {
    let outline =
        || saved::outline(cache, space).ok_or_else(|| io::Error::other("a process has been killed"));
    let (Outline { extents, grown }, indexes) = (outline()?, saved::stored_regions(cache, space));
    let extents = extents.into_iter().map(|extent| sk_manifest::Extent {
        first: extent.numbers().start.0,
        wiped_on_fork: extent.inheritance == Inheritance::Wipe,
        omitted_on_fork: extent.inheritance == Inheritance::Omit,
        pages: extent.pages,
    });
    to.write(&Table { space, extents: extents.collect(), grown, regions: indexes.len() as u64 })?;
    for index in indexes {
        let StoredRegion { pages, is_whole } = saved::region(cache, space, index);
        let (stored, warm) =
            (bitmap(pages.iter().map(|it| it.0)), bitmap(saved::warm_pages(cache, space, index)));
        let mut versions = Vec::with_capacity(pages.len() * VERSION_BYTES);
        for (_, Stored { digest, bank }) in pages {
            versions.extend(digest.0);
            versions.push(bank.0);
        }
        to.write(&Region { index, is_whole, stored, versions: versions.into(), warm })?;
    }
    // A space that has closed meanwhile has given empty regions, which would read as zeros.
    outline().map(drop)
}

fn bitmap(pages: impl IntoIterator<Item = Page>) -> [u64; 8] {
    let mut bits = [0; 8];
    pages.into_iter().for_each(|page| bits[(page % REGION / 64) as usize] |= 1 << (page % 64));
    bits
}

fn pages_in(region: u64, bits: [u64; 8]) -> impl Iterator<Item = Page> + Clone {
    region_pages(region).filter(move |page| bits[(page % REGION / 64) as usize] >> (page % 64) & 1 == 1)
}

/// Feeds the event loops only while they have no prefetch of their own, and ends once the cache is nearly full.
fn warm_up(job: &Job, regions: Vec<WarmRegion>) {
    let cache = &job.cache;
    let mut prefetches = regions
        .chunk_by(|a, b| a.0 == b.0)
        .flat_map(|regions| {
            let mut pages = regions.iter().flat_map(|&(_, index, bits)| pages_in(index, bits));
            std::iter::from_fn(move || {
                let batch: Vec<_> = pages.by_ref().take(Prefetch::MOST_SCATTERED).collect();
                (!batch.is_empty()).then(|| Prefetch::Scattered(regions[0].0, batch))
            })
        })
        .peekable();
    let room_needed = (2 * PREFETCHES_AT_ONCE * Prefetch::MOST_SCATTERED) as i64;
    while prefetches.peek().is_some() && !job.signals.is_closed() && cache.budget().spare_room() > room_needed
    {
        if cache.has_prefetches() {
            std::thread::sleep(FEEDING_INTERVAL);
        } else {
            cache.prefetch(Vec::from_iter(prefetches.by_ref().take(PREFETCHES_AT_ONCE)));
        }
    }
}

fn restore_regions(
    cache: &Cache,
    space: SpaceId,
    count: u64,
    from: &mut Reader,
) -> io::Result<Vec<WarmRegion>> {
    let mut warm_regions = Vec::new();
    for _ in 0..count {
        let Region { index, is_whole, stored, versions, warm } = from.read()?;
        let pages = pages_in(index, stored);
        warm_regions.extend((warm != [0; 8]).then_some((space, index, warm)));
        if pages.clone().count() * VERSION_BYTES != versions.len() {
            return Err(io::Error::new(ErrorKind::InvalidData, "a saved region lacks digests"));
        }
        let versions = versions.as_chunks::<VERSION_BYTES>().0.iter();
        let versions =
            versions.map(|&[digest @ .., bank]| Stored { digest: Digest(digest), bank: Bank(bank) });
        saved::restore_region(
            cache,
            space,
            index,
            &StoredRegion { pages: pages.zip(versions).collect(), is_whole },
        );
    }
    Ok(warm_regions)
}
