//! Inflicts faults and writes them down.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use sk_testkit::procfs::{self, Signal};

use super::machines::Machines;
use super::scenario::{Length, Scenario, Target};
use crate::check::{HANG_SECONDS, NEWS_SECONDS};
use crate::load::status::Status;
use crate::load::{Load, poll};
use crate::record::{Fault, Kind, Recorder, now, role};
use crate::worker::memory::is_a_workers_page;

const LONG: Duration = Duration::from_secs(7);

pub struct Saboteur<'a> {
    pub machines: &'a mut Machines,
    pub load: &'a Load,
    pub faults: Recorder,
    pub random: SmallRng,
}

impl Saboteur<'_> {
    pub fn inflict(&mut self, scenario: &Scenario) -> Result<()> {
        let nodes = self.choose(&scenario.targets, Vec::new())?;
        println!("{:.1} {:?} {nodes:?} {:?}", now(), scenario.kind, scenario.length);
        let mut faults = vec![self.strike(scenario.kind, nodes)?];
        let mut outcome = self.wait_out(&faults[0], scenario.length);
        if scenario.length == Length::ThenAnother && outcome.is_ok() {
            let others = self.choose(&scenario.targets, faults[0].nodes.clone())?;
            faults.push(self.strike(scenario.kind, others)?);
            outcome = self.wait_out(&faults[1], Length::Random);
        }
        for fault in faults {
            self.undo(&fault)?;
            self.faults.note(&Fault { ended: now(), ..fault });
        }
        outcome
    }

    pub fn wait_until_whole(&mut self) -> Result<()> {
        sleep(Duration::from_secs_f64(NEWS_SECONDS));
        let whole = poll(|| Status::of(&self.machines.rack).is_whole().then_some(()));
        self.machines.ensure_all_run()?;
        whole.context("the rack did not become whole again")
    }

    fn choose(&mut self, targets: &[Target], mut taken: Vec<String>) -> Result<Vec<String>> {
        let leaders = poll(|| {
            let status = Status::of(&self.machines.rack);
            Some((status.leader.clone()?, status.names_leader()?.name.clone()))
        });
        let (leader, names_leader) = leaders.context("a group has no leader")?;
        let spared = taken.len();
        for target in targets {
            let (of_role, favourite) = match target {
                Target::All => return Ok(Machines::names()),
                Target::Compute => ("compute", None),
                Target::Memory => ("memory", None),
                Target::Storage => ("storage", Some(&names_leader).filter(|_| self.random.random())),
                Target::Manager => ("manager", Some(&leader).filter(|_| self.random.random())),
                Target::Follower => ("manager", None),
                Target::NamesLeader => ("storage", Some(&names_leader)),
                Target::Leader => ("manager", Some(&leader)),
            };
            let free =
                Machines::names().into_iter().filter(|node| role(node) == of_role && !taken.contains(node));
            let free = free.filter(|node| *target != Target::Follower || *node != leader);
            let any = free.choose(&mut self.random).context("too many targets of one role")?;
            taken.push(favourite.filter(|node| !taken.contains(node)).cloned().unwrap_or(any));
        }
        Ok(taken.split_off(spared))
    }

    fn strike(&mut self, kind: Kind, mut nodes: Vec<String>) -> Result<Fault> {
        let machines = &*self.machines;
        let signal_all = |signal| nodes.iter().for_each(|node| machines.signal(node, signal));
        let began = now();
        match kind {
            Kind::Crash | Kind::OldDisk | Kind::EmptyDisk => signal_all(Signal::KILL),
            Kind::Freeze | Kind::PowerLoss => signal_all(Signal::STOP),
            Kind::CutOff => nodes.iter().try_for_each(|node| machines.network.unplug(node))?,
            Kind::CutLink => {
                nodes.shuffle(&mut self.random);
                machines.network.cut(&nodes[0], &nodes[1])?;
                if self.random.random() {
                    machines.network.cut(&nodes[1], &nodes[0])?;
                }
            }
            Kind::KillPagers => {
                nodes.iter().for_each(|node| kill_pagers(machines.pid(node), &mut self.random))
            }
            Kind::Corruption => {
                nodes.iter().try_for_each(|node| flip_bits(machines.pid(node), &mut self.random))?
            }
        }
        let struck = now();
        if kind == Kind::PowerLoss {
            nodes.iter().try_for_each(|node| machines.disks[node].cut_power())?;
            nodes.iter().try_for_each(|node| machines.network.unplug(node))?;
            nodes.iter().for_each(|node| machines.signal(node, Signal::KILL));
        }
        Ok(Fault { kind, nodes, began, struck, ended: struck })
    }

    fn wait_out(&mut self, fault: &Fault, length: Length) -> Result<()> {
        match length {
            Length::Random => sleep(Duration::from_millis(self.random.random_range(100..4000))),
            Length::Long => {
                sleep(LONG);
                // The checker will have something to say about the second case.
                poll(|| (!(2.0..HANG_SECONDS).contains(&self.load.longest_wait_seconds())).then_some(()));
            }
            Length::PastGrace => sleep(Duration::from_secs_f64(HANG_SECONDS)),
            Length::Replaced | Length::ThenAnother => {
                let replaced = |status: &Status| {
                    let mut victims = status.nodes.iter().filter(|node| fault.nodes.contains(&node.name));
                    status.fully_replicated && victims.all(|node| node.state == "down")
                };
                poll(|| Some(Status::of(&self.machines.rack)).filter(replaced))
                    .context("the node was not replaced")?;
            }
        }
        Ok(())
    }

    fn undo(&mut self, fault: &Fault) -> Result<()> {
        let machines = &mut *self.machines;
        for node in &fault.nodes {
            match fault.kind {
                Kind::KillPagers => {}
                Kind::Freeze => machines.signal(node, Signal::CONT),
                Kind::CutOff => machines.network.plug_in(node)?,
                Kind::CutLink => machines.network.mend(node)?,
                _ => machines.bury(node)?,
            }
        }
        for node in fault.nodes.iter().filter(|_| fault.kind.is_fatal()) {
            let disk = &machines.disks[node];
            match fault.kind {
                Kind::PowerLoss => disk.power_on().and(machines.network.plug_in(node))?,
                Kind::OldDisk => disk.restore()?,
                Kind::EmptyDisk => disk.wipe()?,
                _ => {}
            }
            machines.start(node)?;
        }
        Ok(())
    }
}

/// One or all of the tasks that page jobs: their agents and their shims.
fn kill_pagers(monitor: u32, random: &mut SmallRng) {
    let is_pager = |pid: &u32| matches!(&*procfs::name_of(*pid), "sk-agent" | "job-shim");
    let mut pagers: Vec<_> = procfs::descendants(monitor).into_iter().filter(is_pager).collect();
    pagers.shuffle(random);
    let count = if random.random() { 1 } else { pagers.len() };
    pagers.iter().take(count).for_each(|&pager| procfs::signal(pager, Signal::KILL));
}

/// In a tenth of the jobs' pages.
fn flip_bits(node: u32, random: &mut SmallRng) -> Result<()> {
    let memory = File::options().read(true).write(true).open(format!("/proc/{node}/mem"))?;
    let mut page = [0; 4096];
    for address in procfs::resident_pages(node) {
        if random.random_ratio(1, 10)
            && memory.read_exact_at(&mut page, address).is_ok()
            && is_a_workers_page(&page)
        {
            let offset = random.random_range(0..page.len());
            _ = memory.write_at(&[page[offset] ^ 1], address + offset as u64);
        }
    }
    Ok(())
}
