//! Keeps a copy of the revocations on the storage nodes, so that they outlast `recover` and the loss of the managers' disks.

use std::sync::Arc;
use std::time::Duration;

use sk_protocol::storage::{DURABLE_COPIES, NamesReply, NamesRequest};
use sk_protocol::version::Version;
use sk_protocol::view::{Revocations, new_revocations};
use sk_transport::{Endpoint, RevocationSource};
use tokio::time::{sleep, timeout};

use crate::monitor::Monitor;
use crate::state::Command;

const COPIED_SINCE: Version = Version(14);
/// Long enough for an election among the storage nodes.
const COPYING_TIMEOUT: Duration = Duration::from_millis(3500);
/// If the storage nodes have no leader by then, the other nodes are asked what they remember.
const ASK_PEERS_AFTER: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Monitor {
    /// Gives whether the storage nodes have all our revocations, or cannot keep any yet.
    pub async fn copy_revocations(&self) -> bool {
        let view = self.news.view.borrow().clone();
        view.version < COPIED_SINCE
            || timeout(COPYING_TIMEOUT, self.merge_with_storage(&view.revoked)).await.is_ok()
    }

    /// Any census may take the log back, so after each this replica serves no user until it has compared again.
    pub async fn follow_revocations(self: Arc<Self>, endpoint: Endpoint) {
        let mut censuses = self.group.censuses();
        _ = self.group.watch().wait_for(|status| status.caught_up).await;
        loop {
            censuses.mark_unchanged();
            tokio::select! {
                biased;
                _ = censuses.changed() => endpoint.set_awaits_revocations(true),
                () = self.keep_comparing_revocations(&endpoint) => {}
                () = self.compare_with_peers_instead(&endpoint) => {}
            }
        }
    }

    /// A revocation is confirmed once two storage disks have it, and every running node hears of it. So all nodes are asked,
    /// and one must have had the storage leader's list, or two must have read their replicas' disks.
    async fn compare_with_peers_instead(&self, endpoint: &Endpoint) {
        sleep(ASK_PEERS_AFTER).await;
        while endpoint.awaits_revocations() {
            let view = self.news.view.borrow().clone();
            endpoint.revoke(&view.revoked, RevocationSource::Views);
            let nodes = self.survey(|survey| survey.nodes());
            let peers = Vec::from_iter(nodes.into_iter().map(|node| (node.name, node.address)));
            let sources = endpoint.gather_revocations(peers).await;
            let replicas = sources.iter().filter(|&&source| source == RevocationSource::OneReplica).count();
            if sources.contains(&RevocationSource::MetadataService) || replicas >= DURABLE_COPIES {
                endpoint.set_awaits_revocations(false);
            }
            sleep(ASK_PEERS_AFTER).await;
        }
        std::future::pending().await
    }

    async fn keep_comparing_revocations(&self, endpoint: &Endpoint) {
        let (mut views, mut vouched, mut group) =
            (self.news.view.subscribe(), self.vouched_after.subscribe(), self.group.watch());
        loop {
            // A log that the storage nodes have vouched for has the rack's true version.
            let knows_version = self.is_log_vouched_for();
            let view = views.borrow_and_update().clone();
            let is_copied = view.version >= COPIED_SINCE;
            let all =
                if is_copied { self.merge_with_storage(&view.revoked).await } else { view.revoked.clone() };
            endpoint.revoke(
                &all,
                if is_copied { RevocationSource::MetadataService } else { RevocationSource::Views },
            );
            if is_copied || knows_version {
                endpoint.set_awaits_revocations(false);
            }
            let lost = new_revocations(&view.revoked, &all);
            if group.borrow_and_update().is_leader && !lost.is_empty() {
                for (uid, issued_until) in lost {
                    _ = self.propose(Command::Revoke { uid, issued_until }).await;
                }
                sleep(RETRY_PAUSE).await;
                continue;
            }
            tokio::select! {
                _ = views.changed() => {}
                _ = vouched.changed() => {}
                _ = group.changed() => {}
            }
        }
    }

    /// Gives all that the storage nodes then have. Waits for as long as they have no leader.
    async fn merge_with_storage(&self, ours: &Revocations) -> Revocations {
        loop {
            if let Ok(NamesReply::Revoked { revoked }) =
                self.storage.ask(NamesRequest::Revoke { revoked: ours.clone() }).await
            {
                return revoked;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
