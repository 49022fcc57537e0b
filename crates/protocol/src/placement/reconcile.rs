//! How the map follows the rack's members. This runs inside the manager's log, so it is deterministic.

use std::collections::{BTreeMap, BTreeSet};

use super::{COPIES, Group, GroupId, PlacementMap, mix};
use crate::ids::{Epoch, NodeId, NodeName, Role};
use crate::view::{Member, MemberState};

impl PlacementMap {
    /// Takes failed nodes out of their groups, and starts the copies that repair, drain and balance need.
    ///
    /// `epoch` numbers the view that will carry the result. Returns whether anything changed.
    pub fn reconcile(&mut self, epoch: Epoch, members: &BTreeMap<NodeName, Member>) -> bool {
        let before = self.groups.clone();
        let mut rack = Rack::new(members);
        for group in &mut self.groups {
            rack.remove_failed(group, epoch);
            rack.count(group);
        }
        for (id, group) in (0..).map(GroupId).zip(&mut self.groups) {
            rack.repair(id, group);
        }
        if self.fully_replicated() {
            for (id, group) in (0..).map(GroupId).zip(&mut self.groups) {
                rack.rebalance(id, group);
            }
        }
        let mut changed = false;
        for (group, old) in self.groups.iter_mut().zip(&before).filter(|(group, old)| **group != **old) {
            if group.holders != old.holders || group.incoming != old.incoming {
                group.changed = epoch;
            }
            self.epoch = epoch;
            changed = true;
        }
        changed
    }
}

/// The memory nodes that are not fenced.
struct Rack(BTreeMap<NodeId, Share>);

struct Share {
    state: MemberState,
    capacity_bytes: u64,
    groups: u64,
    cut_from: BTreeSet<NodeName>,
}

impl Share {
    /// Groups per byte of capacity, scaled up, if the node had `more` groups.
    fn load(&self, more: u64) -> u128 {
        (u128::from(self.groups + more) << 64) / u128::from(self.capacity_bytes.max(1))
    }
}

impl Rack {
    fn new(members: &BTreeMap<NodeName, Member>) -> Self {
        let shares = members
            .iter()
            .filter(|(name, member)| name.role == Role::Memory && member.state != MemberState::Fenced)
            .map(|(&name, member)| {
                let share = Share {
                    state: member.state,
                    capacity_bytes: member.capacity_bytes,
                    groups: 0,
                    cut_from: member.cut_from.clone(),
                };
                (NodeId { name, incarnation: member.incarnation }, share)
            });
        Self(shares.collect())
    }

    fn state(&self, node: NodeId) -> MemberState {
        self.0.get(&node).map_or(MemberState::Fenced, |share| share.state)
    }

    fn serves(&self, node: NodeId) -> bool {
        matches!(self.state(node), MemberState::Up | MemberState::Draining)
    }

    /// Whether the group's holders can send it to this node.
    fn is_in_reach(&self, group: &Group, node: NodeId) -> bool {
        group.holders.iter().all(|holder| !self.0[holder].cut_from.contains(&node.name))
    }

    fn share(&mut self, node: NodeId) -> &mut Share {
        self.0.get_mut(&node).expect("fenced nodes have left their groups")
    }

    fn count(&mut self, group: &Group) {
        for node in group.chain().filter(|&node| Some(node) != group.leaving) {
            self.share(node).groups += 1;
        }
    }

    fn remove_failed(&self, group: &mut Group, epoch: Epoch) {
        // A suspected node keeps its place if no other has the pages: the last copy is never given up.
        let has_survivor = group.holders.iter().any(|&node| self.serves(node));
        let had_holders = !group.holders.is_empty();
        let failed = |node: &mut NodeId| {
            self.state(*node) == MemberState::Fenced || (has_survivor && !self.serves(*node))
        };
        for node in group.holders.extract_if(.., failed) {
            group.failed.push(node.name);
            group.former.push(node);
        }
        group.failed.drain(..group.failed.len().saturating_sub(COPIES));
        group.former.retain(|&node| self.state(node) != MemberState::Fenced);

        if group.holders.is_empty() && had_holders {
            // Whoever has part of the group carries on, so that only the pages really gone are missed.
            (group.lost, group.lost_with) = (epoch, std::mem::take(&mut group.failed));
            let heir = group.incoming.take().filter(|&node| self.state(node) != MemberState::Fenced);
            group.holders.extend(heir.or(group.former.last().copied()));
            group.former.retain(|node| !group.holders.contains(node));
        }
        group.incoming = group.incoming.filter(|&node| self.serves(node) && self.is_in_reach(group, node));
        if group.incoming.is_none() || group.holders.len() < COPIES {
            group.leaving = None;
        }
    }

    fn repair(&mut self, id: GroupId, group: &mut Group) {
        while group.holders.len() < COPIES && group.incoming.is_none() {
            // A former holder that has come back has little to copy.
            let returned = group.former.iter().copied().find(|&node| self.state(node) == MemberState::Up);
            let returned = returned.filter(|&node| self.is_in_reach(group, node));
            let Some(node) = returned.or_else(|| self.least_loaded(id, group)) else { return };
            self.share(node).groups += 1;
            if group.holders.is_empty() {
                group.holders.push(node);
            } else {
                group.incoming = Some(node);
            }
        }
    }

    fn rebalance(&mut self, id: GroupId, group: &mut Group) {
        if group.incoming.is_some() || !group.holders.iter().all(|&node| self.serves(node)) {
            return;
        }
        let Some(target) = self.least_loaded(id, group) else { return };
        let burden = |node: &NodeId| (self.state(*node) == MemberState::Draining, self.0[node].load(0));
        let Some(source) = group.holders.iter().copied().max_by_key(burden) else { return };
        if burden(&source) > (false, self.0[&target].load(1)) {
            self.share(source).groups -= 1;
            self.share(target).groups += 1;
            (group.leaving, group.incoming) = (Some(source), Some(target));
        }
    }

    /// Ties are broken by a hash, so that each node shares its groups with many others.
    fn least_loaded(&self, id: GroupId, group: &Group) -> Option<NodeId> {
        self.0
            .iter()
            .filter(|(node, share)| share.state == MemberState::Up && !group.holders.contains(node))
            .filter(|(node, _)| self.is_in_reach(group, **node))
            .min_by_key(|(node, share)| {
                (share.load(1), mix((u64::from(id.0) << 16) | u64::from(node.name.index)))
            })
            .map(|(&node, _)| node)
    }
}
