//! Opens outgoing TCP connections, also when jobs have taken every port that the kernel gives out by itself.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use tokio::net::{TcpSocket, TcpStream};

/// The kernel repeats a lost SYN only after a second or more, and so would miss the end of an outage by as much.
const SYN_INTERVAL: Duration = Duration::from_millis(50);
const ATTEMPTS_MAX: usize = 4;
/// Only root may bind these. NFS clients use the same, which keeps clear of well-known services (nfs(5)).
const RESERVED_PORTS: Range<u16> = 665..1024;

/// Goes on making attempts, side by side, until one is answered.
pub async fn open(address: &str) -> io::Result<TcpStream> {
    let addresses: Vec<_> = tokio::net::lookup_host(address).await?.collect();
    let mut attempts = Vec::new();
    loop {
        // The first stays, since the link may only be slow.
        if attempts.len() == ATTEMPTS_MAX {
            drop(attempts.remove(1));
        }
        attempts.push(attempt(&addresses).boxed());
        if let Ok((outcome, ..)) = tokio::time::timeout(SYN_INTERVAL, select_all(&mut attempts)).await {
            return outcome;
        }
    }
}

pub async fn attempt(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(ErrorKind::InvalidInput, "it resolves to no address"));
    for &address in addresses {
        outcome = TcpStream::connect(address).await;
        if outcome.as_ref().is_err_and(lacks_a_port) {
            outcome = from_reserved_port(address).await.unwrap_or(outcome);
        }
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Each port can carry one connection to each address. Gives `None` if none is free, or we are not root.
async fn from_reserved_port(address: SocketAddr) -> Option<io::Result<TcpStream>> {
    for port in RESERVED_PORTS {
        let (socket, any) = match address {
            SocketAddr::V4(_) => (TcpSocket::new_v4().ok()?, Ipv4Addr::UNSPECIFIED.into()),
            SocketAddr::V6(_) => (TcpSocket::new_v6().ok()?, Ipv6Addr::UNSPECIFIED.into()),
        };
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
