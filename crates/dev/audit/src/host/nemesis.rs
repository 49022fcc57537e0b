//! Inflicts faults and writes them down.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use sk_testkit::procfs::{self, Signal};

use super::corruption::flip_bits;
use super::inspection::count_copies;
use super::machines::Machines;
use super::scenario::{Length, Scenario, Target};
use crate::check::{HANG_SECONDS, NEWS_SECONDS, OUTAGE_SECONDS};
use crate::load::status::Status;
use crate::load::{Load, MOVABLE_JOB, TIME_LIMIT_MINUTES, poll};
use crate::record::{Event, Fault, Inspection, Kind, LOGIN, Listing, PageInspection, Recorder, now, role};

const LONG: Duration = Duration::from_secs(7);
const LASTING: Duration = Duration::from_secs(14);
const STAGGER_MS_MAX: u64 = 800;
const DELAY: Duration = Duration::from_millis(500);
const LOSS: f64 = 0.05;
const THROTTLE_MBITS: u32 = 5;
const CLOCK_STEP_SECONDS: i64 = 2 * 60 * TIME_LIMIT_MINUTES as i64;

pub struct Nemesis<'a> {
    pub machines: &'a mut Machines,
    pub load: &'a Load,
    pub faults: Recorder,
    pub random: SmallRng,
    /// The faults so far, in words.
    pub history: Vec<String>,
    /// Whether a storage node has been struck since the disks were last inspected.
    pub doubts_disks: bool,
    /// The same for memory nodes and their pages.
    pub doubts_pages: bool,
}

impl Nemesis<'_> {
    pub fn inflict(&mut self, scenario: &Scenario) -> Result<()> {
        let nodes = self.choose(&scenario.targets, Vec::new())?;
        self.inflict_on(scenario, nodes)
    }

    /// As `status` advises, since a probation can outlast our patience. Each restart is a fault in the record.
    pub fn end_long_probations(&mut self) -> Result<()> {
        let restart = Scenario { kind: Kind::Crash, targets: vec![], peers: vec![], length: Length::Random };
        loop {
            sleep(Duration::from_secs_f64(NEWS_SECONDS));
            let held =
                Status::wait_for(&self.machines.rack, "the rack is whole but for probations", |status| {
                    let held = status.on_probation_beyond(LONG).filter(|_| status.fully_replicated);
                    (held.is_some() || status.is_whole()).then_some(held)
                })?;
            let Some(node) = held else { return Ok(()) };
            self.inflict_on(&restart, vec![node])?;
        }
    }

    fn inflict_on(&mut self, scenario: &Scenario, nodes: Vec<String>) -> Result<()> {
        let name = format!("{:?} of {} ({:?})", scenario.kind, nodes.join("+"), scenario.length);
        println!("{:.1} {name}", now());
        self.history.push(name);
        self.doubts_pages |= nodes.iter().any(|node| role(node) == "memory");
        self.doubts_disks |= nodes.iter().any(|node| role(node) == "storage");
        let late = self.choose_latecomers(scenario.length)?;
        let mut faults = vec![self.strike(scenario, nodes)?];
        let mut outcome = self.wait_out(&mut faults[0], scenario.length);
        if scenario.length == Length::ThenAnother && outcome.is_ok() {
            let others = self.choose(&scenario.targets, faults[0].nodes.clone())?;
            faults.push(self.strike(scenario, others)?);
            outcome = self.wait_out(&mut faults[1], Length::Random);
        }
        for fault in faults {
            let easing = Some(now());
            outcome =
                outcome.and(self.undo(&fault).and_then(|()| self.restart(&fault, scenario.length, &late)));
            self.faults.note(&Fault { ended: now(), easing, ..fault });
        }
        outcome
    }

    pub fn wait_until_whole(&mut self) -> Result<()> {
        sleep(Duration::from_secs_f64(NEWS_SECONDS));
        let is_whole = |status: &Status| status.is_whole() && (!self.doubts_disks || self.inspect(&[]));
        let whole = Status::wait_until(&self.machines.rack, "the rack is whole again", is_whole);
        self.doubts_disks = false;
        self.machines.ensure_all_run().and(whole)?;
        if std::mem::take(&mut self.doubts_pages) {
            self.inspect_pages();
        }
        self.machines.wait_for_orphans()
    }

    /// Notes what the memory nodes hold, if `status` claims throughout that all copies are there, and none is compressed or spilled.
    fn inspect_pages(&self) {
        let can_count = || {
            let status = Status::of(&self.machines.rack);
            status.fully_replicated && status.has_only_plain_pages()
        };
        let nodes = Machines::names().into_iter().filter(|node| role(node) == "memory");
        let nodes: Vec<_> = nodes.map(|node| self.machines.pid(&node)).collect();
        let inspection = can_count().then(|| {
            let (began, jobs) = (now(), super::page_copies::count(&nodes));
            Event::PageInspection(PageInspection { began, ended: now(), jobs })
        });
        inspection.filter(|_| can_count()).inspect(|inspection| self.load.note(inspection));
    }

    /// Notes what the storage nodes' disks hold, if `status` claims all copies throughout. Gives whether it does.
    fn inspect(&self, lost: &[String]) -> bool {
        let claims_all = || Status::of(&self.machines.rack).fully_replicated;
        let disks =
            self.machines.disks.iter().filter(|(node, _)| role(node) == "storage" && !lost.contains(node));
        let disks: Vec<_> = disks.map(|(_, disk)| disk.data_dir()).collect();
        let inspection = claims_all().then(|| {
            let (began, copies) = (now(), count_copies(&disks));
            Event::Inspection(Inspection { began, ended: now(), copies })
        });
        inspection.filter(|_| claims_all()).inspect(|inspection| self.load.note(inspection)).is_some()
    }

    /// Those that `recover` is to go on without.
    fn choose_latecomers(&mut self, length: Length) -> Result<Vec<String>> {
        if length != Length::Recovered {
            return Ok(Vec::new());
        }
        Status::wait_for(&self.machines.rack, "the names group has members", |status| {
            let member = status.nodes_with("names_member").choose(&mut self.random)?;
            let manager = status.nodes_of("manager").choose(&mut self.random)?;
            Some(vec![manager.name.clone(), member.name.clone()])
        })
    }

    fn choose(&mut self, targets: &[Target], mut taken: Vec<String>) -> Result<Vec<String>> {
        let (leader, names_leader) =
            Status::wait_for(&self.machines.rack, "both groups have a leader", |status| {
                Some((status.leader.clone()?, status.names_leader()?.name.clone()))
            })?;
        let first_compute = "compute-0".to_owned();
        let listings = targets.contains(&Target::Movable).then(|| self.machines.rack.json("jobs --active"));
        let listings: Vec<Listing> = listings.and_then(Result::ok).unwrap_or_default();
        let movable =
            listings.iter().filter(|job| job.name.starts_with(MOVABLE_JOB) && job.state == "RUNNING");
        let hosts = movable.filter_map(|job| job.node.as_ref());
        let spared = taken.len();
        for target in targets {
            let (of_role, favourite) = match target {
                Target::All => return Ok(Machines::names()),
                Target::Domain => {
                    ensure!(self.machines.has_domains, "striking a domain needs --domains");
                    return Ok(Machines::names()
                        .into_iter()
                        .filter(|node| Machines::domain_of(node) == 0)
                        .collect());
                }
                Target::Compute => ("compute", None),
                Target::Paging => ("compute", Some(&first_compute)),
                Target::Movable => {
                    ("compute", hosts.clone().filter(|node| !taken.contains(node)).choose(&mut self.random))
                }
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

    fn choose_peers(&mut self, scenario: &Scenario, nodes: &[String]) -> Vec<String> {
        let others = Machines::names().into_iter().chain([LOGIN.into()]).filter(|peer| !nodes.contains(peer));
        let is_chosen = |peer: &String| match &scenario.peers[..] {
            [] => self.random.random(),
            roles => roles.iter().any(|wanted| wanted == role(peer)),
        };
        if scenario.kind == Kind::CutFrom { others.filter(is_chosen).collect() } else { Vec::new() }
    }

    /// A compute node's outages are all as long as it must outlive.
    fn flap(&mut self, fault: &mut Fault, length: Duration) -> Result<()> {
        let network = &self.machines.network;
        while now() < fault.struck + length.as_secs_f64() {
            let has_jobs = fault.nodes.iter().any(|node| role(node) == "compute");
            let outage =
                if has_jobs { OUTAGE_SECONDS } else { self.random.random_range(0.2..OUTAGE_SECONDS) };
            let began = now();
            fault.nodes.iter().try_for_each(|node| network.unplug(node))?;
            sleep(Duration::from_secs_f64((began + outage - now()).max(0.0)));
            fault.nodes.iter().try_for_each(|node| network.plug_in(node))?;
            fault.outage = fault.outage.max(now() - began);
            sleep(Duration::from_millis(self.random.random_range(400..1500)));
        }
        Ok(())
    }

    fn strike(&mut self, scenario: &Scenario, mut nodes: Vec<String>) -> Result<Fault> {
        let (kind, peers) = (scenario.kind, self.choose_peers(scenario, &nodes));
        ensure!(kind != Kind::CutFrom || !peers.is_empty(), "there is nobody to cut {nodes:?} from");
        let machines = &*self.machines;
        let signal_all = |signal| nodes.iter().for_each(|node| machines.signal(node, signal));
        let began = now();
        match kind {
            Kind::Crash | Kind::OldDisk | Kind::EmptyDisk => {
                nodes.iter().for_each(|node| machines.kill(node))
            }
            // Sometimes only the monitor hangs.
            Kind::Freeze if self.random.random_ratio(1, 3) => signal_all(Signal::STOP),
            Kind::Freeze | Kind::PowerLoss => {
                nodes.iter().for_each(|node| machines.signal_machine(node, Signal::STOP))
            }
            Kind::FailedDisk => nodes.iter().try_for_each(|node| machines.disks[node].cut_power())?,
            Kind::CutOff => nodes.iter().try_for_each(|node| machines.network.unplug(node))?,
            Kind::CutLink => {
                nodes.shuffle(&mut self.random);
                let both_ways = [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])];
                machines.network.cut(&both_ways[..self.random.random_range(1..=2)])?;
            }
            Kind::CutFrom => {
                let ways = [0..1, 1..2, 0..2].choose(&mut self.random).cloned().expect("there are ways");
                let at_once = if scenario.length == Length::Spreading { 1 } else { peers.len().max(1) };
                for (index, peers) in peers.chunks(at_once).enumerate() {
                    sleep(if index == 0 { Duration::ZERO } else { LONG });
                    let outwards = nodes.iter().flat_map(|node| peers.iter().map(move |peer| (node, peer)));
                    let links =
                        outwards.flat_map(|(node, peer)| [(node, peer), (peer, node)][ways.clone()].to_vec());
                    machines.network.cut(&links.collect::<Vec<_>>())?;
                }
            }
            Kind::ClockStep => {
                nodes.iter().try_for_each(|node| machines.clocks.set_offset(node, CLOCK_STEP_SECONDS))?
            }
            Kind::Delay => {
                let inwards = DELAY * self.random.random_range(0..=1);
                nodes.iter().try_for_each(|node| machines.network.delay(node, DELAY, inwards, 0.0))?;
            }
            Kind::Loss => nodes
                .iter()
                .try_for_each(|node| machines.network.delay(node, Duration::ZERO, Duration::ZERO, LOSS))?,
            Kind::FullDisk => nodes.iter().try_for_each(|node| machines.disks[node].fill())?,
            Kind::Throttle => {
                let queue = Duration::from_millis(self.random.random_range(20..500));
                nodes.iter().try_for_each(|node| machines.network.throttle(node, THROTTLE_MBITS, queue))?;
            }
            Kind::Flap => {}
            Kind::Upgrade => unreachable!("no scenario names it"),
            Kind::KillPagers => {
                for node in &nodes {
                    let hit = poll(|| (kill_pagers(machines.pid(node), &mut self.random) > 0).then_some(()));
                    hit.with_context(|| format!("{node} has no pager to kill"))?;
                }
            }
            Kind::Corruption => {
                for node in &nodes {
                    let flip = || {
                        Some(flip_bits(machines.pid(node), &mut self.random))
                            .filter(|it| !matches!(it, Ok(0)))
                    };
                    poll(flip).with_context(|| format!("{node} has no page to damage"))??;
                }
            }
        }
        let struck = now();
        if kind == Kind::PowerLoss {
            nodes.iter().try_for_each(|node| machines.disks[node].cut_power())?;
            nodes.iter().try_for_each(|node| machines.network.unplug(node))?;
            nodes.iter().for_each(|node| machines.kill(node));
        }
        let is_domain = scenario.targets == [Target::Domain];
        Ok(Fault { kind, nodes, peers, is_domain, outage: 0.0, began, struck, ended: struck, easing: None })
    }

    fn wait_out(&mut self, fault: &mut Fault, length: Length) -> Result<()> {
        match length {
            Length::PastGrace if fault.kind == Kind::Flap => {
                self.flap(fault, Duration::from_secs_f64(HANG_SECONDS))?
            }
            _ if fault.kind == Kind::Flap => self.flap(fault, LASTING)?,
            // Long enough for a log to use up the room that it has in hand.
            Length::PastGrace if fault.kind == Kind::FullDisk => {
                while now() < fault.struck + HANG_SECONDS {
                    fault.nodes.iter().try_for_each(|node| self.machines.disks[node].top_up())?;
                    sleep(Duration::from_millis(50));
                }
            }
            _ if fault.kind == Kind::ClockStep => {
                sleep(LASTING / 2);
                fault
                    .nodes
                    .iter()
                    .try_for_each(|node| self.machines.clocks.set_offset(node, -CLOCK_STEP_SECONDS))?;
                sleep(LASTING / 2);
            }
            Length::Lasting if fault.kind == Kind::FailedDisk => {
                sleep(LASTING);
                self.inspect(&fault.nodes);
            }
            Length::Lasting => sleep(LASTING),
            Length::Spreading => sleep(LONG),
            Length::Random | Length::Staggered | Length::Recovered => {
                sleep(Duration::from_millis(self.random.random_range(100..4000)))
            }
            Length::Borderline => sleep(Duration::from_millis(self.random.random_range(3200..5500))),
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
                Status::wait_until(&self.machines.rack, "the rack has all copies without it", replaced)?;
                if fault.nodes.iter().any(|node| role(node) == "storage") {
                    self.inspect(&fault.nodes);
                }
            }
        }
        Ok(())
    }

    fn undo(&mut self, fault: &Fault) -> Result<()> {
        let machines = &mut *self.machines;
        fault.peers.iter().try_for_each(|peer| machines.network.mend(peer))?;
        for node in &fault.nodes {
            match fault.kind {
                Kind::KillPagers | Kind::Flap => {}
                Kind::Delay | Kind::Loss => machines.network.end_delay(node)?,
                Kind::FullDisk => machines.disks[node].make_room()?,
                Kind::Throttle => machines.network.end_throttle(node)?,
                Kind::ClockStep => machines.clocks.set_offset(node, 0)?,
                Kind::Freeze => machines.signal_machine(node, Signal::CONT),
                Kind::CutOff => machines.network.plug_in(node)?,
                Kind::CutLink | Kind::CutFrom => machines.network.mend(node)?,
                _ => machines.bury(node)?,
            }
        }
        Ok(())
    }

    fn restart(&mut self, fault: &Fault, length: Length, late: &[String]) -> Result<()> {
        let mut nodes: Vec<_> =
            fault.nodes.iter().filter(|node| fault.kind.is_fatal() && !late.contains(node)).collect();
        if length == Length::Staggered {
            nodes.shuffle(&mut self.random);
        }
        for node in nodes {
            self.boot(node, fault.kind)?;
            if length == Length::Staggered {
                sleep(Duration::from_millis(self.random.random_range(0..STAGGER_MS_MAX)));
            }
        }
        let recovered = if late.is_empty() { Ok(()) } else { self.recover(late) };
        late.iter().try_for_each(|node| self.boot(node, fault.kind)).and(recovered)
    }

    fn boot(&mut self, node: &str, after: Kind) -> Result<()> {
        let disk = &self.machines.disks[node];
        match after {
            Kind::PowerLoss => disk.power_on().and(self.machines.network.plug_in(node))?,
            Kind::FailedDisk => disk.power_on()?,
            Kind::OldDisk => disk.restore()?,
            Kind::EmptyDisk => disk.wipe()?,
            _ => {}
        }
        self.machines.start(node)
    }

    /// As an operator would: until it takes.
    fn recover(&self, late: &[String]) -> Result<()> {
        let rack = &self.machines.rack;
        Status::wait_until(rack, &format!("both groups go on without {late:?}"), |status| {
            let has_leaders = [status.leader.is_some(), status.names_leader().is_some()];
            if let Some((node, _)) = late.iter().zip(has_leaders).find(|(_, has_leader)| !has_leader) {
                _ = rack.command_with_timeout(&format!("recover --without {node}")).output();
            }
            has_leaders == [true; 2]
        })
    }
}

/// One or all of the tasks that page jobs: their agents and their shims. Gives how many there were.
fn kill_pagers(monitor: u32, random: &mut SmallRng) -> usize {
    let is_pager = |pid: &u32| matches!(&*procfs::name_of(*pid), "sk-agent" | "job-shim");
    let mut pagers: Vec<_> = procfs::descendants(monitor).into_iter().filter(is_pager).collect();
    pagers.shuffle(random);
    let count = if random.random() { 1 } else { pagers.len() };
    pagers.iter().take(count).for_each(|&pager| procfs::signal(pager, Signal::KILL));
    pagers.len()
}
