//! What an interpreter has learnt of one step, so that it can guess well and read little.

use crate::Blame;

pub const EVEN_ODDS: u8 = 128;
/// An access more than this many blocks from the step's last one is a leap. A nearer one creeps.
const FAR_BLOCKS: u32 = 64;
const MOST_LEAPS: u8 = 16;
const MOST_DRIFT: i8 = 8;

/// The first four fields are about a step with a condition, and the rest about one that uses memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Predictor {
    /// How often its condition has held when it was known, out of 255.
    odds: u8,
    /// Each guess adds the odds to this, and is "yes" when it overflows.
    owed: u8,
    last_guess: bool,
    touches_at_last_guess: u16,
    last_block: u32,
    /// Goes up when it leaps to a block that we lack, and down when it creeps there.
    leaps: u8,
    /// Goes up when it creeps upwards, and down when downwards.
    drift: i8,
    /// What it loads has been wanted for an address, so it is worth a read.
    pub is_needed: bool,
    /// Names this step, in the values whose loads it leaves out.
    pub blame: Blame,
}

impl Predictor {
    pub fn new(blame: Blame, odds: u8) -> Self {
        Self { blame, odds, ..Self::default() }
    }

    /// Moves the odds a sixteenth of the way towards what happened, and returns that.
    #[inline(always)]
    pub fn learn(&mut self, holds: bool) -> bool {
        let odds = self.odds;
        self.odds = if holds { odds + (255 - odds).div_ceil(16) } else { odds - odds.div_ceil(16) };
        holds
    }

    /// Guesses in exact proportion to the odds, so that both sides of a merge advance together.
    /// But if no new page has come since the last guess, we may be going round a loop for nothing. Then it guesses
    /// the other way, unless the odds say that the program never does.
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

    /// Notes that it has come to a block which the shadow lacks.
    pub fn moves_to(&mut self, block: u64) {
        let distance =
            (block as u32).wrapping_sub(std::mem::replace(&mut self.last_block, block as u32)) as i32;
        if distance.unsigned_abs() > FAR_BLOCKS {
            (self.leaps, self.drift) = (MOST_LEAPS.min(self.leaps + 1), self.drift / 2);
        } else {
            self.leaps = self.leaps.saturating_sub(1);
            self.drift = (self.drift + distance.signum() as i8).clamp(-MOST_DRIFT, MOST_DRIFT);
        }
    }

    /// 1 or -1 if it has been going through an array.
    pub fn direction(&self) -> Option<i64> {
        (self.drift.abs() >= MOST_DRIFT / 2).then_some(self.drift.signum().into())
    }

    /// It mostly leaps, so each of its loads would cost a read.
    pub fn is_scattered(&self) -> bool {
        self.leaps > MOST_LEAPS / 2
    }
}
