//! A rack of hundreds of idle nodes: its start, and its traffic in good times and bad.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;
use sk_protocol::ids::Role;

use super::count_in_logs;
use crate::harness::rack::{Rack, RackOptions, output_of};

const SAMPLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Half are compute nodes, three eighths memory nodes, and an eighth storage nodes
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(24..))]
    nodes: u32,
}

pub fn run(options: Options) -> Result<()> {
    // So that the counts of traffic are the rack's alone.
    sk_test_sys::tunnel::unshare_network().context("cannot make a network namespace")?;
    output_of(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    let [compute, memory, storage] = [4, 3, 1].map(|eighths| options.nodes * eighths / 8);
    let shape = format!(
        "--compute {compute} --memory {memory} --storage {storage} --domains 8 --node-memory 128M --node-cache 64M --node-spill 0"
    );
    let start = Traffic::so_far()?;
    let rack = Rack::up(&options.rack, &shape)?;
    let up = Traffic::so_far()?;
    rack.wait_until_replicated()?;
    println!(
        "start: up in {:.1} s and whole in {:.1} s, with {} connections and {} handovers",
        (up.at - start.at).as_secs_f64(),
        start.at.elapsed().as_secs_f64(),
        up.connections - start.connections,
        count_in_logs(&rack, Role::Manager, "handing over")?
            + count_in_logs(&rack, Role::Storage, "handing over")?,
    );
    sleep(SAMPLE);
    let idle = Traffic::sample()?;
    println!("idle: {:.0} segments and {:.0} connections a second", idle.segments, idle.connections);
    lose_a_memory_node(&rack, &idle)?;
    lose_the_metadata_quorum(&rack, &idle)
}

fn lose_a_memory_node(rack: &Rack, idle: &Rates) -> Result<()> {
    let nodes = rack.nodes()?;
    let managers = nodes.iter().filter(|node| node.name.role == Role::Manager);
    let view_bytes =
        || managers.clone().map(|node| rack.counter(node, "manager_view_bytes")).sum::<Option<f64>>();
    let victim =
        nodes.iter().find(|node| node.name.role == Role::Memory).context("the rack has no memory node")?;
    let views_before = view_bytes();
    victim.signal(Signal::KILL)?;
    let bytes = (Traffic::sample()?.bytes - idle.bytes) * SAMPLE.as_secs_f64();
    rack.wait_until_repaired(&victim.name.to_string())?;
    let views =
        view_bytes().zip(views_before).map(|(after, before)| format!("{:.1} MB", (after - before) / 1e6));
    println!(
        "a memory node's loss: {} of views; {:.1} MB more traffic than when idle",
        views.as_deref().unwrap_or("no count"),
        bytes / 1e6
    );
    Ok(())
}

fn lose_the_metadata_quorum(rack: &Rack, idle: &Rates) -> Result<()> {
    let mut followers = rack.nodes()?;
    followers.retain(|node| {
        ["names_member", "names_leader"].map(|role| node.details.get(role)) == [Some(&1), Some(&0)]
    });
    followers.iter().try_for_each(|node| node.signal(Signal::STOP))?;
    let searching = Traffic::sample();
    followers.iter().try_for_each(|node| node.signal(Signal::CONT))?;
    let (searching, thawed) = (searching?, Instant::now());
    output_of(&mut rack.command("run --mem 32M -- touch /rack/back"))?;
    println!(
        "no metadata leader: {:.2} times the idle segments, and {:.0} connections a second; a job wrote a file {:.1} s later",
        searching.segments / idle.segments,
        searching.connections,
        thawed.elapsed().as_secs_f64()
    );
    Ok(())
}

/// TCP's, in this thread's network namespace.
struct Traffic {
    at: Instant,
    segments: f64,
    connections: f64,
    bytes: f64,
}

/// The same, for each second.
struct Rates {
    segments: f64,
    connections: f64,
    bytes: f64,
}

impl Traffic {
    fn so_far() -> Result<Self> {
        Ok(Self {
            at: Instant::now(),
            segments: counter("snmp", "OutSegs")?,
            connections: counter("snmp", "ActiveOpens")?,
            bytes: counter("netstat", "OutOctets")?,
        })
    }

    fn sample() -> Result<Rates> {
        let before = Self::so_far()?;
        sleep(SAMPLE);
        let after = Self::so_far()?;
        let seconds = (after.at - before.at).as_secs_f64();
        Ok(Rates {
            segments: (after.segments - before.segments) / seconds,
            connections: (after.connections - before.connections) / seconds,
            bytes: (after.bytes - before.bytes) / seconds,
        })
    }
}

/// In these files a line of names is followed by one of values. See proc_net(5).
fn counter(file: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/thread-self/net/{file}"))?;
    let lines = text.lines().zip(text.lines().skip(1));
    let mut fields = lines.flat_map(|(names, values)| names.split(' ').zip(values.split(' ')));
    Ok(fields
        .find(|field| field.0 == name)
        .with_context(|| format!("the kernel has no count of {name}"))?
        .1
        .parse()?)
}
