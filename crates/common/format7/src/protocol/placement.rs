//! Which memory nodes hold which pages. That decided when jobs could start.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ids::{Epoch, NodeId, NodeName};

/// Enough that 48 nodes' shares differ by 5% at most, and few enough that a view stays small.
pub const GROUP_COUNT: u16 = 512;
pub const COPIES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl GroupId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// The SplitMix64 finaliser. Every node must compute the same, whatever its build.
pub fn mix(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Where one group lives. Changes pass along its chain: the holders in order, then the incoming node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// When the chain last changed. Nodes refuse changes that were sent under an earlier map.
    pub changed: Epoch,
    /// The nodes that have all of it.
    pub holders: Vec<NodeId>,
    /// The holder with the first copies of even regions. A newcomer takes the half of the one that it replaces, so
    /// that the other need not swap all its frames for what is on its disk.
    pub first_for_even: Option<NodeId>,
    /// A node that gets every new change, and is copying the rest.
    pub incoming: Option<NodeId>,
    /// The holder whose place the incoming node will take, when nothing was lost.
    pub leaving: Option<NodeId>,
    /// Holders that were left out for their silence. They keep their pages until they have been replaced.
    pub former: Vec<NodeId>,
    /// The last two holders to fail, for error messages.
    pub failed: Vec<NodeName>,
    /// The nodes whose failure last left the group without any holder, if that has ever happened.
    pub lost_with: Vec<NodeName>,
    /// When that was.
    pub lost: Epoch,
}

impl Group {
    pub fn chain(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.holders.iter().copied().chain(self.incoming)
    }

    fn lacks_first_for_even(&self) -> bool {
        self.first_for_even.is_none_or(|node| !self.holders.contains(&node) || self.leaving == Some(node))
    }

    /// The head works hardest, so each node heads the chains that it shares with half of the others. All chains
    /// of one pair run the same way, so a scattered write takes half as many messages between memory nodes.
    pub fn choose_head(&mut self) {
        self.holders.sort();
        if let [low, high] = self.holders[..]
            && (high.name.index - low.name.index) % 2 == 1
        {
            self.holders.reverse();
        }
    }
}

/// An incoming node's word that it now has all of a group, as the chain stood at `changed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filled {
    pub group: GroupId,
    pub changed: Epoch,
}

/// What a memory node says of its room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The pages that it can hold whatever they contain, in frames and on disk.
    pub space_bytes: u64,
    pub pressure: Pressure,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pressure {
    #[default]
    Low,
    /// Some pages are on disk, so readers ask for first copies.
    Spilling,
    /// Most of its space is taken, so it gets no groups for balance alone.
    High,
    /// It has lately had no room for a write or for repair, so its groups go wherever there is some.
    Full,
    /// Its disk gives errors or no answer. It leaves its groups as a silent node does, and gets no others.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlacementMap {
    /// The view in which any group last changed.
    pub epoch: Epoch,
    pub groups: Vec<Group>,
    pub rooms: BTreeMap<NodeName, Room>,
}

impl Default for PlacementMap {
    fn default() -> Self {
        Self::with_groups(GROUP_COUNT)
    }
}

impl PlacementMap {
    pub fn with_groups(count: u16) -> Self {
        Self { epoch: Epoch(0), groups: vec![Group::default(); count.into()], rooms: BTreeMap::new() }
    }

    /// Until a node has told its room, that is its capacity.
    pub fn room(&self, node: NodeName, capacity_bytes: u64) -> Room {
        self.rooms
            .get(&node)
            .copied()
            .unwrap_or(Room { space_bytes: capacity_bytes, pressure: Pressure::Low })
    }

    pub fn has_failed_disk(&self, node: NodeName) -> bool {
        self.rooms.get(&node).is_some_and(|room| room.pressure == Pressure::Failed)
    }

    /// Whether every page has all its copies.
    pub fn fully_replicated(&self) -> bool {
        self.groups.iter().all(|group| group.holders.len() == COPIES)
    }

    /// Whether `record_filled` would act on this report.
    pub fn awaits(&self, node: NodeId, filled: Filled) -> bool {
        let group = self.groups.get(filled.group.index());
        group.is_some_and(|group| group.incoming == Some(node) && group.changed == filled.changed)
    }

    /// Makes an incoming node a holder, in the view numbered `epoch`. Call `reconcile` next.
    ///
    /// Returns whether anything changed: old and repeated reports are ignored.
    pub fn record_filled(&mut self, epoch: Epoch, node: NodeId, reports: &[Filled]) -> bool {
        let mut changed = false;
        for &filled in reports {
            if self.awaits(node, filled) {
                let group = &mut self.groups[filled.group.index()];
                if group.lacks_first_for_even() {
                    group.first_for_even = Some(node);
                }
                let leaving = group.leaving.take();
                group.holders.retain(|&holder| Some(holder) != leaving);
                group.holders.extend(group.incoming.take());
                group.former.clear();
                group.failed.clear();
                group.changed = epoch;
                self.epoch = epoch;
                changed = true;
            }
        }
        changed
    }
}
