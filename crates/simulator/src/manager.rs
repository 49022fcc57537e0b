//! The manager's real detector and state, with consensus taken for granted.

use std::sync::Arc;
use std::time::Duration;

use sk_manager::detector::{Detector, TICK, Timing};
use sk_manager::state::{Application, Command, MemberChange, RackState, Reply};
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::manager::{Heartbeat, NodeStatus, Token};
use sk_protocol::placement::PlacementMap;
use sk_protocol::view::RackView;

use crate::world::World;

pub const MANAGER: NodeName = NodeName::new(Role::Manager, 0);

/// Short, so that every timeout passes many times in a run.
const TIMING: Timing = Timing {
    suspect_after: Duration::from_millis(200),
    fence_compute_after: Duration::from_millis(700),
    fence_others_after: Duration::from_millis(1500),
};

pub struct Manager {
    state: RackState,
    detector: Detector,
    /// Verdicts wait here for a tick, as they would for consensus.
    proposed: Vec<MemberChange>,
    joins: u64,
}

impl Manager {
    pub fn new(group_count: u16) -> Self {
        let mut state = RackState::default();
        Arc::make_mut(&mut state.members.view).placement = PlacementMap::with_groups(group_count);
        Self { state, detector: Detector::new(MANAGER, 1, TIMING), proposed: Vec::new(), joins: 0 }
    }

    pub fn view(&self) -> &Arc<RackView> {
        &self.state.members.view
    }

    pub fn is_idle(&self) -> bool {
        self.proposed.is_empty()
    }

    pub fn join(&mut self, name: NodeName) -> (NodeId, Arc<RackView>) {
        self.joins += 1;
        let token = Token(self.joins.into());
        let application =
            Application { token, name, address: String::new(), capacity_bytes: 1 << 30, cpus: 1 };
        let Reply::Joined(node) = self.apply(Command::Join(application)) else {
            panic!("{name} was refused")
        };
        (node, self.view().clone())
    }

    pub fn apply(&mut self, command: Command) -> Reply {
        self.state.apply(Timestamp(0), command)
    }
}

impl World {
    pub fn reaches_manager(&self, name: NodeName) -> bool {
        self.faults.is_running(MANAGER)
            && self.faults.passes(name, MANAGER)
            && self.faults.passes(MANAGER, name)
    }

    pub fn run_manager(&mut self) {
        self.observe_map();
        if !self.faults.is_running(MANAGER) {
            return;
        }
        let changes = std::mem::take(&mut self.manager.proposed);
        for change in &changes {
            let what = match change {
                MemberChange::Suspect(_) => "suspicions",
                MemberChange::Fence { .. } => "fences",
                MemberChange::Filled(..) => "reports of finished copies",
                _ => "nodes restored or ready",
            };
            self.note(what, format_args!("{change:?}"));
        }
        self.manager.apply(Command::Members(changes));
        self.observe_map();

        let view = self.manager.view().clone();
        self.manager.detector.tick(TICK * self.tick as u32, &view, true);
        for (&name, member) in &view.members {
            let node = NodeId { name, incarnation: member.incarnation };
            if !self.is_alive(node) {
                if self.faults.refuses_connections(name) {
                    self.manager.detector.refused(node);
                }
            } else if self.faults.is_running(name) && self.faults.passes(name, MANAGER) {
                let filled = self.memory.get(&name).map(|machine| machine.node.filled()).unwrap_or_default();
                let status = NodeStatus { ready: true, filled, ..NodeStatus::default() };
                let unreachable = self.unreachable_from(node);
                self.manager.detector.heard(Heartbeat {
                    node,
                    epoch: view.epoch,
                    status,
                    unreachable,
                    unheard: Vec::new(),
                });
            }
        }
        self.manager.proposed = self.manager.detector.verdicts(&self.manager.state.members);
    }

    /// The manager's newest view, if it can get to this node. Those in between are skipped.
    pub fn view_for(&self, name: NodeName) -> Option<Arc<RackView>> {
        (self.faults.is_running(MANAGER) && self.faults.passes(MANAGER, name))
            .then(|| self.manager.view().clone())
    }
}
