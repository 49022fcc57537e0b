//! A small piece of the program's memory, with what is known of each byte.

use crate::arithmetic::low_bytes;
use crate::{Blame, Value};

/// Each is read with one system call. Larger ones would suit arrays, and smaller ones hash tables.
pub const BLOCK_BYTES: usize = 128;

/// A block's bytes and eight more, so that a whole word can be handled at any offset.
type Padded = [u8; BLOCK_BYTES + 8];

/// What is known of one byte. Each has a bit of its own, so that eight can be tested at once.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum State {
    Known = 0,
    /// The interpreter has neither stored to it nor tried to read it.
    Unread = 1,
    Unknown = 2,
    /// Unknown, and the data there is a [`Blame`].
    Blamed = 4,
}

#[derive(Clone)]
pub struct Block {
    data: Padded,
    /// A [`State`] for each byte. The padding's are `Unknown`.
    states: Padded,
}

/// What a block has for a load.
pub enum Loaded {
    Whole(Value),
    /// The load crosses into the next block. These are its first bytes.
    Start {
        bits: u64,
        bytes: u8,
    },
}

/// The number of the block that holds `address`, and the offset in it.
#[inline(always)]
pub fn locate(address: u64) -> (u64, usize) {
    (address / BLOCK_BYTES as u64, address as usize % BLOCK_BYTES)
}

impl Block {
    pub fn unread() -> Self {
        let mut states = [State::Unread as u8; _];
        states[BLOCK_BYTES..].fill(State::Unknown as u8);
        Self { data: [0; _], states }
    }

    /// The word at `offset`, if its low `bytes` are all known.
    #[inline(always)]
    pub fn known(&self, offset: usize, bytes: u8) -> Option<u64> {
        (self.states(offset, bytes) == 0).then(|| word(&self.data, offset))
    }

    #[inline(always)]
    pub fn has_unread(&self, offset: usize, bytes: u8) -> bool {
        self.states(offset, bytes) & eight_of(State::Unread) != 0
    }

    #[inline(always)]
    pub fn load(&self, offset: usize, bytes: u8) -> Loaded {
        let (bits, in_block) = (word(&self.data, offset), (BLOCK_BYTES - offset).min(8) as u8);
        match self.states(offset, bytes) {
            0 => Loaded::Whole(Ok(bits)),
            states if states as u8 == State::Blamed as u8 => Loaded::Whole(Err(Blame(bits as u16))),
            states if in_block < bytes && low_bytes(states, in_block) == 0 => {
                Loaded::Start { bits: low_bytes(bits, in_block), bytes: in_block }
            }
            _ => Loaded::Whole(Err(Blame::NOBODY)),
        }
    }

    /// The bytes must all lie in this block.
    #[inline(always)]
    pub fn store(&mut self, offset: usize, bytes: u8, value: Value) {
        let (bits, state) = match value {
            Ok(bits) => (bits, State::Known),
            Err(blame) if bytes > 1 => (blame.0.into(), State::Blamed),
            // One byte has no room for a blame.
            Err(_) => (0, State::Unknown),
        };
        patch(&mut self.data, offset, bytes, bits);
        patch(&mut self.states, offset, bytes, eight_of(state));
    }

    /// Puts the program's bytes wherever the interpreter has not stored its own. If the read failed, they are unknown.
    pub fn fill_unread(&mut self, real: &[u8; BLOCK_BYTES], is_read: bool) {
        let outcome = eight_of(if is_read { State::Known } else { State::Unknown });
        for offset in (0..BLOCK_BYTES).step_by(8) {
            let states = word(&self.states, offset);
            let unread_mask = (states & eight_of(State::Unread)) * 0xFF;
            let real = u64::from_le_bytes(*real[offset..].first_chunk().expect("a whole number of words"));
            let data = word(&self.data, offset) & !unread_mask | real & unread_mask;
            patch(&mut self.data, offset, 8, data);
            patch(&mut self.states, offset, 8, states & !unread_mask | outcome & unread_mask);
        }
    }

    #[inline(always)]
    fn states(&self, offset: usize, bytes: u8) -> u64 {
        low_bytes(word(&self.states, offset), bytes)
    }
}

#[inline(always)]
fn eight_of(state: State) -> u64 {
    u64::from_le_bytes([state as u8; 8])
}

#[inline(always)]
fn word(bytes: &Padded, offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("there is a word to spare"))
}

#[inline(always)]
fn patch(into: &mut Padded, offset: usize, bytes: u8, value: u64) {
    let mask = low_bytes(u64::MAX, bytes);
    let patched = word(into, offset) & !mask | value & mask;
    into[offset..offset + 8].copy_from_slice(&patched.to_le_bytes());
}
