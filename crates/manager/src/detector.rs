//! Decides who has failed, from heartbeats, refused connections and the time.
//!
//! Every replica runs a detector, so a new leader already knows how long each node has been silent. Only the
//! leader's verdicts count. A wrong one costs time or a compute node's jobs, but never an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::manager::{Heartbeat, NodeStatus};
use sk_protocol::view::{MemberState, RackView};

use crate::state::{MemberChange, Members};

pub const TICK: Duration = Duration::from_millis(50);
/// A longer gap between ticks was this replica's own pause, and says nothing about others.
const GAP_MAX: Duration = Duration::from_millis(150);
/// Longer than this without a leader is no mere election. This replica may be the one that is cut off.
const OUTAGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub suspect_after: Duration,
    /// Leaves a second and a half of the five for the fence to reach storage, and the news to reach parents.
    pub fence_compute_after: Duration,
    pub fence_others_after: Duration,
    pub cut_after: Duration,
}

impl Timing {
    pub fn of(config: &RackConfig) -> Self {
        let (silence, grace) =
            (Duration::from_millis(config.silence_ms), Duration::from_secs(config.grace_seconds));
        Self {
            suspect_after: silence,
            fence_compute_after: silence + Duration::from_millis(2500),
            fence_others_after: silence + grace,
            cut_after: (grace / 6).max(silence * 3),
        }
    }
}

/// Times are on the detector's own clock, which stands still while the replica does not run.
pub struct Detector {
    timing: Timing,
    last_tick: Option<Duration>,
    clock: Duration,
    leader_seen: Duration,
    nodes: BTreeMap<NodeName, Heard>,
}

/// What is known of a node's latest incarnation.
struct Heard {
    node: NodeId,
    /// Its last heartbeat, or else when it first appeared in a view.
    at: Duration,
    status: Option<NodeStatus>,
    refused: bool,
    /// Since when it has failed to reach each peer, counting only the time in which both were heard.
    out_of_reach: BTreeMap<NodeId, Duration>,
}

impl Detector {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            last_tick: None,
            clock: Duration::ZERO,
            leader_seen: Duration::ZERO,
            nodes: BTreeMap::new(),
        }
    }

    /// Call this every [`TICK`]. `now` may count from any fixed moment.
    pub fn tick(&mut self, now: Duration, view: &RackView, has_leader: bool) {
        self.clock += self.last_tick.replace(now).map_or(Duration::ZERO, |last| (now - last).min(GAP_MAX));
        if has_leader {
            self.leader_seen = self.clock;
        }
        for (&name, member) in &view.members {
            self.entry(NodeId { name, incarnation: member.incarnation });
        }
        let silent: Vec<_> = self.nodes.keys().copied().filter(|&name| !self.is_alive(name)).collect();
        // A replica that has lost its leader and most nodes at once is the one that is cut off, however briefly.
        let members = || self.nodes.values().filter(|heard| !view.is_fenced(heard.node));
        let unheard = members().filter(|heard| silent.contains(&heard.node.name)).count();
        let is_deaf = !has_leader && 2 * unheard > members().count();
        let is_outage = is_deaf || self.clock - self.leader_seen > OUTAGE;
        for (name, heard) in &mut self.nodes {
            if is_outage && silent.contains(name) {
                // Running jobs must outlive the outage, so every node gets its full time again, to reconnect.
                (heard.at, heard.status) = (self.clock, None);
            }
            for (peer, since) in &mut heard.out_of_reach {
                if silent.contains(name) || silent.contains(&peer.name) {
                    *since = self.clock;
                }
            }
        }
    }

    pub fn heard(&mut self, beat: Heartbeat) {
        let clock = self.clock;
        let Some(heard) = self.entry(beat.node) else { return };
        let since = |peer| heard.out_of_reach.get(&peer).copied().unwrap_or(clock);
        heard.out_of_reach = beat.unreachable.iter().map(|&(peer, _)| (peer, since(peer))).collect();
        (heard.at, heard.status, heard.refused) = (clock, Some(beat.status), false);
    }

    /// The node's machine refused a connection to its port.
    pub fn refused(&mut self, node: NodeId) {
        if let Some(heard) = self.entry(node) {
            heard.refused = true;
        }
    }

    /// `None` for an incarnation that has been succeeded.
    fn entry(&mut self, node: NodeId) -> Option<&mut Heard> {
        let fresh =
            || Heard { node, at: self.clock, status: None, refused: false, out_of_reach: BTreeMap::new() };
        let heard = self.nodes.entry(node.name).or_insert_with(fresh);
        if heard.node < node {
            *heard = fresh();
        }
        (heard.node == node).then_some(heard)
    }

    fn is_alive(&self, name: NodeName) -> bool {
        self.nodes.get(&name).is_some_and(|heard| self.status(heard.node).is_some())
    }

    /// The node's own latest word, if it seems alive.
    pub fn status(&self, node: NodeId) -> Option<&NodeStatus> {
        let heard = self.nodes.get(&node.name).filter(|heard| heard.node == node && !heard.refused)?;
        heard.status.as_ref().filter(|_| self.clock - heard.at < self.timing.suspect_after)
    }

    /// A member that is alive and cannot get through to this node. Letting the node join would only stall jobs again.
    pub fn cut_off_from(&self, name: NodeName, view: &RackView) -> Option<NodeName> {
        let mut witnesses = self
            .nodes
            .values()
            .filter(|heard| self.status(heard.node).is_some() && !view.is_fenced(heard.node));
        witnesses
            .find(|heard| heard.out_of_reach.keys().any(|peer| peer.name == name))
            .map(|heard| heard.node.name)
    }

    /// What should change, given what the replicas have agreed so far.
    pub fn verdicts(&self, members: &Members) -> Vec<MemberChange> {
        let mut changes = Vec::new();
        for heard in self.nodes.values().filter(|heard| !members.view.is_fenced(heard.node)) {
            let node = heard.node;
            let member =
                members.view.members.get(&node.name).filter(|member| member.incarnation == node.incarnation);
            let Some(member) = member else { continue };
            let silence = self.clock - heard.at;
            let is_suspected = member.state == MemberState::Suspected;
            let patience = match node.name.role {
                Role::Compute => self.timing.fence_compute_after,
                _ => self.timing.fence_others_after,
            };
            if heard.refused {
                changes.push(MemberChange::Fence { node, why: "refuses connections".into() });
            } else if silence >= patience {
                changes.push(MemberChange::Fence { node, why: format!("has been silent for {silence:.1?}") });
            } else if silence >= self.timing.suspect_after {
                changes.extend((!is_suspected).then_some(MemberChange::Suspect(node)));
            } else if let Some(status) = &heard.status {
                changes.extend(is_suspected.then_some(MemberChange::Restore(node)));
                changes.extend(progress(node, status, members));
            }
        }
        // One cut at a time, and only in a calm rack: each fence changes what is safe to fence next.
        if !changes
            .iter()
            .any(|change| matches!(change, MemberChange::Fence { .. } | MemberChange::Suspect(_)))
        {
            changes.extend(self.nodes.values().find_map(|heard| self.judge_cuts(heard, &members.view)));
        }
        changes
    }

    /// Fences one end of a link that has long been cut, if the rack can spare either.
    fn judge_cuts(&self, reporter: &Heard, view: &RackView) -> Option<MemberChange> {
        let is_live = |node: NodeId| self.status(node).is_some() && !view.is_fenced(node);
        let cuts: Vec<_> = reporter.out_of_reach.iter().filter(|(peer, _)| is_live(**peer)).collect();
        let &(&peer, _) = cuts.iter().find(|(_, since)| self.clock - **since >= self.timing.cut_after)?;
        // A node that misses several peers is itself the likelier fault.
        let ends = if cuts.len() > 1 { [reporter.node, peer] } else { [peer, reporter.node] };
        let may_go = |node: &NodeId| match node.name.role {
            Role::Compute => true,
            Role::Memory => !view.placement.groups.iter().any(|group| group.holders == [*node]),
            // Their clients and groups go round a cut.
            Role::Storage | Role::Manager => false,
        };
        let node = ends.into_iter().find(may_go).filter(|_| is_live(reporter.node))?;
        let other = if node == peer { reporter.node.name } else { peer.name };
        Some(MemberChange::Fence { node, why: format!("is cut off from {other}") })
    }
}

/// What a node has got done that the replicas have yet to agree on.
fn progress(node: NodeId, status: &NodeStatus, members: &Members) -> impl Iterator<Item = MemberChange> {
    let ready =
        (status.ready != members.is_ready(node.name)).then_some(MemberChange::Ready(node, status.ready));
    let filled: Vec<_> =
        status.filled.iter().copied().filter(|&filled| members.view.placement.awaits(node, filled)).collect();
    ready.into_iter().chain((!filled.is_empty()).then_some(MemberChange::Filled(node, filled)))
}
