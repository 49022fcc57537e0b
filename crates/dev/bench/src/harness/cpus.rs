//! Sets of CPUs, written as `taskset` writes them.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fmt;
use std::process::Command;
use std::str::FromStr;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use sk_sys::cpus;

#[derive(Clone, Debug, PartialEq)]
pub struct Cpus(BTreeSet<usize>);

impl Cpus {
    /// The CPUs that this process was started with.
    pub fn allowed() -> Result<Self> {
        static AT_START: OnceLock<rustix::io::Result<Vec<usize>>> = OnceLock::new();
        Ok(AT_START.get_or_init(cpus::allowed).clone()?.into_iter().collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.iter().copied()
    }

    /// The first `count`, leaving at least one for everything else.
    pub fn first(&self, count: usize) -> Result<Self> {
        ensure!(self.count() > count, "this needs more than {count} CPUs, but may only use {self}");
        Ok(Self(self.0.iter().copied().take(count).collect()))
    }

    pub fn without(&self, taken: &Self) -> Result<Self> {
        let rest = Self(&self.0 - &taken.0);
        ensure!(rest.count() > 0, "CPUs {taken} are all there are, and other nodes need some too");
        Ok(rest)
    }

    /// Equal shares. What does not divide is left out.
    pub fn split(&self, parts: usize) -> Vec<Self> {
        let start = |part: usize| part * self.count() / parts;
        (0..parts).map(|part| self.iter().take(start(part + 1)).skip(start(part)).collect()).collect()
    }

    /// Threads and programs that it starts later inherit this.
    pub fn confine_this_thread(&self) -> Result<()> {
        Ok(cpus::confine_to(self.iter())?)
    }

    /// A command that runs `program` on these CPUs.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("taskset");
        command.arg("-c").arg(self.to_string()).arg(program);
        command
    }
}

impl FromIterator<usize> for Cpus {
    fn from_iter<I: IntoIterator<Item = usize>>(cpus: I) -> Self {
        Self(cpus.into_iter().collect())
    }
}

impl FromStr for Cpus {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(cpus::parse_list(text).context("write a list such as 0-3,8")?.into_iter().collect())
    }
}

impl fmt::Display for Cpus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
    }
}
