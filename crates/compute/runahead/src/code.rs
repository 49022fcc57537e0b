//! The code that an interpreter has translated. It lasts from episode to episode, with what was learnt of its branches.

use iced_x86::{Decoder, DecoderOptions, InstructionInfoFactory};
use rustc_hash::FxHashMap;

use crate::step::Step;
use crate::translate::{Translation, jump_to, stop};
use crate::{PAGE_BYTES, Program};

/// Bounds an interpreter's memory. A step's index must also fit in a [`Blame`](crate::Blame).
const MOST_STEPS: usize = 12 * 1024;
/// How much code is read and translated at a time.
const STRETCH_BYTES: usize = 256;
const LONGEST_INSTRUCTION: usize = 15;

pub struct Code {
    /// The first is a stop, where everything leads that cannot be translated.
    pub steps: Vec<Step>,
    /// The index of each instruction's first step.
    by_address: FxHashMap<u64, u32>,
    info: InstructionInfoFactory,
}

impl Default for Code {
    fn default() -> Self {
        Self { steps: vec![stop()], by_address: FxHashMap::default(), info: InstructionInfoFactory::new() }
    }
}

impl Code {
    pub fn clear(&mut self) {
        self.steps.truncate(1);
        self.by_address.clear();
    }

    pub fn is_full(&self) -> bool {
        // Some instructions have no steps, and others many.
        self.steps.len().max(self.by_address.len()) + 4 * STRETCH_BYTES > MOST_STEPS
    }

    /// The index of the first step of the instruction at `address`, which is translated if it is new.
    pub fn find(&mut self, program: &mut impl Program, address: u64) -> u32 {
        match self.by_address.get(&address) {
            Some(&index) => index,
            None => self.translate(program, address).unwrap_or(0),
        }
    }

    /// Translates from `address` on, up to a jump, to code that we have already, or to the end of a stretch.
    #[inline(never)]
    fn translate(&mut self, program: &mut impl Program, address: u64) -> Option<u32> {
        let mut bytes = [0; STRETCH_BYTES];
        let in_page = STRETCH_BYTES.min((PAGE_BYTES - address % PAGE_BYTES) as usize);
        let (head, tail) = bytes.split_at_mut(in_page);
        if self.is_full() || !program.read(address, head) {
            return None;
        }
        // The first instruction may reach into the next page.
        let has_tail =
            in_page < LONGEST_INSTRUCTION && program.read(address.checked_add(in_page as u64)?, tail);
        let bytes = if has_tail { &bytes[..] } else { &bytes[..in_page] };

        let first = self.steps.len() as u32;
        let mut decoder = Decoder::with_ip(64, bytes, address, DecoderOptions::NONE);
        loop {
            self.by_address.insert(decoder.ip(), self.steps.len() as u32);
            if !Translation::append(&decoder.decode(), &mut self.info, &mut self.steps) {
                return Some(first);
            }
            // Each instruction is translated once, so that all that is learnt of a branch is in one place.
            if decoder.position() + LONGEST_INSTRUCTION > bytes.len()
                || self.by_address.contains_key(&decoder.ip())
            {
                self.steps.push(jump_to(decoder.ip()));
                return Some(first);
            }
        }
    }
}
