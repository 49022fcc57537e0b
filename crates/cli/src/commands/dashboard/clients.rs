//! Asks many nodes the same question, again and again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sk_protocol::ids::NodeName;
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_transport::{Client, Endpoint, Rpc};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps its connections from one round to the next.
pub struct Clients<R> {
    endpoint: Endpoint,
    known: Mutex<BTreeMap<NodeName, Client<R>>>,
}

impl<R: Rpc<Request: Clone>> Clients<R> {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, known: Mutex::default() }
    }

    /// Nodes that do not answer are left out.
    pub async fn ask_all(&self, nodes: Vec<&NodeInfo>, request: R::Request) -> Vec<R::Response> {
        let alive = nodes.into_iter().filter(|node| node.state != NodeState::Down);
        let clients: Vec<_> = alive.map(|node| self.client(node)).collect();
        let calls: Vec<_> = clients.iter().map(|client| client.call(request.clone(), TIMEOUT)).collect();
        join_all(calls).await.into_iter().flatten().collect()
    }

    fn client(&self, node: &NodeInfo) -> Client<R> {
        let mut known = self.known.lock();
        if known.get(&node.name).is_none_or(|client| client.address() != node.address) {
            known.insert(node.name, self.endpoint.client(node.name, &node.address));
        }
        known[&node.name].clone()
    }
}
