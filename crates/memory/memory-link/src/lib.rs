//! The links that carry changes from a compute node to a memory node, and from there to the next.
//!
//! Pages are sent from where they lie, by whichever thread has them, and received straight into frames.
//! [`datagram`] has what both ends need for reads that go without a link.

pub mod datagram;
mod dialer;
mod outbox;
mod reactor;
mod receiver;
mod sender;
mod spin;
pub mod urgent;
mod wake;

use std::io;
use std::sync::Arc;

pub use dialer::{Dialer, LinkOwner};
pub use outbox::{Outbox, PageSource, Parcel};
pub use reactor::{Direction, Priority, Reactor, Readiness, Standby, yield_now};
pub use receiver::Receiver;
pub use sender::{Sender, Writing};
use sk_transport::{Link, SyncLink};
pub use spin::spin_for;
pub use wake::WakeThreshold;

/// Readies a link for pages, without blocking.
pub fn tune(link: Link) -> io::Result<SyncLink> {
    let link = link.into_sync()?;
    link.socket().set_nonblocking(true)?;
    Ok(link)
}

/// Binds a link to a reactor. Give the second half to [`Sender::open`].
pub fn split(link: Link, reactor: &Arc<Reactor>) -> io::Result<(Receiver, Writing)> {
    let link = tune(link)?;
    let readiness = reactor.watch(link.socket())?;
    let (reader, writer) = link.split();
    Ok((Receiver::new(reader, readiness.clone()), Writing { writer, readiness }))
}
