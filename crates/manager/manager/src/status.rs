//! The rack as an operator sees it: what the replicas agree on, and what this one has heard since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_consensus::GroupStatus;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{AttemptId, NodeId, NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::manager::{NodeInfo, NodeState, NodeStatus, RackStatus, Response};
use sk_protocol::placement::COPIES;
use sk_protocol::storage::NamesRequest;
use sk_protocol::view::MemberState;
use sk_transport::Peer;
use tokio::time::timeout;

use crate::detector::{Detector, Sickness};
use crate::leader::Gauges;
use crate::leader::explain::Outlook;
use crate::leader::moving::why_not_moved;
use crate::monitor::{Monitor, replica_id};
use crate::state::{ROOT, RackState};

/// A draining node names this many of the jobs that it waits for.
const NAMED_JOBS_MAX: usize = 4;

/// The names group itself gives up after a second. The rest is for an election, or a busy host.
const COPIES_TIMEOUT: Duration = Duration::from_millis(2500);

impl Monitor {
    pub fn status(&self) -> RackStatus {
        self.survey(|survey| survey.status())
    }

    pub fn survey<T>(&self, look: impl FnOnce(&Survey) -> T) -> T {
        let group = self.group.status();
        self.read(|state| {
            look(&Survey { config: &self.config, group: &group, state, detector: &self.detector.lock() })
        })
    }

    pub async fn await_copies(&self) -> Result<(), &'static str> {
        match timeout(COPIES_TIMEOUT, self.storage.ask(NamesRequest::AwaitCopies)).await {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(_)) => Err("some new chunks are short of copies"),
            Err(_) => Err("the storage nodes do not say whether new chunks have their copies"),
        }
    }
}

/// All that the status is worked out from.
pub struct Survey<'a> {
    pub config: &'a RackConfig,
    pub group: &'a GroupStatus,
    pub state: &'a RackState,
    pub detector: &'a Detector,
}

impl Survey<'_> {
    pub fn idle_jobs(&self) -> BTreeSet<AttemptId> {
        let statuses =
            self.state.members.of_role(Role::Compute).filter_map(|(node, _)| self.heard(node.name));
        statuses.flat_map(|status| &status.idle_jobs).copied().collect()
    }

    pub fn gauges(&self) -> Gauges {
        let gauge = |(node, _): (NodeId, _)| Some((node.name, self.heard(node.name)?.cache_use.clone()));
        Gauges(self.state.members.of_role(Role::Compute).filter_map(gauge).collect())
    }

    pub fn status(&self) -> RackStatus {
        let RackState { members, queue, .. } = self.state;
        let nodes = self.nodes();
        let mut problems: Vec<_> = self.group.waiting.iter().cloned().collect();
        problems.extend(without_repeats(nodes.iter().filter_map(|node| self.missing_copies(node))));
        if !members.view.placement.fully_replicated() {
            let short =
                members.view.placement.groups.iter().filter(|group| group.holders.len() < COPIES).count();
            problems.push(format!(
                "{short} of {} groups of pages lack a second copy",
                members.view.placement.groups.len()
            ));
        }
        if members.usable(Role::Storage).next().is_none() {
            problems.push("no storage node is up".into());
        }
        problems.extend(self.copies_to_separate(&nodes));
        let fully_replicated = problems.is_empty() && self.group.leader.is_some();
        problems.extend(self.weak_layout(&nodes));
        if fully_replicated && queue.reserved_bytes() > members.reservable_bytes() {
            problems.push("the jobs' memory would not fit if another memory node failed; start one".into());
        }
        problems.extend(nodes.iter().filter_map(|node| self.sickness(node)));
        problems.extend(self.bad_links(&nodes));
        let congested = self.detector.congested(&members.view);
        if !congested.is_empty() {
            problems.push(format!("the links of {} are full, so paging is slow", some_of(&congested)));
        }
        let missed =
            members.usable(Role::Compute).filter(|&(node, _)| self.detector.is_missed_by_command(node));
        problems.extend(without_repeats(
            missed.map(|(node, _)| format!("{}: a login machine has lately failed to reach it", node.name)),
        ));
        problems.extend(
            self.group.slow.iter().map(|name| format!("{name} is slow to answer, and is not given the lead")),
        );
        let warning =
            |node: &NodeInfo| Some(format!("{}: {}", node.name, self.heard(node.name)?.warning.as_ref()?));
        problems.extend(without_repeats(nodes.iter().filter_map(warning)));
        let has_no_compute = members.usable(Role::Compute).next().is_none();
        let hold =
            members.admission_hold().or(has_no_compute.then_some("no compute node is up and taking jobs"));
        problems.extend(hold.map(|hold| format!("new jobs wait: {hold}")));
        RackStatus {
            leader: self.group.leader,
            epoch: members.view.epoch,
            fully_replicated,
            admitting: hold.is_none() && self.group.leader.is_some(),
            problems,
            pending_jobs: queue.pending_jobs() as u64,
            waiting_for: if queue.runnable.is_empty() {
                Vec::new()
            } else {
                Outlook::of(self.state, &self.gauges()).lacks()
            },
            running_jobs: queue.running_jobs() as u64,
            reserved_bytes: queue.reserved_bytes(),
            reservable_bytes: members.reservable_bytes(),
            version: members.view.version,
            upgrade: self.upgrade(&nodes),
            lost_jobs: queue.describe_loss(Timestamp::now()),
            nodes,
        }
    }

    /// Every node that is configured or has ever joined, unless the operator has had it forgotten.
    pub fn nodes(&self) -> Vec<NodeInfo> {
        let names: BTreeSet<_> =
            self.config.nodes.keys().chain(self.state.members.view.members.keys()).collect();
        let forgotten = &self.state.members.view.forgotten;
        names.into_iter().filter(|name| !forgotten.contains(name)).map(|&name| self.node(name)).collect()
    }

    /// The word of the node's present incarnation, if that seems alive.
    pub fn heard(&self, name: NodeName) -> Option<&NodeStatus> {
        let node = match self.state.members.view.members.get(&name) {
            Some(member) if member.state == MemberState::Fenced => return None,
            Some(member) => NodeId { name, incarnation: member.incarnation },
            None => replica_id(name),
        };
        self.detector.status(node)
    }

    fn node(&self, name: NodeName) -> NodeInfo {
        let member = self.state.members.view.members.get(&name);
        let configured = self.config.nodes.get(&name);
        let status = self.heard(name).cloned().unwrap_or_default();
        let (jobs, allocated_cpus) = self.state.queue.load_of(name);
        let state = self.node_state(name);
        let is_draining_jobs = name.role == Role::Compute && state == NodeState::Draining;
        let left = is_draining_jobs.then(|| self.left_to_drain(name, &status)).flatten();
        NodeInfo {
            name,
            state,
            version: self.heard(name).map(|status| status.version),
            domain: status.domain.or(configured.map(|node| node.failure_domain(name))),
            address: member
                .map(|member| &member.address)
                .or(status.address.as_ref())
                .or(configured.map(|node| &node.address))
                .cloned()
                .unwrap_or_default(),
            used_bytes: status.used_bytes,
            capacity_bytes: member
                .map(|member| member.capacity_bytes)
                .or(configured.and_then(|node| Some(node.capacity?.0)))
                .unwrap_or(0),
            cpus: member.map_or(0, |member| member.cpus),
            allocated_cpus,
            jobs,
            note: status.warning.or(status.note).or(left),
            details: status.details,
        }
    }

    fn node_state(&self, name: NodeName) -> NodeState {
        let members = &self.state.members;
        let Some(status) = self.heard(name) else { return NodeState::Down };
        let is_drained = || match name.role {
            Role::Compute => self.left_to_drain(name, status).is_none(),
            Role::Memory => !members.view.placement.uses(name),
            Role::Storage | Role::Manager => {
                members.is_drained(name) && status.fully_replicated && status.epoch >= members.storage_changed
            }
        };
        match members.view.members.get(&name).map(|member| member.state) {
            None if status.warning.is_some() => NodeState::Sick,
            None if status.ready && !self.group.lagging.contains(&name) => NodeState::Up,
            Some(MemberState::Up) if members.view.placement.has_failed_disk(name) => NodeState::Sick,
            Some(MemberState::Up) if status.ready && members.is_ready(name) => NodeState::Up,
            Some(MemberState::Draining) if is_drained() => NodeState::Drained,
            Some(MemberState::Draining) => NodeState::Draining,
            Some(MemberState::Suspected) if self.detector.sickness(name).is_some() => NodeState::Sick,
            Some(MemberState::Up)
                if name.role != Role::Memory && !status.ready && status.warning.is_some() =>
            {
                NodeState::Sick
            }
            _ => NodeState::Joining,
        }
    }

    /// Why a compute node may not be switched off yet.
    fn left_to_drain(&self, name: NodeName, status: &NodeStatus) -> Option<String> {
        let RackState { members, queue, .. } = self.state;
        let node = NodeId { name, incarnation: members.view.members.get(&name)?.incarnation };
        if let (jobs @ 1.., _) = queue.load_of(name) {
            let first = queue.loads[&name].jobs.iter().take(NAMED_JOBS_MAX);
            let upgraded = self.upgraded_compute_nodes();
            let reasons: String =
                first.map(|&job| format!("; {}", why_not_moved(self.state, &upgraded, job))).collect();
            Some(format!("{jobs} jobs left{reasons}"))
        } else if let Some(job) = queue.job_that_needs(name) {
            Some(format!("job {job} needs it for its steps"))
        } else {
            // Its word may be older than its last job.
            (status.idle_after < queue.last_start_on(node) || status.idle_after.is_none())
                .then(|| "its jobs have ended, but some output is still unread".into())
        }
    }

    fn sickness(&self, node: &NodeInfo) -> Option<String> {
        let name = node.name;
        self.state.members.view.members.get(&name).filter(|member| member.state == MemberState::Suspected)?;
        if node.state == NodeState::Down {
            return Some(format!("{name} is silent"));
        }
        let Some(sickness) = self.detector.sickness(name) else {
            return Some(format!("{name} is suspected, and gets no work"));
        };
        Some(match sickness {
            Sickness::Links(peers) => {
                format!("{name} is sick, and gets no work: its links to {} are cut or slow", some_of(&peers))
            }
            Sickness::Probation(wait) => format!(
                "{name} is sick: it keeps failing, and gets no work until it has been well for {} s more, or is restarted",
                wait.as_secs() + 1
            ),
        })
    }

    /// Those that no sick node explains.
    fn bad_links(&self, nodes: &[NodeInfo]) -> Vec<String> {
        let is_sick = |name| nodes.iter().any(|node| node.name == name && node.state == NodeState::Sick);
        let mut by_reporter = BTreeMap::<_, BTreeSet<_>>::new();
        for link in self.detector.bad_links().filter(|link| !is_sick(link.reporter) && !is_sick(link.accused))
        {
            by_reporter.entry((link.reporter, link.is_cut)).or_default().insert(link.accused);
        }
        let line = |((reporter, is_cut), peers): ((NodeName, bool), BTreeSet<NodeName>)| {
            format!("{reporter}: the link to {} is {}", some_of(&peers), if is_cut { "cut" } else { "slow" })
        };
        without_repeats(by_reporter.into_iter().map(line))
    }

    /// A loss counts from the moment this replica hears of it, before the others have agreed.
    fn missing_copies(&self, node: &NodeInfo) -> Option<String> {
        let members = &self.state.members;
        let name = node.name;
        let counted_on = members
            .view
            .members
            .get(&name)
            .is_some_and(|member| matches!(member.state, MemberState::Up | MemberState::Draining));
        let has_failed_disk = members.view.placement.has_failed_disk(name);
        match (name.role, self.heard(name)) {
            (Role::Manager, _) if node.state != NodeState::Up => Some(format!("{name} is {}", node.state)),
            (Role::Memory, None) if counted_on && members.view.placement.uses(name) => {
                Some(format!("{name} is down"))
            }
            (Role::Memory, Some(status))
                if (node.state == NodeState::Up || has_failed_disk) && !status.fully_replicated =>
            {
                Some(format!("{name}: {}", status.note.as_deref().unwrap_or("restoring copies")))
            }
            (Role::Storage, None) if counted_on => Some(format!("{name} is down")),
            (Role::Storage, Some(status))
                if node.state != NodeState::Draining || status.epoch < members.storage_changed =>
            {
                let is_whole = status.fully_replicated && status.epoch >= members.storage_changed;
                (!is_whole).then(|| {
                    format!("{name}: {}", status.note.as_deref().unwrap_or("checking and restoring copies"))
                })
            }
            _ => None,
        }
    }
}

/// Takes out of an answer what only root may see: which jobs keep a node from draining, and why.
pub async fn shown_to(peer: Peer, answer: impl Future<Output = Response>) -> Response {
    let mut response = answer.await;
    if let (Response::Status(status), Peer::User(user)) = (&mut response, peer)
        && user.uid != ROOT
    {
        hide_jobs(status);
    }
    response
}

fn hide_jobs(status: &mut RackStatus) {
    let draining = status.nodes.iter_mut().filter(|node| node.name.role == Role::Compute && node.jobs > 0);
    for note in
        draining.filter(|node| node.state == NodeState::Draining).filter_map(|node| node.note.as_mut())
    {
        note.truncate(note.find("; ").unwrap_or(note.len()));
    }
}

pub fn some_of(nodes: &BTreeSet<NodeName>) -> String {
    let named: Vec<_> = nodes.iter().take(3).map(NodeName::to_string).collect();
    match nodes.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}

/// When a node is lost, all its peers say the same. This gives `memory-0 and 46 more: rebuilding second copies`.
fn without_repeats(problems: impl Iterator<Item = String>) -> Vec<String> {
    let problems: Vec<_> = problems.collect();
    let mut said = BTreeSet::new();
    let line = |problem: &String| {
        let Some((node, note)) = problem.split_once(": ") else { return Some(problem.clone()) };
        let is_same = |other: &&String| other.split_once(": ").is_some_and(|(_, other)| other == note);
        said.insert(note.to_owned()).then(|| match problems.iter().filter(is_same).count() - 1 {
            0 => problem.clone(),
            more => format!("{node} and {more} more: {note}"),
        })
    };
    problems.iter().filter_map(line).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn what_many_nodes_say_is_told_once() {
        let said = ["manager-0 is down", "memory-0: rebuilding", "memory-1: full", "memory-2: rebuilding"];
        assert_eq!(
            super::without_repeats(said.map(String::from).into_iter()),
            ["manager-0 is down", "memory-0 and 1 more: rebuilding", "memory-1: full"]
        );
    }
}
