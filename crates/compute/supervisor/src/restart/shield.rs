//! Blocks the signals that a thread ignores for the length of one call, so that none of them wakes it.
//!
//! A `recvmsg` with `MSG_WAITALL` and room for control messages cannot always be carried on, since the kernel forgets who
//! sent the first part. If its socket names senders, it is not even paused once it has bytes to take. So that it can be paused
//! while it has none, it first waits for them in a call that takes nothing.

use std::io;

use sk_sys::ptrace::{Registers, Tracee};

use super::{sockets, transfers};
use crate::filter::own;
use crate::procfs::Signals;
use crate::registers::replaced;
use crate::thread_memory::ThreadMemory;

/// How a `recvmsg` that needs a shield is to begin.
pub enum Approach {
    /// With this call, after which it is made again.
    Wait(Box<Registers>),
    Receive {
        is_firm: bool,
    },
}

pub struct Shield {
    own_mask: u64,
    signals: u64,
    /// A pause must wait for the end of the call.
    pub is_firm: bool,
}

impl Shield {
    pub fn approach(thread: &ThreadMemory, entry: &Registers) -> Approach {
        let (tracee, descriptor) = (thread.tracee, entry.rdi);
        let is_fragile = sockets::names_senders(tracee, descriptor)
            && transfers::waits_for_all(thread, descriptor, entry.rdx);
        let is_firm = is_fragile && sockets::is_readable(tracee, descriptor);
        let peek = replaced(entry, libc::SYS_recvfrom, &[descriptor, 0, 0, libc::MSG_PEEK as u64, 0, 0]);
        // A program's own filter might kill it for a call that it did not make.
        if is_fragile && !is_firm && own::allows(tracee, &peek) {
            return Approach::Wait(Box::new(peek));
        }
        Approach::Receive { is_firm }
    }

    /// For a thread at the entry to its call. Gives nothing if one of the signals has woken it already.
    pub fn raise(tracee: Tracee, is_firm: bool) -> io::Result<Option<Self>> {
        let sets = Signals::of(tracee.0)?;
        let (own_mask, signals) = (sets.blocked, sets.discarded());
        if sets.pending & signals & !own_mask != 0 {
            return Ok(None);
        }
        tracee.set_blocked_signals(own_mask | signals).map(|()| Some(Self { own_mask, signals, is_firm }))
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
