//! The reads and writes that Linux carries to their end, unless a signal comes.

use libc::*;
use rustix::fs::FileType;
use rustix::net::{SocketType, sockopt::socket_type};
use sk_sys::ptrace::Registers;

use crate::filter::own::has_own_filter;
use crate::procfs;
use crate::registers::{arguments, replaced};
use crate::remote_write::MOST_BYTES;
use crate::thread_memory::ThreadMemory;

/// `/dev/zero`, `/dev/urandom` and their kin.
const MEMORY_DEVICES: u32 = 1;

/// If the thread is returning from such a call that is partly done, a call that does the next part.
pub fn rest(thread: &ThreadMemory, registers: &Registers) -> Option<Registers> {
    let rest = next_call(thread, registers)?;
    let [descriptor, start, left, flags, ..] = arguments(&rest);
    // A socket that has taken some bytes raises no `SIGPIPE` in that call. A program's own filter may allow only `write`.
    Some(match rest.orig_rax as i64 {
        libc::SYS_sendto => Registers { r10: flags | MSG_NOSIGNAL as u64, ..rest },
        libc::SYS_write
            if kind_of(thread, descriptor) == Some(FileType::Socket)
                && has_own_filter(thread.tracee.0).is_ok_and(|has_one| !has_one) =>
        {
            replaced(&rest, SYS_sendto, &[descriptor, start, left, MSG_NOSIGNAL as u64, 0, 0])
        }
        _ => rest,
    })
}

fn next_call(thread: &ThreadMemory, registers: &Registers) -> Option<Registers> {
    let [descriptor, buffer, length, flags, ..] = arguments(registers);
    let done = u64::try_from(registers.rax as i64).ok().filter(|&done| done > 0)?;
    let rest = |start: u64, length: u64| {
        Some((start.checked_add(done)?, length.checked_sub(done).filter(|&left| left > 0)?))
    };
    let number = registers.orig_rax as i64;
    match number {
        libc::SYS_write | libc::SYS_sendto | libc::SYS_read | libc::SYS_recvfrom => {
            let (start, left) = rest(buffer, length)?;
            let goes_to_the_end = match number {
                libc::SYS_read => is_endless(thread, descriptor),
                libc::SYS_recvfrom => waits_for_all(thread, descriptor, flags),
                _ => true,
            };
            goes_to_the_end.then(|| replaced(registers, number, &[descriptor, start, left]))
        }
        libc::SYS_getrandom => {
            rest(descriptor, buffer).map(|(start, left)| replaced(registers, number, &[start, left]))
        }
        libc::SYS_pread64 | libc::SYS_pwrite64 => {
            let (start, left) = rest(buffer, length).filter(|_| is_endless(thread, descriptor))?;
            Some(replaced(registers, number, &[descriptor, start, left]))
        }
        // Pipes and sockets have no offset, and endless devices ignore it. No other file stops for a signal.
        libc::SYS_writev
        | libc::SYS_pwritev
        | libc::SYS_pwritev2
        | libc::SYS_readv
        | libc::SYS_preadv
        | libc::SYS_preadv2 => {
            let writes = [SYS_writev, SYS_pwritev, SYS_pwritev2].contains(&number);
            let may_not_wait =
                [SYS_pwritev2, SYS_preadv2].contains(&number) && registers.r9 as i32 & RWF_NOWAIT != 0;
            let goes_to_the_end = match kind_of(thread, descriptor)? {
                FileType::CharacterDevice | FileType::Fifo | FileType::Socket if writes => true,
                _ => is_endless(thread, descriptor),
            };
            let (_, [start, left]) =
                next_part(thread, buffer, length, done).filter(|_| goes_to_the_end && !may_not_wait)?;
            Some(replaced(registers, if writes { SYS_write } else { SYS_read }, &[descriptor, start, left]))
        }
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => {
            rest_of_copy(thread, registers, done)
        }
        libc::SYS_sendmsg | libc::SYS_recvmsg => {
            let (header, flags) = (buffer, length);
            let simpler = match number {
                libc::SYS_sendmsg => SYS_sendto,
                _ => waits_for_all(thread, descriptor, flags).then_some(SYS_recvfrom)?,
            };
            let [_, _, vectors, count] = thread.read_words(header).ok()?;
            let (_, [start, left]) = next_part(thread, vectors, count, done)?;
            Some(replaced(registers, simpler, &[descriptor, start, left, flags, 0, 0]))
        }
        libc::SYS_sendmmsg | libc::SYS_recvmmsg => rest_of_messages(thread, registers, done),
        _ => None,
    }
}

pub fn counts_messages(registers: &Registers) -> bool {
    [SYS_sendmmsg, SYS_recvmmsg].contains(&(registers.orig_rax as i64))
}

/// An interrupted `recvmmsg` also leaves `ERESTARTSYS` as its socket's error, which the call for the rest takes away.
fn rest_of_messages(thread: &ThreadMemory, registers: &Registers, done: u64) -> Option<Registers> {
    const HEADER_BYTES: u64 = size_of::<mmsghdr>() as u64;
    let (number, [descriptor, headers, count, mut flags, timeout, _]) =
        (registers.orig_rax as i64, arguments(registers));
    let (mut count, next) = (u64::from(count as u32), headers.checked_add(done.checked_mul(HEADER_BYTES)?)?);
    let has_rightly_ended = if number == SYS_sendmmsg {
        (count, flags) = (count.min(UIO_MAXIOV as u64), flags | MSG_NOSIGNAL as u64);
        // On a stream, the last message may have gone only in part.
        let [_, _, vectors, parts, _, _, _, sent] = thread.read_words(next - HEADER_BYTES).ok()?;
        let length = |index| thread.read_words(vectors.wrapping_add(16 * index)).map(|[_, length]| length);
        (0..parts.min(UIO_MAXIOV as u64)).try_fold(0u64, |sum, index| sum.checked_add(length(index).ok()?))?
            != u64::from(sent as u32)
    } else {
        flags as i32 & MSG_WAITFORONE != 0 || timeout != 0 && thread.read_words(timeout).ok()? == [0, 0]
    };
    (done < count && !has_rightly_ended && flags as i32 & MSG_DONTWAIT == 0)
        .then(|| replaced(registers, number, &[descriptor, next, count - done, flags]))
}

/// The kernel has moved these calls' offsets on. They also end early, and rightly, at a pipe that is full or empty.
fn rest_of_copy(thread: &ThreadMemory, registers: &Registers, done: u64) -> Option<Registers> {
    let (number, mut arguments) = (registers.orig_rax as i64, arguments(registers));
    let (target, count) = if number == SYS_sendfile { (0, 3) } else { (2, 4) };
    kind_of(thread, arguments[target]).filter(|kind| !kind.is_fifo())?;
    arguments[count] = arguments[count].min(MOST_BYTES).checked_sub(done).filter(|&left| left > 0)?;
    if number == SYS_splice {
        arguments[5] |= u64::from(SPLICE_F_NONBLOCK);
    }
    Some(replaced(registers, number, &arguments))
}

fn kind_of(thread: &ThreadMemory, descriptor: u64) -> Option<FileType> {
    procfs::open_file(thread.tracee.0, descriptor as i32).map(|(kind, _)| kind)
}

/// The first of `count` I/O vectors that `done` bytes have not used up: its index, and what is left of it.
pub fn next_part(thread: &ThreadMemory, vectors: u64, count: u64, mut done: u64) -> Option<(u64, [u64; 2])> {
    for index in 0..count.min(UIO_MAXIOV as u64) {
        let [start, length] = thread.read_words(vectors.checked_add(16 * index)?).ok()?;
        if done < length {
            return Some((index, [start.checked_add(done)?, length - done]));
        }
        done -= length;
    }
    None
}

fn is_endless(thread: &ThreadMemory, descriptor: u64) -> bool {
    procfs::open_file(thread.tracee.0, descriptor as i32)
        .is_some_and(|(kind, (major, _))| kind.is_char_device() && major == MEMORY_DEVICES)
}

pub fn waits_for_all(thread: &ThreadMemory, descriptor: u64, flags: u64) -> bool {
    flags as i32 & (MSG_WAITALL | MSG_PEEK | MSG_DONTWAIT | MSG_OOB) == MSG_WAITALL
        && thread
            .tracee
            .descriptor(descriptor as i32)
            .is_ok_and(|it| socket_type(it) == Ok(SocketType::STREAM))
}
