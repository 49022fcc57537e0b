//! The sizes of one run, and which thread has which CPU.

use std::collections::BTreeSet;
use std::ops::Range;
use std::thread::JoinHandle;

use anyhow::Result;
use rand::seq::SliceRandom;
use sk_protocol::page::PAGE_BYTES;
use sk_test_sys::pages::HUGE_PAGE_PAGES;

use super::Setting;
use crate::exchange::load::Order;

/// The pages in an eviction or a foreseen fetch, unless a unit has more.
pub const BATCH_PAGES: usize = 256;
/// The most pages that are received or written in one call, so that they are checked while the CPU's cache has them.
pub const CHUNK_PAGES: usize = 64;

pub struct Plan {
    pub lanes: usize,
    /// The memory nodes' threads. The first half are those of one node.
    pub servers: usize,
    /// A *unit* is this many adjacent pages, which come and go together.
    pub unit_pages: usize,
    pub lane_units: usize,
    pub is_chase: bool,
    pub is_clean: bool,
    /// The order in which each thread goes round its units, unless it chases.
    pub walks: Vec<Vec<u32>>,
    /// Each lane has three CPUs: its thread spins in a fault on one, while the second fetches and the third evicts.
    pub has_spare_cpus: bool,
    job_cpus: Vec<usize>,
    node_cpus: Vec<usize>,
    /// Some threads that spin share a CPU.
    is_crowded: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Role {
    Job,
    Poller,
    Evictor,
    Agent,
    Server,
}

impl Plan {
    pub fn new(setting: &Setting) -> Self {
        let (order, lanes) = (setting.load.order(), setting.lanes());
        let unit_pages = match order {
            Order::Dense => HUGE_PAGE_PAGES,
            Order::Runs(pages) => pages,
            Order::Chase => 1,
        };
        let lane_units = setting.size.0 as usize / PAGE_BYTES / unit_pages / lanes;
        let walk = |lane| {
            let mut units =
                Vec::from_iter((lane * lane_units..(lane + 1) * lane_units).map(|unit| unit as u32));
            if order != Order::Dense {
                units.shuffle(&mut rand::rng());
            }
            units
        };
        let (servers, is_chase) = (lanes.next_multiple_of(2).max(4), order == Order::Chase);
        let has_spare_cpus = is_chase && setting.job_cpus.len() >= 3 * lanes;
        let distinct = |cpus: &[usize]| BTreeSet::from_iter(cpus).len();
        Self {
            lanes,
            servers,
            unit_pages,
            lane_units,
            is_chase,
            is_clean: setting.load.is_clean(),
            walks: (0..lanes).map(walk).collect(),
            has_spare_cpus,
            job_cpus: setting.job_cpus.clone(),
            node_cpus: setting.node_cpus.clone(),
            is_crowded: distinct(&setting.job_cpus) < lanes * if has_spare_cpus { 3 } else { 1 }
                || distinct(&setting.node_cpus) < servers,
        }
    }

    pub fn pages(&self) -> usize {
        self.lanes * self.lane_units * self.unit_pages
    }

    pub fn pages_of(&self, unit: u32) -> Range<u32> {
        unit * self.unit_pages as u32..(unit + 1) * self.unit_pages as u32
    }

    pub fn unit_of(&self, page: u32) -> u32 {
        page >> self.unit_pages.trailing_zeros()
    }

    pub fn batch_units(&self) -> usize {
        BATCH_PAGES.div_ceil(self.unit_pages)
    }

    /// How many of a lane's units may be local.
    pub fn budget(&self) -> usize {
        self.lane_units / 4
    }

    /// Units are huge pages, and the frame of one that leaves is used for the next that comes.
    pub fn recycles_frames(&self) -> bool {
        self.unit_pages == HUGE_PAGE_PAGES
    }

    pub fn cpu(&self, role: Role, number: usize) -> usize {
        let (cpus, place) = match role {
            Role::Server => (&self.node_cpus, number),
            Role::Poller if self.has_spare_cpus => (&self.job_cpus, self.lanes + number),
            Role::Evictor | Role::Agent if self.has_spare_cpus => (&self.job_cpus, 2 * self.lanes + number),
            _ => (&self.job_cpus, number),
        };
        cpus[place % cpus.len()]
    }

    /// Starts a thread on its CPU. An error ends the process.
    pub fn spawn(
        &self,
        role: Role,
        number: usize,
        body: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let cpu = self.cpu(role, number);
        Ok(std::thread::Builder::new().name(format!("{role:?}")).spawn(move || {
            exit_on_error(|| {
                sk_sys::cpus::confine_to([cpu])?;
                // In the idle class, a thread on a job thread's CPU runs exactly when that one waits.
                sk_sys::scheduling::set_idle(0, !matches!(role, Role::Job | Role::Server))?;
                body()
            });
        })?)
    }

    /// For each turn of a loop that spins.
    pub fn relax(&self) {
        if self.is_crowded {
            std::thread::yield_now();
        } else {
            std::hint::spin_loop();
        }
    }
}

pub fn exit_on_error(body: impl FnOnce() -> Result<()>) {
    if let Err(error) = body() {
        eprintln!("sk-bench: {error:#}");
        std::process::exit(1);
    }
}
