//! What a memory job is told to do. `memory.c` does it.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::command::output_of;

pub const THREADS: usize = 4;
pub const PAGES: usize = 16_384;
/// These follow the others. All threads store to them at once, each to its own word. Half are anonymous, a quarter
/// are a System V segment, and a quarter are a private mapping of a file.
pub const COUNTER_PAGES: usize = 1024;
/// And these follow those. They are a shared mapping of a memfd.
pub const SHARED_PAGES: usize = 2048;
/// A quarter of the job's private memory.
pub const CACHE: &str = "16M";
pub const CACHED_PAGES: usize = PAGES / 4;
const SHARE: usize = PAGES / THREADS;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const STEPS: usize = 6;
/// Each thread takes so many more in shared memory.
const SHARED_STEPS: usize = 2;

/// Stands for all its steps, which keeps the record small.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Round {
    StoreAll,
    LoadAll,
    /// Every kind of step, drawn from this seed.
    Churn(u64),
    /// Only loads, so that pages must last through many faults without being written again.
    Browse(u64),
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Load,
    /// Fills each page with this version and the page's number.
    Store(u64),
    /// Loads, then stores.
    Update(u64),
    /// Forks and stores. The child loads afterwards, and must see what was there before.
    Fork(u64),
    /// `mremap` to this page, leaving fresh memory behind.
    Move(usize),
    /// `MADV_DONTNEED`.
    Discard,
    /// `munmap`, then `mmap`.
    Remap,
    /// Loads the thread's word in each of these counter pages, and adds one.
    Count,
    /// The rest are for shared pages. These two load and store through the descriptor.
    Read,
    Write(u64),
    /// A child loads and then stores, for its parent to see.
    Delegate(u64),
    /// `fallocate` makes a hole.
    Punch,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub action: Action,
    pub pages: Range<usize>,
}

impl Round {
    /// Each thread's steps in a job's round of this number. Threads swap their shares between rounds, so
    /// they load each other's stores.
    pub fn steps(self, number: usize) -> [Vec<Step>; THREADS] {
        let mut steps = self.private_steps(number);
        steps
            .iter_mut()
            .enumerate()
            .for_each(|(thread, steps)| steps.extend(self.shared_steps(number, thread)));
        steps
    }

    fn shared_steps(self, number: usize, thread: usize) -> Vec<Step> {
        let first = PAGES + COUNTER_PAGES + (thread + number) % THREADS * (SHARED_PAGES / THREADS);
        let (share, version) =
            (first..first + SHARED_PAGES / THREADS, |step| (1 + number * STEPS + step) as u64);
        let (seed, kinds) = match self {
            Round::StoreAll => return vec![Step { action: Action::Store(version(0)), pages: share }],
            Round::LoadAll => return vec![Step { action: Action::Load, pages: share }],
            Round::Browse(seed) => (seed, 0..40),
            Round::Churn(seed) => (seed, 0..100),
        };
        let mut random = SmallRng::seed_from_u64(!seed.wrapping_add(thread as u64));
        let step = |step| {
            let action = match random.random_range(kinds.clone()) {
                0..25 => Action::Load,
                25..40 => Action::Read,
                40..70 => Action::Update(version(step)),
                70..90 => Action::Write(version(step)),
                90..93 => Action::Delegate(version(step)),
                _ => Action::Punch,
            };
            Step { action, pages: within(share.clone(), random.random_range(1..32), &mut random) }
        };
        (0..SHARED_STEPS).map(step).collect()
    }

    fn private_steps(self, number: usize) -> [Vec<Step>; THREADS] {
        std::array::from_fn(|thread| {
            let first = (thread + number) % THREADS * SHARE;
            let all = |action| Step { action, pages: first..first + SHARE };
            let version = |step| (1 + number * STEPS + step) as u64;
            match self {
                Round::StoreAll => vec![all(Action::Store(version(0)))],
                Round::LoadAll => {
                    vec![all(Action::Load), Step { action: Action::Count, pages: 0..COUNTER_PAGES }]
                }
                Round::Churn(seed) | Round::Browse(seed) => {
                    let mut random = SmallRng::seed_from_u64(seed.wrapping_add(thread as u64));
                    let steps = (0..STEPS).map(|step| match self {
                        Round::Churn(_) => any_step(first, version(step), &mut random),
                        _ => Step {
                            action: Action::Load,
                            pages: within(first..first + SHARE, 32, &mut random),
                        },
                    });
                    steps.collect()
                }
            }
        })
    }

    pub fn line(self, number: usize) -> String {
        let lane = |steps: Vec<Step>| {
            format!("{} {}", steps.len(), steps.iter().map(Step::words).collect::<String>())
        };
        self.steps(number).map(lane).concat()
    }
}

fn any_step(first: usize, version: u64, random: &mut SmallRng) -> Step {
    // Now and then more than a huge page.
    let count =
        if random.random_ratio(1, 16) { random.random_range(1..1200) } else { random.random_range(1..64) };
    let mut pages = within(first..first + SHARE, count, random);
    let action = match random.random_range(0..100) {
        0..25 => Action::Load,
        25..65 => Action::Update(version),
        65..75 => Action::Store(version),
        75..77 => Action::Fork(version),
        77..81 => Action::Discard,
        81..85 => Action::Remap,
        85..90 => {
            let halves = [first..first + SHARE / 2, first + SHARE / 2..first + SHARE];
            let mut ends = halves.map(|half| within(half, count, random));
            ends.rotate_left(random.random_range(0..2));
            pages = ends[0].clone();
            Action::Move(ends[1].start)
        }
        _ => {
            pages = within(0..COUNTER_PAGES, count.min(COUNTER_PAGES), random);
            Action::Count
        }
    };
    Step { action, pages }
}

fn within(pages: Range<usize>, count: usize, random: &mut SmallRng) -> Range<usize> {
    let first = random.random_range(pages.start..=pages.end - count);
    first..first + count
}

impl Step {
    fn words(&self) -> String {
        let (letter, argument) = match self.action {
            Action::Load => ('l', 0),
            Action::Store(version) => ('s', version),
            Action::Update(version) => ('u', version),
            Action::Fork(version) => ('f', version),
            Action::Move(to) => ('m', to as u64),
            Action::Discard => ('d', 0),
            Action::Remap => ('r', 0),
            Action::Count => ('c', 0),
            Action::Read => ('R', 0),
            Action::Write(version) => ('W', version),
            Action::Delegate(version) => ('D', version),
            Action::Punch => ('P', 0),
        };
        format!("{letter} {} {} {argument} ", self.pages.start, self.pages.len())
    }
}

/// Each word of a page that was stored to, but the last, is a multiple of its first.
pub fn is_a_workers_page(page: &[u8]) -> bool {
    let word = |index: usize| u64::from_le_bytes(page.as_chunks().0[index]);
    word(0) != 0 && word(1) == word(0).wrapping_mul(MULTIPLIER)
}

/// Marks the pages of the job with this name.
pub fn stamp_of(job: &str) -> u64 {
    twox_hash::XxHash3_64::oneshot(job.as_bytes())
}

/// The stamp of a worker's private page, and the page's number.
pub fn identify(page: &[u8]) -> Option<(u64, usize)> {
    let words = page.as_chunks().0;
    let [tag, last] = [words[0], words[words.len() - 1]].map(u64::from_le_bytes);
    let stamp = last ^ tag.wrapping_mul((words.len() as u64 - 1).wrapping_mul(MULTIPLIER) | 1);
    let number = tag as usize % (1 << 20);
    (is_a_workers_page(page) && number < PAGES).then_some((stamp, number))
}

pub fn compile(program: &Path) -> Result<()> {
    let source = program.with_extension("c");
    fs::write(&source, include_str!("memory.c"))?;
    let sizes = [
        format!("-DTHREADS={THREADS}"),
        format!("-DPAGES={PAGES}"),
        format!("-DMULTIPLIER={MULTIPLIER:#x}"),
        format!("-DCOUNTER_PAGES={COUNTER_PAGES}"),
        format!("-DSHARED_PAGES={SHARED_PAGES}"),
    ];
    output_of(Command::new("cc").args(["-O2", "-pthread"]).args(sizes).arg("-o").args([program, &source]))
        .map(drop)
}
