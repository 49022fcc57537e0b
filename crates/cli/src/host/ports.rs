//! Loopback ports for racks that share a host.
//!
//! A stopped node must get its port back. So its address is one where no outgoing connection lands, and
//! each port is claimed by a link to its rack's folder for as long as that exists.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use sk_protocol::ids::NodeName;

const PORTS: Range<u16> = 10_000..32_000;
const CLAIMS: &str = "/run/splitkernel-ports";
const EPHEMERAL_PORTS: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Connections to any loopback address come from 127.0.0.1, so none takes a port of this one.
const SECOND_LOOPBACK: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

pub fn claim_address(rack_dir: &Path) -> Result<String> {
    let host = if are_ephemeral(PORTS) { SECOND_LOOPBACK } else { Ipv4Addr::LOCALHOST };
    let start = rand::random_range(PORTS);
    let port = (start..PORTS.end)
        .chain(PORTS.start..start)
        .find(|&port| TcpListener::bind((host, port)).is_ok() && claim(port, rack_dir))
        .context("no loopback port is free; stop some of the racks on this host")?;
    Ok(format!("{host}:{port}"))
}

/// Whether the kernel may give any of these to an outgoing connection. By default it starts at 32768.
fn are_ephemeral(ports: Range<u16>) -> bool {
    let range = fs::read_to_string(EPHEMERAL_PORTS).unwrap_or_default();
    let lowest = range.split_whitespace().next().and_then(|port| port.parse::<u16>().ok());
    lowest.is_none_or(|lowest| lowest < ports.end)
}

/// Without a place to keep claims, chance alone keeps racks apart.
fn claim(port: u16, rack_dir: &Path) -> bool {
    let _ = fs::create_dir_all(CLAIMS);
    let link = Path::new(CLAIMS).join(port.to_string());
    !std::os::unix::fs::symlink(rack_dir, link).is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
}

/// Frees the ports of racks whose folders have been deleted.
pub fn release_stale_claims() {
    let Some(_lock) = fs::File::open(CLAIMS).ok().filter(|folder| folder.try_lock().is_ok()) else { return };
    for claim in fs::read_dir(CLAIMS).into_iter().flatten().flatten() {
        if matches!(claim.path().try_exists(), Ok(false)) {
            let _ = fs::remove_file(claim.path());
        }
    }
}

pub fn cannot_listen(node: NodeName, address: &str, error: &io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "{node}'s port {address} is in use; stop the program that has it (`ss -ltnp` names it), \
             or change the address in rack.toml"
        ),
        _ => anyhow!(
            "{node} cannot listen on {address} ({error}); give it an address of this machine in rack.toml"
        ),
    }
}
