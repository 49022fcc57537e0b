//! The manager's numbered picture of the rack, which every node follows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::domains::Domains;
use crate::ids::{Epoch, Incarnation, NodeId, NodeName};
pub use crate::member::{Member, MemberState};
use crate::memory::JobKey;
use crate::placement::PlacementMap;
use crate::timestamp::Timestamp;
use crate::version::Version;

/// For each user, the time up to which the credentials that were issued are void.
pub type Revocations = BTreeMap<u32, Timestamp>;

/// A revocation is dated before it reaches the managers, and jobs may submit others meanwhile.
const REVOCATION_DELAY_MS: u64 = 5000;

/// Those of `heard` that void more than `known` does.
pub fn new_revocations(known: &Revocations, heard: &Revocations) -> Revocations {
    heard
        .iter()
        .filter(|&(uid, until)| known.get(uid) < Some(until))
        .map(|(&uid, &until)| (uid, until))
        .collect()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackView {
    pub epoch: Epoch,
    pub members: BTreeMap<NodeName, Member>,
    pub placement: PlacementMap,
    /// All earlier ones are fenced, also of nodes that the manager has forgotten.
    pub first_incarnation: Incarnation,
    /// The storage nodes that were drained when they stopped, and so can have had no seat in the names group since.
    pub retired: BTreeSet<NodeName>,
    /// The rack's version, which every node speaks. It only rises.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub version: Version,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub domains: Domains,
    /// The stays that may have [checkpoints](crate::checkpoints). A key that has left this list never returns.
    /// A node is told only of those that it owns, and of those whose owner is fenced.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub checkpoints: BTreeSet<JobKey>,
    /// Those of the `checkpoints` whose job has lost its node and waits for a new attempt, which uses no pinned pages.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub requeued: BTreeSet<JobKey>,
    /// The members that are gone for good, and are no longer listed. They stay members, since that is what fences them.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub forgotten: BTreeSet<NodeName>,
    /// Every node refuses the credentials of these users that were issued up to that time.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub revoked: Revocations,
}

impl RackView {
    /// Whether a job that this user submitted at that time may be from a credential that has been revoked.
    pub fn is_job_revoked(&self, uid: u32, submitted: Timestamp) -> bool {
        self.revoked.get(&uid).is_some_and(|until| submitted.0 <= until.0.saturating_add(REVOCATION_DELAY_MS))
    }

    /// Whether this life of a node is over for good. A node newer than the view is not fenced.
    pub fn is_fenced(&self, node: NodeId) -> bool {
        node.incarnation < self.first_incarnation
            || self.members.get(&node.name).is_some_and(|member| {
                node.incarnation < member.incarnation
                    || (node.incarnation == member.incarnation && member.state == MemberState::Fenced)
            })
    }

    /// Whether nobody is left to use or to free the memory under this key.
    pub fn is_abandoned(&self, job: JobKey) -> bool {
        self.is_fenced(job.owner) && !self.checkpoints.contains(&job)
    }

    pub fn is_suspected(&self, name: NodeName) -> bool {
        self.members.get(&name).is_some_and(|member| member.state == MemberState::Suspected)
    }
}
