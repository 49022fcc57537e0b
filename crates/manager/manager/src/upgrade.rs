//! The rack's version: when it may rise, and what an upgrade waits for.
//!
//! It rises once every node serves with a build that speaks the new version, and no older command or mount is connected.
//! A node that is down holds it back, since it may return with either build, until the operator has it forgotten.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_membership::{ManagerClient, ManagerError};
use sk_protocol::ids::{NodeId, Role};
use sk_protocol::manager::{NodeInfo, NodeState, Upgrade};
use sk_protocol::version::{Version, Versions};
use sk_transport::Endpoint;
use tokio::time::sleep;

use crate::leader::Upgraded;
use crate::monitor::Monitor;
use crate::state::Command;
use crate::status::{Survey, some_of};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After the last node's restart, older clients need a moment to connect again and so be seen.
const SETTLING_TIME: Duration = Duration::from_secs(3);

impl Survey<'_> {
    pub fn upgrade(&self, nodes: &[NodeInfo]) -> Option<Upgrade> {
        let to = nodes.iter().filter_map(|node| node.version).max()?;
        (to > self.state.members.view.version).then(|| Upgrade { to, waits_for: self.obstacles(nodes, to) })
    }

    pub fn upgraded_compute_nodes(&self) -> Upgraded {
        let members = &self.state.members;
        let is_ahead =
            |node: &NodeId| self.heard(node.name).is_some_and(|it| it.version > members.view.version);
        members.of_role(Role::Compute).map(|(node, _)| node).filter(is_ahead).collect()
    }

    /// The version that the rack may rise to now.
    pub fn next_version(&self) -> Option<Version> {
        let nodes = self.nodes();
        let lowest = nodes.iter().filter_map(|node| node.version).min()?;
        (lowest > self.state.members.view.version && self.obstacles(&nodes, lowest).is_empty())
            .then_some(lowest)
    }

    fn obstacles(&self, nodes: &[NodeInfo], to: Version) -> Vec<String> {
        let is_older = |node: &NodeInfo| node.version.is_some_and(|version| version < to);
        let is_absent = |node: &NodeInfo| match node.state {
            NodeState::Up | NodeState::Draining | NodeState::Drained => false,
            NodeState::Down => true,
            NodeState::Joining | NodeState::Sick => !is_older(node),
        };
        let line = |is_meant: &dyn Fn(&NodeInfo) -> bool, why| {
            let names: BTreeSet<_> =
                nodes.iter().filter(|node| is_meant(node)).map(|node| node.name).collect();
            (!names.is_empty()).then(|| format!("{}: {why}", some_of(&names)))
        };
        let clients = nodes.iter().filter_map(|node| self.heard(node.name)?.older_client.as_ref());
        let client = clients.filter(|(version, _)| *version < to).min();
        let lines = [
            line(&is_older, "still on an older build"),
            line(&is_absent, "not up"),
            client.map(|(_, who)| format!("{who}: a mount or command of an older build is running")),
        ];
        lines.into_iter().flatten().collect()
    }
}

impl Monitor {
    /// A duty of the leader's, which ends when the rack has this build's version.
    pub async fn raise_version(self: Arc<Self>) {
        // A rack that no node has joined yet has no clients from an older release.
        let is_new = self.news.view.borrow().members.is_empty();
        let mut possible_since = Instant::now();
        while self.news.view.borrow().version < Versions::of_this_build().newest {
            sleep(CHECK_INTERVAL).await;
            let (next, as_of) =
                self.survey(|survey| (survey.next_version(), survey.state.members.view.epoch));
            match next {
                None => possible_since = Instant::now(),
                Some(version) if is_new || possible_since.elapsed() > SETTLING_TIME => {
                    tracing::info!("raising the rack's version to {version}");
                    _ = self.propose(Command::RaiseVersion { version, as_of }).await;
                }
                Some(_) => {}
            }
        }
    }

    /// Has this replica refuse builds that the rack has left behind. Returns only if the other replicas refuse this one.
    pub async fn follow_version(&self, endpoint: &Endpoint) -> anyhow::Error {
        let mut views = self.news.view.subscribe();
        let follow = async {
            loop {
                endpoint.follow_view(&views.borrow_and_update());
                views.changed().await.expect("the manager holds the sender");
            }
        };
        // A replica does not join, so this is where it hears of a rise that its own log lacks.
        let others = ManagerClient::new(endpoint, &self.config).on_wait(|_| {});
        tokio::select! {
            never = follow => never,
            Err(refusal @ ManagerError::Refused(_)) = others.view() => refusal.into(),
        }
    }
}
