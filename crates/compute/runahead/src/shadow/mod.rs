//! An interpreter's private copy of the memory that it has used on this episode.

mod block;

use rustc_hash::FxHashMap;

use self::block::{BLOCK_BYTES, Block, Loaded, locate};
use crate::predictor::Predictor;
use crate::{Blame, PAGE_BYTES, Program, Value};

/// An episode ends when it has used this many.
const MOST_BLOCKS: usize = 2048;
/// A slice forgets blocks before there are fewer than this many left for its next round.
const SPARE_BLOCKS: usize = 512;
/// The size of the two tables of recent things. Each thing has one slot, chosen by its number.
const RECENT: usize = 512;
/// A stream, which is a step that goes through an array, has this many blocks read at once.
const STREAM_BLOCKS: usize = 16;
/// How far ahead a stream is asked for.
pub const PAGES_AHEAD: i64 = 8;

#[derive(Clone)]
pub struct Shadow {
    blocks: Vec<Block>,
    /// Each block's index in `blocks`.
    by_number: FxHashMap<u64, u32>,
    /// Saves most lookups in `by_number`.
    recent_blocks: [(u64, u32); RECENT],
    /// Saves most repeated reports of a page.
    recent_pages: [u64; RECENT],
    /// Counts the pages that have been reported.
    pub touches: u16,
    /// How many blocks there were after the first round of a slice. The loop's variables are among those.
    lasting_blocks: Option<usize>,
}

impl Default for Shadow {
    fn default() -> Self {
        Self {
            blocks: Vec::with_capacity(MOST_BLOCKS),
            by_number: FxHashMap::default(),
            recent_blocks: [(u64::MAX, 0); _],
            recent_pages: [0; _],
            touches: 0,
            lasting_blocks: None,
        }
    }
}

impl Shadow {
    pub fn clear(&mut self) {
        self.blocks.clear();
        self.by_number.clear();
        self.recent_blocks.fill((u64::MAX, 0));
        self.recent_pages.fill(0);
        self.lasting_blocks = None;
    }

    /// Makes room for the next round of a slice. What was stored to the blocks that go is forgotten.
    pub fn end_round(&mut self) {
        let lasting = *self.lasting_blocks.get_or_insert(self.blocks.len());
        if self.blocks.len() > MOST_BLOCKS - SPARE_BLOCKS && lasting < MOST_BLOCKS - 2 * SPARE_BLOCKS {
            self.forget_passing_blocks();
        }
    }

    /// Keeps only the blocks of a slice's first round.
    fn forget_passing_blocks(&mut self) {
        if let Some(lasting) = self.lasting_blocks {
            self.blocks.truncate(lasting);
            self.by_number.retain(|_, index| (*index as usize) < lasting);
            self.by_number.shrink_to(4 * lasting.max(64));
            self.recent_blocks.fill((u64::MAX, 0));
        }
    }

    pub fn is_full(&self) -> bool {
        self.blocks.len() == MOST_BLOCKS
    }

    /// Reports the page, unless it did so lately.
    #[inline(always)]
    pub fn touch(&mut self, program: &mut impl Program, address: u64) {
        let page = address / PAGE_BYTES;
        if std::mem::replace(&mut self.recent_pages[page as usize % RECENT], page) != page {
            self.touches = self.touches.wrapping_add(1);
            program.touch(page);
        }
    }

    /// Loads 1 to 8 bytes. The rest of the result is arbitrary.
    #[inline(always)]
    pub fn load(
        &mut self,
        program: &mut impl Program,
        predictor: &mut Predictor,
        address: u64,
        bytes: u8,
    ) -> Value {
        match self.recent(address).and_then(|(block, offset)| block.known(offset, bytes)) {
            Some(bits) => Ok(bits),
            None => self.load_slowly(program, predictor, address, bytes),
        }
    }

    #[inline(never)]
    fn load_slowly(
        &mut self,
        program: &mut impl Program,
        predictor: &mut Predictor,
        address: u64,
        bytes: u8,
    ) -> Value {
        let (number, offset) = locate(address);
        let mut index = self.find(number);
        if index.is_none_or(|index| self.blocks[index].has_unread(offset, bytes)) {
            self.touch(program, address);
            predictor.moves_to(number);
            if predictor.is_scattered() && !predictor.is_needed {
                return Err(predictor.blame);
            }
            self.read(program, number, predictor.direction().is_some());
            if let Some(direction) = predictor.direction() {
                self.touch_ahead(program, address, direction);
            }
            index = self.find(number);
        }
        match self.blocks[index.ok_or(Blame::NOBODY)?].load(offset, bytes) {
            Loaded::Whole(value) => value,
            Loaded::Start { bits, bytes: done } => {
                let rest =
                    self.load_slowly(program, predictor, address.wrapping_add(done.into()), bytes - done)?;
                Ok(bits | rest << (8 * done))
            }
        }
    }

    /// An interpreter is blind from where its array is absent, so the array has to be fetched well before.
    fn touch_ahead(&mut self, program: &mut impl Program, address: u64, direction: i64) {
        for pages in 1..=PAGES_AHEAD {
            self.touch(program, address.wrapping_add_signed(direction * pages * PAGE_BYTES as i64));
        }
    }

    /// Reads a block, and for a stream the others around it too.
    fn read(&mut self, program: &mut impl Program, number: u64, is_stream: bool) {
        let count = if is_stream { STREAM_BLOCKS } else { 1 };
        let (first, mut real) = (number - number % count as u64, [[0; BLOCK_BYTES]; STREAM_BLOCKS]);
        let (address, into) = (first * BLOCK_BYTES as u64, real[..count].as_flattened_mut());
        let is_read = if is_stream { program.read_array(address, into) } else { program.read(address, into) };
        for (number, real) in (first..).zip(&real[..count]) {
            if let Some(index) = self.find(number).or_else(|| self.add(number)) {
                self.blocks[index].fill_unread(real, is_read);
            }
        }
    }

    /// Stores 1 to 8 bytes.
    #[inline(always)]
    pub fn store(
        &mut self,
        program: &mut impl Program,
        predictor: &mut Predictor,
        address: u64,
        bytes: u8,
        value: Value,
    ) {
        match self.recent(address) {
            Some((block, offset)) if offset + usize::from(bytes) <= BLOCK_BYTES => {
                block.store(offset, bytes, value)
            }
            _ => self.store_slowly(program, predictor, address, bytes, value),
        }
    }

    #[inline(never)]
    fn store_slowly(
        &mut self,
        program: &mut impl Program,
        predictor: &mut Predictor,
        address: u64,
        bytes: u8,
        value: Value,
    ) {
        let (number, offset) = locate(address);
        let in_block = (BLOCK_BYTES - offset).min(bytes.into()) as u8;
        let index = self.find(number).or_else(|| {
            self.touch(program, address);
            predictor.moves_to(number);
            // A scattered store is dropped: it is seldom loaded again soon, and would use up the blocks.
            if predictor.is_scattered() { None } else { self.add(number) }
        });
        let Some(index) = index else { return };
        self.blocks[index].store(offset, in_block, value);
        if in_block < bytes {
            let rest = value.map(|value| value >> (8 * in_block));
            self.store_slowly(
                program,
                predictor,
                address.wrapping_add(in_block.into()),
                bytes - in_block,
                rest,
            );
        }
    }

    #[inline(always)]
    fn recent(&mut self, address: u64) -> Option<(&mut Block, usize)> {
        let (number, offset) = locate(address);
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
        self.by_number.insert(number, self.blocks.len() as u32);
        self.blocks.push(Block::unread());
        Some(self.blocks.len() - 1)
    }
}
