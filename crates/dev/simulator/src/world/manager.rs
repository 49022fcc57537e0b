//! The manager's real state, and a real detector for each of its three replicas.

use std::sync::Arc;

use rand::rngs::SmallRng;
use sk_manager::detector::{Detector, Sickness, Timing};
use sk_manager::leader::Leader;
use sk_manager::state::{Application, Command, MemberChange, Members, RackState, Reply};
use sk_protocol::ids::{Incarnation, NodeId, NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::manager::{Heartbeat, NodeStatus, Token};
use sk_protocol::memory::JobKey;
use sk_protocol::placement::{Filled, PlacementMap};
use sk_protocol::version::Version;
use sk_protocol::view::RackView;

use super::consensus::Group;
use super::{Checked, RETURNS, World, time};

pub struct Manager {
    pub group: Group,
    /// What the leader's clock says, which anybody may set.
    pub wall_clock: Timestamp,
    state: RackState,
    /// The policy that runs on the leader, and the term in which it took over.
    leader: (u64, Leader),
    replicas: [Replica; 3],
    /// Verdicts wait here for consensus, with their term and the tick at which they were made.
    proposed: Option<(u64, u64, Vec<MemberChange>)>,
    /// Each with the tick at which it arrives, and where.
    heartbeats: Vec<(u64, NodeName, Heartbeat)>,
    joins: u64,
}

struct Replica {
    detector: Detector,
    view: Arc<RackView>,
}

impl Manager {
    pub fn new(group_count: u16, timing: Timing, version: Version, rng: &mut SmallRng) -> Self {
        let mut state = RackState::default();
        Arc::make_mut(&mut state.members.view).version = version;
        Arc::make_mut(&mut state.members.view).placement = PlacementMap::with_groups(group_count);
        let group = Group::new(Role::Manager, rng);
        let replicas = (group.replicas).map(|name| Replica {
            detector: Detector::new(name, 3, timing),
            view: state.members.view.clone(),
        });
        Self {
            leader: (group.term, Leader::new(state.clone())),
            group,
            wall_clock: Timestamp(1 << 40),
            state,
            replicas,
            proposed: None,
            heartbeats: Vec::new(),
            joins: 0,
        }
    }

    pub fn members(&self) -> &Members {
        &self.state.members
    }

    pub fn view(&self) -> &Arc<RackView> {
        &self.state.members.view
    }

    pub fn is_idle(&self) -> bool {
        let has_no_doubts = |replica: &Replica| {
            self.view().members.keys().all(|&name| replica.detector.sickness(name).is_none())
        };
        self.proposed.is_none() && self.replicas.iter().all(has_no_doubts)
    }

    pub fn has_probationers(&self) -> bool {
        let holds_any = |replica: &Replica| {
            let mut names = self.view().members.keys();
            names.any(|&name| matches!(replica.detector.sickness(name), Some(Sickness::Probation(_))))
        };
        self.replicas.iter().any(holds_any)
    }

    pub fn join(&mut self, name: NodeName) -> (NodeId, Arc<RackView>) {
        self.joins += 1;
        let token = Token(self.joins.into());
        let application = Application {
            token,
            name,
            address: String::new(),
            capacity_bytes: 1 << 30,
            cpus: 1,
            at_least: Incarnation(0),
            is_returning: false,
            isolation_limit: Default::default(),
        };
        let Reply::Joined(node) = self.apply(Command::Join(application)) else {
            panic!("{name} was refused")
        };
        (node, self.view().clone())
    }

    pub fn apply(&mut self, command: Command) -> Reply {
        if self.leader.0 != self.group.term {
            self.leader = (self.group.term, Leader::new(self.state.clone()));
        }
        self.leader.1.commit_to(&mut self.state, (self.wall_clock, 0), None, command.into())
    }

    /// The simulated jobs are in no queue, so this changes the view directly.
    pub fn list(&mut self, job: JobKey, is_listed: bool) {
        let view = Arc::make_mut(&mut self.state.members.view);
        view.checkpoints.remove(&job);
        view.checkpoints.extend(is_listed.then_some(job));
        view.epoch.0 += 1;
        self.leader.1 = Leader::new(self.state.clone());
    }

    fn replica(&mut self, name: NodeName) -> &mut Replica {
        &mut self.replicas[usize::from(name.index)]
    }
}

impl World {
    pub fn reaches_manager(&self, name: NodeName) -> bool {
        self.manager.group.request_ticks(name, true, &self.faults).is_some()
    }

    pub fn run_manager(&mut self) -> Checked {
        self.observe_map();
        if self.manager.group.tick(self.tick, &self.faults, &mut self.rng) {
            self.note("handovers by the manager's leader", format_args!(""));
        }
        self.commit_verdicts()?;
        let replicas = self.manager.group.replicas;
        for name in replicas {
            self.run_replica(name);
        }
        self.send_heartbeats();
        let arrived = self.manager.heartbeats.extract_if(.., |(due, ..)| *due <= self.tick);
        for (_, to, beat) in arrived.filter(|(_, to, _)| self.faults.is_running(*to)) {
            self.manager.replicas[usize::from(to.index)].detector.heard(beat);
        }
        let leader = self.manager.group.leader().filter(|&leader| self.faults.is_running(leader));
        if let Some(leader) = leader.filter(|_| self.manager.proposed.is_none()) {
            let verdicts =
                self.manager.replicas[usize::from(leader.index)].detector.verdicts(self.manager.members());
            verdicts.iter().try_for_each(|verdict| self.check_last_copy(verdict))?;
            self.manager.proposed =
                (!verdicts.is_empty()).then_some((self.manager.group.term, self.tick, verdicts));
        }
        Ok(())
    }

    fn commit_verdicts(&mut self) -> Checked {
        let Manager { group, proposed, .. } = &mut self.manager;
        proposed.take_if(|(term, ..)| *term != group.term);
        let is_due = |made| group.commit_ticks(&self.faults).is_some_and(|ticks| self.tick > made + ticks);
        let Some((.., changes)) = proposed.take_if(|(_, made, _)| is_due(*made)) else { return Ok(()) };
        for change in &changes {
            let what = match change {
                MemberChange::Suspect(_) => "suspicions",
                MemberChange::Fence { .. } => "fences",
                MemberChange::Filled(node, filled) if self.is_returning(*node, filled) => RETURNS,
                MemberChange::Filled(..) => "reports of finished copies",
                MemberChange::Restore(_) => "nodes restored",
                _ => "other news of nodes",
            };
            self.note(what, format_args!("{change:?}"));
            self.check_verdict(change)?;
        }
        self.manager.apply(Command::Members(changes));
        self.observe_map();
        Ok(())
    }

    fn is_returning(&self, node: NodeId, filled: &[Filled]) -> bool {
        filled.iter().any(|filled| self.manager.view().placement.group(filled.group).returning == Some(node))
    }

    fn run_replica(&mut self, name: NodeName) {
        if !self.faults.is_running(name) {
            return;
        }
        if self.manager.group.is_current(name, &self.faults) {
            self.manager.replica(name).view = self.manager.view().clone();
        }
        let (view, has_leader) =
            (self.manager.replica(name).view.clone(), self.manager.group.has_leader(name, self.tick));
        self.manager.replica(name).detector.tick(time(self.tick), &view, has_leader);
        for (&peer, member) in &view.members {
            let node = NodeId { name: peer, incarnation: member.incarnation };
            let is_in_reach = || self.faults.passes(name, peer) && self.faults.passes(peer, name);
            if self.id_of(peer).is_none() && self.faults.refuses_connections(peer) && is_in_reach() {
                self.manager.replica(name).detector.refused(node);
            }
        }
        let unheard = self.manager.replica(name).detector.testimony(&view);
        let handicap = self.manager.replica(name).detector.handicap(&view);
        self.manager.group.set_handicap(name, handicap);
        let (node, status) = (NodeId { name, incarnation: Incarnation(0) }, NodeStatus::default());
        if self.is_time_to_beat(name) {
            self.send(Heartbeat {
                node,
                epoch: view.epoch,
                view_digest: None,
                status,
                unreachable: Vec::new(),
                unheard,
            });
        }
    }

    fn send_heartbeats(&mut self) {
        let view = self.manager.view().clone();
        for &name in view.members.keys() {
            if let Some(node) =
                self.id_of(name).filter(|_| self.faults.is_running(name) && self.is_time_to_beat(name))
            {
                let filled = self.memory.get(&name).map(|machine| machine.node.filled()).unwrap_or_default();
                let room = self.memory.get(&name).and_then(|machine| machine.room);
                let ready = name.role != Role::Compute || self.names.has_had_a_session(node);
                let status = NodeStatus { ready, filled, room, ..NodeStatus::default() };
                let unreachable = self.probes.complaints_of(node);
                self.send(Heartbeat {
                    node,
                    epoch: view.epoch,
                    view_digest: None,
                    status,
                    unreachable,
                    unheard: Vec::new(),
                });
            }
        }
    }

    fn is_time_to_beat(&self, name: NodeName) -> bool {
        (self.tick + u64::from(name.index)).is_multiple_of(self.pace.ticks_per_heartbeat)
    }

    /// TCP needs both directions.
    fn send(&mut self, beat: Heartbeat) {
        let from = beat.node.name;
        for to in
            self.manager.group.replicas.into_iter().filter(|&to| self.faults.round_trip(from, to).is_some())
        {
            self.manager.heartbeats.push((self.tick + self.faults.delay(from, to), to, beat.clone()));
        }
    }

    /// The manager's newest view, if it can get to this node. Those in between are skipped.
    pub fn view_for(&self, name: NodeName) -> Option<Arc<RackView>> {
        let group = &self.manager.group;
        let brings_it = |&replica: &NodeName| {
            self.faults.round_trip(replica, name).is_some()
                && self.tick.is_multiple_of(self.faults.delay(replica, name) + 1)
                && group.is_current(replica, &self.faults)
        };
        group.replicas.iter().any(brings_it).then(|| self.manager.view().clone())
    }
}
