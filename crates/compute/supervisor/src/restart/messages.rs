//! The rest of a `recvmsg` on a Unix socket, which may bring descriptors.
//!
//! Only another `recvmsg` can receive those, and its arguments are in memory. We have none there, so the caller's own header
//! describes the rest, from that call's entry to its exit. None of the thread's code runs in between.

use std::io;

use sk_sys::ptrace::Registers;

use super::sockets;
use super::transfers::{next_part, waits_for_all};
use crate::procfs;
use crate::thread_memory::ThreadMemory;

/// `struct msghdr`, and the offset of its `msg_controllen`.
type Header = [u64; 7];
const CONTROL_LENGTH: u64 = 40;
const VECTOR_BYTES: u64 = 16;

/// How much room for control messages a call has at its entry. At its exit the kernel overwrites that.
pub fn control_room(thread: &ThreadMemory, entry: &Registers) -> u64 {
    match thread.read_words(entry.rsi) {
        Ok::<Header, _>([.., control, room, _]) if control != 0 => room,
        _ => 0,
    }
}

/// Whether the thread is returning from such a call, with some bytes.
pub fn is_partly_done(thread: &ThreadMemory, registers: &Registers) -> bool {
    registers.orig_rax as i64 == libc::SYS_recvmsg
        && registers.rax as i64 > 0
        && waits_for_all(thread, registers.rdi, registers.rdx)
        && sockets::is_local(thread.tracee, registers.rdi)
}

/// What we have overwritten in the caller's memory.
pub struct Overwritten {
    header: (u64, Header),
    vector: (u64, [u64; 2]),
}

impl Overwritten {
    /// Makes the header of the `interrupted` call ask for what is left, unless that call has rightly ended.
    pub fn ask_for_rest(thread: &ThreadMemory, interrupted: &Registers, room: u64) -> Option<Self> {
        let address = interrupted.rsi;
        let header: Header = thread.read_words(address).ok()?;
        let [_, _, vectors, count, control, received, flags] = header;
        // Descriptors end the call on Linux too, whether or not they fit.
        if received != 0 || flags as i32 & libc::MSG_CTRUNC != 0 {
            return None;
        }
        // The kernel has forgotten who sent the first part, and the rest must not vouch for it.
        if sockets::names_senders(thread.tracee, interrupted.rdi) {
            return None;
        }
        let (index, part) = next_part(thread, vectors, count, interrupted.rax)?;
        let put_part = |at, count| Some((at, count, swap(thread, at, part)?));
        // Constant vectors are taken one at a time from the control buffer, which the kernel fills only afterwards.
        let (at, count, vector) = put_part(vectors + VECTOR_BYTES * index, count - index)
            .or_else(|| (room >= VECTOR_BYTES).then(|| put_part(control, 1))?)?;
        // The first part has given the sender's name.
        if swap(thread, address, [0, 0, at, count, control, room]).is_none() {
            swap(thread, at, vector);
            return None;
        }
        Some(Self { header: (address, header), vector: (at, vector) })
    }

    /// Leaves only what the call has given. It fails only if the program has unmapped what its call was using.
    pub fn restore(self, thread: &ThreadMemory, result: i64) -> io::Result<()> {
        let Self { header: (address, header), vector: (at, vector) } = self;
        let [name, name_length, vectors, count, control, ..] = header;
        let [received] = if result < 0 { [0] } else { thread.read_words(address + CONTROL_LENGTH)? };
        if at != control || received == 0 {
            write_words(thread, at, vector)?;
        }
        write_words(thread, address, [name, name_length, vectors, count, control, received])
    }
}

/// Returns what was there. A store of ours to a shared page could be lost, so that is refused.
pub fn swap<const N: usize>(thread: &ThreadMemory, address: u64, words: [u64; N]) -> Option<[u64; N]> {
    let old = thread.read_words(address).ok()?;
    let mappings = procfs::mappings_within(thread.tracee.0, &(address..address + size_of_val(&words) as u64));
    let is_suitable = mappings.ok()?.iter().all(|it| !it.shared && it.protection & libc::PROT_WRITE != 0);
    (is_suitable && write_words(thread, address, words).is_ok()).then_some(old)
}

fn write_words<const N: usize>(thread: &ThreadMemory, address: u64, words: [u64; N]) -> io::Result<()> {
    thread.write(address, words.map(u64::to_ne_bytes).as_flattened())
}
