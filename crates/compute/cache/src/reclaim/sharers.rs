//! Evicts a frame that forked processes share from all of them, one right after another.
//!
//! The frame is free only when the last has lost it. If each were left to choose for itself, all of them would lose most
//! of their pages before any room was made.

use std::collections::BTreeMap;

use sk_protocol::page::SpaceId;

use super::victims::{Batch, Judge, Search};
use crate::buffers::Buffer;
use crate::cache::Cache;
use crate::table::{Entry, Page, Places, REGION, Region};

/// For each space, the pages whose frames a relative has given up, in ascending order.
#[derive(Default)]
pub struct Sharers(BTreeMap<SpaceId, Vec<Page>>);

struct StillShared<'a>(&'a [Page]);

impl Judge for StillShared<'_> {
    fn victims(&mut self, _: SpaceId, index: u64, region: &Region, places: Places) -> Places {
        places.filter(|place| {
            let entry = region.entry(place);
            entry.is_settled()
                && entry.has(Entry::SHARED)
                && self.0.binary_search(&(index * REGION + place)).is_ok()
        })
    }
}

impl Sharers {
    /// Notes who else has the frames of a batch that has just been claimed.
    pub fn follow(&mut self, cache: &Cache, batch: &Batch) {
        let id = batch.space.id;
        for part in batch.parts.iter().filter(|_| cache.budget.counts().shared > 0) {
            cache.shards.with(part.protection.pages.start, |locked| {
                let (parts, victims) = (&locked.shard.parts, [&part.suspects, &part.clean]);
                for pages in victims.into_iter().flat_map(|it| it.chunk_by(|a, b| a / REGION == b / REGION)) {
                    let ours = parts[&id].table.region(pages[0]).expect("its pages are busy");
                    if pages.iter().all(|&page| ours.frame(page).is_none()) {
                        continue;
                    }
                    for (&other, part) in parts.iter().filter(|(other, _)| **other != id) {
                        let Some(theirs) = part.table.region(pages[0]) else { continue };
                        let is_same =
                            |page| ours.frame(page).is_some() && ours.frame(page) == theirs.frame(page);
                        self.0.entry(other).or_default().extend(pages.iter().filter(|&&page| is_same(page)));
                    }
                }
            });
        }
        self.0.values_mut().for_each(|pages| pages.sort_unstable());
    }

    /// Claims the next of those pages. It is an error if there is no buffer for them.
    pub fn next_batch(&mut self, cache: &Cache) -> Result<Option<(Batch, Option<Buffer>)>, ()> {
        while let Some(mut first) = self.0.first_entry() {
            let (id, pages, mut done) = (*first.key(), first.get_mut(), 0);
            let mut search = Search::new(cache, &|_, _| true, StillShared(pages));
            while done < pages.len() && search.goes_on_in(id) {
                let end = search.collect(id, pages[done]);
                done = pages.partition_point(|&page| page < end);
            }
            if let found @ Some(_) = search.finish()? {
                pages.drain(..done);
                return Ok(found);
            }
            first.remove();
        }
        Ok(None)
    }
}
