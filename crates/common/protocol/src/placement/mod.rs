//! Which memory nodes hold which pages.
//!
//! A job's regions hash to a fixed number of groups, and the manager's map gives each group its nodes. So a
//! new job or process needs no placement, and a lost node's groups are rebuilt between many pairs at once.

mod reconcile;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::domains::Domains;
use crate::ids::{AttemptId, Epoch, NodeId, NodeName};
use crate::typed_number;
use crate::version::Version;

/// Enough that 48 nodes' shares differ by 5% at most, and few enough that a view stays small.
pub const GROUP_COUNT: u16 = 512;
pub const COPIES: usize = 2;
/// The first version whose chains may have a [returning](Group::returning) node.
pub const RETURNS_SINCE: Version = Version(16);
/// The first version in which a group that has lost its last holder has [donors](Group::donors).
pub const RECOVERY_SINCE: Version = Version(16);

typed_number! {
    /// A set of regions that share their memory nodes.
    GroupId(u16)
}

impl GroupId {
    /// Groups are picked by a hash, so that neither hot ranges nor strides pile onto one node.
    pub fn of(attempt: AttemptId, region: u64, group_count: u16) -> Self {
        let job = mix(attempt.job.0 ^ (u64::from(attempt.attempt) << 48));
        Self((mix(job ^ region) % u64::from(group_count)) as u16)
    }

    /// The group that keeps a job's layouts.
    pub fn home_of(attempt: AttemptId, group_count: u16) -> Self {
        Self::of(attempt, u64::MAX, group_count)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// The SplitMix64 finaliser. Every node must compute the same, whatever its build.
fn mix(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Where one group lives. Changes pass along its chain: the holders in order, the incoming node, and the returning one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// When the chain last changed. Nodes refuse changes that were sent under an earlier map.
    pub changed: Epoch,
    /// The nodes that have all of it, or else the heir that is collecting it from the `donors`.
    pub holders: Vec<NodeId>,
    /// The holder with the first copies of even regions. A newcomer takes the half of the one that it replaces, so
    /// that the other need not swap all its frames for what is on its disk.
    pub first_for_even: Option<NodeId>,
    /// A node that gets every new change, and is copying the rest.
    pub incoming: Option<NodeId>,
    /// The holder whose place the incoming node will take, when nothing was lost.
    pub leaving: Option<NodeId>,
    /// Nodes that have left the chain with pages that no second holder has. They keep those until there is one.
    pub former: Vec<NodeId>,
    /// The last two holders to fail, for error messages.
    pub failed: Vec<NodeName>,
    /// The nodes whose failure last left the group without any holder, if that has ever happened.
    pub lost_with: Vec<NodeName>,
    /// When that was.
    pub lost: Epoch,
    /// A former holder that is back before the incoming node has replaced it, and fetches only what it has missed.
    ///
    /// The incoming node stays in the chain until then, since it has the second copies of those very pages.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub returning: Option<NodeId>,
    /// The other nodes that had parts of the group when its last holder failed. Any of them may have a job's newest tables.
    ///
    /// Each gives its tables to the heir, and keeps its pages, until the group has two holders again.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub donors: Vec<NodeId>,
}

impl Group {
    pub fn chain(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.holders.iter().copied().chain(self.incoming).chain(self.returning)
    }

    /// Whether the node is in the chain, and has yet to get all of the group.
    pub fn is_joining(&self, node: NodeId) -> bool {
        [self.incoming, self.returning].contains(&Some(node))
    }

    /// The former holders that had all of the group when they were left out, unless one of them is the incoming node.
    pub fn absent_holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        let was_holder = |node: &NodeId| self.former.contains(node) && self.failed.contains(&node.name);
        let is_being_replaced =
            self.holders.len() < COPIES && self.incoming.is_some_and(|node| !was_holder(&node));
        self.former.iter().copied().filter(move |node| is_being_replaced && was_holder(node))
    }

    pub fn head(&self) -> Option<NodeId> {
        self.holders.first().copied()
    }

    /// The holder that keeps a region in DRAM when its nodes are short of that. The other may have it on disk.
    pub fn first_copy(&self, region: u64) -> Option<NodeId> {
        let is_even = region.is_multiple_of(2);
        self.holders
            .iter()
            .copied()
            .find(|&node| (Some(node) == self.first_for_even) == is_even)
            .or(self.head())
    }

    /// Whether the node has a region's first copy, or will once it has come in.
    pub fn keeps_first_copy(&self, node: NodeId, region: u64) -> bool {
        if self.is_joining(node) {
            self.lacks_first_for_even() == region.is_multiple_of(2)
        } else {
            self.first_copy(region) == Some(node)
        }
    }

    fn lacks_first_for_even(&self) -> bool {
        self.first_for_even.is_none_or(|node| !self.holders.contains(&node) || self.leaving == Some(node))
    }

    pub fn after(&self, node: NodeId) -> Option<NodeId> {
        self.chain().skip_while(|&link| link != node).nth(1)
    }

    pub fn before(&self, node: NodeId) -> Option<NodeId> {
        self.chain().zip(self.chain().skip(1)).find(|&(_, next)| next == node).map(|(link, _)| link)
    }

    /// The head works hardest, so each node heads the chains that it shares with half of the others. All chains
    /// of one pair run the same way, so a scattered write takes half as many messages between memory nodes.
    fn choose_head(&mut self) {
        self.holders.sort();
        if let [low, high] = self.holders[..]
            && (high.name.index - low.name.index) % 2 == 1
        {
            self.holders.reverse();
        }
    }

    /// Whether its copies will be in different failure domains once the incoming node has come in.
    pub fn will_be_apart(&self, domains: &Domains) -> bool {
        domains.count(self.chain().filter(|&node| Some(node) != self.leaving).map(|node| node.name)) >= COPIES
    }

    fn is_in_one_domain(&self, domains: &Domains) -> bool {
        matches!(self.holders[..], [one, other] if domains.fail_together(one.name, other.name))
    }

    /// Every node that may have some of its pages, the likeliest first.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.chain().chain(self.former.iter().copied().filter(|&node| !self.is_joining(node)))
    }
}

/// A joining node's word that it now has all of a group, as the chain stood at `changed`.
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

    pub fn group_count(&self) -> u16 {
        self.groups.len() as u16
    }

    pub fn group(&self, id: GroupId) -> &Group {
        &self.groups[id.index()]
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        (0..).map(GroupId).zip(&self.groups)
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

    /// Whether a second copy in this group may be on disk.
    pub fn spills(&self, group: &Group) -> bool {
        let spills =
            |node: &NodeId| self.rooms.get(&node.name).is_some_and(|room| room.pressure > Pressure::Low);
        group.holders.iter().any(spills)
    }

    /// Whether every page has all its copies.
    pub fn fully_replicated(&self) -> bool {
        self.groups.iter().all(|group| group.holders.len() == COPIES)
    }

    /// The groups whose two holders may fail together.
    pub fn in_one_domain(&self, domains: &Domains) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(|group| group.is_in_one_domain(domains))
    }

    /// Whether every new write reaches two nodes.
    #[cfg(test)]
    fn protects_writes(&self) -> bool {
        self.groups.iter().all(|group| group.chain().count() >= COPIES)
    }

    /// Whether nothing is being copied, for repair or for balance.
    pub fn is_settled(&self) -> bool {
        self.groups.iter().all(|group| group.incoming.is_none())
    }

    /// Whether the rack still counts on this node. A draining node may be switched off once it does not.
    pub fn uses(&self, node: NodeName) -> bool {
        self.groups.iter().any(|group| group.keepers().any(|keeper| keeper.name == node))
    }

    /// Whether `record_filled` would act on this report.
    pub fn awaits(&self, node: NodeId, filled: Filled) -> bool {
        let group = self.groups.get(filled.group.index());
        group.is_some_and(|group| group.is_joining(node) && group.changed == filled.changed)
    }

    /// Makes an incoming or returning node a holder, in the view numbered `epoch`. Call `reconcile` next.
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
                group.holders.push(node);
                // A returning node that has lost the race still takes its place back, since balance would cost a whole copy.
                group.incoming = group.returning.take().filter(|&returning| returning != node);
                group.leaving = group.incoming.map(|_| node);
                group.former.clear();
                group.failed.clear();
                group.donors.clear();
                group.changed = epoch;
                self.epoch = epoch;
                changed = true;
            }
        }
        changed
    }
}
