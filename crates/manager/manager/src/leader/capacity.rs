//! How much memory the rack may promise, and what a job takes of a compute node.

use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::job::{JobSpec, Layout, Resources};
use sk_protocol::size::MIB;
use sk_protocol::view::Member;

use crate::state::Members;
use crate::state::stored::Share;

/// The least cache that is set aside for a job, as for one that leaves the size to its node. The node shares the rest by need.
const CACHE_FLOOR_BYTES: u64 = 16 * MIB;

/// The most that these memory nodes can hold twice.
fn two_copy_bytes(capacities: &[u64]) -> u64 {
    let total: u64 = capacities.iter().sum();
    let largest = capacities.iter().copied().max().unwrap_or(0);
    let even = (total / 2).min(total - largest);
    // Two nodes each hold everything. Among more, the hash gives some a little over their share.
    if capacities.len() > 2 { even - even / 16 } else { even }
}

/// The same, with the two copies in different failure domains if there are several. Each list is a domain's nodes.
fn separate_copy_bytes(domains: &[Vec<u64>]) -> u64 {
    let on_any_two = two_copy_bytes(&domains.concat());
    let totals: Vec<u64> = domains.iter().map(|nodes| nodes.iter().sum()).collect();
    if domains.len() > 1 { on_any_two.min(two_copy_bytes(&totals)) } else { on_any_two }
}

/// The most that may be reserved on these memory nodes, so that it still fits twice without any one failure domain.
pub fn reservable_bytes<'a>(members: &Members, nodes: impl Iterator<Item = (NodeId, &'a Member)>) -> u64 {
    let spaces = nodes.map(|(node, member)| (node.name, members.room(node, member).space_bytes));
    bytes_that_outlive_a_loss(members.view.domains.group(spaces))
}

fn bytes_that_outlive_a_loss(mut domains: Vec<Vec<u64>>) -> u64 {
    // Nothing outlives the only domain, so the room is kept for the loss of a node.
    if let [only] = &domains[..] {
        domains = only.iter().map(|&node| vec![node]).collect();
    }
    domains.sort_by_key(|nodes| nodes.iter().sum::<u64>());
    let now = separate_copy_bytes(&domains);
    // The largest is the worst to lose, unless what is left is a single domain.
    let losses = if domains.len() > 2 { domains.len() - 1 } else { 0 }..domains.len();
    let left = losses.map(|lost| [&domains[..lost], &domains[lost + 1..]].concat());
    // With one node left there is nowhere to rebuild, and jobs would go on with one copy.
    left.filter(|left| left.concat().len() > 1).map(|left| separate_copy_bytes(&left)).fold(now, u64::min)
}

impl Share {
    pub fn whole(node: &Member) -> Self {
        Self { cpus: node.cpus, cache_bytes: node.capacity_bytes }
    }

    pub fn needed(resources: &Resources, node: &Member) -> Self {
        // A small cache must not keep the node's CPUs idle.
        let floor = CACHE_FLOOR_BYTES.min(node.capacity_bytes / u64::from(node.cpus.max(4)));
        let cpus = if resources.is_exclusive { resources.cpus.max(node.cpus) } else { resources.cpus };
        // Children need no free CPU, so only this bounds their number.
        Self { cpus, cache_bytes: resources.cache.map_or(floor, |cache| cache.0.max(floor)) }
    }

    pub fn at_most(self, other: Self) -> Self {
        self.minus(self.minus(other))
    }

    pub fn covers(self, other: Self) -> bool {
        self.cpus >= other.cpus && self.cache_bytes >= other.cache_bytes
    }
}

/// Whether the job could run on this node, were it empty.
pub fn suits(resources: &Resources, name: NodeName, node: &Member) -> bool {
    resources.may_begin_on(name) && Share::whole(node).covers(Share::needed(resources, node))
}

/// Whether this could be one of the nodes of a job that asks for several, were it empty.
pub fn suits_steps(spec: &JobSpec, name: NodeName, node: &Member) -> bool {
    let fewest_cpus =
        spec.tasks.map_or(0, |tasks| (tasks.count / spec.nodes()).saturating_mul(tasks.cpus_each));
    let Resources { listed, excluded, cpus, cache, .. } = &spec.resources;
    let is_wanted = listed.len() < spec.nodes() as usize || listed.contains(&name);
    is_wanted
        && !excluded.contains(&name)
        && node.cpus >= fewest_cpus.min(*cpus)
        && cache.is_none_or(|cache| cache.0 <= node.capacity_bytes)
}

/// Whether a job on several nodes could be made up of these.
pub fn are_enough(spec: &JobSpec, nodes: impl Iterator<Item = NodeName> + Clone) -> bool {
    let (listed, wanted) = (&spec.resources.listed, spec.nodes() as usize);
    nodes.clone().count() >= wanted
        && nodes.filter(|name| listed.contains(name)).count() >= wanted.min(listed.len())
}

/// The size of an exclusive job on the smallest nodes that it could have, counting those that are down.
pub fn least_whole_nodes(spec: &JobSpec, members: &Members) -> Option<Layout> {
    let nodes = || members.of_role(Role::Compute).map(|(node, member)| (node.name, member));
    let firsts = nodes().filter(|&(name, member)| suits(&spec.resources, name, member));
    let (first, cpus) = firsts.map(|(name, member)| (name, member.cpus)).min_by_key(|&(_, cpus)| cpus)?;
    let others = nodes().filter(|&(name, member)| name != first && suits_steps(spec, name, member));
    let mut others: Vec<_> =
        others.map(|(name, member)| (!spec.resources.listed.contains(&name), member.cpus)).collect();
    others.sort_unstable();
    let others = others.get(..spec.nodes() as usize - 1)?;
    Some(spec.on_whole_nodes(cpus, others.iter().map(|&(_, cpus)| cpus).collect()))
}

#[cfg(test)]
mod tests {
    use super::bytes_that_outlive_a_loss as reservable;

    #[test]
    fn room_is_kept_for_the_loss_of_a_whole_domain() {
        assert_eq!(reservable(vec![vec![64]; 6]), 150);
        assert_eq!(reservable(vec![vec![64; 6]]), 150);
        assert_eq!(reservable(vec![vec![64; 2]; 3]), 120);
        assert_eq!(reservable(vec![vec![64; 3]; 2]), 90);
        assert_eq!(reservable(vec![vec![64; 4], vec![64], vec![64]]), 64);
        assert_eq!(reservable(vec![vec![64], vec![32]]), 32);
        assert_eq!(reservable(Vec::new()), 0);
    }
}
