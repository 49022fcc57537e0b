//! What a scout has learnt of one step, so that it can guess well and read little.

use crate::Blame;

pub const EVEN_ODDS: u8 = 128;
/// An access this many blocks from the step's last one is a jump.
const FAR_BLOCKS: u32 = 64;
const MOST_JUMPS: u8 = 16;
const MOST_DRIFT: i8 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Habit {
    /// How often its condition has held when it was known, out of 255.
    odds: u8,
    /// The odds that guesses have not yet made good.
    owed: u8,
    last_guess: bool,
    touches_at_last_guess: u16,
    last_block: u32,
    /// Goes up when it jumps to a block that we lack, and down when it creeps there.
    jumps: u8,
    /// Goes up when it creeps upwards, and down when downwards.
    drift: i8,
    /// What it loads has been wanted for an address.
    pub is_needed: bool,
    /// Its own.
    pub blame: Blame,
}

impl Habit {
    pub fn new(blame: Blame, odds: u8) -> Self {
        Self { blame, odds, ..Self::default() }
    }

    #[inline(always)]
    pub fn learn(&mut self, holds: bool) -> bool {
        let odds = self.odds;
        self.odds = if holds { odds + (255 - odds).div_ceil(16) } else { odds - odds.div_ceil(16) };
        holds
    }

    /// Guesses in exact proportion to the odds, so that both sides of a merge advance together.
    /// But a loop that has come to no new page since its last guess is left, if it ever is.
    pub fn guess(&mut self, touches: u16) -> bool {
        let is_idling = std::mem::replace(&mut self.touches_at_last_guess, touches) == touches;
        let is_due;
        (self.owed, is_due) = self.owed.overflowing_add(self.odds);
        self.last_guess = match self.odds {
            0 | 255 => self.odds != 0,
            _ if is_idling => !self.last_guess,
            _ => is_due,
        };
        self.last_guess
    }

    /// Its condition nearly always goes this way.
    pub fn is_used_to(&self, holds: bool) -> bool {
        if holds { self.odds >= 240 } else { self.odds < 16 }
    }

    /// It has come to a block that we lack.
    pub fn moves_to(&mut self, block: u64) {
        let distance =
            (block as u32).wrapping_sub(std::mem::replace(&mut self.last_block, block as u32)) as i32;
        if distance.unsigned_abs() > FAR_BLOCKS {
            (self.jumps, self.drift) = (MOST_JUMPS.min(self.jumps + 1), self.drift / 2);
        } else {
            self.jumps = self.jumps.saturating_sub(1);
            self.drift = (self.drift + distance.signum() as i8).clamp(-MOST_DRIFT, MOST_DRIFT);
        }
    }

    /// 1 or -1 if it has been going through an array.
    pub fn direction(&self) -> Option<i64> {
        (self.drift.abs() >= MOST_DRIFT / 2).then_some(self.drift.signum().into())
    }

    /// Each of its loads would cost a read.
    pub fn is_scattered(&self) -> bool {
        self.jumps > MOST_JUMPS / 2
    }
}
