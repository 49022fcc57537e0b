//! Chooses the pages of one batch, from one address space.

use std::ops::Range;

use crate::state::SpaceState;
use crate::table::{Entry, Page, REGION, Region, overlap, region_pages};

/// Stores wait while a batch's whole span is write-protected, so it may cover only this many cached pages.
const MOST_BYSTANDERS: u64 = 16 * REGION;
const WIDEST_SPAN: u64 = 256 * REGION;

/// What a batch is wanted from.
pub struct Search<'a, V> {
    pub space: &'a SpaceState,
    pub most: u64,
    /// Pages that must stay.
    pub pins: &'a [Range<Page>],
    /// Says whether victims may come from a region, given its index.
    pub in_scope: &'a dyn Fn(u64, &Region) -> bool,
    pub is_victim: &'a V,
}

impl<V: Fn(Entry) -> bool> Search<'_, V> {
    /// Ascending victims in one extent, starting with the first at or after `from`.
    pub fn collect(&self, from: Page) -> Option<Vec<Page>> {
        let mut victims: Vec<Page> = Vec::new();
        let (mut end, mut bystanders) = (Page::MAX, 0);
        let regions = self.space.table.regions.range(from / REGION..);
        for (&index, region) in regions.filter(|(_, region)| region.cached() > 0) {
            let pages = overlap(&region_pages(index), &(from..end));
            bystanders += if victims.is_empty() { 0 } else { region.cached() };
            if pages.is_empty() || bystanders > MOST_BYSTANDERS {
                break;
            }
            let span = victims.first().copied().unwrap_or(pages.start)..pages.end;
            if !(self.in_scope)(index, region) || !self.space.may_protect(&span) {
                if victims.is_empty() { continue } else { break }
            }
            let pins: Vec<_> = self.pins.iter().filter(|pin| !overlap(pin, &pages).is_empty()).collect();
            if pins.is_empty() && self.goes_alone(region, &pages) {
                match (self.is_due(region, &pages), victims.is_empty()) {
                    (true, true) => {
                        return Some(pages.filter(|&page| region.entry(page).is_settled()).collect());
                    }
                    (true, false) => break,
                    (false, _) => continue,
                }
            }
            let is_free = |page: &Page| pages.contains(page) && !pins.iter().any(|pin| pin.contains(page));
            let cached = region.cached_places().map(|place| index * REGION + place);
            for page in cached.filter(|page| (self.is_victim)(region.entry(*page)) && is_free(page)) {
                if victims.is_empty() {
                    end = self.end_of_span(page);
                }
                if page >= end || victims.len() as u64 == self.most {
                    return Some(victims);
                }
                victims.push(page);
            }
        }
        (!victims.is_empty()).then_some(victims)
    }

    /// Whether `pages` are all of a region that was filled in bulk, and can leave in one piece.
    fn goes_alone(&self, region: &Region, pages: &Range<Page>) -> bool {
        region.whole
            && self.most == REGION
            && pages.end - pages.start == REGION
            && self.space.table.layout.at(pages.start).is_some_and(|extent| pages.end <= extent.pages.end)
    }

    fn is_due(&self, whole: &Region, pages: &Range<Page>) -> bool {
        whole.typical().is_some_and(self.is_victim) && self.space.operations_on(pages).next().is_none()
    }

    /// How far a batch that begins at `first` may reach.
    fn end_of_span(&self, first: Page) -> Page {
        let extent = self.space.table.layout.at(first).expect("a cached page is mapped");
        // The whole span is write-protected, which would fail an exiting thread's store to a pinned word.
        let later_pins = self.space.pins.iter().map(|pin| pin.start).filter(|&start| start > first);
        later_pins.fold(extent.pages.end.min(first + WIDEST_SPAN), Page::min)
    }
}
