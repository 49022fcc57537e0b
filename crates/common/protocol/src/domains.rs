//! Failure domains: sets of nodes that may fail together, since they share a machine, a power supply or a switch.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::NodeName;

/// As long as a host name can be.
pub const NAME_BYTES_MAX: usize = 253;

/// The domain of each memory and storage node. A node that is not listed shares its domain with no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domains(pub BTreeMap<NodeName, String>);

impl Domains {
    /// Whether the node is recorded as being in this domain. One that is alone uses its own name for the domain's.
    pub fn has(&self, node: NodeName, domain: &str) -> bool {
        self.0.get(&node).map_or_else(|| node.to_string() == domain, |known| known == domain)
    }

    pub fn fail_together(&self, one: NodeName, other: NodeName) -> bool {
        one == other || self.0.get(&one).is_some_and(|domain| self.0.get(&other) == Some(domain))
    }

    /// Sorts the nodes' values into one list for each domain.
    pub fn group<T>(&self, nodes: impl IntoIterator<Item = (NodeName, T)>) -> Vec<Vec<T>> {
        let mut groups = BTreeMap::<_, Vec<T>>::new();
        for (node, value) in nodes {
            groups.entry(self.0.get(&node).ok_or(node)).or_default().push(value);
        }
        groups.into_values().collect()
    }

    /// How many domains these nodes are in.
    pub fn count(&self, nodes: impl IntoIterator<Item = NodeName>) -> usize {
        self.group(nodes.into_iter().map(|node| (node, ()))).len()
    }
}
