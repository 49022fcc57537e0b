//! When an attempt has begun, and when it is over.

use sk_protocol::storage::HighWater;

use sk_protocol::ids::Role;
use sk_protocol::job::JobState::{Cancelled, Completed, Completing, Failed, NodeFail, Pending, Running};
use sk_protocol::job::{Order, Tasks};
use sk_protocol::manager::OrderNumber;

use super::*;

pub(super) fn on(node: &str, mut spec: JobSpec) -> JobSpec {
    spec.resources.node = Some(name(node));
    spec
}

pub(super) fn child_of(parent: JobId) -> JobSpec {
    JobSpec { parent: Some(parent), ..attached(1, 1) }
}

pub(super) fn step_of(parent: JobId, node: &str) -> JobSpec {
    JobSpec { is_step: true, ..on(node, child_of(parent)) }
}

pub(super) fn on_two_nodes() -> JobSpec {
    JobSpec { tasks: Some(Tasks { count: 2, nodes: 2, cpus_each: 1 }), ..batch(|batch| batch.requeue = true) }
}

impl Rack {
    fn submit_from(&mut self, era: u64, by: Option<AttemptId>) -> Reply {
        let (token, spec) = (Token(rand::random()), batch(|_| ()).into());
        self.era = era;
        self.commit(
            by,
            Submit { token, age: Duration::ZERO, since: Since::Unknown, spec, all_nodes_known: true }.into(),
        )
    }

    pub(super) fn node_of(&self, job: JobId) -> String {
        self.job(job).compute.unwrap().0.name.to_string()
    }
}

#[test]
fn a_job_that_never_began_goes_back_to_the_queue_and_cannot_begin_on_its_old_node() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.nodes_are_deaf = true;
    let jobs = [batch(|_| ()), attached(1, 1)].map(|spec| rack.submit(spec));
    let node = rack.lose("compute-0");
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Pending; 2]);
    rack.join("compute-0", 1);
    let attempt = AttemptId { job: jobs[0], attempt: 0 };
    assert_eq!((rack.state_of(jobs[0]), rack.job(jobs[0]).attempt), (Running, attempt));
    assert!(matches!(rack.apply(Command::Begin { node, attempt }), Reply::Refused(_)));
}

#[test]
fn an_attempt_is_over_only_when_its_children_and_theirs_are() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let parent = rack.submit(batch(|_| ()));
    let child = rack.submit(on("compute-1", child_of(parent)));
    let grandchild = rack.submit(child_of(child));
    let waiting = rack.submit(JobSpec { dependency: after(Milestone::End, [child]), ..child_of(parent) });
    let dependent = rack.submit(JobSpec { dependency: after(Milestone::Succeed, [parent]), ..batch(|_| ()) });
    rack.end(parent, Completed);
    let orders = rack.state.queue.orders(rack.id("compute-1"), OrderNumber(0));
    assert!(matches!(orders.last(), Some((_, Order::Stop { at_once: true, .. }))), "{orders:?}");
    rack.end(child, Cancelled);
    let all = [parent, child, grandchild, waiting, dependent];
    assert_eq!(all.map(|job| rack.state_of(job)), [Completing, Completing, Completing, Cancelled, Pending]);
    rack.end(grandchild, Cancelled);
    assert_eq!(all.map(|job| rack.state_of(job)), [Completed, Cancelled, Cancelled, Cancelled, Running]);
}

#[test]
fn the_next_attempt_waits_for_the_steps_of_the_last_and_for_its_fenced_node() {
    let mut rack = Rack::new(3, &[8, 8, 8]);
    let job = rack.submit(on_two_nodes());
    let step = rack.submit(step_of(job, "compute-1"));
    let node = rack.lose("compute-0");
    assert_eq!(rack.state_of(job), Completing);
    rack.end(step, Cancelled);
    rack.assert_waits(job, "stopped on compute-0");
    rack.apply(Command::JobsGone(node));
    assert_eq!((rack.state_of(job), rack.job(job).attempt.attempt), (Running, 1));
}

#[test]
fn what_must_follow_a_job_waits_for_its_fenced_node() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let [_, last] = rack.submit_array(array(2, Some(1)));
    let early = rack.submit(JobSpec { dependency: after(Milestone::End, [last]), ..batch(|_| ()) });
    let node = rack.lose("compute-0");
    rack.assert_waits(last, "stopped on compute-0");
    rack.apply(Command::Cancel { job: last, uid: UID });
    rack.assert_waits(early, "stopped on compute-0");
    rack.apply(Command::Cancel { job: early, uid: UID });

    let singleton = Dependency { singleton: true, ..Dependency::default() };
    let late = [singleton, after(Milestone::Fail, [last]), Dependency::default()].map(|dependency| {
        let name = if dependency.singleton { "job" } else { "other" }.into();
        rack.submit(JobSpec { dependency, name, ..batch(|_| ()) })
    });
    assert_eq!(late.map(|job| rack.state_of(job)), [Pending, Pending, Running]);
    rack.apply(Command::JobsGone(node));
    assert_eq!(late.map(|job| rack.state_of(job)), [Running; 3]);
}

#[test]
fn a_job_that_is_cancelled_while_its_steps_stop_is_not_requeued() {
    let mut rack = Rack::new(3, &[8, 8, 8]);
    let job = rack.submit(on_two_nodes());
    let step = rack.submit(step_of(job, "compute-1"));
    rack.lose("compute-0");
    rack.apply(Command::Cancel { job, uid: UID });
    rack.end(step, Cancelled);
    assert_eq!(rack.state_of(job), Cancelled);
}

#[test]
fn a_job_that_has_lost_a_part_is_requeued_whatever_its_program_says() {
    let mut rack = Rack::new(3, &[8, 8, 8]);
    let job = rack.submit(on_two_nodes());
    let step = rack.submit(step_of(job, "compute-1"));
    rack.lose("compute-1");
    let late = rack.submit(step_of(job, "compute-1"));
    assert_eq!([step, late].map(|job| rack.state_of(job)), [NodeFail; 2]);
    rack.apply(Command::PartLost { attempt: rack.job(job).attempt, reason: String::new() });
    rack.end(job, Completed);
    rack.assert_waits(job, "stopped on compute-1");
    rack.join("compute-1", 1);
    assert_eq!((rack.state_of(job), rack.job(job).attempt.attempt), (Running, 1));
}

#[test]
fn a_job_can_ask_for_nothing_once_its_node_is_fenced_or_it_has_ended() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let [fenced, ended] = ["compute-0", "compute-1"].map(|node| {
        let job = rack.submit(on(node, batch(|_| ())));
        rack.job(job).attempt
    });
    assert!(matches!(rack.submit_from(0, Some(fenced)), Reply::Submitted(_)));
    rack.fence("compute-0");
    rack.end(ended.job, Failed);
    for attempt in [fenced, ended] {
        assert!(matches!(rack.submit_from(0, Some(attempt)), Reply::Refused(_)));
    }
}

#[test]
fn a_job_on_two_nodes_starts_only_with_room_for_its_steps() {
    let mut rack = Rack::new(2, &[5, 5, 5]);
    let jobs = [(); 4].map(|()| rack.submit(on_two_nodes()));
    assert_eq!(jobs.map(|job| rack.state_of(job)), [Running, Running, Pending, Pending]);
    for job in [jobs[0], jobs[0], jobs[1]] {
        let step = rack.submit(step_of(job, "compute-1"));
        assert_eq!(rack.state_of(step), Running);
        rack.end(step, Completed);
    }
    rack.apply(Command::Drain { node: name("compute-1"), draining: true });
    rack.end(jobs[0], Completed);
    rack.assert_waits(jobs[2], "2 compute nodes");
}

#[test]
fn a_job_holds_cpus_on_all_its_nodes_and_its_steps_use_those() {
    let mut rack = Rack { doubts_its_leader: true, ..Rack::new(2, &[32, 32, 32]) };
    let cpus = |rack: &Rack| ["compute-0", "compute-1"].map(|node| rack.state.queue.load_of(name(node)).1);
    let other = rack.submit(on("compute-1", attached(2, 1)));
    let mut wide = JobSpec { tasks: Some(Tasks { count: 6, nodes: 2, cpus_each: 1 }), ..batch(|_| ()) };
    wide.resources.cpus = 3;
    let (wide, later) = (rack.submit(wide), rack.submit(on("compute-1", attached(2, 1))));
    rack.assert_waits(wide, "CPUs on 2 nodes");
    rack.assert_waits(later, "kept for an earlier job");

    rack.end(other, Completed);
    assert_eq!(
        (rack.node_of(wide), rack.job(wide).other_nodes),
        ("compute-0".into(), vec![name("compute-1")])
    );
    assert_eq!((cpus(&rack), rack.state_of(later)), ([3, 3], Pending));
    let step = rack.submit(step_of(wide, "compute-1"));
    assert_eq!((cpus(&rack), rack.state_of(step)), ([3, 3], Running));
    rack.end(step, Completed);
    rack.end(wide, Completed);
    assert_eq!((cpus(&rack), rack.state_of(later)), ([0, 2], Running));
}

#[test]
fn a_job_gets_one_sandbox_on_each_node_that_it_holds_and_that_takes_nothing_more() {
    let mut rack = Rack::new(3, &[8, 8, 8]);
    let mut spec = on("compute-0", on_two_nodes());
    spec.resources.cache = Some(ByteSize(GIB / 2));
    let job = rack.submit(spec);
    let (attempt, held) = (rack.job(job).attempt, rack.job(job).other_nodes[0].to_string());
    let free = if held == "compute-1" { "compute-2" } else { "compute-1" };
    let sandbox = |attempt, node| JobSpec { sandbox_of: Some(attempt), ..on(node, attached(4, 4)) };
    let taken = |rack: &Rack| (rack.state.queue.reserved_bytes(), rack.state.queue.loads[&name(&held)].taken);
    let before = taken(&rack);

    assert!(rack.try_submit(sandbox(AttemptId { attempt: 1, ..attempt }, &held)).is_err());
    assert!(rack.try_submit(sandbox(attempt, free)).is_err());
    let id = rack.submit(sandbox(attempt, &held));
    assert!(rack.try_submit(sandbox(attempt, &held)).is_err());
    assert_eq!((rack.state_of(id), taken(&rack)), (Running, before));
    let resources = |id| (rack.job(id).resources.memory, rack.job(id).resources.cache);
    assert_eq!(resources(id), resources(job));
}

#[test]
fn a_job_is_refused_if_too_few_nodes_are_large_enough_for_its_tasks() {
    let mut rack = Rack::new(1, &[8, 8, 8]);
    rack.join_with_cpus("compute-1", 1, 2);
    let with_tasks =
        |count| JobSpec { tasks: Some(Tasks { count, nodes: 2, cpus_each: 1 }), ..attached(3, 1) };
    assert!(rack.try_submit(with_tasks(6)).unwrap_err().contains("can never fit"));
    let job = rack.submit(with_tasks(5));
    assert_eq!(rack.job(job).other_nodes, [name("compute-1")]);
}

#[test]
fn a_job_that_has_lost_one_of_its_nodes_keeps_the_last_other_from_draining() {
    let mut rack = Rack::new(3, &[8, 8, 8]);
    let job = rack.submit(on_two_nodes());
    rack.lose("compute-1");
    rack.apply(Command::Drain { node: name("compute-2"), draining: true });
    assert_eq!(rack.state.queue.job_that_needs(name("compute-2")), Some(job));
}

#[test]
fn a_job_gets_a_draining_node_for_a_step_only_if_its_claim_came_first() {
    let mut rack = Rack::new(3, &[8, 8, 8]);
    let node = name("compute-2");
    let claim = |rack: &mut Rack, job| rack.apply(Command::Claim { job, nodes: [node].into() });
    let [early, late] = [(); 2].map(|()| rack.submit(batch(|_| ())));
    assert_eq!(claim(&mut rack, early), Reply::Done);
    rack.apply(Command::Drain { node, draining: true });
    assert!(matches!(claim(&mut rack, late), Reply::Refused(_)));
    assert_eq!(rack.state.queue.job_that_needs(node), Some(early));
    let step = rack.submit(step_of(early, "compute-2"));
    assert_eq!(rack.state_of(step), Running);
    rack.end(step, Completed);
    rack.end(early, Completed);
    assert_eq!(rack.state.queue.job_that_needs(node), None);
}

#[test]
fn a_drained_node_gets_no_child_of_a_job_elsewhere() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    rack.apply(Command::Drain { node: name("compute-1"), draining: true });
    let greedy = |mut spec: JobSpec| {
        spec.resources.cache = Some(ByteSize(GIB / 3 * 2));
        spec
    };
    let parent = rack.submit(greedy(attached(1, 1)));
    let child = rack.submit(greedy(child_of(parent)));
    assert_eq!(rack.job(child).compute, None);
}

#[test]
fn a_job_is_moved_only_before_it_has_begun_and_to_a_node_that_it_has_not_tried() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let begun = rack.submit(attached(1, 1));
    rack.nodes_are_deaf = true;
    let job = rack.submit(attached(1, 1));
    let ask = |rack: &mut Rack, job| {
        rack.apply(Command::Move { attempt: rack.job(job).attempt, uid: UID });
        rack.state_of(job)
    };
    assert_eq!((ask(&mut rack, begun), ask(&mut rack, job)), (Running, Completing));
    let first = rack.node_of(job);
    rack.end(job, Cancelled);
    assert_ne!(rack.node_of(job), first);
    assert_eq!(ask(&mut rack, job), Running);
}

#[test]
fn numbers_leap_once_if_the_storage_nodes_know_higher_ones_and_not_otherwise() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let mut hear = |change: fn(&mut HighWater)| {
        let known = rack.state.high_water();
        let mut high_water = known;
        change(&mut high_water);
        rack.apply(Command::Introduced { had_others: false, high_water });
        let now = rack.state.high_water();
        (now != known, now.job > high_water.job && now.epoch > high_water.epoch)
    };
    assert_eq!(hear(|_| {}), (false, false));
    assert_eq!(hear(|said| said.job.0 += 1 << 50), (true, true));
    assert_eq!(hear(|said| said.epoch.0 += 1), (true, true));
    assert_eq!(hear(|said| said.job.0 -= 1), (false, false));
}

#[test]
fn no_number_goes_back_when_the_end_of_the_log_is_lost() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let running = rack.submit(attached(1, 1));
    let old = rack.state.clone();
    // The second override loses all that the first led to.
    for era in [1_800_000_000, 1_800_000_100] {
        let (last_job, last_node) = (rack.submit(array(100, None)), rack.join("compute-1", 1));
        let last_epoch = rack.state.members.view.epoch;
        rack = Rack::with_state(old.clone());
        let Reply::Submitted(job) = rack.submit_from(era, None) else { panic!() };
        let members = rack.state.members.clone();
        assert!(job > last_job && members.view.epoch > last_epoch);
        assert!(members.view.is_fenced(last_node) && members.serving(Role::Memory).next().is_none());
        assert!(rack.join("compute-1", 1) > last_node);
        for (name, incarnation) in members.unconfirmed_fences {
            rack.apply(Command::FenceHolds(NodeId { name, incarnation }));
        }
        assert_eq!(rack.state_of(running), NodeFail);
    }
}

#[test]
fn a_task_with_no_partner_waits_for_the_whole_of_the_other_job() {
    for (end, then) in [(Completed, Running), (Failed, Cancelled)] {
        let mut rack = Rack::new(4, &[32, 32, 32]);
        let (plain, [first, pair]) = (rack.submit(batch(|_| ())), rack.submit_array(array(2, None)));
        let mut follow = |job, spec| {
            rack.submit(JobSpec {
                dependency: Dependency { corresponding: Some(job), ..Dependency::default() },
                ..spec
            })
        };
        let later =
            [follow(plain, array(2, None)), follow(pair, batch(|_| ())), follow(pair, array(3, None))];
        rack.end(first, Completed);
        assert_eq!(later.map(|job| rack.state_of(job)), [Pending; 3]);
        rack.end(plain, end);
        rack.end(pair, end);
        assert_eq!(later.map(|job| rack.state_of(job)), [then; 3]);
    }
}

#[test]
fn a_job_that_has_not_begun_can_ask_for_nothing() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.nodes_are_deaf = true;
    let attempt = AttemptId { job: rack.submit(batch(|_| ())), attempt: 0 };
    assert!(matches!(rack.submit_from(0, Some(attempt)), Reply::Refused(_)));
    rack.apply(Command::Begin { node: rack.id("compute-0"), attempt });
    assert!(matches!(rack.submit_from(0, Some(attempt)), Reply::Submitted(_)));
}

#[test]
fn a_node_that_joins_from_another_machine_does_not_vouch_for_the_jobs_on_its_old_one() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let job = rack.submit(batch(|batch| batch.requeue = true));
    let old = rack.lose(&rack.node_of(job));
    let (token, address, at_least) = (Token(1), "elsewhere".into(), Incarnation(0));
    let application = Application {
        token,
        name: old.name,
        address,
        capacity_bytes: GIB,
        cpus: 4,
        at_least,
        is_returning: false,
        isolation_limit: Default::default(),
    };
    rack.apply(Command::Join(application));
    rack.assert_waits(job, "must have stopped");
    rack.apply(Command::JobsGone(old));
    assert_eq!(rack.state_of(job), Running);
}
