//! Whether this machine can be a node.

use std::fs::File;

use anyhow::{Result, bail};
use rustix::thread::{CapabilitySet, capabilities};
use sk_protocol::ids::Role;
use sk_protocol::size::ByteSize;

#[derive(serde::Serialize)]
pub struct Finding {
    pub check: &'static str,
    /// Otherwise a problem only costs speed or safety margin.
    pub required: bool,
    /// What is wrong and what to change.
    pub problem: Option<String>,
}

/// Only compute nodes ask anything special of their machine.
pub fn examine(role: Role) -> Vec<Finding> {
    let required =
        |check, outcome: Result<(), String>| Finding { check, required: true, problem: outcome.err() };
    match role {
        Role::Compute => vec![required("privileges", privileges()), required("FUSE", fuse())],
        _ => vec![],
    }
}

pub fn require_fitness_for(role: Role) -> Result<()> {
    match examine(role).into_iter().filter(|finding| finding.required).find_map(|finding| finding.problem) {
        Some(problem) => bail!(problem),
        None => Ok(()),
    }
}

pub fn total_memory() -> ByteSize {
    let system = rustix::system::sysinfo();
    ByteSize(system.totalram * u64::from(system.mem_unit))
}

fn privileges() -> Result<(), String> {
    let held = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    let needed = CapabilitySet::SYS_ADMIN
        | CapabilitySet::SYS_PTRACE
        | CapabilitySet::SYS_CHROOT
        | CapabilitySet::SETUID
        | CapabilitySet::SETGID;
    let missing: Vec<_> =
        needed.difference(held).iter_names().map(|(name, _)| format!("CAP_{name}")).collect();
    if missing.is_empty() {
        return Ok(());
    }
    Err(format!(
        "a compute node needs the privileges {}; run it as root (with sudo, or in a --privileged container)",
        missing.join(", ")
    ))
}

fn fuse() -> Result<(), String> {
    File::options().read(true).write(true).open("/dev/fuse").map(drop).map_err(|error| {
        format!("cannot open /dev/fuse ({error}); run `modprobe fuse`, or pass the device into the container")
    })
}
