//! Chooses each job's CPUs.

mod topology;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use sk_protocol::ids::AttemptId;

use self::topology::Place;

/// Several compute nodes may share a host, and all see the same loads. If they took the idlest CPU they would all take
/// the same one, so only one above this share is avoided.
const BUSY_PERCENT: u64 = 75;

/// Prefers, in this order:
///
/// 1. CPUs with few of our running jobs, then with few suspended ones that will return, then that nothing else keeps busy.
/// 2. Cores whose other threads are idle.
/// 3. Few NUMA nodes, and then few last-level caches.
/// 4. The caller's own CPU, which the kernel has just found to be free. The rest is chance.
pub struct CpuPool {
    cpus: BTreeMap<usize, Cpu>,
    loans: BTreeMap<AttemptId, Loan>,
}

struct Loan {
    cpus: Vec<usize>,
    is_suspended: bool,
}

struct Cpu {
    place: Place,
    is_busy: bool,
    ticks: Ticks,
}

/// A CPU as one job could get it.
#[derive(Clone, Copy)]
struct Offer {
    cpu: usize,
    place: Place,
    load: Load,
}

/// The least is best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    running_jobs: u32,
    suspended_jobs: u32,
    is_busy: bool,
    /// The threads of its core that are in use, or that the job would get first.
    siblings: usize,
}

#[derive(Clone, Copy, Default)]
struct Ticks {
    all: u64,
    idle: u64,
}

impl CpuPool {
    fn new(cpus: impl IntoIterator<Item = usize>, place_of: impl Fn(usize) -> Place) -> Self {
        let cpu = |number| (number, Cpu { place: place_of(number), is_busy: false, ticks: Ticks::default() });
        Self { cpus: cpus.into_iter().map(cpu).collect(), loans: BTreeMap::new() }
    }

    /// The CPUs that this process may use.
    pub fn of_this_process() -> std::io::Result<Self> {
        Ok(Self::new(sk_sys::cpus::allowed()?, |cpu| Place::of(topology::SYSTEM.as_ref(), cpu)))
    }

    pub fn size(&self) -> usize {
        self.cpus.len()
    }

    /// Never fails: a job started from inside another shares CPUs with it.
    pub fn take(&mut self, job: AttemptId, count: usize) -> Vec<usize> {
        let (offers, mut seen) = (self.offers(), BTreeSet::new());
        let homes = offers.iter().map(|offer| offer.place).filter(|place| seen.insert(place.cache));
        let choices = homes.map(|home| nearest(offers.clone(), home, count.max(1)));
        let best = choices.min_by_key(|chosen| {
            let span = |part: fn(&Offer) -> usize| BTreeSet::from_iter(chosen.iter().map(part)).len();
            (
                Vec::from_iter(chosen.iter().map(|it| it.load)),
                span(|it| it.place.node),
                span(|it| it.place.cache),
            )
        });
        let mut cpus: Vec<_> = best.into_iter().flatten().map(|offer| offer.cpu).collect();
        cpus.sort_unstable();
        self.loans.insert(job, Loan { cpus: cpus.clone(), is_suspended: false });
        cpus
    }

    /// The caller's own CPU comes first, and the others by chance.
    fn offers(&self) -> Vec<Offer> {
        let idle = |(&cpu, &Cpu { place, is_busy, .. })| {
            (
                cpu,
                Offer { cpu, place, load: Load { running_jobs: 0, suspended_jobs: 0, is_busy, siblings: 0 } },
            )
        };
        let mut offers: BTreeMap<_, _> = self.cpus.iter().map(idle).collect();
        for Loan { cpus, is_suspended } in self.loans.values() {
            for cpu in cpus {
                let load = &mut offers.get_mut(cpu).expect("only ours are lent").load;
                *(if *is_suspended { &mut load.suspended_jobs } else { &mut load.running_jobs }) += 1;
            }
        }
        let (mut offers, here) = (Vec::from_iter(offers.into_values()), rustix::thread::sched_getcpu());
        offers.shuffle(&mut rand::rng());
        offers.sort_by_key(|offer| offer.cpu != here);
        let is_used = |offer: &Offer| offer.load.running_jobs > 0 || offer.load.is_busy;
        let mut used_of_core = BTreeMap::<usize, usize>::new();
        offers
            .iter()
            .filter(|it| is_used(it))
            .for_each(|it| *used_of_core.entry(it.place.core).or_default() += 1);
        for offer in offers.iter_mut().filter(|it| !is_used(it)) {
            let used = used_of_core.entry(offer.place.core).or_default();
            offer.load.siblings = std::mem::replace(used, *used + 1);
        }
        offers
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

/// Among equally loaded CPUs it takes those near `home`, and then those of the caches that have most to give.
fn nearest(mut offers: Vec<Offer>, home: Place, count: usize) -> Vec<Offer> {
    let mut equals = BTreeMap::<_, usize>::new();
    offers.iter().for_each(|offer| *equals.entry((offer.load, offer.place.cache)).or_default() += 1);
    offers.sort_by_cached_key(|&Offer { load, place, .. }| {
        let plenty = Reverse(equals[&(load, place.cache)]);
        (load, place.node != home.node, place.node, place.cache != home.cache, plenty, place.cache)
    });
    offers.truncate(count);
    offers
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

    fn flat(cpus: std::ops::Range<usize>) -> CpuPool {
        CpuPool::new(cpus, |core| Place { core, cache: 0, node: 0 })
    }

    /// Two nodes, each with two caches of four cores. CPUs 16 to 31 are the cores' second threads.
    fn place_of(cpu: usize) -> Place {
        Place { core: cpu % 16, cache: cpu % 16 / 4 * 4, node: cpu % 16 / 8 * 8 }
    }

    /// How many cores, caches and nodes they are in.
    fn spans(cpus: &[usize]) -> [usize; 3] {
        let parts: [fn(Place) -> usize; 3] = [|it| it.core, |it| it.cache, |it| it.node];
        parts.map(|part| BTreeSet::from_iter(cpus.iter().map(|&cpu| part(place_of(cpu)))).len())
    }

    #[test]
    fn a_job_gets_idle_cores_in_as_few_nodes_and_caches_as_it_can() {
        for _ in 0..100 {
            let mut pool = CpuPool::new(0..32, place_of);
            let taken = [(1, 3), (2, 8), (3, 4), (4, 1)].map(|(id, count)| pool.take(job(id), count));
            assert_eq!(taken.each_ref().map(|it| spans(it)), [[3, 1, 1], [8, 2, 1], [4, 1, 1], [1, 1, 1]]);
            assert_eq!(spans(&taken.concat())[0], 16);
            assert_eq!(spans(&pool.take(job(5), 8)), [8, 2, 1]);
        }
    }

    #[test]
    fn a_suspended_jobs_cpu_is_taken_after_the_free_ones_and_before_a_running_jobs() {
        let mut pool = flat(0..3);
        let (suspended, running) = (pool.take(job(1), 1), pool.take(job(2), 1));
        pool.set_suspended(job(1), true);
        assert!(![&suspended, &running].contains(&&pool.take(job(3), 1)));
        assert_eq!(pool.take(job(4), 1), suspended);
    }

    #[test]
    fn jobs_share_no_cpu_while_others_are_free() {
        let mut pool = flat(2..8);
        let first = pool.take(job(1), 2);
        let mut taken = [first.clone(), pool.take(job(2), 3), pool.take(job(3), 1)].concat();
        taken.sort();
        assert_eq!(taken, [2, 3, 4, 5, 6, 7]);
        pool.give_back(job(1));
        assert_eq!(pool.take(job(4), 2), first);
    }

    #[test]
    fn a_cpu_that_someone_else_keeps_busy_is_taken_last() {
        let mut pool = flat(0..2);
        pool.observe("cpu  100 0 0 100 0\ncpu0 95 0 0 5 0\ncpu1 5 0 0 95 0\n");
        assert_eq!(pool.take(job(1), 1), [1]);
    }
}
