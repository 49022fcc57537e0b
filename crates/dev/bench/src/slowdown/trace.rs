//! Records which pages a native run touches, moment by moment, without changing the program.
//!
//! No access bits can be read, so after each moment the job is stopped and swapped out whole. What is resident
//! after the next moment is what it touched in between.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::Conditions;
use super::job::Job;
use super::results::{System, Verdict};
use super::swap::SwappingGroup;
use crate::harness::procfs;

/// Of the job's own CPU time, on all its threads together.
const MOMENT_SECONDS: f64 = 0.025;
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
    let (mut child, mut pages, mut trace) = (child?, Pages::default(), Vec::new());
    let mut moment_began = HashMap::new();
    while child.try_wait()?.is_none() {
        sleep(Duration::from_millis(1));
        let tree = [vec![child.id()], procfs::descendants(child.id())].concat();
        let spent = |pid: &u32| procfs::cpu_seconds(*pid).user - moment_began.get(pid).unwrap_or(&0.0);
        if tree.iter().map(spent).sum::<f64>() < MOMENT_SECONDS {
            continue;
        }
        let pids = group.signal(Signal::STOP);
        while !pids.iter().all(|&pid| procfs::is_still(pid)) {
            sleep(Duration::from_micros(200));
        }
        trace.push(pages.touched(&pids));
        group.swap_everything_out();
        pages.stuck.clear();
        pages.stuck = pages.touched(&pids).iter().map(|touch| touch.page).collect();
        moment_began = pids.iter().map(|&pid| (pid, procfs::cpu_seconds(pid).user)).collect();
        group.signal(Signal::CONT);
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
