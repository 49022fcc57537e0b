//! A checkpoint is listed for as long as a job can go on from it, and serves only once.

use sk_protocol::job::JobState::{Cancelled, Completed, NodeFail, Pending, Running, Suspended};
use sk_protocol::job::{Order, Recipients, VirtualNode};
use sk_protocol::manager::OrderNumber;

use super::*;
use crate::state::stored::Cause;

impl Rack {
    pub(super) fn list_checkpoints(&mut self, job: JobId) -> Option<Reply> {
        let JobInfo { attempt, compute, stay, .. } = self.job(job);
        Some(self.apply(Command::ListCheckpoints { node: compute?.0, attempt, stay }))
    }

    /// Its node's answer to the order to suspend it, if it has one.
    pub(super) fn store(&mut self, job: JobId) -> Option<Reply> {
        let Command::Suspended { node, attempt, order, .. } = self.nodes_answer(job, None)? else {
            return None;
        };
        self.list_checkpoints(job);
        Some(self.apply(Command::Stored { node, attempt, stay: self.job(job).stay, order }))
    }

    /// Where a node has the order to restore the job.
    pub(super) fn restorer_of(&self, job: JobId) -> Option<VirtualNode> {
        self.state.queue.jobs[&job]
            .start
            .as_ref()
            .filter(|start| start.is_stored || start.awaits_restoring())?;
        let nodes = self.state.members.of_role(sk_protocol::ids::Role::Compute);
        nodes.flat_map(|(node, _)| self.state.queue.orders(node, OrderNumber(0))).find_map(|(_, order)| {
            match order {
                Order::Restore { virtual_node, .. } => Some(virtual_node).filter(|it| it.attempt.job == job),
                _ => None,
            }
        })
    }

    /// Says whether the node may run the job.
    pub(super) fn restored(&mut self, on: &VirtualNode, refusal: Option<&str>, is_lost: bool) -> bool {
        let (VirtualNode { compute: node, attempt, stay, .. }, refusal) =
            (on.clone(), refusal.map(String::from));
        self.apply(Command::Rehearsed { node, attempt, stay, refusal, is_lost }) == Reply::Done
    }

    fn listed(&self) -> usize {
        self.state.members.view.checkpoints.len()
    }

    pub(super) fn kill_node_of(&mut self, job: JobId) {
        let node = self.lose(&self.job(job).compute.unwrap().0.name.to_string());
        self.apply(Command::JobsGone(node));
    }
}

#[test]
fn pinned_pages_are_given_up_with_the_reservation_of_a_job_that_has_lost_its_node() {
    let (mut rack, job) = protected();
    assert!(rack.state.members.view.requeued.is_empty());
    rack.lose(&rack.job(job).compute.unwrap().0.name.to_string());
    let view = &rack.state.members.view;
    assert!(view.requeued.len() == 1 && view.requeued == view.checkpoints);
}

pub(super) fn protected() -> (Rack, JobId) {
    let mut rack = Rack::doubting(4);
    let job = rack.submit(batch(|it| it.requeue = true));
    rack.list_checkpoints(job);
    assert_eq!(rack.listed(), 1);
    (rack, job)
}

pub(super) fn stored() -> (Rack, JobId) {
    let mut rack = Rack::doubting(3);
    let job = rack.submit(batch(|_| ()));
    rack.apply(Command::Suspend { job, cause: Cause::User(UID) });
    assert_eq!(rack.store(job), Some(Reply::Done));
    assert_eq!((rack.state_of(job), rack.job(job).compute, rack.listed()), (Suspended, None, 1));
    assert!(rack.state.queue.loads.is_empty() && rack.state.queue.reserved_bytes() > 0);
    (rack, job)
}

#[test]
fn a_checkpoint_outlasts_targets_that_decline_or_die_and_those_count_as_no_requeue() {
    let (mut rack, job) = protected();
    rack.kill_node_of(job);
    let declines = rack.restorer_of(job).unwrap();
    assert!(!rack.restored(&declines, Some("its port is taken"), false));
    let dies = rack.restorer_of(job).unwrap();
    rack.kill_node_of(job);
    let third = rack.restorer_of(job).unwrap();
    assert!(!rack.restored(&declines, None, false) && !rack.restored(&dies, None, false));
    assert_eq!(rack.listed(), 1);
    assert!(rack.restored(&third, None, false) && rack.listed() == 0);

    assert!(declines.compute != dies.compute && declines.compute != third.compute);
    assert!(declines.stay < dies.stay && dies.stay < third.stay);
    let first_attempt = AttemptId { job, attempt: 0 };
    assert_eq!((third.attempt.attempt, third.memory_id().at_stay(0)), (1, first_attempt));
    assert_eq!(rack.job(job).resumes, Some(first_attempt));
}

#[test]
fn a_job_begins_again_if_its_checkpoint_is_void_or_three_nodes_decline_it() {
    for (tries, is_lost) in [(1, true), (3, false)] {
        let (mut rack, job) = protected();
        rack.kill_node_of(job);
        for _ in 0..tries {
            rack.restored(&rack.restorer_of(job).unwrap(), Some("no"), is_lost);
        }
        let JobInfo { state, attempt, resumes, stay, .. } = rack.job(job);
        assert_eq!((state, attempt.attempt, resumes, stay, rack.listed()), (Running, 1, None, 0, 0));
        assert!(rack.job(job).why_begun_again.unwrap().ends_with("no"));
    }
}

#[test]
fn only_a_job_that_has_begun_again_after_a_failure_says_why() {
    let (mut rack, job) = protected();
    let JobInfo { attempt, compute, stay, why_begun_again, .. } = rack.job(job);
    rack.apply(Command::NoteCheckpoint {
        node: compute.unwrap().0,
        attempt,
        stay,
        lack: Some("it synced".into()),
    });
    rack.kill_node_of(job);
    assert_eq!((why_begun_again, rack.job(job).why_begun_again), (None, None));
    rack.restored(&rack.restorer_of(job).unwrap(), Some("it is void"), true);
    assert_eq!(rack.job(job).why_begun_again.unwrap(), "it is void (before the failure: it synced)");
    rack.kill_node_of(job);
    rack.end(job, Completed);
    assert_eq!(rack.job(job).why_begun_again.unwrap(), "it had no checkpoint");

    let job = rack.submit(batch(|it| it.requeue = false));
    rack.kill_node_of(job);
    assert_eq!((rack.state_of(job), rack.job(job).why_begun_again), (NodeFail, None));
}

#[test]
fn only_the_failure_of_its_own_node_leaves_a_job_its_checkpoint() {
    let ends: [fn(&mut Rack, JobId); 6] = [
        |rack, job| rack.end(job, Completed),
        // Its node says so if it has lost memory.
        |rack, job| rack.end(job, NodeFail),
        |rack, job| {
            rack.apply(Command::Requeue { attempt: rack.job(job).attempt, uid: UID });
            rack.kill_node_of(job);
        },
        |rack, job| {
            rack.lose("compute-0");
            assert_eq!((rack.state_of(job), rack.listed()), (Pending, 1));
            rack.apply(Command::Cancel { job, uid: UID });
        },
        |rack, job| {
            let parties = rack.ask_to_move(job).unwrap();
            rack.apply(parties.saved(None));
            rack.apply(parties.rehearsed(None));
        },
        |rack, _| {
            rack.era += 1;
            rack.apply(Command::Members(Vec::new()));
        },
    ];
    for end in ends {
        let (mut rack, job) = protected();
        end(&mut rack, job);
        assert_eq!((rack.listed(), rack.restorer_of(job)), (0, None));
    }
}

#[test]
fn a_job_that_is_cancelled_while_it_is_restored_never_runs() {
    let (mut crashed, mut suspended) = (protected(), stored());
    crashed.0.kill_node_of(crashed.1);
    suspended.0.apply(Command::Resume { job: suspended.1, uid: UID });
    for (mut rack, job) in [crashed, suspended] {
        let target = rack.restorer_of(job).unwrap();
        rack.apply(Command::Cancel { job, uid: UID });
        assert!(!rack.restored(&target, None, false));
        assert_eq!((rack.state_of(job), rack.listed(), rack.state.queue.reserved_bytes()), (Cancelled, 0, 0));
        assert!(rack.state.queue.loads.is_empty());
    }
}

#[test]
fn a_job_is_not_stored_once_it_has_been_resumed_or_its_node_is_fenced() {
    for is_fenced in [false, true] {
        let (mut rack, job) = protected();
        rack.apply(Command::Suspend { job, cause: Cause::User(UID) });
        let Some(Command::Suspended { node, attempt, order, .. }) = rack.nodes_answer(job, None) else {
            panic!()
        };
        match is_fenced {
            true => _ = rack.fence("compute-0"),
            false => _ = rack.apply(Command::Resume { job, uid: UID }),
        }
        assert!(matches!(rack.apply(Command::Stored { node, attempt, stay: 0, order }), Reply::Refused(_)));
        assert_eq!(rack.listed(), 1);
    }
}

#[test]
fn a_stored_job_outlasts_its_node_and_any_number_of_refusals_and_keeps_its_signals() {
    let (mut rack, job) = stored();
    rack.lose("compute-0");
    let signal = Command::HoldSignal { job, signal: 10, recipients: Recipients::All, uid: UID };
    assert_eq!(rack.apply(signal.clone()), Reply::Done);
    rack.apply(Command::Resume { job, uid: UID });
    assert!(matches!(rack.apply(signal), Reply::Refused(_)), "its order has been given");
    for _ in 0..3 {
        rack.restored(&rack.restorer_of(job).unwrap(), Some("its port is taken"), false);
    }
    assert_eq!((rack.state_of(job), rack.restorer_of(job)), (Suspended, None));
    assert!(rack.job(job).reason.unwrap().contains("its port is taken"));

    rack.now = Timestamp(5000);
    assert!(crate::leader::resuming::has_retry_due(&rack.state.queue, rack.now));
    rack.apply(Command::Members(Vec::new()));
    rack.lose(&rack.restorer_of(job).unwrap().compute.name.to_string());
    rack.now = Timestamp(15_000);
    rack.apply(Command::Members(Vec::new()));
    let target = rack.restorer_of(job).unwrap();
    let orders = rack.state.queue.orders(target.compute, OrderNumber(0));
    assert!(
        matches!(&orders[..], [(_, Order::Restore { signals, .. })] if signals == &[(Recipients::All, 10)])
    );
    assert!(rack.restored(&target, None, false));
    assert_eq!((rack.state_of(job), rack.job(job).attempt.attempt, rack.listed()), (Running, 0, 0));
    assert_eq!(rack.cpus_taken(&target.compute.name.to_string()), 1);
}

#[test]
fn a_stored_job_fails_if_its_checkpoint_is_lost_or_a_new_era_begins() {
    for era in [0, 1] {
        let (mut rack, job) = stored();
        rack.apply(Command::Resume { job, uid: UID });
        let target = rack.restorer_of(job).unwrap();
        rack.era += era;
        assert!(!rack.restored(&target, (era == 0).then_some("its pages are lost"), era == 0));
        assert_eq!((rack.state_of(job), rack.listed(), rack.state.queue.reserved_bytes()), (NodeFail, 0, 0));
    }
}

#[test]
fn no_attempt_gets_a_number_that_a_stay_of_another_could_have() {
    let (mut rack, job) = protected();
    rack.state.queue.jobs.get_mut(&job).unwrap().attempt = 0xffff;
    let mut rack = Rack::with_state(rack.state);
    let refusal = rack.apply(Command::Requeue { attempt: rack.job(job).attempt, uid: UID });
    assert!(matches!(refusal, Reply::Refused(reason) if reason.contains("submit it again")));
}
