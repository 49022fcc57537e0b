//! Lets a node learn of revoked credentials from its peers, when the managers or the metadata service cannot tell it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sk_protocol::ids::NodeName;
use sk_protocol::job::Timestamp;
use sk_protocol::view::Revocations;

use super::Endpoint;
use crate::{Link, Peer, Rpc};

const TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Every node offers it, since protocol version 14.
pub struct RevocationsRpc;

impl Rpc for RevocationsRpc {
    const SERVICE: &'static str = "revocations";
    type Request = ();
    type Response = KnownRevocations;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KnownRevocations {
    pub revoked: Revocations,
    pub source: RevocationSource,
}

/// The best source that a process has had for its revocations since it started. Later variants are better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RevocationSource {
    /// These lack whatever the managers' disks may have lost.
    #[default]
    Views,
    /// The disk of one member of the metadata service, which may be behind the others.
    OneReplica,
    /// The whole list, as the metadata service had it at some time. This process may have missed additions since.
    MetadataService,
}

/// Follows the credential with which a peer has made a link, since only its handshake is checked otherwise.
#[derive(Clone)]
pub struct LinkCredential {
    endpoint: Endpoint,
    peer: Peer,
    issued: Option<Timestamp>,
}

impl LinkCredential {
    pub fn is_revoked(&self) -> bool {
        self.endpoint.is_revoked(&self.peer, self.issued)
    }

    pub async fn await_revocation(&self) {
        while !self.is_revoked() {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

impl Endpoint {
    pub fn credential_of(&self, peer: &Peer, link: &Link) -> LinkCredential {
        LinkCredential { endpoint: self.clone(), peer: peer.clone(), issued: link.credential_issued }
    }

    /// Adds these peers' revocations to our own. Gives the source of each that answered.
    pub async fn gather_revocations(
        &self,
        peers: impl IntoIterator<Item = (NodeName, String)>,
    ) -> BTreeMap<NodeName, RevocationSource> {
        let ask = |(name, address): (NodeName, String)| async move {
            let known = self.client::<RevocationsRpc>(name, &address).call((), TIMEOUT).await.ok()?;
            self.revoke(&known.revoked, RevocationSource::Views);
            Some((name, known.source))
        };
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
