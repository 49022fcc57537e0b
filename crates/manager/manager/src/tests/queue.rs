use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sk_protocol::job::JobState::{Cancelled, Completed, Failed, NodeFail, Pending, Running, Timeout};
use sk_protocol::job::Order;
use sk_protocol::manager::{JobCriteria, JobFilter, OrderNumber};
use sk_protocol::sharing::Qos;

use super::*;
use crate::leader::admission::ACTIVE_JOBS_MAX;

/// So many of the largest arrays fit in one user's share of the queue.
const ARRAYS_EACH: usize = ACTIVE_JOBS_MAX / 2 / 10_000;

fn submission(token: u128, age_seconds: u64) -> Submit {
    Submit {
        token: Token(token),
        age: Duration::from_secs(age_seconds),
        since: Since::Unknown,
        spec: attached(1, 1).into(),
        all_nodes_known: true,
    }
}

#[test]
fn a_repeated_submission_makes_one_job_and_one_order() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    assert_eq!(rack.apply(submission(1, 0)), rack.apply(submission(1, 1)));
    let node = rack.id("compute-0");
    let [(number, Order::Start { .. })] = rack.state.queue.orders(node, OrderNumber(0))[..] else { panic!() };
    assert!(rack.state.queue.orders(node, number).is_empty());
}

#[test]
fn the_history_is_bounded_and_a_forgotten_submission_cannot_run_again() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.now = Timestamp(100_000);
    rack.apply(submission(1, 0));
    rack.end(JobId(1), Completed);
    for _ in 0..3 {
        let job = rack.submit(array(10_000, Some(1)));
        rack.apply(Command::Cancel { job, uid: UID });
        rack.end(JobId(job.0 - 9_999), Cancelled);
    }
    assert!(rack.state.job(JobId(10_001), 0).is_err());
    assert_eq!(rack.state_of(JobId(10_002)), Cancelled);
    rack.now = Timestamp(200_000);
    assert!(matches!(rack.apply(submission(1, 100)), Reply::Refused(_)));
    assert!(matches!(rack.apply(submission(2, 50)), Reply::Submitted(_)));
}

#[test]
fn a_forgotten_submission_cannot_run_again_and_a_new_one_can_whatever_the_clock_does() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let end_many = |rack: &mut Rack, arrays: [JobId; 3]| {
        for job in arrays {
            rack.apply(Command::Cancel { job, uid: UID });
            rack.end(JobId(job.0 - 9_999), Cancelled);
        }
    };
    for (token, clock) in [(1, 1 << 50), (2, 1 << 60), (3, 0)] {
        let since = Since::Position(rack.state.queue.position());
        let Reply::Submitted(job) = rack.apply(Submit { since, ..submission(token, 100) }) else { panic!() };
        rack.end(job, Completed);
        let arrays = [(); 3].map(|()| rack.submit(array(10_000, Some(1))));
        let later = Since::Position(rack.state.queue.position());
        end_many(&mut rack, arrays);
        rack.now = Timestamp(clock);
        // A try that a frozen replica passes on late still has the age with which it was sent.
        for age in [0, 100] {
            assert!(matches!(rack.apply(Submit { since, ..submission(token, age) }), Reply::Refused(_)));
        }
        let Reply::Submitted(new) = rack.apply(Submit { since: later, ..submission(token + 10, 100) }) else {
            panic!("a submission that was never admitted was refused")
        };
        rack.end(new, Completed);
    }
}

#[test]
fn one_user_cannot_fill_the_queue() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let refusal = (0..=ARRAYS_EACH).find_map(|_| rack.try_submit(array(10_000, None)).err()).unwrap();
    assert!(refusal.contains("queue is full"));
    let mut other = array(10_000, None);
    other.user.uid += 1;
    rack.submit(other);
}

#[test]
fn two_users_cannot_keep_a_third_out_of_the_queue() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let mut fill = |uid, tasks| {
        let mut spec = array(tasks, Some(1));
        spec.user.uid = uid;
        (0..).take_while(|_| rack.try_submit(spec.clone()).is_ok()).count() * tasks as usize
    };
    let queued = [1, 2, 3].map(|uid| [10_000, 100].map(|tasks| fill(uid, tasks)).iter().sum::<usize>());
    assert_eq!(queued, [ACTIVE_JOBS_MAX / 2, ACTIVE_JOBS_MAX / 2, 200]);
}

#[test]
fn a_full_queue_refuses_no_child_of_a_running_job() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let parent = rack.submit(attached(1, 1));
    for tasks in [10_000, 100, 1] {
        while rack.try_submit(array(tasks, Some(1))).is_ok() {}
    }
    let child = JobSpec { parent: Some(parent), ..attached(1, 1) };
    let children: Vec<_> = (0..100).map(|_| rack.submit(child.clone())).collect();
    assert!(children.iter().all(|&child| !rack.state_of(child).has_ended()));
    // A batch job is new work, whoever submits it.
    assert!(rack.try_submit(JobSpec { parent: Some(parent), ..batch(|_| ()) }).unwrap_err().contains("full"));
}

#[test]
fn children_are_bounded_but_one_jobs_cannot_keep_out_anothers_steps() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let [greedy, modest] = [1, 2].map(|cpus| rack.submit(attached(cpus, 1)));
    let child_of = |parent| JobSpec { parent: Some(parent), ..attached(1, 1) };
    // These wait, and are large enough to reach the bound soon.
    let mut waiting = JobSpec { dependency: after(Milestone::End, [modest]), ..child_of(greedy) };
    for comment_bytes in [16_000, 0] {
        waiting.labels.comment = Some("x".repeat(comment_bytes));
        let refusal = (0..10_000).find_map(|_| rack.try_submit(waiting.clone()).err()).unwrap();
        assert!(refusal.contains("too many others"), "{refusal}");
    }
    let child = JobSpec { name: "x".repeat(200), ..child_of(modest) };
    assert_eq!([(); 3].map(|()| rack.try_submit(child.clone()).is_ok()), [true, true, false]);
}

#[test]
fn arrays_that_never_quite_end_cannot_grow_the_queue_without_bound() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    for _ in 0..ARRAYS_EACH {
        let last = rack.submit(array(10_000, Some(1)));
        (0..9_999)
            .for_each(|task| _ = rack.apply(Command::CancelTask { job: JobId(last.0 - task), uid: UID }));
    }
    assert_eq!(rack.state.queue.pending_jobs() + rack.state.queue.running_jobs(), ARRAYS_EACH);
    assert!(rack.try_submit(array(10_000, None)).unwrap_err().contains("queue is full"));
}

#[test]
fn jobs_die_with_their_node_only_once_its_fence_holds() {
    let mut rack = Rack::new(2, &[4, 4, 4]);
    let [doomed, bystander] = [(); 2].map(|()| rack.submit(attached(1, 1)));
    let node = rack.fence("compute-0");
    rack.end(doomed, Completed);
    assert_eq!(rack.state_of(doomed), Running);

    let successor = rack.join("compute-0", 1);
    assert!(rack.state.queue.orders(successor, OrderNumber(0)).is_empty());
    let later = rack.submit(attached(1, 1));
    rack.apply(Command::FenceHolds(node));
    assert_eq!([doomed, bystander, later].map(|job| rack.state_of(job)), [NodeFail, Running, Running]);
    assert_eq!(rack.job(doomed).exit, Some(Exit::KILLED));
    assert!(rack.state.members.unconfirmed_fences.is_empty());
}

#[test]
fn a_job_is_requeued_three_times_and_old_attempts_are_ignored() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.submit(batch(|batch| batch.requeue = true));
    for attempt in 0..4 {
        assert_eq!((rack.state_of(job), rack.job(job).attempt.attempt), (Running, attempt));
        let old = rack.id("compute-0");
        let new = rack.join("compute-0", 1);
        rack.apply(Command::FenceHolds(old));
        rack.report(new, AttemptId { job, attempt }, Completed);
    }
    assert_eq!(rack.state_of(job), NodeFail);
}

#[test]
fn an_array_keeps_to_its_limit_and_dependents_wait_for_all_of_it() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let tasks: [_; 3] = rack.submit_array(array(3, Some(2)));
    let after_all =
        rack.submit(JobSpec { dependency: after(Milestone::Succeed, [tasks[2]]), ..batch(|_| ()) });
    let after_one =
        rack.submit(JobSpec { dependency: after(Milestone::Succeed, [tasks[1]]), ..batch(|_| ()) });
    rack.assert_waits(tasks[2], "its array");
    rack.end(tasks[1], Completed);
    rack.end(tasks[0], Completed);
    assert_eq!([after_one, after_all].map(|job| rack.state_of(job)), [Running, Pending]);
    rack.end(tasks[2], Completed);
    assert_eq!(rack.state_of(after_all), Running);
}

#[test]
fn a_failure_cancels_the_whole_chain_that_depends_on_it() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let first = rack.submit(batch(|_| ()));
    let last = (0..10_000).fold(first, |before, _| {
        rack.submit(JobSpec { dependency: after(Milestone::Succeed, [before]), ..batch(|_| ()) })
    });
    rack.end(first, Failed);
    assert_eq!(rack.state_of(last), Cancelled);
    assert!(
        rack.try_submit(JobSpec { dependency: after(Milestone::Succeed, [first]), ..batch(|_| ()) }).is_err()
    );
}

#[test]
fn a_time_limit_ignores_the_leaders_clock_and_requeues_nothing() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.submit(JobSpec { time_limit_seconds: Some(60), ..batch(|batch| batch.requeue = true) });
    rack.now = Timestamp(3_600_000);
    rack.submit(batch(|_| ()));
    assert_eq!(rack.state_of(job), Running, "only its node's monotonic clock counts");
    rack.end(job, Timeout);
    assert_eq!(rack.state_of(job), Timeout);
}

#[test]
fn a_job_whose_node_fails_after_its_time_limit_is_not_requeued() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.submit(JobSpec { time_limit_seconds: Some(60), ..batch(|batch| batch.requeue = true) });
    let info = rack.state.job(job, 0).unwrap();
    rack.apply(Command::Overdue { node: info.compute.unwrap().0, attempt: info.attempt });
    assert_eq!(rack.state_of(job), JobState::Completing);
    let node = rack.fence("compute-0");
    rack.apply(Command::FenceHolds(node));
    assert_eq!(rack.state_of(job), Timeout);
}

#[test]
fn users_see_and_cancel_only_their_own_jobs() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.submit(attached(1, 1));
    let stranger = UID + 1;
    assert!(rack.state.job(job, stranger).is_err());
    assert!(rack.state.jobs(&rack.gauges, &JobFilter::default(), stranger).unwrap().0.is_empty());
    assert!(matches!(rack.apply(Command::Cancel { job, uid: stranger }), Reply::Refused(_)));
    assert_eq!(rack.apply(Command::Cancel { job, uid: 0 }), Reply::Done);
}

#[test]
fn the_leader_sends_only_the_jobs_that_meet_a_listings_criteria() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    rack.now = Timestamp(1000);
    let ended = rack.submit(attached(1, 1));
    rack.end(ended, Completed);
    let mut labelled = JobSpec { name: "other".into(), ..attached(4, 1) };
    (labelled.labels.account, labelled.labels.partition) = (Some("sales".into()), Some("short".into()));
    let (labelled, running) = (rack.submit(labelled), rack.submit(attached(4, 1)));
    let mut waiting = attached(4, 1);
    waiting.user.uid += 1;
    let waiting = rack.submit(waiting);

    let all = rack.state.jobs(&rack.gauges, &JobFilter::default(), 0).unwrap().0;
    let running_on = all.iter().find(|job| job.attempt.job == running).unwrap().nodes().collect();
    let check = |change: &dyn Fn(&mut JobCriteria), expected: &[JobId]| {
        let mut filter = JobFilter::default();
        filter.criteria.ended_since = Timestamp(1001);
        change(&mut filter.criteria);
        let sent = rack.state.jobs(&rack.gauges, &filter, 0).unwrap().0;
        assert_eq!(Vec::from_iter(sent.iter().map(|job| job.attempt.job)), expected, "{filter:?}");
        assert!(all.iter().filter(|job| filter.criteria.are_met_by(job.facts())).eq(&sent), "{filter:?}");
    };
    check(&|_| {}, &[labelled, running, waiting]);
    check(&|it| it.ended_since = Timestamp(1000), &[ended, labelled, running, waiting]);
    check(&|it| it.states = Some([Running].into()), &[labelled, running]);
    check(&|it| it.states = Some([].into()), &[]);
    check(&|it| it.uids = [UID + 1].into(), &[waiting]);
    check(&|it| it.names = ["other".into()].into(), &[labelled]);
    check(&|it| it.accounts = ["sales".into()].into(), &[labelled]);
    check(&|it| it.partitions = ["rack".into()].into(), &[running, waiting]);
    check(&|it| it.qos = [Qos::Urgent].into(), &[]);
    check(&|it| it.nodes = Some(BTreeSet::clone(&running_on)), &[running]);
}

/// A replica that restores a snapshot at any point must go on exactly like one that never did.
#[test]
fn random_histories_leak_nothing_and_survive_snapshots() {
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut rack = Rack { doubts_its_leader: true, ..Rack::new(3, &[8, 8, 8]) };
        let active = |rack: &Rack| {
            rack.state
                .jobs(&rack.gauges, &JobFilter { active_only: true, ..JobFilter::default() }, 0)
                .unwrap()
                .0
        };
        for _ in 0..300 {
            let some = active(&rack).choose(&mut random).cloned();
            let id = some.as_ref().map(|job| job.attempt.job);
            match (random.random_range(0..8), some) {
                (0, _) => {
                    _ = rack.try_submit(JobSpec { parent: id, ..attached(random.random_range(1..5), 2) })
                }
                (1, _) => {
                    _ = rack.try_submit(JobSpec {
                        dependency: after(Milestone::Succeed, id),
                        ..array(3, Some(2))
                    })
                }
                (2, _) => _ = rack.submit(batch(|batch| batch.requeue = true)),
                (3, Some(job)) => _ = rack.apply(Command::Cancel { job: job.attempt.job, uid: UID }),
                (4, Some(JobInfo { compute: Some((node, _)), .. })) => {
                    let node = rack.id(&node.name.to_string());
                    rack.join(&node.name.to_string(), 1);
                    rack.apply(Command::FenceHolds(node));
                }
                (_, Some(job)) if job.state != Pending => {
                    rack.end(job.attempt.job, *[Completed, Failed].choose(&mut random).unwrap())
                }
                _ => {}
            }
            assert!(rack.state.queue.reserved_bytes() <= rack.state.members.reservable_bytes());
        }
        while let Some(job) = active(&rack).iter().rfind(|job| job.state != Pending) {
            rack.end(job.attempt.job, Completed);
        }
        let queue = &rack.state.queue;
        assert_eq!(
            (queue.pending_jobs(), queue.running_jobs(), queue.reserved_bytes()),
            (0, 0, 0),
            "seed {seed}"
        );
        assert_eq!(queue.load_of(name("compute-0")), (0, 0));
    }
}

#[test]
fn a_job_gets_an_id_that_was_announced_by_its_own_leader_or_else_the_clocks_or_none() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    rack.now = Timestamp(1_000_000);
    let mut submit = |token, ids| rack.apply(Ask::Submit(submission(token, 0), ids));
    let announced = |earlier, last| JobIds::Announced { earlier: JobId(earlier), last: JobId(last) };
    assert_eq!(submit(1, announced(7, 7)), Reply::NeedsIds);
    assert_eq!(submit(1, announced(7, 8)), Reply::Submitted(JobId(8)));
    assert_eq!(submit(2, JobIds::FromClock), Reply::Submitted(JobId(1_000_000_001)));
    assert_eq!(submit(3, announced(1 << 60, u64::MAX)), Reply::Submitted(JobId((1 << 60) + 1)));
    assert!(matches!(submit(4, JobIds::FromClock), Reply::Refused(_)));
}
