//! The few facts that a group's user needs.

use std::collections::BTreeSet;

use sk_protocol::ids::NodeName;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct GroupStatus {
    /// The leader, if this replica has lately heard from one. Spares never do.
    pub leader: Option<NodeName>,
    pub term: u64,
    /// It leads, has applied all that earlier leaders committed, and has lately heard from a quorum.
    pub is_leader: bool,
    /// It has applied all that the group had when it started.
    pub caught_up: bool,
    pub voters: BTreeSet<NodeName>,
    /// The voters that are silent or behind. Only the leader knows.
    pub lagging: BTreeSet<NodeName>,
    /// The voters that are slow to answer this replica.
    pub slow: BTreeSet<NodeName>,
    /// Why a member cannot serve, in plain words.
    pub waiting: Option<String>,
    /// The group has lost changes that the managers have seen, and serves nothing until the operator accepts that.
    pub is_behind: bool,
    /// Why a write to its disk is waiting. To its peers, the replica is as good as down meanwhile.
    pub shortage: Option<String>,
}

impl GroupStatus {
    /// Zero at first. Leaps, to less than 2³², when an operator overrides a census or most disks are found empty or old.
    /// What was confirmed in an earlier era may have been lost.
    pub fn era(&self) -> u64 {
        crate::era::of(self.term)
    }
}
