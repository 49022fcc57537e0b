//! Gives a thread the reason for its connection's end, which a call of ours has taken from the socket.
//!
//! A send that has moved some bytes returns their count, and leaves such an error for the next call. If we carry the send on,
//! our second call may use the error up, and no call puts one back. So the thread's next call on that socket gets it from us.
//! Any other sender gets `EPIPE`, as it would after that call.

use std::io;

use sk_sys::ptrace::{Registers, Tracee};

use super::sockets;
use crate::registers::{arguments, failure, replaced};

pub struct OwedError {
    descriptor: u64,
    inode: u64,
    result: u64,
    /// Those of the call that is to get it, between its entry and its exit.
    entry: Option<Registers>,
}

impl OwedError {
    /// Gives nothing unless `call` sends.
    pub fn new(tracee: Tracee, call: &Registers, result: u64) -> Option<Box<Self>> {
        let (place, inode) = sockets::sending_socket(tracee, call)?;
        Some(Box::new(Self { descriptor: arguments(call)[place], inode, result, entry: None }))
    }

    /// The thread is entering or leaving a call. Gives nothing back once the error is given, or the socket closed.
    pub fn follow(mut self: Box<Self>, tracee: Tracee) -> io::Result<Option<Box<Self>>> {
        if let Some(entry) = self.entry {
            return tracee.set_registers(&Registers { rax: self.result, ..entry }).map(|()| None);
        }
        if sockets::inode(tracee, self.descriptor) != Some(self.inode) {
            return Ok(None);
        }
        let registers = tracee.registers()?;
        if registers.rax as i64 == failure(libc::ENOSYS)
            && let Some(place) = sockets::place_of(&registers, self.descriptor)
        {
            // It fails with no effect. A skipped call would show a program's own filter a number that it does not allow.
            let mut harmless = arguments(&registers);
            harmless[place] = u64::MAX;
            tracee.set_registers(&replaced(&registers, registers.orig_rax as i64, &harmless))?;
            self.entry = Some(registers);
        }
        Ok(Some(self))
    }
}
