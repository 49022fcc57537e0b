//! Has a thread wait in `poll` before it goes on with a transfer over a network.
//!
//! If the connection breaks, a call that has moved some bytes returns their count, and leaves the error for the next.
//! Our second call would have moved none, and so would use up the error. Once the socket is ready it moves some at once.

use libc::{MSG_DONTWAIT, SYS_poll};
use rustix::event::PollFlags;
use sk_sys::ptrace::Registers;

use super::messages::swap;
use super::sockets;
use crate::filter::own;
use crate::registers::replaced;
use crate::thread_memory::ThreadMemory;

/// The ABI leaves this much below the stack pointer to the running function.
const RED_ZONE_BYTES: u64 = 128;

/// The `poll` to make before `rest`, if that would have to wait. Its `struct pollfd` is in `r10`, for [`Lent::fill`].
pub fn wait_before(thread: &ThreadMemory, rest: &Registers) -> Option<Registers> {
    let events = match rest.orig_rax as i64 {
        libc::SYS_recvfrom => PollFlags::IN,
        libc::SYS_sendto if rest.r10 as i32 & MSG_DONTWAIT == 0 => PollFlags::OUT,
        _ => return None,
    };
    if !sockets::would_wait_for_network(thread.tracee, rest.rdi, events) {
        return None;
    }
    let (place, request) = (
        rest.rsp.checked_sub(RED_ZONE_BYTES + 8)? & !7,
        u64::from(rest.rdi as u32) | u64::from(events.bits()) << 32,
    );
    // A program's own filter might kill it for a call that it did not make.
    Some(replaced(rest, SYS_poll, &[place, 1, u64::MAX, request]))
        .filter(|poll| own::allows(thread.tracee, poll))
}

/// The word below the thread's stack that holds the `struct pollfd` from the call's entry to its exit.
pub struct Lent {
    place: u64,
    old: [u64; 1],
}

impl Lent {
    pub fn fill(thread: &ThreadMemory, entry: &Registers) -> Option<Self> {
        swap(thread, entry.rdi, [entry.r10]).map(|old| Self { place: entry.rdi, old })
    }

    pub fn restore(self, thread: &ThreadMemory) {
        swap(thread, self.place, self.old);
    }
}
