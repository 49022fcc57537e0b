//! Real memory: an equal amount from each program of the mix, taken at three quarters of its peak.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use rustix::process::{Pid, Signal, kill_process_group};
use sk_protocol::page::{PAGE_BYTES, REGION_BYTES, REGION_PAGES};
use sk_testkit::stand_in::Pages;
use tempfile::TempDir;

use crate::harness::{procfs, workloads};
use crate::slowdown::{MIX, environment};

const REGIONS_A_PROGRAM: usize = 32;
const SCALE: f64 = 0.5;

/// From the sample, or noise if that is empty.
pub fn region(sample: &[u8], region: u64, generation: u64) -> Arc<Pages> {
    let numbers = region * REGION_PAGES as u64..(region + 1) * REGION_PAGES as u64;
    match sample.chunks_exact(REGION_BYTES).cycle().nth((region + generation) as usize) {
        Some(contents) => Pages::of(numbers, contents.to_vec()),
        None => Pages::new(numbers, generation),
    }
}

pub fn load(file: Option<&Path>) -> Result<Vec<u8>> {
    let Some(file) = file else { return of_the_mix() };
    if !file.exists() {
        fs::write(file, of_the_mix()?)?;
    }
    Ok(fs::read(file)?)
}

/// Whole regions, in no order. Pages of zeros are left out, since they would flatter compression.
fn of_the_mix() -> Result<Vec<u8>> {
    let mut regions = Vec::new();
    for name in MIX {
        let folder = TempDir::with_prefix("sk-bench-data-")?;
        workloads::prepare_job("mix", name, 1, SCALE, &folder.path().join(name))?;
        let mut command = Command::new("sh");
        command.arg("run").current_dir(folder.path().join(name)).env_clear().envs(environment());
        command.process_group(0).stdout(Stdio::null());
        let peak = run_until(&mut command.spawn()?, u64::MAX)?;
        let mut child = command.spawn()?;
        run_until(&mut child, peak / 4 * 3)?;
        let group = Pid::from_child(&child);
        kill_process_group(group, Signal::STOP)
            .with_context(|| format!("{name} ended before it was sampled"))?;
        let memory = private_pages(largest_process(&child).1);
        kill_process_group(group, Signal::KILL)?;
        child.wait()?;
        let memory = memory.with_context(|| format!("cannot read the memory of {name}"))?;
        let mut own: Vec<_> = memory.chunks_exact(REGION_BYTES).collect();
        own.shuffle(&mut rand::rng());
        eprintln!("  {name} has {} regions", own.len());
        regions.extend(own.into_iter().take(REGIONS_A_PROGRAM).map(<[u8]>::to_vec));
    }
    regions.shuffle(&mut rand::rng());
    Ok(regions.concat())
}

/// Until it ends, or one of its processes has this much. Gives the most that any had.
fn run_until(child: &mut Child, resident_bytes: u64) -> Result<u64> {
    let mut peak = 0;
    while peak < resident_bytes && child.try_wait()?.is_none() {
        std::thread::sleep(Duration::from_millis(5));
        peak = peak.max(largest_process(child).0);
    }
    Ok(peak)
}

/// Its resident bytes and its id.
fn largest_process(child: &Child) -> (u64, u32) {
    let processes = procfs::descendants(child.id()).into_iter().chain([child.id()]);
    processes.map(|pid| (procfs::resident_bytes(pid), pid)).max().expect("there is the shell")
}

fn private_pages(pid: u32) -> Result<Vec<u8>> {
    let (memory, mut pages) = (File::open(format!("/proc/{pid}/mem"))?, Vec::new());
    for line in fs::read_to_string(format!("/proc/{pid}/maps"))?.lines() {
        let [range, "rw-p", _, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            continue;
        };
        let (start, end) = range.split_once('-').context("a mapping has a range")?;
        for address in (u64::from_str_radix(start, 16)?..u64::from_str_radix(end, 16)?).step_by(PAGE_BYTES) {
            let mut page = [0; PAGE_BYTES];
            if memory.read_exact_at(&mut page, address).is_ok() && page != [0; PAGE_BYTES] {
                pages.extend(page);
            }
        }
    }
    Ok(pages)
}
