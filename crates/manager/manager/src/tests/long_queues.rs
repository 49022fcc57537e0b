//! Jobs that cannot start cost the others nothing, and start once they can.

use sk_protocol::job::JobState::{Completed, Pending, Running};
use sk_protocol::job::Tasks;
use sk_protocol::sharing::{HeldBy, Holder, Queueing, Setting};

use super::*;

const WAITING_JOBS: u64 = 100_000;

pub fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

impl Rack {
    /// The least of three tries.
    fn time_to_run_jobs(&mut self) -> Duration {
        let run = |_| {
            let before = cpu_time();
            for _ in 0..200 {
                let job = self.submit(batch(|_| ()));
                assert_eq!(self.state_of(job), Running);
                self.end(job, Completed);
            }
            cpu_time() - before
        };
        (0..3).map(run).min().unwrap()
    }

    /// No two of the jobs ask for the same memory. Gives the first.
    fn assert_others_are_not_slowed_by(&mut self, spec: JobSpec) -> JobId {
        let alone = self.time_to_run_jobs();
        let jobs: Vec<_> = (0..WAITING_JOBS)
            .map(|number| {
                let mut spec = spec.clone();
                spec.resources.memory.0 += number;
                self.submit(spec)
            })
            .collect();
        let beside = self.time_to_run_jobs();
        println!("{beside:?} beside them, and {alone:?} alone");
        assert!(beside < 3 * alone, "{beside:?} beside them, and {alone:?} alone");
        assert_eq!(self.state.queue.pending_jobs() as u64, WAITING_JOBS);
        assert_eq!(self.state_of(jobs[0]), Pending);
        jobs[0]
    }
}

fn on_compute_1(mut spec: JobSpec) -> JobSpec {
    spec.resources.node = Some(name("compute-1"));
    spec
}

#[test]
fn jobs_that_wait_for_a_drained_node_do_not_slow_others() {
    let (mut rack, node) = (Rack::new(3, &[16, 16, 16]), name("compute-1"));
    rack.apply(Command::Drain { node, draining: true });
    let first = rack.assert_others_are_not_slowed_by(on_compute_1(batch(|_| ())));
    rack.apply(Command::Drain { node, draining: false });
    assert_eq!(rack.state_of(first), Running);
}

#[test]
fn jobs_that_wait_for_a_busy_node_do_not_keep_others_from_idle_ones() {
    let mut rack = Rack::new(3, &[16, 16, 16]);
    let busy = rack.submit(on_compute_1(attached(4, 1)));
    let first = rack.assert_others_are_not_slowed_by(on_compute_1(batch(|_| ())));
    rack.end(busy, Completed);
    assert_eq!(rack.state_of(first), Running);
}

#[test]
fn jobs_that_wait_for_more_compute_nodes_do_not_slow_others() {
    let mut rack = Rack::new(2, &[16, 16, 16]);
    let tasks = Some(Tasks { count: 3, nodes: 3, cpus_each: 1 });
    let first = rack.assert_others_are_not_slowed_by(JobSpec { tasks, ..batch(|_| ()) });
    rack.join("compute-2", 1);
    assert_eq!(rack.state_of(first), Running);
}

#[test]
fn jobs_that_wait_for_a_memory_node_do_not_slow_others() {
    let mut rack = Rack::new(2, &[16, 16, 16, 16]);
    rack.fence("memory-3");
    rack.finish_copying();
    let mut large = batch(|_| ());
    large.resources.memory = ByteSize(20 * GIB);
    let first = rack.assert_others_are_not_slowed_by(large);
    rack.join("memory-3", 16);
    assert_eq!(rack.state_of(first), Running);
}

#[test]
fn jobs_that_wait_for_a_fenced_node_to_stop_do_not_slow_others() {
    let mut rack = Rack::new(3, &[16, 16, 16]);
    let lost = rack.submit(on_compute_1(batch(|_| ())));
    let node = rack.lose("compute-1");
    let dependent = JobSpec { dependency: after(Milestone::End, [lost]), ..batch(|_| ()) };
    let first = rack.assert_others_are_not_slowed_by(dependent);
    rack.apply(Command::JobsGone(node));
    assert_eq!(rack.state_of(first), Running);
}

#[test]
fn jobs_that_are_held_or_wait_for_their_time_do_not_slow_others() {
    let usual = Queueing::default();
    for queueing in
        [Queueing { held_by: Some(HeldBy::Owner), ..usual }, Queueing { begin: Some(Timestamp(1)), ..usual }]
    {
        Rack::new(3, &[16, 16, 16]).assert_others_are_not_slowed_by(JobSpec { queueing, ..batch(|_| ()) });
    }
}

#[test]
fn jobs_that_wait_for_their_users_limit_do_not_slow_others() {
    let mut rack = Rack::new(3, &[16, 16, 16]);
    rack.allow(Holder::User(7), Setting::JobsMax(Some(1)));
    let running = rack.submit(sharing::job_of(7, 1));
    let first = rack.assert_others_are_not_slowed_by(sharing::job_of(7, 1));
    rack.end(running, Completed);
    assert_eq!(rack.state_of(first), Running);
}
