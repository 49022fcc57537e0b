//! Rules by which ordinary servers take jobs from a queue. All of them backfill: a job that fits passes one that does not.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone, Copy, Debug)]
pub enum Packer {
    InOrder,
    MostMemoryFirst,
    MostByteSecondsFirst,
    /// Takes the job that leaves a server's CPUs and memory in proportion, so that neither is stranded.
    InProportion,
}

#[derive(Clone, Copy)]
pub struct Need {
    pub cpus: usize,
    pub bytes: u64,
    pub seconds: f64,
}

#[derive(Clone, Copy)]
pub struct Free {
    pub cpus: usize,
    pub bytes: u64,
}

impl Free {
    pub fn fits(self, need: Need) -> bool {
        self.cpus >= need.cpus && self.bytes >= need.bytes
    }
}

impl Packer {
    /// The rule that would finish these jobs soonest, and after how many seconds.
    pub fn best(jobs: &[Need], servers: &[Free]) -> (Self, f64) {
        let all = [Self::InOrder, Self::MostMemoryFirst, Self::MostByteSecondsFirst, Self::InProportion];
        let tried = all.map(|packer| (packer, packer.seconds(jobs, servers.to_vec())));
        tried.into_iter().min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are rules")
    }

    /// The places of the next job in the queue, and of its server: the fullest that it fits.
    pub fn next(self, queue: impl Iterator<Item = Need>, servers: &[Free]) -> Option<(usize, usize)> {
        let placed = queue.enumerate().filter_map(|(job, need)| {
            let fitting = servers.iter().enumerate().filter(|(_, free)| free.fits(need));
            let (server, &free) = fitting.min_by_key(|(_, free)| free.cpus)?;
            Some((self.merit(need, free), job, server))
        });
        placed.min_by(|a, b| b.0.total_cmp(&a.0)).map(|(_, job, server)| (job, server))
    }

    fn merit(self, need: Need, free: Free) -> f64 {
        let bytes = need.bytes as f64;
        match self {
            Self::InOrder => 0.0,
            Self::MostMemoryFirst => bytes,
            Self::MostByteSecondsFirst => bytes * need.seconds,
            Self::InProportion => -(bytes / need.cpus as f64 - free.bytes as f64 / free.cpus as f64).abs(),
        }
    }

    /// How long the jobs take if each runs for as long as it says, and no server fails.
    fn seconds(self, jobs: &[Need], mut servers: Vec<Free>) -> f64 {
        let (mut queue, mut running, mut now_ms) = (jobs.to_vec(), BinaryHeap::new(), 0);
        // No other server has room for any job that is queued.
        let mut changed = Vec::from_iter((0..servers.len()).rev());
        loop {
            while let Some(&place) = changed.last() {
                let Some((job, _)) = self.next(queue.iter().copied(), &servers[place..=place]) else {
                    changed.pop();
                    continue;
                };
                let need = queue.remove(job);
                servers[place].cpus -= need.cpus;
                servers[place].bytes -= need.bytes;
                running.push(Reverse((now_ms + (need.seconds * 1e3) as u64, place, need.cpus, need.bytes)));
            }
            let Some(Reverse((end_ms, place, cpus, bytes))) = running.pop() else {
                return now_ms as f64 / 1e3;
            };
            servers[place].cpus += cpus;
            servers[place].bytes += bytes;
            (now_ms, changed) = (end_ms, vec![place]);
        }
    }
}

/// No packing could take less, even if the servers were one machine.
pub fn least_seconds(jobs: &[Need], servers: &[Free]) -> f64 {
    let filling = |need: fn(&Need) -> f64, free: fn(&Free) -> f64| {
        jobs.iter().map(|job| need(job) * job.seconds).sum::<f64>() / servers.iter().map(free).sum::<f64>()
    };
    let cpus = filling(|job| job.cpus as f64, |server| server.cpus as f64);
    cpus.max(filling(|job| job.bytes as f64, |server| server.bytes as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_packer_runs_small_jobs_beside_large_ones_and_not_before_them() {
        let jobs = [1, 1, 9, 9].map(|bytes| Need { cpus: 1, bytes, seconds: 10.0 });
        let servers = [Free { cpus: 2, bytes: 10 }];
        assert_eq!(Packer::InOrder.seconds(&jobs, servers.to_vec()), 30.0);
        assert_eq!([Packer::best(&jobs, &servers).1, least_seconds(&jobs, &servers)], [20.0; 2]);
    }
}
