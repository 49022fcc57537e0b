//! How the steps of one job share its CPUs. They have no server, so they agree by locks on files in the job's `/tmp`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use sk_protocol::ids::NodeName;

const LOCKS_DIR: &str = "/tmp/.srun";
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// CPUs that no other step uses, until this is dropped.
pub struct Claim {
    cpus: Vec<usize>,
    _locks: Vec<File>,
}

impl Claim {
    /// Waits for `count` CPUs, or all if there are fewer. One step at a time collects them, so none waits for ever.
    pub fn take(count: usize, may_overlap: bool) -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        Self::take_among(
            "",
            (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect(),
            count,
            may_overlap,
        )
    }

    /// The same for another of the job's nodes, where it holds so many CPUs. That node chooses which they are.
    pub fn take_on(node: NodeName, held: usize, count: usize, may_overlap: bool) -> io::Result<Self> {
        Self::take_among(&format!("{node}-"), (0..held).collect(), count, may_overlap)
    }

    fn take_among(prefix: &str, mut others: Vec<usize>, count: usize, may_overlap: bool) -> io::Result<Self> {
        if may_overlap || count == 0 {
            return Ok(Self { cpus: others, _locks: Vec::new() });
        }
        let turn = open(&format!("{prefix}turn"))?;
        turn.lock()?;
        let (count, mut cpus, mut locks) = (count.min(others.len()), Vec::new(), Vec::new());
        loop {
            for &cpu in &others {
                let lock = open(&format!("{prefix}cpu-{cpu}"))?;
                match lock.try_lock() {
                    Err(fs::TryLockError::WouldBlock) => continue,
                    locked => locked?,
                }
                cpus.push(cpu);
                locks.push(lock);
                if cpus.len() == count {
                    return Ok(Self { cpus, _locks: locks });
                }
            }
            others.retain(|cpu| !cpus.contains(cpu));
            std::thread::sleep(RETRY_INTERVAL);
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

pub fn open(name: &str) -> io::Result<File> {
    File::options().create(true).append(true).open(path_of(name)?)
}

pub fn path_of(name: &str) -> io::Result<PathBuf> {
    fs::create_dir_all(LOCKS_DIR).map(|()| Path::new(LOCKS_DIR).join(name))
}
