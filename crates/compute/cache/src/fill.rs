//! Brings pages in: claims them under a shard's lock, installs them with none, and finishes under it again.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use sk_protocol::page::{PAGE_BYTES, PageVersion};

use crate::buffers::Bytes;
use crate::cache::Cache;
use crate::host::{Fatal, lock_events};
use crate::install::{Outcome, conclude, install, land, take_page};
use crate::outgoing::Outgoing;
use crate::policy::displacement::Returns;
use crate::policy::hit_density::Return;
use crate::policy::{Heuristic, Reason};
use crate::process::{Piece, Slot};
use crate::shard::{Parked, Part, Shard};
use crate::shards::Locked;
use crate::space::{AddressSpace, ForkState, Space, Waiter};
use crate::table::{Entry, Extent, Origin, PAGE, Page, REGION, Region, Tick, region_pages};

/// A region is filled write-protected once this many more of its pages have left unchanged than changed.
const READ_ONLY: i8 = 16;

/// Busy pages of one address space, and where their contents are.
pub struct Fill {
    pub(crate) space: Arc<Space>,
    /// Ascending.
    pages: Vec<(Page, Source)>,
    /// Those that go in write-protected.
    protected: Vec<Range<Page>>,
    /// The versions to fetch, in the order of their pages.
    pub(crate) wanted: Vec<PageVersion>,
    /// Set if pages come from a file. Then they are of one extent, and none is fetched.
    file: Option<Extent>,
    pub(crate) file_buffer: Option<Bytes>,
    pub(crate) is_prefetch: bool,
    /// The page that a thread faulted on.
    pub(crate) missed: Option<Page>,
    is_during_fork: bool,
    may_be_huge: bool,
    /// Where its huge page is being built.
    slot: Option<Slot>,
    outcome: Outcome,
    returns: Returns,
}

enum Source {
    Zero,
    /// It is fetched or read from a file, and has this place among those that are.
    Loaded(usize),
    /// A write-back has it, and the memory nodes may not yet.
    Unsent(Arc<Outgoing>, usize),
}

impl Fill {
    pub(crate) fn new(space: &AddressSpace, is_prefetch: bool) -> Self {
        Self {
            space: space.handle.clone(),
            pages: Vec::new(),
            protected: Vec::new(),
            wanted: Vec::new(),
            file: None,
            file_buffer: None,
            is_prefetch,
            missed: None,
            is_during_fork: space.fork == ForkState::UnderWay,
            may_be_huge: false,
            slot: None,
            outcome: Outcome::default(),
            returns: Returns::default(),
        }
    }

    /// Marks absent `pages` busy. They are of one region and one extent, and beyond those that it has.
    pub(crate) fn claim(
        &mut self,
        cache: &Cache,
        locked: &mut Locked,
        pages: &[Page],
        reason: impl Fn(Page) -> Reason,
    ) {
        let now = cache.budget.advance(pages.len() as u64);
        let entry = locked.shard.part(self.space.id).0.table.entry(pages[0]);
        cache.refaults.record(&cache.budget, entry, pages.len() as u64, now);
        self.claim_at(now, cache, locked, pages, reason);
        cache.displacement.add(std::mem::take(&mut self.returns));
    }

    /// As [`Self::claim`] for each of `pages` by itself, but with one write to the counters that all CPUs share.
    pub(crate) fn claim_each(&mut self, cache: &Cache, locked: &mut Locked, pages: &[Page], reason: Reason) {
        let now = cache.budget.advance(pages.len() as u64);
        // An atomic change waits for all earlier stores. Between the claims it would make each wait for another CPU's cache.
        let table = &locked.shard.part(self.space.id).0.table;
        pages.iter().for_each(|&page| cache.refaults.record(&cache.budget, table.entry(page), 1, now));
        pages.iter().for_each(|&page| self.claim_at(now, cache, locked, &[page], |_| reason));
        cache.displacement.add(std::mem::take(&mut self.returns));
    }

    fn claim_at(
        &mut self,
        now: Tick,
        cache: &Cache,
        locked: &mut Locked,
        pages: &[Page],
        reason: impl Fn(Page) -> Reason,
    ) {
        cache.fork_server.note_fill(cache, locked, self.space.id, pages, self.missed.is_some());
        let (space, span) = (&locked.spaces[&self.space.id], pages[0]..pages[pages.len() - 1] + 1);
        let extent = space.layout.at(span.start).expect("the pages are mapped");
        let Shard { parts, ledger, outgoing, .. } = &mut *locked.shard;
        let part = parts.get_mut(&self.space.id).expect("every shard has a part of the space");
        let may_protect = cache.settings.policies.has(Heuristic::CleanPages)
            && space.fork == ForkState::None
            && !space.is_in_hand(&span)
            && !part.is_being_protected(&span);
        let region = part.table.region_mut(span.start, ledger);
        let is_stored = region.entry(span.start).has(Entry::STORED);
        let is_file = !is_stored && matches!(extent.origin, Origin::File { .. });
        // A file's pages are presumed to be only read, since otherwise they would have to be written back as well.
        let is_read_only = region.read_only_evidence >= if is_file { 0 } else { READ_ONLY };
        // A huge page cannot come protected, so its file's bytes would be written back and charged to the job.
        self.may_be_huge = pages.len() as u64 == REGION && !region.refuses_huge && !(is_file && is_read_only);
        let is_clean = may_protect && is_read_only && (is_stored || is_file) && !self.may_be_huge;
        let is_guess = pages.len() > 1 || self.is_prefetch;
        let flags = Entry::CACHED
            | Entry::BUSY
            | if is_guess { Entry::GUESSED } else { 0 }
            | if is_clean { Entry::CLEAN } else { 0 };
        let geometry = cache.budget.geometry();
        self.record_returns(cache, region, pages, now);
        for &page in pages {
            let source = match region.version(page).map(|stored| extent.version(page, stored)) {
                Some(version) => {
                    let unsent = outgoing
                        .iter()
                        .find_map(|batch| batch.find(&version).map(|(batch, at)| Source::Unsent(batch, at)));
                    unsent.unwrap_or_else(|| {
                        self.wanted.push(version);
                        Source::Loaded(self.wanted.len() - 1)
                    })
                }
                None if is_file => Source::Loaded(self.pages.len()),
                None => Source::Zero,
            };
            self.pages.push((page, source));
            let entry = region.entry(page);
            let score = cache.settings.policies.replacement.score(entry, now, &geometry, reason(page));
            region.set(page, entry.with_score(score).stamped(now).with(flags), ledger);
            if space.fork == ForkState::None {
                region.mark_exclusive(page);
            }
        }
        let is_most = pages.len() as u64 > REGION / 2 && region.cached() > REGION - REGION / 16;
        if pages.len() as u64 == REGION || (is_most && reason(span.start) == Reason::Scan) {
            region.unite(pages[pages.len() / 2], now);
        } else if region.cached() == pages.len() as u64 {
            region.whole = false;
        }
        self.file = is_file.then(|| extent.part(span.clone()));
        self.protected.extend(is_clean.then_some(span));
    }

    /// Tells the policies that `pages` are wanted again. Their entries must still say when they left.
    fn record_returns(&mut self, cache: &Cache, region: &mut Region, pages: &[Page], now: Tick) {
        let soon = cache.budget.geometry().soon();
        let unasked = if self.may_be_huge { Return::InWholeRegion } else { Return::Prefetched };
        for &page in pages {
            let (entry, is_missed) = (region.entry(page), self.missed == Some(page));
            let absence = entry.has(Entry::STORED).then(|| entry.age(now));
            self.returns.add(absence.unwrap_or(u64::MAX), soon, is_missed);
            absence.into_iter().for_each(|absence| region.history.add_return(absence));
            cache.outcomes.returned(
                self.space.id,
                page,
                now,
                if is_missed { Return::Missed } else { unasked },
            );
        }
        region.history.last_fill = now;
        if self.missed.is_some() {
            region.history.last_miss = now;
        }
    }

    /// Keeps of `pages` those that one fill can bring together with `page`: a file's pages come by themselves.
    pub(crate) fn keep_compatible(pages: &mut Vec<Page>, page: Page, extent: &Extent, part: &Part) {
        if let Origin::File { .. } = extent.origin {
            let is_stored = |page| part.table.entry(page).has(Entry::STORED);
            pages.retain(|&other| is_stored(other) == is_stored(page));
        }
    }

    /// Whether any of `pages` has other contents than zeros.
    pub(crate) fn would_load(pages: &[Page], extent: &Extent, part: &Part) -> bool {
        !matches!(extent.origin, Origin::Zero)
            || part
                .table
                .region(pages[0])
                .is_some_and(|region| pages.iter().any(|&page| region.entry(page).has(Entry::STORED)))
    }

    /// Whether `page`, and so all that are compatible with it, would come from a file.
    pub(crate) fn would_read_file(page: Page, extent: &Extent, part: &Part) -> bool {
        matches!(extent.origin, Origin::File { .. }) && !part.table.entry(page).has(Entry::STORED)
    }

    pub(crate) fn len(&self) -> usize {
        self.pages.len()
    }

    pub(crate) fn first_page(&self) -> Page {
        self.pages[0].0
    }

    pub(crate) fn loaded_pages(&self) -> impl Iterator<Item = Page> {
        self.pages.iter().filter(|(_, source)| matches!(source, Source::Loaded(_))).map(|(page, _)| *page)
    }

    pub(crate) fn reads_file(&self) -> bool {
        self.file.is_some()
    }

    /// For a fill that a lane has passed on. It may wait for long, so it needs a thread that serves no faults.
    pub fn read_file_and_finish(mut self, cache: &Cache) {
        let extent = self.file.take().expect("it was passed on for its file");
        let Origin::File { file, offset } = &extent.origin else { unreachable!("it reads a file") };
        let pages: Vec<Page> = self.pages.iter().map(|(page, _)| *page).collect();
        let (mut read, mut buffer) = (0, self.file_buffer.take().expect("its lane gave it one"));
        let outcome = pages.chunk_by(|a, b| a + 1 == *b).try_for_each(|run| {
            let into = &mut buffer[read * PAGE_BYTES..][..run.len() * PAGE_BYTES];
            let existing =
                read_pages(file, offset + (run[0] - extent.pages.start) * PAGE, into).map_err(Some)?;
            read += existing;
            if existing == run.len() { Ok(()) } else { Err(None) }
        });
        // `munmap` waits only for the pages, and the program's locks last while we have its open file.
        drop(extent);
        if let Err(Some(error)) = outcome {
            cache.host.kill(Fatal::FileNotRead(error));
            read = 0;
        } else {
            self.refuse_past_end(cache, &pages[read..]);
        }
        self.may_be_huge &= read == pages.len();
        self.give_up(read..pages.len());
        let ready = self.deliver_last(cache, 0..read, Some(&buffer[..]).filter(|_| read > 0));
        drop(buffer);
        cache.resume(ready);
    }

    /// An access beyond the end of the file fails, as mmap(2) says. A later fill replaces the poison, if it has grown.
    fn refuse_past_end(&self, cache: &Cache, pages: &[Page]) {
        let awaited = cache.shards.with(self.first_page(), |locked| {
            let (space, part) = (&locked.spaces[&self.space.id], locked.shard.part(self.space.id).0);
            // The supervisor or a fork may be waiting for such an access.
            let is_urgent = |page| space.is_pinned(page) || space.is_forking();
            let awaited = pages.iter().filter(|&&page| part.is_awaited(&(page..page + 1)));
            awaited.map(|&page| (page, is_urgent(page))).collect::<Vec<_>>()
        });
        for (page, is_urgent) in awaited {
            if self.space.process.may_fail_past_end() || is_urgent {
                _ = self.space.process.poison(page);
            }
        }
    }

    /// Installs or stages the loaded pages at `places`, whose `contents` lie side by side, and the others that go with them.
    pub(crate) fn deliver(&mut self, cache: &Cache, places: Range<usize>, contents: &[u8]) {
        let (process, share) = (&*self.space.process, self.share_of(&places));
        let pages = &self.pages[share];
        let mut pieces = pieces(pages, &self.protected, &cache.zeros, (places.start, contents));
        if std::mem::take(&mut self.may_be_huge) || self.slot.is_some() {
            let is_zeros = |piece: &&Piece| piece.contents.as_ptr() == cache.zeros.as_ptr();
            let contents: Vec<Piece> = pieces.iter().filter(|piece| !is_zeros(piece)).copied().collect();
            match self.slot {
                Some(slot) if process.stage_more(slot, &contents) => {}
                Some(_) => self.outcome.missing.extend(pages.iter().map(|(page, _)| page)),
                None => {
                    if self.is_prefetch {
                        process.expect_fault(self.pages[0].0);
                    }
                    self.slot = process.stage(&contents, self.is_prefetch);
                }
            }
            if self.slot.is_some() {
                return;
            }
        }
        if let Some(page) = self.missed.filter(|&page| cache.host.is_spun_for(self.space.id, page))
            && let Some(piece) = take_page(&mut pieces, page)
        {
            install(process, piece, &mut self.outcome);
            cache.host.end_spin(self.space.id, page);
        }
        pieces.iter().for_each(|piece| install(process, *piece, &mut self.outcome));
    }

    /// The indexes of the pages that go with the loaded ones at `places`. One that is not loaded goes with the last that is before it.
    fn share_of(&self, places: &Range<usize>) -> Range<usize> {
        let index_of = |place: usize| {
            let is_it = |(_, source): &(Page, Source)| matches!(source, Source::Loaded(it) if *it == place);
            self.pages[place..].iter().position(is_it).map_or(self.pages.len(), |offset| place + offset)
        };
        (if places.start == 0 { 0 } else { index_of(places.start) })..index_of(places.end)
    }

    /// For loaded pages that will not come, because the job is being killed or their file has ended.
    pub(crate) fn give_up(&mut self, places: Range<usize>) {
        let share = self.share_of(&places);
        self.outcome.missing.extend(self.pages[share].iter().map(|(page, _)| page));
    }

    /// Delivers the last of its pages or gives them up, and returns those who should fault again.
    pub(crate) fn deliver_last(
        mut self,
        cache: &Cache,
        places: Range<usize>,
        contents: Option<&[u8]>,
    ) -> Vec<Waiter> {
        // A fill during a fork has one page, so this is all of it.
        let forking = self.is_during_fork.then(|| self.space.clone());
        let _no_fork_event = forking.as_ref().map(|space| lock_events(space, &*cache.host));
        match contents {
            Some(contents) => self.deliver(cache, places, contents),
            None => self.give_up(places),
        }
        if let Some(slot) = self.slot {
            if self.outcome.missing.is_empty() {
                return self.park_or_land(cache, slot);
            }
            // The huge page has zeros in place of what did not come.
            self.outcome.missing =
                self.space.process.unstage(slot, &region_pages(self.first_page() / REGION));
        }
        self.outcome.missing.sort_unstable();
        let pages: Vec<Page> = self.pages.iter().map(|(page, _)| *page).collect();
        conclude(cache, &self.space, &pages, &self.outcome)
    }

    fn park_or_land(&self, cache: &Cache, slot: Slot) -> Vec<Waiter> {
        let parked = Parked { region: self.first_page() / REGION, slot, since: cache.budget.now() };
        let pages = region_pages(parked.region);
        let is_parked = cache.shards.with(pages.start, |locked| {
            let (space, part) = (&locked.spaces[&self.space.id], locked.shard.part(self.space.id).0);
            let may_wait =
                !part.is_awaited(&pages) && space.takes_background_work() && !space.is_changing(&pages);
            part.parked.extend(may_wait.then_some(parked));
            may_wait
        });
        if is_parked { Vec::new() } else { land(cache, &self.space, parked) }
    }
}

/// Joins `pages` where they lie together both in the process and here. `loaded` has the contents from a place on.
fn pieces<'a>(
    pages: &'a [(Page, Source)],
    protected: &[Range<Page>],
    zeros: &'a [u8],
    (first_place, loaded): (usize, &'a [u8]),
) -> Vec<Piece<'a>> {
    let is_protected = |page| protected.iter().any(|span| span.contains(&page));
    let lie_together = |(a, first): &(Page, Source), (b, second): &(Page, Source)| {
        let is_same_kind =
            matches!((first, second), (Source::Zero, Source::Zero) | (Source::Loaded(_), Source::Loaded(_)));
        a + 1 == *b && is_same_kind && is_protected(*a) == is_protected(*b)
    };
    let piece = |run: &'a [(Page, Source)]| {
        let contents = match &run[0].1 {
            Source::Zero => &zeros[..run.len() * PAGE_BYTES],
            Source::Loaded(place) => &loaded[(place - first_place) * PAGE_BYTES..][..run.len() * PAGE_BYTES],
            Source::Unsent(batch, index) => batch.run(*index, 1),
        };
        Piece { first: run[0].0, contents, is_protected: is_protected(run[0].0) }
    };
    pages.chunk_by(lie_together).map(piece).collect()
}

fn read_pages(file: &File, offset: u64, into: &mut [u8]) -> io::Result<usize> {
    let mut length = 0;
    while length < into.len() {
        match file.read_at(&mut into[length..], offset + length as u64)? {
            0 => break,
            read => length += read,
        }
    }
    into[length..length.next_multiple_of(PAGE_BYTES)].fill(0);
    Ok(length.div_ceil(PAGE_BYTES))
}
