//! Lets a node learn of revoked credentials from its peers, when the managers or the metadata service cannot tell it.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sk_protocol::ids::NodeName;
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
    /// The leader of the metadata service, or a peer that had asked it.
    MetadataService,
}

impl Endpoint {
    /// Ends once the credential with which that peer made the link has been revoked.
    pub fn await_revocation(&self, peer: &Peer, link: &Link) -> impl Future<Output = ()> + use<> {
        let (endpoint, peer, issued) = (self.clone(), peer.clone(), link.credential_issued);
        async move {
            while !endpoint.is_revoked(&peer, issued) {
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
        }
    }

    /// Adds these peers' revocations to our own. Gives the source of each that answered.
    pub async fn gather_revocations(
        &self,
        peers: impl IntoIterator<Item = (NodeName, String)>,
    ) -> Vec<RevocationSource> {
        let ask = |(name, address): (NodeName, String)| async move {
            let known = self.client::<RevocationsRpc>(name, &address).call((), TIMEOUT).await.ok()?;
            let is_whole = known.source == RevocationSource::MetadataService;
            self.revoke(&known.revoked, if is_whole { known.source } else { RevocationSource::Views });
            Some(known.source)
        };
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
