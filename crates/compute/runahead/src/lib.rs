//! Finds the pages that a stalled thread will want next, by running its code ahead of it.
//!
//! An interpreter interprets x86-64 from the thread's registers on. What it loads from an absent page is *unknown*, as is
//! everything computed from that, and it guesses its way through branches on unknown values. Its stores go to a
//! private copy. So it changes nothing, and however wrong it is, the worst outcome is a useless prefetch. That
//! lets it be rough wherever being exact would be slow.
//!
//! The modules, in the order in which an instruction meets them:
//!
//! - `code` reads it from the program, once, and `translate` turns it into a few simple `step`s.
//! - `machine` takes those steps, on `registers` and on a `shadow` of the program's memory. Each step keeps a
//!   `predictor`, by which the machine guesses its branch or leaves out its load.
//! - `slice` records some laps of a loop, and keeps only the steps that lead to new pages.
//! - `dataflow` compiles a slice that goes on for long.
//! - `interpreter` drives all of these through one episode, and a `slice_runner` carries a long loop on from there.

mod arithmetic;
mod code;
mod dataflow;
mod interpreter;
mod machine;
mod predictor;
mod registers;
mod shadow;
mod slice;
mod slice_runner;
mod step;
mod translate;

pub use dataflow::Scratch;
pub use interpreter::{Interpreter, Mode};
pub use slice_runner::SliceRunner;

/// The size of the pages that [`Program::touch`] counts in.
pub const PAGE_BYTES: u64 = 4096;

/// An interpreter's view of the address space that it explores.
pub trait Program {
    /// The thread is expected to use this page. The same one may be reported several times.
    fn touch(&mut self, page: u64);

    /// Copies from within one page, and says whether it could. It must not wait for an absent page.
    fn read(&mut self, address: u64, into: &mut [u8]) -> bool;

    /// The same for part of an array that the interpreter is going through. It sees nothing more without that, so this may wait.
    fn read_array(&mut self, address: u64, into: &mut [u8]) -> bool {
        self.read(address, into)
    }

    /// The word at `address`, as far as it lies within its page.
    fn read_word(&mut self, address: u64) -> Option<u64> {
        let (mut word, in_page) = ([0; 8], (PAGE_BYTES - address % PAGE_BYTES).min(8));
        self.read(address, &mut word[..in_page as usize]).then(|| u64::from_le_bytes(word))
    }

    /// Many such words, which may be far cheaper to read at once.
    fn gather(&mut self, addresses: &[u64]) -> Vec<Option<u64>> {
        addresses.iter().map(|&address| self.read_word(address)).collect()
    }
}

/// Whether a loop goes on after a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prospect {
    GoesOn,
    /// It ends here if its strands keep the pace that they were recorded at.
    MayEnd,
    /// It ends, or no longer comes to new pages.
    Ends,
}

/// Known bits, or why they are not.
type Value = Result<u64, Blame>;

/// Why a value is unknown: the index of the step whose load was left out, to save a read.
///
/// If the value is later wanted for an address, that step's loads are no longer left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Blame(u16);

impl Blame {
    /// No read could have helped, as when the page is absent.
    const NOBODY: Self = Self(0);
}

#[cfg(test)]
mod tests;
