//! The manager's logic, on a rack that is only a value.

mod admission;
mod archiving;
mod attempts;
mod bounds;
mod checkpoints;
mod decisions;
mod dependencies;
mod expectations;
mod failures;
mod gauges;
mod growth;
mod histories;
mod layouts;
mod long_queues;
mod making_way;
mod moving;
mod queue;
mod recovery;
mod requests;
mod shared_day;
mod sharing;
mod sickness;
mod suspension;
mod watched;

use std::time::Duration;

use sk_protocol::codec;
use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeId, NodeName};
use sk_protocol::job::{
    Array, Batch, Condition, Dependency, Exit, JobInfo, JobSpec, JobState, Milestone, Outcome, Program,
    Resources, Timestamp, User,
};
use sk_protocol::manager::{Since, Token};
use sk_protocol::placement::Filled;
use sk_protocol::size::{ByteSize, GIB};
use sk_protocol::version::Versions;

use crate::leader::{Ask, Gauges, JobIds, Leader, Submit};
use crate::state::{Application, Command, MemberChange, RackState, Reply};

const UID: u32 = 1000;

#[derive(Default)]
struct Rack {
    /// A follower's, so that tests see only what the log holds.
    state: RackState,
    leader: Leader,
    /// What the compute nodes have last said.
    gauges: Gauges,
    era: u64,
    now: Timestamp,
    /// Otherwise every job begins as soon as it has a node.
    nodes_are_deaf: bool,
    /// Otherwise ended attempts are archived whenever there are many.
    archive_is_down: bool,
    /// Each request is also given to a new leader that has only a snapshot, and must have the same effect.
    doubts_its_leader: bool,
}

fn name(text: &str) -> NodeName {
    text.parse().unwrap()
}

pub fn attached(cpus: u32, memory_gib: u64) -> JobSpec {
    let resources = Resources { cpus, memory: ByteSize(memory_gib * GIB), ..Resources::default() };
    JobSpec::new("job".into(), User { uid: UID, gid: UID, groups: Vec::new() }, resources)
}

fn batch(change: impl FnOnce(&mut Batch)) -> JobSpec {
    let program = Program { arguments: vec!["true".into()], ..Program::default() };
    let mut batch = Batch { program, ..Batch::default() };
    change(&mut batch);
    JobSpec { batch: Some(batch), ..attached(1, 1) }
}

fn after(must: Milestone, jobs: impl IntoIterator<Item = JobId>) -> Dependency {
    let conditions = jobs.into_iter().map(|job| Condition::new(job, must)).collect();
    Dependency { conditions, refuse_if_hopeless: true, ..Dependency::default() }
}

fn array(tasks: u32, running_max: Option<u32>) -> JobSpec {
    batch(|batch| batch.array = Some(Array { indexes: (0..tasks).collect(), running_max }))
}

impl Rack {
    /// Compute nodes have 4 CPUs and 1G of cache.
    fn new(compute: u16, memory_gib: &[u64]) -> Self {
        let mut rack = Self::default();
        (0..compute).for_each(|index| _ = rack.join(&format!("compute-{index}"), 1));
        (0..3).for_each(|index| _ = rack.join(&format!("storage-{index}"), 100));
        memory_gib
            .iter()
            .enumerate()
            .for_each(|(index, &gib)| _ = rack.join(&format!("memory-{index}"), gib));
        rack.finish_copying();
        let as_of = rack.state.members.view.epoch;
        rack.apply(Command::RaiseVersion { version: Versions::of_this_build().newest, as_of });
        rack
    }

    fn with_state(state: RackState) -> Self {
        Self { leader: Leader::new(state.clone()), state, ..Self::default() }
    }

    fn commit(&mut self, by: Option<AttemptId>, ask: Ask) -> Reply {
        let time = (self.now, self.era);
        let twin = self.doubts_its_leader.then(|| {
            let mut state =
                RackState::from_stored(codec::decode(&codec::encode(&self.state.to_stored())).unwrap())
                    .unwrap();
            state.queue.touched = self.state.queue.touched.clone();
            assert!(state == self.state, "a snapshot has lost something");
            let reply = Leader::new(state.clone()).commit_to(&mut state, time, by, ask.clone());
            (state, reply)
        });
        let reply = self.leader.commit_to(&mut self.state, time, by, ask);
        // The last seconds of use are lost with a leader.
        let twin = twin
            .map(|(state, reply)| (RackState { recent_use: self.state.recent_use.clone(), ..state }, reply));
        assert!(
            twin.is_none_or(|twin| twin.0 == self.state && twin.1 == reply),
            "a new leader decides otherwise"
        );
        if self.state.queue.doubt.awaits_archive && !self.archive_is_down {
            self.adopt_ends(Vec::new(), Timestamp(0));
        }
        reply
    }

    fn apply(&mut self, ask: impl Into<Ask>) -> Reply {
        let reply = self.commit(None, ask.into());
        while !self.archive_is_down && self.state.queue.unarchived().attempts() >= 100 {
            let attempts = self.state.records_to_archive().iter().map(|record| record.attempt).collect();
            self.commit(None, Command::Archived { attempts }.into());
        }
        loop {
            let touched = std::mem::take(&mut self.state.queue.touched).jobs;
            if touched.is_empty() || self.nodes_are_deaf {
                break;
            }
            for job in touched {
                if let Ok(JobInfo { state: JobState::Running, attempt, compute: Some((node, _)), .. }) =
                    self.state.job(job, 0)
                    && self.restorer_of(job).is_none()
                {
                    self.commit(None, Command::Begin { node, attempt }.into());
                }
            }
        }
        reply
    }

    fn change(&mut self, change: MemberChange) {
        self.apply(Command::Members(vec![change]));
    }

    fn join(&mut self, node: &str, gib: u64) -> NodeId {
        self.join_with_cpus(node, gib, 4)
    }

    fn join_with_cpus(&mut self, node: &str, gib: u64, cpus: u32) -> NodeId {
        let token = Token(rand::random());
        let application = Application {
            token,
            name: name(node),
            address: node.into(),
            capacity_bytes: gib * GIB,
            cpus,
            at_least: Incarnation(0),
            is_returning: false,
            isolation_limit: Default::default(),
        };
        let Reply::Joined(node) = self.apply(Command::Join(application)) else {
            panic!("{node} was refused")
        };
        self.change(MemberChange::Ready(node, true));
        node
    }

    fn id(&self, node: &str) -> NodeId {
        NodeId { name: name(node), incarnation: self.state.members.view.members[&name(node)].incarnation }
    }

    fn fence(&mut self, node: &str) -> NodeId {
        let node = self.id(node);
        self.change(MemberChange::Fence { node, why: String::new() });
        node
    }

    /// Fences the node for long enough that its jobs have been reported dead.
    fn lose(&mut self, node: &str) -> NodeId {
        let node = self.fence(node);
        self.apply(Command::FenceHolds(node));
        node
    }

    fn finish_copying(&mut self) {
        while !self.state.members.view.placement.is_settled() {
            let copies = self.state.members.view.placement.iter().filter_map(|(id, group)| {
                Some(MemberChange::Filled(
                    group.incoming?,
                    vec![Filled { group: id, changed: group.changed }],
                ))
            });
            self.apply(Command::Members(copies.collect()));
        }
    }

    fn try_submit(&mut self, spec: JobSpec) -> Result<JobId, String> {
        let token = Token(rand::random());
        match self.apply(Submit::first_try(token, spec)) {
            Reply::Submitted(job) => Ok(job),
            Reply::Refused(reason) => Err(reason),
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn submit(&mut self, spec: JobSpec) -> JobId {
        self.try_submit(spec).unwrap()
    }

    /// Submits an array, and gives its tasks. The last one's id is also the array's.
    fn submit_array<const TASKS: usize>(&mut self, spec: JobSpec) -> [JobId; TASKS] {
        let id = self.submit(spec);
        self.state.queue.tasks_of(id).collect::<Vec<_>>().try_into().unwrap()
    }

    fn job(&self, id: JobId) -> JobInfo {
        self.state.job_given(&self.gauges, id, 0).unwrap()
    }

    fn state_of(&self, id: JobId) -> JobState {
        self.job(id).state
    }

    #[track_caller]
    fn assert_waits(&self, id: JobId, words: &str) {
        let job = self.job(id);
        assert!(job.state == JobState::Pending && job.reason.as_ref().unwrap().contains(words), "{job:?}");
    }

    fn end(&mut self, id: JobId, state: JobState) {
        let job = self.job(id);
        self.report(job.compute.unwrap().0, job.attempt, state);
    }

    fn report(&mut self, node: NodeId, attempt: AttemptId, state: JobState) {
        let outcome = Outcome { state, exit: Exit::Code(0), reason: None, report: None };
        self.apply(Command::Ended { node, attempt, outcome });
    }
}

#[test]
fn saved_examples_are_read_as_they_were_written() {
    sk_testkit::examples::check_stored::<crate::state::Entry>("manager-entry");
    sk_testkit::examples::check_stored::<crate::state::stored::State>("manager-snapshot");
}
