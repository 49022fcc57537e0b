//! Opens after which the kernel could write to a page behind our back.
//!
//! They are judged by the file that they gave, since a name can reach it in any number of ways.

use std::io;

use sk_sys::ptrace::{Registers, Tracee};

use super::{Sequel, Tracer, direct_io};
use crate::procfs;
use crate::registers::{answered, call_site, failure};

/// What to give back to a thread whose open is being undone.
pub struct Closing {
    refusal: Registers,
    blocked_signals: u64,
    has_begun: bool,
}

impl Tracer {
    pub(super) fn end_open(&mut self, tracee: Tracee, result: i32, may_be_direct: bool) -> io::Result<()> {
        if result < 0 {
            return Ok(());
        }
        // Such a write holds its page for an instant with no call that we see, and an eviction then would lose it.
        if procfs::writes_to_memory(tracee.0, result) {
            return self.undo_open(tracee, result);
        }
        if may_be_direct {
            direct_io::read_through_cache(tracee, result, None);
        }
        Ok(())
    }

    /// Sends the thread back to make a `close` instead. It may fault on the way, so we must not wait for it.
    fn undo_open(&mut self, tracee: Tracee, descriptor: i32) -> io::Result<()> {
        let (exit, blocked_signals) = (tracee.registers()?, tracee.blocked_signals()?);
        let (rip, rdi) = (call_site(&exit), descriptor as u64);
        tracee.set_blocked_signals(u64::MAX)?;
        tracee.set_registers(&Registers { rip, rdi, ..answered(&exit, libc::SYS_close) })?;
        let refusal = answered(&exit, failure(libc::EACCES));
        self.task(tracee).sequel =
            Some(Sequel::Close(Box::new(Closing { refusal, blocked_signals, has_begun: false })));
        Ok(())
    }

    /// The thread stops on its way into that `close`, and on its way out.
    pub(super) fn follow_close(&mut self, tracee: Tracee, mut closing: Box<Closing>) -> io::Result<()> {
        if std::mem::replace(&mut closing.has_begun, true) {
            tracee.set_registers(&closing.refusal)?;
            return tracee.set_blocked_signals(closing.blocked_signals);
        }
        self.task(tracee).sequel = Some(Sequel::Close(closing));
        Ok(())
    }
}
