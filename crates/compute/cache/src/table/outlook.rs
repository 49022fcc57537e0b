//! What one region shares with runahead, which looks at many millions of pages a second and takes no lock for that.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

use sk_protocol::page::REGION_PAGES;

use super::{Entry, Page, REGION};

/// A bit for each page of a region.
pub type PageBits = [u64; REGION_PAGES / 64];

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
    /// Those that have been evicted, and that no forecast has asked for since.
    absent: AtomicU64,
    /// Those whose entries have yet to be stamped for a use. Racing writers may lose a bit, which is only a hint.
    used: AtomicU64,
}

fn bit(page: Page) -> u64 {
    1 << (page % 64)
}

fn assign(word: &AtomicU64, page: Page, value: bool) {
    let _ = if value { word.fetch_or(bit(page), AcqRel) } else { word.fetch_and(!bit(page), AcqRel) };
}

fn is_absent(entry: Entry) -> bool {
    !entry.has(Entry::CACHED) && entry.has_been_cached()
}

/// Tests each page's item with no branches.
#[inline(always)]
pub fn bits_where<T>(items: &[T; REGION_PAGES], holds: impl Fn(&T) -> bool) -> PageBits {
    let halves = items.as_chunks::<32>().0;
    let half =
        |index: usize| (0..32).fold(0, |bits, place| bits | u32::from(holds(&halves[index][place])) << place);
    std::array::from_fn(|index| u64::from(half(2 * index)) | u64::from(half(2 * index + 1)) << 32)
}

/// The places of the bits that are set.
pub fn places_in(bits: PageBits) -> impl Iterator<Item = u64> {
    bits.into_iter().zip((0..).step_by(64)).flat_map(|(mut word, first)| {
        std::iter::from_fn(move || {
            let index = (word != 0).then(|| word.trailing_zeros())?;
            word &= word - 1;
            Some(first + u64::from(index))
        })
    })
}

impl Outlook {
    pub(super) fn of(entries: &[Entry; REGION_PAGES]) -> Self {
        let (settled, absent) =
            (bits_where(entries, |it| it.is_settled()), bits_where(entries, |&it| is_absent(it)));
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

    pub(super) fn take_uses(&self) -> PageBits {
        self.groups.each_ref().map(|it| if it.used.load(Relaxed) == 0 { 0 } else { it.used.swap(0, Relaxed) })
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
        assign(&self.group(page).absent, page, false);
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
