//! What a job's first node knows of the job's steps and sandboxes.
//!
//! It is kept only in memory, since a job on several nodes is never moved, and ends with its first node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};

use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::steps::SandboxState;
use tokio::sync::watch;

pub struct Registry {
    steps: AtomicU32,
    sandboxes: watch::Sender<BTreeMap<NodeName, SandboxState>>,
}

impl Registry {
    pub fn new(nodes: &[NodeName]) -> Self {
        let sandboxes = nodes.iter().map(|&node| (node, SandboxState::Opening)).collect();
        Self { steps: AtomicU32::new(0), sandboxes: watch::Sender::new(sandboxes) }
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
    pub fn note_failure(&self, node: NodeName, reason: String) -> bool {
        let mut is_replaceable = false;
        self.sandboxes.send_modify(|all| {
            is_replaceable = !all[&node].has_been_entered();
            all.insert(
                node,
                if is_replaceable { SandboxState::Opening } else { SandboxState::Lost { reason } },
            );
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
        let registry = Registry::new(&[node]);
        registry.set(node, SandboxState::Empty(first));
        assert!(registry.note_failure(node, "it crashed".into()));

        registry.set(node, SandboxState::Empty(second));
        registry.note_entry(first);
        assert_eq!(registry.sandboxes()[&node], SandboxState::Empty(second));

        registry.note_entry(second);
        assert!(!registry.note_failure(node, "it crashed".into()));
        assert_eq!(registry.sandboxes()[&node], SandboxState::Lost { reason: "it crashed".into() });
    }
}
