//! Connections as TCP gives them: each in order, none in order with any other, and any may lose its tail.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::Rng;
use sk_protocol::ids::NodeId;
use sk_protocol::memory::{Change, Downstream, Hello, Session, Upstream, Writer};
use sk_protocol::page::PageVersion;
use sk_protocol::view::MemberState;

use super::World;
use crate::model::Frame;

/// A dialer gives up on a connection that has been stuck for this long.
const TIMEOUT_TICKS: u64 = 6;

#[derive(Default)]
pub struct Network {
    connections: Vec<Connection>,
    /// For each pair that has ever talked, its latest session.
    sessions: BTreeMap<(Writer, NodeId), Session>,
    damaged: BTreeSet<[u8; 12]>,
}

struct Connection {
    hello: Hello,
    to: NodeId,
    is_greeted: bool,
    /// Once the dialer has given it up, what is left of `down` may still arrive, and very late.
    is_open: bool,
    down: VecDeque<(Downstream, Vec<Frame>)>,
    up: VecDeque<Upstream>,
    stuck_ticks: u64,
    held_until: u64,
}

impl Network {
    pub fn forward(&mut self, from: Writer, to: NodeId, message: Downstream, frames: Vec<Frame>) {
        if !self.sessions.contains_key(&(from, to)) {
            self.dial(from, to);
        }
        if let Some(connection) = self.open(from, to) {
            connection.down.push_back((message, frames));
        }
    }

    pub fn reply(&mut self, from: NodeId, to: Writer, message: Upstream) {
        if let Some(connection) = self.open(to, from).filter(|connection| connection.is_greeted) {
            connection.up.push_back(message);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.connections.iter().all(|connection| connection.down.is_empty() && connection.up.is_empty())
    }

    fn open(&mut self, from: Writer, to: NodeId) -> Option<&mut Connection> {
        self.connections.iter_mut().find(|one| one.is_open && (one.hello.writer(), one.to) == (from, to))
    }

    fn dial(&mut self, from: Writer, to: NodeId) {
        let session = self.sessions.entry((from, to)).or_default();
        session.0 += 1;
        self.connections.push(Connection {
            hello: Hello { node: from.node, job: from.job, session: *session },
            to,
            is_greeted: false,
            is_open: true,
            down: VecDeque::new(),
            up: VecDeque::new(),
            stuck_ticks: 0,
            held_until: 0,
        });
    }
}

impl World {
    /// Delivers one message, if the connection that is drawn has one that can get through.
    pub fn deliver(&mut self) {
        let is_ready =
            |one: &Connection| one.held_until <= self.tick && !(one.down.is_empty() && one.up.is_empty());
        let ready = self.network.connections.iter().enumerate().filter(|(_, one)| is_ready(one));
        let Some((index, _)) = ready.clone().nth(self.rng.random_range(0..ready.count().max(1))) else {
            return;
        };
        let Connection { hello, to, ref up, .. } = self.network.connections[index];
        let from = hello.node;
        if up.is_empty() || self.rng.random() {
            self.deliver_down(index, from, to);
        } else if self.faults.delivers(to.name, from.name) {
            let message = self.network.connections[index].up.pop_front().expect("it is not empty");
            self.trace(format_args!("{} <- {}: {message:?}", from.name, to.name));
            self.act_on_memory(from.name, |node| node.handle_reply(to, message.clone()));
            self.note_missing_checkpoint(&message);
            self.end_job_without_room(from.name, &message);
            let mut loss = None;
            self.act_on_log(hello.writer(), |log| {
                loss = log.loss_in(&message);
                log.handle(to, message)
            });
            self.history.reported_losses.extend(loss);
        }
    }

    fn deliver_down(&mut self, index: usize, from: NodeId, to: NodeId) {
        if !self.is_alive(to) || !self.faults.delivers(from.name, to.name) {
            return;
        }
        let connection = &mut self.network.connections[index];
        let (node, hello) = (&mut self.memory.get_mut(&to.name).expect("it is alive").node, connection.hello);
        let mut is_welcome = std::mem::replace(&mut connection.is_greeted, true) || node.greet(hello);
        if is_welcome
            && let Some((message, frames)) = connection.down.pop_front_if(|(next, _)| node.is_ready_for(next))
        {
            self.trace(format_args!("{} -> {} ({}): {message:?}", from.name, to.name, hello.session));
            if self.refuses(to.name, hello, &message) {
                return;
            }
            if let Some((change, page)) = self.damage(from, &message) {
                self.act_on_memory(to.name, |node| node.reject(change, page));
                return;
            }
            self.history.received(to, &message);
            is_welcome =
                self.act_on_memory(to.name, |node| node.handle(hello, message, frames)) == Some(true);
        }
        if !is_welcome {
            self.count("connections refused as superseded or fenced");
            let connection = &mut self.network.connections[index];
            (connection.is_open, connection.down, connection.up) = Default::default();
        }
    }

    /// Now and then a page from a compute node arrives damaged. Twice would be the end of its job.
    fn damage<'a>(&mut self, from: NodeId, message: &'a Downstream) -> Option<(&'a Change, PageVersion)> {
        let Downstream::Change(change) = message else { return None };
        let &page = change.edit.pages().first().filter(|_| from == change.job.owner)?;
        (self.rng.random_ratio(1, 100) && self.network.damaged.insert(page.digest.0)).then(|| {
            self.note("pages damaged on their way", format_args!("{page:?}"));
            (change, page)
        })
    }

    pub fn break_links(&mut self, is_broken: impl Fn(NodeId, NodeId) -> bool) {
        self.break_connections(|one| is_broken(one.hello.node, one.to));
    }

    /// Its process is gone, so nobody dials again.
    pub fn end_links_of(&mut self, writer: Writer) {
        self.break_connections(|one| one.hello.writer() == writer);
        self.network.sessions.retain(|&(from, _), _| from != writer);
    }

    fn break_connections(&mut self, is_broken: impl Fn(&Connection) -> bool) {
        for one in self.network.connections.iter_mut().filter(|one| one.is_open && is_broken(one)) {
            one.is_open = false;
            one.up.clear();
            one.down.truncate(self.rng.random_range(0..=one.down.len()));
            one.held_until = self.tick + self.rng.random_range(0..20);
        }
    }

    pub fn delay_links(&mut self, ticks: u64, is_delayed: impl Fn(NodeId, NodeId) -> bool) {
        let delayed = self.network.connections.iter_mut().filter(|one| is_delayed(one.hello.node, one.to));
        delayed.for_each(|one| one.held_until = self.tick + ticks);
    }

    /// Does what the dialers do: gives up on stuck connections, and makes new ones.
    pub fn tend_links(&mut self) {
        let mut connections = std::mem::take(&mut self.network.connections);
        let mut stuck = Vec::new();
        connections.retain_mut(|one| {
            one.stuck_ticks = if self.connects(one.hello.node, one.to) { 0 } else { one.stuck_ticks + 1 };
            if one.is_open && one.stuck_ticks > TIMEOUT_TICKS && self.faults.is_running(one.hello.node.name) {
                stuck.push((one.hello.writer(), one.to));
            }
            // A slow link opens for one tick at a time.
            if let Some(sickness) = self.faults.sickness.as_ref().filter(|_| one.held_until < self.tick) {
                one.held_until = self.tick + sickness.transfer_ticks(one.hello.node.name, one.to.name);
            }
            one.is_open || (self.is_alive(one.to) && !one.down.is_empty())
        });
        self.network.connections = connections;
        self.break_connections(|one| stuck.contains(&(one.hello.writer(), one.to)));

        for (writer, to) in self.closed_pairs() {
            let from = writer.node;
            if self.connects(from, to) && self.seems_to_serve(from, to) {
                self.note("reconnections", format_args!("{} to {}", from.name, to.name));
                self.network.dial(writer, to);
                self.act_on_memory(from.name, |node| node.link_was_reset(to));
                self.act_on_log(writer, |log| log.link_was_reset(to));
            }
        }
    }

    /// The pairs of living nodes that had a connection and have none now.
    fn closed_pairs(&self) -> Vec<(Writer, NodeId)> {
        let is_open = |pair| {
            self.network.connections.iter().any(|one| one.is_open && (one.hello.writer(), one.to) == pair)
        };
        let pairs = self.network.sessions.keys().copied();
        pairs
            .filter(|&(from, to)| self.is_alive(from.node) && self.is_alive(to) && !is_open((from, to)))
            .collect()
    }

    /// Whether a request and its answer would both get through.
    pub fn connects(&self, from: NodeId, to: NodeId) -> bool {
        self.is_alive(to)
            && self.faults.delivers(from.name, to.name)
            && self.faults.delivers(to.name, from.name)
    }

    fn seems_to_serve(&self, observer: NodeId, node: NodeId) -> bool {
        let view = self.view_of(observer.name);
        let state = view.members.get(&node.name).map(|member| member.state);
        let is_needed = || view.placement.groups.iter().any(|group| group.chain().any(|other| other == node));
        (matches!(state, Some(MemberState::Up | MemberState::Draining)) || is_needed())
            && !view.is_fenced(node)
    }
}
