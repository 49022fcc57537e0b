//! One seed's rack, and the loop that picks what happens next.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use sk_protocol::ids::{NodeId, NodeName, Role};

use crate::Tally;
use crate::checks::History;
use crate::compute::ComputeMachine;
use crate::faults::Faults;
use crate::manager::Manager;
use crate::memory::MemoryMachine;
use crate::network::Network;

const STORMY_TICKS: u64 = 150;
/// The rack must be whole again this long after the last fault has healed.
const CALM_TICKS: u64 = 600;

/// A broken promise.
pub type Checked = Result<(), String>;

pub struct World {
    pub rng: SmallRng,
    pub tick: u64,
    pub manager: Manager,
    pub network: Network,
    pub memory: BTreeMap<NodeName, MemoryMachine>,
    pub compute: BTreeMap<NodeName, ComputeMachine>,
    /// The machines that are switched off, or have yet to join.
    pub stopped: BTreeSet<NodeName>,
    pub faults: Faults,
    pub history: History,
    tally: Tally,
    is_traced: bool,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let memory = (0..rng.random_range(2..=5)).map(|index| NodeName::new(Role::Memory, index));
        let compute = (0..rng.random_range(1..=2)).map(|index| NodeName::new(Role::Compute, index));
        let stopped: BTreeSet<_> = memory.chain(compute).collect();
        Self {
            tick: 0,
            manager: Manager::new(rng.random_range(1..=6)),
            network: Network::default(),
            memory: BTreeMap::new(),
            compute: BTreeMap::new(),
            faults: Faults::new(&mut rng, &stopped),
            stopped,
            history: History::default(),
            tally: Tally::new(),
            is_traced,
            rng,
        }
    }

    pub fn run(mut self) -> Result<Tally, String> {
        self.settle()?;
        let steps = self.rng.random_range(10..120);
        for _ in 0..STORMY_TICKS {
            self.advance_clock();
            self.draw_fault();
            (0..steps).try_for_each(|_| self.step(true))?;
        }
        self.heal();
        self.settle()?;
        self.check_final_state()?;
        self.count("seeds passed");
        Ok(self.tally)
    }

    fn settle(&mut self) -> Checked {
        for _ in 0..CALM_TICKS {
            self.advance_clock();
            (0..100).try_for_each(|_| self.step(false))?;
            if self.unfinished().is_none() {
                return Ok(());
            }
        }
        self.unfinished().map_or(Ok(()), |what| Err(format!("long after the faults had healed, {what}")))
    }

    fn advance_clock(&mut self) {
        self.tick += 1;
        self.end_due_faults();
        self.start_machines();
        self.tend_links();
        self.run_manager();
    }

    fn step(&mut self, takes_work: bool) -> Checked {
        match self.rng.random_range(0..10) {
            0..6 => self.deliver(),
            6..8 => self.pick_running(Role::Memory).into_iter().for_each(|name| self.step_memory(name)),
            _ => {
                if let Some(name) = self.pick_running(Role::Compute) {
                    self.step_compute(name, takes_work)?;
                }
            }
        }
        self.check_acknowledged_writes()
    }

    fn start_machines(&mut self) {
        for name in self.stopped.clone() {
            if self.faults.is_running(name) && self.reaches_manager(name) {
                self.stopped.remove(&name);
                let (id, view) = self.manager.join(name);
                self.observe_map();
                self.note("joins", format_args!("{id:?}"));
                match name.role {
                    Role::Memory => drop(self.memory.insert(name, MemoryMachine::new(id, view))),
                    _ => drop(self.compute.insert(name, ComputeMachine::new(id, view))),
                }
            }
        }
    }

    /// Whatever it had sent may still arrive.
    pub fn stop(&mut self, name: NodeName) {
        self.memory.remove(&name);
        self.compute.remove(&name);
        self.stopped.insert(name);
        self.break_links(|from, to| from.name == name || to.name == name);
    }

    pub fn id_of(&self, name: NodeName) -> Option<NodeId> {
        let memory = self.memory.get(&name).map(|machine| machine.node.id());
        memory.or(self.compute.get(&name).map(|machine| machine.id))
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.id_of(node.name) == Some(node)
    }

    pub fn started(&self) -> Vec<NodeName> {
        self.memory.keys().chain(self.compute.keys()).copied().collect()
    }

    fn pick_running(&mut self, role: Role) -> Option<NodeName> {
        let name = match role {
            Role::Memory => self.memory.keys().choose(&mut self.rng),
            _ => self.compute.keys().choose(&mut self.rng),
        };
        name.copied().filter(|&name| self.faults.is_running(name))
    }

    pub fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    pub fn note(&mut self, what: &'static str, detail: Arguments) {
        self.count(what);
        self.trace(format_args!("{what}: {detail}"));
    }

    pub fn trace(&self, line: Arguments) {
        if self.is_traced {
            println!("{:>4} {line}", self.tick);
        }
    }
}
