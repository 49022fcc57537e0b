//! Keeps one worker busy, replaces it when it dies, and writes down all that passes between them.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use super::conversation::Conversation;
use super::{Shared, TIME_LIMIT_MINUTES};
use crate::command::in_own_session;
use crate::record::{Event, FileRequest, MemoryRequest, Time, now};
use crate::worker::deposits::Deposit;
use crate::worker::files::{Answer, CLIENTS, Operation, Register};
use crate::worker::memory::{CACHE, Round};

/// Keeps the data that waits to be reclaimed well within small disks.
const FILE_PAUSE: Duration = Duration::from_millis(2);
const TURN_SECONDS: f64 = 6.0;
const DEPOSIT_SECONDS: f64 = 1.5;
const CHURN_PAUSE: Duration = Duration::from_millis(10);
const BROWSE_PAUSE: Duration = Duration::from_millis(250);
const RESTART_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub enum Seat {
    /// On this machine, in the load's folder under a mount.
    Mount(PathBuf),
    /// On the last of these compute nodes, as the child of a job on the one before.
    Job(Vec<String>),
}

#[derive(Clone, Copy)]
pub enum Work {
    Files(u32),
    Churn,
    Browse,
}

pub struct Client {
    name: String,
    work: Work,
    seat: Seat,
    lives: AtomicUsize,
    answered: AtomicUsize,
    has_withdrawn: AtomicBool,
    /// Since when it waits for an answer, and to what.
    waiting: Mutex<Option<(Time, String)>>,
}

impl Client {
    pub fn new(name: String, work: Work, seat: Seat) -> Self {
        Self {
            name,
            work,
            seat,
            lives: 0.into(),
            answered: 0.into(),
            has_withdrawn: false.into(),
            waiting: None.into(),
        }
    }

    /// Rises by one for ten file operations, or for one round.
    pub fn progress(&self) -> usize {
        self.answered.load(Ordering::Relaxed) / if matches!(self.work, Work::Files(_)) { 10 } else { 1 }
    }

    /// Whether it has read back a deposit.
    pub fn has_withdrawn(&self) -> bool {
        self.has_withdrawn.load(Ordering::Relaxed)
    }

    pub fn seconds_waited(&self) -> f64 {
        self.waiting.lock().as_ref().map_or(0.0, |(since, _)| now() - since)
    }

    pub fn work(&self, shared: &Shared, mut random: SmallRng) {
        match self.work {
            Work::Files(id) => self.perform(shared, operations(id, random).take_while(|_| shared.goes_on())),
            Work::Churn | Work::Browse => {
                while shared.goes_on() {
                    self.run_memory_job(shared, &mut random);
                }
            }
        }
    }

    pub fn perform(&self, shared: &Shared, operations: impl Iterator<Item = Operation>) {
        let mut operations = operations.peekable();
        while operations.peek().is_some() {
            let (_, mut worker) = self.start(shared);
            if worker.is_over() {
                // Skipping one lets the operations run out while no job can start.
                operations.next();
            }
            while !worker.is_over()
                && self.may_stay(shared)
                && let Some(operation) = operations.next()
            {
                let began = now();
                let answer = self.ask(&mut worker, &serde_json::to_string(&operation).expect("plain data"));
                let answer = answer.map(|line| serde_json::from_str(&line).unwrap_or(Answer::Garbage(line)));
                self.has_withdrawn
                    .fetch_or(matches!(answer, Some(Answer::Deposited(Some(_)))), Ordering::Relaxed);
                let nodes = if let Seat::Job(nodes) = &self.seat { nodes.clone() } else { Vec::new() };
                shared.events.note(&Event::File(FileRequest {
                    nodes,
                    operation,
                    began,
                    ended: now(),
                    answer,
                }));
            }
            finish(shared, worker);
        }
    }

    fn may_stay(&self, shared: &Shared) -> bool {
        let Seat::Job(nodes) = &self.seat else { return true };
        shared.leaving.lock().as_ref().is_none_or(|leaving| !nodes.contains(leaving))
    }

    fn run_memory_job(&self, shared: &Shared, random: &mut SmallRng) {
        let (job, mut worker) = self.start(shared);
        let length = random.random_range(100..1500);
        let middle = (0..length).take_while(|_| shared.goes_on() && self.may_stay(shared)).map(|_| {
            let browses = matches!(self.work, Work::Browse);
            sleep(if browses { BROWSE_PAUSE } else { CHURN_PAUSE });
            if browses { Round::Browse(random.random()) } else { Round::Churn(random.random()) }
        });
        for (number, round) in [Round::StoreAll].into_iter().chain(middle).chain([Round::LoadAll]).enumerate()
        {
            if worker.is_over() {
                break;
            }
            let began = now();
            let answer = self.ask(&mut worker, &round.line(number));
            shared.events.note(&Event::Memory(MemoryRequest {
                job: job.clone(),
                round,
                began,
                ended: now(),
                answer,
            }));
        }
        finish(shared, worker);
    }

    fn start(&self, shared: &Shared) -> (String, Conversation) {
        let name = format!("{}.{}", self.name, self.lives.fetch_add(1, Ordering::Relaxed));
        let folder = shared.folder_in_jobs();
        let (command, nodes) = match &self.seat {
            Seat::Mount(root) => {
                let mut command = in_own_session(&std::env::current_exe().expect("we exist"));
                command.arg("file-worker").arg(root);
                (command, &[][..])
            }
            Seat::Job(nodes) => {
                let runs: Vec<_> = nodes
                    .iter()
                    .map(|node| {
                        format!(
                            "run -J {name} -w {node} --time {TIME_LIMIT_MINUTES} --mem {}",
                            shared.reservation_bytes
                        )
                    })
                    .collect();
                let program = match self.work {
                    Work::Files(_) => {
                        format!("-- {folder}/sk-audit file-worker --scratch /tmp {folder}")
                    }
                    Work::Churn | Work::Browse => {
                        let seals = if shared.options.seals { "sealed" } else { "" };
                        format!(
                            "--cache {CACHE} -- {folder}/memory-worker {} {seals}",
                            crate::worker::memory::stamp_of(&name)
                        )
                    }
                };
                let runs = runs.join(&format!(" -- {folder}/splitkernel "));
                (shared.rack.command(&format!("{runs} {program}")), &nodes[..])
            }
        };
        let worker = Conversation::start(command, &name, nodes);
        (name, worker)
    }

    fn ask(&self, worker: &mut Conversation, line: &str) -> Option<String> {
        *self.waiting.lock() = Some((now(), line.into()));
        let answer = worker.ask(line);
        *self.waiting.lock() = None;
        self.answered.fetch_add(answer.iter().len(), Ordering::Relaxed);
        answer
    }
}

impl fmt::Display for Client {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let place = if let Seat::Job(nodes) = &self.seat { nodes.join("/") } else { "a mount".into() };
        write!(out, "{} on {place} ", self.name)?;
        match &*self.waiting.lock() {
            Some((since, request)) => write!(out, "({:.0} s in {request:.50})", now() - since),
            None => write!(out, "(starting or ending worker {})", self.lives.load(Ordering::Relaxed)),
        }
    }
}

fn finish(shared: &Shared, worker: Conversation) {
    shared.events.note(&Event::Job(worker.finish()));
    sleep(RESTART_PAUSE);
}

/// A folder's writer and its readers take turns, long enough for each to get their leases, and overlap at the changes.
fn in_own_folders(client: u32, version: u32, random: &mut SmallRng) -> Option<Operation> {
    let phase = |owner: u32| (now() / TURN_SECONDS + f64::from(owner) / 4.0) % 2.0;
    if phase(client) < 1.0 && random.random() {
        return Some(Operation::Replace { client, version, sync: random.random_ratio(1, 8) });
    }
    let owner = random.random_range(0..CLIENTS);
    let is_writers_turn = (0.05..0.95).contains(&phase(owner));
    (!is_writers_turn || random.random_ratio(1, 200)).then_some(Operation::Survey(owner))
}

/// They overwrite neighbouring bytes of shared files, replace whole files by renaming, append to one log,
/// and count under one lock. Each also works alone in a folder for a while, which the others then read.
/// And they read back files that they have held open, and those in `/tmp`.
fn operations(client: u32, mut random: SmallRng) -> impl Iterator<Item = Operation> {
    let mut versions = HashMap::<Register, u32>::new();
    let mut deposited = 0.0;
    (0..).map(move |number| {
        sleep(FILE_PAUSE);
        if now() > deposited + DEPOSIT_SECONDS {
            deposited = now();
            return Operation::Deposit(Deposit(random.random()));
        }
        if random.random_ratio(1, 4)
            && let Some(operation) = in_own_folders(client, number + 1, &mut random)
        {
            return operation;
        }
        // So seldom that a held file is often replaced, and that files in /tmp lie through whole faults.
        match random.random_range(0..100) {
            0 => return Operation::Hold(Register::choose_unshared(&mut random)),
            1..4 => return Operation::Scratch(number + 1),
            _ => {}
        }
        match random.random_range(0..10) {
            0 => Operation::Count,
            1 => Operation::Append(client, number),
            2..5 => {
                let register = Register::choose(client, &mut random);
                let version = versions.entry(register).or_default();
                *version += 1;
                Operation::Write(register, *version)
            }
            _ => Operation::Read(Register::choose(random.random_range(0..CLIENTS), &mut random)),
        }
    })
}
