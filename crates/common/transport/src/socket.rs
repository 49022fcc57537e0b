//! Opens outgoing TCP connections, also when jobs have taken every port that the kernel gives out by itself.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use sk_protocol::ids::{NodeName, Role};
use tokio::net::{TcpSocket, TcpStream};

/// The kernel repeats a lost SYN only after a second or more, and so would miss the end of an outage by as much.
const SYN_INTERVAL: Duration = Duration::from_millis(50);
const ATTEMPTS_MAX: usize = 4;
/// Only root may bind these. NFS clients use the same, which keeps clear of well-known services (nfs(5)).
const RESERVED_PORTS: Range<u16> = 665..1024;

/// The congestion control of a node's connections, at both their ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Congestion {
    /// The machine's default.
    Default,
    /// BBR paces its packets with timers, which cost the sender more than the pages in them do. A connection that begins
    /// with BBR stays paced under any other algorithm, so this must be chosen before it is made.
    Cubic,
}

impl Congestion {
    pub fn of(node: NodeName) -> Self {
        if node.role == Role::Memory { Self::Cubic } else { Self::Default }
    }

    pub fn new_socket(self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if self == Self::Cubic {
            // If CUBIC is not allowed, the default will do.
            let _ = rustix::net::sockopt::set_tcp_congestion(&socket, "cubic");
        }
        Ok(socket)
    }
}

/// Goes on making attempts, side by side, until one is answered.
pub async fn open(address: &str, congestion: Congestion) -> io::Result<TcpStream> {
    let addresses: Vec<_> = tokio::net::lookup_host(address).await?.collect();
    let mut attempts = Vec::new();
    loop {
        // The first stays, since the link may only be slow.
        if attempts.len() == ATTEMPTS_MAX {
            drop(attempts.remove(1));
        }
        attempts.push(attempt(&addresses, congestion).boxed());
        if let Ok((outcome, ..)) = tokio::time::timeout(SYN_INTERVAL, select_all(&mut attempts)).await {
            return outcome;
        }
    }
}

pub async fn attempt(addresses: &[SocketAddr], congestion: Congestion) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(ErrorKind::InvalidInput, "it resolves to no address"));
    for &address in addresses {
        outcome = async { congestion.new_socket(address)?.connect(address).await }.await;
        if outcome.as_ref().is_err_and(lacks_a_port) {
            outcome = from_reserved_port(address, congestion).await.unwrap_or(outcome);
        }
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Each port can carry one connection to each address. Gives `None` if none is free, or we are not root.
async fn from_reserved_port(address: SocketAddr, congestion: Congestion) -> Option<io::Result<TcpStream>> {
    for port in RESERVED_PORTS {
        let socket = congestion.new_socket(address).ok()?;
        let any = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        socket.set_reuseaddr(true).ok()?;
        let connect =
            async { socket.bind(SocketAddr::new(any, port)).map(|()| socket)?.connect(address).await };
        match connect.await {
            Err(error) if lacks_a_port(&error) => {}
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return None,
            outcome => return Some(outcome),
        }
    }
    None
}

fn lacks_a_port(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::AddrNotAvailable | ErrorKind::AddrInUse)
}
