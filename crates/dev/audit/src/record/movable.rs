//! The record of a batch job that was moved, suspended, checkpointed and resumed.

use serde::{Deserialize, Serialize};

use super::{Listing, Time};
use crate::worker::movable::{Contents, Line, Mark, Program, RunId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MovableJob {
    pub id: u64,
    pub program: Program,
    pub submitted: Time,
    /// When new output was noticed.
    pub signs_of_life: Vec<Time>,
    pub ended: Time,
    /// None if we gave up on it.
    pub outcome: Option<Listing>,
    pub orders: Vec<Order>,
    /// What others found in its files before it had ended.
    pub readings: Vec<Reading>,
    pub attempts: Result<Vec<Attempt>, String>,
    /// What a mount found in its files afterwards.
    pub contents: Result<Vec<Contents>, String>,
}

impl MovableJob {
    pub fn new(id: u64, program: Program, submitted: Time) -> Self {
        Self {
            id,
            program,
            submitted,
            signs_of_life: Vec::new(),
            ended: submitted,
            outcome: None,
            orders: Vec::new(),
            readings: Vec::new(),
            attempts: Ok(Vec::new()),
            contents: Ok(Vec::new()),
        }
    }

    /// For each attempt that died after it had begun: its number, and whether the next to print went on with its run.
    pub fn restarts(&self) -> Vec<(usize, bool)> {
        let attempts = self.attempts.iter().flatten().enumerate();
        let runs: Vec<_> = attempts.filter_map(|(number, attempt)| Some((number, attempt.run()?))).collect();
        runs.windows(2).map(|pair| (pair[0].0, pair[0].1 == pair[1].1)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verb {
    Move,
    Suspend,
    Resume,
    Checkpoint,
}

/// One `splitkernel VERB ID`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub verb: Verb,
    pub began: Time,
    pub ended: Time,
    /// The job's latest attempt before this.
    pub attempt: usize,
    /// Whether that attempt had set up its files before this, and was still the latest afterwards.
    pub is_within_run: bool,
    /// What the command said, if it failed.
    pub refusal: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The compute node of the job that read, or None for a mount.
    pub node: Option<String>,
    pub began: Time,
    pub ended: Time,
    pub contents: Result<Vec<Contents>, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// Where it ended.
    pub node: String,
    pub lines: Vec<Line>,
}

impl Attempt {
    pub fn run(&self) -> Option<RunId> {
        if let Line::Began(run) = self.lines.first()? { Some(*run) } else { None }
    }

    pub fn marks(&self) -> Vec<Mark> {
        let mark = |line: &Line| if let Line::Step(mark) = line { Some(*mark) } else { None };
        self.lines.iter().filter_map(mark).collect()
    }
}
