//! `O_DIRECT`, with which a read pins pages and writes to them behind the page tables.
//!
//! An eviction cannot see such pins, and would lose the write. A direct write goes round the cached page, and is undone
//! if a store to another part of that has it written back. So no file gets the flag, not even for a moment in which
//! another thread could use it.

use rustix::fs::{AtFlags, FileType, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl, statx};
use sk_sys::ptrace::{Registers, Tracee};

use crate::procfs;
use crate::thread_memory::ThreadMemory;

/// The registers of an `open`, `openat` or `F_SETFL`, without the flag.
pub fn without_flag(entry: &Registers) -> Registers {
    let others = !(libc::O_DIRECT as u64);
    match i64::from(entry.orig_rax as i32) {
        libc::SYS_open => Registers { rsi: entry.rsi & others, ..*entry },
        libc::SYS_openat | libc::SYS_fcntl => Registers { rdx: entry.rdx & others, ..*entry },
        _ => *entry,
    }
}

/// Whether the `open_how` of an `openat2` has the flag. That is the program's memory, so we can only refuse the call.
pub fn is_asked_for(thread: &ThreadMemory, how: u64) -> bool {
    thread.read_words(how).is_ok_and(|[flags]| flags & libc::O_DIRECT as u64 != 0)
}

/// Carries out an `F_SETFL` for a pipe, where the flag means packets. Returns `None` for any other file.
///
/// It works on a copy of the descriptor, since another thread could put a file in the pipe's place.
pub fn set_flags_of_pipe(tracee: Tracee, descriptor: i32, flags: i32) -> Option<()> {
    // Closing a copy of a rack's file would wait for its writes.
    procfs::open_file(tracee.0, descriptor).filter(|(kind, _)| kind.is_fifo())?;
    let pipe = tracee.descriptor(descriptor).ok()?;
    let status = statx(&pipe, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    FileType::from_raw_mode(status.stx_mode.into()).is_fifo().then_some(())?;
    // We could set `O_NOATIME` where the thread may not.
    let forbidden = OFlags::NOATIME - fcntl_getfl(&pipe).ok()?;
    fcntl_setfl(&pipe, OFlags::from_bits_retain(flags as u32) - forbidden).ok()
}
