//! Puts a replica on the rack's transport.

use std::io::{Write, stderr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};
use sk_sys::shortage;
use sk_transport::{Client, Endpoint, NodeContext, Peer, Rpc};

use crate::MemberId;
use crate::disk::Folder;
use crate::group::Group;
use crate::machine::StateMachine;
use crate::messages::{Call, Request, Response};
use crate::network::{Connection, Network};
use crate::replica::Replica;
use crate::witnesses::partner_of;

struct ConsensusRpc;

impl Rpc for ConsensusRpc {
    const SERVICE: &'static str = "consensus";
    type Request = Call;
    type Response = Response;
}

struct Sockets {
    endpoint: Endpoint,
    config: Arc<RackConfig>,
    role: Role,
}

impl Network for Sockets {
    /// The rack's file wins over the log, so that a member can move to another address.
    fn connect(&self, member: MemberId, logged_address: &str) -> Box<dyn Connection> {
        let name = NodeName::new(self.role, member as u16);
        let address = self.config.nodes.get(&name).map_or(logged_address, |node| &node.address);
        Box::new(self.endpoint.client::<ConsensusRpc>(name, address))
    }

    fn witnesses(&self) -> Vec<Box<dyn Connection>> {
        let nodes = self.config.nodes_of(partner_of(self.role));
        nodes
            .map(|(name, node)| Box::new(self.endpoint.client::<ConsensusRpc>(name, &node.address)) as _)
            .collect()
    }
}

impl Connection for Client<ConsensusRpc> {
    fn call(&self, call: Call, timeout: Duration) -> BoxFuture<'_, Option<Response>> {
        Client::call(self, call, timeout).map(Result::ok).boxed()
    }

    fn report_trouble(&self) {
        Client::report_trouble(self);
    }

    fn ping(&self) -> BoxFuture<'_, bool> {
        sk_transport::ping(self.address()).boxed()
    }
}

impl<S: StateMachine> Group<S> {
    /// Starts this node's replica, and returns before it has caught up. If its disk fails, the process ends.
    /// If that is only full, the replica waits for room.
    ///
    /// Every node of the role must do this. When all of them prove empty, the first three form the group, and the
    /// others are spares for [`Group::set_voters`].
    pub async fn start(context: &NodeContext, folder: &Path, state: S) -> anyhow::Result<Self> {
        let (name, authority) = (context.name, context.credential.authority_key()?);
        let replica = shortage::outlast(|| Folder::open(folder), |advice| tracing::error!("{advice}"))
            .and_then(|disk| Replica::open(name, authority, Arc::new(disk), state));
        let replica = Arc::new(replica.with_context(|| format!("cannot use {}", folder.display()))?);

        let served = replica.clone();
        context.listener.serve::<ConsensusRpc, _>(move |peer, call| {
            let replica = served.clone();
            async move {
                let allowed = match call.request {
                    Request::ProceedWithout(_) => peer == Peer::Admin,
                    Request::Testify => peer.node().is_some_and(|peer| peer.role == partner_of(name.role)),
                    _ => peer.node().is_some_and(|peer| peer.role == name.role),
                };
                if allowed { replica.receive(call).await } else { Response::Abstained }
            }
        });

        let nodes = context.config.nodes_of(name.role);
        let configured = nodes.map(|(name, node)| (name.index.into(), node.address.clone())).collect();
        let sockets =
            Sockets { endpoint: context.endpoint.clone(), config: context.config.clone(), role: name.role };
        let running = replica.clone();
        tokio::spawn(async move {
            // All that the monitor has derived from an obsolete state must go with it.
            let error = match running.run(Arc::new(sockets), configured).await {
                Ok(()) => sk_sys::restart::replace_this_process().into(),
                Err(error) => error,
            };
            // The log may be on the same disk, and `eprintln!` would panic.
            _ = writeln!(stderr(), "splitkernel: {name} stops, because its replica cannot go on: {error:#}");
            std::process::exit(1);
        });
        let group = Self(replica);
        if name.role == Role::Manager {
            // None can be added, so the rack's file lists them all.
            group.set_roster([]);
        }
        Ok(group)
    }
}

/// The operator's override: tells restarted replicas not to wait for `missing`. Returns those that were waiting.
pub async fn proceed_without(endpoint: &Endpoint, config: &RackConfig, missing: NodeName) -> Vec<NodeName> {
    let others = config.nodes_of(missing.role).filter(|(name, _)| *name != missing);
    let calls = others.map(|(name, node)| async move {
        let client = endpoint.client::<ConsensusRpc>(name, &node.address);
        let response = client
            .call(
                Call { group: None, request: Request::ProceedWithout(missing.index.into()) },
                Duration::from_secs(3),
            )
            .await;
        matches!(response, Ok(Response::Done)).then_some(name)
    });
    join_all(calls).await.into_iter().flatten().collect()
}
