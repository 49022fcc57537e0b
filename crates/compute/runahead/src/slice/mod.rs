//! Boils a loop down to the steps that its addresses depend on.
//!
//! A comparison in a sort takes some 300 steps, of which a dozen say where the next records are. So a few laps are
//! recorded, sliced backwards from the accesses that came to new pages, and then repeated as one straight line. That
//! takes every lap to go the way of those few, except that it heeds the branches that look like the loop's end.

mod recording;
mod slicer;

pub use recording::{Event, Progress, Recording};

use crate::Program;
use crate::dataflow::{self, Graph};
use crate::machine::Machine;
use crate::step::Step;

/// A slice ends when it has come to no new page for this many rounds.
const MOST_IDLE_ROUNDS: u32 = 4;

/// The steps of one *round*, which is several laps of the loop.
#[derive(Clone, Default)]
pub struct Slice {
    steps: Vec<Step>,
    /// For how many rounds it has come to no new page.
    idle_rounds: u32,
}

impl Slice {
    /// Says whether anything is left of the loop.
    pub fn renew(&mut self, recording: &Recording, code: &[Step]) -> bool {
        slicer::slice(recording, code, &mut self.steps);
        self.idle_rounds = 0;
        !self.steps.is_empty()
    }

    /// `machine` is between two rounds.
    pub fn compile(&self, machine: &mut Machine, program: &mut impl Program) -> Option<Graph> {
        dataflow::compile(&self.steps, machine, program)
    }

    /// How many rounds it takes to make at least this many steps.
    pub fn rounds_in(&self, steps: u32) -> u32 {
        steps.div_ceil(self.steps.len() as u32)
    }

    /// Returns how many steps that took, unless the loop has ended or no longer comes to new pages.
    pub fn repeat(&mut self, machine: &mut Machine, program: &mut impl Program, rounds: u32) -> Option<u32> {
        for _ in 0..rounds {
            let touches = machine.shadow.touches;
            if !self.go_round(machine, program) {
                return None;
            }
            self.idle_rounds = if machine.shadow.touches == touches { self.idle_rounds + 1 } else { 0 };
            if self.idle_rounds >= MOST_IDLE_ROUNDS {
                return None;
            }
        }
        Some(rounds * self.steps.len() as u32)
    }

    /// Takes each step once. Says whether the loop goes on, as it does unless a branch is known to go the other way
    /// than it was recorded.
    fn go_round(&mut self, machine: &mut Machine, program: &mut impl Program) -> bool {
        let goes_on = self.steps.iter_mut().all(|step| {
            let is_taken = machine.take(program, step).is_some();
            is_taken == (step.link == 1) || !machine.knows_flags()
        });
        machine.shadow.end_round();
        goes_on && !machine.shadow.is_full()
    }
}
