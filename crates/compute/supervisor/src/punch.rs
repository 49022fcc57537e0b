//! Calls that punch holes. Shared memory reports success by an error, [`PUNCHED`], which the program must not see.
//!
//! `MADV_REMOVE` would stop at that error, so it is made for one mapping at a time.

use std::io;
use std::ops::Range;

use sk_shared_memory::PUNCHED;
use sk_sys::maps::Maps;
use sk_sys::ptrace::{Registers, Tracee};

use crate::addresses::pages;
use crate::registers::{call_site, failure};

pub struct Punch {
    entry: Registers,
    /// The addresses that come after the present piece.
    left: Range<u64>,
    /// What the call gives unless a piece fails. It goes on past unmapped addresses, and only then reports them.
    result: i64,
    /// Once there has been a second piece, the thread's own. No signal would interrupt the call on Linux.
    blocked_signals: Option<u64>,
    /// The thread has been sent back to the call, and has yet to enter it.
    is_returning: bool,
}

impl Punch {
    pub fn begin(tracee: Tracee, entry: &Registers) -> io::Result<Box<Self>> {
        let is_advice = i64::from(entry.orig_rax as i32) == libc::SYS_madvise;
        let left = pages(entry.rdi, entry.rsi).filter(|_| is_advice).unwrap_or_default();
        let mut punch = Self { entry: *entry, left, result: 0, blocked_signals: None, is_returning: false };
        if !punch.left.is_empty() {
            tracee.set_registers(&punch.next_piece(tracee)?)?;
        }
        Ok(Box::new(punch))
    }

    /// For each stop on the way into or out of a piece. Gives nothing back after the last.
    pub fn follow(mut self: Box<Self>, tracee: Tracee, exit: &Registers) -> io::Result<Option<Box<Self>>> {
        if std::mem::take(&mut self.is_returning) {
            return Ok(Some(self));
        }
        let result = exit.rax as i64;
        if result != 0 && result != failure(PUNCHED) {
            (self.result, self.left) = (result, 0..0);
        }
        if self.left.is_empty() {
            tracee.set_registers(&Registers { rax: self.result as u64, ..self.entry })?;
            return self.blocked_signals.map_or(Ok(()), |it| tracee.set_blocked_signals(it)).map(|()| None);
        }
        if self.blocked_signals.is_none() {
            self.blocked_signals = Some(tracee.blocked_signals()?);
            tracee.set_blocked_signals(u64::MAX)?;
        }
        let (rip, rax) = (call_site(&self.entry), self.entry.orig_rax);
        tracee.set_registers(&Registers { rip, rax, ..self.next_piece(tracee)? })?;
        self.is_returning = true;
        Ok(Some(self))
    }

    fn next_piece(&mut self, tracee: Tracee) -> io::Result<Registers> {
        let first = Maps::open(tracee.0)?.first_from(self.left.start).filter(|it| it.start < self.left.end);
        let first = first.unwrap_or(self.left.clone());
        if first.start > self.left.start {
            self.result = failure(libc::ENOMEM);
        }
        let (start, end) = (first.start.max(self.left.start), first.end.min(self.left.end));
        self.left.start = end;
        Ok(Registers { rdi: start, rsi: end - start, ..self.entry })
    }
}
