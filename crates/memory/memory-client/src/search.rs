//! Which node to ask for a page next, and when to give it up. There is no socket or clock in this file.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::ids::{Epoch, NodeId, Role};
use sk_protocol::page::PageNumber;
use sk_protocol::placement::Group;
use sk_protocol::view::RackView;

use crate::MemoryLost;

/// How often a holder that is in service may be late before a read turns to a node that is not. That may be sick, and
/// an answer that trickles in never times out.
const STRIKES_BEFORE_A_SUSPECT: usize = 8;

/// What one read has learned about the nodes that might have its pages.
#[derive(Default)]
pub struct Search {
    map_epoch: Epoch,
    /// Those that answered with something else, and for which of the read's pages.
    denials: BTreeSet<(usize, NodeId)>,
    /// A node may give up a page, and reuse its frame, while the answer is on its way. So it is asked twice.
    is_last_pass: bool,
    /// Those that did not answer, and how often.
    silences: BTreeMap<NodeId, usize>,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    Ask(NodeId),
    GiveUp(MemoryLost),
}

impl Search {
    /// `page` is the page's place in the read, and `cost` ranks nodes by what the caller knows of them.
    pub fn next<Cost: Ord>(
        &mut self,
        view: &RackView,
        group: &Group,
        page: usize,
        number: PageNumber,
        cost: impl Fn(NodeId) -> Cost,
    ) -> Next {
        let map = &view.placement;
        if map.epoch > self.map_epoch {
            self.map_epoch = map.epoch;
            self.denials.clear();
            self.is_last_pass = false;
        }
        let holders = group.holders.len();
        let first_copy = group.first_copy(number.region()).filter(|_| map.spills(group));
        let is_suspected = |node: NodeId| view.is_suspected(node.name);
        // Such a holder stays in service, though it may be this very node that cannot reach it.
        let is_partly_cut_off = |node: NodeId| {
            let member = view.members.get(&node.name);
            member.is_some_and(|member| member.cut_from.iter().any(|peer| peer.role == Role::Compute))
        };
        let has_sound_holder =
            || group.holders.iter().any(|&node| !is_suspected(node) && !is_partly_cut_off(node));
        let rank = |&(position, node): &(usize, NodeId)| {
            // The others have only some pages, so a holder gets a second chance before they get a first.
            let is_partial = position >= holders;
            let is_shunned = is_partial && is_suspected(node) && has_sound_holder();
            let handicap = if is_shunned { STRIKES_BEFORE_A_SUSPECT } else { usize::from(is_partial) };
            let strikes = self.strikes(node) + handicap;
            // Both regions and pages alternate between holders, which spreads even one hot region over both.
            let turn = position as u64 + number.region() + number.slot() as u64;
            // However slow the first copy's node has lately been, the other's disk is likely to be slower.
            let may_be_on_disk = first_copy.is_some_and(|first| first != node);
            (strikes, is_partial, may_be_on_disk, cost(node), turn % holders.max(1) as u64)
        };
        let candidates =
            group.keepers().enumerate().filter(|&(_, node)| !self.denials.contains(&(page, node)));
        match candidates.min_by_key(rank) {
            Some((_, node)) => Next::Ask(node),
            None if self.is_last_pass => Next::GiveUp(Self::loss(group)),
            None => {
                self.denials.clear();
                self.is_last_pass = true;
                self.next(view, group, page, number, cost)
            }
        }
    }

    /// The node sent something other than the page. It may have a newer map, and so have passed the page on.
    pub fn denied(&mut self, page: usize, node: NodeId, its_map: Epoch) {
        if its_map > self.map_epoch {
            self.silent(node);
        } else {
            self.denials.insert((page, node));
        }
    }

    pub fn silent(&mut self, node: NodeId) {
        *self.silences.entry(node).or_default() += 1;
    }

    /// Whether all of the read's pages in one region are still alike.
    pub fn is_fresh(&self) -> bool {
        self.denials.is_empty()
    }

    /// How often the node has let this read down.
    pub fn strikes(&self, node: NodeId) -> usize {
        self.silences.get(&node).copied().unwrap_or(0)
    }

    fn loss(group: &Group) -> MemoryLost {
        if group.lost_with.is_empty() {
            MemoryLost::Corrupt(group.holders.iter().map(|node| node.name).collect())
        } else {
            MemoryLost::Failed(group.lost_with.clone())
        }
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::{Incarnation, NodeName};
    use sk_protocol::view::{Member, MemberState};

    use super::*;

    #[test]
    fn a_suspected_node_is_asked_soon_if_a_compute_node_cannot_reach_the_holder() {
        let incarnation = Incarnation(1);
        let [holder, former] =
            [0, 1].map(|index| NodeId { name: NodeName::new(Role::Memory, index), incarnation });
        let group = Group { holders: vec![holder], former: vec![former], ..Group::default() };
        let (mut view, mut search) = (RackView::default(), Search::default());
        for (node, state) in [(holder, MemberState::Up), (former, MemberState::Suspected)] {
            let (address, cut_from) = (String::new(), [NodeName::new(Role::Compute, 0)].into());
            view.members.insert(
                node.name,
                Member { incarnation, address, state, capacity_bytes: 0, cpus: 0, cut_from },
            );
        }
        (0..2).for_each(|_| search.silent(holder));
        assert_eq!(search.next(&view, &group, 0, PageNumber(0), |_| false), Next::Ask(former));
    }

    #[test]
    fn a_suspected_node_is_asked_only_if_the_holder_lacks_the_page_is_suspected_too_or_stays_silent() {
        let incarnation = Incarnation(1);
        let [holder, former] =
            [0, 1].map(|index| NodeId { name: NodeName::new(Role::Memory, index), incarnation });
        let group = Group { holders: vec![holder], former: vec![former], ..Group::default() };
        let asked = |suspects: &[NodeId], silences: usize, is_denied: bool| {
            let (mut view, mut search) = (RackView::default(), Search::default());
            for node in suspects {
                let (state, address, cut_from) = (MemberState::Suspected, String::new(), BTreeSet::new());
                let member = Member { incarnation, address, state, capacity_bytes: 0, cpus: 0, cut_from };
                view.members.insert(node.name, member);
            }
            (0..silences).for_each(|_| search.silent(holder));
            if is_denied {
                search.denied(0, holder, Epoch(0));
            }
            search.next(&view, &group, 0, PageNumber(0), |_| false)
        };
        assert_eq!(asked(&[former], 4, false), Next::Ask(holder));
        assert_eq!(asked(&[former], 0, true), Next::Ask(former));
        assert_eq!(asked(&[former, holder], 2, false), Next::Ask(former));
        assert_eq!(asked(&[former], STRIKES_BEFORE_A_SUSPECT + 1, false), Next::Ask(former));
    }
}
