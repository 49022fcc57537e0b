//! Foresees misses that have no pattern, by finding the array of pointers that a thread is working through.
//!
//! Sorts and hash joins miss all over their data, but the addresses lie side by side in memory before they are
//! used. Now and then we search the cache for a thread's last few faulting addresses. Where they are neighbours
//! is a *cursor*, and the words that follow it are the next misses.

use std::collections::VecDeque;
use std::ops::Range;

use crate::table::{PAGE, Page};

pub const MOST_PAGES_AHEAD: usize = 32;
const MOST_CURSORS: usize = 4;
const RECENT_MISSES: usize = 4;
const WORD: u64 = 8;
/// An access belongs to a pointer if it is at most this many bytes past it.
const LARGEST_OBJECT: u64 = 128;
/// Pointers to successive misses are at most this many words apart.
const NEIGHBOURS: usize = 128;
/// How many words beyond a cursor are read.
const AHEAD: u64 = 512;
/// An array of this many words may be refilled and worked through again from its start.
const BEHIND: u64 = 2048;
/// A cursor is dropped after this many misses in a row that were not its own.
const PATIENCE: u32 = 2048;

/// Another process's resident memory.
pub trait Words {
    /// The words from `address` on, up to `count` or the first missing page.
    fn at(&mut self, address: u64, count: u64) -> &[u64];
}

/// What one thread is working through.
#[derive(Debug, Default)]
pub struct Trail {
    /// Faulting addresses, the latest first.
    recent: VecDeque<u64>,
    /// The latest used first.
    pub cursors: VecDeque<Cursor>,
    /// Lately, how many more misses went unforeseen than foreseen.
    pub unforeseen: u32,
}

#[derive(Debug)]
pub struct Cursor {
    /// Of the first pointer that has not been fetched.
    address: u64,
    upwards: bool,
    /// How many pages to fetch next. It grows while the next miss is on one of the first that were left out.
    depth: usize,
    /// The pointers to absent pages that were left out.
    expected: Vec<Lead>,
    idle: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Lead {
    pointer: u64,
    /// Where the pointer is.
    address: u64,
}

impl Lead {
    pub fn page(&self) -> Page {
        self.pointer / PAGE
    }
}

fn points_to(word: u64, access: u64) -> bool {
    access.wrapping_sub(word) <= LARGEST_OBJECT
}

impl Trail {
    /// Takes note of a miss. If a cursor explains it, returns how many pages to fetch and the leads in order.
    pub fn follow(&mut self, access: u64, memory: &mut impl Words) -> Option<(usize, Vec<Lead>)> {
        self.recent.truncate(RECENT_MISSES - 1);
        self.recent.push_front(access);
        self.cursors.retain_mut(|cursor| {
            cursor.idle += 1;
            cursor.idle <= PATIENCE
        });
        let expects = |(index, cursor): (usize, &Cursor)| {
            let skipped = cursor.expected.iter().position(|lead| points_to(lead.pointer, access))?;
            Some((index, cursor.expected[skipped].address, Some(skipped)))
        };
        let found = self.cursors.iter().enumerate().find_map(expects).or_else(|| {
            // Looking costs a third of a miss, so a cursor that has gone quiet is asked less often.
            let is_due = |cursor: &Cursor| {
                cursor.idle <= 4 || (cursor.idle <= 128 && cursor.idle % 8 == 0) || cursor.idle % 64 == 0
            };
            let mut due = self.cursors.iter().enumerate().filter(|(_, cursor)| is_due(cursor));
            due.find_map(|(index, cursor)| Some((index, cursor.locate(access, memory)?, None)))
        });
        let Some((index, address, skipped)) = found else {
            self.unforeseen = self.unforeseen.saturating_add(1);
            return None;
        };
        self.unforeseen = self.unforeseen.saturating_sub(1);
        let mut cursor = self.cursors.remove(index).expect("it was just found");
        cursor.depth = match skipped {
            Some(0..=1) => (2 * cursor.depth).min(MOST_PAGES_AHEAD),
            Some(_) => (cursor.depth / 2).max(1),
            None => cursor.depth,
        };
        cursor.address = address;
        let leads = cursor.leads(access, memory);
        // Unless we hear otherwise, all of them will be fetched.
        (cursor.address, cursor.idle) = (leads.last().map_or(address, |lead| lead.address), 0);
        cursor.expected.clear();
        self.cursors.push_front(cursor);
        Some((self.cursors[0].depth, leads))
    }

    /// Of the leads that [`Trail::follow`] gave, these are absent and were not fetched.
    pub fn left_out(&mut self, leads: Vec<Lead>) {
        let cursor = &mut self.cursors[0];
        cursor.address = leads.first().map_or(cursor.address, |lead| lead.address);
        cursor.expected = leads;
    }

    /// Looks through `addresses` for a new cursor, and says whether there was one.
    pub fn search(&mut self, addresses: Range<u64>, memory: &mut impl Words) -> bool {
        let Some(&latest) = self.recent.front() else { return false };
        let words = memory.at(addresses.start, (addresses.end - addresses.start) / WORD);
        for index in (0..words.len()).filter(|&index| points_to(words[index], latest)) {
            let is_earlier = |other: &usize| {
                let word = words[*other];
                !points_to(word, latest) && self.recent.iter().skip(1).any(|&access| points_to(word, access))
            };
            let neighbours = index.saturating_sub(NEIGHBOURS)..words.len().min(index + NEIGHBOURS);
            if let Some(earlier) = neighbours.into_iter().find(is_earlier) {
                let address = addresses.start + index as u64 * WORD;
                self.cursors.truncate(MOST_CURSORS - 1);
                self.cursors.push_front(Cursor {
                    address,
                    upwards: earlier < index,
                    depth: 2,
                    expected: Vec::new(),
                    idle: 0,
                });
                return true;
            }
        }
        false
    }
}

impl Cursor {
    /// The address of a pointer to `access` near the cursor, preferably ahead of it.
    fn locate(&self, access: u64, memory: &mut impl Words) -> Option<u64> {
        let is_it = |lead: &(u64, u64)| points_to(lead.0, access);
        let ahead = walk(self.address, self.upwards, AHEAD, memory).into_iter().find(is_it);
        ahead
            .or_else(|| walk(self.address, !self.upwards, BEHIND, memory).into_iter().find(is_it))
            .map(|(_, address)| address)
    }

    fn leads(&self, access: u64, memory: &mut impl Words) -> Vec<Lead> {
        // Most words that are not pointers are nowhere near.
        let is_near = |(word, _): &(u64, u64)| word.abs_diff(access) < access / 4;
        let mut leads: Vec<Lead> = walk(self.address, self.upwards, AHEAD, memory)
            .into_iter()
            .filter(is_near)
            .map(|(word, address)| Lead { pointer: word, address })
            .collect();
        leads.dedup_by_key(|lead| lead.page());
        leads
    }
}

/// Up to `count` words with their addresses, starting at `from` and ending at the first missing page.
fn walk(from: u64, upwards: bool, count: u64, memory: &mut impl Words) -> Vec<(u64, u64)> {
    let with_addresses = |words: &[u64], start: u64| -> Vec<_> {
        words.iter().copied().zip((start..).step_by(WORD as usize)).collect()
    };
    if upwards {
        return with_addresses(memory.at(from, count), from);
    }
    let end = from + WORD;
    let lowest = end.saturating_sub(count * WORD);
    // A read stops at a missing page, so try again from each later one.
    for start in
        std::iter::once(lowest).chain(((lowest + 1).next_multiple_of(PAGE)..end).step_by(PAGE as usize))
    {
        let words = memory.at(start, (end - start) / WORD);
        if words.len() as u64 * WORD == end - start {
            return with_addresses(words, start).into_iter().rev().collect();
        }
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::prelude::*;

    use super::*;

    const ARRAY: u64 = 1 << 40;

    impl Words for Vec<u64> {
        fn at(&mut self, address: u64, count: u64) -> &[u64] {
            let rest = address.checked_sub(ARRAY).and_then(|offset| self.get((offset / WORD) as usize..));
            rest.map_or(&[], |rest| &rest[..rest.len().min(count as usize)])
        }
    }

    /// Follows the pointers at `places`. Returns the misses, and how many pages were fetched.
    fn run(places: impl Iterator<Item = usize>) -> (usize, usize) {
        let mut random = StdRng::seed_from_u64(1);
        let mut array: Vec<u64> =
            (0..1 << 16).map(|_| ARRAY + random.random_range(1 << 30..1 << 37)).collect();
        let (mut trail, mut cached, mut misses) = (Trail::default(), HashSet::new(), 0);
        for place in places {
            let access = array[place] + 16;
            if !cached.insert(access / PAGE) {
                continue;
            }
            misses += 1;
            if let Some((depth, mut leads)) = trail.follow(access, &mut array) {
                leads.retain(|lead| !cached.contains(&lead.page()));
                cached.extend(leads.iter().take(depth).map(Lead::page));
                trail.left_out(leads.into_iter().skip(depth).collect());
            } else if misses == 10 {
                assert!(trail.search(ARRAY..ARRAY + array.len() as u64 * WORD, &mut array));
            }
        }
        (misses, cached.len())
    }

    #[test]
    fn an_array_of_pointers_is_followed_in_either_direction() {
        assert!(run(0..1 << 16).0 < 3000);
        assert!(run((0..1 << 16).rev()).0 < 3000);
    }

    #[test]
    fn pointers_that_the_program_skips_are_seldom_fetched() {
        let (misses, fetched) = run((0..1 << 16).step_by(50));
        assert!(fetched < 3 * misses, "{misses} misses fetched {fetched}");
    }
}
