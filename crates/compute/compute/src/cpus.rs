//! Chooses each job's CPUs.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use sk_protocol::ids::AttemptId;

/// Several compute nodes may share a host, and all see the same loads. If they took the idlest CPU they would all take
/// the same one, so only one above this share is avoided.
const BUSY_PERCENT: u64 = 75;

/// Prefers CPUs with few of our running jobs, then those to which few suspended ones will return, then those that
/// nothing else keeps busy, then the caller's own, which the kernel has just found to be free. The rest is chance.
pub struct CpuPool {
    cpus: BTreeMap<usize, Cpu>,
    loans: BTreeMap<AttemptId, Loan>,
}

struct Loan {
    cpus: Vec<usize>,
    is_suspended: bool,
}

#[derive(Default)]
struct Cpu {
    is_busy: bool,
    ticks: Ticks,
}

#[derive(Clone, Copy, Default)]
struct Ticks {
    all: u64,
    idle: u64,
}

impl CpuPool {
    pub fn new(cpus: impl IntoIterator<Item = usize>) -> Self {
        Self {
            cpus: cpus.into_iter().map(|number| (number, Cpu::default())).collect(),
            loans: BTreeMap::new(),
        }
    }

    /// The CPUs that this process may use.
    pub fn of_this_process() -> std::io::Result<Self> {
        Ok(Self::new(sk_sys::cpus::allowed()?))
    }

    pub fn size(&self) -> usize {
        self.cpus.len()
    }

    /// Never fails: a job started from inside another shares CPUs with it.
    pub fn take(&mut self, job: AttemptId, count: usize) -> Vec<usize> {
        // For each CPU, its running jobs and its suspended ones.
        let mut jobs = BTreeMap::<usize, [u32; 2]>::new();
        for Loan { cpus, is_suspended } in self.loans.values() {
            cpus.iter().for_each(|&cpu| jobs.entry(cpu).or_default()[usize::from(*is_suspended)] += 1);
        }
        let mut cpus: Vec<_> = self.cpus.keys().copied().collect();
        cpus.shuffle(&mut rand::rng());
        let here = rustix::thread::sched_getcpu();
        cpus.sort_by_key(|cpu| (jobs.get(cpu), self.cpus[cpu].is_busy, *cpu != here));
        cpus.truncate(count.max(1));
        cpus.sort_unstable();
        self.loans.insert(job, Loan { cpus: cpus.clone(), is_suspended: false });
        cpus
    }

    /// A job resumes on the CPUs that it had.
    pub fn set_suspended(&mut self, job: AttemptId, is_suspended: bool) {
        self.loans.entry(job).and_modify(|loan| loan.is_suspended = is_suspended);
    }

    pub fn give_back(&mut self, job: AttemptId) {
        self.loans.remove(&job);
    }

    /// Learns from the text of `/proc/stat` how busy each CPU has been since the last call.
    pub fn observe(&mut self, stat: &str) {
        for (number, counters) in stat.lines().filter_map(cpu_line) {
            let (Some(cpu), [_, _, _, idle, waiting, ..]) = (self.cpus.get_mut(&number), &counters[..])
            else {
                continue;
            };
            let now = Ticks { all: counters.iter().sum(), idle: idle + waiting };
            let all = now.all.saturating_sub(cpu.ticks.all);
            let busy = all.saturating_sub(now.idle.saturating_sub(cpu.ticks.idle));
            cpu.is_busy = 100 * busy / all.max(1) >= BUSY_PERCENT;
            cpu.ticks = now;
        }
    }
}

/// Reads a line of `/proc/stat` such as `cpu3 10 0 7 912 …`.
pub fn cpu_line(line: &str) -> Option<(usize, Vec<u64>)> {
    let (number, counters) = line.strip_prefix("cpu")?.split_once(' ')?;
    Some((number.parse().ok()?, counters.split(' ').filter_map(|ticks| ticks.parse().ok()).collect()))
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::JobId;

    use super::*;

    fn job(id: u64) -> AttemptId {
        AttemptId { job: JobId(id), attempt: 0 }
    }

    #[test]
    fn a_suspended_jobs_cpu_is_taken_after_the_free_ones_and_before_a_running_jobs() {
        let mut pool = CpuPool::new(0..3);
        let (suspended, running) = (pool.take(job(1), 1), pool.take(job(2), 1));
        pool.set_suspended(job(1), true);
        assert!(![&suspended, &running].contains(&&pool.take(job(3), 1)));
        assert_eq!(pool.take(job(4), 1), suspended);
    }

    #[test]
    fn jobs_share_no_cpu_while_others_are_free() {
        let mut pool = CpuPool::new(2..8);
        let first = pool.take(job(1), 2);
        let mut taken = [first.clone(), pool.take(job(2), 3), pool.take(job(3), 1)].concat();
        taken.sort();
        assert_eq!(taken, [2, 3, 4, 5, 6, 7]);
        pool.give_back(job(1));
        assert_eq!(pool.take(job(4), 2), first);
    }

    #[test]
    fn a_cpu_that_someone_else_keeps_busy_is_taken_last() {
        let mut pool = CpuPool::new(0..2);
        pool.observe("cpu  100 0 0 100 0\ncpu0 95 0 0 5 0\ncpu1 5 0 0 95 0\n");
        assert_eq!(pool.take(job(1), 1), [1]);
    }
}
