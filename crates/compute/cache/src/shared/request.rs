//! The kernel's reads and writes of shared objects. Each goes page by page as far as it can, and keeps what it has done.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use sk_protocol::page::PAGE_BYTES;

use super::copies::{Contents, Copies, FREE_DIRTY_PAGES, Patch, ZEROS};
use super::holdings::Holdings;
use super::invalidations::Run;
use super::object::Object;
use crate::cache::Cache;
use crate::host::Purpose;
use crate::policy::Reason;
use crate::shards::Locked;
use crate::table::{
    Entry, PAGE, Page, REGION, SHARED_SPACE, Tick, aligned_around, overlap, overlaps, pages_of,
};

/// The kernel locks two huge pages at once for a mapping with `MADV_HUGEPAGE`, and asks for them in long reads.
const LONG_READ: u64 = 64;
const MOST_PAGES_READ_AHEAD: u64 = 1024;

/// Takes what was read, or nothing. It is called with no lock held, and must not wait.
pub type Reply = Box<dyn FnOnce(&[u8]) + Send>;

/// Whose request it is, and whom to tell when it is done.
pub struct Asker {
    pub thread: u32,
    pub since: Instant,
    /// It may be needed to make room, and so does not wait for that.
    pub is_urgent: bool,
    pub reply: Reply,
}

pub(super) struct Request {
    pub object: Object,
    pub asker: Asker,
    pub work: Work,
}

pub(super) enum Work {
    Read(Read),
    Write(Write),
    /// The indexes of pages that the kernel is about to fill without asking for them, as far as they are yet to get room.
    Expect(Vec<Range<u64>>),
}

#[derive(Default)]
pub(super) struct Read {
    pub bytes: Range<u64>,
    /// Those that it has so far. `None` stands for zeros.
    pub pages: Vec<Option<Contents>>,
}

#[derive(Default)]
pub(super) struct Write {
    /// Those that are left, by their pages' indexes.
    pub patches: VecDeque<(u64, Patch)>,
    /// Otherwise the patches are the edges of a hole.
    pub is_write_back: bool,
    /// What is to be discarded afterwards, and whether that has begun.
    pub hole: Range<u64>,
    pub is_discarding: bool,
    pub removes_object: bool,
    /// For a punch: the pages that the kernel is to drop after that.
    pub punched: Range<u64>,
    /// Once that is queued, how many such runs must have ended.
    pub drops: u64,
    /// How many of those it may have. They keep their room until then.
    pub leaving: u64,
}

/// Why a request cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// `page` is busy, or has to be fetched along with the others from `first` to `last`.
    Missing {
        page: Page,
        first: Page,
        last: Page,
    },
    Room(Page, u64),
    DirtyPages,
    Drops,
    /// Another discard, or fills and evictions where it wants to discard.
    Operations,
}

impl Obstacle {
    /// The page for which it will be woken.
    pub fn page(&self) -> Option<Page> {
        if let Self::Missing { page, .. } | Self::Room(page, _) = self { Some(*page) } else { None }
    }
}

impl Request {
    pub fn answer(self) {
        let Request { asker, work, .. } = self;
        let Work::Read(Read { bytes, pages }) = work else { return (asker.reply)(&[]) };
        let (start, length) = ((bytes.start % PAGE) as usize, (bytes.end - bytes.start) as usize);
        let pages: Vec<&[u8]> = pages.iter().map(|page| &page.as_deref().unwrap_or(&ZEROS)[..]).collect();
        match &pages[..] {
            [] => (asker.reply)(&[]),
            [page] => (asker.reply)(&page[start..][..length]),
            _ => (asker.reply)(&pages.concat()[start..][..length]),
        }
    }
}

/// Splits `data`, which is for `offset`, by pages.
pub(super) fn patches(offset: u64, mut data: &[u8]) -> impl Iterator<Item = (u64, Patch)> {
    let mut start = (offset % PAGE) as usize;
    (offset / PAGE..).map_while(move |index| {
        let bytes = data.split_off(..data.len().min(PAGE_BYTES - start)).filter(|it| !it.is_empty())?;
        Some((index, Patch::new(std::mem::take(&mut start), bytes)))
    })
}

impl Request {
    /// Whether its thread may have some of those pages locked, so that dropping them waits for our answer.
    pub fn may_hold_up(&self, run: &Run) -> bool {
        let locked = match &self.work {
            Work::Read(Read { bytes, .. }) => {
                let Range { start, end } = pages_of(bytes);
                start..if end - start < LONG_READ { end } else { end + MOST_PAGES_READ_AHEAD }
            }
            Work::Write(write) => write.indexes(),
            Work::Expect(_) => 0..0,
        };
        run.object == self.object && overlaps(&run.indexes, &locked)
    }

    /// Goes as far as it can, a hole aside.
    pub fn advance(&mut self, cache: &Cache, held: &mut Holdings) -> Result<(), Obstacle> {
        // Holding up a hole is no reason to go over the limit: it can be of any length, and no eviction waits for it.
        let eviction = held.invalidations.current(Purpose::Eviction);
        self.asker.is_urgent |= eviction.is_some_and(|run| self.may_hold_up(run));
        let (object, is_urgent) = (self.object, self.asker.is_urgent);
        match &mut self.work {
            Work::Read(read) => read.advance(cache, held, object, is_urgent),
            Work::Write(write) => write.advance(cache, held, object, is_urgent),
            Work::Expect(runs) => runs
                .iter_mut()
                .try_for_each(|indexes| expect(cache, &mut held.copies, object, indexes, is_urgent)),
        }
    }
}

fn expect(
    cache: &Cache,
    copies: &mut Copies,
    object: Object,
    indexes: &mut Range<u64>,
    is_urgent: bool,
) -> Result<(), Obstacle> {
    while let Some(run) = next_run(cache, object, indexes.clone()) {
        let need = |_| Need { has_contents: false, is_kept: true };
        let admitted = admit(cache, copies, run.clone(), need, is_urgent)?.len();
        // Evicting a page that has a fetched copy would drop only that.
        run.take(admitted).for_each(|page| _ = copies.drop_fetched(page));
        indexes.start += admitted as u64;
    }
    Ok(())
}

impl Read {
    fn advance(
        &mut self,
        cache: &Cache,
        held: &mut Holdings,
        object: Object,
        is_urgent: bool,
    ) -> Result<(), Obstacle> {
        let indexes = pages_of(&self.bytes);
        loop {
            let first = indexes.start + self.pages.len() as u64;
            let Some(run) = next_run(cache, object, first..indexes.end) else { return Ok(()) };
            let need = |_| Need { has_contents: true, is_kept: true };
            let admitted = admit(cache, &held.copies, run.clone(), need, is_urgent)?.len();
            if let Some(hole) = held.punching.get_mut(&object) {
                (first..).take(admitted).for_each(|index| hole.note_read(index));
            }
            self.pages.extend(run.take(admitted).map(|page| held.copies.hand_over(page)));
        }
    }
}

impl Write {
    /// From the first patch that is left to the last.
    fn indexes(&self) -> Range<u64> {
        self.patches.front().zip(self.patches.back()).map_or(0..0, |((first, _), (last, _))| *first..last + 1)
    }

    fn advance(
        &mut self,
        cache: &Cache,
        held: &mut Holdings,
        object: Object,
        is_urgent: bool,
    ) -> Result<(), Obstacle> {
        if held.invalidations.ended(Purpose::Hole) < self.drops {
            return Err(Obstacle::Drops);
        }
        let leaving = held.invalidations.leaving(object, &self.indexes());
        while let Some(&(first, _)) = self.patches.front() {
            let together = self.patches.iter().zip(first..).take_while(|((index, _), next)| index == next);
            let run = next_run(cache, object, first..first + together.count() as u64).expect("it has a page");
            let run = run.start..run.end.min(run.start + FREE_DIRTY_PAGES);
            let need = |page: Page| {
                let (index, patch) = &self.patches[(page - run.start) as usize];
                // A write-back can be the first that we hear of a page which the kernel has.
                let is_kept = !patch.is_whole() || !leaving.iter().any(|run| run.contains(index));
                Need { has_contents: !patch.is_whole(), is_kept }
            };
            let admitted = admit(cache, &held.copies, run.clone(), need, is_urgent)?;
            // Only now. If this took the room that those pages need, giving it back would wake the request again at once.
            if !held.copies.make_room(&cache.budget, admitted.len() as u64) {
                return Err(Obstacle::DirtyPages);
            }
            for (page, entry) in run.zip(admitted) {
                let (index, mut patch) = self.patches.pop_front().expect("it was admitted");
                match held.punching.get_mut(&object) {
                    Some(hole) if !self.is_write_back => hole.note_zeroed(index..index + 1),
                    Some(hole) if hole.is_stale(index) => patch.erase(index, &hole.bytes),
                    _ => {}
                }
                if entry.has(Entry::STORED) || held.copies.has(page) || !patch.is_zeros() {
                    held.copies.patch(page, &patch);
                }
            }
        }
        Ok(())
    }
}

/// The first of `indexes` that lie together in one region.
fn next_run(cache: &Cache, object: Object, indexes: Range<u64>) -> Option<Range<Page>> {
    let run = object.runs(&indexes).next()?;
    // Who waits for room is woken when there is a batch of it.
    let run = run.start..run.end.min(run.start + cache.budget.geometry().batch);
    Some(overlap(&run, &aligned_around(run.start, REGION)))
}

/// What a request needs of one page.
struct Need {
    has_contents: bool,
    /// The kernel has the page afterwards.
    is_kept: bool,
}

/// Enters the first pages of `run` in the table, as many as the request can have now, and returns their entries.
fn admit(
    cache: &Cache,
    copies: &Copies,
    run: Range<Page>,
    need: impl Fn(Page) -> Need,
    is_urgent: bool,
) -> Result<Vec<Entry>, Obstacle> {
    cache.shards.with(run.start, |locked| {
        let (is_changing, table) =
            (locked.spaces[&SHARED_SPACE].is_changing(&run), &locked.shard.part(SHARED_SPACE).0.table);
        let region = table.region(run.start);
        let entry = |page| region.map_or(Entry::default(), |region| region.entry(page));
        let is_remote = |page| need(page).has_contents && entry(page).has(Entry::STORED) && !copies.has(page);
        let is_free = |&page: &Page| !is_changing && !entry(page).has(Entry::BUSY) && !is_remote(page);
        let entries: Vec<Entry> = run.clone().take_while(is_free).map(entry).collect();
        if entries.is_empty() {
            let is_wanted = |&page: &Page| !is_changing && is_remote(page) && !entry(page).has(Entry::BUSY);
            let wanted =
                if is_wanted(&run.start) { run.clone().filter(is_wanted).collect() } else { Vec::new() };
            return Err(missing(locked, run.start, &wanted, cache.budget.now()));
        }
        let kept = || run.clone().zip(&entries).filter(|(page, _)| need(*page).is_kept);
        let new = kept().filter(|(_, entry)| !entry.has(Entry::CACHED)).count() as u64;
        // A page that was never stored causes no fault, and so must wait here for the verdict on a job that seems too large.
        let is_withheld = !is_urgent && cache.withholds_room();
        if new > 0 && (is_withheld || !locked.take_room(new, 0) && !is_urgent) {
            return Err(Obstacle::Room(run.start, new));
        }
        let (now, geometry) = (cache.budget.advance(new), cache.budget.geometry());
        let (part, ledger) = locked.shard.part(SHARED_SPACE);
        for (page, &entry) in kept() {
            let reason =
                if entries.len() > 1 && !need(page).has_contents { Reason::Scan } else { Reason::Miss };
            let score = || cache.settings.policies.replacement.score(entry, now, &geometry, reason);
            let entry = if entry.has(Entry::CACHED) { entry } else { entry.with_score(score()) };
            // The kernel reads ahead, so the page counts against the reservation for certain only once it is stored.
            let entry = entry.with(Entry::CACHED | Entry::GUESSED).stamped(now);
            part.table.region_mut(page, ledger).set(page, entry, ledger);
        }
        Ok(entries)
    })
}

/// `first` is busy, or else the first of the `wanted` pages.
fn missing(locked: &mut Locked, first: Page, wanted: &[Page], now: Tick) -> Obstacle {
    let ((part, ledger), last) = (locked.shard.part(SHARED_SPACE), wanted.last().copied().unwrap_or(first));
    // The kernel drops clean pages without telling. And it does not give us one back to patch.
    part.table.update(wanted, ledger, |entry| entry.without(Entry::RESIDENCY));
    // Nor does it say which page was touched. Streams are known by that, so take the end beside the fresher neighbour.
    let age = |page| {
        Some(part.table.entry(page)).filter(|it| it.has(Entry::CACHED)).map_or(u64::MAX, |it| it.age(now))
    };
    Obstacle::Missing { page: if age(last + 1) < age(first - 1) { last } else { first }, first, last }
}
