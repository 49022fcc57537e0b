//! Who may read by datagram. A session is granted over TLS, and ends with that link.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use sk_memory_link::datagram::{ReplayWindow, SessionKey, datagram_bytes};
use sk_protocol::ids::{NodeId, NodeName};
use sk_protocol::memory::ReadGrant;
use sk_transport::Link;

pub struct Session {
    pub owner: NodeId,
    /// The handshake proved that the reader is here. Answers go nowhere else, so they cannot be aimed at a victim.
    pub address: IpAddr,
    pub key: SessionKey,
    pub answered: Mutex<ReplayWindow>,
}

#[derive(Default)]
pub struct Sessions(RwLock<BTreeMap<u64, Arc<Session>>>);

impl Sessions {
    pub fn get(&self, session: u64) -> Option<Arc<Session>> {
        self.0.read().get(&session).cloned()
    }

    /// Returns when the link ends.
    pub async fn grant(&self, name: NodeName, link: Link, ports: [u16; 2]) -> io::Result<()> {
        let (address, datagram_bytes) = (link.socket().peer_addr()?.ip(), datagram_bytes(link.socket())?);
        let link_port = link.socket().local_addr()?.port();
        let mut link = link.into_async()?;
        let Some(incarnation) = link.receive().await? else { return Ok(()) };
        let grant =
            ReadGrant { session: rand::random(), key: rand::random(), datagram_bytes, link_port, ports };
        if let Some(key) = SessionKey::new(&grant) {
            let session =
                Session { owner: NodeId { name, incarnation }, address, key, answered: Mutex::default() };
            self.0.write().insert(grant.session, Arc::new(session));
        }
        if link.send(&grant).await.is_ok() {
            let _ = link.receive::<()>().await;
        }
        self.0.write().remove(&grant.session);
        Ok(())
    }
}
