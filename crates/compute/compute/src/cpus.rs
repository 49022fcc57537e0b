//! Chooses each job's CPUs.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

/// Several compute nodes may share a host, and all see the same loads. If they took the idlest CPU they would all take
/// the same one, so only one above this share is avoided.
const BUSY_PERCENT: u64 = 75;

/// Prefers CPUs with few of our jobs, then those that nothing else keeps busy, then the caller's own, which the kernel
/// has just found to be free. The rest is chance.
pub struct CpuPool {
    cpus: BTreeMap<usize, Cpu>,
}

#[derive(Default)]
struct Cpu {
    jobs: u32,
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
        Self { cpus: cpus.into_iter().map(|number| (number, Cpu::default())).collect() }
    }

    /// The CPUs that this process may use.
    pub fn of_this_process() -> std::io::Result<Self> {
        Ok(Self::new(sk_sys::cpus::allowed()?))
    }

    pub fn size(&self) -> usize {
        self.cpus.len()
    }

    /// Never fails: a job started from inside another shares CPUs with it.
    pub fn take(&mut self, count: usize) -> Vec<usize> {
        let mut candidates: Vec<_> = self.cpus.iter_mut().collect();
        candidates.shuffle(&mut rand::rng());
        let here = rustix::thread::sched_getcpu();
        candidates.sort_by_key(|(number, cpu)| (cpu.jobs, cpu.is_busy, **number != here));
        candidates.truncate(count.max(1));
        candidates.sort_by_key(|(number, _)| **number);
        candidates.iter_mut().for_each(|(_, cpu)| cpu.jobs += 1);
        candidates.into_iter().map(|(number, _)| *number).collect()
    }

    pub fn give_back(&mut self, numbers: &[usize]) {
        for number in numbers {
            self.cpus.get_mut(number).expect("taken from this pool").jobs -= 1;
        }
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
    use super::*;

    #[test]
    fn jobs_share_no_cpu_while_others_are_free() {
        let mut pool = CpuPool::new(2..8);
        let mut taken = [pool.take(2), pool.take(3), pool.take(1)].concat();
        taken.sort();
        assert_eq!(taken, [2, 3, 4, 5, 6, 7]);
        pool.give_back(&[3, 6]);
        assert_eq!(pool.take(2), [3, 6]);
    }

    #[test]
    fn a_cpu_that_someone_else_keeps_busy_is_taken_last() {
        let mut pool = CpuPool::new(0..2);
        pool.observe("cpu  100 0 0 100 0\ncpu0 95 0 0 5 0\ncpu1 5 0 0 95 0\n");
        assert_eq!(pool.take(1), [1]);
    }
}
