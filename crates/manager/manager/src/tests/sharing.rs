//! Fair share, limits, backfill, holds and preemption.

use sk_protocol::job::JobState::{Completed, Pending, Running, Suspended};
use sk_protocol::job::{Hold, Order, Tasks};
use sk_protocol::manager::OrderNumber;
use sk_protocol::sharing::{HeldBy, Holder, JobChange, Limited, Qos, Queueing, Setting};

use super::*;

const HOUR: u64 = 3600;

pub fn job_of(uid: u32, cpus: u32) -> JobSpec {
    let mut spec = batch(|_| ());
    (spec.user.uid, spec.resources.cpus, spec.resources.memory) = (uid, cpus, ByteSize(GIB / 16));
    spec
}

fn limited(seconds: u64, spec: JobSpec) -> JobSpec {
    JobSpec { time_limit_seconds: Some(seconds), ..spec }
}

fn with_qos(qos: Qos, spec: JobSpec) -> JobSpec {
    JobSpec { queueing: Queueing { qos, ..spec.queueing }, ..spec }
}

impl Rack {
    pub fn allow(&mut self, holder: Holder, setting: Setting) {
        assert_eq!(self.apply(Command::Allow { holder, settings: Some(vec![setting]) }), Reply::Done);
    }

    pub fn update(&mut self, job: JobId, uid: u32, change: JobChange) -> Reply {
        self.apply(Command::Update { job, task_only: false, changes: vec![change], uid })
    }

    fn running(&self) -> Vec<JobInfo> {
        let mut jobs: Vec<_> = self.state.queue.running().map(|(_, id)| self.job(id)).collect();
        jobs.sort_by_key(|job| (job.started, job.attempt));
        jobs
    }

    fn end_oldest_after(&mut self, seconds: u64) {
        self.now.0 += seconds * 1000;
        self.end(self.running()[0].attempt.job, Completed);
    }

    /// Answers the orders to suspend, at most so many.
    fn answer_orders(&mut self, most: usize, refusal: Option<&str>) {
        let nodes = self.state.members.of_role(sk_protocol::ids::Role::Compute).map(|(node, _)| node);
        let orders = nodes.flat_map(|node| {
            self.state.queue.orders(node, OrderNumber(0)).into_iter().map(move |it| (node, it))
        });
        let answers: Vec<_> = orders
            .filter_map(|(node, (order, what))| match what {
                Order::Suspend { attempt, .. } => {
                    Some(Command::Suspended { node, attempt, order, refusal: refusal.map(Into::into) })
                }
                _ => None,
            })
            .collect();
        answers.into_iter().take(most).for_each(|answer| _ = self.apply(answer));
    }
}

#[test]
fn accounts_share_the_rack_and_their_users_share_their_part_whatever_names_they_make_up() {
    let mut rack = Rack::new(0, &[16, 16, 16]);
    let team = Holder::Account("team".into());
    rack.allow(team.clone(), Setting::Members([1, 2].into()));
    rack.allow(team, Setting::Shares(2));
    rack.allow(Holder::User(2), Setting::Shares(3));
    rack.join_with_cpus("compute-0", 1, 12);
    let gate = rack.submit(job_of(9, 12));
    for uid in [3, 2, 1] {
        for number in 0..12 {
            let mut spec = job_of(uid, 1);
            spec.labels.account = Some(format!("made-up-{number}"));
            rack.submit(spec);
        }
    }
    rack.end(gate, Completed);
    assert_eq!([1, 2, 3].map(|uid| rack.running().iter().filter(|job| job.uid == uid).count()), [2, 6, 4]);
}

#[test]
fn a_new_leader_knows_who_has_used_the_rack() {
    let mut rack = Rack { now: Timestamp(1 << 40), ..Rack::new(1, &[4, 4, 4]) };
    let [again, other] = [1, 2].map(|uid| job_of(uid, 4));
    rack.submit(again.clone());
    rack.end_oldest_after(HOUR);
    let [gate, again, other] = [job_of(9, 4), again, other].map(|spec| rack.submit(spec));
    let state =
        RackState::from_stored(codec::decode(&codec::encode(&rack.state.to_stored())).unwrap()).unwrap();
    let mut rack = Rack { now: rack.now, ..Rack::with_state(state) };
    rack.end(gate, Completed);
    assert_eq!([again, other].map(|job| rack.state_of(job)), [Pending, Running]);
}

#[test]
fn no_stream_of_small_jobs_starves_a_large_one_whoever_owns_them() {
    for limit in [None, Some(2 * HOUR)] {
        let mut rack = Rack { now: Timestamp(1 << 40), ..Rack::new(2, &[16, 16, 16]) };
        let small = |uid| JobSpec { time_limit_seconds: limit, ..job_of(uid, 1) };
        (0..8).for_each(|_| _ = rack.submit(small(2)));
        let large = rack.submit(job_of(1, 4));
        rack.submit(small(1));
        rack.end_oldest_after(600);
        rack.end_oldest_after(600);
        // Each of these has used less than the large job's owner by now.
        for newcomer in 10..18 {
            (0..2).for_each(|twin| _ = rack.submit(small(newcomer + 100 * twin)));
            rack.end_oldest_after(600);
        }
        assert_ne!(rack.state_of(large), Pending);
    }
}

#[test]
fn a_job_borrows_kept_cpus_only_if_it_must_end_before_they_are_needed() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let first = rack.submit(limited(HOUR, job_of(1, 2)));
    let specs = [job_of(1, 4), job_of(1, 1), limited(HOUR + 1, job_of(1, 1)), limited(HOUR, job_of(1, 1))];
    let jobs = specs.map(|spec| rack.submit(spec));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Pending, Pending, Pending, Running]);
    assert_eq!(rack.job(jobs[1]).hold, Some(Hold::Priority));
    rack.update(first, 0, JobChange::TimeLimitSeconds(None));
    let short = rack.submit(limited(1, job_of(1, 1)));
    assert_eq!(rack.state_of(short), Pending);
}

#[test]
fn a_limit_holds_up_only_its_holders_jobs_and_lets_no_small_one_starve_a_large_one() {
    let (mut rack, team) = (Rack::new(4, &[4, 4, 4]), Holder::Account("team".into()));
    rack.doubts_its_leader = true;
    rack.allow(team.clone(), Setting::Members([1, 2].into()));
    rack.allow(team.clone(), Setting::CpusMax(Some(3)));
    assert!(rack.try_submit(job_of(1, 4)).unwrap_err().contains("account team is limited to 3 CPUs"));
    let jobs = [job_of(2, 1), job_of(1, 3), job_of(2, 1), job_of(3, 4)].map(|spec| rack.submit(spec));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running, Pending, Pending, Running]);
    assert_eq!(rack.job(jobs[1]).hold, Some(Hold::AccountLimit(Limited::Cpus)));
    // Now the large job can never start, and must not hold up the rest.
    rack.allow(team.clone(), Setting::CpusMax(Some(2)));
    assert_eq!(rack.state_of(jobs[2]), Running);
    rack.allow(team, Setting::CpusMax(None));
    assert_eq!(rack.state_of(jobs[1]), Running);
}

#[test]
fn a_job_starts_only_once_it_is_released_and_its_time_has_come() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let queueing =
        Queueing { held_by: Some(HeldBy::Owner), begin: Some(Timestamp(5000)), ..Queueing::default() };
    let job = rack.submit(JobSpec { queueing, ..job_of(1, 1) });
    rack.update(job, 0, JobChange::Hold(Some(HeldBy::Root)));
    for by in [None, Some(HeldBy::Owner)] {
        assert!(matches!(rack.update(job, 1, JobChange::Hold(by)), Reply::Refused(_)));
    }
    rack.update(job, 0, JobChange::Hold(None));
    assert_eq!((rack.job(job).hold, rack.leader.next_deadline()), (Some(Hold::BeginTime), queueing.begin));
    rack.now = Timestamp(5000);
    rack.apply(Command::Members(Vec::new()));
    assert_eq!((rack.state_of(job), rack.leader.next_deadline()), (Running, None));
}

#[test]
fn an_arrays_limit_can_be_raised_and_lowered() {
    let mut rack = Rack { doubts_its_leader: true, ..Rack::new(1, &[16, 16, 16]) };
    let tasks = rack.submit_array::<9>(array(9, Some(1)));
    rack.update(tasks[8], UID, JobChange::ArrayLimit(None));
    assert_eq!(rack.running().len(), 4);
    rack.update(tasks[8], UID, JobChange::ArrayLimit(Some(2)));
    for left in [3, 2, 2, 2, 2, 2, 2, 1, 0] {
        rack.end_oldest_after(0);
        assert_eq!(rack.running().len(), left);
    }
}

#[test]
fn an_urgent_job_suspends_no_more_than_it_needs_and_the_lowest_first() {
    let mut rack = Rack { doubts_its_leader: true, ..Rack::new(2, &[4, 4, 4]) };
    let low = || with_qos(Qos::Low, job_of(2, 1));
    let jobs = [job_of(1, 4), job_of(1, 1), low(), low(), low(), job_of(3, 1)].map(|spec| rack.submit(spec));
    assert!(rack.try_submit(with_qos(Qos::Urgent, job_of(1, 2))).unwrap_err().contains("only root"));
    let urgent = rack.submit(with_qos(Qos::Urgent, job_of(0, 2)));
    // What the first has freed is kept until the second has followed.
    rack.answer_orders(1, None);
    assert_eq!(rack.state_of(urgent), Pending);
    rack.answer_orders(usize::MAX, None);
    assert_eq!(
        jobs.map(|job| rack.state_of(job)),
        [Running, Running, Running, Suspended, Suspended, Pending]
    );
    rack.end(urgent, Completed);
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running, Running, Running, Running, Running, Pending]);
}

#[test]
fn an_urgent_job_passes_over_one_that_cannot_be_suspended_and_gets_all_its_nodes() {
    let mut rack = Rack::new(3, &[4, 4, 4]);
    let jobs = [(); 3].map(|()| rack.submit(job_of(1, 4)));
    let tasks = Some(Tasks { count: 2, nodes: 2, cpus_each: 4 });
    let urgent = rack.submit(with_qos(Qos::Urgent, JobSpec { tasks, ..job_of(0, 4) }));
    rack.answer_orders(1, Some("it is stuck"));
    rack.answer_orders(usize::MAX, None);
    assert_eq!(rack.state_of(urgent), Running);
    assert_eq!(jobs.iter().filter(|&&job| rack.state_of(job) == Suspended).count(), 2);
}

#[test]
fn nobody_is_suspended_for_an_urgent_job_that_lacks_memory() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let first = rack.submit(attached(4, 3));
    let mut spec = with_qos(Qos::Urgent, job_of(0, 1));
    spec.resources.memory = ByteSize(2 * GIB);
    let urgent = rack.submit(spec);
    rack.answer_orders(usize::MAX, None);
    assert_eq!(rack.state_of(first), Running);
    rack.assert_waits(urgent, "memory");
}

#[test]
fn a_suspended_job_resumes_though_an_urgent_one_waits_for_its_memory() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let first = rack.submit(attached(4, 3));
    let mut spec = with_qos(Qos::Urgent, job_of(0, 4));
    let small = rack.submit(spec.clone());
    rack.answer_orders(usize::MAX, None);
    spec.resources.memory = ByteSize(2 * GIB);
    rack.submit(spec);
    rack.end(small, Completed);
    assert_eq!(rack.state_of(first), Running);
}

#[test]
fn a_suspended_job_resumes_while_no_new_job_may_start_though_an_urgent_one_waits() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.submit(with_qos(Qos::Urgent, job_of(0, 2)));
    let job = rack.submit(job_of(1, 2));
    rack.apply(Command::Suspend { job, cause: crate::state::stored::Cause::User(1) });
    rack.answer_orders(usize::MAX, None);
    rack.fence("storage-0");
    rack.fence("storage-1");
    rack.submit(with_qos(Qos::Urgent, job_of(0, 4)));
    rack.apply(Command::Resume { job, uid: 1 });
    assert_eq!(rack.state_of(job), Running);
}

#[test]
fn a_job_gains_no_seniority_while_no_job_may_start() {
    let mut rack = Rack { now: Timestamp(1), ..Rack::new(1, &[4, 4, 4]) };
    let running = rack.submit(job_of(1, 2));
    rack.fence("storage-0");
    rack.fence("storage-1");
    let second = rack.submit(job_of(1, 4));
    rack.now.0 += HOUR * 1000;
    let anothers = rack.submit(job_of(2, 4));
    rack.join("storage-0", 100);
    rack.end(running, Completed);
    assert_eq!([second, anothers].map(|job| rack.state_of(job)), [Pending, Running]);
}
