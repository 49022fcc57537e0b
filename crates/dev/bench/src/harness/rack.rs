//! A temporary rack, driven only through the command line so that any build of splitkernel can be measured.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};
use sk_storage_client::StorageClient;
use sk_transport::{Endpoint, MetricsRpc, Peer};
use tempfile::TempDir;

use crate::harness::cleanup::Cleanup;
use crate::harness::cpus::Cpus;

/// What every benchmark needs to know to start its rack. Confine the whole benchmark with `taskset`.
#[derive(Clone, clap::Args)]
pub struct RackOptions {
    /// The splitkernel binary to measure [default: the one beside sk-bench]
    #[arg(long, value_name = "FILE")]
    pub splitkernel: Option<PathBuf>,
    // Gains figures for a real rack's default: 7.00 times native at 25%, against 6.64 (journal/earlier-figures.md).
    // Off to match `up`. Turn it on to measure what encryption costs. See journal/transport.md.
    /// Encrypt pages and files too; links are always authenticated
    #[arg(long)]
    pub encrypt: bool,
    /// The CPUs for compute nodes, their jobs and native runs [default: the first that we may use]
    #[arg(long, value_name = "LIST")]
    pub compute_cpus: Option<Cpus>,
    /// The pager's heuristics to switch off, such as `clusters,load-control`
    #[arg(long, value_name = "LIST")]
    pub without: Option<String>,
    /// Where the compute node records its job.
    #[arg(skip)]
    pub recording: Option<PathBuf>,
}

impl RackOptions {
    pub fn compute_cpus(&self, default_count: usize) -> Result<Cpus> {
        self.compute_cpus.clone().map_or_else(|| Cpus::allowed()?.first(default_count), Ok)
    }
}

/// A row of `nodes --json`.
#[derive(Deserialize)]
pub struct Node {
    pub name: NodeName,
    pub state: String,
    pub pid: Option<u32>,
    pub address: String,
    pub used_bytes: u64,
    #[serde(default)]
    pub details: std::collections::BTreeMap<String, u64>,
}

impl Node {
    pub fn pid(&self) -> Result<u32> {
        self.pid.with_context(|| format!("{} is not running on this host", self.name))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid()? as i32).context("0 is not a pid")?;
        kill_process(pid, signal).with_context(|| format!("cannot signal {}", self.name))
    }
}

/// Goes down, and takes its folder with it, when dropped.
pub struct Rack {
    binary: PathBuf,
    folder: PathBuf,
    _down: Cleanup,
}

impl Rack {
    /// `arguments` are those of `splitkernel up`, separated by spaces.
    pub fn up(options: &RackOptions, arguments: &str) -> Result<Self> {
        let beside_us = std::env::current_exe()?.with_file_name("splitkernel");
        let binary = std::path::absolute(options.splitkernel.as_ref().unwrap_or(&beside_us))?;
        let folder = TempDir::with_prefix("sk-bench-rack-")?.keep();
        let mut up = Cpus::allowed()?.command(&binary);
        up.arg("--rack").arg(&folder).arg("up").args(arguments.split_whitespace());
        up.args(options.encrypt.then_some("--encrypt"));
        up.envs(options.without.iter().map(|list| ("SPLITKERNEL_WITHOUT", list)));
        up.envs(options.recording.iter().map(|path| ("SPLITKERNEL_RECORD", path)));
        let (mut down, doomed) = (Command::new(&binary), folder.clone());
        down.arg("--rack").arg(&folder).arg("down");
        let _down = Cleanup::new(move || match output_of(&mut down) {
            Ok(_) => fs::remove_dir_all(doomed).unwrap_or_default(),
            Err(error) => eprintln!("the rack in {} may still be up: {error:#}", doomed.display()),
        });
        output_of(&mut up)?;
        Ok(Self { binary, folder, _down })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// What jobs see as `/rack`.
    pub fn files(&self) -> PathBuf {
        self.folder.join("files")
    }

    /// `splitkernel SUBCOMMAND` for this rack.
    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.arg("--rack").arg(self.folder()).args(subcommand.split(' ')).stdin(Stdio::null());
        command
    }

    /// The output of `splitkernel SUBCOMMAND --json`.
    pub fn json<T: DeserializeOwned>(&self, subcommand: &str) -> Result<T> {
        Ok(serde_json::from_str(&output_of(self.command(subcommand).arg("--json"))?)?)
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        self.json("nodes")
    }

    /// Zero if the node is down, or of a build that has no shims or speaks another protocol.
    pub fn ended_shims_cpu_seconds(&self, node: &Node) -> f64 {
        static WARNING: std::sync::Once = std::sync::Once::new();
        let warn =
            || eprintln!("warning: {} gave no figure for its shims, which may count as jobs", node.name);
        let nanoseconds = self.counter(node, "shim_cpu_nanoseconds");
        if nanoseconds.is_none() {
            WARNING.call_once(warn);
        }
        nanoseconds.unwrap_or(0.0) / 1e9
    }

    pub fn counter(&self, node: &Node, name: &str) -> Option<f64> {
        let endpoint = Endpoint::load(self.folder(), &Peer::Admin, true).ok()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let call = async {
            endpoint.client::<MetricsRpc>(node.name, &node.address).call((), Duration::from_secs(5)).await
        };
        let metrics = runtime.block_on(call).ok()?;
        let line = metrics.lines().find(|line| line.contains(&format!("{name}_total")))?;
        line.rsplit(' ').next()?.parse().ok()
    }

    pub fn storage_client(&self) -> Result<StorageClient> {
        let config: RackConfig = toml::from_str(&fs::read_to_string(self.folder.join("rack.toml"))?)?;
        Ok(StorageClient::new(Endpoint::load(self.folder(), &Peer::Admin, true)?, &config))
    }

    /// How many entries the metadata service's log has had.
    pub fn metadata_entries(&self) -> Result<u64> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let position = runtime.block_on(async { anyhow::Ok(self.storage_client()?.log_position().await) })?;
        Ok(position.context("the metadata service gave no position")?.index)
    }

    pub fn is_replicated(&self) -> Result<bool> {
        Ok(self.json::<Value>("status")?["fully_replicated"] == true)
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        let named = self.nodes()?.into_iter().find(|node| node.name.to_string() == name);
        named.with_context(|| format!("the rack has no {name}"))
    }

    /// Restarts the rack with each compute node on CPUs of its own.
    pub fn give_compute_nodes(&self, shares: &[Cpus]) -> Result<()> {
        self.reconfigure(|config| {
            for (name, node) in config.nodes.iter_mut().filter(|(name, _)| name.role == Role::Compute) {
                node.cpus = Some(shares[usize::from(name.index)].to_string());
            }
        })
    }

    /// Changes `rack.toml`, and restarts the rack with it.
    pub fn reconfigure(&self, change: impl FnOnce(&mut RackConfig)) -> Result<()> {
        output_of(&mut self.command("down"))?;
        let path = self.folder.join("rack.toml");
        let mut config: RackConfig = toml::from_str(&fs::read_to_string(&path)?)?;
        change(&mut config);
        fs::write(path, toml::to_string(&config)?)?;
        output_of(&mut self.command("up")).map(drop)
    }

    /// Waits until the loss of a node is known, and everything has all its copies again.
    pub fn wait_until_repaired(&self, lost: &str) -> Result<()> {
        wait_until("the loss is noticed", || Ok(self.node(lost)?.state != "up"))?;
        self.wait_until_replicated()
    }

    pub fn wait_until_replicated(&self) -> Result<()> {
        wait_until("the rack is fully replicated", || self.is_replicated())
    }

    /// Copies the files of `folder` to `/rack/NAME`, and waits until storage nodes have them.
    pub fn upload(&self, folder: &Path, name: &str) -> Result<()> {
        let destination = self.files().join(name);
        fs::create_dir_all(&destination)?;
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let copy = destination.join(entry.file_name());
            fs::copy(entry.path(), &copy).with_context(|| format!("cannot write {}", copy.display()))?;
            fs::File::open(copy)?.sync_all()?;
        }
        Ok(())
    }

    /// The last warnings and errors of every node, since the logs go with the rack.
    pub fn print_logs(&self) {
        for log in fs::read_dir(self.folder.join("logs")).into_iter().flatten().flatten() {
            let text = fs::read_to_string(log.path()).unwrap_or_default();
            let lines: Vec<_> =
                text.lines().filter(|line| !line.contains("INFO") && !line.contains("waiting: ")).collect();
            for line in &lines[lines.len().saturating_sub(10)..] {
                eprintln!("    {}: {line}", log.file_name().display());
            }
        }
    }
}

/// An error counts as "not yet", since a rack that is electing a leader may not answer.
fn wait_until(what: &str, condition: impl Fn() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !condition().unwrap_or(false) {
        ensure!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

/// Runs a command that must succeed, and returns what it printed.
pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}): {}", output.status, complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}
