//! Has a forked worker move in with the pages that the worker before it had kept.
//!
//! One that does not quite fit takes a cache's worth of misses to learn which pages it never uses. Its sibling most likely
//! has no use for them either.

use sk_protocol::page::SpaceId;

use crate::table::{Entry, Page, Region, Tick};

#[derive(Clone, Copy, Default)]
pub struct Succession {
    latest: Option<SpaceId>,
    predecessor: Option<Predecessor>,
}

/// The space that last moved in before another.
#[derive(Clone, Copy)]
pub struct Predecessor {
    pub space: SpaceId,
    /// When it began to make way.
    until: Tick,
}

impl Succession {
    /// For a space that is moving in.
    pub fn predecessor_of(&mut self, space: SpaceId, now: Tick) -> Option<Predecessor> {
        if let Some(last) = self.latest.replace(space).filter(|&last| last != space) {
            self.predecessor = Some(Predecessor { space: last, until: now });
        }
        self.predecessor
    }
}

impl Predecessor {
    /// Leaves out those of `pages` that it had given up in its own `region`, unless they are most of them.
    pub fn narrow(self, pages: &mut Vec<Page>, missed: Page, region: &Region, now: Tick) {
        let was_kept = |&page: &Page| {
            let entry = region.entry(page);
            page == missed || entry.has(Entry::CACHED) || entry.age(now) <= now.0.saturating_sub(self.until.0)
        };
        if pages.iter().filter(|page| was_kept(page)).count() > pages.len() / 2 {
            pages.retain(was_kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::Ledger;

    #[test]
    fn a_successor_leaves_out_only_what_was_evicted_before_it_came() {
        let (mut succession, mut region, mut ledger) =
            (Succession::default(), Region::default(), Ledger::default());
        assert!(succession.predecessor_of(SpaceId(1), Tick(0)).is_none());
        let predecessor = succession.predecessor_of(SpaceId(2), Tick(5000)).unwrap();
        let left_at = |time| Entry::default().stamped(Tick(time));
        for (page, entry) in
            (0..).zip([left_at(100), left_at(100), left_at(6000), left_at(100).with(Entry::CACHED)])
        {
            region.set(page, entry, &mut ledger);
        }
        let mut pages = vec![0, 1, 2, 3];
        predecessor.narrow(&mut pages, 0, &region, Tick(7000));
        assert_eq!(pages, [0, 2, 3]);
    }
}
