//! Opens after which the kernel could write to a page behind our back, and opens that a fenced node would not refuse.
//!
//! They are judged by the file that they gave, since a name can reach it in any number of ways.

use std::io;

use sk_sys::ptrace::{Registers, Tracee};

use super::{Sequel, Tracer, direct_io};
use crate::procfs;
use crate::registers::{answered, call_site, failure, replaced};

/// A result that is to be stored here is thrown away, since no program has this address.
const NOWHERE: u64 = u64::MAX;

/// One more call that a thread makes for us before its open returns, and what to give back to it afterwards.
pub struct Detour {
    registers: Registers,
    blocked_signals: u64,
    has_begun: bool,
}

impl Tracer {
    pub(super) fn end_open(&mut self, tracee: Tracee, descriptor: i32, flags: i32) -> io::Result<()> {
        if descriptor < 0 {
            return Ok(());
        }
        // Such a write holds its page for an instant with no call that we see, and an eviction then would lose it.
        if procfs::writes_to_memory(tracee.0, descriptor) {
            return self.begin_detour(tracee, libc::SYS_close, &[descriptor as u64], failure(libc::EACCES));
        }
        // The kernel answers an `O_PATH` open from its cache of names. A `statfs` does ask the storage nodes, and on a
        // fenced node never returns. But a program's own filter might kill it for a call that it did not make.
        if flags & libc::O_PATH != 0
            && procfs::is_path_only(tracee.0, descriptor)
            && !procfs::has_own_filter(tracee.0)?
        {
            return self.begin_detour(
                tracee,
                libc::SYS_fstatfs,
                &[descriptor as u64, NOWHERE],
                descriptor.into(),
            );
        }
        if flags & libc::O_DIRECT != 0 {
            direct_io::read_through_cache(tracee, descriptor, None);
        }
        Ok(())
    }

    /// Sends the thread back to make this call, after which its open gives `result`. It may fault or wait for storage
    /// nodes on the way, so we must not wait for it.
    fn begin_detour(
        &mut self,
        tracee: Tracee,
        number: i64,
        arguments: &[u64],
        result: i64,
    ) -> io::Result<()> {
        let (exit, blocked_signals) = (tracee.registers()?, tracee.blocked_signals()?);
        let call = answered(&replaced(&exit, number, arguments), number);
        tracee.set_blocked_signals(u64::MAX)?;
        tracee.set_registers(&Registers { rip: call_site(&exit), ..call })?;
        let detour = Detour { registers: answered(&exit, result), blocked_signals, has_begun: false };
        self.task(tracee).sequel = Some(Sequel::Detour(Box::new(detour)));
        Ok(())
    }

    /// The thread stops on its way into that call, and on its way out.
    pub(super) fn follow_detour(&mut self, tracee: Tracee, mut detour: Box<Detour>) -> io::Result<()> {
        if std::mem::replace(&mut detour.has_begun, true) {
            tracee.set_registers(&detour.registers)?;
            return tracee.set_blocked_signals(detour.blocked_signals);
        }
        self.task(tracee).sequel = Some(Sequel::Detour(detour));
        Ok(())
    }
}
