//! What one replica has heard from each node, and what the other replicas say that they have not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::manager::{HEARTBEAT_INTERVAL, Heartbeat, MOVE_AFTER, NodeStatus, Unheard, Unreachable};
use sk_protocol::view::RackView;

use super::Timing;
use super::blame::{BadLink, domains_of};

/// A longer gap between ticks was this replica's own pause, and says nothing about others.
const GAP_MAX: Duration = Duration::from_millis(150);
/// Longer than this without a leader is no mere election. This replica may be the one that is cut off.
const OUTAGE: Duration = Duration::from_secs(3);
/// A command complains once, and nobody probes its link. So its word stands for this long.
const COMMANDS_WORD: Duration = Duration::from_secs(15);

/// Times are on a clock of its own, which stands still while the replica does not run.
pub struct Hearing {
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
    /// When it was last heard after a silence.
    returned: Duration,
    complaints: BTreeMap<NodeId, Complaint>,
    /// When it last took a complaint back. The rest may be about to follow.
    withdrew: Duration,
    testimony: BTreeMap<NodeId, Unheard>,
    /// When a command on a login machine last said that it cannot reach the node.
    missed_by_command: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Complaint {
    /// When it was first made.
    since: Duration,
    /// Since when the link has been called cut, and not merely slow.
    cut_since: Option<Duration>,
}

impl Hearing {
    pub fn new(timing: Timing) -> Self {
        let zero = Duration::ZERO;
        Self { timing, last_tick: None, clock: zero, leader_seen: zero, nodes: BTreeMap::new() }
    }

    pub fn clock(&self) -> Duration {
        self.clock
    }

    pub fn tick(&mut self, now: Duration, view: &RackView, has_leader: bool) {
        self.clock += self.last_tick.replace(now).map_or(Duration::ZERO, |last| (now - last).min(GAP_MAX));
        if has_leader {
            self.leader_seen = self.clock;
        }
        for (&name, member) in &view.members {
            self.entry(NodeId { name, incarnation: member.incarnation });
        }
        self.spare_compute_nodes_if_cut_from_storage(view);
        if has_leader {
            return;
        }
        // A replica that has lost its leader and most nodes at once is the one that is cut off, however briefly.
        let silent: Vec<_> = self.members(view).filter(|&node| self.status(node).is_none()).collect();
        if 2 * silent.len() > self.members(view).count() || self.clock - self.leader_seen > OUTAGE {
            for heard in self.nodes.values_mut().filter(|heard| silent.contains(&heard.node)) {
                // Running jobs must outlive the outage, so every node gets its full time again, to reconnect.
                (heard.at, heard.status) = (self.clock, None);
            }
        }
    }

    /// While most of the names group is silent no fence could hold, and the replicas may be the ones that are cut off. So
    /// a compute node's silence grows no further than it takes to suspect it.
    fn spare_compute_nodes_if_cut_from_storage(&mut self, view: &RackView) {
        let last_word = |node| self.get(node)?.status.as_ref()?.details.get("names_member").copied();
        let storage = || {
            self.members(view).filter(|&node| node.name.role == Role::Storage && last_word(node) != Some(0))
        };
        let is_silent = |&node: &NodeId| self.unheard(node) >= Unheard::For(self.timing.suspect_after);
        if 2 * storage().filter(is_silent).count() > storage().count() {
            let earliest = self.clock.saturating_sub(self.timing.suspect_after);
            let compute = self.nodes.values_mut().filter(|heard| heard.node.name.role == Role::Compute);
            compute.for_each(|heard| heard.at = heard.at.max(earliest));
        }
    }

    pub fn heard(&mut self, beat: Heartbeat) {
        let (clock, was_silent) = (self.clock, self.status(beat.node).is_none());
        let Some(heard) = self.entry(beat.node) else { return };
        let renew = |&(peer, how): &(NodeId, Unreachable)| {
            let old =
                heard.complaints.get(&peer).copied().unwrap_or(Complaint { since: clock, cut_since: None });
            let cut_since = (how != Unreachable::Slow).then(|| old.cut_since.unwrap_or(clock));
            (peer, Complaint { cut_since, ..old })
        };
        let complaints: BTreeMap<_, _> = beat.unreachable.iter().map(renew).collect();
        if heard.complaints.keys().any(|peer| !complaints.contains_key(peer)) {
            heard.withdrew = clock;
        }
        if was_silent {
            (heard.returned, heard.missed_by_command) = (clock, None);
        }
        (heard.complaints, heard.testimony) = (complaints, beat.unheard.into_iter().collect());
        (heard.at, heard.status, heard.refused) = (clock, Some(beat.status), false);
    }

    pub fn refused(&mut self, node: NodeId) {
        if let Some(heard) = self.entry(node) {
            heard.refused = true;
        }
    }

    /// Counts only if the node has been heard for as long as the command can have tried.
    pub fn note_missed_by_command(&mut self, node: NodeId) {
        let clock = self.clock;
        if let Some(heard) = self.entry(node).filter(|heard| clock - heard.returned >= MOVE_AFTER) {
            heard.missed_by_command = Some(clock);
        }
    }

    pub fn is_missed_by_command(&self, node: NodeId) -> bool {
        let since = self.get(node).and_then(|heard| heard.missed_by_command);
        since.is_some_and(|since| self.clock - since < COMMANDS_WORD) && self.status(node).is_some()
    }

    /// `None` for an incarnation that has been succeeded.
    fn entry(&mut self, node: NodeId) -> Option<&mut Heard> {
        let fresh = || Heard {
            node,
            at: self.clock,
            status: None,
            refused: false,
            returned: self.clock,
            complaints: BTreeMap::new(),
            withdrew: Duration::ZERO,
            testimony: BTreeMap::new(),
            missed_by_command: None,
        };
        let heard = self.nodes.entry(node.name).or_insert_with(fresh);
        if heard.node < node {
            *heard = fresh();
        }
        (heard.node == node).then_some(heard)
    }

    fn get(&self, node: NodeId) -> Option<&Heard> {
        self.nodes.get(&node.name).filter(|heard| heard.node == node)
    }

    /// Those that are not fenced, and the replicas that have ever been heard.
    pub fn members(&self, view: &RackView) -> impl Iterator<Item = NodeId> {
        self.nodes.values().map(|heard| heard.node).filter(|&node| !view.is_fenced(node))
    }

    /// The node's own latest word, if it seems alive.
    pub fn status(&self, node: NodeId) -> Option<&NodeStatus> {
        let heard = self.get(node).filter(|heard| !heard.refused)?;
        heard.status.as_ref().filter(|_| self.clock - heard.at < self.timing.suspect_after)
    }

    /// By its last word, however old that is.
    pub fn is_starved(&self, node: NodeId) -> bool {
        self.get(node).and_then(|heard| heard.status.as_ref()).is_some_and(|status| status.is_starved)
    }

    /// Whether its heartbeats come on time.
    pub fn is_prompt(&self, node: NodeId) -> bool {
        self.status(node).is_some() && self.unheard(node) < Unheard::For(self.timing.late_after())
    }

    /// This replica's own word.
    pub fn unheard(&self, node: NodeId) -> Unheard {
        match self.get(node) {
            Some(heard) if heard.refused => Unheard::Refused,
            heard => Unheard::For(heard.map_or(Duration::ZERO, |heard| self.clock - heard.at)),
        }
    }

    /// The most that a majority of the replicas says against the node, and no more than this one does, unless
    /// they have seen it crash.
    pub fn agreed(&self, node: NodeId, me: NodeName, majority: usize) -> Unheard {
        let own = self.unheard(node);
        let mut words = vec![own];
        words.extend(self.witnesses(me).map(|witness| match witness.testimony.get(&node) {
            // It will have grown by the next beat, which must not delay a fence.
            Some(Unheard::For(silence)) => Unheard::For(silence.saturating_add(HEARTBEAT_INTERVAL)),
            Some(Unheard::Refused) => Unheard::Refused,
            None => Unheard::For(Duration::ZERO),
        }));
        words.sort_unstable();
        match words.iter().rev().nth(majority - 1) {
            Some(Unheard::Refused) if self.status(node).is_none() => Unheard::Refused,
            Some(&word) => word.min(own),
            None => Unheard::For(Duration::ZERO),
        }
    }

    fn witnesses(&self, me: NodeName) -> impl Iterator<Item = &Heard> {
        let replicas =
            self.nodes.range(NodeName::new(Role::Manager, 0)..=NodeName::new(Role::Manager, u16::MAX));
        replicas
            .map(|(_, heard)| heard)
            .filter(move |heard| heard.node.name != me && self.is_prompt(heard.node))
    }

    /// Whether this replica misses a node that another hears. If it hears no other, it cannot tell, and assumes so.
    pub fn is_missed_only_here(&self, node: NodeId, me: NodeName) -> bool {
        if self.is_prompt(node) {
            return false;
        }
        // The others' word on it comes with their next beat.
        let is_known_to_all =
            self.unheard(node) >= Unheard::For(self.timing.late_after() + HEARTBEAT_INTERVAL);
        let mut witnesses = self.witnesses(me).peekable();
        witnesses.peek().is_none()
            || (is_known_to_all && witnesses.any(|witness| !witness.testimony.contains_key(&node)))
    }

    /// The other replicas that have long not heard a node that this one hears.
    pub fn deaf_witnesses(&self, me: NodeName) -> impl Iterator<Item = (NodeName, NodeName)> {
        self.witnesses(me).flat_map(move |witness| {
            let is_missed = move |(node, unheard): &(&NodeId, &Unheard)| {
                **unheard >= Unheard::For(self.timing.suspect_after)
                    && self.is_prompt(**node)
                    && self
                        .get(**node)
                        .is_some_and(|heard| self.clock - heard.returned > self.timing.suspect_after)
            };
            witness.testimony.iter().filter(is_missed).map(|(node, _)| (witness.node.name, node.name))
        })
    }

    /// Whether the node has failed to reach the peer for at least this long.
    pub fn has_missed(&self, node: NodeId, peer: NodeId, time: Duration) -> bool {
        let complaint = self.get(node).and_then(|heard| heard.complaints.get(&peer));
        complaint.is_some_and(|it| it.cut_since.is_some() && self.clock - it.since >= time)
    }

    /// The memory nodes whose links are full of the rack's own work.
    ///
    /// A machine that is delayed looks congested too, so it takes more than one failure domain to show that load is the cause.
    pub fn congested(&self, view: &RackView) -> BTreeSet<NodeName> {
        let says_so = |&node: &NodeId| {
            self.get(node).and_then(|it| it.status.as_ref()).is_some_and(|it| it.is_congested)
        };
        let mut nodes: BTreeSet<_> = self.members(view).filter(says_so).map(|node| node.name).collect();
        if nodes.is_empty() || domains_of(Role::Memory, view).count(nodes.iter().copied()) == 1 {
            nodes.clear();
        }
        nodes
    }

    /// The complaints between nodes that are both heard. Others are explained by the silence, and slowness by congestion.
    pub fn bad_links(&self, view: &RackView) -> Vec<BadLink> {
        let is_live = |node| self.is_prompt(node) && !view.is_fenced(node);
        let (mut links, congested) = (Vec::new(), self.congested(view));
        for reporter in
            self.nodes.values().filter(|heard| !heard.complaints.is_empty() && is_live(heard.node))
        {
            for (&peer, &Complaint { mut since, cut_since }) in &reporter.complaints {
                let Some(accused) = self.get(peer).filter(|_| is_live(peer) && peer != reporter.node) else {
                    continue;
                };
                if congested.contains(&reporter.node.name) || congested.contains(&peer.name) {
                    let doubted_until = cut_since.map(|cut| cut + self.timing.congested_handshake());
                    let Some(end) = doubted_until.filter(|&end| end <= self.clock) else { continue };
                    since = end;
                }
                // Complaints outlast an outage by the time that a probe takes.
                let settled = reporter.returned.max(accused.returned) + self.timing.late_after();
                links.push(BadLink {
                    reporter: reporter.node.name,
                    accused: peer.name,
                    is_cut: cut_since.is_some(),
                    age: self.clock.saturating_sub(since.max(settled).max(reporter.withdrew)),
                });
            }
        }
        links
    }
}
