//! A scout's private copy of the memory that it has used on this trip.

use rustc_hash::FxHashMap;

use crate::arithmetic::cut;
use crate::habit::Habit;
use crate::{Blame, PAGE_BYTES, Program, Value};

/// Each is read with one system call. Larger ones would suit arrays, and smaller ones hash tables.
const BLOCK_BYTES: usize = 128;
const MOST_BLOCKS: usize = 2048;
const RECENT: usize = 512;
/// A stream has this many blocks read at once.
const STREAM_BLOCKS: usize = 16;
/// How far ahead a stream is asked for. Scouts that skip share one trip, and so get through more of it.
const PAGES_AHEAD: i64 = 8;
const PAGES_AHEAD_OF_SKIPS: i64 = 24;

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum Byte {
    Known = 0,
    Unread = 1,
    Unknown = 2,
    /// Unknown, with a [`Blame`] in its place.
    Blamed = 4,
}

struct Block {
    data: [u8; BLOCK_BYTES + 8],
    /// A [`Byte`] for each. The last eight are there so that a word can be handled at any offset.
    states: [u8; BLOCK_BYTES + 8],
}

pub struct Shadow {
    blocks: Vec<Block>,
    by_number: FxHashMap<u64, u32>,
    /// Saves most lookups in `by_number`.
    recent_blocks: [(u64, u32); RECENT],
    recent_pages: [u64; RECENT],
    /// Counts the pages that have been reported.
    pub touches: u16,
    /// Another scout covers this stretch.
    is_skipping: bool,
    pages_ahead: i64,
}

impl Shadow {
    pub fn new() -> Self {
        Self {
            blocks: Vec::with_capacity(MOST_BLOCKS),
            by_number: FxHashMap::default(),
            recent_blocks: [(u64::MAX, 0); _],
            recent_pages: [0; _],
            touches: 0,
            is_skipping: false,
            pages_ahead: PAGES_AHEAD,
        }
    }

    pub fn clear(&mut self) {
        self.blocks.clear();
        self.by_number.clear();
        self.recent_blocks.fill((u64::MAX, 0));
        self.recent_pages.fill(0);
        self.pages_ahead = PAGES_AHEAD;
    }

    pub fn set_skipping(&mut self, is_skipping: bool) {
        (self.is_skipping, self.pages_ahead) = (is_skipping, PAGES_AHEAD_OF_SKIPS);
    }

    pub fn is_full(&self) -> bool {
        self.blocks.len() == MOST_BLOCKS
    }

    #[inline(always)]
    pub fn touch(&mut self, program: &mut impl Program, address: u64) {
        let page = address / PAGE_BYTES;
        if !self.is_skipping
            && std::mem::replace(&mut self.recent_pages[page as usize % RECENT], page) != page
        {
            self.touches = self.touches.wrapping_add(1);
            program.touch(page);
        }
    }

    /// Loads 1 to 8 bytes. The rest of the result is arbitrary.
    #[inline(always)]
    pub fn load(&mut self, program: &mut impl Program, habit: &mut Habit, address: u64, bytes: u8) -> Value {
        if let Some((block, offset)) = self.recent(address)
            && cut(word(&block.states, offset), bytes) == 0
        {
            return Ok(word(&block.data, offset));
        }
        self.load_slowly(program, habit, address, bytes)
    }

    #[inline(never)]
    fn load_slowly(
        &mut self,
        program: &mut impl Program,
        habit: &mut Habit,
        address: u64,
        bytes: u8,
    ) -> Value {
        let (number, offset) = split(address);
        let states = |block: &Block| cut(word(&block.states, offset), bytes);
        let mut index = self.find(number);
        if index.is_none_or(|index| states(&self.blocks[index]) & all(Byte::Unread) != 0) {
            self.touch(program, address);
            habit.moves_to(number);
            if habit.is_scattered() && (self.is_skipping || !habit.is_needed) {
                return Err(habit.blame);
            }
            self.read(program, number, habit.direction().is_some());
            // A trip is blind from where its array is absent, so that has to be fetched well before.
            if let Some(direction) = habit.direction() {
                let ahead = |pages: i64| address.wrapping_add_signed(direction * pages * PAGE_BYTES as i64);
                (1..=self.pages_ahead).for_each(|pages| self.touch(program, ahead(pages)));
            }
            index = self.find(number);
        }
        let block = &self.blocks[index.ok_or(Blame::NOBODY)?];
        let (value, in_block) = (word(&block.data, offset), (BLOCK_BYTES - offset).min(8) as u8);
        match states(block) {
            0 => Ok(value),
            states if states as u8 == Byte::Blamed as u8 => Err(Blame(value as u16)),
            states if in_block < bytes && cut(states, in_block) == 0 => {
                let rest = self.load_slowly(
                    program,
                    habit,
                    address.wrapping_add(in_block.into()),
                    bytes - in_block,
                )?;
                Ok(cut(value, in_block) | rest << (8 * in_block))
            }
            _ => Err(Blame::NOBODY),
        }
    }

    /// Reads a block, and for a stream the others around it too.
    fn read(&mut self, program: &mut impl Program, number: u64, is_stream: bool) {
        let count = if is_stream { STREAM_BLOCKS } else { 1 };
        let (first, mut real) = (number - number % count as u64, [[0; BLOCK_BYTES]; STREAM_BLOCKS]);
        let is_read = program.read(first * BLOCK_BYTES as u64, real[..count].as_flattened_mut());
        for (number, real) in (first..).zip(&real[..count]) {
            if let Some(index) = self.find(number).or_else(|| self.add(number)) {
                self.blocks[index].fill_unread(real, if is_read { Byte::Known } else { Byte::Unknown });
            }
        }
    }

    /// Stores 1 to 8 bytes.
    #[inline(always)]
    pub fn store(
        &mut self,
        program: &mut impl Program,
        habit: &mut Habit,
        address: u64,
        bytes: u8,
        value: Value,
    ) {
        match self.recent(address) {
            Some((block, offset)) if offset + usize::from(bytes) <= BLOCK_BYTES => {
                block.store(offset, bytes, value)
            }
            _ => self.store_slowly(program, habit, address, bytes, value),
        }
    }

    #[inline(never)]
    fn store_slowly(
        &mut self,
        program: &mut impl Program,
        habit: &mut Habit,
        address: u64,
        bytes: u8,
        value: Value,
    ) {
        let (number, offset) = split(address);
        let in_block = (BLOCK_BYTES - offset).min(bytes.into()) as u8;
        let index = self.find(number).or_else(|| {
            self.touch(program, address);
            habit.moves_to(number);
            // What is scattered is seldom loaded again soon.
            if habit.is_scattered() { None } else { self.add(number) }
        });
        let Some(index) = index else { return };
        self.blocks[index].store(offset, in_block, value);
        if in_block < bytes {
            let rest = value.map(|value| value >> (8 * in_block));
            self.store_slowly(program, habit, address.wrapping_add(in_block.into()), bytes - in_block, rest);
        }
    }

    #[inline(always)]
    fn recent(&mut self, address: u64) -> Option<(&mut Block, usize)> {
        let (number, offset) = split(address);
        let (recent, index) = self.recent_blocks[number as usize % RECENT];
        (recent == number).then(|| (&mut self.blocks[index as usize], offset))
    }

    fn find(&mut self, number: u64) -> Option<usize> {
        let recent = &mut self.recent_blocks[number as usize % RECENT];
        if recent.0 != number {
            *recent = (number, *self.by_number.get(&number)?);
        }
        Some(recent.1 as usize)
    }

    fn add(&mut self, number: u64) -> Option<usize> {
        if self.is_full() {
            return None;
        }
        let mut states = [Byte::Unread as u8; BLOCK_BYTES + 8];
        states[BLOCK_BYTES..].fill(Byte::Unknown as u8);
        self.by_number.insert(number, self.blocks.len() as u32);
        self.blocks.push(Block { data: [0; _], states });
        Some(self.blocks.len() - 1)
    }
}

impl Block {
    #[inline(always)]
    fn store(&mut self, offset: usize, bytes: u8, value: Value) {
        let (bits, state) = match value {
            Ok(bits) => (bits, Byte::Known),
            Err(blame) if bytes > 1 => (blame.0.into(), Byte::Blamed),
            Err(_) => (0, Byte::Unknown),
        };
        patch(&mut self.data, offset, bytes, bits);
        patch(&mut self.states, offset, bytes, all(state));
    }

    fn fill_unread(&mut self, real: &[u8; BLOCK_BYTES], outcome: Byte) {
        for offset in (0..BLOCK_BYTES).step_by(8) {
            let states = word(&self.states, offset);
            let unread = (states & all(Byte::Unread)) * 0xFF;
            let real = u64::from_le_bytes(*real[offset..].first_chunk().expect("a whole number of words"));
            let data = word(&self.data, offset) & !unread | real & unread;
            patch(&mut self.data, offset, 8, data);
            patch(&mut self.states, offset, 8, states & !unread | all(outcome) & unread);
        }
    }
}

#[inline(always)]
fn split(address: u64) -> (u64, usize) {
    (address / BLOCK_BYTES as u64, address as usize % BLOCK_BYTES)
}

#[inline(always)]
fn all(state: Byte) -> u64 {
    u64::from_le_bytes([state as u8; 8])
}

#[inline(always)]
fn word(bytes: &[u8; BLOCK_BYTES + 8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("there is a word to spare"))
}

#[inline(always)]
fn patch(into: &mut [u8; BLOCK_BYTES + 8], offset: usize, bytes: u8, value: u64) {
    let mask = cut(u64::MAX, bytes);
    let patched = word(into, offset) & !mask | value & mask;
    into[offset..offset + 8].copy_from_slice(&patched.to_le_bytes());
}
