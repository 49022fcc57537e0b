//! The names group's real state and its rule for silent sessions. Each compute node has a session, which holds a lock.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use rand::rngs::SmallRng;
use sk_consensus::StateMachine;
use sk_consensus::Succession;
use sk_manager::state::Command as ManagerCommand;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::storage::{
    Change, ChangeId, FileTime, InodeId, Lock, LockFamily, LockMode, NamesReply, SessionHolder, SessionId,
};
use sk_protocol::view::MemberState;
use sk_storage::{Command, Names, Silences};

use super::consensus::Group;
use super::{Checked, GRACE_SECONDS, SECOND, World, time};

pub struct NamesGroup {
    pub group: Group,
    /// The storage nodes that have joined the rack.
    pub members: BTreeMap<NodeName, NodeId>,
    state: Names,
    /// The leader's, with its term and the tick at which that began.
    silences: (u64, u64, Silences),
    clients: BTreeMap<NodeId, Client>,
}

struct Client {
    session: SessionId,
    heard: u64,
}

impl NamesGroup {
    pub fn new(rng: &mut SmallRng) -> Self {
        let (members, state, silences, clients) = Default::default();
        Self { group: Group::new(Role::Storage, rng), members, state, silences, clients }
    }

    pub fn has_had_a_session(&self, node: NodeId) -> bool {
        self.clients.contains_key(&node)
    }
}

impl World {
    pub fn run_names(&mut self) -> Checked {
        for name in self.names.group.replicas {
            self.run_storage_node(name);
        }
        if self.names.group.tick(self.tick, &self.faults, &mut self.rng) {
            self.note("handovers by the names group's leader", format_args!(""));
        }
        if self.names.silences.0 != self.names.group.term {
            self.names.silences = (self.names.group.term, self.tick, Silences::default());
        }
        for node in Vec::from_iter(self.compute.values().map(|machine| machine.id)) {
            self.keep_session(node)?;
        }
        self.confirm_fences();
        self.end_silent_sessions()
    }

    fn run_storage_node(&mut self, name: NodeName) {
        let view = self.manager.view().clone();
        if self.names.members.get(&name).is_none_or(|&node| view.is_fenced(node))
            && self.reaches_manager(name)
        {
            self.names.members.insert(name, self.manager.join(name).0);
        }
        let mut replicas = self.manager.group.replicas.into_iter();
        let is_in_good_standing = replicas.any(|replica| self.faults.round_trip(name, replica).is_some())
            && view.members.get(&name).is_some_and(|member| member.state == MemberState::Up);
        self.names
            .group
            .set_handicap(name, if is_in_good_standing { 0 } else { Succession::HANDICAP_OF_THE_SICK });
    }

    fn keep_session(&mut self, node: NodeId) -> Checked {
        let waited = self.names.clients.get(&node).map_or(SECOND, |client| self.tick - client.heard);
        if waited < SECOND || self.names.group.request_ticks(node.name, true, &self.faults).is_none() {
            return Ok(());
        }
        let session =
            self.names.clients.get(&node).map(|client| client.session).or_else(|| self.open_session(node));
        match session.filter(|&session| self.names.state.has_session(session)) {
            Some(session) => {
                self.names.silences.2.heard(session);
                self.names.clients.insert(node, Client { session, heard: self.tick });
            }
            None => {
                self.check_death(node.name, "lost its session")?;
                self.stop(node.name);
            }
        }
        Ok(())
    }

    fn open_session(&mut self, node: NodeId) -> Option<SessionId> {
        let now = self.wall_clock();
        let open = Command::OpenSession { holder: SessionHolder::Node(node), token: 0, now };
        let Ok(NamesReply::Session(session, _)) = self.names.state.apply(open) else { return None };
        let lock = Lock {
            family: LockFamily::Flock,
            owner: 0,
            pid: 0,
            mode: LockMode::Shared,
            first: 0,
            last: u64::MAX,
        };
        let id = ChangeId { session, sequence: 0, finished_below: 0 };
        let change = Command::Change(id, Change::SetLock { inode: InodeId::FILES, lock }, None, now);
        self.names.state.apply(change).expect("shared locks never conflict");
        Some(session)
    }

    fn confirm_fences(&mut self) {
        let Some(leader) = self.manager.group.leader() else { return };
        let ticks = self
            .names
            .group
            .request_ticks(leader, true, &self.faults)
            .zip(self.manager.group.commit_ticks(&self.faults));
        if ticks.is_some_and(|(fence, report)| self.tick.is_multiple_of(fence + report + 1)) {
            for (name, incarnation) in self.manager.members().unconfirmed_fences.clone() {
                let node = NodeId { name, incarnation };
                _ = self.names.state.apply(Command::Fence(node, self.wall_clock()));
                self.manager.apply(ManagerCommand::FenceHolds(node));
                self.names
                    .clients
                    .retain(|client, _| client.name != name || client.incarnation > incarnation);
            }
        }
    }

    fn end_silent_sessions(&mut self) -> Checked {
        let is_due = time(self.tick).as_millis().is_multiple_of(Silences::TICK.as_millis());
        if !is_due || self.names.group.commit_ticks(&self.faults).is_none() {
            return Ok(());
        }
        let now = self.wall_clock();
        let NamesGroup { state, silences: (_, elected, silences), clients, .. } = &mut self.names;
        let silent = silences.tick(state, GRACE_SECONDS);
        silent.iter().for_each(|&session| _ = state.apply(Command::EndSession(session, now)));
        let is_overdue = |client: &Client| self.tick > client.heard.max(*elected) + GRACE_SECONDS * SECOND;
        let overdue =
            clients.iter().find(|(_, client)| is_overdue(client) && state.has_locks(client.session));
        if let Some((node, _)) = overdue.filter(|_| self.faults.sickness.is_some()) {
            return Err(format!(
                "{} still has its lock, a grace time after storage last heard it",
                node.name
            ));
        }
        silent.iter().for_each(|session| self.note("sessions ended for silence", format_args!("{session}")));
        Ok(())
    }

    fn wall_clock(&self) -> FileTime {
        (UNIX_EPOCH + Duration::from_millis(self.manager.wall_clock.0)).into()
    }
}
