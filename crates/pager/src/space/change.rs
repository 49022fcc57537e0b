//! Follows the system calls that change an address space.

use std::io;
use std::ops::Range;

use super::Space;
use crate::table::{Entry, Inheritance, Ledger, Origin, PAGE, Page, PageTable, pages_of};

/// While this lives, nothing is filled or evicted in its ranges, and faults at unknown addresses wait.
///
/// Take it before the kernel runs the call, tell it what the call did, and then drop it.
pub struct Change(Space);

impl Space {
    /// Waits for the fills and evictions in `ranges`. A space has one change at a time.
    pub fn change(&self, ranges: &[Range<u64>]) -> Change {
        let ranges: Vec<_> = ranges.iter().map(pages_of).collect();
        let mut state = self.0.job.state.lock();
        if let Some(space) = state.spaces.get_mut(&self.id()) {
            assert!(space.change.replace(ranges.clone()).is_none(), "two changes at once");
        }
        self.0.wait_while(&mut state, |space| space.readers > 0);
        ranges.iter().for_each(|pages| self.0.wait_for_quiet(&mut state, pages));
        Change(self.clone())
    }
}

impl Change {
    /// `range` is now private anonymous memory. Pages that the kernel already has there are kept.
    pub fn mapped(&mut self, range: Range<u64>, origin: Origin) -> io::Result<()> {
        let pages = pages_of(&range);
        self.unmapped(range.clone());
        if pages.is_empty() {
            return Ok(());
        }
        let (process, range) = (&self.0.0.process, pages.start * PAGE..pages.end * PAGE);
        process.uffd.register(range.clone())?;
        let populated = process.inside().ok_or(io::ErrorKind::NotConnected)?.pagemap.populated(range)?;
        let resident: Vec<Page> = populated.iter().flat_map(pages_of).collect();
        self.edit(&[], |table, ledger| {
            table.layout.add(pages, origin, Inheritance::Copy);
            let now = ledger.now;
            ledger.now.0 += resident.len() as u64;
            table.update(&resident, ledger, |entry| entry.with(Entry::CACHED).stamped(now));
        });
        Ok(())
    }

    pub fn unmapped(&mut self, range: Range<u64>) {
        let pages = pages_of(&range);
        let discards = self.edit(&[&pages], |table, ledger| table.unmap(&pages, ledger));
        self.discard(discards);
    }

    /// The kernel dropped the pages of `range`, so they read as their origin again.
    pub fn discarded(&mut self, range: Range<u64>) {
        let pages = pages_of(&range);
        let discards = self.edit(&[&pages], |table, ledger| table.forget(&pages, ledger));
        self.discard(discards);
    }

    /// `from` now starts at `to`, in place of whatever was there.
    pub fn moved(&mut self, from: Range<u64>, to: u64) {
        if from.start != to {
            self.unmapped(to..to + (from.end - from.start));
            let from = pages_of(&from);
            self.edit(&[&from], |table, ledger| table.relocate(&from, to / PAGE, ledger));
        }
    }

    /// Whether the page at `address` has no place in the cache, so that the kernel holds nothing of value there.
    pub fn is_absent(&self, address: u64) -> bool {
        self.edit(&[], |table, _| !table.entry(address / PAGE).has(Entry::CACHED))
    }

    pub fn set_inheritance(&mut self, range: Range<u64>, inheritance: Inheritance) {
        self.edit(&[], |table, _| table.set_inheritance(&pages_of(&range), inheritance));
    }

    /// Edits the table once `ranges` are quiet. They may be new to us, as the kernel chooses addresses.
    fn edit<T: Default>(
        &self,
        ranges: &[&Range<Page>],
        edit: impl FnOnce(&mut PageTable, &mut Ledger) -> T,
    ) -> T {
        let handle = &self.0.0;
        let mut state = handle.job.state.lock();
        if let Some(space) = state.spaces.get_mut(&self.0.id()) {
            space.change.get_or_insert_default().extend(ranges.iter().map(|&pages| pages.clone()));
        }
        ranges.iter().for_each(|pages| handle.wait_for_quiet(&mut state, pages));
        let state = &mut *state;
        let Some(space) = state.spaces.get_mut(&self.0.id()) else { return T::default() };
        space.layout_published = false;
        let before = state.ledger.cached();
        let result = edit(&mut space.table, &mut state.ledger);
        state.immovable = state.immovable.saturating_sub(before.saturating_sub(state.ledger.cached()));
        result
    }

    fn discard(&self, discards: crate::table::Discards) {
        discards.into_iter().for_each(|numbers| self.0.0.job.pages.discard(self.0.id(), numbers));
    }
}

impl Drop for Change {
    fn drop(&mut self) {
        let job = &self.0.0.job;
        let mut state = job.state.lock();
        let Some(space) = state.spaces.get_mut(&self.0.id()) else { return };
        space.change = None;
        let waiters = std::mem::take(&mut space.waiting);
        job.progress.notify_all();
        job.settle_waking(state, waiters);
    }
}
