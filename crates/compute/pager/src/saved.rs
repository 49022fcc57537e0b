//! Writes flushed spaces' tables to a checkpoint, and reads them back in another shim.
//!
//! A table has the digest of every stored page, so a resumed job checks what it fetches just as the first one did.

use std::io::{self, ErrorKind};

use sk_cache::control::saved::{self, Outline, StoredRegion};
use sk_cache::table::{Extent, Inheritance, Origin, PAGE, REGION, SHARED_SPACE, Stored, region_pages};
use sk_cache::{Cache, sharing};
use sk_manifest::{PagerState, Reader, Region, Table, Writer};
use sk_protocol::page::{Bank, Digest, SpaceId};
use sk_sys::agent::Agent;
use sk_sys::userfaultfd::Userfaultfd;

use crate::{JobMemory, Space};

const VERSION_BYTES: usize = size_of::<Digest>() + size_of::<Bank>();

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
        restore_regions(&self.job.cache, id, regions, from).map(|()| space)
    }

    /// Call it before any shared object is read.
    pub fn restore_shared_table(&self, from: &mut Reader) -> io::Result<()> {
        restore_regions(&self.job.cache, SHARED_SPACE, from.read::<Table>()?.regions, from)
    }

    /// Call it after the last table, so that the restored pages count against the job's reservation.
    pub fn finish_restoring(&self) {
        sharing::recount(&self.job.cache);
        self.job.cache.settle();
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
        let (mut stored, mut versions) = ([0; 8], Vec::with_capacity(pages.len() * VERSION_BYTES));
        for (page, Stored { digest, bank }) in pages {
            stored[(page % REGION / 64) as usize] |= 1 << (page % 64);
            versions.extend(digest.0);
            versions.push(bank.0);
        }
        to.write(&Region { index, is_whole, stored, versions: versions.into() })?;
    }
    // A space that has closed meanwhile has given empty regions, which would read as zeros.
    outline().map(drop)
}

fn restore_regions(cache: &Cache, space: SpaceId, count: u64, from: &mut Reader) -> io::Result<()> {
    for _ in 0..count {
        let Region { index, is_whole, stored, versions } = from.read()?;
        let pages =
            region_pages(index).filter(|page| stored[(page % REGION / 64) as usize] >> (page % 64) & 1 == 1);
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
    Ok(())
}
