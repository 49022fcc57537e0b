//! How the steps of one job share its CPUs.

use std::io;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::ledger::{Entry, Ledger};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// How long a step waits for CPUs that other steps use.
#[derive(Clone, Copy)]
pub enum Turn {
    /// It shares them.
    None,
    Until(Option<Instant>),
}

/// CPUs that no other step uses, until this is dropped.
pub struct Claim {
    cpus: Vec<usize>,
    _locks: Option<Ledger>,
}

impl Claim {
    /// Waits for `count` CPUs, or all if there are fewer. One step at a time collects them, so none waits for ever.
    pub fn take(count: usize, turn: Turn) -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        Self::take_among(0, (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect(), count, turn)
    }

    /// The same for the job's node with this index, where it holds so many CPUs. That node chooses which they are.
    pub fn take_on(node: usize, held: usize, count: usize, turn: Turn) -> io::Result<Self> {
        Self::take_among(node, (0..held).collect(), count, turn)
    }

    fn take_among(node: usize, mut others: Vec<usize>, count: usize, turn: Turn) -> io::Result<Self> {
        let (Turn::Until(deadline), 1..) = (turn, count) else {
            return Ok(Self { cpus: others, _locks: None });
        };
        let pause = || {
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(io::Error::other("other steps use the job's CPUs, and --immediate has run out"));
            }
            std::thread::sleep(RETRY_INTERVAL);
            Ok(())
        };
        let (turn, locks) = (Ledger::open()?, Ledger::open()?);
        if deadline.is_none() {
            turn.lock(Entry::Turn { node })?;
        }
        while !turn.try_lock(Entry::Turn { node })? {
            pause()?;
        }
        let (count, mut cpus) = (count.min(others.len()), Vec::new());
        loop {
            for &cpu in &others {
                if locks.try_lock(Entry::Cpu { node, cpu })? {
                    cpus.push(cpu);
                }
                if cpus.len() == count {
                    return Ok(Self { cpus, _locks: Some(locks) });
                }
            }
            others.retain(|cpu| !cpus.contains(cpu));
            pause()?;
        }
    }

    /// The CPUs of the task with this number on the node. If there are too few, tasks share.
    pub fn share(&self, task: usize, cpus_each: usize) -> CpuSet {
        let mut set = CpuSet::new();
        (task * cpus_each..).take(cpus_each).for_each(|index| set.set(self.cpus[index % self.cpus.len()]));
        set
    }
}

/// A process that `start` starts inherits the CPUs.
pub fn confined_to<T>(cpus: Option<CpuSet>, start: impl FnOnce() -> T) -> io::Result<T> {
    let before = sched_getaffinity(None)?;
    sched_setaffinity(None, &cpus.unwrap_or(before))?;
    let started = start();
    sched_setaffinity(None, &before)?;
    Ok(started)
}
