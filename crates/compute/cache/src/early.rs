//! Guesses what a miss will fetch before it is planned, so that planning can overlap the round trip.
//!
//! The guess is the missed page and its companions. It changes no record, and the plan takes no notice of it. A wrong guess
//! costs a request, so a lane sends one only for instructions whose guesses have lately been right.

use sk_protocol::page::PageVersion;

use crate::cache::Cache;
use crate::miss::{Fault, FaultKind};
use crate::policy::Heuristic;
use crate::table::{Entry, Page, REGION};

const SITES: usize = 256;
/// A needless request costs more than an early one gains, so two guesses in three must be right.
const RIGHT: i8 = 1;
const WRONG: i8 = -2;
const MOST_CONFIDENCE: i8 = 12;

pub struct EarlyRequests {
    /// By a hash of the instruction that missed.
    confidence: [i8; SITES],
    /// The last guess, and its instruction's place in `confidence`.
    guess: Vec<PageVersion>,
    site: usize,
    pages: Vec<Page>,
}

impl Default for EarlyRequests {
    fn default() -> Self {
        Self { confidence: [0; SITES], guess: Vec::new(), site: 0, pages: Vec::new() }
    }
}

impl EarlyRequests {
    /// What to ask for at once, if anything. Call [`Self::learn`] when the fault has been planned.
    pub fn guess(&mut self, cache: &Cache, fault: &Fault) -> Option<&[PageVersion]> {
        self.guess.clear();
        if matches!(fault.kind, FaultKind::Missing | FaultKind::Unknown)
            && cache.policies().has(Heuristic::EarlyRequests)
        {
            self.look_up(cache, fault);
        }
        let instruction = fault.site.map_or(0, |(instruction, _)| instruction);
        self.site = (instruction.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SITES.ilog2())) as usize;
        (!self.guess.is_empty() && self.confidence[self.site] > 0).then_some(&self.guess)
    }

    /// The guess was right if it leaves no need for a second request.
    pub fn learn(&mut self, fetched: &[PageVersion]) {
        if !self.guess.is_empty() {
            let is_right = !fetched.is_empty() && fetched.iter().all(|page| self.guess.contains(page));
            let confidence = &mut self.confidence[self.site];
            *confidence =
                (*confidence + if is_right { RIGHT } else { WRONG }).clamp(-MOST_CONFIDENCE, MOST_CONFIDENCE);
            self.guess.clear();
        }
    }

    fn look_up(&mut self, cache: &Cache, fault: &Fault) {
        let (id, page) = (fault.waiter.space.id, fault.waiter.page);
        cache.shards.peek(page, |spaces, shard| {
            let part = shard.parts.get(&id)?;
            let region = part.table.region(page)?;
            let extent = spaces.get(&id)?.layout.at(page)?;
            let absent = |page| {
                let stored = region.version(page).map(|stored| extent.version(page, stored));
                stored.filter(|_| !region.entry(page).has(Entry::CACHED | Entry::BUSY))
            };
            let missed = absent(page)?;
            self.pages.clear();
            self.pages.push(page);
            if let Some(site) = fault.site {
                part.prefetchers.iter().for_each(|it| it.add_companions(site, page, &mut self.pages));
                self.pages.sort_unstable();
            }
            let near =
                self.pages.iter().filter(|&it| it / REGION == page / REGION && extent.pages.contains(it));
            // A page in another bank, or of a mapping that has moved, may be on other nodes.
            let is_stored_with_it = |other: &PageVersion| other.number.region() == missed.number.region();
            self.guess.extend(near.copied().filter_map(absent).filter(is_stored_with_it));
            Some(())
        });
    }
}
