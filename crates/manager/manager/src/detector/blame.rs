//! Finds the few nodes that explain all the bad links: those that many cannot reach, or that cannot reach many.
//!
//! That is a vertex cover, chosen greedily. One bad link alone cannot show which end is at fault, so it costs the end
//! whose loss kills no job.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_protocol::domains::Domains;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::placement::COPIES;
use sk_protocol::view::{MemberState, RackView};

/// If it takes more failure domains of one role to explain the bad links, the network is at fault, and none is blamed.
/// Memory nodes that the rack does without already are not counted.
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

/// `silent` are the members that are not heard, and so have no links to judge.
pub fn assign(
    links: &[BadLink],
    view: &RackView,
    silent: &BTreeSet<NodeName>,
    compute_domains: &Domains,
) -> Blame {
    let mut blame = compute_nodes_at_fault(links, view, compute_domains);
    for role in [Role::Memory, Role::Storage] {
        let left =
            links.iter().filter(|link| link.accused.role == role && !blame.contains_key(&link.reporter));
        let mut left: Vec<_> = left.copied().collect();
        let members = view.members.iter().filter(|(name, _)| name.role == role);
        let members = members.filter(|(_, member)| member.state != MemberState::Fenced);
        let (heard, silent): (Vec<_>, Vec<_>) =
            members.map(|(&name, _)| name).partition(|name| !silent.contains(name));
        let domains = domains_of(role, view);
        let count = domains.count(heard.iter().chain(&silent).copied());
        let mut at_fault = cover(left.clone(), role, view);
        if at_fault.len() + silent.len() > 1 && heard.len() < at_fault.len() + COPIES {
            let is_ambiguous = role == Role::Memory && at_fault.len() > 1;
            if let Some(machine) = is_ambiguous.then(|| one_machine_at_fault(&left, &heard, view)).flatten() {
                blame.extend(machine);
                continue;
            }
            // The rack would stop for want of nodes, which is worse than slow links.
            left.retain(|link| link.is_cut);
            at_fault = cover(left, role, view);
        }
        let blamed = domains.count(at_fault.keys().copied());
        if needed_domains(&at_fault, role, view) <= BLAMED_MAX
            && blamed <= count.div_ceil(2)
            && blamed < count
        {
            blame.extend(at_fault);
        }
    }
    blame
}

fn needed_domains(blame: &Blame, role: Role, view: &RackView) -> usize {
    let is_spared =
        |name: NodeName| role == Role::Memory && view.is_suspected(name) && !view.placement.uses(name);
    domains_of(role, view).count(blame.keys().copied().filter(|&name| !is_spared(name)))
}

/// The units in which a role's nodes fail. If all share one domain, nothing outlives that, so each node counts by itself.
pub fn domains_of(role: Role, view: &RackView) -> &Domains {
    static APART: Domains = Domains(BTreeMap::new());
    let nodes = view.members.keys().copied().filter(|name| name.role == role);
    if view.domains.count(nodes) > 1 { &view.domains } else { &APART }
}

/// The compute nodes' links to memory nodes that are left over when one of the latter has been taken out.
pub fn detours<'a>(links: &'a [BadLink], blame: &'a Blame) -> impl Iterator<Item = &'a BadLink> {
    let has_culprit = blame.keys().any(|name| name.role == Role::Memory);
    links.iter().filter(move |link| {
        has_culprit
            && (link.reporter.role, link.accused.role) == (Role::Compute, Role::Memory)
            && !blame.contains_key(&link.reporter)
            && !blame.contains_key(&link.accused)
    })
}

/// Those that miss nodes of one role in two domains, which no other domain's compute nodes miss. One sick peer cannot cause that.
fn compute_nodes_at_fault(links: &[BadLink], view: &RackView, compute_domains: &Domains) -> Blame {
    let mut by_accused = BTreeMap::<NodeName, Vec<BadLink>>::new();
    let is_telling =
        |link: &&BadLink| link.reporter.role == Role::Compute && link.accused.role != Role::Compute;
    for &link in links.iter().filter(is_telling) {
        by_accused.entry(link.accused).or_default().push(link);
    }
    let mut lone = BTreeMap::<(NodeName, Role), Vec<BadLink>>::new();
    for links in by_accused.into_values() {
        if compute_domains.count(links.iter().map(|link| link.reporter)) == 1 {
            links
                .into_iter()
                .for_each(|link| lone.entry((link.reporter, link.accused.role)).or_default().push(link));
        }
    }
    let mut blame = Blame::new();
    for ((node, role), links) in lone {
        if domains_of(role, view).count(links.iter().map(|link| link.accused)) >= 2 {
            blame.entry(node).or_default().extend(links);
        }
    }
    blame
}

/// A memory node and a compute node that explain all the links, as they would if they shared a sick machine.
///
/// A cut between two such machines looks the same from both, so it must cost neither its jobs. The compute node is spared
/// if it misses only one other memory node, and a third can head that one's chains.
fn one_machine_at_fault(links: &[BadLink], heard: &[NodeName], view: &RackView) -> Option<Blame> {
    let accused: BTreeSet<_> =
        links.iter().map(|link| (!view.is_suspected(link.accused), link.accused)).collect();
    accused.into_iter().find_map(|(_, memory)| {
        let (own, rest): (Vec<_>, Vec<_>) = links.iter().partition(|link| link.other_end(memory).is_some());
        let compute =
            rest.first().map(|link: &BadLink| link.reporter).filter(|name| name.role == Role::Compute)?;
        let has_detour = rest.len() == 1 && heard.len() > COPIES;
        let is_one_machine = rest.iter().all(|link| link.reporter == compute);
        is_one_machine
            .then(|| [(memory, own)].into_iter().chain((!has_detour).then_some((compute, rest))).collect())
    })
}

fn cover(mut links: Vec<BadLink>, role: Role, view: &RackView) -> Blame {
    // Pages pass along fixed chains, which one bad link stops. Files go round it.
    let peers_min = if role == Role::Memory { 1 } else { 2 };
    let (mut blame, domains) = (Blame::new(), domains_of(role, view));
    while needed_domains(&blame, role, view) <= BLAMED_MAX {
        let mut peers = BTreeMap::<NodeName, (BTreeSet<NodeName>, usize)>::new();
        for link in &links {
            let (of_accused, accusations) = peers.entry(link.accused).or_default();
            of_accused.insert(link.reporter);
            *accusations += 1;
            peers.entry(link.reporter).or_default().0.insert(link.accused);
        }
        let is_out =
            |name| view.members.get(&name).is_some_and(|member| member.state == MemberState::Suspected);
        // How many domains have bad links with each node's own domain.
        let mut reach = BTreeMap::new();
        for domain in domains.group(peers.keys().map(|&name| (name, name))) {
            let count = domains.count(domain.iter().flat_map(|name| peers[name].0.iter().copied()));
            reach.extend(domain.into_iter().map(|name| (name, count)));
        }
        let suspects = peers.into_iter().filter(|(name, (peers, _))| {
            name.role == role && domains.count(peers.iter().copied()) >= peers_min
        });
        let worst = suspects.max_by_key(|(name, (peers, accusations))| {
            let is_beside_a_culprit = blame.keys().any(|&culprit| domains.fail_together(culprit, *name));
            (is_beside_a_culprit, reach[name], is_out(*name), peers.len(), *accusations, Reverse(*name))
        });
        let Some((node, _)) = worst else { break };
        blame.insert(node, links.extract_if(.., |link| link.other_end(node).is_some()).collect());
    }
    blame
}
