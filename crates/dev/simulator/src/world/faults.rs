//! What goes wrong, and for how long.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use sk_manager::state::{Command, MemberChange};
use sk_memory::store::{Compressed, Contents};
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::memory::JobKey;
use sk_protocol::page::PAGE_BYTES;

use super::World;
use super::room::{DAMAGE, StoreFault};
use super::sickness::Sickness;

/// Lasting faults are kept with the tick at which they end.
pub struct Faults {
    /// In sicknesses and half of the storms, only one memory node ever fails, and then nothing at all may be lost.
    pub only_victim: Option<NodeName>,
    /// Beside that node's failures, any memory node may be suspected for no reason, any number of times.
    pub has_false_verdicts: bool,
    pub sickness: Option<Sickness>,
    tick: u64,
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
    pub fn new(
        rng: &mut SmallRng,
        machines: &BTreeSet<NodeName>,
        is_stormy: bool,
        has_false_verdicts: bool,
    ) -> Self {
        let victim = machines.iter().copied().filter(|name| name.role == Role::Memory).choose(rng);
        Self {
            only_victim: victim.filter(|_| !is_stormy || has_false_verdicts || rng.random()),
            has_false_verdicts,
            sickness: None,
            tick: 0,
            names: machines
                .iter()
                .copied()
                .chain([Role::Manager, Role::Storage].map(|role| NodeName::new(role, 0)))
                .collect(),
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
            && !self.sickness.as_ref().is_some_and(|sickness| sickness.blocks(from, to, self.tick))
    }

    pub fn delay(&self, from: NodeName, to: NodeName) -> u64 {
        self.sickness.as_ref().map_or(0, |sickness| sickness.delay(from, to))
    }

    pub fn round_trip(&self, from: NodeName, to: NodeName) -> Option<u64> {
        (self.delivers(from, to) && self.delivers(to, from))
            .then(|| self.delay(from, to) + self.delay(to, from))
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
        let [names, others] = [(); 2].map(|()| self.draw_machines());
        let (name, other) = (names[0], others[0]);
        let has_pages_or_jobs = matches!(name.role, Role::Memory | Role::Compute);
        let ticks = *[1, 3, 6, 12, 25, 50].choose(&mut self.rng).expect("there are lengths");
        let may_fail = self.faults.may_fail(name);
        match self.rng.random_range(0..12) {
            0 | 1 if may_fail => names.iter().for_each(|&name| self.halt(name, Halt::Paused, ticks)),
            2 if may_fail && has_pages_or_jobs => self.halt(name, Halt::Crashed, ticks),
            3 if may_fail && has_pages_or_jobs => self.halt(name, Halt::PoweredOff, ticks),
            // Either end of a cut between two nodes may be taken out of service.
            4..7 if may_fail && self.faults.may_fail(other) && name != other => {
                self.note("one-way cuts", format_args!("{names:?} to {others:?} for {ticks}"));
                let links = names.iter().flat_map(|&from| others.iter().map(move |&to| (from, to)));
                self.faults
                    .cuts
                    .extend(links.filter(|(from, to)| from != to).map(|link| (link, self.tick + ticks)));
            }
            7 if name.role == Role::Memory && self.manager.group.leader().is_some() => {
                self.note("drains", format_args!("{name} for {ticks}"));
                self.manager.apply(Command::Drain { node: name, draining: true });
                self.faults.draining.insert(name, self.tick + ticks);
            }
            // A bad page is a second loss, if its other copy is on the node that fails while a false verdict stands.
            8 if may_fail && !self.faults.has_false_verdicts => drop(self.corrupt_a_page(name)),
            10 if self.rng.random_ratio(1, 4) => self.step_the_wall_clock(),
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

    /// As a full link does, it may also hold up what the node sends and gets.
    pub fn draw_false_verdict(&mut self) {
        if !self.faults.has_false_verdicts || !self.rng.random_ratio(1, 2 * self.faults.mean_gap_ticks) {
            return;
        }
        let Some(node) = self.memory.values().map(|machine| machine.node.id()).choose(&mut self.rng) else {
            return;
        };
        self.note("false verdicts", format_args!("{node:?}"));
        self.manager.apply(Command::Members(vec![MemberChange::Suspect(node)]));
        self.observe_map();
        let ticks = self.rng.random_range(0..6);
        self.delay_links(ticks, |from, to| from == node || to == node);
    }

    /// One node, or from one to all of a group's replicas.
    fn draw_machines(&mut self) -> Vec<NodeName> {
        let name = *self.faults.names.choose(&mut self.rng).expect("there are machines");
        if matches!(name.role, Role::Memory | Role::Compute) {
            return vec![name];
        }
        let count = self.rng.random_range(1..=3);
        (0..3).map(|index| NodeName::new(name.role, index)).choose_multiple(&mut self.rng, count)
    }

    pub fn step_the_wall_clock(&mut self) {
        let hours = self.rng.random_range(-2..=2);
        self.note("clock steps", format_args!("{hours} hours"));
        self.manager.wall_clock =
            Timestamp(self.manager.wall_clock.0.saturating_add_signed(hours * 3_600_000));
    }

    /// For good, as far as the sickness goes. It is a healthy one.
    pub fn switch_off_a_compute_node(&mut self) {
        let is_healthy =
            |name| self.faults.sickness.as_ref().is_none_or(|sickness| !sickness.machine.contains(&name));
        let healthy = self.compute.values().map(|machine| machine.id).filter(|node| is_healthy(node.name));
        if let Some(node) = healthy.choose(&mut self.rng) {
            self.bystanders.dead = Some((node, self.tick));
            self.halt(node.name, Halt::PoweredOff, u32::MAX.into());
        }
    }

    fn halt(&mut self, name: NodeName, halt: Halt, ticks: u64) {
        let what = match (halt, name.role) {
            (_, Role::Manager) => "pauses of a manager",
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
        let (store, hardware) =
            self.memory.get(&name).map(|one| (one.store.clone(), one.hardware.clone()))?;
        let machine = self.compute.values().choose(&mut self.rng)?;
        let (&attempt, job) = machine.jobs.iter().choose(&mut self.rng)?;
        let page = job.spaces.values().flat_map(|space| space.pages.values()).choose(&mut self.rng)?;
        let (page, contents) = (page.version, page.contents.clone());
        let (job, group) =
            (JobKey { attempt, owner: machine.id }, store.group_of(attempt, page.number.region()));
        self.count_by_form(DAMAGE, name, job, page);
        let mut shards = store.shards_mut(group);
        let shard = shards.get_mut(&job).filter(|shard| shard.has(page))?;
        match shard.contents(page) {
            // Its neighbours are then lost with it, which only a lone victim may do unrecorded.
            Some(Contents::Spilled(slot)) if self.faults.only_victim.is_some() && self.rng.random() => {
                hardware.make_unreadable(slot.number())
            }
            Some(Contents::Spilled(slot)) => hardware.corrupt(slot.number()),
            Some(Contents::Compressed(intact)) => {
                let byte = self.rng.random_range(0..intact.bytes());
                *hardware.next_fault.lock().unwrap() = Some(StoreFault::FlippedBit(byte));
                let packed = Compressed::pack(&[&contents], &*hardware);
                *hardware.next_fault.lock().unwrap() = None;
                shard.set_contents(page, Contents::Compressed(packed?.pop()??));
            }
            _ => shard.set_contents(page, Contents::Held(vec![0xba; PAGE_BYTES].into())),
        }
        self.history.corrupted(job, page);
        self.note("corrupted pages", format_args!("{name} {page:?}"));
        Some(())
    }

    pub fn end_due_faults(&mut self) {
        self.faults.tick = self.tick;
        self.faults.sickness.iter_mut().for_each(|sickness| sickness.run(self.tick, &mut self.rng));
        self.end_faults(self.tick);
    }

    pub fn heal(&mut self) {
        self.trace(format_args!("all faults heal"));
        self.faults.sickness = None;
        self.end_faults(u64::MAX);
    }

    fn end_faults(&mut self, now: u64) {
        self.faults.halted.retain(|_, &mut (end, _)| end > now);
        self.faults.cuts.retain(|_, &mut end| end > now);
        for (node, _) in self.faults.draining.extract_if(.., |_, &mut end| end <= now) {
            self.manager.apply(Command::Drain { node, draining: false });
        }
    }
}
