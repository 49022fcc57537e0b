//! Asks a node for units, checks them, and puts them into the job.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use rustix::net::SendFlags;
use sk_test_sys::digest::Digest;
use sk_test_sys::pages::{Page, private, write_to_child};
use zerocopy::IntoBytes;

use super::board::LOCAL;
use super::links::{Port, Request, send};
use super::plan::CHUNK_PAGES;
use super::table::Table;

pub struct Fetcher {
    table: &'static Table,
    lane: usize,
    port: Port,
    landing: &'static [Page],
    /// The oldest first.
    in_flight: VecDeque<Fetch>,
    /// Kept so that a fetch allocates nothing.
    finished: Vec<Fetch>,
}

#[derive(Default)]
struct Fetch {
    /// A count, and so many page numbers.
    message: Vec<u32>,
    /// What the pages must come to. They are looked up while the answer is on its way.
    digests: Vec<Digest>,
}

impl Fetcher {
    pub fn new(table: &'static Table, lane: usize) -> Result<Self> {
        let (port, landing) = (Port::new(&table.board.plan)?, private(CHUNK_PAGES, true)?);
        Ok(Self { table, lane, port, landing, in_flight: VecDeque::new(), finished: Vec::new() })
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// The caller has claimed the units.
    pub fn ask(&mut self, units: &[u32]) -> Result<()> {
        let (table, plan) = (self.table, &self.table.board.plan);
        let Fetch { mut message, mut digests } = self.finished.pop().unwrap_or_default();
        message.clear();
        message.push((units.len() * plan.unit_pages) as u32);
        units.iter().for_each(|&unit| message.extend(plan.pages_of(unit)));
        send(&table.board.links[self.lane].read.client, message.as_bytes(), SendFlags::empty())?;
        digests.clear();
        digests.extend(message[1..].iter().map(|&page| table.digest(page)));
        for &unit in units {
            table.part_of(unit).counts.0.local_units.fetch_add(1, Relaxed);
        }
        self.in_flight.push_back(Fetch { message, digests });
        Ok(())
    }

    /// Waits for the oldest fetch, and installs it a chunk at a time. It wakes nobody.
    pub fn complete(&mut self) -> Result<()> {
        let (table, board, plan) = (self.table, self.table.board, &self.table.board.plan);
        let fetch = self.in_flight.pop_front().expect("a fetch is in flight");
        let pages = &fetch.message[1..];
        for (number, chunk) in pages.chunks(CHUNK_PAGES).enumerate() {
            let (first, landing) = (number * CHUNK_PAGES, &self.landing[..chunk.len()]);
            self.port.receive(&board.links[self.lane].read.client, [landing])?;
            for ((contents, &page), &digest) in landing.iter().zip(chunk).zip(&fetch.digests[first..]) {
                ensure!(board.key.digest(contents, page) == digest, "WRONG DATA fetched for page {page}");
            }
            if plan.recycles_frames() {
                write_to_child(table.job, &board.staging_of(self.lane)[first..][..chunk.len()], landing)?;
            } else {
                for (contents, &page) in
                    landing.chunks(plan.unit_pages).zip(chunk.iter().step_by(plan.unit_pages))
                {
                    table.faults.copy(contents, board.unit(plan.unit_of(page)))?;
                }
            }
        }
        for unit in pages.iter().step_by(plan.unit_pages).map(|&page| plan.unit_of(page)) {
            if plan.recycles_frames() {
                table.call_agent(self.lane, Request::MoveFromStaging, &[unit])?;
            }
            table.arrivals[unit as usize]
                .store(table.part_of(unit).counts.0.installs.fetch_add(1, Relaxed), Relaxed);
            board.release(unit, LOCAL);
        }
        board.lanes[self.lane].fetched.0.fetch_add(pages.len() as u64, Relaxed);
        self.finished.push(fetch);
        Ok(())
    }
}
