//! Jobs that must wait for others, and those that must not.

use JobState::{Completed, Pending, Running, Suspended};
use sk_protocol::sharing::{Holder, Qos, Queueing, Setting};

use super::attempts::{on_two_nodes, step_of};
use super::*;
use crate::state::stored::Phase;

impl Rack {
    #[track_caller]
    fn answer_order_to_make_way(&mut self, job: JobId, refusal: Option<&str>) {
        let start = self.state.queue.jobs[&job].start.as_ref().unwrap();
        assert_eq!(start.phase(), Phase::Suspending);
        let (node, order) = (start.node, start.suspension.as_ref().unwrap().order);
        self.apply(Command::Suspended {
            node,
            attempt: self.job(job).attempt,
            order,
            refusal: refusal.map(Into::into),
        });
    }
}

#[test]
fn a_job_resumes_if_it_has_made_way_in_vain_and_one_that_has_refused_is_asked_again() {
    let mut rack = Rack::new(1, &[32, 32, 32]);
    let [driver, worker] = [(); 2].map(|()| rack.submit(batch(|_| ())));
    rack.apply(Command::Allow { holder: Holder::User(UID), settings: Some(vec![Setting::Privileged(true)]) });
    let urgent = rack
        .submit(JobSpec { queueing: Queueing { qos: Qos::Urgent, ..Queueing::default() }, ..attached(4, 1) });
    rack.answer_order_to_make_way(worker, None);
    assert_eq!(rack.state_of(worker), Suspended);
    rack.answer_order_to_make_way(driver, Some("it holds a lock"));
    let later = rack.submit(batch(|_| ()));
    assert_eq!([worker, urgent, later].map(|job| rack.state_of(job)), [Running, Pending, Pending]);

    rack.now = rack.leader.next_deadline().unwrap();
    rack.apply(Command::Members(Vec::new()));
    [driver, worker].into_iter().for_each(|job| rack.answer_order_to_make_way(job, None));
    assert_eq!(rack.state_of(urgent), Running);
}

#[test]
fn a_job_that_has_made_way_runs_for_as_long_as_the_urgent_job_is_idle() {
    let mut rack = Rack::new(1, &[32, 32, 32]);
    let victim = rack.submit(attached(4, 1));
    rack.apply(Command::Allow { holder: Holder::User(UID), settings: Some(vec![Setting::Privileged(true)]) });
    let urgent = rack
        .submit(JobSpec { queueing: Queueing { qos: Qos::Urgent, ..Queueing::default() }, ..attached(4, 1) });
    let later = rack.submit(batch(|_| ()));
    for _ in 0..2 {
        rack.answer_order_to_make_way(victim, None);
        assert_eq!([victim, urgent, later].map(|job| rack.state_of(job)), [Suspended, Running, Pending]);
        rack.leader.set_lenders([urgent].into());
        rack.apply(Command::Members(Vec::new()));
        assert_eq!([victim, urgent, later].map(|job| rack.state_of(job)), [Running, Running, Pending]);
        rack.leader.set_lenders([].into());
        rack.apply(Command::Members(Vec::new()));
    }
}

#[test]
fn a_singleton_waits_for_a_later_namesake_that_has_overtaken_it() {
    let mut rack = Rack::new(1, &[32, 32, 32]);
    let gate = rack.submit(batch(|_| ()));
    let dependency = Dependency { singleton: true, ..Dependency::default() };
    let [single, namesake] =
        [JobSpec { dependency, ..batch(|_| ()) }, batch(|_| ())].map(|spec| rack.submit(spec));
    for (ended, state) in [(gate, Pending), (namesake, Running)] {
        rack.end(ended, Completed);
        assert_eq!(rack.state_of(single), state);
    }
}

#[test]
fn a_job_starts_only_with_cache_for_a_step_on_each_of_its_nodes() {
    let mut rack = Rack::new(2, &[32, 32, 32]);
    let pinning = |bytes| {
        let mut spec = attached(1, 1);
        (spec.resources.cache, spec.resources.node) = (Some(ByteSize(bytes)), Some(name("compute-1")));
        spec
    };
    let [hog, job] = [pinning(GIB), on_two_nodes()].map(|spec| rack.submit(spec));
    assert_eq!(rack.state_of(job), Pending);
    rack.end(hog, Completed);
    let rest = GIB - rack.state.queue.loads[&name("compute-1")].taken.cache_bytes;
    for spec in [pinning(rest), step_of(job, "compute-1")] {
        let id = rack.submit(spec);
        assert_eq!(rack.state_of(id), Running);
    }
}

#[test]
fn a_child_that_exceeds_its_users_limit_by_itself_is_refused() {
    let mut rack = Rack::new(1, &[32, 32, 32]);
    let parent = Some(rack.submit(attached(2, 1)));
    rack.apply(Command::Allow { holder: Holder::User(UID), settings: Some(vec![Setting::CpusMax(Some(1))]) });
    assert!(rack.try_submit(JobSpec { parent, ..attached(3, 1) }).unwrap_err().contains("limited"));
    rack.submit(JobSpec { parent, ..attached(2, 1) });
}

#[test]
fn a_job_that_waits_for_a_node_leaves_its_limit_to_later_ones_until_that_has_cost_it_its_turn() {
    let mut rack = Rack::new(2, &[32, 32, 32]);
    rack.apply(Command::Allow { holder: Holder::User(UID), settings: Some(vec![Setting::CpusMax(Some(4))]) });
    let whole_node = |uid| {
        let mut spec = attached(4, 1);
        (spec.user.uid, spec.resources.node) = (uid, Some(name("compute-0")));
        spec
    };
    let jobs = [whole_node(0), whole_node(UID), attached(1, 1), whole_node(0), attached(1, 1)];
    let [first, large, small, second, next] = jobs.map(|spec| rack.submit(spec));
    assert_eq!(rack.state_of(small), Running);
    [first, small, second].into_iter().for_each(|job| rack.end(job, Completed));
    assert_eq!([large, next].map(|job| rack.state_of(job)), [Running, Pending]);
}

#[test]
fn a_node_is_told_not_to_end_a_job_at_a_time_limit_that_has_been_extended() {
    let mut rack = Rack::new(1, &[32, 32, 32]);
    let job = rack.submit(JobSpec { time_limit_seconds: Some(60), ..batch(|_| ()) });
    let (node, attempt) = (rack.id("compute-0"), rack.job(job).attempt);
    for (limit_seconds, state) in [(8, Running), (60, JobState::Completing)] {
        let reply = rack.apply(Ask::Overdue { node, attempt, limit_seconds });
        assert_eq!((reply == Reply::Done, rack.state_of(job)), (state != Running, state));
    }
}
