//! Goes on round a shortcut after its scout has come back.

use crate::Program;
use crate::machine::Machine;
use crate::shortcut::Shortcut;

/// About how many steps a leg has.
const LEG_STEPS: u32 = 2048;

/// Follows one loop for as long as that lasts, a *leg* at a time. It needs nothing more from the thread, which may run.
///
/// Its clones can share the loop out. Where addresses come from a table, skipping a leg costs a twentieth of taking it.
#[derive(Clone)]
pub struct Pathfinder {
    machine: Machine,
    shortcut: Shortcut,
    next_leg: u64,
}

impl Pathfinder {
    pub(crate) fn new(machine: Machine, shortcut: Shortcut) -> Self {
        Self { machine, shortcut, next_leg: 0 }
    }

    /// Skips to a leg that is still ahead of it, and takes that. Returns its steps, unless the loop has come to an end.
    pub fn take_leg(&mut self, program: &mut impl Program, leg: u64) -> Option<u32> {
        let rounds = self.shortcut.rounds_in(LEG_STEPS);
        let legs_between = leg.saturating_sub(std::mem::replace(&mut self.next_leg, leg + 1));
        self.shortcut.skip(&mut self.machine, program, legs_between * u64::from(rounds)).then_some(())?;
        self.shortcut.repeat(&mut self.machine, program, rounds)
    }

    /// The first leg that it has neither taken nor skipped.
    pub fn next_leg(&self) -> u64 {
        self.next_leg
    }
}
