//! What goes wrong, and for how long.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use sk_manager::state::Command;
use sk_memory::store::Contents;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::memory::JobKey;
use sk_protocol::page::PAGE_BYTES;

use crate::manager::MANAGER;
use crate::world::World;

/// Lasting faults are kept with the tick at which they end.
pub struct Faults {
    /// In half of the seeds only one memory node ever fails, and then nothing at all may be lost.
    pub only_victim: Option<NodeName>,
    names: Vec<NodeName>,
    mean_gap_ticks: u32,
    halted: BTreeMap<NodeName, (u64, Halt)>,
    /// Each in one direction.
    cuts: BTreeMap<(NodeName, NodeName), u64>,
    draining: BTreeMap<NodeName, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Halt {
    Paused,
    Crashed,
    /// Looks like a pause, and ends like a crash.
    PoweredOff,
}

impl Faults {
    pub fn new(rng: &mut SmallRng, machines: &BTreeSet<NodeName>) -> Self {
        let victim = machines.iter().copied().filter(|name| name.role == Role::Memory).choose(rng);
        Self {
            only_victim: victim.filter(|_| rng.random()),
            names: machines.iter().copied().chain([MANAGER]).collect(),
            mean_gap_ticks: rng.random_range(1..10),
            halted: BTreeMap::new(),
            cuts: BTreeMap::new(),
            draining: BTreeMap::new(),
        }
    }

    pub fn is_running(&self, name: NodeName) -> bool {
        !self.halted.contains_key(&name)
    }

    pub fn refuses_connections(&self, name: NodeName) -> bool {
        self.halted.get(&name).is_none_or(|&(_, halt)| halt == Halt::Crashed)
    }

    pub fn passes(&self, from: NodeName, to: NodeName) -> bool {
        !self.cuts.contains_key(&(from, to))
    }

    pub fn delivers(&self, from: NodeName, to: NodeName) -> bool {
        self.passes(from, to) && self.is_running(to)
    }

    fn may_fail(&self, name: NodeName) -> bool {
        name.role != Role::Memory || self.only_victim.is_none_or(|victim| victim == name)
    }
}

impl World {
    pub fn draw_fault(&mut self) {
        if !self.rng.random_ratio(1, self.faults.mean_gap_ticks) {
            return;
        }
        let [name, other] =
            [(); 2].map(|()| *self.faults.names.choose(&mut self.rng).expect("there are machines"));
        let ticks = *[1, 3, 6, 12, 25, 50].choose(&mut self.rng).expect("there are lengths");
        let may_fail = self.faults.may_fail(name);
        match self.rng.random_range(0..12) {
            0 | 1 if may_fail => self.halt(name, Halt::Paused, ticks),
            2 if may_fail && name != MANAGER => self.halt(name, Halt::Crashed, ticks),
            3 if may_fail && name != MANAGER => self.halt(name, Halt::PoweredOff, ticks),
            // Either end of a cut between two nodes may be fenced.
            4..7 if may_fail && self.faults.may_fail(other) && name != other => {
                self.note("one-way cuts", format_args!("{name} to {other} for {ticks}"));
                self.faults.cuts.insert((name, other), self.tick + ticks);
            }
            7 if name.role == Role::Memory && self.faults.is_running(MANAGER) => {
                self.note("drains", format_args!("{name} for {ticks}"));
                self.manager.apply(Command::Drain { node: name, draining: true });
                self.faults.draining.insert(name, self.tick + ticks);
            }
            8 if may_fail => drop(self.corrupt_a_page(name)),
            9 => {
                self.note("delays", format_args!("{name} for {ticks}"));
                self.delay_links(ticks, |from, to| from.name == name || to.name == other);
            }
            _ => {
                self.note("broken connections", format_args!("from {name} or to {other}"));
                self.break_links(|from, to| from.name == name || to.name == other);
            }
        }
    }

    fn halt(&mut self, name: NodeName, halt: Halt, ticks: u64) {
        let what = match (halt, name.role) {
            (_, Role::Manager) => "spells without a manager",
            (Halt::Paused, _) => "pauses",
            _ => "crashes",
        };
        self.note(what, format_args!("{name} {halt:?} for {ticks}"));
        if name.role == Role::Memory && !self.manager.view().placement.is_settled() {
            self.count("memory nodes that failed during a repair");
        }
        self.faults.halted.insert(name, (self.tick + ticks, halt));
        if halt != Halt::Paused {
            self.stop(name);
        }
    }

    fn corrupt_a_page(&mut self, name: NodeName) -> Option<()> {
        let store = self.memory.get(&name)?.store.clone();
        let machine = self.compute.values().choose(&mut self.rng)?;
        let (&attempt, job) = machine.jobs.iter().choose(&mut self.rng)?;
        let page = job.spaces.values().flat_map(|space| space.pages.values()).choose(&mut self.rng)?.version;
        let (job, group) =
            (JobKey { attempt, owner: machine.id }, store.group_of(attempt, page.number.region()));
        let mut shards = store.shards_mut(group);
        let shard = shards.get_mut(&job).filter(|shard| shard.frame(page).is_some())?;
        shard.set_contents(page, Contents::Held(vec![0xba; PAGE_BYTES].into()));
        self.history.corrupted(job, page);
        self.note("corrupted pages", format_args!("{name} {page:?}"));
        Some(())
    }

    pub fn end_due_faults(&mut self) {
        self.end_faults(self.tick);
    }

    pub fn heal(&mut self) {
        self.trace(format_args!("all faults heal"));
        self.end_faults(u64::MAX);
    }

    fn end_faults(&mut self, now: u64) {
        self.faults.halted.retain(|_, &mut (end, _)| end > now);
        self.faults.cuts.retain(|_, &mut end| end > now);
        if self.faults.is_running(MANAGER) {
            for (node, _) in self.faults.draining.extract_if(.., |_, &mut end| end <= now) {
                self.manager.apply(Command::Drain { node, draining: false });
            }
        }
    }
}
