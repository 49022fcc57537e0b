//! The names group, leases and delegations, under seeded faults.
//!
//! The names group's state, the lapse of leases, and each node's holder and term are the shipped ones. Every answer,
//! from wherever it comes, must be [the truth](truth) at that instant, and steps must be saved in order.

mod group;
mod load;
mod node;
mod truth;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sk_consensus::StateMachine;
use sk_protocol::ids::{Incarnation, NodeId, NodeName, Role};
use sk_protocol::storage::{Disk, FileTime, NamesReply, NamesRequest, Query, SessionId};
use sk_storage::Command;

use self::group::{Group, Reply};
use self::node::Node;
use self::truth::{Check, Truth};
use crate::Tally;

const TICK: Duration = Duration::from_millis(1);
const FAULTY_TIME: Duration = Duration::from_secs(15);
const SETTLING_TIME_MAX: Duration = Duration::from_secs(60);

/// What the nodes and the names group have in common: time, chance, the network, and the checks.
pub struct Shared {
    now: Duration,
    random: SmallRng,
    /// Afterwards no new call is made either.
    has_faults: bool,
    is_traced: bool,
    /// The wall clock steps back and forth.
    skew_seconds: i64,
    /// By when they arrive, and the order in which they were sent.
    messages: BTreeMap<(Duration, u64), Message>,
    messages_ever: u64,
    truth: Truth,
    lapsed: BTreeSet<SessionId>,
    tally: Tally,
}

#[derive(Debug)]
enum Message {
    Request(SessionId, u64, NamesRequest),
    Reply(SessionId, u64, Reply),
}

impl Shared {
    fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    fn file_time(&self) -> FileTime {
        FileTime {
            seconds: 1000 + self.now.as_secs() as i64 + self.skew_seconds,
            nanoseconds: self.now.subsec_nanos(),
        }
    }

    fn post_request(&mut self, session: SessionId, id: u64, request: NamesRequest) {
        self.post(Message::Request(session, id, request));
    }

    fn post(&mut self, message: Message) {
        let milliseconds = match self.random.random_range(0..100) {
            0..3 if self.has_faults => return,
            3..5 if self.has_faults => self.random.random_range(0..3000),
            _ => self.random.random_range(0..4),
        };
        self.messages_ever += 1;
        self.messages.insert((self.now + Duration::from_millis(milliseconds), self.messages_ever), message);
    }
}

struct Machine {
    node: Node,
    frozen_until: Duration,
    cut_until: Duration,
}

pub struct World {
    shared: Shared,
    group: Group,
    machines: Vec<Machine>,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut shared = Shared {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            has_faults: true,
            is_traced,
            skew_seconds: 0,
            messages: BTreeMap::new(),
            messages_ever: 0,
            truth: Truth::default(),
            lapsed: BTreeSet::new(),
            tally: Tally::new(),
        };
        let mut group = Group::new();
        let machines = (0..shared.random.random_range(1..=3)).map(|index| {
            let id = NodeId { name: NodeName::new(Role::Compute, index), incarnation: Incarnation(1) };
            let node = Node::start(id, &mut group, &mut shared);
            Machine { node, frozen_until: Duration::ZERO, cut_until: Duration::ZERO }
        });
        Self { machines: machines.collect(), shared, group }
    }

    pub fn run(mut self) -> Result<Tally, String> {
        while self.shared.now < FAULTY_TIME {
            if self.shared.random.random_ratio(1, 600) {
                self.inject_fault();
            }
            self.tick()?;
        }
        self.shared.has_faults = false;
        while !self.has_settled() {
            if self.shared.now > FAULTY_TIME + SETTLING_TIME_MAX {
                return Err("a call never returned, or a step was never saved".into());
            }
            self.tick()?;
        }
        self.check_names_group()?;
        Ok(self.shared.tally)
    }

    fn inject_fault(&mut self) {
        let Shared { random, now, .. } = &mut self.shared;
        let index = random.random_range(0..self.machines.len());
        let (machine, until) =
            (&mut self.machines[index], *now + Duration::from_millis(random.random_range(0..4000)));
        let (kind, is_fenced) = (random.random_range(0..10), random.random_bool(0.4));
        match kind {
            0 => machine.frozen_until = until,
            1 | 2 => machine.cut_until = until,
            3 => machine.node.has_ended = true,
            4 => self.group.elect(self.shared.now),
            5 => self.shared.skew_seconds = random.random_range(-100..100),
            6 | 7 => self.group.toggle_room(),
            _ => self.group.restart_disk(Disk(random.random_range(0..3))),
        }
        if kind <= 2 && is_fenced {
            self.shared.count("fences of nodes that live on");
            _ = self.group.names.apply(Command::Fence(machine.node.id, self.shared.file_time()));
        }
        if self.shared.is_traced {
            println!(
                "{:?}: fault {kind} on node {index} until {until:?}, fenced: {is_fenced}",
                self.shared.now
            );
        }
    }

    fn tick(&mut self) -> Check {
        let (shared, group) = (&mut self.shared, &mut self.group);
        shared.now += TICK;
        let now = shared.now;
        group.tick(shared, now)?;
        for machine in self.machines.iter_mut().filter(|machine| now >= machine.frozen_until) {
            if machine.node.has_ended {
                let id =
                    NodeId { incarnation: Incarnation(machine.node.id.incarnation.0 + 1), ..machine.node.id };
                machine.node = Node::start(id, group, shared);
            }
            machine.node.act(shared, group)?;
        }
        while let Some(entry) = self.shared.messages.first_entry().filter(|entry| entry.key().0 <= now) {
            let message = entry.remove();
            self.deliver(message)?;
        }
        Ok(())
    }

    fn deliver(&mut self, message: Message) -> Check {
        let (Message::Request(session, ..) | Message::Reply(session, ..)) = message;
        let (shared, group) = (&mut self.shared, &mut self.group);
        let machine = self.machines.iter_mut().find(|machine| machine.node.session == session);
        if machine.as_ref().is_some_and(|machine| shared.now < machine.cut_until) {
            return Ok(());
        }
        if shared.is_traced {
            println!("{:?}: {message:?}", shared.now);
        }
        match (message, machine) {
            (Message::Request(_, id, request), _) => {
                let reply = group.answer(shared, request)?;
                shared.post(Message::Reply(session, id, reply));
            }
            // It waits in the socket.
            (message, Some(machine)) if shared.now < machine.frozen_until => {
                shared.messages_ever += 1;
                shared.messages.insert((machine.frozen_until, shared.messages_ever), message);
            }
            (Message::Reply(_, id, reply), Some(machine)) => machine.node.hear(shared, group, id, reply),
            (Message::Reply(..), None) => {}
        }
        Ok(())
    }

    fn has_settled(&self) -> bool {
        let is_done =
            |machine: &Machine| machine.node.is_idle() || !self.group.names.has_session(machine.node.session);
        self.machines.iter().all(is_done) && self.group.names.leases().lapsing().next().is_none()
    }

    /// With every step saved, the names group has the truth.
    fn check_names_group(&self) -> Check {
        let (stored, truth) = (self.group.names.tree(), &self.shared.truth);
        if stored.inodes().len() != truth.tree.inodes().len() {
            return Err("the names group has other inodes than were made".into());
        }
        stored.inodes().try_for_each(|inode| {
            let list = Query::List { directory: inode.attributes.inode, after: Vec::new(), limit: 99 };
            truth.check_answer(&list, &stored.query(&list))?;
            truth.check_answer(
                &Query::Attributes(list.subject()),
                &Ok(NamesReply::Attributes(inode.attributes)),
            )
        })
    }
}
