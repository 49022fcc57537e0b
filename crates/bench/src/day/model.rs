//! A day's packing at any size, from jobs' measured times. It knows nothing of the network or of failures.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Day;

/// How much of a compute node's cache the manager promises to jobs' known peaks.
pub const CACHE_PROMISED: f64 = 1.33;

/// It takes one CPU.
#[derive(Clone, Copy)]
pub struct Job {
    pub seconds: f64,
    pub request_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Machine {
    pub cpus: usize,
    pub bytes: u64,
}

/// The day's jobs were packed by one `part` of their requests.
pub fn jobs_of(day: &Day, part: u64) -> Vec<Job> {
    day.jobs.iter().map(|job| Job { seconds: job.ran, request_bytes: job.kind.memory_bytes * part }).collect()
}

/// How long the jobs take, the longest first, each on the fullest machine that it fits. Those that fit pass those that don't.
pub fn seconds(jobs: &[Job], mut free: Vec<Machine>, bytes_of: impl Fn(&Job) -> u64) -> f64 {
    let largest = free.iter().map(|machine| machine.bytes).max().unwrap_or(0);
    let mut queue = jobs.to_vec();
    queue.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
    let (mut now_ms, mut running) = (0, BinaryHeap::new());
    loop {
        queue.retain(|job| {
            let bytes = bytes_of(job).min(largest);
            let fitting = free.iter_mut().enumerate().filter(|(_, one)| one.cpus > 0 && one.bytes >= bytes);
            let Some((place, machine)) = fitting.min_by_key(|(_, one)| one.cpus) else { return true };
            (machine.cpus, machine.bytes) = (machine.cpus - 1, machine.bytes - bytes);
            running.push(Reverse((now_ms + (job.seconds * 1e3) as u64, place, bytes)));
            false
        });
        let Some(Reverse((end_ms, place, bytes))) = running.pop() else { return now_ms as f64 / 1e3 };
        (now_ms, free[place]) =
            (end_ms, Machine { cpus: free[place].cpus + 1, bytes: free[place].bytes + bytes });
    }
}
