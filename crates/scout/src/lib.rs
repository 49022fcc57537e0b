//! Finds the pages that a stalled thread will want next, by running its code ahead of it.
//!
//! A scout interprets x86-64 from the thread's registers on. What it loads from an absent page is *unknown*, as is
//! everything computed from that, and it guesses its way through branches on unknown values. Its stores go to a
//! private copy. So it changes nothing, and however wrong it is, the worst outcome is a useless prefetch. That
//! lets it be rough wherever being exact would be slow.

mod arithmetic;
mod code;
mod habit;
mod machine;
mod scout;
mod shadow;
mod shortcut;
mod step;
mod translate;

pub use scout::{Gait, Scout};

/// The size of the pages that [`Program::touch`] counts in.
pub const PAGE_BYTES: u64 = 4096;

/// A scout's view of the address space that it explores.
pub trait Program {
    /// The thread is expected to use this page. The same one may be reported several times.
    fn touch(&mut self, page: u64);

    /// Copies from within one page, and says whether it could. It must not wait for an absent page.
    fn read(&mut self, address: u64, into: &mut [u8]) -> bool;
}

/// Known bits, or why they are not.
type Value = Result<u64, Blame>;

/// The index of the step whose load was skipped, to save a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Blame(u16);

impl Blame {
    const NOBODY: Self = Self(0);
}

#[cfg(test)]
mod tests;
