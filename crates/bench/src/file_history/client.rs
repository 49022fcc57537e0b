//! Drives one worker, and writes down when each operation began and how it ended.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sk_testkit::{PATIENCE, Rack};

use super::worker::{Answer, CLIENTS, Operation, Register};

/// Keeps the data that waits to be reclaimed well within the test disks.
const PAUSE: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub enum Seat {
    Mount(PathBuf),
    Job(&'static str),
}

#[derive(Clone, Debug)]
pub struct Event {
    pub operation: Operation,
    pub began: Instant,
    /// With no answer, when the job's death was reported. It may have no effect after that.
    pub ended: Instant,
    pub answer: Option<Answer>,
}

pub struct Client<'a> {
    rack: &'a Rack,
    id: u32,
    seat: Seat,
    history: Mutex<Vec<Event>>,
    answered: AtomicUsize,
}

struct Process {
    child: Child,
    answers: Receiver<String>,
}

impl<'a> Client<'a> {
    pub fn new(rack: &'a Rack, id: u32, seat: Seat) -> Self {
        Self { rack, id, seat, history: Mutex::default(), answered: AtomicUsize::new(0) }
    }

    pub fn history(&self) -> Vec<Event> {
        self.history.lock().clone()
    }

    pub fn answered(&self) -> usize {
        self.answered.load(Ordering::Relaxed)
    }

    pub fn work_until(&self, stop: &AtomicBool, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed.wrapping_add(self.id.into()));
        let mut versions = HashMap::<Register, u32>::new();
        let operations = (0..).take_while(|_| !stop.load(Ordering::Relaxed)).map(|number| {
            std::thread::sleep(PAUSE);
            match random.random_range(0..10) {
                0 => Operation::Count,
                1 => Operation::Append(self.id, number),
                2..5 => {
                    let register = Register::choose(self.id, &mut random);
                    let version = versions.entry(register).or_default();
                    *version += 1;
                    Operation::Write(register, *version)
                }
                _ => Operation::Read(Register::choose(random.random_range(0..CLIENTS), &mut random)),
            }
        });
        self.perform_all(operations);
    }

    pub fn perform_all(&self, operations: impl Iterator<Item = Operation>) {
        let mut process = self.start();
        for operation in operations {
            let began = Instant::now();
            let answer = match (process.perform(operation), &self.seat) {
                (None, Seat::Mount(_)) => Some(Answer::Failed("the worker died".into())),
                (answer, _) => answer,
            };
            let died = answer.is_none();
            self.history.lock().push(Event { operation, began, ended: Instant::now(), answer });
            if died {
                std::thread::sleep(Duration::from_millis(100));
                process = self.start();
            } else {
                self.answered.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    fn start(&self) -> Process {
        let (mut command, root) = match &self.seat {
            Seat::Mount(files) => (Command::new(std::env::current_exe().expect("we exist")), files.clone()),
            Seat::Job(node) => {
                (self.rack.command(&format!("run -w {node} --mem 256M -- /rack/sk-bench")), "/rack".into())
            }
        };
        command
            .arg("file-history-worker")
            .arg(root)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null());
        let mut child = command.spawn().expect("the worker can be started");
        let output = BufReader::new(child.stdout.take().expect("it has a pipe"));
        let (sender, answers) = mpsc::channel();
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Process { child, answers }
    }
}

impl Process {
    /// Gives no answer if the process has ended.
    fn perform(&mut self, operation: Operation) -> Option<Answer> {
        let line = serde_json::to_string(&operation).expect("plain data") + "\n";
        _ = self.child.stdin.as_ref()?.write_all(line.as_bytes());
        match self.answers.recv_timeout(PATIENCE) {
            Ok(line) => Some(serde_json::from_str(&line).unwrap_or(Answer::Garbage(line))),
            Err(RecvTimeoutError::Timeout) => Some(Answer::Failed("it hangs".into())),
            Err(RecvTimeoutError::Disconnected) => {
                _ = self.child.wait();
                None
            }
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.wait();
    }
}
