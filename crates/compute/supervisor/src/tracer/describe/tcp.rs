//! What the kernel still does with a frozen job's TCP connections.

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use libc::{SO_REUSEADDR, SOL_SOCKET, SOL_TCP, TCP_INFO, TCP_REPAIR, TCP_REPAIR_QUEUE};
use rustix::net::{RecvFlags, sockopt};
use sk_sys::checkpoint::socket_option;
use sk_sys::socket::set_option;
use sk_sys::socket_list;

use super::{Result, not_now};

/// Places in `struct tcp_info`.
const UNACKNOWLEDGED_SEGMENTS_OFFSET: usize = 24;
const UNSENT_BYTES_OFFSET: usize = 144;
/// From `linux/tcp.h`.
const TCP_SEND_QUEUE: i32 = 2;
const TCP_REPAIR_OFF_NO_WP: i32 = -1;
const BUSY: &str = "it has a TCP connection with bytes on their way";

/// The bytes for which the peer has no room yet. It waits until all others have been acknowledged.
pub fn unsent(socket: &OwnedFd, deadline: Instant) -> Result<Vec<u8>> {
    let mut bytes = loop {
        match unsent_length(socket)? {
            Some(0) => return Ok(Vec::new()),
            Some(length) => break vec![0; length],
            None if Instant::now() > deadline => return not_now(BUSY),
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    };
    // Only in this mode can the queue be read. Leaving it clears `SO_REUSEADDR`.
    let reuses_address = sockopt::socket_reuseaddr(socket).map_err(io::Error::from)?;
    set_option(socket, SOL_TCP, TCP_REPAIR, 1)?;
    let peeked = set_option(socket, SOL_TCP, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE)
        .and_then(|()| Ok(rustix::net::recv(socket, &mut bytes[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?));
    set_option(socket, SOL_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP)?;
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, reuses_address.into())?;
    if peeked?.1 == bytes.len() { Ok(bytes) } else { not_now(BUSY) }
}

/// Fails if the socket has sent anything since [`unsent`] gave so many bytes.
pub fn check_unsent(socket: &OwnedFd, length: usize) -> Result<()> {
    if unsent_length(socket)? == Some(length) { Ok(()) } else { not_now(BUSY) }
}

/// Gives nothing while some bytes have been sent and not acknowledged.
fn unsent_length(socket: &OwnedFd) -> io::Result<Option<usize>> {
    let information = socket_option(socket, SOL_TCP, TCP_INFO)?;
    let [segments, bytes] =
        [UNACKNOWLEDGED_SEGMENTS_OFFSET, UNSENT_BYTES_OFFSET].map(|it| word(&information, it));
    Ok((segments == 0).then_some(bytes as usize))
}

/// Whether the `peer` of the socket at `own_port` was on this machine, and no process has it open any more.
pub fn has_closed((host, port): (IpAddr, u16), own_port: u16) -> bool {
    let (mut is_listed, mut has_peer) = (false, false);
    socket_list::list(|it| {
        is_listed |= (it.port, it.peer_port) == (Some(own_port), Some(port));
        has_peer |= (it.port, it.peer_port) == (Some(port), Some(own_port)) && it.inode != 0;
    });
    host.is_loopback() && is_listed && !has_peer
}

pub fn word(bytes: &[u8], offset: usize) -> u32 {
    bytes.get(offset..).and_then(|rest| rest.first_chunk()).map_or(0, |word| u32::from_ne_bytes(*word))
}
