//! One shard: the pages of some stripes of every address space, what is being done to them, and who waits for that.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_protocol::page::{Bank, SpaceId};

use crate::outgoing::Unsent;
use crate::policy::prefetch::Prefetcher;
use crate::process::Slot;
use crate::space::Waiter;
use crate::table::{Ledger, Page, PageTable, Tick, overlaps, region_pages};

#[derive(Default)]
pub struct Shard {
    pub ledger: Ledger,
    /// One for each space.
    pub parts: BTreeMap<SpaceId, Part>,
    /// Write-backs of this shard's pages, until two memory nodes hold them.
    pub outgoing: Vec<Unsent>,
    pub traffic: Traffic,
}

/// What the job's paging has come to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub faults: u64,
    /// Faults that needed a memory node.
    pub misses: u64,
    pub fetched_pages: u64,
    pub written_pages: u64,
}

/// What a shard has of one address space.
#[derive(Default)]
pub struct Part {
    pub table: PageTable,
    /// Where it stores the pages of which its relatives have many other versions.
    pub bank: Bank,
    /// Where an operation is setting or lifting write protection. No two may decide on the same page.
    protections: Vec<Protection>,
    /// Faults that met a busy page, a protection, a change or a fork.
    waiting: Vec<Waiter>,
    /// Busy regions whose contents are staged, oldest first. The fault that lands one tells how far its stream has come.
    pub parked: Vec<Parked>,
    /// Made at the first miss.
    pub prefetchers: Vec<Box<dyn Prefetcher>>,
    /// A page that the table calls cached, and how many times in a row it has been missed all the same.
    pub doubted: (Page, u32),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Protection {
    pub pages: Range<Page>,
    /// It is an eviction's, which cares only for its victims. Those are busy.
    pub is_for_busy_pages: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Parked {
    pub region: u64,
    pub slot: Slot,
    pub since: Tick,
}

impl Shard {
    pub fn part(&mut self, space: SpaceId) -> (&mut Part, &mut Ledger) {
        (self.parts.get_mut(&space).expect("a space outlives its operations"), &mut self.ledger)
    }
}

impl Part {
    pub fn new(table: PageTable) -> Self {
        Self { table, ..Self::default() }
    }

    pub fn protections_on(&self, pages: &Range<Page>) -> impl Iterator<Item = &Protection> {
        self.protections.iter().filter(|protection| overlaps(&protection.pages, pages))
    }

    pub fn is_being_protected(&self, pages: &Range<Page>) -> bool {
        self.protections_on(pages).next().is_some()
    }

    pub fn begin_protection(&mut self, pages: Range<Page>, is_for_busy_pages: bool) -> Protection {
        let protection = Protection { pages, is_for_busy_pages };
        self.protections.push(protection.clone());
        protection
    }

    /// Returns the faults that may have been waiting for it.
    pub fn end_protection(&mut self, protection: &Protection) -> Vec<Waiter> {
        let index = self.protections.iter().position(|other| other == protection).expect("it began");
        self.protections.swap_remove(index);
        self.release(|page| protection.pages.contains(&page))
    }

    /// Whether no operation overlaps `pages`.
    pub fn is_quiet(&self, pages: &Range<Page>) -> bool {
        !self.is_being_protected(pages) && !self.table.has_busy_pages(pages)
    }

    /// A fault can be reported more than once, and waits only once.
    pub fn add_waiter(&mut self, waiter: Waiter) {
        if !self.waiting.iter().any(|other| (other.page, other.thread) == (waiter.page, waiter.thread)) {
            self.waiting.push(waiter);
        }
    }

    pub fn is_awaited(&self, pages: &Range<Page>) -> bool {
        self.waiting.iter().any(|waiter| pages.contains(&waiter.page))
    }

    /// Takes out the faults that wait for some pages.
    pub fn release(&mut self, is_ready: impl Fn(Page) -> bool) -> Vec<Waiter> {
        self.waiting.extract_if(.., |waiter| is_ready(waiter.page)).collect()
    }

    pub fn unpark(&mut self, pages: &Range<Page>) -> Option<Parked> {
        let index = self.parked.iter().position(|parked| overlaps(&region_pages(parked.region), pages))?;
        Some(self.parked.remove(index))
    }
}
