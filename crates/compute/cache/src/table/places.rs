//! Sets of pages within one region, as bitmaps.

use std::ops::{BitAnd, BitOr, Not, Range};

use sk_protocol::page::REGION_PAGES;

use super::{Page, REGION};

const WORDS: usize = REGION_PAGES / 64;

/// A page's *place* is its number within its region. Methods that take a page accept either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Places(pub(super) [u64; WORDS]);

impl Places {
    /// Tests each page's item with no branches.
    #[inline(always)]
    pub fn matching<T>(items: &[T; REGION_PAGES], holds: impl Fn(&T) -> bool) -> Self {
        let halves = items.as_chunks::<32>().0;
        let half = |index: usize| {
            (0..32).fold(0, |bits, place| bits | u32::from(holds(&halves[index][place])) << place)
        };
        Self(std::array::from_fn(|index| u64::from(half(2 * index)) | u64::from(half(2 * index + 1)) << 32))
    }

    /// `pages` must be of one region.
    pub fn of(pages: &Range<Page>) -> Self {
        let start = pages.start % REGION;
        let below =
            |end: u64, index: usize| !u64::MAX.unbounded_shl(end.saturating_sub(64 * index as u64) as u32);
        Self(std::array::from_fn(|index| {
            below(start + pages.end - pages.start, index) & !below(start, index)
        }))
    }

    #[inline]
    pub fn has(&self, page: Page) -> bool {
        self.0[(page % REGION / 64) as usize] >> (page % 64) & 1 != 0
    }

    #[inline]
    pub fn set(&mut self, page: Page, is_member: bool) {
        let word = &mut self.0[(page % REGION / 64) as usize];
        *word = *word & !(1 << (page % 64)) | u64::from(is_member) << (page % 64);
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// The members of which `holds` is true. It is asked in ascending order, and no branch depends on its answers.
    #[inline(always)]
    pub fn filter(mut self, mut holds: impl FnMut(u64) -> bool) -> Self {
        for (word, first) in self.0.iter_mut().zip((0..).step_by(64)) {
            let mut left = std::mem::take(word);
            while left != 0 {
                let bit = left.trailing_zeros();
                *word |= u64::from(holds(first + u64::from(bit))) << bit;
                left &= left - 1;
            }
        }
        self
    }
}

impl BitAnd for Places {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

impl BitOr for Places {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        !(!self & !other)
    }
}

impl Not for Places {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|word| !word))
    }
}

impl IntoIterator for Places {
    type Item = u64;
    type IntoIter = Ascending;

    fn into_iter(self) -> Ascending {
        Ascending { left: self, word: 0 }
    }
}

/// The members of a set, in order.
pub struct Ascending {
    left: Places,
    word: usize,
}

impl Iterator for Ascending {
    type Item = u64;

    #[inline]
    fn next(&mut self) -> Option<u64> {
        while *self.left.0.get(self.word)? == 0 {
            self.word += 1;
        }
        let word = &mut self.left.0[self.word];
        let bit = word.trailing_zeros();
        *word &= *word - 1;
        Some(64 * self.word as u64 + u64::from(bit))
    }

    /// Passes whole words at once, which makes sampling with `step_by` cheap.
    fn nth(&mut self, mut skipped: usize) -> Option<u64> {
        while let Some(rest) = skipped.checked_sub(self.left.0.get(self.word)?.count_ones() as usize) {
            (skipped, self.word) = (rest, self.word + 1);
        }
        let word = &mut self.left.0[self.word];
        (0..skipped).for_each(|_| *word &= *word - 1);
        self.next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_gives_the_same_members_as_a_list_would() {
        for pages in [512..512, 512..1024, 575..576, 576..640, 600..1023] {
            let listed =
                Vec::from_iter(pages.clone().map(|page| page % REGION).filter(|place| place % 3 != 0));
            let places = Places::of(&pages).filter(|place| place % 3 != 0);
            assert_eq!((Vec::from_iter(places), places.count()), (listed.clone(), listed.len() as u64));
            for (skip, step) in [(0, 1), (5, 41), (42, 43), (300, 7)] {
                let sample = places.into_iter().skip(skip).step_by(step);
                assert!(sample.eq(listed.iter().copied().skip(skip).step_by(step)), "{pages:?}");
            }
        }
    }
}
