//! Goes on round a slice after its interpreter has come back.

use crate::Program;
use crate::machine::Machine;
use crate::slice::Slice;

/// About how many steps a chunk has.
const CHUNK_STEPS: u32 = 2048;

/// Follows one loop for as long as that lasts, a *chunk* at a time. It needs nothing more from the thread, which may run.
///
/// Its clones can share the loop out. Where addresses come from a table, skipping a chunk costs a twentieth of taking it.
#[derive(Clone)]
pub struct SliceRunner {
    machine: Machine,
    slice: Slice,
    next_chunk: u64,
}

impl SliceRunner {
    pub(crate) fn new(machine: Machine, slice: Slice) -> Self {
        Self { machine, slice, next_chunk: 0 }
    }

    /// Skips to a chunk that is still ahead of it, and takes that. Returns its steps, unless the loop has come to an end.
    pub fn run_chunk(&mut self, program: &mut impl Program, chunk: u64) -> Option<u32> {
        let rounds = self.slice.rounds_in(CHUNK_STEPS);
        let chunks_between = chunk.saturating_sub(std::mem::replace(&mut self.next_chunk, chunk + 1));
        self.slice.skip(&mut self.machine, program, chunks_between * u64::from(rounds)).then_some(())?;
        self.slice.repeat(&mut self.machine, program, rounds)
    }

    /// The first chunk that it has neither taken nor skipped.
    pub fn next_chunk(&self) -> u64 {
        self.next_chunk
    }
}
