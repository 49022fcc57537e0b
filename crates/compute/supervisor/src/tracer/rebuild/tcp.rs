//! Puts a TCP connection's unread bytes back where they were. Its buffers grow only with use, so a new one's are too small.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use libc::{SO_RCVBUFFORCE, SO_SNDBUFFORCE, SOL_SOCKET, SOL_TCP, TCP_QUICKACK};
use rustix::io::ioctl_fionread;
use rustix::net::{SendFlags, sockopt};
use sk_sys::socket::set_option;

use crate::socket_options::SO_BUF_LOCK;

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns how many of the `bytes` were sent, once the receiver has the first `delivered` of them.
///
/// Whatever stays in the sender's queue is lost if the connection is reset, and bytes that had arrived must outlast that.
pub fn refill(sender: &OwnedFd, receiver: &OwnedFd, bytes: &[u8], delivered: usize) -> Result<usize> {
    // The kernel doubles what it is given.
    let resize = |socket, option, bytes: usize| set_option(socket, SOL_SOCKET, option, (bytes / 2) as i32);
    let usual = sockopt::socket_send_buffer_size(sender)?;
    resize(sender, SO_SNDBUFFORCE, usual + 2 * bytes.len())?;
    // The window closes while a sixteenth is still free. More room would let a full connection grow with each move.
    resize(
        receiver,
        SO_RCVBUFFORCE,
        sockopt::socket_recv_buffer_size(receiver)? + delivered + delivered / 8,
    )?;
    let sent = rustix::net::send(sender, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?;
    resize(sender, SO_SNDBUFFORCE, usual)?;
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    while (ioctl_fionread(receiver)? as usize) < delivered.min(sent) {
        ensure!(Instant::now() < deadline, "a new connection does not deliver its unread bytes");
        set_option(receiver, SOL_TCP, TCP_QUICKACK, 1)?;
        std::thread::sleep(Duration::from_millis(1));
    }
    [sender, receiver].into_iter().try_for_each(|socket| set_option(socket, SOL_SOCKET, SO_BUF_LOCK, 0))?;
    Ok(sent)
}
