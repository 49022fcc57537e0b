//! Who is in the rack: incarnations, their states, and the numbered views that publish them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{Epoch, Incarnation, NodeId, NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::manager::{NodeStatus, Token};
use sk_protocol::placement::{Filled, Group, GroupId, Pressure, Room};
use sk_protocol::version::Version;
use sk_protocol::view::{Member, MemberState, RackView};

use super::leap;

/// Sums over all nodes must not overflow.
pub const CAPACITY_BYTES_MAX: u64 = 1 << 54;

/// See [`sk_protocol::manager::Request::Join`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Application {
    pub token: Token,
    pub name: NodeName,
    pub address: String,
    pub capacity_bytes: u64,
    pub cpus: u32,
    pub at_least: Incarnation,
    pub is_returning: bool,
    pub isolation_limit: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MemberChange {
    Suspect(NodeId),
    /// A suspected node was heard again.
    Restore(NodeId),
    /// `why` finishes a sentence that starts with the node's name.
    Fence {
        node: NodeId,
        why: String,
    },
    Ready(NodeId, bool),
    Filled(NodeId, Vec<Filled>),
    /// Sets [`Member::cut_from`].
    CutFrom(NodeId, BTreeSet<NodeName>),
    Room(NodeId, Room),
    Domain {
        node: NodeId,
        domain: String,
    },
    /// A storage node has given up its chunks and its seat, as of that view.
    Drained(NodeId, Epoch),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Members {
    pub view: Arc<RackView>,
    /// The last view in which a storage node came, went or began to drain.
    pub storage_changed: Epoch,
    /// The fenced compute nodes that the storage monitors have yet to confirm.
    pub unconfirmed_fences: BTreeMap<NodeName, Incarnation>,
    /// The fenced compute nodes that may not know it, and whose jobs may so still act on the world outside.
    pub lingering: BTreeMap<NodeName, Incarnation>,
    /// For how long that may be, as each node said when it joined.
    pub isolation_limits: BTreeMap<NodeName, Duration>,
    pub(crate) ready: BTreeSet<NodeName>,
    /// A fence does not end a drain, since its node may be switched off at any moment.
    pub(crate) draining: BTreeSet<NodeName>,
    /// The storage nodes among those that have finished.
    pub(crate) drained: BTreeSet<NodeName>,
    pub(crate) tokens: BTreeMap<NodeName, VecDeque<(Token, Incarnation)>>,
    /// A memory node has changed, and the leader has yet to say what follows for the map. It does so in the same entry.
    pub(crate) needs_placement: bool,
}

impl Members {
    pub fn of_role(&self, role: Role) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.view.members.range(NodeName::new(role, 0)..=NodeName::new(role, u16::MAX));
        let members = members.filter(|(name, _)| !self.view.forgotten.contains(name));
        members.map(|(&name, member)| (NodeId { name, incarnation: member.incarnation }, member))
    }

    /// The nodes that are caught up and heard, whether or not they drain.
    pub fn serving(&self, role: Role) -> impl Iterator<Item = (NodeId, &Member)> {
        self.of_role(role)
            .filter(|(node, member)| member.state != MemberState::Suspected && self.is_ready(node.name))
            .filter(|(node, _)| !self.view.placement.has_failed_disk(node.name))
    }

    /// The nodes that may be given new work.
    pub fn usable(&self, role: Role) -> impl Iterator<Item = (NodeId, &Member)> {
        self.serving(role).filter(|(_, member)| member.state == MemberState::Up)
    }

    /// The nodes that may be given new work, or are down and may come back to it.
    pub fn expected(&self, role: Role) -> impl Iterator<Item = (NodeId, &Member)> {
        self.of_role(role).filter(|(node, _)| !self.draining.contains(&node.name))
    }

    pub fn is_draining(&self, node: NodeName) -> bool {
        self.draining.contains(&node)
    }

    pub fn is_ready(&self, node: NodeName) -> bool {
        self.ready.contains(&node)
    }

    pub fn is_drained(&self, node: NodeName) -> bool {
        self.drained.contains(&node)
    }

    /// The failure domain that a node has told, if the view should have it and does not.
    pub fn new_domain<'a>(&self, node: NodeName, status: &'a NodeStatus) -> Option<&'a String> {
        let is_kept = matches!(node.role, Role::Memory | Role::Storage);
        status.domain.as_ref().filter(|domain| is_kept && !self.view.domains.has(node, domain))
    }

    pub(super) fn join(&mut self, now: Timestamp, application: Application) -> Result<NodeId, String> {
        let Application {
            token,
            name,
            address,
            capacity_bytes,
            cpus,
            at_least,
            is_returning,
            isolation_limit,
        } = application;
        if name.role == Role::Manager {
            return Err("the manager's replicas are fixed by the rack's file, and do not join".into());
        }
        let tokens = self.tokens.entry(name).or_default();
        if let Some(&(_, incarnation)) = tokens.iter().find(|(known, _)| *known == token) {
            return Ok(NodeId { name, incarnation });
        }
        if let Some(other) = self.view.members.get(&name)
            && is_returning
            && other.address != address
            && other.state != MemberState::Fenced
        {
            return Err(format!(
                "another {name} has taken its place, at {}; stop one of the two",
                other.address
            ));
        }
        // The storage monitors' fences outlast the loss of every replica's disk. Counting from the clock usually passes
        // them, and otherwise the node asks again.
        let previous = tokens.back().map(|&(_, incarnation)| incarnation);
        let next = Incarnation(previous.map_or(0, |previous| previous.0 + 1).max(now.0 / 1000));
        let incarnation = next.max(at_least).max(self.view.first_incarnation);
        tokens.push_back((token, incarnation));

        if let Some(incarnation) = previous {
            self.set_state(NodeId { name, incarnation }, MemberState::Fenced);
        }
        // A monitor's jobs do not outlive it, but one at another address may be the last one's replacement.
        if self.view.members.get(&name).is_none_or(|last| last.address == address) {
            self.lingering.remove(&name);
        }
        let last_limit = self.isolation_limits.get(&name).filter(|_| self.lingering.contains_key(&name));
        self.isolation_limits
            .insert(name, last_limit.map_or(isolation_limit, |&last| last.max(isolation_limit)));
        if !is_returning {
            self.draining.remove(&name);
        }
        let member = Member {
            incarnation,
            address,
            state: self.serving_state(name),
            capacity_bytes,
            cpus,
            cut_from: BTreeSet::new(),
        };
        let view = Arc::make_mut(&mut self.view);
        view.members.insert(name, member);
        view.retired.remove(&name);
        view.forgotten.remove(&name);
        // It comes back empty, and most likely as large as it was.
        view.placement.rooms.entry(name).and_modify(|room| room.pressure = Pressure::Low);
        self.publish([name.role].into());
        Ok(NodeId { name, incarnation })
    }

    pub(super) fn change(&mut self, changes: Vec<MemberChange>) {
        let mut changed = BTreeSet::new();
        let next_epoch = Epoch(self.view.epoch.0 + 1);
        for change in changes {
            let (node, is_news) = match change {
                MemberChange::Suspect(node) => (node, self.set_state(node, MemberState::Suspected)),
                MemberChange::Restore(node) => (node, self.set_state(node, self.serving_state(node.name))),
                MemberChange::Fence { node, .. } => (node, self.set_state(node, MemberState::Fenced)),
                MemberChange::Filled(node, filled) => {
                    (node, Arc::make_mut(&mut self.view).placement.record_filled(next_epoch, node, &filled))
                }
                MemberChange::CutFrom(node, _) if self.view.is_fenced(node) => (node, false),
                MemberChange::CutFrom(node, peers) => {
                    Arc::make_mut(&mut self.view)
                        .members
                        .entry(node.name)
                        .and_modify(|member| member.cut_from = peers);
                    (node, true)
                }
                MemberChange::Room(node, room) => (node, self.set_room(node, room)),
                MemberChange::Domain { node, .. } if self.view.is_fenced(node) => (node, false),
                MemberChange::Domain { node, domain } => {
                    Arc::make_mut(&mut self.view).domains.0.insert(node.name, domain);
                    (node, true)
                }
                MemberChange::Drained(node, as_of) => {
                    let holds = as_of >= self.storage_changed && self.draining.contains(&node.name);
                    self.drained.extend(holds.then_some(node.name));
                    (node, false)
                }
                MemberChange::Ready(node, _) if self.view.is_fenced(node) => (node, false),
                MemberChange::Ready(node, ready) => {
                    set_membership(&mut self.ready, node.name, ready);
                    (node, false)
                }
            };
            changed.extend(is_news.then_some(node.name.role));
        }
        self.publish(changed);
    }

    pub(super) fn raise_version(&mut self, version: Version) {
        if version > self.view.version {
            Arc::make_mut(&mut self.view).version = version;
            self.publish([Role::Manager].into());
        }
    }

    pub(super) fn fence_holds(&mut self, node: NodeId) {
        self.unconfirmed_fences.retain(|&name, &mut fenced| name != node.name || fenced > node.incarnation);
    }

    pub(super) fn jobs_gone(&mut self, node: NodeId) {
        self.lingering.retain(|&name, &mut fenced| name != node.name || fenced > node.incarnation);
    }

    /// Fences every node, also as the incarnations that the lost part of the log may have made.
    pub(super) fn begin_era(&mut self, began: Timestamp, now: Timestamp) {
        let members = self.view.members.iter();
        let nodes: Vec<_> =
            members.map(|(&name, member)| NodeId { name, incarnation: member.incarnation }).collect();
        let known = nodes.iter().map(|node| node.incarnation).chain([self.view.first_incarnation]);
        let last = Incarnation(leap(known.fold(now.0 / 1000, |most, known| most.max(known.0)), began));
        for node in nodes {
            self.set_state(node, MemberState::Fenced);
            if node.name.role == Role::Compute {
                self.unconfirmed_fences.insert(node.name, last);
                self.lingering.insert(node.name, last);
            }
        }
        // The lost part may have ended a drain. But if it has not, the node may be switched off at any moment.
        if self.view.version < Version(14) {
            self.draining.clear();
        }
        let view = Arc::make_mut(&mut self.view);
        view.retired.clear();
        (view.epoch.0, view.first_incarnation.0) = (leap(view.epoch.0, began), last.0 + 1);
        self.publish(Role::ALL.into());
    }

    pub(super) fn drain(&mut self, name: NodeName, draining: bool) -> Result<(), String> {
        let member = self.view.members.get(&name).filter(|member| member.state != MemberState::Fenced);
        let Some(&Member { incarnation, state, .. }) = member else {
            return Err(match name.role {
                Role::Manager => format!("{name} needs no drain; stop it while the other replicas are up"),
                _ => format!("{name} is not running; `splitkernel nodes` lists the nodes"),
            });
        };
        set_membership(&mut self.draining, name, draining);
        self.drained.retain(|node| self.draining.contains(node));
        if state != MemberState::Suspected
            && self.set_state(NodeId { name, incarnation }, self.serving_state(name))
        {
            self.publish([name.role].into());
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, name: NodeName) -> Result<(), String> {
        match self.view.members.get(&name).map(|member| member.state) {
            Some(MemberState::Fenced) => {}
            Some(_) => {
                return Err(format!(
                    "{name} is running, or has only just gone silent; drain it, stop it, and wait for the grace time"
                ));
            }
            None if name.role == Role::Manager => {
                return Err(
                    "the manager's replicas are fixed by the rack's file, and cannot be forgotten".into()
                );
            }
            None => return Err(format!("{name} has never joined; if the rack's file has it, take it out")),
        }
        Arc::make_mut(&mut self.view).forgotten.insert(name);
        self.publish([Role::Manager].into());
        Ok(())
    }

    pub(super) fn revoke(&mut self, uid: u32, issued_until: Timestamp) {
        let until = Arc::make_mut(&mut self.view).revoked.entry(uid).or_default();
        *until = issued_until.max(*until);
        self.publish([Role::Manager].into());
    }

    /// Completes the view that the commands before it have made. Nobody has seen that view, since they share its entry.
    pub(super) fn place(&mut self, epoch: Epoch, groups: Vec<(GroupId, Group)>) -> Result<(), String> {
        let is_valid = |(id, group): &(GroupId, Group)| {
            id.0 < self.view.placement.group_count() && !group.keepers().any(|node| self.view.is_fenced(node))
        };
        if !self.needs_placement || epoch != self.view.epoch || !groups.iter().all(is_valid) {
            return Err("the placement was made for another view".into());
        }
        self.needs_placement = false;
        for (id, group) in groups {
            let placement = &mut Arc::make_mut(&mut self.view).placement;
            (placement.groups[id.index()], placement.epoch) = (group, epoch);
        }
        Ok(())
    }

    /// The latest token stays, since the next incarnation is counted from it.
    pub(super) fn forget_oldest_token(&mut self, name: NodeName) {
        self.tokens.get_mut(&name).filter(|tokens| tokens.len() > 1).and_then(VecDeque::pop_front);
    }

    /// A memory node's.
    pub fn room(&self, node: NodeId, member: &Member) -> Room {
        let room = self.view.placement.room(node.name, member.capacity_bytes);
        Room { space_bytes: room.space_bytes.min(CAPACITY_BYTES_MAX), ..room }
    }

    /// Returns whether that is news.
    fn set_room(&mut self, node: NodeId, room: Room) -> bool {
        let is_member = node.name.role == Role::Memory && !self.view.is_fenced(node);
        is_member && Arc::make_mut(&mut self.view).placement.rooms.insert(node.name, room) != Some(room)
    }

    fn serving_state(&self, name: NodeName) -> MemberState {
        if self.draining.contains(&name) { MemberState::Draining } else { MemberState::Up }
    }

    /// Returns whether that is news. Nothing brings a fenced incarnation back.
    fn set_state(&mut self, node: NodeId, state: MemberState) -> bool {
        let changes = |member: &Member| {
            member.incarnation == node.incarnation
                && member.state != MemberState::Fenced
                && member.state != state
        };
        if !self.view.members.get(&node.name).is_some_and(changes) {
            return false;
        }
        Arc::make_mut(&mut self.view).members.entry(node.name).and_modify(|member| member.state = state);
        if state == MemberState::Fenced {
            self.ready.remove(&node.name);
            Arc::make_mut(&mut self.view).retired.extend(self.drained.take(&node.name));
            if node.name.role == Role::Compute {
                self.unconfirmed_fences.insert(node.name, node.incarnation);
                self.lingering.insert(node.name, node.incarnation);
            }
        }
        true
    }

    fn publish(&mut self, changed: BTreeSet<Role>) {
        if changed.is_empty() {
            return;
        }
        let view = Arc::make_mut(&mut self.view);
        view.epoch.0 += 1;
        self.needs_placement |= changed.contains(&Role::Memory);
        if changed.contains(&Role::Storage) {
            self.storage_changed = view.epoch;
        }
    }
}

fn set_membership(set: &mut BTreeSet<NodeName>, name: NodeName, is_in: bool) {
    if is_in {
        set.insert(name);
    } else {
        set.remove(&name);
    }
}
