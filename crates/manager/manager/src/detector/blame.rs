//! Finds the few nodes that explain all the bad links: those that many cannot reach, or that cannot reach many.
//!
//! That is a vertex cover, chosen greedily. One bad link alone cannot show which end is at fault, so it costs the end
//! whose loss kills no job.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_protocol::ids::{NodeName, Role};
use sk_protocol::placement::COPIES;
use sk_protocol::view::{MemberState, RackView};

/// If it takes more nodes of one role to explain the bad links, the network is at fault, and none is blamed.
const BLAMED_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BadLink {
    pub reporter: NodeName,
    pub accused: NodeName,
    /// Or else only slow.
    pub is_cut: bool,
    pub age: Duration,
}

impl BadLink {
    pub fn other_end(&self, node: NodeName) -> Option<NodeName> {
        [(self.reporter, self.accused), (self.accused, self.reporter)]
            .into_iter()
            .find_map(|(one, other)| (one == node).then_some(other))
    }
}

/// Each node that is at fault, with the links that show it.
pub type Blame = BTreeMap<NodeName, Vec<BadLink>>;

pub fn assign(links: &[BadLink], view: &RackView) -> Blame {
    let mut blame = compute_nodes_at_fault(links);
    for role in [Role::Memory, Role::Storage] {
        let left =
            links.iter().filter(|link| link.accused.role == role && !blame.contains_key(&link.reporter));
        let left: Vec<_> = left.copied().collect();
        let cover = cover(left.clone(), role, view);
        let members = view.members.iter().filter(|(name, _)| name.role == role);
        let count = members.filter(|(_, member)| member.state != MemberState::Fenced).count();
        let leaves_too_few = role == Role::Memory && cover.len() > 1 && count < cover.len() + COPIES;
        if let Some(machine) = leaves_too_few.then(|| one_machine_at_fault(&left)).flatten() {
            blame.extend(machine);
        } else if cover.len() <= count.div_ceil(2).min(BLAMED_MAX) && cover.len() < count {
            blame.extend(cover);
        }
    }
    blame
}

/// Those that miss two nodes of one role which no other compute node misses. One sick peer cannot cause that.
fn compute_nodes_at_fault(links: &[BadLink]) -> Blame {
    let mut by_accused = BTreeMap::<NodeName, Vec<BadLink>>::new();
    for &link in links.iter().filter(|link| link.reporter.role == Role::Compute) {
        by_accused.entry(link.accused).or_default().push(link);
    }
    let mut lone = BTreeMap::<(NodeName, Role), Vec<BadLink>>::new();
    for links in by_accused.into_values() {
        if let [link] = links[..] {
            lone.entry((link.reporter, link.accused.role)).or_default().push(link);
        }
    }
    let mut blame = Blame::new();
    for ((node, _), links) in lone.into_iter().filter(|(_, links)| links.len() >= 2) {
        blame.entry(node).or_default().extend(links);
    }
    blame
}

/// A memory node and a compute node that explain all the links, as they would if they shared a sick machine.
///
/// A cut between two such machines looks the same from both. The lower name then goes, whichever was noticed first, so
/// that every replica makes the same choice.
fn one_machine_at_fault(links: &[BadLink]) -> Option<Blame> {
    let accused: BTreeSet<_> = links.iter().map(|link| link.accused).collect();
    accused.into_iter().find_map(|memory| {
        let (own, rest): (Vec<_>, Vec<_>) = links.iter().partition(|link| link.other_end(memory).is_some());
        let compute =
            rest.first().map(|link: &BadLink| link.reporter).filter(|name| name.role == Role::Compute)?;
        rest.iter().all(|link| link.reporter == compute).then(|| [(memory, own), (compute, rest)].into())
    })
}

fn cover(mut links: Vec<BadLink>, role: Role, view: &RackView) -> Blame {
    // Pages pass along fixed chains, which one bad link stops. Files go round it.
    let peers_min = if role == Role::Memory { 1 } else { 2 };
    let mut blame = Blame::new();
    while blame.len() <= BLAMED_MAX {
        let mut peers = BTreeMap::<NodeName, (BTreeSet<NodeName>, usize)>::new();
        for link in &links {
            let (of_accused, accusations) = peers.entry(link.accused).or_default();
            of_accused.insert(link.reporter);
            *accusations += 1;
            peers.entry(link.reporter).or_default().0.insert(link.accused);
        }
        let is_out =
            |name| view.members.get(&name).is_some_and(|member| member.state == MemberState::Suspected);
        let suspects =
            peers.into_iter().filter(|(name, (peers, _))| name.role == role && peers.len() >= peers_min);
        let worst = suspects.max_by_key(|(name, (peers, accusations))| {
            (peers.len(), is_out(*name), *accusations, Reverse(*name))
        });
        let Some((node, _)) = worst else { break };
        blame.insert(node, links.extract_if(.., |link| link.other_end(node).is_some()).collect());
    }
    blame
}
