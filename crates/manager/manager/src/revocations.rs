//! Keeps a copy of the revocations on the storage nodes, so that they outlast `recover` and the loss of the managers' disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::ids::{NodeName, Role};
use sk_protocol::storage::{DURABLE_COPIES, NamesReply, NamesRequest};
use sk_protocol::view::{Revocations, new_revocations};
use sk_transport::{Endpoint, RevocationSource};
use tokio::time::{sleep, timeout};

use crate::monitor::Monitor;
use crate::state::Command;

/// Long enough for an election among the storage nodes.
const COPYING_TIMEOUT: Duration = Duration::from_millis(3500);
/// If the storage nodes have no leader by then, the other nodes are asked what they remember.
const ASK_PEERS_AFTER: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Monitor {
    /// Gives whether the storage nodes have all our revocations.
    pub async fn copy_revocations(&self) -> bool {
        let view = self.news.view.borrow().clone();
        timeout(COPYING_TIMEOUT, self.merge_with_storage(&view.revoked)).await.is_ok()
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

    /// Ends the wait once the nodes that answer [cannot all have missed](are_witnesses) a revocation.
    async fn compare_with_peers_instead(&self, endpoint: &Endpoint) {
        sleep(ASK_PEERS_AFTER).await;
        while endpoint.awaits_revocations() {
            let view = self.news.view.borrow().clone();
            endpoint.revoke(&view.revoked, RevocationSource::Views);
            let mut nodes = self.survey(|survey| survey.nodes());
            nodes.retain(|node| matches!(node.name.role, Role::Manager | Role::Storage));
            let peers = nodes.iter().map(|node| (node.name, node.address.clone()));
            let answers = endpoint.gather_revocations(Vec::from_iter(peers)).await;
            let storage_nodes = nodes.iter().filter(|node| node.name.role == Role::Storage).count();
            if are_witnesses(&answers, &self.group.status().voters, storage_nodes) {
                begin_serving(endpoint);
            }
            sleep(ASK_PEERS_AFTER).await;
        }
        std::future::pending().await
    }

    async fn keep_comparing_revocations(&self, endpoint: &Endpoint) {
        let (mut views, mut group) = (self.news.view.subscribe(), self.group.watch());
        loop {
            let view = views.borrow_and_update().clone();
            let all = self.merge_with_storage(&view.revoked).await;
            endpoint.revoke(&all, RevocationSource::Views);
            begin_serving(endpoint);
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

fn begin_serving(endpoint: &Endpoint) {
    endpoint.revoke(&Revocations::new(), RevocationSource::MetadataService);
    endpoint.set_awaits_revocations(false);
}

/// Whether one of the nodes that have answered must know of each revocation that was ever confirmed.
///
/// That takes the disks of two storage nodes, though which two may have changed since. It also takes the logs of most managers.
/// A manager's disk may be old, so it counts only if its process has had the whole list once, and has logged all since.
fn are_witnesses(
    answers: &BTreeMap<NodeName, RevocationSource>,
    managers: &BTreeSet<NodeName>,
    storage_nodes: usize,
) -> bool {
    let has_read_its_disk = |&(name, &source): &(&NodeName, &RevocationSource)| {
        name.role == Role::Storage && source >= RevocationSource::OneReplica
    };
    let has_had_all = |name: &&NodeName| answers.get(name) == Some(&RevocationSource::MetadataService);
    let disks = answers.iter().filter(has_read_its_disk).count();
    (disks >= DURABLE_COPIES && storage_nodes - disks < DURABLE_COPIES)
        || managers.iter().filter(has_had_all).count() > managers.len() / 2
}

#[cfg(test)]
mod tests {
    use RevocationSource::{MetadataService, OneReplica, Views};

    use super::*;

    #[test]
    fn nodes_that_may_all_have_missed_a_revocation_are_no_witnesses() {
        let managers = ["manager-0", "manager-1", "manager-2"].map(|name| name.parse().unwrap()).into();
        let suffice = |answers: &[(&str, RevocationSource)], storage_nodes| {
            let answers = answers.iter().map(|&(name, source)| (name.parse().unwrap(), source));
            are_witnesses(&answers.collect(), &managers, storage_nodes)
        };
        let two_disks = [("storage-0", OneReplica), ("storage-1", MetadataService)];
        assert!(suffice(&two_disks, 3) && !suffice(&two_disks, 4));
        assert!(!suffice(&[("storage-0", Views), ("storage-1", MetadataService)], 3));
        assert!(!suffice(&[("manager-0", MetadataService), ("storage-1", MetadataService)], 3));
        assert!(!suffice(&[("manager-0", MetadataService), ("manager-1", Views)], 3));
        assert!(suffice(&[("manager-0", MetadataService), ("manager-1", MetadataService)], 3));
    }
}
