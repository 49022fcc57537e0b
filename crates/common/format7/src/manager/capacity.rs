//! How much memory the rack may promise, and what a job takes of a compute node.

use crate::protocol::ids::MIB;
use crate::protocol::ids::NodeName;
use crate::protocol::job::Resources;
use crate::protocol::view::Member;
use serde::{Deserialize, Serialize};

/// The least cache that is set aside for a job, as for one that leaves the size to its node. The node shares the rest by need.
const CACHE_FLOOR_BYTES: u64 = 16 * MIB;

/// The most that these memory nodes can hold twice.
pub fn two_copy_bytes(capacities: &[u64]) -> u64 {
    let total: u64 = capacities.iter().sum();
    let largest = capacities.iter().copied().max().unwrap_or(0);
    let even = (total / 2).min(total - largest);
    // Two nodes each hold everything. Among more, the hash gives some a little over their share.
    if capacities.len() > 2 { even - even / 16 } else { even }
}

/// The most that may be reserved, so that it still fits twice without the largest node.
///
/// With only two nodes there is nowhere to rebuild, and jobs would go on with one copy.
pub fn reservable_bytes(capacities: impl Iterator<Item = u64>) -> u64 {
    let mut capacities: Vec<_> = capacities.collect();
    if capacities.len() > 2 {
        capacities.sort_unstable();
        capacities.pop();
    }
    two_copy_bytes(&capacities)
}

/// An amount of one compute node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub cpus: u32,
    pub cache_bytes: u64,
}

impl Share {
    pub fn whole(node: &Member) -> Self {
        Self { cpus: node.cpus, cache_bytes: node.capacity_bytes }
    }

    pub fn needed(resources: &Resources, node: &Member) -> Self {
        // A small cache must not keep the node's CPUs idle.
        let floor = CACHE_FLOOR_BYTES.min(node.capacity_bytes / u64::from(node.cpus.max(4)));
        // Children need no free CPU, so only this bounds their number.
        Self { cpus: resources.cpus, cache_bytes: resources.cache.map_or(floor, |cache| cache.0.max(floor)) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.cpus >= other.cpus && self.cache_bytes >= other.cache_bytes
    }

    pub fn plus(self, other: Self) -> Self {
        Self { cpus: self.cpus + other.cpus, cache_bytes: self.cache_bytes + other.cache_bytes }
    }

    pub fn minus(self, other: Self) -> Self {
        Self {
            cpus: self.cpus.saturating_sub(other.cpus),
            cache_bytes: self.cache_bytes.saturating_sub(other.cache_bytes),
        }
    }
}

/// Whether the job could run on this node, were it empty.
pub fn suits(resources: &Resources, name: NodeName, node: &Member) -> bool {
    resources.node.is_none_or(|wanted| wanted == name)
        && !resources.excluded.contains(&name)
        && Share::whole(node).covers(Share::needed(resources, node))
}
