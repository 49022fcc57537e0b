//! Which node to ask for a page next, and when to give it up. There is no socket or clock in this file.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::page::PageNumber;
use sk_protocol::placement::{Group, PlacementMap};

use crate::MemoryLost;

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
    /// `page` is the page's place in the read, and `is_slow` what earlier reads have learned.
    pub fn next(
        &mut self,
        map: &PlacementMap,
        group: &Group,
        page: usize,
        number: PageNumber,
        is_slow: impl Fn(NodeId) -> bool,
    ) -> Next {
        if map.epoch > self.map_epoch {
            self.map_epoch = map.epoch;
            self.denials.clear();
            self.is_last_pass = false;
        }
        let holders = group.holders.len();
        let first_copy = group.first_copy(number.region()).filter(|_| map.spills(group));
        let rank = |&(position, node): &(usize, NodeId)| {
            // The others have only some pages, so a holder gets a second chance before they get a first.
            let is_partial = position >= holders;
            let strikes = self.strikes(node) + usize::from(is_partial);
            // Both regions and pages alternate between holders, which spreads even one hot region over both.
            let turn = position as u64 + number.region() + number.slot() as u64;
            // However slow the first copy's node has lately been, the other's disk is likely to be slower.
            let may_be_on_disk = first_copy.is_some_and(|first| first != node);
            (strikes, is_partial, may_be_on_disk, is_slow(node), turn % holders.max(1) as u64)
        };
        let candidates =
            group.keepers().enumerate().filter(|&(_, node)| !self.denials.contains(&(page, node)));
        match candidates.min_by_key(rank) {
            Some((_, node)) => Next::Ask(node),
            None if self.is_last_pass => Next::GiveUp(Self::loss(group)),
            None => {
                self.denials.clear();
                self.is_last_pass = true;
                self.next(map, group, page, number, is_slow)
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
