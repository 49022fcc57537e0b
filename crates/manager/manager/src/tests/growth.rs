//! A job's memory is changed after its submission.

use sk_protocol::job::JobState::{Completed, Pending, Running};
use sk_protocol::job::{Order, Tasks};
use sk_protocol::manager::OrderNumber;
use sk_protocol::sharing::{Holder, JobChange, Setting, TaskUpdate};

use super::*;

fn gib(count: u64) -> ByteSize {
    ByteSize(count * GIB)
}

/// It can promise 64G.
fn rack() -> Rack {
    Rack { doubts_its_leader: true, ..Rack::new(2, &[64, 64]) }
}

fn is_refused(reply: Reply, words: &str) -> bool {
    matches!(reply, Reply::Refused(reason) if reason.contains(words))
}

impl Rack {
    fn grow(&mut self, id: JobId, wanted: ByteSize) -> Reply {
        let job = self.job(id);
        self.apply(Ask::GrowMemory { node: job.compute.unwrap().0, attempt: job.attempt, wanted })
    }

    fn free_gib(&self) -> u64 {
        (self.state.members.reservable_bytes() - self.state.queue.reserved_bytes()) / GIB
    }
}

#[test]
fn a_running_job_gets_more_only_out_of_what_is_free_and_its_node_is_told() {
    let mut rack = rack();
    let all = rack.free_gib();
    let [one, other] = [8, 8].map(|size| rack.submit(attached(1, size)));
    assert!(is_refused(rack.update(one, 0, JobChange::Memory(gib(all - 7))), "more, and the rack has"));
    assert!(is_refused(rack.update(one, 0, JobChange::Memory(gib(7))), "only be raised"));
    // Each of these would fit alone.
    let update = |job, size| TaskUpdate { jobs: vec![job], changes: vec![JobChange::Memory(gib(size))] };
    let updates = vec![update(one, all - 10), update(other, all - 10)];
    assert!(is_refused(rack.apply(Command::UpdateTasks { updates, uid: 0 }), "more, and the rack has"));
    rack.apply(Command::UpdateTasks { updates: vec![update(one, 20), update(one, 12)], uid: 0 });
    assert_eq!((rack.job(one).resources.memory, rack.free_gib()), (gib(20), all - 28));

    let orders = rack.state.queue.orders(rack.job(one).compute.unwrap().0, OrderNumber(0));
    assert!(matches!(orders.last(), Some((_, Order::RaiseMemory { memory, .. })) if *memory == gib(20)));
    [one, other].into_iter().for_each(|id| rack.end(id, Completed));
    assert_eq!(rack.free_gib(), all);
}

#[test]
fn a_queued_task_that_is_given_less_starts_and_its_siblings_keep_their_size() {
    let mut rack = rack();
    rack.submit(attached(1, rack.free_gib() - 4));
    let mut spec = array(2, None);
    spec.resources.memory = gib(8);
    let [first, second] = rack.submit_array(spec);
    let changes = vec![JobChange::Memory(gib(2))];
    rack.apply(Command::Update { job: first, task_only: true, changes, uid: 0 });
    assert_eq!([first, second].map(|id| rack.state_of(id)), [Running, Pending]);
    assert_eq!(rack.job(second).resources.memory, gib(8));
    assert!(is_refused(rack.update(second, 0, JobChange::Memory(gib(900))), "can never fit"));
}

#[test]
fn a_job_grows_by_itself_within_its_maximum_and_its_users_limit_and_not_while_pages_lack_a_copy() {
    let mut rack = rack();
    let mut spec = attached(1, 2);
    spec.resources.memory_max = Some(gib(16));
    let (holder, id, fixed) = (Holder::User(spec.user.uid), rack.submit(spec), rack.submit(attached(1, 2)));
    assert!(is_refused(rack.grow(fixed, gib(3)), "no --mem-max"));
    rack.allow(holder.clone(), Setting::MemoryMax(Some(gib(6))));
    rack.grow(id, gib(6));
    assert_eq!(rack.job(id).resources.memory, gib(4));
    assert!(is_refused(rack.grow(id, gib(6)), "is limited to 6G"));
    rack.allow(holder, Setting::MemoryMax(None));
    rack.grow(id, gib(8));

    rack.lose("memory-0");
    assert_eq!((rack.grow(id, gib(99)), rack.job(id).resources.memory), (Reply::Done, gib(8)));
    rack.join("memory-0", 64);
    rack.finish_copying();
    rack.grow(id, gib(99));
    assert_eq!(rack.job(id).resources.memory, gib(16));
}

#[test]
fn a_job_on_several_nodes_grows_on_all_of_them() {
    let mut rack = rack();
    let all = rack.free_gib();
    let mut spec = JobSpec { tasks: Some(Tasks { count: 2, nodes: 2, cpus_each: 1 }), ..attached(1, 2) };
    spec.resources.memory_max = Some(gib(16));
    let id = rack.submit(spec);
    let job = rack.job(id);
    rack.apply(Command::Begin { node: job.compute.unwrap().0, attempt: job.attempt });
    let mut sandbox = JobSpec { sandbox_of: Some(job.attempt), ..attached(1, 1) };
    sandbox.resources.node = Some(job.other_nodes[0]);
    let sandbox = rack.submit(sandbox);

    assert!(is_refused(rack.update(sandbox, 0, JobChange::Memory(gib(3))), "is a step"));
    rack.grow(sandbox, gib(5));
    assert_eq!([id, sandbox].map(|part| rack.job(part).resources.memory), [gib(5); 2]);
    assert_eq!(rack.free_gib(), all - 10);
    rack.end(sandbox, Completed);
    assert_eq!(rack.state.queue.jobs[&id].start.as_ref().unwrap().spare_bytes, 5 * GIB);
    rack.end(id, Completed);
    assert_eq!(rack.free_gib(), all);
}

fn growing(memory_gib: u64) -> JobSpec {
    let mut spec = attached(1, memory_gib);
    spec.resources.memory_max = Some(gib(60));
    spec
}

#[test]
fn what_is_freed_goes_to_a_job_that_waits_to_grow_and_to_the_queue_once_that_stops_asking() {
    for is_limited in [false, true] {
        let mut rack = Rack::new(2, &[64, 64]);
        if is_limited {
            rack.allow(Holder::User(UID), Setting::MemoryMax(Some(gib(32))));
        }
        let rest = if is_limited { 30 } else { rack.free_gib() - 2 };
        let (id, running) = (rack.submit(growing(2)), rack.submit(attached(1, rest)));
        let queued = rack.submit(attached(1, rest));
        assert!(matches!(rack.grow(id, gib(4)), Reply::Refused(_)));
        rack.end(running, Completed);
        assert_eq!(rack.state_of(queued), Pending);
        rack.grow(id, gib(4));
        assert_eq!(rack.job(id).resources.memory, gib(4));

        rack.apply(Command::Cancel { job: queued, uid: 0 });
        let [running, queued] = [0; 2].map(|_| rack.submit(attached(1, rest - 2)));
        assert!(matches!(rack.grow(id, gib(6)), Reply::Refused(_)));
        rack.end(running, Completed);
        assert_eq!(rack.state_of(queued), Pending);
        rack.now = rack.leader.next_deadline().expect("the wish lapses");
        rack.apply(Command::Members(Vec::new()));
        assert_eq!(rack.state_of(queued), Running);
    }
}

#[test]
fn a_job_at_its_own_limit_keeps_no_memory_from_other_users() {
    let mut rack = Rack::new(2, &[64, 64]);
    rack.allow(Holder::User(UID), Setting::MemoryMax(Some(gib(2))));
    let id = rack.submit(growing(2));
    assert!(is_refused(rack.grow(id, gib(4)), "is limited to 2G"));
    let mut others = attached(1, rack.free_gib());
    others.user.uid = UID + 1;
    let others = rack.submit(others);
    assert_eq!(rack.state_of(others), Running);
}

#[test]
fn a_job_is_refused_room_that_the_rack_lacks_but_not_room_that_a_failed_node_has_taken() {
    let mut rack = Rack::new(2, &[64, 64, 64, 64]);
    let id = rack.submit(growing(2));
    rack.submit(attached(1, rack.free_gib() - 1));
    rack.lose("memory-0");
    rack.finish_copying();
    assert_eq!((rack.grow(id, gib(3)), rack.job(id).resources.memory), (Reply::Done, gib(2)));
    rack.join("memory-0", 64);
    rack.finish_copying();
    rack.grow(id, gib(3));
    assert_eq!(rack.job(id).resources.memory, gib(3));
    assert!(is_refused(rack.grow(id, gib(4)), "more, and the rack has"));
}
