//! What a job's first node knows of the job's steps and sandboxes.
//!
//! It is kept only in memory, since a job on several nodes is never moved, and ends with its first node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering};

use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::steps::SandboxState;
use tokio::sync::watch;

pub struct Registry {
    steps: AtomicU32,
    sandboxes: watch::Sender<BTreeMap<NodeName, SandboxState>>,
    /// The job's own nodes, beginning with this one.
    held: Vec<NodeName>,
    /// Changed only while `sandboxes` is locked.
    lineup: watch::Sender<Vec<NodeName>>,
    /// If not, the job began on a rack that knew no stand-ins, and its lineup never changes.
    pub has_lineup: bool,
}

impl Registry {
    pub fn new(first: NodeName, others: &[NodeName], has_lineup: bool) -> Self {
        let sandboxes = others.iter().map(|&node| (node, SandboxState::Opening)).collect();
        let held = [&[first], others].concat();
        Self {
            steps: AtomicU32::new(0),
            sandboxes: watch::Sender::new(sandboxes),
            lineup: watch::Sender::new(held.clone()),
            held,
            has_lineup,
        }
    }

    pub fn next_number(&self) -> u32 {
        self.steps.fetch_add(1, Ordering::Relaxed)
    }

    pub fn sandboxes(&self) -> BTreeMap<NodeName, SandboxState> {
        self.sandboxes.borrow().clone()
    }

    pub fn has_entered(&self, sandbox: AttemptId) -> bool {
        self.sandboxes.borrow().values().any(|state| *state == SandboxState::Entered(sandbox))
    }

    pub async fn none_is_opening(&self) {
        let is_done = |all: &BTreeMap<_, _>| all.values().all(|state| *state != SandboxState::Opening);
        _ = self.sandboxes.subscribe().wait_for(is_done).await;
    }

    pub fn lineup(&self) -> Vec<NodeName> {
        self.lineup.borrow().clone()
    }

    /// As [`Request::Lineup`](sk_protocol::steps::Request::Lineup) says.
    pub fn change_lineup(&self, seen: &[NodeName], wanted: Vec<NodeName>) {
        self.sandboxes.send_if_modified(|all| {
            let may_go =
                |node| self.held.contains(node) && all.get(node).is_some_and(|it| !it.has_been_entered());
            let is_sound = self.has_lineup
                && *self.lineup.borrow() == seen
                && wanted.len() <= self.held.len()
                && BTreeSet::from_iter(&wanted).len() == wanted.len()
                && seen.iter().all(|node| wanted.contains(node) || may_go(node));
            if is_sound {
                for &stand_in in wanted.iter().filter(|node| !self.held.contains(node)) {
                    all.entry(stand_in).or_insert(SandboxState::Opening);
                }
                self.lineup.send_replace(wanted);
            }
            is_sound
        });
    }

    /// Waits for a stand-in that is not among these.
    pub async fn next_stand_in(&self, known: &[NodeName]) -> NodeName {
        let find = |lineup: &Vec<_>| {
            lineup.iter().copied().find(|node| !self.held.contains(node) && !known.contains(node))
        };
        let mut lineup = self.lineup.subscribe();
        let found =
            lineup.wait_for(|lineup| find(lineup).is_some()).await.ok().and_then(|lineup| find(&lineup));
        found.expect("the sender is ours")
    }

    /// For a sandbox that no step has entered.
    pub fn set(&self, node: NodeName, state: SandboxState) {
        self.sandboxes.send_modify(|all| _ = all.insert(node, state));
    }

    /// Does nothing if the sandbox has failed meanwhile.
    pub fn note_entry(&self, sandbox: AttemptId) {
        self.sandboxes.send_modify(|all| {
            let found = all.values_mut().find(|state| **state == SandboxState::Empty(sandbox));
            found.into_iter().for_each(|state| *state = SandboxState::Entered(sandbox));
        });
    }

    /// Returns whether another may take its place. In that one, a step would miss the files of earlier steps.
    pub fn note_failure(&self, node: NodeName, reason: String, meanwhile: SandboxState) -> bool {
        let mut is_replaceable = false;
        self.sandboxes.send_modify(|all| {
            is_replaceable = !all[&node].has_been_entered();
            all.insert(node, if is_replaceable { meanwhile } else { SandboxState::Lost { reason } });
        });
        is_replaceable
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::{JobId, Role};

    use super::*;

    #[test]
    fn a_sandbox_is_replaced_only_if_no_step_can_have_entered_it() {
        let node = NodeName::new(Role::Compute, 1);
        let [first, second] = [2, 3].map(|id| AttemptId { job: JobId(id), attempt: 0 });
        let registry = Registry::new(NodeName::new(Role::Compute, 0), &[node], true);
        registry.set(node, SandboxState::Empty(first));
        assert!(registry.note_failure(node, "it crashed".into(), SandboxState::Opening));

        registry.set(node, SandboxState::Empty(second));
        registry.note_entry(first);
        assert_eq!(registry.sandboxes()[&node], SandboxState::Empty(second));

        registry.note_entry(second);
        assert!(!registry.note_failure(node, "it crashed".into(), SandboxState::Opening));
        assert_eq!(registry.sandboxes()[&node], SandboxState::Lost { reason: "it crashed".into() });
    }

    #[test]
    fn the_lineup_keeps_its_stand_ins_and_the_nodes_that_have_had_a_step() {
        let [first, unused, used, spare, other] =
            [0, 1, 2, 3, 4].map(|index| NodeName::new(Role::Compute, index));
        let registry = Registry::new(first, &[unused, used], true);
        registry.set(used, SandboxState::Entered(AttemptId { job: JobId(2), attempt: 0 }));
        let (before, after) = ([first, unused, used], [first, spare, used]);
        for wanted in [
            &[first, unused, spare][..],
            &[spare, unused, used],
            &[first, used, used],
            &[first, unused, used, spare],
        ] {
            registry.change_lineup(&before, wanted.into());
            assert_eq!(registry.lineup(), before);
        }
        for (seen, wanted) in [(before, after), (before, [first, other, used]), (after, [first, other, used])]
        {
            registry.change_lineup(&seen, wanted.into());
            assert_eq!(registry.lineup(), after);
        }
        assert_eq!(Vec::from_iter(registry.sandboxes().into_keys()), [unused, used, spare]);
    }
}
