//! The same jobs on plain Linux, packed onto servers that each own their cores and DRAM.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use sk_protocol::ids::Role;

use super::catalogue::Kind;
use super::packing::{Free, Packer};
use super::{Day, Finished};
use crate::harness::cpus::Cpus;

pub struct Shape<'a> {
    pub machines: &'a [Cpus],
    pub server_bytes: u64,
    pub packer: Packer,
    /// As on the rack, where every fourth failure is a compute node's. With 0, none fails.
    pub calm_seconds: u64,
}

struct Server {
    free_cpus: BTreeSet<usize>,
    free_bytes: u64,
    /// Each job's process group.
    running: BTreeMap<u32, Pid>,
}

impl Server {
    fn free(&self) -> Free {
        Free { cpus: self.free_cpus.len(), bytes: self.free_bytes }
    }
}

/// A server that fails is back at once, and its jobs start again.
pub fn run<'a>(jobs: &[&'a Kind], shape: &Shape, backlog: usize) -> Result<Day<'a>> {
    let free_bytes = shape.server_bytes;
    let server =
        |cpus: &Cpus| Server { free_cpus: cpus.iter().collect(), free_bytes, running: BTreeMap::new() };
    let mut servers: Vec<Server> = shape.machines.iter().map(server).collect();
    ensure!(jobs.iter().all(|job| servers[0].free().fits(job.need())), "some jobs are larger than a server");
    let (start, mut done) = (Instant::now(), Vec::new());
    let mut arrivals = jobs.iter().map(|&job| (job, Instant::now()));
    let mut queue: VecDeque<_> = arrivals.by_ref().take(backlog).collect();
    let turns = (1..).zip(Role::ALL.into_iter().cycle()).filter(|(_, role)| *role == Role::Compute);
    let failures = turns.map(|(turn, _)| Duration::from_secs(turn * shape.calm_seconds));
    let mut failures = failures.take_while(|at| !at.is_zero()).enumerate().peekable();
    let (finished, endings) = mpsc::channel();
    thread::scope(|scope| {
        while done.len() < jobs.len() {
            while let Some((next, place)) = shape.packer.next(
                queue.iter().map(|(job, _)| job.need()),
                &Vec::from_iter(servers.iter().map(Server::free)),
            ) {
                let ((job, submitted), server) =
                    (queue.remove(next).expect("it is queued"), &mut servers[place]);
                let cpus: Cpus = (0..job.cpus).filter_map(|_| server.free_cpus.pop_first()).collect();
                server.free_bytes -= job.memory_bytes;
                let (finished, started) = (finished.clone(), Instant::now());
                let child = job.native_command(&cpus).process_group(0).stdout(Stdio::piped()).spawn();
                let child = child.expect("there is a shell");
                server.running.insert(child.id(), Pid::from_child(&child));
                scope.spawn(move || {
                    let (id, output) = (child.id(), child.wait_with_output());
                    let (waited, ran) =
                        ((started - submitted).as_secs_f64(), started.elapsed().as_secs_f64());
                    let ended = Finished { kind: job, waited, ran, machine: place, report: None };
                    finished.send((output, ended, submitted, cpus, id)).ok()
                });
            }
            let calm = failures.peek().map_or(Duration::MAX, |(_, at)| at.saturating_sub(start.elapsed()));
            let Ok((output, ended, submitted, cpus, id)) = endings.recv_timeout(calm) else {
                let (number, _) = failures.next().expect("its time has come");
                let groups = servers[number % servers.len()].running.values();
                groups.for_each(|&group| _ = kill_process_group(group, Signal::KILL));
                continue;
            };
            let (job, place, output) = (ended.kind, ended.machine, output?);
            servers[place].free_cpus.extend(cpus.iter());
            servers[place].free_bytes += job.memory_bytes;
            servers[place].running.remove(&id);
            if shape.calm_seconds > 0 && output.status.signal() == Some(Signal::KILL.as_raw()) {
                queue.push_front((job, submitted));
                continue;
            }
            ensure!(
                output.stdout == job.checksum.as_bytes(),
                "{} gave two different outputs on plain Linux",
                job.name
            );
            done.push(ended);
            queue.extend(arrivals.next());
        }
        Ok(())
    })?;
    Ok(Day { seconds: start.elapsed().as_secs_f64(), jobs: done })
}
