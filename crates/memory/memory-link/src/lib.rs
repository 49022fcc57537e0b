//! The links that carry changes from a compute node to a memory node, and from there to the next.
//!
//! Pages are sent from where they lie, by whichever thread has them, and received straight into frames.
//! [`datagram`] has what both ends need for reads that go without a link.

pub mod datagram;
mod dialer;
mod outbox;
mod receiver;
mod sender;
mod wake;

use std::io;
use std::net::TcpStream;
use std::sync::Arc;

pub use dialer::{Dialer, LinkOwner};
pub use outbox::{Outbox, PageSource, Parcel};
pub use receiver::Receiver;
pub use sender::{Sender, Writing};
use sk_transport::{Link, SyncLink};
use tokio::io::unix::AsyncFd;
pub use wake::WakeThreshold;

/// Readies a link for pages, without blocking.
pub fn tune(link: Link) -> io::Result<SyncLink> {
    let link = link.into_sync()?;
    link.socket().set_nonblocking(true)?;
    // BBR paces its packets with timers, which costs the sender CPU time. If CUBIC is not allowed, BBR will do.
    let _ = rustix::net::sockopt::set_tcp_congestion(&link, "cubic");
    Ok(link)
}

/// Binds a link to the current tokio runtime. Give the second half to [`Sender::open`].
pub fn split(link: Link) -> io::Result<(Receiver, Writing)> {
    let link = tune(link)?;
    // The deprecation is about types that can swap their descriptor while registered, and this one cannot.
    #[allow(deprecated)]
    let readiness: Readiness = Arc::new(AsyncFd::new(link.socket().try_clone()?)?);
    let (reader, writer) = link.split();
    Ok((Receiver::new(reader, readiness.clone()), Writing { writer, readiness }))
}

type Readiness = Arc<AsyncFd<TcpStream>>;
