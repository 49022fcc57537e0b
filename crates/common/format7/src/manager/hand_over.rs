//! Runs the old rules as the manager's predecessor, and gives their result as a snapshot of format 8.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::OsString;

use anyhow::Result;
use serde::Serialize;
use sk_consensus::Predecessor;
use sk_protocol::codec;

use super::capacity::Share;
use super::expectation::{Expectation, Kind, Use};
use super::history::Run;
use super::lost_on::LostOn;
use super::queue::{self, Ending, Queue, Stop};
use super::{Members, Past, Proposal, RackState};
use crate::decode;
use crate::protocol::ids::{JobId, NodeId, NodeName, OrderNumber, Timestamp, Token};
use crate::protocol::job::{Batch, Condition, JobSpec, JobState, Outcome, Program};

pub struct Files;

/// Decoding is only a check, so that a disk which cannot be replayed is refused before it is changed.
impl crate::files::Machine for Files {
    fn stays_old(&self) -> bool {
        true
    }

    fn command(&self, old: &[u8]) -> Result<Vec<u8>> {
        decode::<Proposal>(old).map(|_| old.to_vec())
    }

    fn state(&self, old: &[u8]) -> Result<Vec<u8>> {
        decode::<RackState>(old).map(|_| old.to_vec())
    }
}

/// The manager of format 7, from its snapshot or else new.
pub fn predecessor(snapshot: Option<&[u8]>) -> Result<Box<dyn Predecessor>> {
    Ok(Box::new(snapshot.map_or_else(|| Ok(RackState::default()), decode)?))
}

impl Predecessor for RackState {
    fn apply(&mut self, command: &[u8]) -> Result<()> {
        decode(command).map(|proposal| self.apply_proposal(proposal))
    }

    fn snapshot(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("the state is plain data")
    }

    fn hand_over(&self) -> Vec<u8> {
        let Self { members, queue, era, past } = self;
        let (history, experience) = (&queue.history, &queue.experience);
        codec::encode(&State {
            entries: 0,
            era: *era,
            past: *past,
            members,
            last_job: queue.last_job,
            last_of_earlier_eras: queue.last_of_earlier_eras,
            last_order: queue.last_order,
            last_starts: Vec::new(),
            submissions: queue.submissions.keys().map(|&id| queue.new_submission(id)).collect(),
            history: History {
                ended: history.submissions.iter().map(|&(id, ..)| id).collect(),
                newest_forgotten: history.newest_forgotten,
                runs: &history.runs,
            },
            experience: experience.oldest_first.iter().map(|&kind| (kind, experience.kinds[&kind])).collect(),
        })
    }
}

impl Queue {
    fn new_submission(&self, id: JobId) -> Submission<'_> {
        let old = &self.submissions[&id];
        let new_job = |task| {
            let job = &self.jobs[&task];
            Job {
                array_index: job.array_index,
                attempt: job.attempt,
                node_failures: job.node_failures,
                state: job.state,
                is_held: old.held.contains(&task),
                following: old.following.get(&task).copied(),
                start: job.start.as_ref().map(Start::from),
                stop: &job.stop,
                end: &job.end,
                lost_on: &job.lost_on,
                out_of_reach: &job.out_of_reach,
            }
        };
        Submission {
            id,
            token: old.token,
            submitted: old.submitted,
            spec: with_plain_words(JobSpec::clone(&old.spec)),
            kind: old.kind,
            requeues_max: super::ending::REQUEUES_MAX,
            undecided: &old.awaited.undecided,
            namesake: old.awaited.namesake,
            told: old.told,
            lost_on: &old.lost_on,
            awaited_lost_on: &old.awaited_lost_on,
            first_job: id,
            jobs: self.tasks_of(id).map(new_job).collect(),
        }
    }
}

/// Format 7 named the platform in each argument and variable.
fn with_plain_words(spec: JobSpec) -> JobSpec<Vec<u8>> {
    let plain = OsString::into_encoded_bytes;
    let program = |old: Program| Program {
        arguments: old.arguments.into_iter().map(plain).collect(),
        environment: old.environment.into_iter().map(|(key, value)| (plain(key), plain(value))).collect(),
        directory: old.directory,
        directory_is_required: old.directory_is_required,
        files_alias: old.files_alias,
        umask: old.umask,
        ignored_signals: old.ignored_signals,
        limits: old.limits,
    };
    let batch = |Batch { program: old, script, output, error, input, open_mode, requeue, array }| Batch {
        program: program(old),
        script,
        output,
        error,
        input,
        open_mode,
        requeue,
        array,
    };
    JobSpec {
        name: spec.name,
        user: spec.user,
        resources: spec.resources,
        time_limit_seconds: spec.time_limit_seconds,
        warning: spec.warning,
        dependency: spec.dependency,
        tasks: spec.tasks,
        labels: spec.labels,
        parent: spec.parent,
        is_step: spec.is_step,
        batch: spec.batch.map(batch),
    }
}

#[derive(Serialize)]
struct State<'a> {
    entries: u64,
    era: u64,
    past: Past,
    members: &'a Members,
    last_job: JobId,
    last_of_earlier_eras: JobId,
    last_order: OrderNumber,
    last_starts: Vec<(NodeId, OrderNumber)>,
    submissions: Vec<Submission<'a>>,
    history: History<'a>,
    experience: Vec<(Kind, Use)>,
}

#[derive(Serialize)]
struct Submission<'a> {
    id: JobId,
    token: Token,
    submitted: Timestamp,
    spec: JobSpec<Vec<u8>>,
    kind: Option<Kind>,
    requeues_max: u32,
    undecided: &'a BTreeSet<Condition>,
    namesake: Option<JobId>,
    told: [bool; 3],
    lost_on: &'a LostOn,
    awaited_lost_on: &'a LostOn,
    first_job: JobId,
    jobs: Vec<Job<'a>>,
}

#[derive(Serialize)]
struct Job<'a> {
    array_index: Option<u32>,
    attempt: u32,
    node_failures: u32,
    state: JobState,
    is_held: bool,
    following: Option<Condition>,
    start: Option<Start<'a>>,
    stop: &'a Option<Stop>,
    end: &'a Option<(Timestamp, Outcome)>,
    lost_on: &'a LostOn,
    out_of_reach: &'a BTreeSet<NodeName>,
}

#[derive(Serialize)]
struct Start<'a> {
    order: OrderNumber,
    at: Timestamp,
    node: NodeId,
    share: Share,
    other_nodes: Vec<(NodeName, u32)>,
    expected: Expectation,
    is_borrowed: bool,
    spare_bytes: u64,
    claimed: &'a BTreeSet<NodeName>,
    has_begun: bool,
    ending: &'a Option<Ending>,
}

impl<'a> From<&'a queue::Start> for Start<'a> {
    fn from(old: &'a queue::Start) -> Self {
        Self {
            order: old.order,
            at: old.at,
            node: old.node,
            share: old.share,
            other_nodes: Vec::new(),
            expected: old.expected,
            is_borrowed: old.is_borrowed,
            spare_bytes: old.spare_bytes,
            claimed: &old.claimed,
            has_begun: old.has_begun,
            ending: &old.ending,
        }
    }
}

#[derive(Serialize)]
struct History<'a> {
    ended: Vec<JobId>,
    newest_forgotten: Timestamp,
    runs: &'a VecDeque<Run>,
}
