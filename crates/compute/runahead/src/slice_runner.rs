//! Goes on round a slice after its episode has ended.

use crate::dataflow::{Graph, Scratch};
use crate::machine::Machine;
use crate::slice::Slice;
use crate::{Program, Prospect};

/// About how many steps a chunk has if it is interpreted.
const CHUNK_STEPS: u32 = 8192;

/// Follows one loop, or one strand of it, a *chunk* at a time. It needs nothing more from the thread, which may run.
pub struct SliceRunner(Kind);

enum Kind {
    Interpreted(Box<Machine>, Slice),
    /// With the number of its next round.
    Compiled(Graph, u64),
}

impl SliceRunner {
    pub(crate) fn interpreted(machine: Machine, slice: Slice) -> Self {
        Self(Kind::Interpreted(machine.into(), slice))
    }

    pub(crate) fn compiled(graph: Graph, next_round: u64) -> Self {
        Self(Kind::Compiled(graph, next_round))
    }

    pub fn is_compiled(&self) -> bool {
        matches!(self.0, Kind::Compiled(..))
    }

    /// Runs the next chunk, and returns how many steps that took.
    pub fn run_chunk(&mut self, program: &mut impl Program, scratch: &mut Scratch) -> (u32, Prospect) {
        match &mut self.0 {
            Kind::Interpreted(machine, slice) => slice
                .repeat(machine, program, slice.rounds_in(CHUNK_STEPS))
                .map_or((0, Prospect::Ends), |steps| (steps, Prospect::GoesOn)),
            Kind::Compiled(graph, next) => {
                let rounds = graph.most_rounds();
                *next += rounds;
                scratch.clear();
                (graph.steps_in(rounds), graph.run(program, *next - rounds..*next, scratch))
            }
        }
    }
}
