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
        Self::take_among(0, allowed()?, count, turn)
    }

    /// The same for the job's node with this index, where it holds so many CPUs. That node chooses which they are.
    pub fn take_on(node: usize, held: usize, count: usize, turn: Turn) -> io::Result<Self> {
        Self::take_among(node, (0..held).collect(), count, turn)
    }

    fn take_among(node: usize, mut others: Vec<usize>, count: usize, turn: Turn) -> io::Result<Self> {
        let (Turn::Until(deadline), 1..) = (turn, count) else {
            return Ok(Self { cpus: others, _locks: None });
        };
        let (_turn, locks) = (await_turn(Entry::Turn { node }, deadline)?, Ledger::open()?);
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
            pause(deadline)?;
        }
    }

    /// Takes `count` of these CPUs of a node if they are free, and no step that waits is collecting them.
    pub fn try_take(node: usize, among: Vec<usize>, count: usize) -> io::Result<Option<Self>> {
        let (turn, locks, mut cpus) = (Ledger::open()?, Ledger::open()?, Vec::new());
        if !turn.try_lock(Entry::Turn { node })? {
            return Ok(None);
        }
        for cpu in among {
            if cpus.len() < count && locks.try_lock(Entry::Cpu { node, cpu })? {
                cpus.push(cpu);
            }
        }
        Ok((cpus.len() == count).then_some(Self { cpus, _locks: Some(locks) }))
    }

    /// The CPUs of the task with this number on the node. If there are too few, tasks share.
    pub fn share(&self, task: usize, cpus_each: usize) -> CpuSet {
        let mut set = CpuSet::new();
        (task * cpus_each..).take(cpus_each).for_each(|index| set.set(self.cpus[index % self.cpus.len()]));
        set
    }
}

/// The CPUs that we may use.
pub fn allowed() -> io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect())
}

/// The turn lasts until the ledger is dropped.
pub fn await_turn(turn: Entry, deadline: Option<Instant>) -> io::Result<Ledger> {
    let ledger = Ledger::open()?;
    if deadline.is_none() {
        ledger.lock(turn)?;
    }
    while !ledger.try_lock(turn)? {
        pause(deadline)?;
    }
    Ok(ledger)
}

/// Between two looks for free CPUs.
pub fn pause(deadline: Option<Instant>) -> io::Result<()> {
    if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
        return Err(io::Error::other("other steps use the job's CPUs, and --immediate has run out"));
    }
    std::thread::sleep(RETRY_INTERVAL);
    Ok(())
}

/// A process that `start` starts inherits the CPUs.
pub fn confined_to<T>(cpus: Option<CpuSet>, start: impl FnOnce() -> T) -> io::Result<T> {
    let before = sched_getaffinity(None)?;
    sched_setaffinity(None, &cpus.unwrap_or(before))?;
    let started = start();
    sched_setaffinity(None, &before)?;
    Ok(started)
}
