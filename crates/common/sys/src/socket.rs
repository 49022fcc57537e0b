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

fn set_option(socket: impl AsFd, level: i32, option: i32, value: i32) -> io::Result<()> {
    let (socket, value) = (socket.as_fd().as_raw_fd(), (&raw const value).cast());
    // SAFETY: the kernel reads no more than the four bytes that `value` points to.
    let outcome = unsafe { libc::setsockopt(socket, level, option, value, 4) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
