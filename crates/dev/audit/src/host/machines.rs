//! A rack on this host in which each node has a network and a disk of its own, set up as an operator would.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use sk_testkit::procfs::{self, Signal};

use super::clock::Clocks;
use super::disk::Disk;
use super::network::Network;
use crate::command::{Rack, output_of, shell};
use crate::load::poll;
use crate::record::role;

/// With two CPUs, the load needs four compute nodes. A fourth memory or storage node gives repair a place to go.
const ROLES: [(&str, usize); 4] = [("manager", 3), ("compute", 4), ("memory", 4), ("storage", 4)];
const FOLDER: &str = "/run/rack";
const COMPLAINTS_SHOWN: usize = 12;

#[derive(clap::Args)]
#[group(id = "machines")]
pub struct Options {
    // Gains coverage of links in the clear (not measured). Off because real racks encrypt by default. Turn it on for
    // some runs after changing the transport. See journal/transport.md.
    /// Let pages and files travel in the clear, which takes other paths through the code
    #[arg(long)]
    trusted_network: bool,
    // Gains coverage of compression and spilling (not measured). Off so that a plain run checks memory nodes with
    // room. Turn it on after changing how they store pages. See journal/full-memory-nodes.md.
    /// Give memory nodes so little DRAM that pages keep being compressed, spilled and brought back
    #[arg(long)]
    pub short_of_dram: bool,
    // Gains more reads that meet a storage fault (not measured). Off so that a plain run has the cache that users
    // get. Turn it on after changing the path of a read. No journal entry has this switch; journal/auditing.md has
    // the load.
    /// Give compute nodes the least cache for files, so that more reads reach storage nodes
    #[arg(long)]
    small_file_cache: bool,
    // Gains coverage of losing several nodes of a role at once. Off since earlier builds refuse the setting. Turn it on
    // with faults whose target is `domain`. See journal/failure-domains.md.
    /// Deal the nodes out to three failure domains
    #[arg(long)]
    domains: bool,
}

pub struct Machines {
    pub rack: Rack,
    pub network: Network,
    pub clocks: Clocks,
    pub disks: BTreeMap<String, Disk>,
    pub has_domains: bool,
    /// The binary that each node starts with.
    pub builds: BTreeMap<String, PathBuf>,
    running: BTreeMap<String, Child>,
    /// What killed monitors had started, and when.
    orphans: RefCell<Vec<(u32, String)>>,
    logs: PathBuf,
}

impl Machines {
    pub fn names() -> Vec<String> {
        ROLES
            .iter()
            .flat_map(|(role, count)| (0..*count).map(move |index| format!("{role}-{index}")))
            .collect()
    }

    pub fn domain_of(node: &str) -> u32 {
        node.rsplit('-').next().and_then(|index| index.parse::<u32>().ok()).expect("it is a node's name") % 3
    }

    /// The caller must have mount and network namespaces of its own.
    pub fn boot(logs: &Path, build: &Path, options: &Options) -> Result<Self> {
        let Options { trusted_network, short_of_dram, .. } = *options;
        shell(&format!("mount -t tmpfs none /run; mkdir {FOLDER}"))?;
        fs::create_dir_all(logs)?;
        let network = Network::new(&Self::names())?;
        let clocks = Clocks::new(FOLDER.as_ref(), &Self::names())?;
        let mut disks = BTreeMap::new();
        let spill = if short_of_dram { "spill = \"1400M\"\n" } else { "" };
        let cache = if options.small_file_cache { "file_cache = \"48M\"\n" } else { "" };
        let mut config = format!("trusted_network = {trusted_network}\n{spill}{cache}[nodes]\n");
        for node in Self::names() {
            let disk = Disk::new(format!("{FOLDER}/{node}"))?;
            let capacity = match role(&node) {
                "compute" => r#", capacity = "1G""#,
                "memory" if short_of_dram => r#", capacity = "76M""#,
                "memory" => r#", capacity = "16G""#,
                _ => "",
            };
            let (address, data_dir) = (network.address(&node), disk.data_dir());
            let domain = if options.domains {
                format!(", domain = \"{}\"", Self::domain_of(&node))
            } else {
                String::new()
            };
            config += &format!(
                "{node} = {{ address = \"{address}:7100\", data_dir = {data_dir:?}{capacity}{domain} }}\n"
            );
            disks.insert(node, disk);
        }
        fs::write(format!("{FOLDER}/rack.toml"), config)?;
        let rack = Rack(FOLDER.into());
        output_of(&mut rack.command("credentials"))?;
        let mut machines = Self {
            has_domains: options.domains,
            rack,
            network,
            clocks,
            disks,
            builds: Self::names().into_iter().map(|node| (node, build.into())).collect(),
            running: BTreeMap::new(),
            orphans: RefCell::default(),
            logs: logs.into(),
        };
        Self::names().iter().try_for_each(|node| machines.start(node))?;
        Ok(machines)
    }

    pub fn start(&mut self, node: &str) -> Result<()> {
        let log = File::options().append(true).create(true).open(self.logs.join(format!("{node}.log")))?;
        let mut command = self.network.enter(node);
        // The scheduler shares CPUs out by session. In ours, all nodes together would get no more than one job.
        command.arg("setsid").arg(&self.builds[node]).args(["--rack", FOLDER, "node", node]);
        self.clocks.install(node, &mut command);
        let process = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        self.running.insert(node.into(), process);
        Ok(())
    }

    pub fn pid(&self, node: &str) -> u32 {
        self.running[node].id()
    }

    pub fn signal(&self, node: &str, signal: Signal) {
        procfs::signal(self.pid(node), signal);
    }

    /// Also reaches a compute node's shims, as a fault of its machine would. Its jobs soon wait for those.
    pub fn signal_machine(&self, node: &str, signal: Signal) {
        self.signal(node, signal);
        let shims = self.descendants(node).into_iter().filter(|&pid| procfs::name_of(pid).contains("shim"));
        shims.for_each(|shim| procfs::signal(shim, signal));
    }

    /// Kills the monitor. What it has started is woken, and must end by itself.
    pub fn kill(&self, node: &str) {
        let descendants = self.descendants(node);
        self.orphans.borrow_mut().extend(descendants.iter().filter_map(|&pid| Some((pid, birth_of(pid)?))));
        self.signal(node, Signal::KILL);
        let shims = descendants.into_iter().filter(|&pid| procfs::name_of(pid).contains("shim"));
        shims.for_each(|shim| procfs::signal(shim, Signal::CONT));
    }

    pub fn wait_for_orphans(&self) -> Result<()> {
        let mut orphans = self.orphans.borrow_mut();
        let gone = poll(|| {
            orphans.retain(|(pid, birth)| procfs::is_alive(*pid) && birth_of(*pid).as_ref() == Some(birth));
            orphans.is_empty().then_some(())
        });
        let names: Vec<_> = orphans.iter().map(|(pid, _)| procfs::name_of(*pid)).collect();
        gone.with_context(|| format!("gave up waiting until a killed monitor's {names:?} have ended"))
    }

    fn descendants(&self, node: &str) -> Vec<u32> {
        if role(node) == "compute" { procfs::descendants(self.pid(node)) } else { Vec::new() }
    }

    /// Kills a node, unless that is done, and waits for it to be gone.
    pub fn bury(&mut self, node: &str) -> Result<()> {
        self.signal(node, Signal::KILL);
        self.running.remove(node).expect("it was running").wait()?;
        Ok(())
    }

    /// Nobody restarts nodes here, so that one which gives up by itself is noticed.
    pub fn ensure_all_run(&mut self) -> Result<()> {
        for (node, process) in &mut self.running {
            let status = process.try_wait()?;
            ensure!(status.is_none(), "{node} has ended by itself, with {}", status.unwrap_or_default());
        }
        Ok(())
    }

    /// The latest warnings of all nodes, and after those any panic or reason for an exit.
    pub fn last_complaints(&self) -> String {
        let mut lines = Vec::new();
        for node in Self::names() {
            let log = fs::read_to_string(self.logs.join(format!("{node}.log"))).unwrap_or_default();
            let complaints = log.lines().filter(|line| {
                ["WARN", "ERROR", "panicked", "splitkernel: "].iter().any(|word| line.contains(word))
            });
            lines.extend(complaints.map(|line| (line.to_owned(), node.clone())));
        }
        // A log's line begins with its time.
        lines.sort_by_key(|(line, node)| (!line.starts_with('{'), line.clone(), node.clone()));
        let latest = &lines[lines.len().saturating_sub(COMPLAINTS_SHOWN)..];
        latest.iter().map(|(line, node)| format!("  {node}: {line:.200}\n")).collect()
    }

    pub fn back_up_disks(&self) -> Result<()> {
        for (node, disk) in self.disks.iter().filter(|(node, _)| matches!(role(node), "manager" | "storage"))
        {
            self.signal(node, Signal::STOP);
            let outcome = disk.back_up();
            self.signal(node, Signal::CONT);
            outcome?;
        }
        Ok(())
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for process in self.running.values_mut() {
            _ = process.kill();
            _ = process.wait();
        }
    }
}

/// When a process began, which tells it from a later one with its pid.
fn birth_of(pid: u32) -> Option<String> {
    procfs::stat(pid)?.into_iter().nth(19)
}
