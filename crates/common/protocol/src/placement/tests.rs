use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::ids::{Incarnation, Role};
use crate::view::{Member, MemberState};

#[derive(Default)]
struct Rack {
    epoch: u64,
    members: BTreeMap<NodeName, Member>,
    map: PlacementMap,
    domains: Domains,
    is_being_upgraded: bool,
}

fn node(index: u16) -> NodeId {
    NodeId { name: NodeName::new(Role::Memory, index), incarnation: Incarnation(1) }
}

impl Rack {
    fn of(nodes: u16) -> Self {
        let mut rack = Self::default();
        (0..nodes).for_each(|index| rack.set(index, MemberState::Up));
        rack.settle();
        rack
    }

    fn set(&mut self, index: u16, state: MemberState) {
        let member = Member {
            incarnation: Incarnation(1),
            address: String::new(),
            state,
            capacity_bytes: 1,
            cpus: 0,
            cut_from: [].into(),
        };
        self.members.insert(node(index).name, member);
        self.epoch += 1;
        self.reconcile();
    }

    /// Deals the nodes out to this many failure domains, after they have been given their groups.
    fn in_domains(nodes: u16, domains: u16) -> Self {
        let mut rack = Self::of(nodes);
        rack.domains.0.extend((0..nodes).map(|index| (node(index).name, (index % domains).to_string())));
        rack.set(0, MemberState::Up);
        rack.settle();
        rack
    }

    fn reconcile(&mut self) {
        let version = if self.is_being_upgraded { Version(15) } else { RETURNS_SINCE };
        self.map.reconcile(Epoch(self.epoch), &self.members, &self.domains, version);
    }

    /// Every node that `choose` gives for a group reports that it has all of that.
    fn fill(&mut self, choose: impl Fn(&Group) -> Option<NodeId>) {
        self.epoch += 1;
        for (id, group) in self.map.clone().iter() {
            if let Some(node) = choose(group) {
                let filled = Filled { group: id, changed: group.changed };
                self.map.record_filled(Epoch(self.epoch), node, &[filled]);
            }
        }
        self.reconcile();
    }

    fn holders(&self) -> Vec<Vec<NodeId>> {
        self.map.groups.iter().map(|group| group.holders.clone()).collect()
    }

    fn crowded(&self) -> usize {
        self.map.in_one_domain(&self.domains).count()
    }

    fn press(&mut self, index: u16, pressure: Pressure) {
        self.map.rooms.insert(node(index).name, Room { space_bytes: 1, pressure });
        self.epoch += 1;
        self.reconcile();
    }

    fn incoming(&self, index: u16) -> usize {
        self.map.groups.iter().filter(|group| group.incoming == Some(node(index))).count()
    }

    fn settle(&mut self) {
        while !self.map.is_settled() {
            self.fill(|group| group.incoming);
        }
    }

    fn share(&self, index: u16) -> usize {
        self.map.groups.iter().filter(|group| group.holders.contains(&node(index))).count()
    }
}

#[test]
fn nodes_that_join_one_by_one_end_with_even_shares() {
    let rack = Rack::of(48);
    assert!(rack.map.fully_replicated());
    assert!((0..48).all(|index| (20..=23).contains(&rack.share(index))));
}

#[test]
fn the_first_nodes_to_join_head_no_more_chains_than_the_last() {
    let rack = Rack::of(3);
    let heads = |index| rack.map.groups.iter().filter(|group| group.head() == Some(node(index))).count();
    assert!((0..3).map(heads).all(|chains| (165..=176).contains(&chains)));
}

#[test]
fn a_lost_node_is_rebuilt_between_many_pairs() {
    let mut rack = Rack::of(48);
    let lost = rack.share(7);
    rack.set(7, MemberState::Fenced);
    assert!(rack.map.protects_writes() && !rack.map.fully_replicated());
    let repairs = || rack.map.groups.iter().filter(|group| group.incoming.is_some());
    assert_eq!(repairs().count(), lost);
    assert!(repairs().map(Group::head).collect::<BTreeSet<_>>().len() >= lost / 2);
    assert!(repairs().map(|group| group.incoming).collect::<BTreeSet<_>>().len() >= lost / 2);
}

#[test]
fn the_last_copy_is_kept_while_its_node_may_live() {
    let mut rack = Rack::of(2);
    rack.set(0, MemberState::Suspected);
    rack.set(1, MemberState::Suspected);
    assert!(rack.map.groups.iter().all(|group| group.holders == [node(1)] && group.former == [node(0)]));
}

#[test]
fn a_group_that_lost_both_copies_names_them_and_serves_again() {
    let mut rack = Rack::of(2);
    rack.set(0, MemberState::Fenced);
    rack.set(1, MemberState::Fenced);
    rack.set(2, MemberState::Up);
    rack.set(3, MemberState::Up);
    rack.settle();
    assert!(rack.map.fully_replicated());
    assert!(rack.map.groups.iter().all(|group| group.lost_with == [node(0).name, node(1).name]));
}

#[test]
fn a_draining_node_is_emptied_without_losing_a_copy() {
    let mut rack = Rack::of(3);
    rack.set(1, MemberState::Draining);
    assert!(rack.map.fully_replicated() && rack.map.uses(node(1).name));
    rack.settle();
    assert!(rack.map.fully_replicated() && !rack.map.uses(node(1).name));
}

#[test]
fn a_report_about_an_earlier_chain_is_ignored() {
    let mut rack = Rack::of(3);
    rack.set(0, MemberState::Fenced);
    let (id, group) = rack.map.iter().find(|(_, group)| group.incoming.is_some()).unwrap();
    let (incoming, stale) = (group.incoming.unwrap(), Filled { group: id, changed: Epoch(1) });
    assert!(!rack.map.record_filled(Epoch(1000), incoming, &[stale]));
}

#[test]
fn a_full_incoming_node_is_replaced_once_another_has_room() {
    let mut rack = Rack::of(3);
    rack.set(0, MemberState::Fenced);
    let waiting = rack.incoming(1);
    rack.press(1, Pressure::Full);
    assert!(rack.map.protects_writes() && rack.incoming(1) == waiting);
    rack.set(3, MemberState::Up);
    assert!(rack.map.protects_writes() && rack.incoming(1) == 0 && rack.incoming(3) >= waiting);
}

#[test]
fn a_full_holder_gives_groups_away_and_does_not_get_them_straight_back() {
    let mut rack = Rack::of(4);
    rack.press(0, Pressure::Full);
    assert!(
        rack.map.fully_replicated() && rack.map.groups.iter().any(|group| group.leaving == Some(node(0)))
    );
    rack.press(0, Pressure::High);
    rack.settle();
    assert!(rack.share(0) < 256);
    rack.press(0, Pressure::Low);
    rack.settle();
    assert_eq!(rack.share(0), 256);
}

#[test]
fn a_holder_keeps_its_half_of_the_first_copies_when_its_partner_is_replaced() {
    let mut rack = Rack::of(6);
    let before = rack.map.clone();
    rack.set(2, MemberState::Fenced);
    let during = rack.map.clone();
    rack.settle();
    for ((id, group), region) in rack.map.iter().flat_map(|group| [(group, 0), (group, 1)]) {
        let (old, new) = (before.group(id).first_copy(region).unwrap(), group.first_copy(region).unwrap());
        assert!(new == old || old == node(2) && during.group(id).keeps_first_copy(new, region));
        assert_ne!(group.first_copy(region + 1), Some(new));
    }
}

#[test]
fn a_node_whose_disk_has_failed_holds_nothing_but_last_copies_and_comes_back_with_its_disk() {
    let mut rack = Rack::of(3);
    rack.press(0, Pressure::Failed);
    assert!(rack.share(0) == 0 && rack.map.uses(node(0).name) && !rack.map.fully_replicated());
    rack.press(1, Pressure::Failed);
    assert!(rack.share(1) > 0 && rack.map.groups.iter().all(|group| group.lost_with.is_empty()));
    [0, 1].into_iter().for_each(|index| rack.press(index, Pressure::Low));
    rack.settle();
    assert!(rack.map.fully_replicated() && rack.share(0) > 300);
}

#[test]
fn a_full_node_that_has_shrunk_is_relieved_by_nodes_that_are_nearly_full() {
    let mut rack = Rack::of(3);
    for index in [1, 2] {
        rack.map.rooms.insert(node(index).name, Room { space_bytes: 4, pressure: Pressure::High });
    }
    rack.press(0, Pressure::Full);
    rack.settle();
    assert!(rack.share(0) < 120);
}

#[test]
fn copies_move_apart_and_shares_stay_even_when_nodes_are_given_domains() {
    for domains in [2, 3, 4, 16] {
        let rack = Rack::in_domains(48, domains);
        assert!(rack.map.fully_replicated() && rack.crowded() == 0);
        assert!((0..48).all(|index| (20..=23).contains(&rack.share(index))), "{domains} domains");
    }
}

#[test]
fn a_lost_domain_loses_no_group_and_the_others_rebuild_apart() {
    let mut rack = Rack::in_domains(12, 3);
    (0..12).step_by(3).for_each(|index| rack.set(index, MemberState::Fenced));
    rack.settle();
    assert!(rack.map.fully_replicated() && rack.crowded() == 0);
    assert!(rack.map.groups.iter().all(|group| group.lost_with.is_empty()));
}

#[test]
fn the_last_domain_keeps_two_copies_until_another_has_room() {
    let mut rack = Rack::in_domains(4, 2);
    [0, 2].into_iter().for_each(|index| rack.set(index, MemberState::Draining));
    rack.settle();
    assert_eq!(rack.crowded(), rack.map.groups.len());
    rack.set(0, MemberState::Up);
    rack.settle();
    assert_eq!(rack.crowded(), 0);
}

#[test]
fn a_node_that_tells_its_domain_late_is_given_no_group_of_its_neighbours() {
    let mut rack = Rack::in_domains(4, 2);
    rack.set(4, MemberState::Up);
    rack.domains.0.insert(node(4).name, "0".into());
    assert!(!rack.map.groups.iter().all(|group| group.will_be_apart(&rack.domains)));
    rack.set(4, MemberState::Up);
    assert!(rack.map.groups.iter().all(|group| group.will_be_apart(&rack.domains)));
}

#[test]
fn nodes_that_are_late_one_after_another_leave_no_chain_with_one_node() {
    for is_repaired_between in [false, true] {
        let mut rack = Rack::of(4);
        for late in 1..4 {
            rack.set(late, MemberState::Suspected);
            if is_repaired_between && late < 3 {
                rack.settle();
            }
        }
        assert!(rack.map.protects_writes());
        rack.set(0, MemberState::Fenced);
        assert!(rack.map.groups.iter().all(|group| !group.holders.is_empty()));
    }
}

#[test]
fn a_late_incoming_node_keeps_the_second_copies_that_it_has() {
    let mut rack = Rack::of(4);
    rack.set(1, MemberState::Fenced);
    let group = rack.map.groups.iter().position(|group| group.incoming == Some(node(2))).unwrap();
    rack.set(2, MemberState::Suspected);
    assert_eq!(rack.map.groups[group].former, [node(2)]);
}

#[test]
fn a_full_incoming_node_keeps_the_second_copies_that_it_has() {
    let mut rack = Rack::of(4);
    rack.set(1, MemberState::Fenced);
    let group = rack.map.groups.iter().position(|group| group.incoming == Some(node(2))).unwrap();
    rack.press(2, Pressure::Full);
    assert_eq!(rack.map.groups[group].former, [node(2)]);
}

#[test]
fn a_suspected_holder_is_not_said_to_have_failed_and_gives_the_heir_what_it_has() {
    let mut rack = Rack::of(3);
    let has_both = |group: &Group| [0, 1].iter().all(|&index| group.holders.contains(&node(index)));
    let group = rack.map.groups.iter().position(has_both).unwrap();
    rack.set(0, MemberState::Suspected);
    rack.set(1, MemberState::Fenced);
    assert_eq!(rack.map.groups[group].lost_with, [node(1).name]);
    assert_eq!(rack.map.groups[group].donors, [node(0)]);
    rack.set(0, MemberState::Fenced);
    assert_eq!(rack.map.groups[group].lost_with, [node(1).name, node(0).name]);
}

#[test]
fn a_drained_node_takes_second_copies_if_no_other_can() {
    let mut rack = Rack::of(3);
    rack.set(0, MemberState::Draining);
    rack.settle();
    rack.set(1, MemberState::Suspected);
    assert!(rack.map.protects_writes());
    rack.set(1, MemberState::Up);
    rack.settle();
    assert!(rack.map.fully_replicated() && !rack.map.uses(node(0).name));
}

#[test]
fn a_late_node_keeps_its_copies_though_its_links_seem_to_be_cut() {
    for peer in ["compute-0", "memory-0"] {
        let mut rack = Rack::of(4);
        for late in 1..3 {
            rack.set(late, MemberState::Suspected);
            rack.settle();
        }
        rack.members.get_mut(&node(3).name).unwrap().cut_from.insert(peer.parse().unwrap());
        rack.set(3, MemberState::Suspected);
        assert!(rack.map.protects_writes(), "{peer}");
    }
}

#[test]
fn a_holder_that_returns_gets_its_own_groups_back_and_no_other_is_moved() {
    for is_newcomer_first in [false, true] {
        let mut rack = Rack::of(6);
        let before = rack.holders();
        rack.set(0, MemberState::Suspected);
        let newcomers: Vec<_> = rack.map.groups.iter().map(|group| group.incoming).collect();
        rack.set(0, MemberState::Up);
        assert!(rack.map.groups.iter().map(|group| group.incoming).eq(newcomers));
        if is_newcomer_first {
            rack.fill(|group| group.incoming);
            assert!(rack.map.fully_replicated());
        }
        rack.fill(|group| group.is_joining(node(0)).then_some(node(0)));
        assert!(rack.map.is_settled() && rack.holders() == before);
    }
}

#[test]
fn a_returning_holder_that_fails_again_costs_the_newcomer_nothing() {
    let mut rack = Rack::of(6);
    rack.set(0, MemberState::Suspected);
    let chains =
        |rack: &Rack| Vec::from_iter(rack.map.groups.iter().map(|group| Vec::from_iter(group.chain())));
    let before = chains(&rack);
    rack.set(0, MemberState::Up);
    assert_ne!(chains(&rack), before);
    rack.set(0, MemberState::Suspected);
    assert_eq!(chains(&rack), before);
}

#[test]
fn no_chain_has_a_returning_node_while_an_older_release_may_be_in_it() {
    let mut rack = Rack { is_being_upgraded: true, ..Rack::of(6) };
    rack.set(0, MemberState::Suspected);
    rack.set(0, MemberState::Up);
    assert!(rack.map.groups.iter().all(|group| group.returning.is_none()));
}

#[test]
fn a_returning_holder_that_has_run_out_of_room_leaves_the_newcomer_in_peace() {
    let mut rack = Rack::of(6);
    rack.set(0, MemberState::Suspected);
    rack.set(0, MemberState::Up);
    let mut returns_under = |pressure| {
        rack.press(0, pressure);
        rack.map.groups.iter().any(|group| group.returning.is_some())
    };
    assert_eq!(
        [Pressure::High, Pressure::Full, Pressure::High].map(&mut returns_under),
        [true, false, false]
    );
}
