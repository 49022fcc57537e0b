//! What the kernel still does with a frozen job's TCP connections.

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use libc::{
    SO_DETACH_FILTER, SO_MEMINFO, SO_REUSEADDR, SOL_SOCKET, SOL_TCP, TCP_INFO, TCP_QUEUE_SEQ, TCP_REPAIR,
    TCP_REPAIR_QUEUE,
};
use rustix::net::{RecvFlags, sockopt};
use sk_sys::checkpoint::socket_option;
use sk_sys::socket::{drop_all_packets, set_option};
use sk_sys::socket_list;

use super::{Result, not_now};

/// Places in `struct tcp_info`.
const UNACKNOWLEDGED_SEGMENTS_OFFSET: usize = 24;
const UNSENT_BYTES_OFFSET: usize = 144;
/// `SK_MEMINFO_WMEM_QUEUED`, which counts the send queue with its overhead.
const QUEUED_MEMORY_OFFSET: usize = 20;
/// From `linux/tcp.h`.
const TCP_RECV_QUEUE: i32 = 1;
const TCP_SEND_QUEUE: i32 = 2;
const TCP_REPAIR_OFF_NO_WP: i32 = -1;

/// The last bytes that a socket was given. They include all that its peer lacks.
#[derive(Default)]
pub struct SendQueue {
    bytes: Vec<u8>,
    /// The sequence number of the byte after them.
    end: u32,
}

impl SendQueue {
    /// The bytes are right at any moment. It waits for acknowledgements, until `deadline`, only because a socket with bytes in
    /// flight has timers that send more; see [`with_send_queue`]. They may never come while the peer's window is closed.
    pub fn of(socket: &OwnedFd, deadline: Instant) -> io::Result<Self> {
        loop {
            match backlog(socket)? {
                [0, 0] => return Ok(Self::default()),
                [in_flight, _] if in_flight > 0 && Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(1))
                }
                _ => break,
            }
        }
        let memory = socket_option(socket, SOL_SOCKET, SO_MEMINFO)?;
        let mut bytes = vec![0; word(&memory, QUEUED_MEMORY_OFFSET) as usize];
        let (length, end) = with_send_queue(socket, || {
            let peeked = rustix::net::recv(socket, &mut bytes[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
            Ok((peeked.1, end_of_queue(socket)?))
        })?;
        bytes.truncate(length);
        Ok(Self { bytes, end })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Gives what `peek` finds in the `peer`'s own queue, and the bytes that follow those.
    pub fn continue_at(
        &self,
        peer: &OwnedFd,
        peek: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<(Vec<u8>, &[u8])> {
        if self.bytes.is_empty() {
            return Ok((peek()?, &[]));
        }
        let received = || with_queue(peer, TCP_RECV_QUEUE, || end_of_queue(peer));
        let (before, delivered, after) = (received()?, peek()?, received()?);
        match self.bytes.len().checked_sub(self.end.wrapping_sub(after) as usize) {
            Some(start) if before == after => Ok((delivered, &self.bytes[start..])),
            _ => not_now("it has a TCP connection with bytes on their way"),
        }
    }
}

/// How many segments the socket has in flight, and how many bytes it has yet to send.
fn backlog(socket: &OwnedFd) -> io::Result<[u32; 2]> {
    let information = socket_option(socket, SOL_TCP, TCP_INFO)?;
    Ok([UNACKNOWLEDGED_SEGMENTS_OFFSET, UNSENT_BYTES_OFFSET].map(|offset| word(&information, offset)))
}

/// If anything prompts the socket to send meanwhile, the kernel takes the whole queue for sent (`tcp_write_xmit`). The
/// connection would then stall until a retransmission, for up to minutes. So the socket hears no packet for that long.
fn with_send_queue<T>(socket: &OwnedFd, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let has_our_filter = drop_all_packets(socket);
    let outcome = with_queue(socket, TCP_SEND_QUEUE, work);
    if has_our_filter {
        set_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0)?;
    }
    outcome
}

/// Only in repair mode can a queue be read. Leaving it clears `SO_REUSEADDR`.
fn with_queue<T>(socket: &OwnedFd, queue: i32, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let reuses_address = sockopt::socket_reuseaddr(socket)?;
    set_option(socket, SOL_TCP, TCP_REPAIR, 1)?;
    let outcome = set_option(socket, SOL_TCP, TCP_REPAIR_QUEUE, queue).and_then(|()| work());
    set_option(socket, SOL_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP)?;
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, reuses_address.into())?;
    outcome
}

fn end_of_queue(socket: &OwnedFd) -> io::Result<u32> {
    Ok(word(&socket_option(socket, SOL_TCP, TCP_QUEUE_SEQ)?, 0))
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// Its sender has nothing in flight, and runs only the timer that probes a closed window.
    fn full_connection() -> Option<(TcpStream, TcpStream)> {
        const BACKOFF_OFFSET: usize = 4;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, socket) = (listener.accept().unwrap().0, sender.try_clone().unwrap().into());
        sender.set_nonblocking(true).unwrap();
        let is_full = (0..200).any(|_| {
            while sender.write(&[1; 64 << 10]).is_ok() {}
            std::thread::sleep(Duration::from_millis(10));
            let has_probed = socket_option(&socket, SOL_TCP, TCP_INFO).unwrap()[BACKOFF_OFFSET] > 1;
            has_probed && matches!(backlog(&socket).unwrap(), [0, unsent] if unsent > 0)
        });
        is_full.then_some((sender, receiver))
    }

    #[test]
    fn a_packet_that_arrives_while_the_send_queue_is_read_stalls_no_connection() {
        let (mut sender, mut receiver) = (0..30).find_map(|_| full_connection()).unwrap();
        let socket = sender.try_clone().unwrap().into();
        // Emptying its queue has the receiver announce an open window.
        let unsent_after_a_packet = || {
            let mut unread = vec![0; rustix::io::ioctl_fionread(&receiver)? as usize];
            receiver.read_exact(&mut unread)?;
            std::thread::sleep(Duration::from_millis(20));
            Ok(backlog(&socket)?[1])
        };
        let unsent = with_send_queue(&socket, unsent_after_a_packet).unwrap();
        assert_ne!(unsent, 0, "bytes that were never sent count as sent");
        receiver.write_all(b"x").unwrap();
        sender.set_nonblocking(false).unwrap();
        sender.read_exact(&mut [0]).unwrap();
    }
}
