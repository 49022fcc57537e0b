//! How many nodes a rack on this host has, and how large they are.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use sk_protocol::config::{NodeConfig, RackConfig};
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::size::{ByteSize, GIB, MIB};

use super::{ports, total_memory};
use crate::cpus::Cpus;

const MAX_NODES_OF_A_ROLE: i64 = 512;
const SMALLEST_CACHE: ByteSize = ByteSize(8 * MIB);
const SMALLEST_MEMORY: ByteSize = ByteSize(sk_memory::CAPACITY_BYTES_MIN);
/// Nodes take memory only as jobs use it, so one may promise somewhat more than the host has.
const MAX_OVERCOMMIT: u64 = 8;

/// What is left out keeps its default, or on an existing rack its value.
#[derive(Default, clap::Args)]
pub struct Shape {
    /// Compute nodes [default: 1]
    #[arg(long, value_name = "N", value_parser = count(0))]
    pub compute: Option<u16>,
    /// Memory nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = count(0))]
    pub memory: Option<u16>,
    /// Storage nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = count(1))]
    pub storage: Option<u16>,
    /// Deal the nodes of each role out to this many failure domains [default: one for each node]
    #[arg(long, value_name = "N", value_parser = count(1))]
    pub domains: Option<u16>,
    /// Each memory node's capacity [default: a quarter of this host's memory]
    #[arg(long, value_name = "SIZE")]
    pub node_memory: Option<ByteSize>,
    /// The most that each memory node keeps on disk [default: 7 times its capacity, if the disk has room]
    #[arg(long, value_name = "SIZE")]
    pub node_spill: Option<ByteSize>,
    /// Each compute node's page cache [default: 1G]
    #[arg(long, value_name = "SIZE")]
    pub node_cache: Option<ByteSize>,
    /// Each storage node's capacity [default: its file system's]
    #[arg(long, value_name = "SIZE")]
    pub node_disk: Option<ByteSize>,
    /// Confine compute nodes and their jobs to these CPUs, and keep the other nodes off them
    #[arg(long, value_name = "LIST")]
    pub compute_cpus: Option<Cpus>,
    // Gains secrecy and integrity for pages and files on the wire, for about 5% more time at 25%
    // (journal/earlier-figures.md). Off because a rack on one host uses only loopback, which only root can watch. Turn it on
    // to rehearse or measure a real rack, which encrypts by default. See journal/transport.md.
    /// Encrypt pages and files too; links are always authenticated
    #[arg(long)]
    pub encrypt: bool,
    // Wins that 5% back. The flag is off, but a new rack on one host is in the clear anyway, so give it only to undo
    // an earlier `--encrypt`. See journal/transport.md.
    /// Let pages and files cross the loopback interface in the clear [default]
    #[arg(long, conflicts_with = "encrypt")]
    pub trusted_network: bool,
}

fn count(least: i64) -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(least..=MAX_NODES_OF_A_ROLE)
}

impl Shape {
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.memory.is_none_or(|nodes| nodes >= 2),
            "every page has two copies; use --memory 2 or more"
        );
        let host = total_memory();
        for (option, size, least) in [
            ("--node-memory", self.node_memory, SMALLEST_MEMORY),
            ("--node-cache", self.node_cache, SMALLEST_CACHE),
        ] {
            let Some(size) = size else { continue };
            ensure!(size >= least, "{option} {size} is too small; use at least {least}");
            ensure!(
                size.0 <= host.0 * MAX_OVERCOMMIT,
                "{option} {size} is far more than this host's {host} of memory; use a smaller size"
            );
        }
        let online = Cpus::online()?;
        if let Some(missing) = self.compute_cpus.as_ref().and_then(|cpus| cpus.without(&online)) {
            bail!("this host has no CPU {missing}; choose --compute-cpus from {online}");
        }
        Ok(())
    }

    /// A rack can grow this way. It cannot shrink, since a node may hold the last copy of something.
    pub fn apply(&self, existing: Option<RackConfig>, rack_dir: &Path) -> Result<RackConfig> {
        ports::release_stale_claims();
        let mut config = existing.unwrap_or(RackConfig { trusted_network: true, ..RackConfig::default() });
        config.trusted_network = (config.trusted_network || self.trusted_network) && !self.encrypt;
        config.spill = self.node_spill.or(config.spill);
        let a_quarter = ByteSize((total_memory().0 / 4).next_multiple_of(GIB));
        let other_cpus = match &self.compute_cpus {
            Some(cpus) => Cpus::allowed()?.without(cpus).or(Cpus::online()?.without(cpus)),
            None => None,
        };

        for (role, wanted, usual_count, size, usual_size) in [
            (Role::Manager, None, 3, None, None),
            (Role::Compute, self.compute, 1, self.node_cache, Some(ByteSize(GIB))),
            (Role::Memory, self.memory, 3, self.node_memory, Some(a_quarter)),
            (Role::Storage, self.storage, 3, self.node_disk, None),
        ] {
            let present = config.nodes_of(role).count();
            let wanted = wanted.map_or(if present == 0 { usual_count } else { present }, usize::from);
            ensure!(
                wanted >= present,
                "this rack has {present} {role} nodes; to shrink it, drain a node and take it out of rack.toml"
            );
            add_nodes(&mut config, role, wanted - present, usual_size, rack_dir)?;
            let cpus = if role == Role::Compute { &self.compute_cpus } else { &other_cpus };
            for (name, node) in config.nodes.iter_mut().filter(|(name, _)| name.role == role) {
                node.capacity = size.or(node.capacity);
                if let Some(count) = self.domains {
                    node.domain = Some(format!("domain-{}", name.index % count));
                }
                if self.compute_cpus.is_some() {
                    node.cpus = cpus.as_ref().map(Cpus::to_string);
                }
            }
        }
        Ok(config)
    }
}

/// New nodes are like the first of their role, if there is one, and are dealt out to the domains that are named.
fn add_nodes(
    config: &mut RackConfig,
    role: Role,
    count: usize,
    usual_size: Option<ByteSize>,
    rack_dir: &Path,
) -> Result<()> {
    let (capacity, cpus) = (config.nodes_of(role).next())
        .map_or((usual_size, None), |(_, sibling)| (sibling.capacity, sibling.cpus.clone()));
    let domains: BTreeSet<_> = config.nodes.values().filter_map(|node| node.domain.clone()).collect();
    let first_free = config.nodes_of(role).last().map_or(0, |(name, _)| name.index + 1);
    for name in (first_free..).take(count).map(|index| NodeName::new(role, index)) {
        let (address, data_dir) = (ports::claim_address(rack_dir)?, format!("disks/{name}").into());
        let domain = domains.iter().cycle().nth(name.index.into()).cloned();
        config.nodes.insert(
            name,
            NodeConfig { address, moved_from: None, data_dir, capacity, cpus: cpus.clone(), domain },
        );
    }

    Ok(())
}
