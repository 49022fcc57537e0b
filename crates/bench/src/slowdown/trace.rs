//! Records which pages a native run touches, moment by moment, without changing the program.
//!
//! No access bits can be read, so after each moment the job is frozen and swapped out whole. What is resident
//! after the next moment is what it touched in between.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::Conditions;
use super::job::Job;
use super::results::{System, Verdict};
use super::swap::SwappingGroup;

/// Of the job's own CPU time, on all its threads together.
const MOMENT_US: u64 = 25_000;
const REGION_PAGES: usize = 512;
// Bits of a pagemap entry; see the kernel's admin-guide/mm/pagemap.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const FILE: u64 = 1 << 61;

/// Each moment's touches, in the order of their addresses.
pub type Trace = Vec<Vec<Touch>>;

#[derive(Clone, Copy)]
pub struct Touch {
    /// Counts from 0 in the order of first touches. A page that is unmapped and mapped again gets a new number.
    pub page: u32,
    /// Neighbouring addresses have neighbouring places.
    pub place: u32,
}

pub fn record(job: &Job, conditions: &Conditions) -> Result<Trace> {
    let group = SwappingGroup::new(job, System::Zram)?;
    // One touch would bring in a whole huge page. The job inherits this.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let child = job.native_command(conditions, &group.wrapper()).spawn();
    rustix::thread::disable_transparent_huge_pages(false)?;
    let (mut child, mut pages, mut trace, mut spent_us) = (child?, Pages::default(), Vec::new(), 0);
    while child.try_wait()?.is_none() {
        if group.figure("cpu.stat", "user_usec")? < spent_us + MOMENT_US {
            sleep(Duration::from_millis(1));
            continue;
        }
        group.set("cgroup.freeze", "1")?;
        while group.figure("cgroup.events", "frozen")? == 0 {
            sleep(Duration::from_micros(200));
        }
        let pids: Vec<u32> = group.get("cgroup.procs")?.lines().filter_map(|pid| pid.parse().ok()).collect();
        trace.push(pages.touched(&pids));
        // This reports an error when it runs out of pages, which is what we want.
        group.set("memory.reclaim", "1T swappiness=200").ok();
        pages.stuck.clear();
        pages.stuck = pages.touched(&pids).iter().map(|touch| touch.page).collect();
        spent_us = group.figure("cpu.stat", "user_usec")?;
        group.set("cgroup.freeze", "0")?;
    }
    let exit = if child.wait()?.success() { Verdict::Right } else { Verdict::Failed("it was killed".into()) };
    let verdict = job.judge(exit, &job.folder);
    ensure!(verdict == Verdict::Right, "tracing {}: {verdict}", job.name);
    let touches: usize = trace.iter().map(Vec::len).sum();
    println!("{}: {touches} touches of {} pages in {} moments", job.name, pages.count, trace.len());
    Ok(trace)
}

#[derive(Default)]
struct Pages {
    /// The numbers of the pages that exist, by process and by region of its address space.
    regions: HashMap<(u32, u64), [Option<u32>; REGION_PAGES]>,
    count: u32,
    /// These would not go out, so whether they are touched is unknown. Leaving them out lowers the floor.
    stuck: HashSet<u32>,
}

impl Pages {
    fn touched(&mut self, pids: &[u32]) -> Vec<Touch> {
        let (known, mut touches) = (std::mem::take(&mut self.regions), Vec::new());
        for &pid in pids {
            let Ok(pagemap) = File::open(format!("/proc/{pid}/pagemap")) else { continue };
            for region in writable_regions(pid) {
                let mut bytes = [0; REGION_PAGES * 8];
                pagemap.read_at(&mut bytes, region * REGION_PAGES as u64 * 8).ok();
                let mut numbers = known.get(&(pid, region)).copied().unwrap_or([None; REGION_PAGES]);
                for (offset, (entry, number)) in bytes.as_chunks().0.iter().zip(&mut numbers).enumerate() {
                    let entry = u64::from_ne_bytes(*entry);
                    if entry & (PRESENT | SWAPPED) == 0 || entry & FILE != 0 {
                        *number = None;
                    } else if entry & PRESENT != 0 {
                        let page = *number.get_or_insert(self.count);
                        self.count = self.count.max(page + 1);
                        let place = (self.regions.len() * REGION_PAGES + offset) as u32;
                        touches.extend((!self.stuck.contains(&page)).then_some(Touch { page, place }));
                    }
                }
                self.regions.insert((pid, region), numbers);
            }
        }
        touches
    }
}

fn writable_regions(pid: u32) -> Vec<u64> {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    let ranges = maps.lines().filter_map(|line| {
        let (start, end) = line.split_once(" rw")?.0.split_once('-')?;
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).ok());
        Some(start? >> 21..=(end? - 1) >> 21)
    });
    let mut regions: Vec<u64> = ranges.flatten().collect();
    regions.dedup();
    regions
}
