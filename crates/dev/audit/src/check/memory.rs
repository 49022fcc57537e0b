//! P1: replays each job's steps on a model, and compares what its loads saw.

use std::collections::{HashMap, HashSet};

use super::{Findings, Promise};
use crate::record::MemoryRequest;
use crate::worker::memory::{Action, COUNTER_PAGES, PAGES, Round, SHARED_PAGES, Step, THREADS};

pub fn check(requests: &[MemoryRequest], found: &mut Findings) {
    let (mut models, mut spoiled) = (HashMap::<&str, Model>::new(), HashSet::new());
    for MemoryRequest { job, round, ended, answer, .. } in requests {
        let expected = models.entry(job).or_default().play(*round);
        let Some(answer) = answer else { continue };
        let mut seen = answer.split_whitespace();
        let wrong = expected
            .iter()
            .map(|(step, right)| (step, right, seen.next()))
            .find(|(_, right, seen)| *seen != Some(right));
        if let Some((step, right, seen)) = wrong
            && spoiled.insert(job)
        {
            found.add(
                Promise::LatestStore,
                *ended,
                format!("in {job}, {step:?} of {round:?} saw {seen:?}, not {right}"),
            );
        }
    }
}

pub struct Model {
    rounds: usize,
    /// The first word of each page. The others follow from it.
    tags: Vec<u64>,
    counters: [Vec<u64>; THREADS],
}

impl Default for Model {
    fn default() -> Self {
        Self {
            rounds: 0,
            tags: vec![0; PAGES + COUNTER_PAGES + SHARED_PAGES],
            counters: std::array::from_fn(|_| vec![0; COUNTER_PAGES]),
        }
    }
}

impl Model {
    /// Each step, and what it must answer. No two threads touch the same word, so their order is no matter.
    pub fn play(&mut self, round: Round) -> Vec<(Step, String)> {
        let mut answers = Vec::new();
        for (thread, steps) in round.steps(self.rounds).into_iter().enumerate() {
            for step in steps {
                let seen = self.take(thread, &step);
                answers.push((step, format!("{:x}", (seen ^ seen >> 32) as u32)));
            }
        }
        self.rounds += 1;
        answers
    }

    fn take(&mut self, thread: usize, Step { action, pages }: &Step) -> u64 {
        let digest = |words: &[u64]| {
            words.iter().fold(0u64, |digest, word| digest.wrapping_mul(31).wrapping_add(*word))
        };
        let seen = match action {
            Action::Load | Action::Update(_) | Action::Fork(_) | Action::Read | Action::Delegate(_) => {
                digest(&self.tags[pages.clone()])
            }
            Action::Count => digest(&self.counters[thread][pages.clone()]),
            _ => 0,
        };
        for page in pages.clone() {
            match *action {
                Action::Load | Action::Read => {}
                Action::Store(version)
                | Action::Update(version)
                | Action::Fork(version)
                | Action::Write(version)
                | Action::Delegate(version) => {
                    self.tags[page] = version << 20 | page as u64;
                }
                Action::Move(to) => self.tags[to + page - pages.start] = std::mem::take(&mut self.tags[page]),
                Action::Discard | Action::Remap | Action::Punch => self.tags[page] = 0,
                Action::Count => self.counters[thread][page] += 1,
            }
        }
        seen
    }
}
