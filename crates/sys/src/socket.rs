//! Socket options that no safe library offers.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// Makes the socket count as readable only once it has this many bytes. Reads that do not block still give fewer.
pub fn set_low_water_mark(socket: impl AsFd, bytes: usize) -> io::Result<()> {
    let bytes = i32::try_from(bytes).unwrap_or(i32::MAX);
    let (socket, value) = (socket.as_fd().as_raw_fd(), (&raw const bytes).cast());
    // SAFETY: the option is an `int`, and `value` points to one.
    let outcome = unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, 4) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
