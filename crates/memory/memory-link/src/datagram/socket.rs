//! A UDP socket that never blocks, and moves many packets in one call (GSO and GRO).

use std::io::{self, IoSlice};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::errno::Errno;
use nix::sys::socket::sockopt::UdpGroSegment;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg, setsockopt};
use rustix::net::sockopt::Ipv4PathMtuDiscovery;
use rustix::net::{RecvFlags, SendFlags, sockopt};

/// The most that one call sends or receives.
pub const MAX_BATCH_BYTES: usize = 1 << 16;
/// Only a limit: it costs nothing until packets wait.
const BUFFER_BYTES: usize = 4 << 20;
/// IPv6 and UDP.
const HEADER_BYTES: u32 = 48;

pub struct DatagramSocket(UdpSocket);

impl DatagramSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        // Only root may exceed the machine's limits.
        sockopt::set_socket_recv_buffer_size_force(&socket, BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES))?;
        sockopt::set_socket_send_buffer_size_force(&socket, BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, BUFFER_BYTES))?;
        // A packet that may be fragmented takes its id from a counter that all CPUs share.
        let _ = sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO);
        Ok(Self(socket))
    }

    /// From now on, one call may receive several datagrams of one sender, joined.
    pub fn join_datagrams(&self) {
        // Without it they come one by one.
        let _ = setsockopt(&self.0, UdpGroSegment, &true);
    }

    pub fn port(&self) -> io::Result<u16> {
        Ok(self.0.local_addr()?.port())
    }

    /// What may wait to be received, as the kernel counts it.
    pub fn buffer_bytes(&self) -> io::Result<usize> {
        Ok(sockopt::socket_recv_buffer_size(&self.0)?)
    }

    pub fn send(&self, datagram: &[u8], to: SocketAddr) -> io::Result<()> {
        let send = || rustix::net::sendto(&self.0, datagram, SendFlags::empty(), &to).map(drop);
        match send() {
            // Some path's MTU has fallen since its session began, so fragments are needed after all.
            Err(rustix::io::Errno::MSGSIZE) => {
                Ok(sockopt::set_ip_mtu_discover(&self.0, Ipv4PathMtuDiscovery::WANT).and_then(|()| send())?)
            }
            outcome => Ok(outcome?),
        }
    }

    /// Sends `batch` as datagrams of `each_bytes`.
    pub fn send_batch(&self, batch: &[u8], each_bytes: usize, to: SocketAddr) -> io::Result<()> {
        if batch.len() > each_bytes {
            let segments = [ControlMessage::UdpGsoSegments(&(each_bytes as u16))];
            let (socket, to) = (self.0.as_raw_fd(), SockaddrStorage::from(to));
            match sendmsg(socket, &[IoSlice::new(batch)], &segments, MsgFlags::empty(), Some(&to)) {
                // Older kernels refuse it on a device that computes no checksums (udp(7), `UDP_SEGMENT`).
                Err(Errno::EIO) => {}
                // The path's MTU has fallen below `each_bytes`, and the kernel fragments only single datagrams.
                Err(Errno::EMSGSIZE | Errno::EINVAL) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        batch.chunks(each_bytes).try_for_each(|datagram| self.send(datagram, to))
    }

    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let (length, _) = rustix::net::recv(&self.0, &mut *buffer, RecvFlags::empty()).ok()?;
        Some(&buffer[..length])
    }

    pub fn receive_from(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let (length, _, from) = rustix::net::recvfrom(&self.0, buffer, RecvFlags::empty()).ok()?;
        Some((length, from?.try_into().ok()?))
    }
}

impl AsFd for DatagramSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// The largest payload that reaches the link's peer in one packet, as far as either end knows.
pub fn datagram_bytes(link: &TcpStream) -> io::Result<u16> {
    let mtu = if link.peer_addr()?.is_ipv4() { sockopt::ip_mtu(link)? } else { sockopt::ipv6_mtu(link)? };
    Ok(mtu.saturating_sub(HEADER_BYTES).try_into().unwrap_or(u16::MAX))
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use nix::sched::{CloneFlags, unshare};

    use super::*;

    #[test]
    fn a_batch_arrives_though_its_datagrams_exceed_the_paths_mtu() {
        const EACH_BYTES: usize = 4200;
        // Only this thread and its child get the new network.
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        assert!(Command::new("ip").args("link set lo up mtu 1500".split(' ')).status().unwrap().success());
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let sender = DatagramSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let datagrams = [1, 2, 3].map(|byte| [byte; EACH_BYTES]);
        sender.send_batch(datagrams.as_flattened(), EACH_BYTES, receiver.local_addr().unwrap()).unwrap();
        for sent in datagrams {
            let mut buffer = [0; 2 * EACH_BYTES];
            let length = receiver.recv(&mut buffer).unwrap();
            assert_eq!(buffer[..length], sent);
        }
    }
}
