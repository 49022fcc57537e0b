//! What one region shares with runahead, which looks at many millions of pages a second and takes no lock for that.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

use sk_protocol::page::REGION_PAGES;

use super::{Entry, Page, Places, REGION};

pub struct Outlook {
    groups: [Group; REGION_PAGES / 64],
    /// The last use that a [forecast](crate::forecast) has listed for each page, or 0.
    marks: OnceLock<Box<[AtomicU16; REGION_PAGES]>>,
    /// Its region has been unmapped. Whatever is mapped there next has another outlook.
    is_orphaned: AtomicBool,
}

/// Bits for 64 pages, on one cache line.
#[repr(align(32))]
struct Group {
    /// An exact copy of [`Entry::is_settled`].
    settled: AtomicU64,
    /// Those that have been evicted, and that no forecast has asked for since. A race may forget that one has, and it asks again.
    absent: AtomicU64,
    /// Those whose entries have yet to be stamped for a use. Racing writers may lose a bit, which is only a hint.
    used: AtomicU64,
}

fn bit(page: Page) -> u64 {
    1 << (page % 64)
}

/// Only for the holder of the region's shard. An atomic change would stall its CPU until the cache line has come.
fn assign(word: &AtomicU64, page: Page, value: bool) {
    word.store(word.load(Relaxed) & !bit(page) | if value { bit(page) } else { 0 }, Release);
}

fn is_absent(entry: Entry) -> bool {
    !entry.has(Entry::CACHED) && entry.has_been_cached()
}

impl Outlook {
    pub(super) fn of(entries: &[Entry; REGION_PAGES]) -> Self {
        let Places(settled) = Places::matching(entries, |entry| entry.is_settled());
        let Places(absent) = Places::matching(entries, |&entry| is_absent(entry));
        let group = |index: usize| Group {
            settled: settled[index].into(),
            absent: absent[index].into(),
            used: 0.into(),
        };
        Self { groups: std::array::from_fn(group), marks: OnceLock::new(), is_orphaned: false.into() }
    }

    pub(super) fn update(&self, page: Page, old: Entry, new: Entry) {
        if old.is_settled() != new.is_settled() {
            assign(&self.group(page).settled, page, new.is_settled());
        }
        if is_absent(old) != is_absent(new) {
            assign(&self.group(page).absent, page, is_absent(new));
        }
    }

    pub(super) fn orphan(&self) {
        self.is_orphaned.store(true, Relaxed);
    }

    /// The pages whose uses have been noted since they were last taken.
    pub fn uses(&self) -> Places {
        Places(self.groups.each_ref().map(|group| group.used.load(Relaxed)))
    }

    pub(super) fn take_uses(&self) -> Places {
        let Places(uses) = self.uses();
        self.groups
            .iter()
            .zip(uses)
            .filter(|&(_, uses)| uses != 0)
            .for_each(|(it, _)| it.used.store(0, Relaxed));
        Places(uses)
    }

    pub fn is_orphaned(&self) -> bool {
        self.is_orphaned.load(Relaxed)
    }

    #[inline]
    pub fn is_settled(&self, page: Page) -> bool {
        self.group(page).settled.load(Acquire) & bit(page) != 0
    }

    #[inline]
    pub fn is_absent(&self, page: Page) -> bool {
        self.group(page).absent.load(Relaxed) & bit(page) != 0
    }

    pub fn note_request(&self, page: Page) {
        self.group(page).absent.fetch_and(!bit(page), Relaxed);
    }

    /// Says whether another use has been noted since they were last taken.
    #[inline]
    pub fn note_use(&self, page: Page) -> bool {
        let (word, old) = (&self.group(page).used, self.group(page).used.load(Relaxed));
        // A needless store would take the line from the other CPUs.
        if old & bit(page) == 0 {
            word.store(old | bit(page), Relaxed);
        }
        old & bit(page) != 0
    }

    pub fn marks(&self) -> Option<&[AtomicU16; REGION_PAGES]> {
        self.marks.get().map(|marks| &**marks)
    }

    #[inline]
    pub fn set_mark(&self, page: Page, mark: u16) {
        let marks = self.marks.get_or_init(|| Box::new(std::array::from_fn(|_| 0.into())));
        marks[(page % REGION) as usize].store(mark, Relaxed);
    }

    fn group(&self, page: Page) -> &Group {
        &self.groups[(page % REGION / 64) as usize]
    }
}
