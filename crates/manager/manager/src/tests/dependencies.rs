use JobState::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

fn waiting(dependency: Dependency) -> JobSpec {
    JobSpec { dependency, ..batch(|_| ()) }
}

#[test]
fn each_kind_of_dependency_waits_for_its_own_milestone() {
    let milestones = [Milestone::Start, Milestone::End, Milestone::Succeed, Milestone::Fail];
    for (end, expected) in [
        (Completed, [Running, Running, Running, Cancelled]),
        (Timeout, [Running, Running, Cancelled, Running]),
    ] {
        let mut rack = Rack::new(1, &[8, 8, 8]);
        let blocker = rack.submit(attached(4, 1));
        let first = rack.submit(batch(|_| ()));
        let jobs = milestones.map(|must| rack.submit(waiting(after(must, [first]))));
        rack.assert_waits(jobs[0], "to start");
        rack.end(blocker, Completed);
        assert_eq!(jobs.map(|job| rack.state_of(job)), [Running, Pending, Pending, Pending]);
        rack.end(first, end);
        assert_eq!(jobs.map(|job| rack.state_of(job)), expected);
    }
}

#[test]
fn one_of_several_alternatives_is_enough_and_none_is_hopeless() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let [a, b, c] = [(); 3].map(|()| rack.submit(batch(|_| ())));
    let [lucky, unlucky] = [[a, c], [a, b]]
        .map(|jobs| rack.submit(waiting(Dependency { any: true, ..after(Milestone::Succeed, jobs) })));
    rack.end(a, Failed);
    assert_eq!([lucky, unlucky].map(|job| rack.state_of(job)), [Pending, Pending]);
    rack.end(b, Failed);
    rack.end(c, Completed);
    assert_eq!([lucky, unlucky].map(|job| rack.state_of(job)), [Running, Cancelled]);
    let late =
        rack.submit(waiting(Dependency { refuse_if_hopeless: false, ..after(Milestone::Succeed, [a]) }));
    assert_eq!(rack.state_of(late), Cancelled);
}

#[test]
fn singletons_run_one_at_a_time_even_if_one_between_them_is_cancelled() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let [a, b, c] =
        [(); 3].map(|()| rack.submit(waiting(Dependency { singleton: true, ..Dependency::default() })));
    rack.apply(Command::Cancel { job: b, uid: UID });
    rack.assert_waits(c, &format!("job {a} to end"));
    rack.end(a, Failed);
    assert_eq!(rack.state_of(c), Running);
}

#[test]
fn a_task_can_follow_the_task_with_its_index_in_another_array() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let first: [_; 3] = rack.submit_array(array(3, None));
    let dependency = Dependency { corresponding: Some(first[2]), ..Dependency::default() };
    let second = rack.submit_array(JobSpec { dependency, ..array(3, None) });
    rack.end(first[1], Completed);
    rack.end(first[0], Failed);
    assert_eq!(second.map(|task| rack.state_of(task)), [Cancelled, Running, Pending]);
}

#[test]
fn a_requeue_takes_effect_once_and_a_cancel_overrides_it() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let job = rack.submit(batch(|_| ()));
    let requeue = |attempt| Command::Requeue { attempt: AttemptId { job, attempt }, uid: UID };
    rack.apply(requeue(0));
    rack.end(job, Cancelled);
    rack.apply(requeue(0));
    assert_eq!((rack.state_of(job), rack.job(job).attempt.attempt), (Running, 1));
    rack.apply(requeue(1));
    rack.apply(Command::Cancel { job, uid: UID });
    rack.end(job, Cancelled);
    assert_eq!(rack.state_of(job), Cancelled);
}

#[test]
fn whatever_jobs_depend_on_none_is_left_waiting_for_ever() {
    for seed in 0..900 {
        let has_all_forms = seed >= 300;
        let (mut rack, random) = (Rack::new(1, &[8, 8, 8]), &mut StdRng::seed_from_u64(seed));
        rack.doubts_its_leader = seed >= 850;
        let mut last = rack.submit(batch(|_| ())).0;
        for _ in 0..40 {
            let some_job = |random: &mut StdRng| JobId(random.random_range(1..=last));
            let job = some_job(random);
            match random.random_range(0..4) {
                0 => drop(rack.apply(Command::CancelTask { job, uid: UID })),
                1 if rack.state_of(job) == Running => rack.end(job, [Completed, Failed][seed as usize % 2]),
                _ => {
                    let kinds = [Milestone::Start, Milestone::End, Milestone::Succeed, Milestone::Fail];
                    let conditions = (0..random.random_range(0..4)).map(|_| Condition {
                        job: some_job(random),
                        task_only: random.random(),
                        must: kinds[random.random_range(0..4)],
                        delay_minutes: u32::from(has_all_forms && random.random_ratio(1, 4)),
                    });
                    let dependency = Dependency {
                        conditions: conditions.collect(),
                        any: random.random(),
                        singleton: random.random_ratio(1, 4),
                        corresponding: random.random_ratio(1, 4).then_some(job),
                        refuse_if_hopeless: false,
                        also_corresponding: Vec::from_iter(
                            (has_all_forms && random.random_ratio(1, 3)).then(|| some_job(random)),
                        ),
                        any_of_every_kind: has_all_forms,
                    };
                    last = rack.submit(JobSpec { dependency, ..array(3, Some(2)) }).0;
                }
            }
        }
        let is_active = |state| [Running, Completing].contains(&state);
        loop {
            while let Some(job) = (1..=last).map(JobId).find(|&job| is_active(rack.state_of(job))) {
                rack.end(job, Completed);
            }
            let Some(deadline) = rack.leader.next_deadline() else { break };
            rack.now = deadline;
            rack.apply(Command::Members(Vec::new()));
        }
        assert_eq!(rack.state.queue.pending_jobs(), 0, "seed {seed}");
    }
}

#[test]
fn a_job_that_needs_an_arrays_success_is_given_up_only_once_all_of_it_has_ended() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let [first, tasks] = rack.submit_array(array(2, None));
    let merge = rack.submit(waiting(after(Milestone::Succeed, [tasks])));
    let clean_up = rack.submit(waiting(after(Milestone::End, [merge])));
    rack.end(first, Failed);
    assert_eq!([merge, clean_up].map(|job| rack.state_of(job)), [Pending, Pending]);
    rack.end(tasks, Completed);
    assert_eq!([merge, clean_up].map(|job| rack.state_of(job)), [Cancelled, Running]);
}

#[test]
fn a_job_can_be_requeued_while_it_is_ended_for_its_time_limit() {
    for (is_cancelled, expected) in [(false, (Running, 1)), (true, (Cancelled, 0))] {
        let mut rack = Rack::new(1, &[8, 8, 8]);
        let job = rack.submit(batch(|_| ()));
        let (node, attempt) = (rack.id("compute-0"), rack.job(job).attempt);
        rack.apply(Command::Overdue { node, attempt });
        if is_cancelled {
            rack.apply(Command::Cancel { job, uid: UID });
        }
        rack.apply(Command::Requeue { attempt, uid: UID });
        rack.end(job, if is_cancelled { Cancelled } else { Timeout });
        assert_eq!((rack.state_of(job), rack.job(job).attempt.attempt), expected);
    }
}

#[test]
fn a_batch_job_that_ends_before_its_node_hears_of_a_cancel_is_cancelled_all_the_same() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let job = rack.submit(batch(|_| ()));
    let next = rack.submit(waiting(after(Milestone::Succeed, [job])));
    rack.apply(Command::Cancel { job, uid: UID });
    rack.end(job, Completed);
    assert_eq!([job, next].map(|job| rack.state_of(job)), [Cancelled; 2]);
}

#[test]
fn a_task_can_follow_its_partners_in_two_arrays_or_in_either() {
    for (any, after_first, after_both) in [
        (false, [Pending, Pending, Cancelled], [Running, Cancelled, Cancelled]),
        (true, [Running, Running, Pending], [Running, Running, Cancelled]),
    ] {
        let mut rack = Rack::new(3, &[32, 32, 32]);
        let [a, b] = [(); 2].map(|()| rack.submit_array::<3>(array(3, None)));
        let dependency = Dependency {
            corresponding: Some(a[2]),
            also_corresponding: vec![b[2]],
            any,
            any_of_every_kind: any,
            ..Dependency::default()
        };
        let tasks: [_; 3] = rack.submit_array(JobSpec { dependency, ..array(3, None) });
        for (partners, ends, expected) in
            [(a, [Completed, Completed, Failed], after_first), (b, [Completed, Failed, Failed], after_both)]
        {
            partners.into_iter().zip(ends).for_each(|(job, end)| rack.end(job, end));
            assert_eq!(tasks.map(|task| rack.state_of(task)), expected);
        }
    }
}

#[test]
fn singleton_can_be_one_of_the_alternatives() {
    for (end, expected) in [(Completed, Running), (Failed, Pending)] {
        let mut rack = Rack::new(1, &[8, 8, 8]);
        let namesake = rack.submit(batch(|_| ()));
        let other = rack.submit(JobSpec { name: "other".into(), ..batch(|_| ()) });
        let job = rack.submit(waiting(Dependency {
            any: true,
            any_of_every_kind: true,
            singleton: true,
            ..after(Milestone::Succeed, [other])
        }));
        assert_eq!(rack.state_of(job), Pending);
        rack.end(other, end);
        assert_eq!(rack.state_of(job), expected);
        rack.end(namesake, Failed);
        assert_eq!(rack.state_of(job), Running);
    }
}

#[test]
fn a_delay_counts_from_the_other_jobs_start() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    let (first, started) = (rack.submit(batch(|_| ())), rack.now.0);
    rack.now.0 += 50_000;
    let conditions = vec![Condition { delay_minutes: 2, ..Condition::new(first, Milestone::Start) }];
    let job = rack.submit(waiting(Dependency { conditions, ..Dependency::default() }));
    assert_eq!(rack.leader.next_deadline(), Some(Timestamp(started + 120_000)));
    for (elapsed_ms, expected) in [(119_999, Pending), (120_000, Running)] {
        rack.now.0 = started + elapsed_ms;
        rack.apply(Command::Members(Vec::new()));
        assert_eq!(rack.state_of(job), expected);
    }
}

#[test]
fn a_failed_task_can_run_again_while_its_array_goes_on() {
    let mut rack = Rack { doubts_its_leader: true, ..Rack::new(1, &[8, 8, 8]) };
    let [first, last] = rack.submit_array(array(2, Some(1)));
    let merge = rack.submit(waiting(after(Milestone::Succeed, [last])));
    let requeue = |attempt| Command::RequeueEnded {
        attempt: AttemptId { job: first, attempt },
        uid: UID,
        is_held: false,
    };
    rack.end(first, Failed);
    assert_eq!([rack.apply(requeue(0)), rack.apply(requeue(0))], [Reply::Done, Reply::Done]);
    rack.assert_waits(first, "as many tasks as it may");
    rack.end(last, Completed);
    assert_eq!([first, merge].map(|job| rack.state_of(job)), [Running, Pending]);
    rack.end(first, Completed);
    assert_eq!((rack.state_of(merge), rack.job(first).attempt.attempt), (Running, 1));
    assert!(matches!(rack.apply(requeue(1)), Reply::Refused(why) if why.contains("submit it again")));
}
