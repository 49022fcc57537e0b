//! Takes a lane's oldest units out of the job, and writes back the pages whose checksums have changed.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use rustix::net::SendFlags;
use sk_test_sys::pages::{Page, Spans, private, read_from_child};
use zerocopy::{FromZeros, IntoBytes};

use super::board::{LOCAL, REMOTE};
use super::links::{Port, Request, WriteHeader, send, try_receive};
use super::plan::CHUNK_PAGES;
use super::table::{Part, Table};

/// The most writes that a lane has in flight.
const MESSAGES: usize = 32;
/// With this many in flight, it looks for acknowledgements before it takes a buffer that the CPU's cache has lost.
const WARM_MESSAGES: usize = 4;
/// In a chase, a step examines this many victims, which takes less time than a fetch.
const STEP_PAGES: usize = 2;

pub struct Evictor {
    table: &'static Table,
    lane: usize,
    part: &'static Part,
    port: Port,
    spans: Spans,
    /// Where the sweep of the lane's units goes on.
    hand: usize,
    /// The pages that the last batch took from the job, and how many of those have been read since.
    victims: Vec<u32>,
    examined: usize,
    /// For each of the lane's units, the pages that the nodes may not yet have.
    unsaved: Vec<u16>,
    open: Option<Box<Message>>,
    sent: VecDeque<Box<Message>>,
    free: VecDeque<Box<Message>>,
}

struct Message {
    header: WriteHeader,
    buffer: &'static [Page],
    /// How many victims the buffer has, and where among them the header's pages are.
    filled: usize,
    places: [u8; CHUNK_PAGES],
}

impl Evictor {
    pub fn new(table: &'static Table, lane: usize) -> Result<Self> {
        let plan = &table.board.plan;
        let message_pages = if plan.is_chase { CHUNK_PAGES / 2 } else { CHUNK_PAGES };
        let buffers = private::<Page>(MESSAGES * message_pages, true)?;
        buffers.iter().for_each(|page| page.0[0].store(0, Relaxed));
        let message =
            |buffer| Box::new(Message { header: FromZeros::new_zeroed(), buffer, filled: 0, places: [0; _] });
        Ok(Self {
            table,
            lane,
            part: &table.parts[lane],
            port: Port::new(plan)?,
            spans: Spans::default(),
            hand: 0,
            victims: Vec::new(),
            examined: 0,
            unsaved: vec![0; plan.lane_units],
            open: None,
            sent: VecDeque::new(),
            free: buffers.chunks(message_pages).map(message).collect(),
        })
    }

    /// Evicts whole batches until the lane is within its budget.
    pub fn make_room(&mut self) -> Result<()> {
        while self.is_over_budget() {
            self.take_batch()?;
            self.examine_all()?;
        }
        Ok(())
    }

    /// Does the next small piece of work.
    pub fn step(&mut self) -> Result<()> {
        self.hurry_if_awaited()?;
        if self.examined < self.victims.len() {
            self.examine(STEP_PAGES)
        } else if self.is_over_budget() {
            self.take_batch()
        } else {
            self.take_acknowledgements()
        }
    }

    pub fn hurry_if_awaited(&mut self) -> Result<()> {
        if self.part.is_awaited.0.load(Relaxed) == 0 {
            return Ok(());
        }
        self.part.is_awaited.0.store(0, Relaxed);
        self.drain()
    }

    /// Returns when every victim is remote.
    pub fn drain(&mut self) -> Result<()> {
        self.examine_all()?;
        while !self.sent.is_empty() {
            self.take_acknowledgements()?;
            self.table.board.plan.relax();
        }
        Ok(())
    }

    pub fn take_acknowledgements(&mut self) -> Result<()> {
        if !self.sent.is_empty() {
            for _ in
                0..try_receive(&self.table.board.links[self.lane].acknowledge.server, &mut [0; MESSAGES])?
            {
                let message = self.sent.pop_front().expect("only writes are acknowledged");
                message.header.pages[..message.header.count]
                    .iter()
                    .for_each(|&page| self.count_as_saved(page));
                self.free.push_back(message);
            }
        }
        Ok(())
    }

    fn is_over_budget(&self) -> bool {
        self.part.counts.0.local_units.load(Relaxed) > self.table.board.plan.budget()
    }

    /// Sweeps for units in the oldest quarter of the cache. The kernel drops them fastest in the order of their addresses.
    fn take_batch(&mut self) -> Result<()> {
        let (table, board, plan) = (self.table, self.table.board, &self.table.board.plan);
        let (installs, least_age) = (self.part.counts.0.installs.load(Relaxed), plan.budget() * 3 / 4);
        let (mut units, most) = (Vec::with_capacity(plan.batch_units()), plan.batch_units());
        while units.len() < most && self.hand < plan.lane_units {
            let unit = (self.lane * plan.lane_units + self.hand) as u32;
            let age = || installs.wrapping_sub(table.arrivals[unit as usize].load(Relaxed)) as i32;
            if board.state(unit) == LOCAL && age() >= least_age as i32 && board.claim(unit, LOCAL) {
                self.unsaved[self.hand] = plan.unit_pages as u16;
                units.push(unit);
            }
            self.hand += 1;
        }
        self.hand %= plan.lane_units;
        if units.is_empty() {
            return Ok(());
        }
        self.victims.clear();
        self.victims.extend(units.iter().flat_map(|&unit| plan.pages_of(unit)));
        self.examined = 0;
        self.part.counts.0.local_units.fetch_sub(units.len(), Relaxed);
        let request = if plan.recycles_frames() { Request::MoveToStaging } else { Request::HoldAndDrop };
        table.call_agent(self.lane, request, &units)
    }

    fn examine_all(&mut self) -> Result<()> {
        while self.examined < self.victims.len() {
            self.examine(CHUNK_PAGES)?;
        }
        Ok(())
    }

    /// Reads up to `most` victims into the open message, and sends that when it is full or the batch has ended.
    fn examine(&mut self, most: usize) -> Result<()> {
        let (table, board) = (self.table, self.table.board);
        let Some(mut message) = self.open_message()? else {
            board.plan.relax();
            return Ok(());
        };
        let count = most.min(self.victims.len() - self.examined).min(message.buffer.len() - message.filled);
        let into = &message.buffer[message.filled..][..count];
        if board.plan.recycles_frames() {
            read_from_child(table.job, &board.staging_of(self.lane)[self.examined..][..count], into)?;
        } else {
            self.spans.set([into]).read(&board.links[self.lane].held.0)?;
            ensure!(self.spans.is_empty(), "the pipe lacks some frames");
        }
        for contents in into {
            let page = self.victims[self.examined];
            let (digest, header) = (board.key.digest(contents, page), &mut message.header);
            if digest == table.digest(page) {
                self.count_as_saved(page);
            } else {
                table.set_digest(page, digest);
                (header.pages[header.count], header.digests[header.count]) = (page, digest);
                message.places[header.count] = message.filled as u8;
                header.count += 1;
            }
            message.filled += 1;
            self.examined += 1;
        }
        if message.filled < message.buffer.len() && self.examined < self.victims.len() {
            self.open = Some(message);
            return Ok(());
        }
        self.write_back(message)
    }

    /// None while all are in flight.
    fn open_message(&mut self) -> Result<Option<Box<Message>>> {
        if self.open.is_some() {
            return Ok(self.open.take());
        }
        if self.sent.len() >= WARM_MESSAGES {
            self.take_acknowledgements()?;
        }
        Ok(self.free.pop_back().map(|mut message| {
            (message.filled, message.header.count) = (0, 0);
            message
        }))
    }

    fn write_back(&mut self, message: Box<Message>) -> Result<()> {
        if message.header.count == 0 {
            self.free.push_back(message);
            return Ok(());
        }
        let (socket, buffer) = (&self.table.board.links[self.lane].write.client, message.buffer);
        send(socket, message.header.as_bytes(), SendFlags::MORE)?;
        let places = message.places[..message.header.count].iter();
        self.port.lend(socket, places.map(|&place| std::slice::from_ref(&buffer[usize::from(place)])))?;
        self.sent.push_back(message);
        Ok(())
    }

    fn count_as_saved(&mut self, page: u32) {
        let board = self.table.board;
        let unit = board.plan.unit_of(page);
        let unsaved = &mut self.unsaved[unit as usize - self.lane * board.plan.lane_units];
        *unsaved -= 1;
        if *unsaved == 0 {
            board.release(unit, REMOTE);
        }
    }
}
