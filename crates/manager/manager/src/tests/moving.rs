//! A moving job is one node's at a time, whatever fails and in whatever order the nodes answer.

use sk_protocol::job::JobState::{Cancelled, NodeFail, Running};
use sk_protocol::job::{JobReport, Progress};

use super::attempts::on;
use super::*;
use crate::leader::MoveRequest;
use crate::state::stored::Cause;

/// What the two nodes of one move would say.
#[derive(Clone, Copy)]
pub(super) struct Parties {
    pub attempt: AttemptId,
    pub stay: u16,
    pub source: NodeId,
    pub target: NodeId,
}

impl Parties {
    pub fn saved(self, refusal: Option<&str>) -> Command {
        let (first_node, report) = (self.source.name, JobReport::default());
        let progress = Progress {
            first_node,
            time_run: Duration::ZERO,
            is_warned: false,
            was_protected: false,
            output_mark: None,
            generation: None,
            made_names: Default::default(),
            read_files: Default::default(),
            code: Vec::new(),
            boot_time: None,
            report,
            orphans: Default::default(),
        };
        let outcome = refusal.map_or(Ok(progress.into()), |reason| Err(reason.into()));
        Command::Saved { node: self.source, attempt: self.attempt, stay: self.stay, outcome }
    }

    pub fn rehearsed(self, refusal: Option<&str>) -> Command {
        let refusal = refusal.map(String::from);
        Command::Rehearsed {
            node: self.target,
            attempt: self.attempt,
            stay: self.stay,
            refusal,
            is_lost: false,
        }
    }

    pub fn may_thaw(self, rack: &Rack) -> Option<bool> {
        rack.state.queue.may_thaw(self.source, self.attempt, self.stay)
    }
}

impl Rack {
    pub(super) fn ask_to_move(&mut self, job: JobId) -> Option<Parties> {
        let JobInfo { attempt, last_move, .. } = self.job(job);
        self.commit(None, Ask::Move(MoveRequest { attempt, last_move, to: None, uid: UID }));
        self.move_of(job)
    }

    pub(super) fn move_of(&self, job: JobId) -> Option<Parties> {
        let (start, attempt) = (self.state.queue.jobs[&job].start.as_ref()?, self.job(job).attempt);
        start.move_under_way().map(|it| Parties {
            attempt,
            stay: it.stay,
            source: start.node,
            target: it.to.node,
        })
    }
}

fn rehearsing() -> (Rack, JobId, Parties) {
    let mut rack = Rack::doubting(2);
    let job = rack.submit(batch(|_| ()));
    let parties = rack.ask_to_move(job).unwrap();
    rack.apply(parties.saved(None));
    assert_eq!((parties.may_thaw(&rack), cpus_taken(&rack)), (None, [1, 1]));
    (rack, job, parties)
}

fn cpus_taken(rack: &Rack) -> [u32; 2] {
    ["compute-0", "compute-1"].map(|node| rack.cpus_taken(node))
}

#[test]
fn once_a_job_has_switched_nothing_that_its_old_node_says_or_suffers_matters() {
    let (mut rack, job, parties) = rehearsing();
    assert_eq!(rack.apply(parties.rehearsed(None)), Reply::Done);
    rack.apply(parties.saved(Some("it took too long")));
    rack.report(parties.source, parties.attempt, JobState::Failed);
    rack.lose("compute-0");
    assert_eq!(rack.apply(parties.rehearsed(Some("its shim died"))), Reply::Done, "the target must end it");
    assert_eq!(
        (parties.may_thaw(&rack), rack.state_of(job), cpus_taken(&rack)),
        (Some(false), Running, [0, 1])
    );
}

#[test]
fn a_move_that_has_failed_thaws_the_job_and_can_never_switch_it() {
    let failures: [fn(&mut Rack, Parties); 6] = [
        |rack, parties| _ = rack.apply(parties.saved(Some("it took too long"))),
        |rack, parties| _ = rack.apply(parties.rehearsed(Some("its port is taken"))),
        |rack, _| _ = rack.lose("compute-1"),
        |rack, parties| _ = rack.apply(Command::Drain { node: parties.target.name, draining: true }),
        |rack, parties| _ = rack.apply(Command::Cancel { job: parties.attempt.job, uid: UID }),
        |rack, parties| {
            _ = rack.apply(Command::Suspend { job: parties.attempt.job, cause: Cause::User(UID) })
        },
    ];
    for fail in failures {
        let (mut rack, job, parties) = rehearsing();
        fail(&mut rack, parties);
        assert!(matches!(rack.apply(parties.rehearsed(None)), Reply::Refused(_)));
        assert_eq!((parties.may_thaw(&rack), cpus_taken(&rack)), (Some(true), [1, 0]));
        rack.end(job, Cancelled);
        assert!(rack.state.queue.loads.is_empty());
    }
}

#[test]
fn a_job_does_not_switch_once_its_old_node_is_fenced() {
    let (mut rack, job, parties) = rehearsing();
    rack.fence("compute-0");
    assert!(matches!(rack.apply(parties.rehearsed(None)), Reply::Refused(_)));
    rack.apply(Command::FenceHolds(parties.source));
    assert_eq!((rack.state_of(job), cpus_taken(&rack)), (NodeFail, [0, 0]));
}

#[test]
fn a_drain_moves_two_jobs_at_a_time_and_later_tries_another_target() {
    let mut rack = Rack::doubting(1);
    let [pinned, first, second, third] =
        [on("compute-0", batch(|_| ())), batch(|_| ()), batch(|_| ()), batch(|_| ())]
            .map(|it| rack.submit(it));
    ["compute-1", "compute-2"].into_iter().for_each(|node| _ = rack.join(node, 1));
    rack.apply(Command::Drain { node: name("compute-0"), draining: true });
    assert_eq!(
        [pinned, first, second, third].map(|job| rack.move_of(job).is_some()),
        [false, true, true, false]
    );

    let declined = rack.move_of(first).unwrap();
    rack.apply(declined.saved(None));
    rack.apply(declined.rehearsed(Some("its port is taken")));
    assert!(rack.move_of(first).is_none() && rack.move_of(third).is_some());
    rack.apply(rack.move_of(second).unwrap().saved(Some("it has a peer")));
    rack.now = Timestamp(5000);
    rack.apply(Command::Members(Vec::new()));
    assert_ne!(rack.move_of(first).unwrap().target, declined.target);
}

#[test]
fn a_job_that_exits_before_it_is_frozen_has_ended_as_usual() {
    let mut rack = Rack::doubting(2);
    let job = rack.submit(batch(|it| it.requeue = true));
    let parties = rack.ask_to_move(job).unwrap();
    rack.end(job, JobState::Completed);
    rack.apply(parties.saved(None));
    assert!(matches!(rack.apply(parties.rehearsed(None)), Reply::Refused(_)));
    assert_eq!((rack.state_of(job), cpus_taken(&rack)), (JobState::Completed, [0, 0]));
}
