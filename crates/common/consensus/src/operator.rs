//! What the command line says to replicas directly, since their group may have no leader.

use std::time::Duration;

use futures::future::join_all;
use sk_protocol::config::{NodeConfig, RackConfig};
use sk_protocol::ids::{LogMark, NodeName, Role};
use sk_transport::Endpoint;

use crate::messages::{Call, Request, Response};
use crate::sockets::ConsensusRpc;

const TIMEOUT: Duration = Duration::from_secs(3);

/// Tells restarted replicas not to wait for `missing`. Returns those that were waiting.
pub async fn proceed_without(endpoint: &Endpoint, config: &RackConfig, missing: NodeName) -> Vec<NodeName> {
    let others = config.nodes_of(missing.role).filter(|(name, _)| *name != missing);
    tell(endpoint, others, || Request::ProceedWithout(missing.index.into())).await
}

/// Tells restarted storage nodes to go on from the logs that they have. Returns those that were waiting for that.
pub async fn accept_loss(endpoint: &Endpoint, config: &RackConfig) -> Vec<NodeName> {
    tell(endpoint, config.nodes_of(Role::Storage), || Request::AcceptLoss).await
}

/// Has each manager that runs save how far the storage log has come.
pub async fn keep_storage_position(endpoint: &Endpoint, config: &RackConfig, position: LogMark) {
    tell(endpoint, config.nodes_of(Role::Manager), || Request::KeepPosition(position)).await;
}

/// Returns the nodes that did as they were told.
async fn tell<'a>(
    endpoint: &Endpoint,
    nodes: impl Iterator<Item = (NodeName, &'a NodeConfig)>,
    request: impl Fn() -> Request,
) -> Vec<NodeName> {
    let calls = nodes.map(|(name, node)| {
        let call = Call { group: None, request: request() };
        async move {
            let response = endpoint.client::<ConsensusRpc>(name, &node.address).call(call, TIMEOUT).await;
            matches!(response, Ok(Response::Done)).then_some(name)
        }
    });
    join_all(calls).await.into_iter().flatten().collect()
}
