//! A lane's loop in the pager: it hears of its thread's faults without reading the userfaultfd, and serves them.

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::fault_log::FaultLog;
use sk_sys::fault_spin::{Mailbox, Ticket};

use super::board::{Board, LOCAL, MOVING, REMOTE, Stage};
use super::evictor::Evictor;
use super::fetcher::Fetcher;
use super::plan::{BATCH_PAGES, Role};
use super::table::Table;

/// A fault that the kernel retries raises no event. So after this long a silence, a poller looks where its thread is.
const SILENCE: Duration = Duration::from_millis(2);

/// Starts the pager's threads. They end once the job has stopped and no page is on its way.
pub fn start(board: &'static Board, job: i32) -> Result<Vec<JoinHandle<()>>> {
    let (plan, table) = (&board.plan, &*Box::leak(Box::new(Table::new(board, job)?)));
    let mut threads = Vec::new();
    for lane in 0..plan.lanes {
        threads.push(plan.spawn(Role::Poller, lane, move || Poller::new(table, lane)?.run())?);
        if plan.has_spare_cpus {
            threads.push(plan.spawn(Role::Evictor, lane, move || {
                let mut evictor = Evictor::new(table, lane)?;
                while !board.has_job_stopped() {
                    evictor.step()?;
                    plan.relax();
                }
                evictor.drain()
            })?);
        }
    }
    Ok(threads)
}

enum Ear {
    /// The faults on the thread's CPU, which is the poller's too, and how far they have been read.
    Log { log: FaultLog, read: u64, thread: i32 },
    /// The thread spins in its fault on another CPU, until the fault with this ticket is released.
    Mailbox { mailbox: Mailbox, ticket: Ticket, _event: OwnedFd },
}

impl Ear {
    fn new(board: &Board, lane: usize) -> Result<Self> {
        let thread = board.lanes[lane].thread.0.id.load(Relaxed);
        Ok(if board.plan.has_spare_cpus {
            let mailbox = Mailbox::new()?;
            Self::Mailbox { _event: mailbox.attach(thread)?, mailbox, ticket: 0 }
        } else {
            Self::Log { log: FaultLog::open(board.plan.cpu(Role::Job, lane))?, read: 0, thread }
        })
    }

    /// The address of the thread's latest fault, if that is new.
    fn listen(&mut self) -> Option<u64> {
        match self {
            Self::Log { log, read, thread } => {
                let older = std::mem::replace(read, log.head());
                log.between(older, *read)
                    .take(BATCH_PAGES)
                    .find(|it| it.thread == *thread)
                    .map(|it| it.address)
            }
            Self::Mailbox { mailbox, ticket, .. } => {
                mailbox.set_open(true);
                *ticket = mailbox.take()?;
                mailbox.hold(*ticket);
                Some(mailbox.registers(0, 0).address)
            }
        }
    }

    fn answer(&self) {
        if let Self::Mailbox { mailbox, ticket, .. } = self {
            mailbox.set_open(true);
            mailbox.release(*ticket);
        }
    }
}

struct Poller {
    table: &'static Table,
    lane: usize,
    fetcher: Fetcher,
    /// None if it has a thread of its own.
    evictor: Option<Evictor>,
    /// How many units of the walk have been asked for.
    foreseen: usize,
}

impl Poller {
    fn new(table: &'static Table, lane: usize) -> Result<Self> {
        let evictor = (!table.board.plan.has_spare_cpus).then(|| Evictor::new(table, lane)).transpose()?;
        Ok(Self { table, lane, fetcher: Fetcher::new(table, lane)?, evictor, foreseen: 0 })
    }

    fn run(mut self) -> Result<()> {
        let (board, mut silent_since) = (self.table.board, None);
        let mut ear = Ear::new(board, self.lane)?;
        board.ready.fetch_add(1, Release);
        board.sleep_until(Stage::Running);
        while !board.has_job_stopped() {
            let page = if let Some(address) = ear.listen() {
                (address as usize).wrapping_sub(board.memory.as_ptr().addr()) / PAGE_BYTES
            } else if silent_since.get_or_insert_with(Instant::now).elapsed() > SILENCE {
                board.lanes[self.lane].thread.0.page.load(Relaxed) as usize
            } else {
                self.wait_a_moment()?;
                continue;
            };
            // The thread also faults on its stack and its tables.
            let missed = board.memory.get(page..=page);
            if missed.is_some() {
                let unit = board.plan.unit_of(page as u32);
                if board.plan.is_chase { self.fetch_alone(unit)? } else { self.fetch_ahead(unit)? }
            }
            ear.answer();
            missed.map(|page| self.table.faults.wake(page)).transpose()?;
            silent_since = None;
        }
        while self.fetcher.in_flight() > 0 {
            self.complete_foreseen()?;
        }
        self.evictor.as_mut().map_or(Ok(()), Evictor::drain)
    }

    /// Asks first, and evicts a little while the answer is on its way.
    fn fetch_alone(&mut self, unit: u32) -> Result<()> {
        let (board, part) = (self.table.board, self.table.part_of(unit));
        while !board.claim(unit, REMOTE) {
            if board.state(unit) == LOCAL {
                return Ok(());
            }
            part.is_awaited.0.store(1, Relaxed);
            self.wait_a_moment()?;
        }
        self.fetcher.ask(&[unit])?;
        loop {
            self.evictor.as_mut().map_or(Ok(()), Evictor::step)?;
            // An evictor that has lost its CPU must not make the cache larger.
            let is_overfull = part.counts.0.local_units.load(Relaxed) > board.plan.budget() + BATCH_PAGES;
            if !is_overfull || board.has_reached(Stage::Stopping) {
                return self.fetcher.complete();
            }
            board.plan.relax();
        }
    }

    /// Installs the next batch of the walk, with the one after it already asked for.
    fn fetch_ahead(&mut self, unit: u32) -> Result<()> {
        while self.table.board.state(unit) != LOCAL {
            while self.fetcher.in_flight() < 2 {
                self.ask_for_next_batch()?;
            }
            self.complete_foreseen()?;
        }
        Ok(())
    }

    fn ask_for_next_batch(&mut self) -> Result<()> {
        let (board, evictor) = (self.table.board, self.evictor.as_mut().expect("a walk's poller evicts"));
        let (walk, count) = (&board.plan.walks[self.lane], board.plan.batch_units());
        let mut units = Vec::with_capacity(count);
        for unit in (self.foreseen..self.foreseen + count).map(|place| walk[place % walk.len()]) {
            if board.state(unit) == MOVING {
                evictor.drain()?;
            }
            if board.claim(unit, REMOTE) {
                units.push(unit);
            }
        }
        self.foreseen += count;
        self.fetcher.ask(&units)
    }

    fn complete_foreseen(&mut self) -> Result<()> {
        let evictor = self.evictor.as_mut().expect("a walk's poller evicts");
        evictor.make_room()?;
        self.fetcher.complete()?;
        evictor.take_acknowledgements()
    }

    fn wait_a_moment(&mut self) -> Result<()> {
        self.table.board.plan.relax();
        self.evictor.as_mut().map_or(Ok(()), Evictor::hurry_if_awaited)
    }
}
