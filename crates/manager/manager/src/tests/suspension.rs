//! What a suspended job holds, and when it goes on.

use sk_protocol::job::JobState::{Cancelled, Completed, Completing, NodeFail, Pending, Running, Suspended};
use sk_protocol::job::Order;
use sk_protocol::manager::OrderNumber;

use super::attempts::{child_of, on, on_two_nodes, step_of};
use super::*;
use crate::state::stored::Cause;

impl Rack {
    pub(super) fn doubting(compute: u16) -> Self {
        Self { doubts_its_leader: true, ..Self::new(compute, &[16, 16, 16]) }
    }

    fn order_suspension(&mut self, job: JobId) {
        assert_eq!(self.apply(Command::Suspend { job, cause: Cause::User(UID) }), Reply::Done);
    }

    /// What the job's node would say to its latest order to suspend it.
    pub(super) fn nodes_answer(&self, job: JobId, refusal: Option<&str>) -> Option<Command> {
        let JobInfo { attempt, compute, .. } = self.job(job);
        let (node, refusal) = (compute?.0, refusal.map(String::from));
        let orders = self.state.queue.orders(node, OrderNumber(0));
        let (order, _) = orders
            .into_iter()
            .find(|(_, order)| matches!(order, Order::Suspend { attempt: it, .. } if *it == attempt))?;
        Some(Command::Suspended { node, attempt, order, refusal })
    }

    fn obey(&mut self, job: JobId) {
        self.apply(self.nodes_answer(job, None).unwrap());
    }

    fn resume(&mut self, job: JobId) -> Reply {
        self.apply(Command::Resume { job, uid: UID })
    }

    pub(super) fn cpus_taken(&self, node: &str) -> u32 {
        self.state.queue.load_of(name(node)).1
    }
}

#[test]
fn a_suspended_job_frees_its_cpus_keeps_its_memory_and_resumes_before_later_jobs() {
    let mut rack = Rack::doubting(1);
    let [first, second] = [4, 3].map(|cpus| rack.submit(attached(cpus, 1)));
    rack.order_suspension(first);
    assert_eq!([first, second].map(|job| rack.state_of(job)), [Running, Pending]);
    rack.now = Timestamp(5_000);
    rack.obey(first);
    assert_eq!([first, second].map(|job| rack.state_of(job)), [Suspended, Running]);
    assert_eq!(rack.state.queue.reserved_bytes(), 2 * GIB);

    rack.resume(first);
    let small = rack.submit(attached(1, 1));
    assert_eq!([first, small].map(|job| rack.state_of(job)), [Suspended, Pending]);
    rack.now = Timestamp(65_000);
    rack.end(second, Completed);
    assert_eq!([first, small].map(|job| rack.state_of(job)), [Running, Pending]);
    rack.now = Timestamp(67_000);
    rack.end(first, Completed);
    assert_eq!(rack.job(first).seconds_run(), 7);
}

#[test]
fn a_job_on_several_nodes_is_suspended_as_a_whole_or_not_at_all() {
    let mut rack = Rack::doubting(2);
    let job = rack.submit(on("compute-0", on_two_nodes()));
    let step = rack.submit(step_of(job, "compute-1"));
    rack.order_suspension(job);
    let late = rack.nodes_answer(job, None).unwrap();
    rack.apply(rack.nodes_answer(step, Some("it is stuck")).unwrap());
    assert!(rack.job(job).reason.unwrap().ends_with("it is stuck") && rack.nodes_answer(job, None).is_none());

    rack.order_suspension(job);
    rack.apply(late);
    rack.obey(step);
    assert_eq!((rack.state_of(job), rack.cpus_taken("compute-1")), (Running, 1));
    let unstarted = rack.submit(child_of(job));
    rack.obey(job);
    assert_eq!([job, step, unstarted].map(|job| rack.state_of(job)), [Suspended, Suspended, Pending]);
    assert_eq!(["compute-0", "compute-1"].map(|node| rack.cpus_taken(node)), [0, 0]);
    assert_eq!(rack.state.queue.queued_attached_jobs().count(), 0, "its frozen `run` has not abandoned it");
    assert!(matches!(rack.resume(step), Reply::Refused(_)));
    rack.resume(job);
    assert_eq!([job, step, unstarted].map(|job| rack.state_of(job)), [Running; 3]);
}

#[test]
fn a_suspension_does_not_wait_for_a_child_that_has_ended() {
    let mut rack = Rack::doubting(1);
    let job = rack.submit(batch(|_| ()));
    let child = rack.submit(child_of(job));
    rack.order_suspension(job);
    rack.obey(job);
    rack.end(child, Completed);
    assert_eq!(rack.state_of(job), Suspended);
}

#[test]
fn a_suspended_job_that_is_cancelled_or_lost_gives_back_nothing_twice() {
    let mut rack = Rack::doubting(1);
    let [cancelled, lost, _other] = [(); 3].map(|()| rack.submit(batch(|_| ())));
    for job in [cancelled, lost] {
        rack.order_suspension(job);
        rack.obey(job);
    }
    rack.apply(Command::Cancel { job: cancelled, uid: UID });
    assert!(rack.state_of(cancelled) == Completing && matches!(rack.resume(cancelled), Reply::Refused(_)));
    rack.end(cancelled, Cancelled);
    assert_eq!(rack.cpus_taken("compute-0"), 1);
    rack.lose("compute-0");
    assert_eq!((rack.state_of(lost), rack.state.queue.reserved_bytes()), (NodeFail, 0));
}

#[test]
fn only_root_undoes_what_root_has_suspended_and_strangers_can_do_neither() {
    let mut rack = Rack::doubting(1);
    let job = rack.submit(batch(|_| ()));
    assert!(matches!(rack.apply(Command::Suspend { job, cause: Cause::User(UID + 1) }), Reply::Refused(_)));
    rack.apply(Command::Suspend { job, cause: Cause::User(0) });
    rack.obey(job);
    rack.order_suspension(job);
    assert!(matches!(rack.resume(job), Reply::Refused(_)));
    rack.apply(Command::Resume { job, uid: 0 });
    assert_eq!(rack.state_of(job), Running);
}
