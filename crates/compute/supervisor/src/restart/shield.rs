//! Blocks the signals that a thread ignores for the length of one call, so that none of them wakes it.
//!
//! A `recvmsg` with `MSG_WAITALL` and room for control messages cannot always be carried on, since the kernel forgets who
//! sent the first part.

use std::io;

use sk_sys::ptrace::Tracee;

use crate::procfs::Signals;

pub struct Shield {
    own_mask: u64,
    signals: u64,
}

impl Shield {
    /// For a thread at the entry to its call. Gives nothing if one of the signals has woken it already.
    pub fn raise(tracee: Tracee) -> io::Result<Option<Self>> {
        let sets = Signals::of(tracee.0)?;
        let (own_mask, signals) = (sets.blocked, sets.discarded());
        if sets.pending & signals & !own_mask != 0 {
            return Ok(None);
        }
        tracee.set_blocked_signals(own_mask | signals).map(|()| Some(Self { own_mask, signals }))
    }

    pub fn lower(self, tracee: Tracee) -> io::Result<()> {
        tracee.set_blocked_signals(self.own_mask)
    }

    /// The signals that the program has the thread block.
    pub fn own_mask(&self) -> u64 {
        self.own_mask
    }

    pub fn covers_any(&self, signals: u64) -> bool {
        self.signals & signals != 0
    }

    /// Whether the process has stopped ignoring a signal that only the shield blocks.
    pub fn is_outdated(&self, tracee: Tracee) -> bool {
        Signals::of(tracee.0).is_ok_and(|it| self.signals & !self.own_mask & !it.discarded() != 0)
    }
}
