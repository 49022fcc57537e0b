//! What a rack with no jobs still holds.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::Value;
use sk_protocol::ids::Role;
use sk_protocol::size::ByteSize;

use crate::harness::procfs::{descendants, resident_bytes};
use crate::harness::rack::Rack;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
struct Held {
    resident_bytes: u64,
    descriptors: usize,
    threads: usize,
    children: usize,
}

pub struct Ledger(BTreeMap<Role, Held>);

impl Ledger {
    /// Fails unless every reservation, cached page and frame is given back.
    pub fn when_quiet(rack: &Rack) -> Result<Self> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let (nodes, status) = (rack.nodes()?, rack.json::<Value>("status")?);
            let holders = nodes.iter().filter(|node| matches!(node.name.role, Role::Compute | Role::Memory));
            let used = ByteSize(holders.map(|node| node.used_bytes).sum());
            if used.0 == 0 && status["reserved_bytes"] == 0 && status["fully_replicated"] == true {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "with no job left, {used} of pages are held, and the status is {status}"
            );
            std::thread::sleep(Duration::from_millis(200));
        }
        let mut roles = BTreeMap::<_, Held>::new();
        for node in rack.nodes()? {
            let pid = node.pid()?;
            let count = |folder| fs::read_dir(format!("/proc/{pid}/{folder}")).map(Iterator::count);
            let held = roles.entry(node.name.role).or_default();
            held.resident_bytes += resident_bytes(pid);
            held.descriptors += count("fd")?;
            held.threads += count("task")?;
            held.children += descendants(pid).len();
        }
        Ok(Self(roles))
    }

    pub fn print<const N: usize>(ledgers: [(&str, &Self); N]) {
        println!("no page or reservation is left; each role's nodes together hold:");
        for role in Role::ALL {
            for (when, ledger) in ledgers {
                let Held { resident_bytes, descriptors, threads, children } = ledger.0[&role];
                let resident = ByteSize(resident_bytes);
                println!(
                    "  {role:8} {when:21} {resident:>7}, {descriptors:5} descriptors, {threads:4} threads, {children} children"
                );
            }
        }
    }
}
