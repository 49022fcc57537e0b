use sk_protocol::job::JobState::{Completed, Failed, Pending, Running};

use super::*;

#[test]
fn what_could_never_fit_is_refused_at_once() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let with = |change: fn(&mut Resources)| {
        let mut spec = attached(1, 1);
        change(&mut spec.resources);
        spec
    };
    for (spec, words) in [
        (attached(5, 1), "has 4 CPUs"),
        (attached(0, 1), "at least one CPU"),
        (attached(1, 5), "this rack holds 4G"),
        (with(|resources| resources.cache = Some(ByteSize(2 * GIB))), "a cache of 1G"),
        (with(|resources| resources.node = Some(name("compute-7"))), "no compute node called compute-7"),
        (with(|resources| resources.memory = ByteSize(u64::MAX)), "can never fit"),
        (array(10_001, None), "10000 tasks"),
    ] {
        let refusal = rack.try_submit(spec).unwrap_err();
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn all_reservations_fit_twice_without_the_largest_memory_node() {
    for (nodes, gib) in [(&[4, 4][..], 4), (&[4, 4, 4], 4), (&[64, 4, 2], 2), (&[8, 8, 8, 8], 11)] {
        let mut rack = Rack::new(4, nodes);
        let jobs: Vec<_> = (0..=gib).map(|_| rack.submit(attached(1, 1))).collect();
        assert_eq!(rack.state.queue.reserved_bytes(), gib * GIB);
        rack.assert_waits(jobs[gib as usize], "free 1G of memory");
        rack.end(jobs[0], Completed);
        assert_eq!(rack.state_of(jobs[gib as usize]), Running);
    }
}

#[test]
fn new_work_starts_during_repair_but_waits_with_one_memory_node() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let running = rack.submit(attached(1, 1));
    rack.fence("memory-0");
    let job = rack.submit(attached(1, 1));
    assert!(rack.state_of(job) == Running && !rack.state.members.view.placement.fully_replicated());
    rack.finish_copying();

    rack.fence("memory-1");
    let job = rack.submit(attached(1, 1));
    rack.assert_waits(job, "fewer than two memory nodes");
    rack.join("memory-9", 4);
    rack.finish_copying();
    assert_eq!([rack.state_of(running), rack.state_of(job)], [Running, Running]);
}

#[test]
fn pinned_caches_never_exceed_the_nodes() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let mut spec = attached(1, 1);
    spec.resources.cache = Some(ByteSize(GIB));
    let first = rack.submit(spec);
    let second = rack.submit(attached(1, 1));
    assert_eq!(rack.state_of(first), Running);
    rack.assert_waits(second, "cache");
}

#[test]
fn a_stream_of_small_jobs_cannot_starve_a_large_one() {
    for large in [attached(4, 1), attached(1, 8)] {
        let mut rack = Rack::new(2, &[8, 8, 8]);
        let mut small: Vec<_> = (0..8).map(|_| rack.submit(attached(1, 1))).collect();
        let large = rack.submit(large);
        for _ in 0..8 {
            small.push(rack.submit(attached(1, 1)));
            if rack.state_of(large) == Pending {
                rack.end(small.remove(0), Completed);
            }
        }
        assert_eq!(rack.state_of(large), Running);
    }
}

#[test]
fn small_jobs_use_what_a_waiting_large_one_will_not_need() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    rack.submit(attached(2, 1));
    rack.submit(attached(3, 1));
    let large = rack.submit(attached(4, 1));
    let [fills_a_gap, would_delay_it] = [(); 2].map(|()| rack.submit(attached(1, 1)));
    rack.assert_waits(large, "CPUs");
    assert_eq!(rack.state_of(fills_a_gap), Running);
    rack.assert_waits(would_delay_it, "kept for an earlier job");
}

#[test]
fn a_job_that_needs_a_dead_node_holds_nobody_up() {
    let mut rack = Rack::new(2, &[4, 4, 4]);
    rack.fence("compute-1");
    let mut pinned = attached(4, 4);
    pinned.resources.node = Some(name("compute-1"));
    let (pinned, other) = (rack.submit(pinned), rack.submit(attached(4, 4)));
    rack.assert_waits(pinned, "compute-1 to be up");
    assert_eq!(rack.state_of(other), Running);
}

#[test]
fn a_child_borrows_its_parents_cpus_and_passes_the_queue() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let parent = rack.submit(attached(4, 1));
    let queued = rack.submit(attached(4, 3));
    let child = rack.submit(JobSpec { parent: Some(parent), ..attached(4, 1) });
    assert_eq!([rack.state_of(queued), rack.state_of(child)], [Pending, Running]);
}

#[test]
fn a_child_is_failed_only_when_nothing_else_could_ever_make_room() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let [one, other] = [(); 2].map(|()| rack.submit(attached(1, 2)));
    let first = rack.submit(JobSpec { parent: Some(one), ..attached(1, 1) });
    rack.assert_waits(first, "memory");
    let second = rack.submit(JobSpec { parent: Some(other), ..attached(1, 1) });
    assert_eq!((rack.state_of(first), rack.job(first).exit), (Failed, Some(Exit::Code(125))));
    rack.end(one, Failed);
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn a_child_waits_for_a_node_that_is_down_and_would_make_room() {
    let mut rack = Rack::new(1, &[4, 4, 4, 4]);
    let parent = rack.submit(attached(1, 1));
    rack.lose("memory-3");
    let child = rack.submit(JobSpec { parent: Some(parent), ..attached(1, 4) });
    assert_eq!(rack.state_of(child), Pending);
    rack.join("memory-3", 4);
    assert_eq!(rack.state_of(child), Running);

    let mut rack = Rack::new(2, &[4, 4, 4]);
    let greedy = |parent| {
        let mut spec = JobSpec { parent, ..attached(1, 1) };
        spec.resources.cache = Some(ByteSize(GIB / 3 * 2));
        spec
    };
    rack.lose("compute-1");
    let parent = rack.submit(greedy(None));
    let child = rack.submit(greedy(Some(parent)));
    assert_eq!(rack.state_of(child), Pending);
    rack.join("compute-1", 1);
    assert_eq!(rack.state_of(child), Running);
}

#[test]
fn a_draining_compute_node_finishes_its_jobs_and_gets_no_more() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let running = rack.submit(attached(1, 1));
    rack.apply(Command::Drain { node: name("compute-0"), draining: true });
    rack.change(MemberChange::Suspect(rack.id("compute-0")));
    rack.change(MemberChange::Restore(rack.id("compute-0")));
    let job = rack.submit(attached(1, 1));
    assert_eq!([rack.state_of(running), rack.state_of(job)], [Running, Pending]);
    rack.apply(Command::Drain { node: name("compute-0"), draining: false });
    assert_eq!(rack.state_of(job), Running);
}

#[test]
fn a_drain_that_would_lose_a_copy_is_refused() {
    let mut rack = Rack::new(1, &[4, 4]);
    for node in ["memory-0", "storage-0", "manager-0", "compute-5"] {
        assert!(matches!(rack.apply(Command::Drain { node: name(node), draining: true }), Reply::Refused(_)));
    }
}

#[test]
fn a_job_on_a_draining_node_can_still_run_its_children() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let parent = rack.submit(attached(1, 1));
    rack.apply(Command::Drain { node: name("compute-0"), draining: true });
    let child = rack.submit(JobSpec { parent: Some(parent), ..attached(1, 1) });
    assert_eq!(rack.state_of(child), Running);
}

#[test]
fn a_memory_node_is_drained_only_if_the_jobs_still_fit_after_a_loss() {
    let mut rack = Rack::new(1, &[4, 4, 4, 4]);
    let job = rack.submit(attached(1, 5));
    let drain = || Command::Drain { node: name("memory-3"), draining: true };
    assert!(matches!(rack.apply(drain()), Reply::Refused(_)));
    rack.end(job, Completed);
    assert!(!matches!(rack.apply(drain()), Reply::Refused(_)));
}
