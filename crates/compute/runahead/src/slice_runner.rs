//! Goes on round a slice after its episode has ended.

use std::collections::VecDeque;

use crate::Program;
use crate::machine::Machine;
use crate::shadow::Scattered;
use crate::slice::Slice;

/// About how many steps a chunk has.
const CHUNK_STEPS: u32 = 8192;

/// Follows one loop for as long as that lasts, a *chunk* at a time. It needs nothing more from the thread, which may run.
#[derive(Clone)]
pub struct SliceRunner {
    machine: Machine,
    slice: Slice,
}

/// Some laps of a loop, whose addresses come out of a table. Any CPU can run them, once it has that table's words.
pub struct Chunk {
    runner: SliceRunner,
    /// Where its scattered loads are, in order. To read them all at once is far cheaper than one by one.
    pub loads: Vec<u64>,
}

impl SliceRunner {
    pub(crate) fn new(machine: Machine, slice: Slice) -> Self {
        Self { machine, slice }
    }

    /// Runs the next chunk. Returns its steps, unless the loop has come to an end.
    pub fn run_chunk(&mut self, program: &mut impl Program) -> Option<u32> {
        self.slice.repeat(&mut self.machine, program, self.slice.rounds_in(CHUNK_STEPS))
    }

    /// Hurries through the next chunk with no scattered loads and no reports, and returns it to be run properly.
    pub fn split_chunk(&mut self, program: &mut impl Program) -> Chunk {
        self.machine.shadow.forget_passing_blocks();
        let runner = self.clone();
        self.machine.shadow.scattered = Scattered::Noted(Vec::new());
        // If the loop ends here, the chunk will find that too.
        self.slice.skip(&mut self.machine, program, self.slice.rounds_in(CHUNK_STEPS));
        let Scattered::Noted(loads) = std::mem::take(&mut self.machine.shadow.scattered) else {
            unreachable!("it was just set")
        };
        Chunk { runner, loads }
    }
}

impl Chunk {
    /// `words` has the eight bytes at each of `loads`, where they could be read.
    pub fn run(mut self, program: &mut impl Program, words: Vec<Option<u64>>) -> Option<u32> {
        let given: VecDeque<_> = self.loads.into_iter().zip(words).collect();
        self.runner.machine.shadow.scattered = Scattered::Given(given);
        self.runner.run_chunk(program)
    }
}
