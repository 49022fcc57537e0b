//! The commands and mounts of an older build that are connected to this node.
//!
//! They are no members of the rack, so the manager knows of them only from the nodes that they call. The rack's version
//! waits for them, since its rise would cut them off.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::version::{Version, Versions};

use crate::{Link, Peer};

type Client = (Version, String);

/// Each with the number of its links.
#[derive(Clone, Default)]
pub(crate) struct OlderClients(Arc<Mutex<BTreeMap<Client, usize>>>);

/// The client counts until this is dropped.
pub(crate) struct Counted(OlderClients, Client);

impl OlderClients {
    pub fn count(&self, peer: &Peer, link: &Link, ours: Versions) -> Option<Counted> {
        if peer.node().is_some() || link.version() >= ours.newest {
            return None;
        }
        let place = match link.job {
            Some(attempt) => format!("in job {}", attempt.job),
            None => format!("at {}", link.socket().peer_addr().ok()?.ip()),
        };
        let client = (link.version(), format!("{peer} {place}"));
        *self.0.lock().entry(client.clone()).or_default() += 1;
        Some(Counted(self.clone(), client))
    }

    pub fn oldest(&self) -> Option<Client> {
        self.0.lock().keys().next().cloned()
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut clients = self.0.0.lock();
        let links = clients.get_mut(&self.1).expect("it was counted");
        *links -= 1;
        if *links == 0 {
            clients.remove(&self.1);
        }
    }
}
