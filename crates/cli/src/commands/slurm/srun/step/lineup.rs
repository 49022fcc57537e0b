//! Keeps a job's steps on the same nodes, in the same order, once one of them has had to do without a failed node.

use sk_protocol::ids::NodeName;

/// The job's lineup after a step has got `chosen`, where it would have had `expected` with no failure.
///
/// Neither list has the nodes that the step named or began on. `places` is the number of nodes that the job holds.
pub fn after_choice(
    lineup: &[NodeName],
    places: usize,
    expected: &[NodeName],
    chosen: &[NodeName],
) -> Vec<NodeName> {
    let mut lineup = lineup.to_vec();
    let mut substitutes = chosen.iter().copied().filter(|node| !expected.contains(node));
    for missed in expected.iter().filter(|node| !chosen.contains(node)) {
        let place_of = |wanted| lineup.iter().position(|&node| node == wanted);
        let Some(place) = place_of(*missed) else { continue };
        match substitutes.next().map(|node| (node, place_of(node))) {
            Some((_, Some(its_place))) => lineup.swap(place, its_place),
            Some((stand_in, None)) => lineup[place] = stand_in,
            None => drop(lineup.remove(place)),
        }
    }
    for node in substitutes {
        if lineup.len() < places && !lineup.contains(&node) {
            lineup.push(node);
        }
    }
    lineup
}

/// A step that names a node which has been given up means its stand-in, unless it names that too.
pub fn follow(lineup: &[NodeName], held: &[NodeName], listed: &[NodeName]) -> Vec<NodeName> {
    let given_up = held.iter().filter(|node| !lineup.contains(node));
    let pairs = Vec::from_iter(given_up.zip(lineup.iter().filter(|node| !held.contains(node))));
    let meant = |node| {
        pairs.iter().find(|&&(old, new)| old == node && !listed.contains(new)).map_or(node, |pair| pair.1)
    };
    listed.iter().map(meant).copied().collect()
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::Role;

    use super::*;

    fn nodes(digits: &str) -> Vec<NodeName> {
        digits.bytes().map(|digit| NodeName::new(Role::Compute, (digit - b'0').into())).collect()
    }

    #[test]
    fn the_node_that_a_step_gets_in_place_of_a_failed_one_keeps_that_place() {
        for (before, expected, chosen, after) in [
            ("012", "12", "12", "012"),
            ("012", "12", "127", "012"),
            ("012", "12", "27", "072"),
            ("012", "1", "2", "021"),
            ("012", "12", "2", "02"),
            ("02", "2", "21", "021"),
        ] {
            assert_eq!(after_choice(&nodes(before), 3, &nodes(expected), &nodes(chosen)), nodes(after));
        }
    }

    #[test]
    fn a_failed_nodes_name_means_its_stand_in() {
        for (lineup, listed, meant) in
            [("072", "012", "072"), ("072", "17", "17"), ("021", "1", "1"), ("02", "1", "1")]
        {
            assert_eq!(follow(&nodes(lineup), &nodes("012"), &nodes(listed)), nodes(meant));
        }
    }
}
