//! The records of 512 neighbouring pages: 16 bytes a page.

use std::sync::Arc;

use sk_protocol::page::{Bank, Digest, REGION_PAGES};

use super::{Entry, History, Ledger, Outlook, Page, Places, REGION, Tick};

pub struct Region {
    entries: Box<[Entry; REGION_PAGES]>,
    /// Shared with relatives until one of them stores a page here.
    digests: Option<Arc<[Digest; REGION_PAGES]>>,
    /// Those of its stored pages, once one has left the first. They change only with the digests.
    banks: Option<Arc<[Bank; REGION_PAGES]>>,
    /// The frames of the `SHARED` pages.
    frames: Option<Box<[u32; REGION_PAGES]>>,
    /// A copy of the entries' `CACHED` flags, which is read without bringing all entries from another CPU.
    cached_places: Places,
    /// The pages that [are exclusive](Self::is_exclusive).
    exclusive: Places,
    /// Those that it [has lost itself](Self::has_lost_own).
    lost_own: Places,
    /// It has one while runahead comes to it.
    outlook: Option<Arc<Outlook>>,
    cached: u16,
    stored: u16,
    evicted: u16,
    shared: u16,
    clean: u16,
    busy: u16,
    inherited: u16,
    /// Rises with each page that leaves unchanged, and falls with each store that we hear of.
    pub read_only_evidence: i8,
    /// It was last filled in bulk. So it leaves the cache in one piece, and can come back as a huge page.
    pub whole: bool,
    /// The kernel would not take a huge page here, as when the region spans two of its mappings.
    pub refuses_huge: bool,
    /// At the last survey, forecasts awaited so many of its pages that they seemed to know how it is used.
    pub is_forecast: bool,
    /// The thread that last faulted here, or 0.
    pub owner: u32,
    pub history: History,
}

/// A version that the memory nodes have, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stored {
    pub digest: Digest,
    pub bank: Bank,
}

/// All that is known of one page.
#[derive(Clone, Copy)]
pub struct Record {
    entry: Entry,
    stored: Option<Stored>,
    frame: Option<u32>,
}

#[inline]
fn slot(page: Page) -> usize {
    (page % REGION) as usize
}

impl Default for Region {
    fn default() -> Self {
        Self {
            entries: Box::new([Entry::default(); REGION_PAGES]),
            digests: None,
            banks: None,
            frames: None,
            cached_places: Default::default(),
            exclusive: Default::default(),
            lost_own: Default::default(),
            outlook: None,
            cached: 0,
            stored: 0,
            evicted: 0,
            shared: 0,
            clean: 0,
            busy: 0,
            inherited: 0,
            read_only_evidence: 0,
            whole: false,
            refuses_huge: false,
            is_forecast: false,
            owner: 0,
            history: History::default(),
        }
    }
}

impl Region {
    #[inline]
    pub fn entry(&self, page: Page) -> Entry {
        self.entries[slot(page)]
    }

    pub fn entries(&self) -> &[Entry; REGION_PAGES] {
        &self.entries
    }

    pub fn cached_places(&self) -> Places {
        self.cached_places
    }

    /// The place of a cached page. Those of a whole region nearly all have the same age and score.
    pub fn typical(&self) -> Option<u64> {
        (REGION / 2..REGION).chain(0..REGION / 2).find(|&place| self.cached_places.has(place))
    }

    pub fn cached(&self) -> u64 {
        self.cached.into()
    }

    pub fn stored(&self) -> u64 {
        self.stored.into()
    }

    pub fn evicted(&self) -> u64 {
        self.evicted.into()
    }

    /// How many forked relatives, itself included, are known to have the same versions of its stored pages.
    pub fn sharers_of_digests(&self) -> u64 {
        self.digests.as_ref().map_or(1, Arc::strong_count) as u64
    }

    fn has_own_digests(&self) -> bool {
        self.digests.is_some() && self.sharers_of_digests() == 1
    }

    /// Its cached pages that are charged one by one.
    pub fn unshared(&self) -> u64 {
        (self.cached - self.shared).into()
    }

    /// Those of them that may share their frames all the same.
    pub fn inherited(&self) -> u64 {
        self.inherited.into()
    }

    pub fn has_protected_pages(&self) -> bool {
        self.shared > 0 || self.clean > 0
    }

    pub fn has_inherited_pages(&self) -> bool {
        self.inherited > 0
    }

    pub fn has_busy_pages(&self) -> bool {
        self.busy > 0
    }

    pub fn is_empty(&self) -> bool {
        self.cached == 0 && self.stored == 0
    }

    /// The version that the memory nodes have, if any.
    pub fn digest(&self, page: Page) -> Option<Digest> {
        self.entry(page)
            .has(Entry::STORED)
            .then(|| self.digests.as_ref().expect("a page is stored")[slot(page)])
    }

    pub fn version(&self, page: Page) -> Option<Stored> {
        let bank = self.banks.as_ref().map_or(Bank::default(), |banks| banks[slot(page)]);
        Some(Stored { digest: self.digest(page)?, bank })
    }

    /// Whether a stored page may be in another bank than the first.
    pub fn has_banks(&self) -> bool {
        self.banks.is_some()
    }

    /// Whether both regions are known to hold the same version of every page that both have stored.
    pub fn has_digests_of(&self, other: &Region) -> bool {
        self.digests.as_ref().zip(other.digests.as_ref()).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
    }

    pub fn frame(&self, page: Page) -> Option<u32> {
        self.entry(page)
            .has(Entry::SHARED)
            .then(|| self.frames.as_ref().expect("a page is shared")[slot(page)])
    }

    /// Whether a cached page surely has a frame that a store will change in place, and not replace with a copy.
    ///
    /// That is known only of a page that we copied in. It ends with a fork, and when all of the region is cached: the
    /// kernel may then make a huge page of it, split that again, and map its zero page wherever it finds zeros.
    pub fn is_exclusive(&self, page: Page) -> bool {
        self.exclusive.has(page)
    }

    /// For a page that a fill has just claimed, with no fork under way.
    pub fn mark_exclusive(&mut self, page: Page) {
        self.exclusive.set(page, self.cached() < REGION);
    }

    pub fn forget_exclusive(&mut self) {
        self.exclusive = Default::default();
    }

    /// Whether this space has had a frame of its own for a page, and lost that. A forked child begins with no such page.
    pub fn has_lost_own(&self, page: Page) -> bool {
        self.lost_own.has(page)
    }

    /// The one place where an entry's flags change, so that every count follows.
    pub fn set(&mut self, page: Page, new: Entry, ledger: &mut Ledger) {
        match self.frame(page) {
            Some(frame) if !new.has(Entry::SHARED) => {
                ledger.leave_frame(frame, new.has(Entry::STORED) && !new.has(Entry::CACHED))
            }
            Some(frame) if new.has(Entry::STORED) && !self.entry(page).has(Entry::STORED) => {
                ledger.frame_stored(frame)
            }
            _ => {}
        }
        let old = std::mem::replace(&mut self.entries[slot(page)], new);
        ledger.record(old, new);
        self.outlook.iter().for_each(|outlook| outlook.update(page, old, new));
        self.cached_places.set(page, new.has(Entry::CACHED));
        let count = |counter: &mut u16, flag| {
            *counter = *counter + u16::from(new.has(flag)) - u16::from(old.has(flag))
        };
        count(&mut self.cached, Entry::CACHED);
        count(&mut self.stored, Entry::STORED);
        count(&mut self.shared, Entry::SHARED);
        count(&mut self.clean, Entry::CLEAN);
        count(&mut self.inherited, Entry::INHERITED);
        count(&mut self.busy, Entry::BUSY);
        self.evicted = self.evicted + u16::from(new.is_evicted()) - u16::from(old.is_evicted());
        // A page that no fill has claimed was in the kernel before we knew, and may have completed the region meanwhile.
        let has_come = new.has(Entry::CACHED) && !old.has(Entry::CACHED);
        if has_come && (self.cached() == REGION || !new.has(Entry::BUSY)) {
            self.forget_exclusive();
        }
        if !new.has(Entry::CACHED) {
            self.exclusive.set(page, false);
            let was_own = old.has(Entry::CACHED) && !old.has(Entry::SHARED | Entry::INHERITED);
            self.lost_own.set(page, was_own || self.lost_own.has(page));
        }
        if self.shared == 0 {
            self.frames = None;
        }
    }

    pub(crate) fn outlook(&self) -> Option<&Outlook> {
        self.outlook.as_deref()
    }

    pub(crate) fn share_outlook(&mut self) -> Arc<Outlook> {
        self.outlook.get_or_insert_with(|| Outlook::of(&self.entries).into()).clone()
    }

    /// Stamps the cached pages that runahead has seen in use, and frees an outlook that it no longer has.
    pub(crate) fn collect_uses(&mut self, now: Tick) {
        let Some(uses) = self.outlook().map(Outlook::take_uses) else { return };
        self.outlook.take_if(|outlook| Arc::strong_count(outlook) == 1);
        if !self.whole {
            (uses & self.cached_places).into_iter().for_each(|place| self.stamp(place, now));
        }
    }

    /// Records a use of the page. No count depends on that.
    pub fn stamp(&mut self, page: Page, used: Tick) {
        self.entries[slot(page)] = self.entry(page).stamped(used);
    }

    /// For a page that stays in the first bank.
    pub fn set_digest(&mut self, page: Page, digest: Option<Digest>, ledger: &mut Ledger) {
        self.set_version(page, digest.map(|digest| Stored { digest, bank: Bank::default() }), ledger);
    }

    /// Records which version the memory nodes have. `None` means that they have none.
    pub fn set_version(&mut self, page: Page, version: Option<Stored>, ledger: &mut Ledger) {
        let (entry, old) = (self.entry(page), self.version(page));
        if old == version {
            return;
        }
        if old.is_some() {
            ledger.version_dropped();
        }
        let Some(Stored { digest, bank }) = version else {
            return self.set(page, entry.without(Entry::STORED), ledger);
        };
        ledger.digest_arrays += u64::from(!self.has_own_digests());
        let digests = self.digests.get_or_insert_with(|| Arc::new([Digest::default(); REGION_PAGES]));
        Arc::make_mut(digests)[slot(page)] = digest;
        if self.has_banks() || bank != Bank::default() {
            let banks = self.banks.get_or_insert_with(|| Arc::new([Bank::default(); REGION_PAGES]));
            Arc::make_mut(banks)[slot(page)] = bank;
        }
        self.set(page, entry.with(Entry::STORED), ledger);
    }

    /// Charges a cached page through `frame` from now on.
    pub fn share(&mut self, page: Page, frame: u32, ledger: &mut Ledger) {
        let entry = self.entry(page);
        assert!(entry.has(Entry::CACHED) && !entry.has(Entry::SHARED));
        ledger.join_frame(frame, entry);
        self.set(page, entry.without(Entry::INHERITED).with(Entry::SHARED), ledger);
        self.frames.get_or_insert_with(|| Box::new([0; REGION_PAGES]))[slot(page)] = frame;
    }

    /// Makes the region whole, with the age and score of `model`.
    pub fn unite(&mut self, model: Page, now: Tick) {
        let score = self.entry(model).score();
        for entry in self.entries.iter_mut().filter(|entry| entry.has(Entry::CACHED)) {
            *entry = entry.with_score(score).stamped(now);
        }
        self.whole = true;
    }

    pub fn record(&self, page: Page) -> Record {
        Record { entry: self.entry(page), stored: self.version(page), frame: self.frame(page) }
    }

    /// Gives an empty page the record of one that `mremap` has moved there.
    pub fn restore(&mut self, page: Page, record: Record, ledger: &mut Ledger) {
        self.set_version(page, record.stored, ledger);
        self.set(page, record.entry.without(Entry::PROTECTED), ledger);
        if let Some(frame) = record.frame {
            self.share(page, frame, ledger);
        }
    }

    pub fn clear(&mut self, page: Page, ledger: &mut Ledger) {
        self.set_digest(page, None, ledger);
        self.set(page, Entry::default(), ledger);
    }

    /// The child's copy of this region. Its busy pages must be fills that have not been installed.
    pub fn fork(&mut self, ledger: &mut Ledger) -> Region {
        let mut child = Region {
            digests: self.digests.clone(),
            banks: self.banks.clone(),
            whole: self.whole,
            read_only_evidence: self.read_only_evidence,
            ..Region::default()
        };
        if self.cached == 0 {
            // Most of a large process is like this, so it is worth not visiting each page.
            *child.entries = *self.entries;
            (child.stored, child.evicted) = (self.stored, self.evicted);
            ledger.record_stored_copies(self.stored());
            return child;
        }
        for page in 0..REGION {
            let mut entry = self.entry(page);
            if entry.has(Entry::BUSY) {
                entry = entry.without(Entry::RESIDENCY);
            } else if entry.has(Entry::CACHED) && !entry.has(Entry::SHARED) {
                entry = entry.with(Entry::INHERITED);
                self.set(page, entry, ledger);
            }
            child.set(page, entry.without(Entry::SHARED), ledger);
            if let Some(frame) = self.frame(page) {
                child.share(page, frame, ledger);
            }
        }
        ledger.duplicates_gained(self.stored());
        child
    }

    /// Takes the whole region off the books.
    pub fn release(mut self, ledger: &mut Ledger) {
        self.outlook.iter().for_each(|outlook| outlook.orphan());
        ledger.digest_arrays -= u64::from(self.has_own_digests());
        if self.cached == 0 {
            return ledger.forget_stored(self.stored());
        }
        (0..REGION).for_each(|page| self.clear(page, ledger));
    }
}
