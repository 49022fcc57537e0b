use sk_protocol::job::JobReport;
use sk_protocol::job::JobState::{Completed, Running};
use sk_protocol::miss_curve::MissPoint;
use sk_protocol::placement::{Pressure, Room};
use sk_protocol::size::MIB;

use super::*;

pub fn daily(command: &str) -> JobSpec {
    batch(|batch| batch.program.arguments = command.split(' ').map(Into::into).collect())
}

/// Runs it once, in a cache of this size and with this share of its time stalled.
fn teach(rack: &mut Rack, command: &str, peak_mib: u64, cache_mib: u64, delay_seconds: f64) {
    let (peak_memory_bytes, peak_cache_bytes) = (peak_mib * MIB, cache_mib * MIB);
    let report = JobReport {
        wall_seconds: 1.0,
        delay_seconds,
        miss_curve: vec![
            MissPoint { cache_bytes: peak_cache_bytes, delay_seconds },
            MissPoint { cache_bytes: peak_memory_bytes, delay_seconds: 0.0 },
        ],
        peak_memory_bytes,
        peak_cache_bytes,
        ..JobReport::default()
    };
    complete(rack, command, report);
}

fn complete(rack: &mut Rack, command: &str, report: JobReport) {
    let id = rack.submit(daily(command));
    let outcome = Outcome { state: Completed, exit: Exit::Code(0), reason: None, report: Some(report) };
    let job = rack.job(id);
    rack.apply(Command::Ended { node: job.compute.unwrap().0, attempt: job.attempt, outcome });
}

#[test]
fn a_job_that_is_known_to_thrash_waits_for_cache_and_small_ones_take_its_cpu() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach(&mut rack, "join 2027-01-04", 900, 300, 0.5);
    teach(&mut rack, "count", 20, 20, 0.0);
    let [first, second] = [(); 2].map(|()| rack.submit(daily("join 2027-01-05")));
    rack.assert_waits(second, "as much cache as its earlier runs needed");
    let small = [(); 3].map(|()| rack.submit(daily("count")));
    assert_eq!(small.map(|job| rack.state_of(job)), [Running; 3]);
    rack.submit(daily("count"));
    rack.end(first, Completed);
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn no_job_waits_for_cache_on_a_guess_or_for_more_than_it_did_well_with() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach(&mut rack, "scan", 900, 200, 0.01);
    let jobs = ["scan", "scan", "new", "new"].map(|command| rack.submit(daily(command)));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running; 4]);
}

#[test]
fn a_hungry_job_goes_where_there_is_cache_rather_than_most_cpus() {
    let mut rack = Rack::new(2, &[16, 16, 16]);
    teach(&mut rack, "join", 600, 600, 0.0);
    let (first, wide) = (rack.submit(daily("join")), attached(3, 1));
    let wide =
        rack.submit(JobSpec { resources: Resources { memory: ByteSize(MIB), ..wide.resources }, ..wide });
    let second = rack.submit(daily("join"));
    assert!(
        rack.job(second).compute == rack.job(wide).compute
            && rack.job(first).compute != rack.job(wide).compute
    );
}

#[test]
fn a_rack_with_large_disks_admits_by_use_and_a_guaranteed_cache_counts() {
    let mut rack = Rack::new(2, &[1, 1, 1]);
    for node in ["memory-0", "memory-1", "memory-2"] {
        rack.change(MemberChange::Room(
            rack.id(node),
            Room { space_bytes: 20 * GIB, pressure: Pressure::Low },
        ));
    }
    let larger_than_all_dram = rack.submit(attached(1, 16));
    assert_eq!(rack.state_of(larger_than_all_dram), Running);
    let mut cached = attached(1, 1);
    cached.resources.cache = Some(ByteSize(GIB / 2));
    let (cached, next) = (rack.submit(cached), rack.submit(attached(1, 2)));
    assert_eq!(rack.state_of(cached), Running);
    rack.assert_waits(next, "free DRAM");
    rack.end(larger_than_all_dram, Completed);
    let more = [(); 2].map(|()| rack.submit(attached(1, 2)));
    assert_eq!([next, more[0], more[1]].map(|job| rack.state_of(job)), [Running; 3]);
}

/// Runs it once with all the cache that it could use.
pub fn teach_shape(rack: &mut Rack, command: &str, peak_mib: u64, mean_mib: u64) {
    let (peak, mean_memory_bytes) = (peak_mib * MIB, mean_mib * MIB);
    let report = JobReport {
        wall_seconds: 1.0,
        peak_memory_bytes: peak,
        peak_cache_bytes: peak,
        mean_memory_bytes,
        ..JobReport::default()
    };
    complete(rack, command, report);
}

#[test]
fn jobs_whose_peaks_are_brief_share_a_node_that_steady_ones_would_overfill() {
    for (mean_mib, running) in [(100, 4), (500, 2)] {
        let mut rack = Rack::new(1, &[16, 16, 16]);
        teach_shape(&mut rack, "load", 500, mean_mib);
        (0..4).for_each(|_| _ = rack.submit(daily("load")));
        assert_eq!(rack.state.queue.running_jobs(), running);
    }
}

#[test]
fn a_job_that_waits_for_cache_is_overtaken_for_a_while_and_then_has_it_kept() {
    assert_is_overtaken_only_for_a_while(|rack| rack.submit(daily("medium")));
}

#[test]
fn spells_in_which_no_job_may_start_do_not_let_it_be_overtaken_for_ever() {
    assert_is_overtaken_only_for_a_while(|rack| {
        let nodes = ["storage-0", "storage-1"];
        nodes.iter().for_each(|node| _ = rack.fence(node));
        let job = rack.submit(daily("medium"));
        nodes.iter().for_each(|node| _ = rack.join(node, 100));
        job
    });
}

fn assert_is_overtaken_only_for_a_while(submit_next: impl Fn(&mut Rack) -> JobId) {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach_shape(&mut rack, "large", 900, 900);
    teach_shape(&mut rack, "medium", 300, 300);
    let mut running = std::collections::VecDeque::from([rack.submit(daily("medium"))]);
    let (large, mut overtakers) = (rack.submit(daily("large")), 0);
    while rack.state_of(large) != Running {
        let next = submit_next(&mut rack);
        overtakers += usize::from(rack.state_of(next) == Running);
        running.push_back(next);
        rack.end(running.pop_front().unwrap(), Completed);
        assert!(overtakers < 20);
    }
    assert!(overtakers > 1);
}

#[test]
fn a_run_with_ample_cache_does_not_undo_what_a_squeezed_run_has_shown() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach(&mut rack, "scan", 900, 200, 0.01);
    teach_shape(&mut rack, "scan", 900, 900);
    let jobs = [(); 4].map(|()| rack.submit(daily("scan")));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running; 4]);
}

#[test]
fn small_jobs_cannot_keep_out_one_that_needs_a_whole_cache() {
    let mut rack = Rack::new(1, &[16, 16, 16]);
    teach_shape(&mut rack, "whole", 1024, 1024);
    teach_shape(&mut rack, "small", 60, 60);
    let jobs = ["small", "small", "small", "whole"].map(|command| rack.submit(daily(command)));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running; 4]);
}
