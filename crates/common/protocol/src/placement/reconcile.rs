//! How the map follows the rack's members. The manager's leader runs this, and logs the groups that it changes.

use std::collections::{BTreeMap, BTreeSet};

use super::{COPIES, Group, GroupId, PlacementMap, Pressure, RECOVERY_SINCE, RETURNS_SINCE, Room, mix};
use crate::domains::Domains;
use crate::ids::{Epoch, NodeId, NodeName, Role};
use crate::member::{Member, MemberState};
use crate::version::Version;

/// A full node gives away this many groups at a time, until it is full no more.
const SHED_AT_ONCE: u64 = 4;

impl PlacementMap {
    /// Takes failed nodes out of their groups, and starts the copies that repair, drain and balance need.
    /// A group's copies are in different failure domains, unless only one domain has room.
    ///
    /// `epoch` numbers the view that will carry the result. Returns whether anything changed.
    pub fn reconcile(
        &mut self,
        epoch: Epoch,
        members: &BTreeMap<NodeName, Member>,
        domains: &Domains,
        version: Version,
    ) -> bool {
        let before = self.groups.clone();
        let mut rack = Rack::new(members, self, domains);
        for group in &mut self.groups {
            group.returning = None;
            rack.remove_failed(group, epoch, version);
            rack.cancel_crowding_move(group);
            rack.count(group);
        }
        for (id, group) in (0..).map(GroupId).zip(&mut self.groups) {
            rack.relieve_incoming(id, group);
            rack.repair(id, group);
            rack.relieve_holder(id, group);
            rack.choose_head(group);
            if version >= RETURNS_SINCE {
                group.returning = rack.returning_holder(group, before[id.index()].returning);
            }
        }
        if self.fully_replicated() {
            for (id, group) in (0..).map(GroupId).zip(&mut self.groups) {
                rack.rebalance(id, group);
            }
        }
        let mut changed = false;
        for (group, old) in self.groups.iter_mut().zip(&before).filter(|(group, old)| **group != **old) {
            if group.holders != old.holders || !group.chain().eq(old.chain()) {
                group.changed = epoch;
            }
            self.epoch = epoch;
            changed = true;
        }
        changed
    }
}

/// The memory nodes that are not fenced.
struct Rack<'a> {
    shares: BTreeMap<NodeId, Share>,
    domains: &'a Domains,
    /// Nodes of several domains are late at once, and too few are left to replace them. No one failure explains that, so
    /// writes wait for those nodes, and are not confirmed with one copy.
    is_overloaded: bool,
}

struct Share {
    state: MemberState,
    room: Room,
    groups: u64,
    cut_from: BTreeSet<NodeName>,
    leaving: u64,
}

impl Share {
    fn is_late(&self) -> bool {
        self.state == MemberState::Suspected && self.room.pressure != Pressure::Failed
    }

    /// Groups per byte of space, scaled up, if the node had `more` groups.
    fn load(&self, more: u64) -> u128 {
        (u128::from(self.groups + more) << 64) / u128::from(self.room.space_bytes.max(1))
    }
}

impl<'a> Rack<'a> {
    fn new(members: &BTreeMap<NodeName, Member>, map: &PlacementMap, domains: &'a Domains) -> Self {
        let shares = members
            .iter()
            .filter(|(name, member)| name.role == Role::Memory && member.state != MemberState::Fenced)
            .map(|(&name, member)| {
                let room = map.room(name, member.capacity_bytes);
                let share = Share {
                    state: if map.has_failed_disk(name) { MemberState::Suspected } else { member.state },
                    room,
                    groups: 0,
                    leaving: 0,
                    cut_from: member.cut_from.clone(),
                };
                (NodeId { name, incarnation: member.incarnation }, share)
            });
        let mut rack = Self { shares: shares.collect(), domains, is_overloaded: false };
        let late = || rack.shares.iter().filter(|(_, share)| share.is_late());
        // A starved node's links seem to be cut too. But cuts can last for ever, so they are believed if they explain all.
        rack.is_overloaded = domains.count(late().map(|(node, _)| node.name)) > 1
            && late().any(|(_, share)| share.cut_from.iter().all(|peer| peer.role != Role::Memory))
            && rack.shares.keys().filter(|&&node| rack.serves(node)).count() < COPIES;
        rack
    }

    fn state(&self, node: NodeId) -> MemberState {
        self.shares.get(&node).map_or(MemberState::Fenced, |share| share.state)
    }

    fn serves(&self, node: NodeId) -> bool {
        matches!(self.state(node), MemberState::Up | MemberState::Draining)
    }

    /// Whether a node that is in a chain keeps its place there.
    fn may_stay(&self, node: NodeId) -> bool {
        self.serves(node) || (self.is_overloaded && self.shares.get(&node).is_some_and(Share::is_late))
    }

    /// Whether the group's holders can send it to this node.
    fn is_in_reach(&self, group: &Group, node: NodeId) -> bool {
        group.holders.iter().all(|holder| !self.shares[holder].cut_from.contains(&node.name))
    }

    /// Whether this node may fail together with a holder that stays.
    fn would_crowd(&self, group: &Group, leaving: Option<NodeId>, node: NodeId) -> bool {
        let mut staying = group.holders.iter().filter(|&&holder| Some(holder) != leaving);
        staying.any(|holder| self.domains.fail_together(holder.name, node.name))
    }

    /// A new node may be given groups for balance before it has told its domain.
    fn cancel_crowding_move(&self, group: &mut Group) {
        if let (Some(source), Some(target)) = (group.leaving, group.incoming)
            && self.state(source) == MemberState::Up
            && self.pressure(source) < Pressure::Full
            && !group.is_in_one_domain(self.domains)
            && self.would_crowd(group, Some(source), target)
        {
            (group.leaving, group.incoming) = (None, None);
        }
    }

    /// Writers speak only to a chain's head, so that should be a node which all of them reach.
    fn choose_head(&self, group: &mut Group) {
        group.choose_head();
        group
            .holders
            .sort_by_key(|node| self.shares[node].cut_from.iter().any(|peer| peer.role == Role::Compute));
    }

    fn pressure(&self, node: NodeId) -> Pressure {
        self.shares[&node].room.pressure
    }

    fn share(&mut self, node: NodeId) -> &mut Share {
        self.shares.get_mut(&node).expect("fenced nodes have left their groups")
    }

    fn count(&mut self, group: &Group) {
        for node in group.chain().filter(|&node| Some(node) != group.leaving) {
            self.share(node).groups += 1;
        }
        group.leaving.into_iter().for_each(|node| self.share(node).leaving += 1);
    }

    fn remove_failed(&self, group: &mut Group, epoch: Epoch, version: Version) {
        // A suspected node keeps its place if no other has the pages: the last copy is never given up.
        let has_survivor = group.holders.iter().any(|&node| self.serves(node));
        let had_holders = !group.holders.is_empty();
        let failed = |node: &mut NodeId| {
            self.state(*node) == MemberState::Fenced || (has_survivor && !self.may_stay(*node))
        };
        for node in group.holders.extract_if(.., failed) {
            group.failed.push(node.name);
            group.former.push(node);
        }
        group.failed.drain(..group.failed.len().saturating_sub(COPIES));
        group.former.retain(|&node| self.state(node) != MemberState::Fenced);
        for donor in group.donors.extract_if(.., |node| self.state(*node) == MemberState::Fenced) {
            if !group.lost_with.contains(&donor.name) {
                group.lost_with.push(donor.name);
            }
        }

        if group.holders.is_empty() && had_holders {
            self.choose_heir(group, epoch, version);
        }
        if group.incoming.is_some_and(|node| !self.may_stay(node) || !self.is_in_reach(group, node)) {
            self.drop_incoming(group);
        }
        if group.incoming.is_none() || group.holders.len() < COPIES {
            group.leaving = None;
        }
    }

    /// Unless the group has two holders, the node has the second copies of all that was written while it came in.
    fn drop_incoming(&self, group: &mut Group) {
        let node = group.incoming.take().filter(|&node| self.state(node) != MemberState::Fenced);
        let is_needed = |node: &NodeId| group.holders.len() < COPIES && !group.former.contains(node);
        group.former.extend(node.filter(is_needed));
    }

    /// Whoever has part of the group carries on, and collects the other parts. So only pages that no node has are missed.
    fn choose_heir(&self, group: &mut Group, epoch: Epoch, version: Version) {
        // A holder that was only suspected has not failed, and no message may say that it has.
        group.failed.retain(|&name| group.former.iter().all(|node| node.name != name));
        (group.lost, group.lost_with) = (epoch, group.failed.clone());
        self.drop_incoming(group);
        let fitness = |&node: &NodeId| (self.serves(node), self.pressure(node) < Pressure::Full);
        group.holders.extend(group.former.iter().copied().max_by_key(fitness));
        group.former.retain(|node| !group.holders.contains(node));
        if version >= RECOVERY_SINCE {
            group.donors.clone_from(&group.former);
        }
    }

    /// A copy that is being made on a full node would never end. If nobody else has room either, it waits there.
    fn relieve_incoming(&mut self, id: GroupId, group: &mut Group) {
        let Some(full) = group.incoming.filter(|&node| self.pressure(node) == Pressure::Full) else { return };
        let has_room_elsewhere =
            self.roomiest(id, group, None).is_some_and(|node| !self.lacks_room(group, node));
        if let Some(source) = group.leaving.take() {
            self.share(source).groups += 1;
            self.share(source).leaving -= 1;
        } else if !has_room_elsewhere {
            return;
        }
        self.share(full).groups -= 1;
        self.drop_incoming(group);
    }

    /// A nearly full node that has been the incoming one before would fill again, and the group would go round for ever.
    fn lacks_room(&self, group: &Group, node: NodeId) -> bool {
        let has_tried = group.former.contains(&node) && !group.failed.contains(&node.name);
        self.pressure(node) >= if has_tried { Pressure::High } else { Pressure::Full }
    }

    /// Writes wait for a full holder, so this does not wait for repair elsewhere, as balance does.
    fn relieve_holder(&mut self, id: GroupId, group: &mut Group) {
        let is_shedding = |node: &NodeId| {
            self.pressure(*node) == Pressure::Full && self.shares[node].leaving < SHED_AT_ONCE
        };
        if let Some(source) = group.holders.iter().copied().find(is_shedding)
            && self.may_move(group)
            && let Some(target) =
                self.roomiest(id, group, Some(source)).filter(|&node| self.can_relieve(source, node))
        {
            self.start_move(group, source, target);
        }
    }

    /// A node that is nearly full helps only one that has more than its share, as when that one's disk has shrunk.
    fn can_relieve(&self, full: NodeId, target: NodeId) -> bool {
        match self.pressure(target) {
            Pressure::Low | Pressure::Spilling => true,
            Pressure::High => self.shares[&full].load(0) > self.shares[&target].load(1),
            Pressure::Full | Pressure::Failed => false,
        }
    }

    fn may_move(&self, group: &Group) -> bool {
        group.incoming.is_none()
            && group.holders.len() == COPIES
            && group.holders.iter().all(|&node| self.serves(node))
    }

    fn start_move(&mut self, group: &mut Group, source: NodeId, target: NodeId) {
        self.share(source).groups -= 1;
        self.share(source).leaving += 1;
        self.share(target).groups += 1;
        (group.leaving, group.incoming) = (Some(source), Some(target));
    }

    fn repair(&mut self, id: GroupId, group: &mut Group) {
        while group.holders.len() < COPIES && group.incoming.is_none() {
            // A former holder that has come back has little to copy.
            let returned = group.former.iter().copied().find(|&node| self.is_back(node));
            let returned = returned.filter(|&node| self.is_in_reach(group, node));
            let choices = returned.into_iter().chain(self.roomiest(id, group, None));
            let crowds = |&node: &NodeId| (self.lacks_room(group, node), self.would_crowd(group, None, node));
            let Some(node) = choices.min_by_key(crowds).or_else(|| self.last_resort(group)) else { return };
            self.share(node).groups += 1;
            if group.holders.is_empty() {
                group.holders.push(node);
            } else {
                group.incoming = Some(node);
            }
        }
    }

    /// A node that would otherwise get no group, so that no write is confirmed with one copy while it could have two.
    fn last_resort(&self, group: &Group) -> Option<NodeId> {
        let is_fit = |&node: &NodeId| {
            self.may_stay(node) && !group.holders.contains(&node) && self.is_in_reach(group, node)
        };
        let choices = self.shares.keys().copied().filter(|_| !group.holders.is_empty()).filter(is_fit);
        choices
            .min_by_key(|node| (!self.serves(*node), !group.former.contains(node), self.shares[node].load(1)))
    }

    fn is_back(&self, node: NodeId) -> bool {
        self.state(node) == MemberState::Up && self.pressure(node) < Pressure::Full
    }

    /// One that was full lately does not begin to return. It would fill again, and restart the incoming node's copy each time.
    fn returning_holder(&self, group: &Group, until_now: Option<NodeId>) -> Option<NodeId> {
        let has_room = |node| until_now == Some(node) || self.pressure(node) < Pressure::High;
        let crowds = |node| self.would_crowd(group, None, node);
        // A donor must get no tables before it has given its own, which only the heir can know.
        let incoming_crowds = crowds(group.incoming.filter(|_| group.donors.is_empty())?);
        group.absent_holders().find(|&node| {
            self.is_back(node)
                && has_room(node)
                && self.is_in_reach(group, node)
                && crowds(node) <= incoming_crowds
        })
    }

    fn rebalance(&mut self, id: GroupId, group: &mut Group) {
        if !self.may_move(group) {
            return;
        }
        let burden = |node: &NodeId| (self.state(*node) == MemberState::Draining, self.shares[node].load(0));
        let is_crowded = group.is_in_one_domain(self.domains);
        let moves = group.holders.iter().filter_map(|&source| {
            let target = self.roomiest(id, group, Some(source))?;
            let is_wanted = match (is_crowded, self.would_crowd(group, Some(source), target)) {
                _ if self.state(source) == MemberState::Draining => self.pressure(target) < Pressure::Full,
                _ if self.pressure(target) >= Pressure::High => false,
                (true, false) => true,
                (false, true) => false,
                _ => self.shares[&source].load(0) > self.shares[&target].load(1),
            };
            is_wanted.then_some((source, target))
        });
        if let Some((source, target)) = moves.max_by_key(|(source, _)| burden(source)) {
            self.start_move(group, source, target);
        }
    }

    /// The best node to join the holders that stay. Ties are broken by a hash, so that each node shares its groups with many others.
    fn roomiest(&self, id: GroupId, group: &Group, leaving: Option<NodeId>) -> Option<NodeId> {
        self.shares
            .iter()
            .filter(|(node, share)| share.state == MemberState::Up && !group.holders.contains(node))
            .filter(|(node, _)| self.is_in_reach(group, **node))
            .min_by_key(|(node, share)| {
                (
                    self.lacks_room(group, **node),
                    self.would_crowd(group, leaving, **node),
                    share.room.pressure.max(Pressure::Spilling),
                    share.load(1),
                    mix((u64::from(id.0) << 16) | u64::from(node.name.index)),
                )
            })
            .map(|(&node, _)| node)
    }
}
