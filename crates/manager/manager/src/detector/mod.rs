//! Decides who has failed or is sick, from heartbeats, refused connections, nodes' complaints and the time.
//!
//! Every replica runs a detector, so a new leader already knows how long each node has been silent. Only the
//! leader's verdicts count, and it needs witnesses for them. A wrong one costs time or a compute node's jobs, but
//! never an answer.

mod blame;
mod hearing;
mod probation;

use std::collections::BTreeSet;
use std::time::Duration;

use sk_protocol::config::RackConfig;
use sk_protocol::domains::Domains;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::manager::{Heartbeat, NodeStatus, Unheard};
use sk_protocol::placement::{COPIES, Room};
use sk_protocol::storage;
use sk_protocol::view::{Member, MemberState, RackView};

pub use self::blame::BadLink;
use self::blame::Blame;
use self::hearing::Hearing;
use self::probation::Probation;
use crate::state::{MemberChange, Members};

pub const TICK: Duration = Duration::from_millis(50);
/// While many memory nodes are starved, one may be late for one part in this many of the grace time.
const GRACE_PARTS_FOR_THE_STARVED: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub suspect_after: Duration,
    /// Leaves a second and a half of the five for the fence to reach storage, and the news to reach parents.
    pub fence_compute_after: Duration,
    pub fence_others_after: Duration,
}

impl Timing {
    pub fn of(config: &RackConfig) -> Self {
        let silence = Duration::from_millis(config.silence_ms);
        Self {
            suspect_after: silence,
            fence_compute_after: silence + Duration::from_millis(2500),
            fence_others_after: silence + Duration::from_secs(config.grace_seconds),
        }
    }

    /// For a heartbeat to be overdue, or a complaint to have outlasted a second probe.
    fn late_after(&self) -> Duration {
        self.suspect_after * 3 / 5
    }

    /// For how long a full link may seem to be cut, since a handshake waits in its queue several times and may lose packets.
    fn congested_handshake(&self) -> Duration {
        self.suspect_after * 2
    }

    /// A complaint is made some time after its link has failed.
    fn fence_cut_compute_after(&self) -> Duration {
        self.fence_compute_after - self.suspect_after / 2
    }
}

pub struct Detector {
    me: NodeName,
    /// Of the replicas.
    majority: usize,
    timing: Timing,
    hearing: Hearing,
    probation: Probation,
    /// These two are as of the last tick.
    bad_links: Vec<BadLink>,
    blame: Blame,
}

/// Why a node that is heard gets no work.
#[derive(Debug, PartialEq)]
pub enum Sickness {
    /// Its links to these nodes are cut or slow.
    Links(BTreeSet<NodeName>),
    /// It has failed repeatedly, and must stay well for this much longer.
    Probation(Duration),
}

impl Detector {
    pub fn new(me: NodeName, replicas: usize, timing: Timing) -> Self {
        Self {
            me,
            majority: replicas / 2 + 1,
            timing,
            hearing: Hearing::new(timing),
            probation: Probation::default(),
            bad_links: Vec::new(),
            blame: Blame::new(),
        }
    }

    /// Call this every [`TICK`]. `now` may count from any fixed moment.
    pub fn tick(&mut self, now: Duration, view: &RackView, has_leader: bool) {
        self.hearing.tick(now, view, has_leader);
        self.bad_links = self.hearing.bad_links(view);
        self.blame = self.assign_blame(&self.bad_links, view);
        for (&name, member) in &view.members {
            let node = NodeId { name, incarnation: member.incarnation };
            if self.hearing.unheard(node) == Unheard::Refused {
                self.probation.forget(name);
            } else {
                let is_well = self.status(node).is_some() && !self.blame.contains_key(&name);
                self.probation.observe(self.hearing.clock(), name, view, is_well);
            }
        }
    }

    fn assign_blame(&self, links: &[BadLink], view: &RackView) -> Blame {
        let silent = self.hearing.members(view).filter(|&node| self.status(node).is_none());
        // The view has no compute node's domain. If all share one, nothing shows that the fault is on their side.
        let compute =
            self.hearing.members(view).filter(|node| node.name.role == Role::Compute && !links.is_empty());
        let mut domains = Domains(
            compute
                .filter_map(|node| {
                    Some((node.name, self.status(node)?.domain.clone().unwrap_or(node.name.to_string())))
                })
                .collect(),
        );
        if domains.count(domains.0.keys().copied()) == 1 {
            domains.0.clear();
        }
        blame::assign(links, view, &silent.map(|node| node.name).collect(), &domains)
    }

    pub fn heard(&mut self, beat: Heartbeat) {
        self.hearing.heard(beat);
    }

    /// The node's machine refused a connection to its port.
    pub fn refused(&mut self, node: NodeId) {
        self.hearing.refused(node);
    }

    /// A command on a login machine cannot reach the node. That is for operators to know, and condemns nobody.
    pub fn note_missed_by_command(&mut self, node: NodeId) {
        self.hearing.note_missed_by_command(node);
    }

    pub fn is_missed_by_command(&self, node: NodeId) -> bool {
        self.hearing.is_missed_by_command(node)
    }

    /// The node's own latest word, if it seems alive.
    pub fn status(&self, node: NodeId) -> Option<&NodeStatus> {
        self.hearing.status(node)
    }

    /// What this replica tells the others.
    pub fn testimony(&self, view: &RackView) -> Vec<(NodeId, Unheard)> {
        let missed = self.hearing.members(view).filter(|&node| !self.hearing.is_prompt(node));
        missed.map(|node| (node, self.hearing.unheard(node))).collect()
    }

    /// How many nodes another replica would serve better. One that is late for all of them is no reason to hand over.
    pub fn handicap(&self, view: &RackView) -> u32 {
        self.hearing.members(view).filter(|&node| self.hearing.is_missed_only_here(node, self.me)).count()
            as u32
    }

    /// The links that have been bad for a while, between nodes that are alive.
    pub fn bad_links(&self) -> impl Iterator<Item = BadLink> {
        let unheard = self.hearing.deaf_witnesses(self.me).map(|(reporter, accused)| BadLink {
            reporter,
            accused,
            is_cut: true,
            age: self.timing.suspect_after,
        });
        self.bad_links.iter().copied().filter(|link| self.is_lasting(link)).chain(unheard)
    }

    /// The memory nodes whose links are full, and which are not called sick for being slow.
    pub fn congested(&self, view: &RackView) -> BTreeSet<NodeName> {
        self.hearing.congested(view)
    }

    pub fn sickness(&self, name: NodeName) -> Option<Sickness> {
        let wait = self.probation.remaining(self.hearing.clock(), name);
        match self.blame.get(&name) {
            Some(links) => {
                Some(Sickness::Links(links.iter().filter_map(|link| link.other_end(name)).collect()))
            }
            None => (!wait.is_zero()).then_some(Sickness::Probation(wait)),
        }
    }

    /// What should change, given what the replicas have agreed so far.
    pub fn verdicts(&self, members: &Members) -> Vec<MemberChange> {
        let (mut changes, mut sick) = (Vec::new(), Vec::new());
        for (&name, member) in
            members.view.members.iter().filter(|(_, member)| member.state != MemberState::Fenced)
        {
            let node = NodeId { name, incarnation: member.incarnation };
            if let Some(status) = self.status(node) {
                let standing = self.judge_the_living(node, member, members);
                let is_in_service = member.state != MemberState::Suspected
                    && standing.is_none()
                    && !self.probation.is_behind(node)
                    && !self.blame.contains_key(&name);
                changes.extend(progress(node, status, members, is_in_service));
                changes.extend(self.judge_routes(node, member, members));
                match standing {
                    Some(MemberChange::Suspect(_)) if name.role == Role::Memory => sick.extend(standing),
                    _ => changes.extend(standing),
                }
            } else {
                changes.extend(self.judge_the_silent(node, member, members));
            }
        }
        if self.are_memory_nodes_starved(&members.view) {
            let stands = |change: &MemberChange| match *change {
                MemberChange::Suspect(node) if node.name.role == Role::Memory => {
                    self.has_failed_for_long(node)
                }
                _ => true,
            };
            changes.retain(stands);
            sick.retain(stands);
        }
        // Two memory nodes that go out together both stay in the chains that they share. So they go in turn.
        let is_suspicion = |change: &MemberChange| matches!(change, MemberChange::Suspect(node) if node.name.role == Role::Memory);
        if !changes.iter().any(is_suspicion) {
            changes.extend(sick.into_iter().next());
        }
        changes
    }

    /// A quarter of the memory nodes, in several domains, wait long for CPUs. A node that left its chains then would be
    /// replaced only slowly, and its pages would have one copy meanwhile.
    fn are_memory_nodes_starved(&self, view: &RackView) -> bool {
        let nodes = || self.hearing.members(view).filter(|node| node.name.role == Role::Memory);
        let starved = || nodes().filter(|&node| self.hearing.is_starved(node)).map(|node| node.name);
        4 * starved().count() >= nodes().count() && view.domains.count(starved()) > 1
    }

    fn has_failed_for_long(&self, node: NodeId) -> bool {
        let patience = self.timing.fence_others_after / GRACE_PARTS_FOR_THE_STARVED;
        self.hearing.unheard(node) >= Unheard::For(patience)
            || self.blame.get(&node.name).into_iter().flatten().any(|link| link.age >= patience)
    }

    fn judge_the_silent(&self, node: NodeId, member: &Member, members: &Members) -> Option<MemberChange> {
        let Unheard::For(silence) = self.hearing.agreed(node, self.me, self.majority) else {
            return Some(MemberChange::Fence { node, why: "refuses connections".into() });
        };
        let limit = match node.name.role {
            Role::Compute => self.timing.fence_compute_after,
            _ => self.timing.fence_others_after,
        };
        if silence >= limit && !self.may_still_serve_pages(node, members) {
            return Some(MemberChange::Fence { node, why: format!("has been silent for {silence:.1?}") });
        }
        (silence >= self.timing.suspect_after && member.state != MemberState::Suspected)
            .then_some(MemberChange::Suspect(node))
    }

    /// Whether it has pages that have not been replaced, and a compute node that has not waited out its grace time.
    fn may_still_serve_pages(&self, node: NodeId, members: &Members) -> bool {
        let grace = self.timing.fence_others_after - self.timing.suspect_after;
        let mut readers =
            members.of_role(Role::Compute).filter(|(_, member)| member.state != MemberState::Fenced);
        members.view.placement.uses(node.name)
            && readers.any(|(reader, _)| !self.hearing.has_missed(reader, node, grace))
    }

    /// Only a compute node is ever fenced while it is heard. Others keep their data, and merely get no more.
    fn judge_the_living(&self, node: NodeId, member: &Member, members: &Members) -> Option<MemberChange> {
        let is_out = member.state == MemberState::Suspected;
        if let Some(links) = self.blame.get(&node.name) {
            if let Some(role) = self.lost_role(node.name, links, members) {
                return Some(MemberChange::Fence { node, why: format!("is cut off from the {role} nodes") });
            }
            let lasting = links.iter().filter(|link| self.is_lasting(link)).count();
            let is_proven = lasting >= if node.name.role == Role::Memory { 1 } else { links.len().min(2) };
            return (is_proven && !is_out).then_some(MemberChange::Suspect(node));
        }
        // Holding out a node with a last copy would only hold up new jobs.
        let has_pages = || members.view.placement.groups.iter().any(|group| group.holders.contains(&node));
        match (is_out, self.sickness(node.name).is_some() && !has_pages()) {
            // Replicas' records may differ, so what an earlier leader has put into service stays there.
            (false, true) if !members.is_ready(node.name) => Some(MemberChange::Suspect(node)),
            (true, false) if self.may_return(node, &members.view) => Some(MemberChange::Restore(node)),
            _ => None,
        }
    }

    /// The role from which a compute node has been cut for so long that its jobs cannot go on, and their locks must go.
    fn lost_role(&self, name: NodeName, links: &[BadLink], members: &Members) -> Option<Role> {
        // One that has never been given work has none to lose, and would only join again.
        if name.role != Role::Compute || !members.is_ready(name) {
            return None;
        }
        let is_lost = |link: &&BadLink| link.is_cut && link.age >= self.timing.fence_cut_compute_after();
        let lost = |role| links.iter().filter(is_lost).filter(|link| link.accused.role == role).count();
        // Any one member of the names group passes requests on.
        let names_group = members.of_role(Role::Storage).count().clamp(2, storage::COPIES);
        // It is blamed for one memory node only if the rack cannot do without that.
        let memory = links.iter().filter(|link| link.accused.role == Role::Memory).count().clamp(1, COPIES);
        let limits = [(Role::Memory, memory), (Role::Storage, names_group)];
        limits.into_iter().find(|&(role, limit)| lost(role) >= limit).map(|(role, _)| role)
    }

    /// Goes by the latest heartbeats, since a node that has just been heard again had no links to judge at the last tick.
    fn may_return(&self, node: NodeId, view: &RackView) -> bool {
        let links = self.hearing.bad_links(view);
        let is_in =
            |peer| view.members.get(&peer).is_some_and(|member| member.state != MemberState::Suspected);
        let memory_nodes = view.members.iter().filter(|(name, _)| name.role == Role::Memory);
        let is_needed = memory_nodes.filter(|(_, member)| member.state == MemberState::Up).count() < COPIES;
        let blame = self.assign_blame(&links, view);
        let has_detour = |link| blame::detours(&links, &blame).any(|other| other == link);
        let stalling = links.iter().filter(|&link| (link.is_cut || !is_needed) && !has_detour(link));
        // Its peer may be the one at fault, but until that is out of service their chains would stall.
        let stalls_a_chain = node.name.role == Role::Memory
            && stalling.filter_map(|link| link.other_end(node.name)).any(is_in);
        self.hearing.is_prompt(node) && !stalls_a_chain && !blame.contains_key(&node.name)
    }

    /// A sick memory node may be left with a last copy, which must then go to a node that it can reach. And one that
    /// stays in service though a compute node cannot reach it must not head chains.
    fn judge_routes(&self, node: NodeId, member: &Member, members: &Members) -> Option<MemberChange> {
        let applies = node.name.role == Role::Memory && member.state == MemberState::Suspected;
        let ends = self
            .bad_links
            .iter()
            .filter(|_| applies)
            .filter_map(|link| Some((link, link.other_end(node.name)?)));
        let is_cut = |(link, peer): &(&BadLink, NodeName)| peer.role == Role::Memory && link.is_cut;
        let cuts: Vec<_> = ends.filter(is_cut).collect();
        // Complaints outlast a pause. So only lasting ones count where they could leave writes with one copy.
        let is_missed =
            |(other, _): (NodeId, _)| other == node || cuts.iter().any(|&(_, peer)| peer == other.name);
        let usable = || members.usable(Role::Memory);
        let may_cost_a_copy = !cuts.is_empty() && (usable().count() < COPIES || usable().all(is_missed));
        let is_proven = |(link, peer): &(&BadLink, NodeName)| {
            !may_cost_a_copy || self.is_lasting(link) || member.cut_from.contains(peer)
        };
        let mut cut_from: BTreeSet<_> = cuts.into_iter().filter(is_proven).map(|(_, peer)| peer).collect();
        let detours = blame::detours(&self.bad_links, &self.blame).filter(|link| {
            link.accused == node.name && (self.is_lasting(link) || member.cut_from.contains(&link.reporter))
        });
        cut_from.extend(detours.map(|link| link.reporter));
        (cut_from != member.cut_from).then_some(MemberChange::CutFrom(node, cut_from))
    }

    fn is_lasting(&self, link: &BadLink) -> bool {
        link.age >= self.timing.late_after()
    }
}

/// What a node has got done that the replicas have yet to agree on.
fn progress(
    node: NodeId,
    status: &NodeStatus,
    members: &Members,
    is_in_service: bool,
) -> impl Iterator<Item = MemberChange> {
    let is_news = status.ready != members.is_ready(node.name) && (is_in_service || !status.ready);
    let ready = is_news.then_some(MemberChange::Ready(node, status.ready));
    let filled: Vec<_> =
        status.filled.iter().copied().filter(|&filled| members.view.placement.awaits(node, filled)).collect();
    let is_news = |room: &Room| {
        node.name.role == Role::Memory && members.view.placement.rooms.get(&node.name) != Some(room)
    };
    let room = status.room.filter(is_news).map(|room| MemberChange::Room(node, room));
    let has_drained = node.name.role == Role::Storage
        && members.view.members[&node.name].state == MemberState::Draining
        && status.fully_replicated
        && status.epoch >= members.storage_changed
        && !members.is_drained(node.name);
    let drained = has_drained.then_some(MemberChange::Drained(node, status.epoch));
    let domain = members
        .new_domain(node.name, status)
        .map(|domain| MemberChange::Domain { node, domain: domain.clone() });
    ready
        .into_iter()
        .chain(domain)
        .chain(room)
        .chain(drained)
        .chain((!filled.is_empty()).then_some(MemberChange::Filled(node, filled)))
}
