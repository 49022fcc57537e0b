//! Waits on a socket with a timeout, which a signal ends with `EINTR`. See `SO_RCVTIMEO` in socket(7).
//!
//! We do not see them begin, so their time counts from the first interruption.

use std::os::fd::OwnedFd;
use std::time::Duration;

use libc::*;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::AddressFamily;
use rustix::net::sockopt::{Timeout, socket_domain, socket_timeout};
use sk_sys::ptrace::{Registers, Tracee};

use crate::procfs;
use crate::registers::arguments;

const BROKEN: PollFlags = PollFlags::ERR.union(PollFlags::HUP);

/// The arguments that may be sockets, each with the timeout that applies to it.
#[expect(non_upper_case_globals)]
fn places(registers: &Registers) -> &'static [(usize, Timeout)] {
    match registers.orig_rax as i64 {
        SYS_accept | SYS_accept4 | SYS_read | SYS_readv | SYS_preadv2 | SYS_recvfrom | SYS_recvmsg
        | SYS_recvmmsg => &[(0, Timeout::Recv)],
        SYS_connect | SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg | SYS_sendmmsg => {
            &[(0, Timeout::Send)]
        }
        SYS_sendfile => &[(0, Timeout::Send), (1, Timeout::Recv)],
        SYS_splice => &[(0, Timeout::Recv), (2, Timeout::Send)],
        _ => &[],
    }
}

pub fn may_wait(registers: &Registers) -> bool {
    !places(registers).is_empty()
}

pub fn timeout(tracee: Tracee, registers: &Registers) -> Option<Duration> {
    let of = |&(index, kind): &(usize, Timeout)| {
        socket_timeout(socket(tracee, arguments(registers)[index])?, kind).ok()?
    };
    places(registers).iter().find_map(of)
}

pub fn error_at_timeout(tracee: Tracee, registers: &Registers) -> i32 {
    if registers.orig_rax as i64 == SYS_connect && !is_local(tracee, registers.rdi) {
        EINPROGRESS
    } else {
        EAGAIN
    }
}

/// Whether the `result` of a call was the reason for a connection's end, which the kernel gives only once.
///
/// A Unix socket forgets that even in a call that returns some bytes.
pub fn is_only_report(tracee: Tracee, registers: &Registers, result: i64) -> bool {
    let is_remote = |&(index, _): &(usize, Timeout)| {
        socket(tracee, arguments(registers)[index])
            .is_some_and(|it| socket_domain(it) != Ok(AddressFamily::UNIX))
    };
    (1..=EHWPOISON.into()).contains(&-result)
        && ![EINTR, EAGAIN, EFAULT, EPIPE, ENOMEM, ENOBUFS].contains(&(-result as i32))
        && places(registers).iter().any(is_remote)
}

/// Whether a socket of the call has an error to report, and is no longer connected.
pub fn has_error(tracee: Tracee, registers: &Registers) -> bool {
    let sockets =
        places(registers).iter().filter_map(|&(index, _)| socket(tracee, arguments(registers)[index]));
    sockets.into_iter().any(|socket| state(&socket, PollFlags::empty()).is_some_and(|it| it.contains(BROKEN)))
}

/// Whether this is a blocking socket, and no Unix one, that is not ready for `events`, or has broken just now.
pub fn would_wait_for_network(tracee: Tracee, descriptor: u64, events: PollFlags) -> bool {
    socket(tracee, descriptor).is_some_and(|socket| {
        socket_domain(&socket) != Ok(AddressFamily::UNIX)
            && fcntl_getfl(&socket).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK))
            && state(&socket, events).is_some_and(|it| it.is_empty() || it.contains(BROKEN))
    })
}

pub fn is_readable(tracee: Tracee, descriptor: u64) -> bool {
    socket(tracee, descriptor).and_then(|it| state(&it, PollFlags::IN)).is_none_or(|it| !it.is_empty())
}

/// The place among the arguments of the socket that a call sends on, and that socket's inode.
pub fn sending_socket(tracee: Tracee, registers: &Registers) -> Option<(usize, u64)> {
    let mut places = places(registers).iter().filter(|(_, kind)| *kind == Timeout::Send);
    places.find_map(|&(index, _)| Some((index, inode(tracee, arguments(registers)[index])?)))
}

/// The place among a call's arguments of this descriptor, if the call sends or receives on it.
pub fn place_of(registers: &Registers, descriptor: u64) -> Option<usize> {
    let mut places = places(registers).iter().map(|&(index, _)| index);
    places.find(|&index| arguments(registers)[index] as i32 == descriptor as i32)
}

pub fn inode(tracee: Tracee, descriptor: u64) -> Option<u64> {
    rustix::fs::fstat(socket(tracee, descriptor)?).ok().map(|it| it.st_ino)
}

fn state(socket: &OwnedFd, events: PollFlags) -> Option<PollFlags> {
    let mut polled = [PollFd::new(socket, events)];
    poll(&mut polled, Some(&Timespec::default())).ok().map(|_| polled[0].revents())
}

pub fn is_local(tracee: Tracee, descriptor: u64) -> bool {
    socket(tracee, descriptor).is_some_and(|it| socket_domain(it) == Ok(AddressFamily::UNIX))
}

pub fn names_senders(tracee: Tracee, descriptor: u64) -> bool {
    socket(tracee, descriptor).is_some_and(sk_sys::socket::names_senders)
}

fn socket(tracee: Tracee, descriptor: u64) -> Option<OwnedFd> {
    // Closing a copy of a rack's file would wait for its writes.
    procfs::open_file(tracee.0, descriptor as i32).filter(|(kind, _)| kind.is_socket())?;
    tracee.descriptor(descriptor as i32).ok()
}
