//! The same jobs on plain Linux, packed onto servers that each own their cores and DRAM.

use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};

use super::catalogue::Kind;
use super::{Day, Finished};
use crate::harness::cpus::Cpus;
use crate::harness::rack::output_of;

struct Server {
    free_cpus: BTreeSet<usize>,
    free_bytes: u64,
}

impl Server {
    fn fits(&self, job: &Kind) -> bool {
        self.free_cpus.len() >= job.size.cpus && self.free_bytes >= job.size.memory_bytes
    }
}

/// First come, first served, on the fullest server that fits. Jobs that fit go past one that does not.
pub fn run<'a>(jobs: &[&'a Kind], machines: &[Cpus], server_bytes: u64, backlog: usize) -> Result<Day<'a>> {
    let server = |cpus: &Cpus| Server { free_cpus: cpus.iter().collect(), free_bytes: server_bytes };
    let mut servers: Vec<Server> = machines.iter().map(server).collect();
    ensure!(jobs.iter().all(|job| servers[0].fits(job)), "some jobs are larger than a server");
    let (start, mut done) = (Instant::now(), Vec::new());
    let mut arrivals = jobs.iter().map(|&job| (job, Instant::now()));
    let mut queue: VecDeque<_> = arrivals.by_ref().take(backlog).collect();
    let (finished, endings) = mpsc::channel();
    thread::scope(|scope| {
        for _ in jobs {
            queue.retain(|&(job, submitted)| {
                let fitting = servers.iter_mut().enumerate().filter(|(_, server)| server.fits(job));
                let Some((place, server)) = fitting.min_by_key(|(_, server)| server.free_cpus.len()) else {
                    return true;
                };
                let cpus: Cpus = (0..job.size.cpus).filter_map(|_| server.free_cpus.pop_first()).collect();
                server.free_bytes -= job.size.memory_bytes;
                let (finished, started) = (finished.clone(), Instant::now());
                scope.spawn(move || {
                    let checksum = output_of(&mut job.native_command(&cpus));
                    let (waited, ran) =
                        ((started - submitted).as_secs_f64(), started.elapsed().as_secs_f64());
                    finished.send((checksum, Finished { kind: job, waited, ran }, place, cpus)).ok()
                });
                false
            });
            let (checksum, ended, place, cpus) = endings.recv().expect("we hold a sender");
            let job = ended.kind;
            done.push(ended);
            ensure!(checksum? == job.checksum, "{} gave two different outputs on plain Linux", job.name);
            servers[place].free_cpus.extend(cpus.iter());
            servers[place].free_bytes += job.size.memory_bytes;
            queue.extend(arrivals.next());
        }
        Ok(())
    })?;
    Ok(Day { seconds: start.elapsed().as_secs_f64(), jobs: done })
}
