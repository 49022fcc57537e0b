//! One node's place in the rack.

use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::ids::{Incarnation, NodeId, Role};
use sk_protocol::manager::{NodeStatus, Request, Token};
use sk_protocol::view::{MemberState, RackView};
use sk_transport::{CallError, NodeContext};
use tokio::sync::watch;

use crate::ManagerError;
use crate::client::ManagerClient;
use crate::heartbeat::Heartbeats;
use crate::probes::{Prober, answer_probes};

/// Each try is an entry in the managers' log.
const RETURN_PAUSE: Duration = Duration::from_secs(5);

/// Heartbeats go on for as long as the process lives.
#[derive(Clone)]
pub struct Membership {
    manager: ManagerClient,
    heartbeats: Arc<Heartbeats>,
    prober: Arc<Prober>,
    application: Arc<dyn Fn(Incarnation, bool) -> Request + Send + Sync>,
}

impl Membership {
    /// Waits for the manager, and becomes a new incarnation. That fences the one before.
    pub async fn join(context: &NodeContext, capacity_bytes: u64, cpus: u32) -> anyhow::Result<Self> {
        Self::enter(context, capacity_bytes, cpus, false).await
    }

    /// The same, for a monitor that may have started afresh by itself, after a fence.
    pub async fn enter(
        context: &NodeContext,
        capacity_bytes: u64,
        cpus: u32,
        is_returning: bool,
    ) -> anyhow::Result<Self> {
        answer_probes(context)?;
        let isolation_limit = context.config.isolation_limit();
        let (name, address) = (context.name, context.node().address.clone());
        let application = Arc::new(move |at_least, is_returning| Request::Join {
            token: Token(rand::random()),
            name,
            address: address.clone(),
            capacity_bytes,
            cpus,
            at_least,
            is_returning,
            isolation_limit,
        });
        let manager = ManagerClient::new(&context.endpoint, &context.config);
        let (node, view) = apply(&manager, application(Incarnation::default(), is_returning)).await?;
        tracing::info!(incarnation = %node.incarnation, "joined the rack");
        let heartbeats = Heartbeats::start(context, node, view)?;
        if name.role == Role::Compute {
            tokio::spawn(crate::revocations::follow(context.endpoint.clone(), heartbeats.clone()));
        }
        Ok(Self { manager, prober: Prober::start(context, heartbeats.clone()), heartbeats, application })
    }

    /// Becomes a new incarnation, which is not ready until it reports so.
    pub async fn rejoin(&self) -> anyhow::Result<NodeId> {
        self.rejoin_as(Incarnation::default()).await
    }

    /// Like [`Self::rejoin`], as this incarnation or a later one.
    pub async fn rejoin_as(&self, at_least: Incarnation) -> anyhow::Result<NodeId> {
        let (node, view) = apply(&self.manager, (self.application)(at_least, true)).await?;
        tracing::info!(incarnation = %node.incarnation, "joined the rack again");
        self.heartbeats.start_again_as(node, view);
        Ok(node)
    }

    pub fn id(&self) -> NodeId {
        self.heartbeats.node()
    }

    pub fn view(&self) -> Arc<RackView> {
        self.heartbeats.view.borrow().clone()
    }

    /// Epochs only rise, but may be skipped.
    pub fn watch(&self) -> watch::Receiver<Arc<RackView>> {
        self.heartbeats.view.subscribe()
    }

    /// Returns once the present incarnation is known to be fenced.
    pub async fn fenced(&self) {
        let node = self.id();
        self.watch().wait_for(|view| view.is_fenced(node)).await.expect("the sender lives as long as we do");
    }

    /// Never blocks. What the manager acts on is sent at once, and the rest with the next heartbeat.
    pub fn report(&self, status: NodeStatus) {
        self.heartbeats.report(status);
    }

    /// Says that a call to a peer failed or is late. Never blocks, and a false alarm does no harm.
    ///
    /// The manager checks at once whether the peer has crashed. If both nodes live and the link stays bad, it takes
    /// one of them out of service.
    pub fn unreachable(&self, peer: NodeId, error: &CallError) {
        if error.is_refused_or_reset() { self.prober.was_refused_by(peer) } else { self.prober.check(peer) }
    }

    /// Whether the manager counts on this node, as far as it can tell.
    pub fn is_in_good_standing(&self) -> bool {
        let state = self.view().members.get(&self.id().name).map(|member| member.state);
        self.heartbeats.is_in_touch() && matches!(state, Some(MemberState::Up | MemberState::Draining))
    }

    /// The latest time since which a majority of the replicas has been heard. Had they fenced this node, it would know.
    pub fn last_heard(&self) -> Instant {
        self.heartbeats.last_echo_of_majority()
    }

    pub fn manager(&self) -> &ManagerClient {
        &self.manager
    }
}

/// A monitor that has been replaced waits for its place to be free. If it ended, it would be started again, and take it.
async fn apply(manager: &ManagerClient, application: Request) -> Result<(NodeId, RackView), ManagerError> {
    let is_returning = matches!(application, Request::Join { is_returning: true, .. });
    loop {
        match manager.join(application.clone()).await {
            Err(ManagerError::Refused(reason)) if is_returning => {
                tracing::warn!(reason, "waiting to join again")
            }
            answer => return answer,
        }
        tokio::time::sleep(RETURN_PAUSE).await;
    }
}
