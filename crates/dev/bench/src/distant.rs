//! Runs another benchmark with the delay of a real network between its nodes.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::harness::cpus::Cpus;

#[derive(clap::Args)]
pub struct Options {
    /// Each packet is held for half of this. Passing it on takes a few microseconds more
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 30)]
    round_trip: u64,
    #[arg(long, default_value_t = 9000)]
    mtu: u16,
    /// The network spins on these, and the command gets the others. Each passes on about 20 Gbit/s
    #[arg(long, value_name = "LIST")]
    network_cpus: Cpus,
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

pub fn run(Options { round_trip, mtu, network_cpus, command }: Options) -> Result<()> {
    let others = Cpus::allowed()?.without(&network_cpus)?;
    sk_testkit::network::enter_slow(
        mtu,
        Duration::from_micros(round_trip) / 2,
        network_cpus.iter().collect(),
    );
    let status = others.command(&command[0]).args(&command[1..]).status()?;
    ensure!(status.success(), "the command failed ({status})");
    Ok(())
}
