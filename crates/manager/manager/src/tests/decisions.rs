//! A replica decides nothing by itself, and records a leader's decision only while that is valid.

use sk_protocol::job::JobState::{Pending, Running};
use sk_protocol::placement::GroupId;

use super::*;
use crate::state::stored::Share;
use crate::state::{Admitted, Change, Entry, Grant};

impl Rack {
    /// As from a leader of another release. The rack's own leader knows nothing of it.
    fn replay(&mut self, command: Command) {
        let changes = vec![Change { by: None, command }];
        assert!(self.state.apply_entry(Entry { follows: self.state.entries, now: self.now, changes }));
    }

    fn replay_admission(&mut self, spec: JobSpec) -> JobId {
        let token = Token(rand::random());
        self.replay(Command::Admit(Admitted { token, spec: spec.into(), kind: None, requeues_max: 0 }));
        self.state.high_water().job
    }

    fn grant(&self, job: JobId, node: &str) -> Grant {
        Grant {
            attempt: AttemptId { job, attempt: 0 },
            node: self.id(node),
            share: Share { cpus: 1, cache_bytes: 0 },
            other_nodes: Vec::new(),
            layout: None,
            expected: Default::default(),
            is_borrowed: false,
        }
    }
}

#[test]
fn a_replica_follows_a_leader_with_other_bounds_and_another_policy() {
    let mut rack = Rack::new(2, &[4, 4, 4]);
    let small = rack.replay_admission(batch(|_| ()));
    let too_large = rack.replay_admission(attached(99, 99));
    rack.replay_admission(array(30_000, None));
    assert_eq!(rack.state.queue.pending_jobs(), 30_002);
    rack.replay(Command::Start(rack.grant(too_large, "compute-1")));
    assert_eq!([small, too_large].map(|job| rack.state_of(job)), [Pending, Running]);

    let placement = rack.state.members.view.placement.clone();
    rack.replay(Command::Members(vec![MemberChange::Suspect(rack.id("memory-0"))]));
    assert_eq!(rack.state.members.view.placement, placement);

    rack.replay(Command::Cancel { job: rack.state.high_water().job, uid: UID });
    assert!(rack.state.job(JobId(3), UID).is_ok());
    rack.replay(Command::Forget { submissions: 5, runs: 5, kinds: 5 });
    assert!(rack.state.job(JobId(3), UID).is_err());
}

#[test]
fn a_new_leader_starts_what_the_last_one_left() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let job = rack.replay_admission(batch(|_| ()));
    let mut rack = Rack::with_state(rack.state);
    rack.apply(Command::Members(Vec::new()));
    assert_eq!(rack.state_of(job), Running);
}

#[test]
fn an_entry_that_was_decided_on_an_earlier_state_does_nothing() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let mut deposed = Leader::new(rack.state.clone());
    deposed.begin_entry(rack.now, 0);
    let spec = attached(4, 1).into();
    deposed.handle(
        None,
        Submit { token: Token(1), age: Duration::ZERO, since: Since::Unknown, spec, all_nodes_known: true }
            .into(),
    );
    rack.submit(attached(4, 1));
    let before = rack.state.clone();
    assert!(!rack.state.apply_entry(deposed.finish_entry()));
    assert!(rack.state == before);
}

#[test]
fn a_decision_that_is_not_valid_changes_nothing() {
    let mut rack = Rack::new(2, &[4, 4, 4]);
    let running = rack.submit(batch(|_| ()));
    let held = rack.submit(JobSpec { dependency: after(Milestone::End, [running]), ..batch(|_| ()) });
    rack.fence("compute-1");
    let queued = rack.replay_admission(batch(|_| ()));
    let good = rack.grant(queued, "compute-0");
    let mut grants = [running, held, JobId(99)].map(|job| rack.grant(job, "compute-0")).to_vec();
    grants.push(rack.grant(queued, "compute-1"));
    grants.push(Grant { attempt: AttemptId { job: queued, attempt: 1 }, ..good.clone() });
    grants.push(Grant { is_borrowed: true, ..good });
    let others = [
        Command::Fail { jobs: vec![running, JobId(99)], outcome: Outcome::killed(JobState::Failed, "") },
        // Nodes may have this view already.
        Command::Place {
            epoch: rack.state.members.view.epoch,
            groups: vec![(GroupId(0), Default::default())],
        },
    ];
    for command in grants.into_iter().map(Command::Start).chain(others) {
        let before = RackState { entries: rack.state.entries + 1, ..rack.state.clone() };
        rack.replay(command.clone());
        assert!(rack.state == before, "{command:?}");
    }
}

#[test]
fn a_snapshot_that_lacks_a_job_which_others_refer_to_is_refused() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    let first = rack.submit(batch(|_| ()));
    rack.submit(JobSpec { dependency: after(Milestone::End, [first]), ..batch(|_| ()) });
    let mut stored = rack.state.to_stored();
    stored.submissions.remove(0);
    assert!(RackState::from_stored(stored).unwrap_err().to_string().contains("not stored"));
}

#[test]
fn a_job_that_is_submitted_while_the_log_is_in_doubt_outlives_the_news_of_a_loss() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.leader.hold_starts(true);
    let (job, node) = (rack.submit(batch(|_| ())), rack.id("compute-0"));
    rack.era = 1;
    rack.apply(Command::FenceHolds(node));
    assert_eq!(rack.state_of(job), Pending);
}
