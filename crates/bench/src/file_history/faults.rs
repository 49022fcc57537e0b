//! The faults. Each is over, and the rack whole again, before the next begins.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rand::Rng;
use rand::seq::IndexedRandom;
use sk_protocol::ids::Role;
use sk_testkit::{PATIENCE, Rack, wait_for};

use super::disk::Disks;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Node(Role, Mishap),
    /// In a real rack these two may share a machine.
    BothLeaders(Mishap),
    /// Frozen until the rack has done without it, and then woken.
    StorageReplaced,
    AllPowerLost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    Kill,
    Pause,
    Wipe,
    OldDisk,
    PowerLoss,
}

impl Fault {
    pub const ALL: [Fault; 15] = [
        Fault::Node(Role::Storage, Mishap::Kill),
        Fault::Node(Role::Storage, Mishap::Pause),
        Fault::Node(Role::Storage, Mishap::Wipe),
        Fault::Node(Role::Storage, Mishap::OldDisk),
        Fault::Node(Role::Storage, Mishap::PowerLoss),
        Fault::Node(Role::Manager, Mishap::Kill),
        Fault::Node(Role::Manager, Mishap::Pause),
        Fault::Node(Role::Manager, Mishap::Wipe),
        Fault::Node(Role::Manager, Mishap::OldDisk),
        Fault::Node(Role::Compute, Mishap::Kill),
        Fault::Node(Role::Compute, Mishap::Pause),
        Fault::BothLeaders(Mishap::PowerLoss),
        Fault::BothLeaders(Mishap::Pause),
        Fault::StorageReplaced,
        Fault::AllPowerLost,
    ];

    pub fn inflict(self, rack: &Rack, disks: &Disks, random: &mut impl Rng) -> Result<()> {
        let started = Instant::now();
        let absence = Duration::from_millis(random.random_range(100..2500));
        let victims = match self {
            Fault::Node(role, _) => vec![choose(rack, role, random)],
            Fault::BothLeaders(_) => vec![rack.leader(), names_leader(rack)],
            Fault::StorageReplaced => vec![choose(rack, Role::Storage, random)],
            Fault::AllPowerLost => Vec::new(),
        };
        println!("{self:?} {victims:?}");
        match self {
            Fault::Node(_, mishap) | Fault::BothLeaders(mishap) => {
                mishap.befall(&victims, absence, rack, disks)?
            }
            Fault::StorageReplaced => {
                rack.freeze(&victims[0]);
                rack.wait_for_state(&victims[0], "down");
                rack.wait_until_replicated();
                rack.resume(&victims[0]);
            }
            Fault::AllPowerLost => cut_all_power(rack, disks)?,
        }
        while rack.nodes().iter().any(|node| node.state != "up")
            || rack.json("status")["fully_replicated"] != true
        {
            if started.elapsed() > PATIENCE {
                print_warnings(rack);
                bail!("the rack did not become whole again:\n{}", rack.cli("status").stdout);
            }
            sleep(Duration::from_millis(25));
        }
        println!("    whole again after {:.1?}", started.elapsed());
        Ok(())
    }
}

impl Mishap {
    fn befall(self, victims: &[String], absence: Duration, rack: &Rack, disks: &Disks) -> Result<()> {
        match self {
            Mishap::Pause => victims.iter().for_each(|node| rack.freeze(node)),
            Mishap::PowerLoss => cut_power(rack, disks, victims)?,
            _ => victims.iter().for_each(|node| rack.kill(node)),
        }
        sleep(absence);
        for node in victims {
            match self {
                Mishap::Pause => rack.resume(node),
                Mishap::Wipe => disks.wipe(node)?,
                Mishap::OldDisk => disks.restore(node)?,
                Mishap::Kill | Mishap::PowerLoss => {}
            }
        }
        for node in victims.iter().filter(|_| self != Mishap::Pause) {
            rack.cli(&format!("start {node}")).succeeded();
        }
        Ok(())
    }
}

/// Login machines are elsewhere, so their mounts live through it.
pub fn cut_all_power(rack: &Rack, disks: &Disks) -> Result<()> {
    let nodes: Vec<_> = rack.config().nodes.keys().map(ToString::to_string).collect();
    cut_power(rack, disks, &nodes)?;
    rack.cli("up").succeeded();
    Ok(())
}

fn cut_power(rack: &Rack, disks: &Disks, nodes: &[String]) -> Result<()> {
    let with_disks = || nodes.iter().filter(|node| disks.nodes.contains(node));
    nodes.iter().for_each(|node| rack.freeze(node));
    with_disks().try_for_each(|node| disks.cut_power(node))?;
    nodes.iter().for_each(|node| rack.kill(node));
    with_disks().try_for_each(|node| disks.power_on(node))
}

/// Leaders are hit more often than the others.
fn choose(rack: &Rack, role: Role, random: &mut impl Rng) -> String {
    let nodes: Vec<_> = rack.config().nodes_of(role).map(|(name, _)| name.to_string()).collect();
    let any = nodes.choose(random).expect("the rack has every role").clone();
    match (role, random.random()) {
        (Role::Manager, true) => rack.leader(),
        (Role::Storage, true) => names_leader(rack),
        _ => any,
    }
}

fn names_leader(rack: &Rack) -> String {
    wait_for("the names have a leader", || {
        let nodes = rack.json("nodes");
        let leader = nodes.as_array()?.iter().find(|node| node["details"]["names_leader"] == 1)?;
        leader["name"].as_str().map(String::from)
    })
}

pub fn print_warnings(rack: &Rack) {
    for node in rack.config().nodes.keys().map(ToString::to_string).chain(["mount".into()]) {
        let log = rack.log(&node);
        let warnings: Vec<_> = log.lines().filter(|line| !line.contains("INFO")).collect();
        warnings[warnings.len().saturating_sub(10)..].iter().for_each(|line| eprintln!("{node}: {line}"));
    }
}
