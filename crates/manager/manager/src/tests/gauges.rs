//! Admission by what running jobs use now.

use std::collections::VecDeque;
use std::sync::Arc;

use sk_protocol::job::JobState::{Completed, Running};
use sk_protocol::manager::{CacheUse, JobUse, Shortage};
use sk_protocol::placement::{Pressure, Room};
use sk_protocol::size::MIB;

use super::expectations::{daily, teach_shape};
use super::*;
use crate::leader::explain::Outlook;

impl Rack {
    /// The job has so many MiB in its node's cache, and no more.
    fn holds(&self, id: JobId, mib: u64) -> JobUse {
        let attempt = self.job(id).attempt;
        JobUse { attempt, cached_bytes: mib * MIB, evicted_bytes: 0, locked_bytes: 0, has_settled: false }
    }

    fn hear(&mut self, node: &str, shortage: Shortage, jobs: &[JobUse]) {
        self.gauges.0.insert(name(node), CacheUse { shortage, jobs: jobs.to_vec() });
        self.leader.set_gauges(Arc::new(self.gauges.clone()));
        self.apply(Command::Members(Vec::new()));
    }

    fn with_large_disks(mut self) -> Self {
        for node in ["memory-0", "memory-1", "memory-2"] {
            let room = Room { space_bytes: 100 * GIB, pressure: Pressure::Low };
            self.change(MemberChange::Room(self.id(node), room));
        }
        self
    }
}

fn pinned(mib: u64, mut spec: JobSpec) -> JobSpec {
    spec.resources.cache = Some(ByteSize(mib * MIB));
    spec
}

#[test]
fn a_known_job_waits_for_the_cache_that_a_new_one_turns_out_to_use() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach_shape(&mut rack, "join", 500, 500);
    let new = rack.submit(daily("new"));
    rack.hear("compute-0", Shortage::None, &[rack.holds(new, 900)]);
    let join = rack.submit(daily("join"));
    rack.assert_waits(join, "as much cache as its earlier runs needed");
    rack.hear("compute-0", Shortage::None, &[rack.holds(new, 400)]);
    assert_eq!(rack.state_of(join), Running);
}

#[test]
fn a_job_that_does_well_in_less_cache_than_it_had_before_leaves_the_rest_to_others() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach_shape(&mut rack, "join", 600, 600);
    let [first, second] = [(); 2].map(|()| rack.submit(daily("join")));
    // It may only have yet to grow.
    rack.hear("compute-0", Shortage::None, &[rack.holds(first, 300)]);
    rack.assert_waits(second, "cache");
    let squeezed = JobUse { evicted_bytes: 300 * MIB, ..rack.holds(first, 300) };
    rack.hear("compute-0", Shortage::Recent, &[squeezed]);
    rack.assert_waits(second, "cache");
    rack.hear("compute-0", Shortage::None, &[squeezed]);
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn a_node_that_loses_time_to_paging_takes_only_small_jobs_and_those_that_never_wait() {
    let mut rack = Rack::new(0, &[16, 16, 16]);
    rack.join_with_cpus("compute-0", 1, 8);
    let first = rack.submit(daily("new"));
    rack.hear("compute-0", Shortage::Recent, &[rack.holds(first, 1000)]);
    let second = rack.submit(daily("other"));
    rack.assert_waits(second, "a node whose jobs have enough cache");
    let mut small = daily("small");
    small.resources.memory = ByteSize(64 * MIB);
    let others = [small, attached(1, 1), pinned(64, daily("pinned"))].map(|spec| rack.submit(spec));
    assert_eq!(others.map(|job| rack.state_of(job)), [Running; 3]);
    rack.hear("compute-0", Shortage::None, &[rack.holds(first, 1000)]);
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn new_jobs_count_against_the_racks_dram_only_until_they_have_stopped_growing() {
    let mut rack = Rack::new(1, &[1, 1, 1]).with_large_disks();
    let [first, second] = [(); 2].map(|()| rack.submit(attached(1, 6)));
    rack.hear("compute-0", Shortage::None, &[rack.holds(first, 100)]);
    rack.assert_waits(second, "free DRAM");
    rack.hear("compute-0", Shortage::None, &[JobUse { has_settled: true, ..rack.holds(first, 100) }]);
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn known_jobs_are_not_held_back_by_memory_that_they_leave_cold() {
    let mut rack = Rack::new(1, &[1, 1, 1]).with_large_disks();
    let scan = || JobSpec { resources: attached(1, 8).resources, ..daily("scan") };
    let first = rack.submit(scan());
    let report = sk_protocol::job::JobReport {
        wall_seconds: 1.0,
        peak_memory_bytes: 8 * GIB,
        peak_cache_bytes: 100 * MIB,
        ..Default::default()
    };
    let outcome = Outcome { state: Completed, exit: Exit::Code(0), reason: None, report: Some(report) };
    rack.apply(Command::Ended { node: rack.id("compute-0"), attempt: rack.job(first).attempt, outcome });
    let jobs = [(); 4].map(|()| rack.submit(scan()));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running; 4]);
}

#[test]
fn a_stream_of_new_jobs_cannot_keep_a_large_known_one_waiting_for_ever() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach_shape(&mut rack, "large", 900, 900);
    let (mut new_jobs, mut large) = (VecDeque::new(), None);
    for round in 0.. {
        new_jobs.push_back(rack.submit(daily("new")));
        let running = new_jobs.iter().filter(|&&job| rack.state_of(job) == Running);
        let uses = Vec::from_iter(running.map(|&job| rack.holds(job, 400)));
        rack.hear("compute-0", Shortage::None, &uses);
        let large = *large.get_or_insert_with(|| rack.submit(daily("large")));
        if rack.state_of(large) == Running {
            assert!(round > 1);
            break;
        }
        if round > 0 {
            rack.end(new_jobs.pop_front().unwrap(), Completed);
        }
        assert!(round < 20);
    }
}

#[test]
fn a_pinned_cache_goes_where_no_locks_would_cut_it_or_else_waits() {
    let mut rack = Rack::new(2, &[16, 16, 16]);
    let (locker, wide) = (rack.submit(attached(1, 1)), rack.submit(attached(3, 1)));
    let node = rack.job(locker).compute.unwrap().0.name.to_string();
    rack.hear(&node, Shortage::None, &[JobUse { locked_bytes: 500 * MIB, ..rack.holds(locker, 0) }]);
    let [first, second] = [(); 2].map(|()| rack.submit(pinned(800, attached(1, 1))));
    assert_eq!(rack.job(first).compute, rack.job(wide).compute);
    rack.assert_waits(second, "unlock enough memory");
    // Its parent would never unlock anything.
    let child = rack.submit(JobSpec { parent: Some(locker), ..pinned(800, attached(1, 1)) });
    assert_eq!(rack.state_of(child), Running);
    rack.end(child, Completed);
    rack.end(locker, Completed);
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn the_status_counts_what_waiting_jobs_lack() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    for spec in [attached(4, 10), attached(1, 10), attached(1, 1), attached(1, 1)] {
        rack.submit(spec);
    }
    let lacks = Outlook::of(&rack.state, &rack.gauges).lacks();
    assert_eq!(lacks[0], ("CPUs".into(), 2));
    assert!(lacks.len() == 2 && lacks[1].0.starts_with("room to reserve --mem") && lacks[1].1 == 1);
}
