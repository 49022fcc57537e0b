//! Socket options that no safe library offers.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: i32 = 44;

/// Makes the socket count as readable only once it has this many bytes. Reads that do not block still give fewer.
pub fn set_low_water_mark(socket: impl AsFd, bytes: usize) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, i32::try_from(bytes).unwrap_or(i32::MAX))
}

/// Stops TCP's backoff at this pause between retransmissions. It still gives up after fifteen.
pub fn limit_backoff(socket: impl AsFd, pause: Duration) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, pause.as_millis() as i32)
}

/// The supplementary groups that a Unix socket's peer had when it connected.
pub fn peer_groups(socket: impl AsFd) -> io::Result<Vec<u32>> {
    let (socket, mut groups) = (socket.as_fd().as_raw_fd(), Vec::<libc::gid_t>::new());
    loop {
        let mut length = size_of_val(&groups[..]) as libc::socklen_t;
        let place = groups.as_mut_ptr().cast();
        // SAFETY: the kernel writes no more than `length` bytes to `groups`.
        let outcome = unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, place, &raw mut length)
        };
        let error = io::Error::last_os_error();
        // After `ERANGE`, the length is the one that is needed.
        groups.resize(length as usize / size_of::<libc::gid_t>(), 0);
        match outcome {
            0 => return Ok(groups),
            _ if error.raw_os_error() == Some(libc::ERANGE) => {}
            _ => return Err(error),
        }
    }
}

/// How many segments a TCP connection has sent again, in all.
pub fn retransmissions(socket: impl AsFd) -> io::Result<u32> {
    // SAFETY: it is made of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes no more than `length` bytes to `info`.
    let outcome = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length)
    };
    if outcome == 0 { Ok(info.tcpi_total_retrans) } else { Err(io::Error::last_os_error()) }
}

/// Whether a Unix socket says who sent each message, by `SO_PASSCRED` or `SO_PASSPIDFD`.
pub fn names_senders(socket: impl AsFd) -> bool {
    [libc::SO_PASSCRED, libc::SO_PASSPIDFD].into_iter().any(|option| {
        let (socket, mut value, mut length) = (socket.as_fd().as_raw_fd(), 0i32, 4);
        // SAFETY: the kernel writes no more than `length` bytes to `value`.
        unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, option, (&raw mut value).cast(), &raw mut length)
        };
        value != 0
    })
}

/// Makes the socket drop every packet that arrives, until `SO_DETACH_FILTER` is set. Gives false, and changes nothing, if it has
/// a filter already or may not be given one.
pub fn drop_all_packets(socket: impl AsFd) -> bool {
    let (socket, mut length) = (socket.as_fd().as_raw_fd(), 0);
    // SAFETY: with a length of zero, the kernel writes only the length of the filter.
    let outcome = unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_GET_FILTER, std::ptr::null_mut(), &raw mut length)
    };
    let mut keep_nothing =
        libc::sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: 0 };
    let program = libc::sock_fprog { len: 1, filter: &raw mut keep_nothing };
    let (value, bytes) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    // SAFETY: the kernel reads `program` and its one instruction, which both outlive the call.
    (outcome, length) == (0, 0)
        && unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, bytes) } == 0
}

pub fn set_option(socket: impl AsFd, level: i32, option: i32, value: i32) -> io::Result<()> {
    let (socket, value) = (socket.as_fd().as_raw_fd(), (&raw const value).cast());
    // SAFETY: the kernel reads no more than the four bytes that `value` points to.
    let outcome = unsafe { libc::setsockopt(socket, level, option, value, 4) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
