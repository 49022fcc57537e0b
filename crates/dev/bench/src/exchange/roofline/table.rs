//! What the pager's threads share: each page's checksum and age, each lane's count, and the way into the job.

use std::io::Write;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, AtomicUsize};

use anyhow::{Context, Result};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use sk_test_sys::digest::Digest;
use sk_test_sys::pages::{Page, PageFaults, private};
use zerocopy::{FromBytes, IntoBytes};

use super::board::{self, Apart, Board};
use super::links::Request;

pub struct Table {
    pub board: &'static Board,
    pub job: i32,
    pub faults: PageFaults,
    /// Of what the nodes have of each page.
    digests: &'static [[AtomicU64; 2]],
    /// For each unit, its part's count of installs when it came.
    pub arrivals: &'static [AtomicU32],
    pub parts: &'static [Part],
}

/// The units that one lane evicts. In a chase, every lane fetches them.
#[derive(FromBytes)]
#[repr(C)]
pub struct Part {
    pub counts: Apart<Counts>,
    /// Somebody waits for a unit that is leaving.
    pub is_awaited: Apart<AtomicU8>,
}

#[derive(FromBytes)]
#[repr(C)]
pub struct Counts {
    /// With those that have been asked for.
    pub local_units: AtomicUsize,
    pub installs: AtomicU32,
}

impl Table {
    pub fn new(board: &'static Board, job: i32) -> Result<Self> {
        let process = pidfd_open(Pid::from_raw(job).context("0 is not a pid")?, PidfdFlags::empty())?;
        let table = Self {
            board,
            job,
            faults: PageFaults(pidfd_getfd(process, board.faults.load(Relaxed), PidfdGetfdFlags::empty())?),
            digests: private(board.plan.pages(), true)?,
            arrivals: private(board.states.len(), true)?,
            parts: private(board.plan.lanes, false)?,
        };
        let contents = &private::<Page>(1, false)?[0];
        for page in 0..board.plan.pages() as u32 {
            board::fill(contents, page);
            table.set_digest(page, board.key.digest(contents, page));
        }
        Ok(table)
    }

    /// Only the thread that has claimed a page's unit may use this and the next.
    pub fn digest(&self, page: u32) -> Digest {
        self.digests[page as usize].each_ref().map(|half| half.load(Relaxed))
    }

    pub fn set_digest(&self, page: u32, digest: Digest) {
        self.digests[page as usize].iter().zip(digest).for_each(|(half, value)| half.store(value, Relaxed));
    }

    pub fn part_of(&self, unit: u32) -> &Part {
        &self.parts[(unit / self.board.plan.lane_units as u32) as usize]
    }

    /// Returns when the lane's agent, which is on the caller's CPU, has done it.
    pub fn call_agent(&self, lane: usize, request: Request, units: &[u32]) -> Result<()> {
        let call = &self.board.lanes[lane].call.0;
        call.units.iter().zip(units).for_each(|(place, &unit)| place.store(unit, Relaxed));
        call.count.store(units.len(), Release);
        (&self.board.links[lane].bell.1).write_all(request.as_bytes())?;
        while call.count.load(Acquire) != 0 {
            std::thread::yield_now();
        }
        Ok(())
    }
}
