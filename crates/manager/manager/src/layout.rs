//! What `status` says about failure domains.

use sk_protocol::domains::Domains;
use sk_protocol::ids::Role;
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_protocol::storage;

use crate::status::Survey;

impl Survey<'_> {
    /// Why copies that can be in different domains are not so yet. The storage nodes report that of their own.
    pub fn copies_to_separate(&self, nodes: &[NodeInfo]) -> Option<String> {
        let members = &self.state.members;
        if let Some(node) = nodes.iter().find(|node| {
            self.heard(node.name).is_some_and(|status| members.new_domain(node.name, status).is_some())
        }) {
            return Some(format!("the failure domain of {} is being recorded", node.name));
        }
        let crowded = members.view.placement.in_one_domain(&members.view.domains);
        let moving = crowded.filter(|group| group.will_be_apart(&members.view.domains)).count();
        (moving > 0).then(|| format!("{moving} groups of pages are moving to a second failure domain"))
    }

    /// The ways in which the loss of one domain would cost more than that of one node.
    pub fn weak_layout(&self, nodes: &[NodeInfo]) -> Vec<String> {
        let view = &self.state.members.view;
        let domains =
            Domains(nodes.iter().filter_map(|node| Some((node.name, node.domain.clone()?))).collect());
        let of_role = |role| nodes.iter().filter(move |node| node.name.role == role);
        let mut problems = Vec::new();

        let managers = of_role(Role::Manager).count();
        for together in domains.group(of_role(Role::Manager).map(|node| (node.name, node.name))) {
            if together.len() > 1 && 2 * together.len() >= managers {
                let (count, domain) = (together.len(), &domains.0[&together[0]]);
                problems.push(format!(
                    "{count} of the {managers} managers are in the failure domain {domain}, so no job could start without it"
                ));
            }
        }
        let crowded = view.placement.in_one_domain(&view.domains);
        if let stuck @ 1.. = crowded.filter(|group| !group.will_be_apart(&view.domains)).count() {
            problems.push(format!(
                "{stuck} groups of pages have both copies in one failure domain; add memory nodes in another"
            ));
        }
        let disks =
            || of_role(Role::Storage).filter(|node| node.state == NodeState::Up).map(|node| node.name);
        let spread = domains.count(disks());
        if spread < disks().count().min(storage::COPIES) {
            problems.push(format!(
                "files need storage nodes in {} failure domains to outlive the loss of one, and those that are up are in {spread}",
                storage::COPIES
            ));
        }
        problems
    }
}
