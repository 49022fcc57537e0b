//! The same jobs on plain Linux, packed onto servers that each own their cores and DRAM. None of them fails.
//!
//! Jobs start in order, but one that fits passes one that does not.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};

use super::catalogue::Kind;
use super::{Arrivals, Day, Finished};
use crate::harness::cpus::Cpus;
use crate::harness::procfs;

const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// With zswap's default pool of a fifth of the DRAM, and pages that compress 2.5 times, a server holds this much more.
/// We grant that at no cost in time, and so need no swap.
const ZSWAP_GAIN: f64 = 1.3;

pub struct Shape<'a> {
    pub machines: &'a [Cpus],
    pub server_bytes: u64,
    pub packing: Packing,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Packing {
    /// As Slurm does.
    ByRequest,
    /// A job counts as what it is expected to use, or what it uses if that is more. A server that runs out kills its
    /// largest job, which runs again and is then expected to use what it had reached.
    ByUse,
}

#[derive(Clone, Copy)]
struct Queued<'a> {
    kind: &'a Kind,
    submitted: Instant,
    expected_bytes: u64,
}

struct Running<'a> {
    job: Queued<'a>,
    cpus: Cpus,
    started: Instant,
    used_bytes: u64,
    is_killed: bool,
}

struct Server<'a> {
    bytes: u64,
    free_cpus: BTreeSet<usize>,
    /// By process group.
    running: BTreeMap<u32, Running<'a>>,
}

impl Server<'_> {
    fn fits(&self, job: &Queued) -> bool {
        let booked: u64 = self.running.values().map(|it| it.job.expected_bytes.max(it.used_bytes)).sum();
        self.free_cpus.len() >= job.kind.cpus && booked + job.expected_bytes.min(self.bytes) <= self.bytes
    }

    /// The process group to kill, by the latest measurement.
    fn victim(&self) -> Option<u32> {
        let living = || self.running.iter().filter(|(_, job)| !job.is_killed);
        let used: u64 = living().map(|(_, job)| job.used_bytes).sum();
        let largest = living().max_by_key(|(_, job)| job.used_bytes).map(|(&group, _)| group);
        largest.filter(|_| used as f64 > self.bytes as f64 * ZSWAP_GAIN)
    }

    /// Walking page tables would slow the jobs. So a job counts as its largest process, unless the server may be over.
    fn measure_and_kill(&mut self) {
        let mut measure = |bytes_of: fn(&[u32]) -> u64| {
            for (&group, job) in &mut self.running {
                job.used_bytes = bytes_of(&procfs::address_spaces(&procfs::descendants(group)));
            }
            self.victim()
        };
        if measure(|spaces| spaces.iter().copied().map(procfs::resident_bytes).sum()).is_none() {
            measure(|spaces| spaces.iter().copied().map(procfs::resident_bytes).max().unwrap_or(0));
        } else if let Some(group) =
            measure(|spaces| spaces.iter().copied().map(procfs::proportional_bytes).sum())
        {
            Pid::from_raw(group as i32).into_iter().for_each(|it| _ = kill_process_group(it, Signal::KILL));
            let victim = self.running.get_mut(&group).expect("it runs here");
            victim.is_killed = true;
            victim.job.expected_bytes = victim.job.expected_bytes.max(victim.used_bytes);
        }
    }
}

pub fn run<'a>(Arrivals { jobs, backlog, until }: Arrivals<'a, '_>, shape: &Shape) -> Result<Day<'a>> {
    let server = |cpus: &Cpus| Server {
        bytes: shape.server_bytes,
        free_cpus: cpus.iter().collect(),
        running: BTreeMap::new(),
    };
    let mut servers: Vec<Server> = shape.machines.iter().map(server).collect();
    let could_run =
        |job: &&Kind| job.cpus <= servers[0].free_cpus.len() && job.memory_bytes <= shape.server_bytes;
    ensure!(jobs.iter().all(could_run), "some jobs are larger than a server");
    let (start, mut done, mut kills) = (Instant::now(), Vec::new(), 0);
    let mut arrivals = jobs.iter().take_while(|_| start.elapsed() < until).map(|&kind| {
        let expected_bytes =
            if shape.packing == Packing::ByUse { kind.expected_bytes } else { kind.memory_bytes };
        Queued { kind, submitted: Instant::now(), expected_bytes }
    });
    let mut queue: VecDeque<_> = arrivals.by_ref().take(backlog).collect();
    let (finished, endings) = mpsc::channel();
    thread::scope(|scope| {
        while !queue.is_empty() || servers.iter().any(|server| !server.running.is_empty()) {
            while let Some((next, place)) = next_start(&queue, &servers) {
                let (job, server) = (queue.remove(next).expect("it is queued"), &mut servers[place]);
                let cpus: Cpus = (0..job.kind.cpus).filter_map(|_| server.free_cpus.pop_first()).collect();
                let child = job.kind.native_command(&cpus).process_group(0).stdout(Stdio::piped()).spawn()?;
                let (group, finished) = (child.id(), finished.clone());
                let running = Running { job, cpus, started: Instant::now(), used_bytes: 0, is_killed: false };
                server.running.insert(group, running);
                scope.spawn(move || {
                    finished.send((place, group, child.wait_with_output(), Instant::now())).ok()
                });
            }
            if let Ok((place, group, output, ended)) = endings.recv_timeout(MEASURE_EVERY) {
                let server = &mut servers[place];
                let Running { job, cpus, started, is_killed, .. } =
                    server.running.remove(&group).expect("it ran here");
                server.free_cpus.extend(cpus.iter());
                if is_killed {
                    queue.push_front(job);
                    kills += 1;
                    continue;
                }
                let kind = job.kind;
                ensure!(
                    output?.stdout == kind.checksum.as_bytes(),
                    "{} gave two different outputs on plain Linux",
                    kind.name
                );
                let [started, waited, ran] = [started - start, started - job.submitted, ended - started]
                    .map(|time| time.as_secs_f64());
                done.push(Finished { kind, started, waited, ran });
                queue.extend(arrivals.next());
            }
            if shape.packing == Packing::ByUse {
                servers.iter_mut().for_each(Server::measure_and_kill);
            }
        }
        Ok(())
    })?;
    Ok(Day { seconds: start.elapsed().as_secs_f64(), jobs: done, kills })
}

/// The places of the next job in the queue, and of its server: the fullest that it fits.
fn next_start(queue: &VecDeque<Queued>, servers: &[Server]) -> Option<(usize, usize)> {
    queue.iter().enumerate().find_map(|(next, job)| {
        let fitting = servers.iter().enumerate().filter(|(_, server)| server.fits(job));
        fitting.min_by_key(|(_, server)| server.free_cpus.len()).map(|(place, _)| (next, place))
    })
}

#[cfg(test)]
mod tests {
    use sk_protocol::size::MIB;

    use super::*;

    /// Two jobs of 150M that are expected to use 10M, on a server of 200M. Each holds its memory until another has started, and gone.
    #[test]
    fn a_server_that_overcommits_kills_a_job_and_runs_it_again() {
        let folder = tempfile::tempdir().unwrap();
        let program = "import os, sys, time
open(f'{sys.argv[1]}/{os.getpid()}', 'w'); table = b'x' * (150 << 20)
def living(): return [name for name in os.listdir(sys.argv[1]) if os.path.exists(f'/proc/{name}/exe')]
while len(os.listdir(sys.argv[1])) < 2 or len(living()) > 1: time.sleep(0.02)
print('right')";
        let kind = Kind {
            script: format!(r#"python3 -c "{program}" "$0"; :"#),
            checksum: "right\n".into(),
            expected_bytes: 10 * MIB,
            ..Kind::new(folder.path().into(), 1, 200 * MIB)
        };
        let machines = [Cpus::allowed().unwrap()];
        let shape = Shape { machines: &machines, server_bytes: 200 * MIB, packing: Packing::ByUse };
        let day = run(Arrivals { jobs: &[&kind, &kind], backlog: 2, until: Duration::MAX }, &shape).unwrap();
        assert_eq!((day.jobs.len(), day.kills), (2, 1));
    }
}
