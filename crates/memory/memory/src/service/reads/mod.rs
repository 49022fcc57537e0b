//! Serves reads, by datagram and by TCP. The [pollers](super::pollers) do the work.

mod connection;
mod datagrams;
mod port;
mod sessions;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;

use sk_memory_link::datagram::DatagramSocket;
use sk_memory_link::{Priority, Reactor};
use sk_protocol::ids::{Epoch, NodeName, Role};
use sk_protocol::memory::{DEMAND_READS, JobKey, PREFETCH_READS, READ_SESSIONS};
use sk_protocol::page::PAGE_BYTES;
use sk_transport::{Link, Listener, Peer};
use tokio::sync::{Semaphore, mpsc};

use self::connection::Connection;
pub use self::port::Port;
use self::sessions::Sessions;
use crate::monitor::Monitor;

/// So many connections of one urgency may wait for the disk at once.
const DISK_READS: usize = 4;

type Links = mpsc::Receiver<(Peer, Link)>;

/// Offered before the node joins the rack, so that no reader is turned away.
pub struct Offered {
    address: SocketAddr,
    demand: Links,
    prefetch: Links,
    sessions: Links,
}

impl Offered {
    pub fn on(listener: &Listener) -> Self {
        let [demand, prefetch, sessions] =
            [DEMAND_READS, PREFETCH_READS, READ_SESSIONS].map(|service| listener.accept(service));
        Self { address: listener.local_address(), demand, prefetch, sessions }
    }

    /// The reactors, and the ports that it returns for polling, are for demand reads and for prefetches.
    pub fn serve(
        mut self,
        monitor: &Arc<Monitor>,
        reactors: [&Arc<Reactor>; 2],
    ) -> io::Result<[Arc<Port>; 2]> {
        // Demand reads have the number of the node's TCP port if it is free, which a firewall can know.
        let any_port = || DatagramSocket::bind(SocketAddr::new(self.address.ip(), 0));
        let (demand, prefetch) = (DatagramSocket::bind(self.address).or_else(|_| any_port())?, any_port()?);
        let (ports, sessions) = ([demand.port()?, prefetch.port()?], Arc::<Sessions>::default());
        let served = [demand, prefetch].map(|socket| Port::new(monitor, &sessions, socket));
        tokio::spawn(admit_all(monitor.clone(), self.demand, reactors[0].clone(), Priority::Demand));
        tokio::spawn(admit_all(monitor.clone(), self.prefetch, reactors[1].clone(), Priority::Prefetch));
        tokio::spawn(async move {
            while let Some((name, link)) = next_reader(&mut self.sessions).await {
                let sessions = sessions.clone();
                tokio::spawn(async move { sessions.grant(name, link, ports).await });
            }
        });
        Ok(served)
    }
}

async fn next_reader(links: &mut Links) -> Option<(NodeName, Link)> {
    loop {
        let (peer, link) = links.recv().await?;
        if let Some(name) = peer.node().filter(|name| name.role == Role::Compute) {
            return Some((name, link));
        }
    }
}

async fn admit_all(monitor: Arc<Monitor>, mut links: Links, reactor: Arc<Reactor>, priority: Priority) {
    let disk_reads = Arc::new(Semaphore::new(DISK_READS));
    while let Some((name, link)) = next_reader(&mut links).await {
        match Connection::new(name, link, &reactor) {
            Ok(connection) => {
                tokio::spawn(reactor.spawn(priority, connection.serve(monitor.clone(), disk_reads.clone())));
            }
            Err(error) => tracing::warn!(peer = %name, %error, "cannot serve reads"),
        }
    }
}

/// Call it once the pages have been looked up, so that the map whose epoch it gives is no older than the one that
/// made the node give up any of them.
fn allow(monitor: &Monitor, job: JobKey, pages: usize) -> io::Result<Epoch> {
    let view = monitor.membership.view();
    if view.is_fenced(job.owner) {
        return Err(ErrorKind::PermissionDenied.into());
    }
    monitor.read_bytes.inc_by((pages * PAGE_BYTES) as u64);
    Ok(view.placement.epoch)
}
