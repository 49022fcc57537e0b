//! Everything that the manager decides: what to admit, where jobs and pages go, and what to forget.
//!
//! Only the leader runs this, outside the log, so a release may change any of it while older replicas follow. The leader
//! has a copy of the state. It applies each request to that, decides what follows, and logs requests and decisions as
//! one [`Entry`]. So one commit both accepts a job and starts it, or both fences a node and repairs its groups.
//!
//! Whatever else it keeps can be rebuilt from the state, so whoever leads next carries on.

pub(crate) mod admission;
mod backfill;
mod capacity;
mod draft;
mod expectation;
pub(crate) mod explain;
mod fair_share;
pub(crate) mod forgetting;
mod gauges;
mod growth;
mod job_ids;
mod ledger;
pub(crate) mod lending;
mod limits;
pub(crate) mod moving;
mod pass;
mod preemption;
pub(crate) mod resuming;
mod retries;
mod rooms;
mod schedule;
mod stuck;
mod updates;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName, Role};
use sk_protocol::job::{JobSpec, JobState, Outcome, Timestamp, shortened};
use sk_protocol::manager::{JOBS_AT_ONCE_MAX, Since, Ticket, Token};
use sk_protocol::size::ByteSize;
use sk_protocol::version::Versions;
use sk_protocol::view::MemberState;

use self::draft::Draft;
pub use self::gauges::Gauges;
pub use self::job_ids::JobIds;
pub use self::moving::{MoveRequest, Upgraded};
use self::schedule::Scheduler;
use crate::state::{Change, Command, Entry, RackState, Reply};

/// Enough that a delayed copy of an old application cannot fence the incarnation that came after it.
const TOKENS_PER_NODE: usize = 8;
/// An attempt and its stay have 16 bits each in [`AttemptId::at_stay`]. These leave numbers for failures and retries.
const ATTEMPTS_MAX: u32 = 60_000;
const STAYS_MAX: u16 = 30_000;
const SIGNAL_MAX: i32 = 64;
/// No more than a compute node can queue for a job that has yet to run.
const HELD_SIGNALS_MAX: usize = 60;
const STATES_MAX: usize = 16;

#[derive(Clone, Debug)]
pub enum Ask {
    Submit(Submit, JobIds),
    Move(MoveRequest),
    /// See [`sk_protocol::manager::Request::Overdue`].
    Overdue {
        node: NodeId,
        attempt: AttemptId,
        limit_seconds: u64,
    },
    /// See [`sk_protocol::manager::Request::GrowMemory`].
    GrowMemory {
        node: NodeId,
        attempt: AttemptId,
        wanted: ByteSize,
    },
    Command(Command),
    /// Takes effect at most once.
    Once(Ticket, Box<Ask>),
}

/// See [`sk_protocol::manager::Request::Submit`].
#[derive(Clone, Debug)]
pub struct Submit {
    pub token: Token,
    pub age: Duration,
    pub since: Since,
    pub spec: Box<JobSpec>,
    /// Until then, no request can be judged too large.
    pub all_nodes_known: bool,
}

impl Submit {
    pub fn first_try(token: Token, spec: JobSpec) -> Self {
        Self { token, age: Duration::ZERO, since: Since::Unknown, spec: spec.into(), all_nodes_known: true }
    }

    /// How many ids it takes.
    pub fn jobs(&self) -> u64 {
        self.spec
            .batch
            .as_ref()
            .and_then(|batch| batch.array.as_ref())
            .map_or(1, |array| array.indexes.len() as u64)
    }
}

impl From<Command> for Ask {
    fn from(command: Command) -> Self {
        Self::Command(command)
    }
}

/// For tests and models, whose log is never lost, so that any id will do.
impl From<Submit> for Ask {
    fn from(submit: Submit) -> Self {
        Self::Submit(submit, JobIds::Announced { earlier: JobId(0), last: JobId(u64::MAX) })
    }
}

/// Call [`begin_entry`](Self::begin_entry), then [`handle`](Self::handle) for each request, then
/// [`finish_entry`](Self::finish_entry). The replies hold only once the replicas have applied that entry. If they may not
/// have, make a new `Leader` from their state.
pub struct Leader {
    draft: Draft,
    scheduler: Scheduler,
    holds_starts: bool,
    upgraded: Upgraded,
}

impl Default for Leader {
    fn default() -> Self {
        Self::new(RackState::default())
    }
}

impl Leader {
    pub fn new(state: RackState) -> Self {
        Self {
            scheduler: Scheduler::new(&state),
            draft: Draft::new(state),
            holds_starts: false,
            upgraded: Upgraded::new(),
        }
    }

    /// `era` rises when an operator's override may have lost the end of the log.
    pub fn begin_entry(&mut self, now: Timestamp, era: u64) {
        self.draft.begin(now);
        self.scheduler.advance(now);
        // No link is made with a build that lacks this version, so a new log or an earlier release's need wait for nobody.
        let (version, view) = (Versions::of_this_build().oldest, &self.draft.state().members.view);
        if view.version < version {
            self.draft.decide(Command::RaiseVersion { version, as_of: view.epoch });
        }
        if era > self.draft.state().era {
            self.draft.decide(Command::BeginEra(era));
            self.place_pages();
        }
    }

    /// `by` is the attempt from inside which the request comes.
    pub fn handle(&mut self, by: Option<AttemptId>, ask: Ask) -> Reply {
        let may_ask = self.draft.state().check_asker(by);
        let reply = match ask {
            Ask::Once(ticket, ask) => return self.handle_once(by, ticket, *ask),
            Ask::Submit(submit, ids) => may_ask.and_then(|()| self.submit(by, submit, ids)),
            Ask::Move(request) => {
                may_ask.and_then(|()| moving::begin(&mut self.draft, &self.upgraded, by, request))
            }
            Ask::Overdue { node, attempt, limit_seconds } => {
                updates::check_not_extended(self.draft.state(), attempt.job, limit_seconds)
                    .and_then(|()| self.command(by, Command::Overdue { node, attempt }))
            }
            Ask::GrowMemory { node, attempt, wanted } => {
                let wishes = (&mut self.scheduler.wishes, self.draft.now());
                growth::grant(self.draft.state(), wishes, node, attempt, wanted).map(|update| {
                    update.map_or(Reply::Done, |command| self.draft.record(Change { by, command }))
                })
            }
            Ask::Command(command) => may_ask.and_then(|()| self.command(by, command)),
        };
        self.place_pages();
        reply.unwrap_or_else(Reply::Refused)
    }

    fn handle_once(&mut self, by: Option<AttemptId>, ticket: Ticket, ask: Ask) -> Reply {
        self.draft.state().receipts.earlier_reply(ticket).unwrap_or_else(|| {
            let reply = self.handle(by, ask);
            self.draft.decide(self.draft.state().receipts.command_to_keep(ticket, &reply));
            reply
        })
    }

    /// The size of the requests so far.
    pub fn entry_bytes(&self) -> usize {
        self.draft.bytes()
    }

    /// When there must be an entry even if nobody asks for anything.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.scheduler.next_pass().into_iter().chain(self.draft.state().queue.next_end_of_a_delay()).min()
    }

    /// While this is set, no job is given a node.
    pub fn hold_starts(&mut self, holds: bool) {
        self.holds_starts = holds;
    }

    /// Only heartbeats tell a node's build, so it is not in the state.
    pub fn set_upgraded(&mut self, nodes: Upgraded) {
        self.upgraded = nodes;
    }

    /// Nor is it in the state which jobs are idle.
    pub fn set_lenders(&mut self, jobs: lending::Lenders) {
        self.scheduler.lenders = jobs;
    }

    /// Nor what jobs use now.
    pub fn set_gauges(&mut self, gauges: Arc<Gauges>) {
        self.scheduler.gauges = gauges;
    }

    pub fn finish_entry(&mut self) -> Entry {
        if self.draft.state().queue.next_end_of_a_delay().is_some_and(|at| at <= self.draft.now()) {
            self.draft.decide(Command::EndDelays);
        }
        moving::relieve_draining_nodes(&mut self.draft, &self.upgraded);
        self.scheduler.follow(&mut self.draft);
        if !self.holds_starts && !self.draft.state().queue.doubt.awaits_archive {
            self.scheduler.schedule(&mut self.draft);
        }
        forgetting::forget_excess(&mut self.draft);
        self.draft.finish()
    }

    /// For tests and models, whose log commits at once: one request becomes an entry, which `replica` applies.
    pub fn commit_to(
        &mut self,
        replica: &mut RackState,
        (now, era): (Timestamp, u64),
        by: Option<AttemptId>,
        ask: Ask,
    ) -> Reply {
        self.begin_entry(now, era);
        let reply = self.handle(by, ask);
        assert!(replica.apply_entry(self.finish_entry()), "the replica follows another leader");
        reply
    }

    fn submit(&mut self, by: Option<AttemptId>, submit: Submit, ids: JobIds) -> Result<Reply, String> {
        let (state, now) = (self.draft.state(), self.draft.now());
        if let Some(job) = retries::earlier_submission(state, now, &submit)? {
            return Ok(Reply::Submitted(job));
        }
        let jobs = submit.jobs();
        let command = Command::Admit(admission::admit(state, submit)?);
        if !job_ids::prepare(&mut self.draft, ids, jobs)? {
            return Ok(Reply::NeedsIds);
        }
        let reply = self.draft.record(Change { by, command });
        if let Reply::Submitted(job) = reply {
            stuck::fail_if_stranded(&mut self.draft, job);
        }
        Ok(reply)
    }

    fn command(&mut self, by: Option<AttemptId>, mut command: Command) -> Result<Reply, String> {
        if let Command::RequeueEnded { uid, .. } = command {
            admission::check_is_not_revoked(self.draft.state(), uid, by.map(|caller| caller.job))?;
        }
        match &mut command {
            Command::Join(application) => admission::check_application(application)?,
            Command::Drain { node, draining: true } => self.prepare_drain(*node)?,
            Command::ForgetNode { node } => admission::check_can_forget(self.draft.state(), *node)?,
            Command::Update { job, task_only, changes, uid } => {
                let tasks = self.draft.state().queue.to_update(*job, *task_only, *uid)?;
                let (state, mut growth) = (self.draft.state(), growth::Growth::default());
                updates::check_update(state, (*job, *task_only), &tasks, changes, *uid, &mut growth)?;
            }
            Command::UpdateTasks { updates, uid } => {
                updates::check_updates(self.draft.state(), updates, *uid)?
            }
            Command::CancelTasks { jobs, states, .. }
                if jobs.len() > JOBS_AT_ONCE_MAX || states.len() > STATES_MAX =>
            {
                return Err("these are too many jobs or states for one request".into());
            }
            Command::FenceHolds(_) if self.draft.state().queue.doubt.awaits_archive => {
                return Err("the archive may have other ends for the node's jobs".into());
            }
            Command::HoldSignal { job, uid, .. }
                if self.draft.state().queue.start_of_head(*job, *uid)?.held_signals.len()
                    >= HELD_SIGNALS_MAX =>
            {
                return Err(format!(
                    "{HELD_SIGNALS_MAX} signals wait for job {job} already; resume it first"
                ));
            }
            Command::Allow { holder, settings } => {
                limits::check_settings(self.draft.state(), holder, settings.as_deref())?
            }
            Command::Requeue { attempt, .. } | Command::RequeueEnded { attempt, .. }
                if attempt.attempt >= ATTEMPTS_MAX =>
            {
                return Err(format!(
                    "job {} has been requeued {ATTEMPTS_MAX} times; submit it again",
                    attempt.job
                ));
            }
            Command::ListCheckpoints { stay, .. } if *stay >= STAYS_MAX => {
                return Err("it has been moved or suspended too often".into());
            }
            Command::HoldSignal { signal, .. } if !(0..=SIGNAL_MAX).contains(signal) => {
                return Err(format!("there is no signal {signal}"));
            }
            Command::Requeue { attempt, uid } | Command::RequeueEnded { attempt, uid, .. } => {
                let queue = &self.draft.state().queue;
                if queue
                    .spec_of(queue.find(attempt.job, *uid)?)
                    .batch
                    .as_ref()
                    .is_some_and(|it| it.forbids_requeue)
                {
                    return Err(format!("job {} was submitted with --no-requeue", attempt.job));
                }
                queue.check_may_restart(*attempt, *uid)?;
                forgetting::check_archive_keeps_up(queue)?
            }
            Command::Move { attempt, uid } if self.has_nowhere_to_go(*attempt, *uid) => {
                return Ok(Reply::Done);
            }
            Command::Ended { node, attempt, outcome } => {
                outcome.reason = outcome.reason.take().map(shortened);
                self.learn(*node, *attempt, outcome);
            }
            _ => {}
        }
        let confirms_a_fence = matches!(command, Command::FenceHolds(_));
        let changes_settings = matches!(command, Command::Allow { .. });
        let reply = self.draft.record(Change { by, command });
        if changes_settings {
            self.scheduler.reconsider_all(self.draft.state());
        }
        if confirms_a_fence {
            stuck::fail_stranded_steps(&mut self.draft);
        }
        if let Reply::Joined(NodeId { name, .. }) = reply {
            for _ in TOKENS_PER_NODE..self.draft.state().members.tokens[&name].len() {
                self.draft.decide(Command::ForgetToken(name));
            }
        }
        Ok(reply)
    }

    /// Refuses to drain a node that the rack cannot spare. Claims a compute node for the jobs that have lost one of
    /// their own, and would have too few without it.
    fn prepare_drain(&mut self, draining: NodeName) -> Result<(), String> {
        let state @ RackState { members, queue, .. } = self.draft.state();
        // The command itself refuses a node that is not running.
        if members.view.members.get(&draining).is_none_or(|member| member.state == MemberState::Fenced) {
            return Ok(());
        }
        admission::check_can_spare(state, draining)?;
        if draining.role != Role::Compute || members.is_draining(draining) {
            return Ok(());
        }
        let needs_it = |&(own, id): &(NodeName, JobId)| {
            let (job, spec) = (&queue.jobs[&id], queue.sized_spec_of(&queue.jobs[&id]));
            let may_use = |name| name != own && !spec.resources.excluded.contains(&name);
            let is_kept = |name| job.start.iter().any(|start| start.claimed.contains(&name));
            let others = members.serving(Role::Compute).filter(|(other, member)| {
                other.name != draining
                    && may_use(other.name)
                    && (member.state == MemberState::Up || is_kept(other.name))
            });
            spec.nodes() > 1 && may_use(draining) && 1 + others.count() < spec.nodes() as usize
        };
        for (_, job) in queue.running().filter(needs_it).collect::<Vec<_>>() {
            self.draft.decide(Command::Claim { job, nodes: [draining].into() });
        }
        Ok(())
    }

    /// Whether the job has yet to begin, and its `run` command has tried every node that could take it.
    fn has_nowhere_to_go(&self, attempt: AttemptId, uid: u32) -> bool {
        let RackState { members, queue, .. } = self.draft.state();
        queue.node_to_begin_on(attempt, uid).is_some_and(|node| {
            let job = &queue.jobs[&attempt.job];
            let is_untried = |other| other != node.name && !job.out_of_reach.contains(&other);
            !queue
                .rooms(members)
                .iter()
                .any(|room| is_untried(room.node.name) && queue.suits(room, queue.spec_of(job)))
        })
    }

    fn learn(&mut self, node: NodeId, attempt: AttemptId, outcome: &Outcome) {
        let RackState { members, queue, .. } = self.draft.state();
        // One that ran out of time may have thrashed, and should have room next time.
        if let (JobState::Completed | JobState::Timeout, Some(report)) = (outcome.state, &outcome.report)
            && queue.node_of(attempt) == Some(node)
            && !members.view.is_fenced(node)
            && let Some(kind) = queue.submissions[&queue.jobs[&attempt.job].submission].kind
        {
            let used = queue.experience.of(kind).unwrap_or_default().after(report);
            self.draft.decide(Command::Learn { kind, used });
        }
    }

    fn place_pages(&mut self) {
        let members = &self.draft.state().members;
        if members.needs_placement {
            let (epoch, before) = (members.view.epoch, &members.view.placement);
            let mut after = before.clone();
            after.reconcile(epoch, &members.view.members, &members.view.domains, members.view.version);
            let changed = after.iter().filter(|&(id, group)| group != before.group(id));
            let groups = changed.map(|(id, group)| (id, group.clone())).collect();
            self.draft.decide(Command::Place { epoch, groups });
        }
    }
}
