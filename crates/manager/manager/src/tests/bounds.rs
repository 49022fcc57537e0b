//! No sequence of commands makes the state recurse, panic or grow without bound.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sk_protocol::job::JobState::{Cancelled, Completed, Failed, NodeFail, Pending, Running};
use sk_protocol::job::{Order, Tasks};
use sk_protocol::manager::JobFilter;

use super::*;

#[test]
fn any_number_of_children_that_cannot_fit_are_failed_by_one_command() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let (gate, parent) = (rack.submit(attached(1, 1)), rack.submit(attached(1, 2)));
    let child = JobSpec { parent: Some(parent), dependency: after(Milestone::End, [gate]), ..attached(1, 3) };
    let children: Vec<_> = (0..19_000).map(|_| rack.submit(child.clone())).collect();
    rack.end(gate, Completed);
    assert!(children.into_iter().all(|child| rack.state_of(child) == Failed));
    assert_eq!(rack.state_of(parent), Running);
}

/// It took minutes, at every replay of the log.
#[test]
fn an_array_with_many_dependents_is_cancelled_in_one_pass_over_them() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.submit(array(10_000, Some(1)));
    let mut dependent = JobSpec { dependency: after(Milestone::End, [job]), ..batch(|_| ()) };
    dependent.dependency.conditions.push(Condition::new(job, Milestone::Start));
    (0..14_000).for_each(|_| _ = rack.submit(dependent.clone()));
    let cpu_seconds = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).tv_sec;
    let before = cpu_seconds();
    rack.apply(Command::Cancel { job, uid: UID });
    assert!(cpu_seconds() - before < 5);
}

#[test]
fn the_history_is_bounded_in_bytes() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let mut spec = batch(|_| ());
    spec.labels.comment = Some("x".repeat(16_000));
    for _ in 0..4000 {
        let job = rack.submit(spec.clone());
        rack.end(job, Completed);
    }
    assert!(sk_protocol::codec::encoded_bytes(&rack.state.to_stored()) < 40 << 20);
}

#[test]
fn lists_that_are_short_only_when_encoded_fill_the_queue_sooner() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let spec = batch(|batch| batch.program.arguments = vec![Default::default(); 100_000]);
    // A user may have 128 MiB, and an item counts as 16 bytes.
    assert!(
        (0..=(128 << 20) / (100_000 * 16))
            .any(|_| rack.try_submit(spec.clone()).is_err_and(|why| why.contains("queue is full")))
    );
}

#[test]
fn an_environment_counts_once_however_many_jobs_have_it_and_each_job_gets_its_own() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let with = |number: usize| {
        batch(|batch| {
            batch.program.environment = vec![(number.to_string().into(), "x".repeat(500_000).into())]
        })
    };
    let jobs: Vec<_> = (0..600).map(|number| rack.submit(with(number % 2))).collect();
    assert!(sk_protocol::codec::encoded_bytes(&rack.state.to_stored()) < 4 << 20);
    rack.end(jobs[0], Completed);
    let mut rack = Rack::with_state(RackState::from_stored(rack.state.to_stored()).unwrap());
    let mut last = Default::default();
    for number in 1..5 {
        let (order, Order::Start { spec, .. }) =
            rack.state.queue.orders(rack.id("compute-0"), last).remove(0)
        else {
            panic!("a job was stopped")
        };
        assert!(*spec == with(number % 2));
        last = order;
    }
    assert!(
        (2..600).any(|number| rack.try_submit(with(number)).is_err_and(|why| why.contains("queue is full")))
    );
}

#[test]
fn orders_and_lists_come_in_pages_that_are_bounded_in_bytes() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let mut spec = batch(|batch| batch.script = Some(vec![0; 500_000].into()));
    (0..4).for_each(|_| _ = rack.submit(spec.clone()));
    assert_eq!(rack.state.queue.orders(rack.id("compute-0"), Default::default()).len(), 1);

    spec = array(400, None);
    spec.labels.comment = Some("x".repeat(16_000));
    rack.submit(spec);
    let (page, more) = rack.state.jobs(&rack.gauges, &JobFilter::default(), UID).unwrap();
    assert!(more && (4..30).contains(&page.len()));
}

#[test]
fn only_its_owner_learns_how_a_forgotten_job_ended() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.submit(batch(|_| ()));
    rack.end(job, Completed);
    for _ in 0..3 {
        let job = rack.submit(array(10_000, Some(1)));
        rack.apply(Command::Cancel { job, uid: UID });
        rack.end(JobId(job.0 - 9_999), Cancelled);
    }
    assert!(rack.state.job(job, UID).is_err());
    let ends = [UID, UID + 1].map(|uid| rack.state.queue.end_of_forgotten(job, uid));
    assert_eq!(ends, [Some((Completed, Exit::Code(0))), None]);
}

fn random_spec(random: &mut StdRng, jobs: &[JobInfo]) -> JobSpec {
    let mut some = || jobs.choose(random).map(|job| job.attempt.job);
    let (parent, first, second, corresponding) = (some(), some(), some(), some());
    let must =
        *[Milestone::Start, Milestone::End, Milestone::Succeed, Milestone::Fail].choose(random).unwrap();
    let mut spec = match random.random_range(0..5) {
        0 => array(3, Some(random.random_range(1..4))),
        1 => batch(|batch| batch.requeue = true),
        _ => JobSpec { parent, is_step: random.random(), ..attached(1, random.random_range(1..3)) },
    };
    spec.tasks = Some(Tasks { count: 2, nodes: random.random_range(1..3), cpus_each: 1 });
    spec.resources.node = random.random_ratio(1, 3).then(|| name("compute-1"));
    if random.random_ratio(1, 3) {
        spec.dependency = Dependency {
            any: random.random(),
            singleton: random.random_ratio(1, 8),
            corresponding: corresponding.filter(|_| random.random()),
            refuse_if_hopeless: false,
            ..after(must, first.into_iter().chain(second))
        };
    }
    spec
}

#[test]
fn random_families_of_jobs_end_and_leak_nothing() {
    let active = |rack: &Rack| {
        rack.state.jobs(&rack.gauges, &JobFilter { active_only: true, ..JobFilter::default() }, 0).unwrap().0
    };
    for seed in 0..40 {
        let (mut random, mut rack) = (StdRng::seed_from_u64(seed), Rack::new(3, &[16, 16, 16]));
        for _ in 0..300 {
            let (jobs, uid) = (active(&rack), UID);
            let node = format!("compute-{}", random.random_range(0..3));
            rack.nodes_are_deaf = random.random_ratio(1, 4);
            match (
                random.random_range(0..14),
                jobs.choose(&mut random).map(|job| (job.attempt, job.compute.clone())),
            ) {
                (0, Some((attempt, _))) => _ = rack.apply(Command::Cancel { job: attempt.job, uid }),
                (1, Some((attempt, _))) => _ = rack.apply(Command::Requeue { attempt, uid }),
                (2, Some((attempt, _))) => _ = rack.apply(Command::Move { attempt, uid }),
                (3, Some((attempt, _))) => {
                    _ = rack.apply(Command::PartLost { attempt, reason: String::new() })
                }
                (4, _) => _ = rack.lose(&node),
                (5, _) => {
                    let old = rack.id(&node);
                    rack.join(&node, 1);
                    rack.apply(Command::FenceHolds(old));
                }
                (6..9, Some((attempt, Some((node, _))))) => {
                    rack.report(node, attempt, *[Completed, Failed, NodeFail].choose(&mut random).unwrap())
                }
                _ => _ = rack.try_submit(random_spec(&mut random, &jobs)),
            }
            assert!(rack.state.queue.reserved_bytes() <= rack.state.members.reservable_bytes());
        }
        active(&rack)
            .iter()
            .for_each(|job| _ = rack.apply(Command::Cancel { job: job.attempt.job, uid: UID }));
        for job in active(&rack).into_iter().filter(|job| job.state != Pending) {
            rack.report(job.compute.unwrap().0, job.attempt, Cancelled);
        }
        let queue = &rack.state.queue;
        assert_eq!(
            (queue.pending_jobs(), queue.running_jobs(), queue.reserved_bytes()),
            (0, 0, 0),
            "seed {seed}"
        );
    }
}
