//! One seed's rack, and the loop that picks what happens next.

mod bystanders;
pub mod checkpoints;
mod checks;
mod compute;
mod consensus;
mod faults;
mod manager;
mod memory;
mod names;
mod network;
mod probes;
pub mod room;
mod sickness;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use sk_manager::detector::{TICK, Timing};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::memory::JobKey;
use sk_protocol::version::Versions;

use self::bystanders::Bystanders;
use self::checkpoints::Checkpoints;
use self::checks::History;
use self::compute::ComputeMachine;
use self::faults::Faults;
use self::manager::Manager;
use self::memory::MemoryMachine;
use self::names::NamesGroup;
use self::network::Network;
use self::probes::Probes;
use self::room::Size;
use crate::Tally;

/// In ticks.
pub const SECOND: u64 = 20;
/// Short, so that it passes within a sickness.
pub const GRACE_SECONDS: u64 = 8;
pub const FIRST_SEED_WITH_MOVES: u64 = 2000;
pub const FIRST_SEED_WITH_CHECKPOINTS: u64 = 4000;
/// Of each four runs of 2,000 seeds, the last has storms of false verdicts.
pub const FIRST_SEED_WITH_FALSE_VERDICTS: u64 = 6000;
pub const RETURNS: &str = "holders that returned and displaced a newcomer";
pub const TOLD_OF_LOSSES: &str = "jobs that were told of lost pages before they read any";
const STORMY_TICKS: u64 = 150;
const SICK_TICKS: u64 = 14 * SECOND;
/// The rack must be whole again this long after the last fault has healed, not counting the time that nodes are on probation.
const CALM_TICKS: u64 = 30 * SECOND;
/// The longest probation.
const PROBATION_TICKS: u64 = 300 * SECOND;

/// A broken promise.
pub type Checked = Result<(), String>;

pub fn time(tick: u64) -> Duration {
    TICK * tick as u32
}

#[derive(Clone, Copy)]
pub struct Pace {
    timing: Timing,
    pub ticks_per_heartbeat: u64,
}

impl Pace {
    /// So that every timeout passes many times in a storm.
    const HURRIED: Self = Self {
        timing: Timing {
            suspect_after: Duration::from_millis(200),
            fence_compute_after: Duration::from_millis(700),
            fence_others_after: Duration::from_millis(1500),
        },
        ticks_per_heartbeat: 1,
    };

    /// The clock by which memory nodes wait for a silent holder. It is as hurried as the managers' timeouts.
    pub fn patience_clock(&self, tick: u64) -> Duration {
        time(tick).mul_f64(Self::real().timing.suspect_after.div_duration_f64(self.timing.suspect_after))
    }

    fn real() -> Self {
        let config = RackConfig { grace_seconds: GRACE_SECONDS, ..RackConfig::default() };
        Self { timing: Timing::of(&config), ticks_per_heartbeat: 4 }
    }
}

pub struct World {
    is_stormy: bool,
    pub pace: Pace,
    pub rng: SmallRng,
    pub tick: u64,
    pub manager: Manager,
    pub names: NamesGroup,
    pub probes: Probes,
    pub bystanders: Bystanders,
    pub network: Network,
    pub memory: BTreeMap<NodeName, MemoryMachine>,
    pub compute: BTreeMap<NodeName, ComputeMachine>,
    /// The machines that are switched off, or have yet to join.
    pub stopped: BTreeSet<NodeName>,
    pub faults: Faults,
    pub sizes: BTreeMap<NodeName, Size>,
    pub history: History,
    /// Each job that is being moved, and its heir. `None` in a world where no job moves.
    pub moves: Option<BTreeMap<JobKey, JobKey>>,
    pub checkpoints: Checkpoints,
    tally: Tally,
    is_traced: bool,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let is_stormy = seed.is_multiple_of(2);
        let has_false_verdicts = is_stormy && seed % 8000 >= FIRST_SEED_WITH_FALSE_VERDICTS;
        // A rack needs a node to spare, if one is to be sick.
        let (pace, spares) = if is_stormy { (Pace::HURRIED, 0) } else { (Pace::real(), 1) };
        let fewest = 2 + spares + u16::from(has_false_verdicts);
        let memory = (0..rng.random_range(fewest..=5)).map(|index| NodeName::new(Role::Memory, index));
        let compute = (0..rng.random_range(1..=2) + spares).map(|index| NodeName::new(Role::Compute, index));
        // A quarter of the racks are being upgraded.
        let Versions { oldest, newest } = Versions::of_this_build();
        let version = if seed / 2 % 4 == 1 && !has_false_verdicts { oldest } else { newest };
        let stopped: BTreeSet<_> = memory.chain(compute).collect();
        Self {
            tick: 0,
            is_stormy,
            pace,
            manager: Manager::new(rng.random_range(1..=6), pace.timing, version, &mut rng),
            names: NamesGroup::new(&mut rng),
            probes: Probes::default(),
            bystanders: Bystanders::default(),
            network: Network::default(),
            memory: BTreeMap::new(),
            compute: BTreeMap::new(),
            faults: Faults::new(&mut rng, &stopped, is_stormy, has_false_verdicts),
            sizes: Size::draw(&mut rng, stopped.iter().copied()),
            stopped,
            history: History::default(),
            moves: (seed >= FIRST_SEED_WITH_MOVES).then(BTreeMap::new),
            checkpoints: Checkpoints::new(seed >= FIRST_SEED_WITH_CHECKPOINTS),
            tally: Tally::new(),
            is_traced,
            rng,
        }
    }

    pub fn run(mut self) -> Result<Tally, String> {
        self.settle()?;
        if self.is_stormy {
            self.weather_a_storm()?
        } else {
            self.bear_a_sickness()?
        }
        self.heal();
        self.starve_then_make_room()?;
        self.settle()?;
        self.check_slots()?;
        self.check_final_state()?;
        self.count("seeds passed");
        Ok(self.tally)
    }

    fn weather_a_storm(&mut self) -> Checked {
        let steps = self.rng.random_range(10..120);
        for _ in 0..STORMY_TICKS {
            self.advance_clock()?;
            self.draw_fault();
            self.draw_false_verdict();
            (0..steps).try_for_each(|_| self.step(true))?;
        }
        Ok(())
    }

    fn bear_a_sickness(&mut self) -> Checked {
        let sickness = self.draw_sickness();
        self.note("sick machines", format_args!("{sickness:?}"));
        self.faults.sickness = Some(sickness);
        let death = self.rng.random_range(0..3 * SICK_TICKS);
        for tick in 0..SICK_TICKS {
            self.advance_clock()?;
            if tick == death {
                self.switch_off_a_compute_node();
            }
            if self.rng.random_ratio(1, 100) {
                self.step_the_wall_clock();
            }
            // Work comes more slowly than it is done, so that a long wait is a stall and not a queue.
            (0..60).try_for_each(|step| self.step(step < 4))?;
            self.check_bystanders()?;
        }
        self.check_who_is_out()
    }

    fn settle(&mut self) -> Checked {
        let (began, mut deadline) = (self.tick, self.tick + CALM_TICKS);
        while self.tick < deadline && !self.run_calmly_until(1, |world| world.unfinished().is_none())? {
            if self.manager.has_probationers() && self.tick - began < PROBATION_TICKS {
                deadline += 1;
            }
        }
        self.unfinished().map_or(Ok(()), |what| Err(format!("long after the faults had healed, {what}")))
    }

    /// Returns whether that came in time.
    pub fn run_calmly_until(&mut self, ticks: u64, is_done: impl Fn(&Self) -> bool) -> Result<bool, String> {
        for _ in 0..ticks {
            self.advance_clock()?;
            (0..100).try_for_each(|_| self.step(false))?;
            if is_done(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn advance_clock(&mut self) -> Checked {
        self.tick += 1;
        self.end_due_faults();
        self.start_machines();
        self.tend_links();
        self.conclude_moves();
        self.tend_checkpoints()?;
        self.run_probes();
        self.run_manager()?;
        self.run_names()
    }

    fn step(&mut self, takes_work: bool) -> Checked {
        match self.rng.random_range(0..10) {
            0..6 => self.deliver(),
            6..8 => self
                .pick_running(Role::Memory)
                .into_iter()
                .for_each(|name| self.step_memory(name, takes_work)),
            _ => {
                if let Some(name) = self.pick_running(Role::Compute) {
                    self.step_compute(name, takes_work)?;
                }
            }
        }
        self.check_reported_losses()?;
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
        memory.or(self.compute.get(&name).map(|machine| machine.id)).or(self
            .names
            .members
            .get(&name)
            .copied())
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
