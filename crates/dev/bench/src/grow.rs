//! Adds a memory node and a storage node to a busy rack, and watches them take their share.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use sk_protocol::ids::Role;
use sk_protocol::size::{ByteSize, MIB};

use crate::harness::pages::{Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::workloads;

/// Writes one more 32 MiB file, with its checksum beside it.
const WRITE_FILE: &str =
    "head -c 32M /dev/urandom | tee /rack/$0.data | md5sum > /rack/$0.md5; sync /rack/$0.*";
const CHECK_FILES: &str = "for sum in /rack/*.md5; do md5sum < ${sum%.md5}.data | cmp - $sum || exit; done";
const FILES_AT_FIRST: u32 = 16;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Of the job that keeps memory nodes busy
    #[arg(long, default_value = "4G")]
    size: ByteSize,
    /// How long to watch after adding the nodes
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

pub fn run(options: Options) -> Result<()> {
    let (size, cpus) = (options.size, options.rack.compute_cpus(6)?);
    let node_memory = 2 * reservation(size) + 2048 * MIB;
    let shape = format!("--memory 3 --storage 3 --node-memory {node_memory} --compute-cpus {cpus}");
    let rack = Rack::up(&options.rack, &shape)?;
    let program = workloads::install(&rack, "pages")?;
    let shell = |script: &str, name: u32| {
        output_of(rack.command("run").args(["--", "bash", "-ec", script, &name.to_string()]))
    };
    let cache = ByteSize(128 * MIB);
    let mut job =
        Pages::start(&rack, &program, &Shape { size, cache, threads: 4, cpus: 4, compute_node: 0 })?;
    job.ask("fill 0 100")?;
    (0..FILES_AT_FIRST).try_for_each(|file| shell(WRITE_FILE, file).map(drop))?;
    println!("before: {}", job.ask("uniform 2 0")?);

    let (added, mut shares) = (Instant::now(), [0.0; 2]);
    job.send("uniform 2 0")?;
    output_of(rack.command("up").args(["--memory", "4", "--storage", "4"]))?;
    for file in (FILES_AT_FIRST..).take_while(|_| added.elapsed() < Duration::from_secs(options.seconds)) {
        shell(WRITE_FILE, file)?;
        let load = job.answer()?;
        job.send("uniform 2 0")?;
        let nodes = rack.nodes()?;
        shares = [Role::Memory, Role::Storage].map(|role| {
            let used: Vec<u64> =
                nodes.iter().filter(|node| node.name.role == role).map(|node| node.used_bytes).collect();
            100.0 * used[used.len() - 1] as f64 * used.len() as f64 / used.iter().sum::<u64>() as f64
        });
        let ([memory, storage], seconds) = (shares, added.elapsed().as_secs());
        println!(
            "{seconds:3} s: of an even share, memory-3 has {memory:.0}% and storage-3 {storage:.0}%; {load}"
        );
    }
    job.answer()?;
    job.finish()?;
    shell(CHECK_FILES, 0)?;
    println!("every page and every file was right");
    ensure!(shares.iter().all(|&share| share > 0.0), "a new node took nothing");
    Ok(())
}
