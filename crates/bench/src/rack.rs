//! A temporary rack, driven only through the command line so that any build of splitkernel can be measured.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::cpus::Cpus;

/// What every benchmark needs to know to start its rack. Confine the whole benchmark with `taskset`.
#[derive(Clone, clap::Args)]
pub struct RackOptions {
    /// The splitkernel binary to measure [default: the one beside sk-bench]
    #[arg(long, value_name = "FILE")]
    pub splitkernel: Option<PathBuf>,
    /// Encrypt pages and files too; links are always authenticated
    #[arg(long)]
    pub encrypt: bool,
    /// The CPUs for compute nodes, their jobs and native runs [default: the first that we may use]
    #[arg(long, value_name = "LIST")]
    pub compute_cpus: Option<Cpus>,
}

impl RackOptions {
    pub fn compute_cpus(&self, default_count: usize) -> Result<Cpus> {
        self.compute_cpus.clone().map_or_else(|| Cpus::allowed()?.first(default_count), Ok)
    }
}

/// Goes down, and takes its folder with it, when dropped.
pub struct Rack {
    binary: PathBuf,
    folder: TempDir,
}

impl Rack {
    /// `arguments` are those of `splitkernel up`, separated by spaces.
    pub fn up(options: &RackOptions, arguments: &str) -> Result<Self> {
        let beside_us = std::env::current_exe()?.with_file_name("splitkernel");
        let binary = std::path::absolute(options.splitkernel.as_ref().unwrap_or(&beside_us))?;
        let rack = Self { binary, folder: TempDir::with_prefix("sk-bench-rack-")? };
        let mut up = rack.command("up");
        up.args(arguments.split_whitespace());
        if !options.encrypt {
            up.arg("--trusted-network");
        }
        output_of(&mut up)?;
        Ok(rack)
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// `splitkernel SUBCOMMAND` for this rack.
    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.arg("--rack").arg(self.folder()).arg(subcommand).stdin(Stdio::null());
        command
    }
}

impl Drop for Rack {
    fn drop(&mut self) {
        if let Err(error) = output_of(&mut self.command("down")) {
            eprintln!("the rack in {} may still be up: {error:#}", self.folder().display());
            self.folder.disable_cleanup(true);
        }
    }
}

/// Runs a command that must succeed, and returns what it printed.
pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}): {}", output.status, complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}
