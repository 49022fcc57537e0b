//! A rolling upgrade, as docs/operating.md has it.

use std::path::Path;

use anyhow::Result;
use rand::seq::SliceRandom;

use super::machines::Machines;
use super::nemesis::Nemesis;
use crate::command::output_of;
use crate::load::status::Status;
use crate::record::{Fault, Kind, now, role};

impl Nemesis<'_> {
    /// The nodes go in a random order. The first of each role also goes back to the `earlier` build for a while.
    pub fn upgrade_from(&mut self, earlier: &Path) -> Result<()> {
        let (newest, mut nodes) = (sk_testkit::binary(), Machines::names());
        nodes.shuffle(&mut self.random);
        for (index, node) in nodes.iter().enumerate() {
            self.install(node, &newest)?;
            if nodes[..index].iter().all(|other| role(other) != role(node)) {
                self.install(node, earlier)?;
                self.install(node, &newest)?;
            }
        }
        let has_risen = |status: &Status| {
            status.is_whole() && status.nodes.iter().all(|node| node.version == Some(status.version))
        };
        Status::wait_until(&self.machines.rack, "the rack has its nodes' version", has_risen)
    }

    fn install(&mut self, node: &str, build: &Path) -> Result<()> {
        self.load.wait_until_all_are_served()?;
        let name = format!("{node} gets {}", build.display());
        println!("{:.1} {name}", now());
        self.history.push(name);
        self.doubts_disks |= role(node) == "storage";
        let began = now();
        if role(node) == "compute" {
            let mut drain = self.machines.rack.command_with_timeout(&format!("drain {node}"));
            self.load.while_leaving(node, || output_of(&mut drain))?;
        }
        self.machines.kill(node);
        let struck = now();
        self.machines.bury(node)?;
        self.machines.builds.insert(node.into(), build.into());
        self.machines.start(node)?;
        let (nodes, peers) = (vec![node.into()], Vec::new());
        self.faults.note(&Fault {
            is_domain: false,
            kind: Kind::Upgrade,
            nodes,
            peers,
            outage: 0.0,
            began,
            struck,
            ended: now(),
            easing: None,
        });
        self.wait_until_whole()
    }
}
