//! Answers requests: checks who asks, then reads the state or proposes a command.

mod authorize;
mod submit;

use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_consensus::GroupError;
use sk_protocol::archive::ArchiveError;
use sk_protocol::ids::{AttemptId, JobId, LogMark, NodeId, NodeName, Role};
use sk_protocol::job::{JobInfo, JobState, Timestamp, shortened};
use sk_protocol::manager::{LONG_POLL, OrderNumber, Request, Response, Seen, Since, Ticketing, Token};
use sk_transport::Peer;
use tokio::sync::Notify;
use tokio::time::timeout_at;

use self::authorize::authorize;
use crate::leader::{Ask, MoveRequest, Submit, admission};
use crate::monitor::Monitor;
use crate::state::stored::Cause;
use crate::state::{Application, Command, ROOT, RackState, Reply};

/// A configured node that has never joined is waited for this long.
const START_UP: Duration = Duration::from_secs(120);
const VOUCHING_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough to pass over one silent storage node.
const ARCHIVE_TIMEOUT: Duration = Duration::from_millis(3500);
/// A job whose end is reported sooner is dated by the report's arrival.
const LATE_REPORT: Duration = Duration::from_secs(1);
const RELAY_TIMEOUT: Duration = Duration::from_secs(4);

type Answer = Result<Response, GroupError>;

impl Monitor {
    /// `by` is the attempt from inside which the request comes.
    pub async fn answer(self: Arc<Self>, peer: Peer, by: Option<AttemptId>, request: Request) -> Response {
        match authorize(&peer, by, request) {
            Ok(request) => self.respond(by, request).await,
            Err(refusal) => Response::Refused(refusal.into()),
        }
    }

    /// The leader takes a replica's word for who asks.
    pub async fn relay(
        self: Arc<Self>,
        peer: Peer,
        by: Option<AttemptId>,
        (request, said_to_be_by): (Request, Option<AttemptId>),
    ) -> Response {
        if peer.node().is_some_and(|node| node.role == Role::Manager) {
            return self.respond(said_to_be_by, request).await;
        }
        let request = match authorize(&peer, by, request) {
            Ok(request) => request,
            Err(refusal) => return Response::Refused(refusal.into()),
        };
        let (leader, mut group) = (self.group.status().leader, self.group.watch());
        if let Some(relay) =
            leader.filter(|&leader| leader != self.name).and_then(|leader| self.relays.get(&leader))
        {
            tokio::select! {
                response = relay.call((request.clone(), by), RELAY_TIMEOUT) => if let Ok(response) = response { return response },
                _ = group.wait_for(|status| status.leader != leader) => {}
            }
        }
        self.respond(by, request).await
    }

    async fn respond(&self, by: Option<AttemptId>, request: Request) -> Response {
        let cancelled = match &request {
            Request::Cancel { job, .. } => self
                .read(|state| state.queue.find(*job, ROOT).map(|_| state.queue.tasks_of(*job).collect()))
                .unwrap_or_default(),
            Request::CancelTask { job, .. } => vec![*job],
            Request::CancelTasks { jobs, .. } => jobs.clone(),
            _ => Vec::new(),
        };
        let response = self.carry_out(by, request).await.unwrap_or_else(|error| {
            if error == GroupError::Panicked {
                return Response::Refused(error.to_string());
            }
            let status = self.group.status();
            Response::NotLeader { leader: status.leader, reason: status.waiting }
        });
        let told_of = match &response {
            Response::Done => cancelled,
            Response::Job(job) => vec![job.attempt.job],
            Response::Jobs { jobs, .. } => jobs.iter().map(|job| job.attempt.job).collect(),
            _ => Vec::new(),
        };
        self.await_third_copies(told_of, matches!(response, Response::Done)).await;
        response
    }

    async fn carry_out(&self, by: Option<AttemptId>, mut request: Request) -> Answer {
        let ticketing = request.ticket_mut().map_or(Ticketing::Without, |it| *it);
        let once = |ask: Ask| {
            if let Ticketing::With(ticket) = ticketing { Ask::Once(ticket, ask.into()) } else { ask }
        };
        let command = |command: Command, uid| self.command(by, once(command.into()), uid);
        let status = self.group.status();
        if let Request::Submit { spec, .. } | Request::TestSubmission { spec } = &mut request
            && status.is_leader
            && let Err(refusal) = admission::apply_partition(&self.config, spec)
        {
            return Ok(Response::Refused(refusal));
        }
        match request {
            Request::Status { from_any_replica: true } => Ok(Response::Status(self.status())),
            Request::AwaitCopies => {
                Ok(Response::Shortfall(self.await_copies().await.err().map(String::from)))
            }
            Request::View if status.caught_up => {
                Ok(Response::View(self.read(|state| (*state.members.view).clone())))
            }
            _ if !status.is_leader => Err(GroupError::NotLeader(status.leader)),
            _ if ticketing == Ticketing::Wanted => {
                Ok(Response::Ticket(self.read(|state| state.receipts.new_ticket())))
            }
            Request::View => Err(GroupError::Uncertain),
            Request::Status { .. } => self.group.read(|_| ()).await.map(|()| Response::Status(self.status())),
            Request::Join {
                token,
                name,
                address,
                capacity_bytes,
                cpus,
                at_least,
                is_returning,
                isolation_limit,
            } => {
                command(
                    Command::Join(Application {
                        token,
                        name,
                        address,
                        capacity_bytes,
                        cpus,
                        at_least,
                        is_returning,
                        isolation_limit,
                    }),
                    ROOT,
                )
                .await
            }
            Request::Orders { node, after, seen } => self.orders(node, after, seen).await,
            // A lost part of the log may have begun it already.
            Request::Begin { .. } | Request::Rehearsed { refusal: None, .. }
                if !self.await_vouching().await =>
            {
                Err(GroupError::Uncertain)
            }
            Request::Begin { node, attempt } => command(Command::Begin { node, attempt }, ROOT).await,
            Request::Ended { node, attempt, stay, .. }
                if self.read(|state| state.queue.stay_on(node, attempt)) > Some(stay) =>
            {
                Ok(Response::Done)
            }
            Request::Ended { node, attempt, outcome, age, .. } => {
                if age >= LATE_REPORT {
                    let at = Timestamp(Timestamp::now().0.saturating_sub(age.as_millis() as u64));
                    command(Command::DateEnd { node, attempt, at }, ROOT).await?;
                }
                command(Command::Ended { node, attempt, outcome: *outcome }, ROOT).await
            }
            Request::Overdue { node, attempt, limit_seconds } => {
                self.command(
                    by,
                    Ask::Overdue { node, attempt, limit_seconds: limit_seconds.unwrap_or(u64::MAX) },
                    ROOT,
                )
                .await
            }
            Request::GrowMemory { node, attempt, wanted } => {
                self.command_on(attempt.job, by, Ask::GrowMemory { node, attempt, wanted }, ROOT).await
            }
            Request::Submit { since: Since::NotYet, .. } => {
                self.group.read(|it| Response::Position(it.state.queue.position())).await
            }
            Request::Submit { token, age, since, spec } => {
                let (uid, all_nodes_known) = (spec.user.uid, self.all_nodes_known());
                let reply = self.submit(by, Submit { token, age, since, spec, all_nodes_known }).await?;
                Ok(self.response_to(reply, uid))
            }
            Request::TestSubmission { spec } => {
                let submit =
                    Submit { all_nodes_known: self.all_nodes_known(), ..Submit::first_try(Token(0), *spec) };
                let verdict = self.group.read(|it| admission::test(&it.state, submit)).await?;
                Ok(verdict.map_or_else(Response::Refused, |()| Response::Done))
            }
            Request::Watch { job, seen, uid } => self.watch(job, seen, uid).await,
            Request::Cancel { job, uid, .. } => command(Command::Cancel { job, uid }, uid).await,
            Request::CancelTask { job, uid, .. } => command(Command::CancelTask { job, uid }, uid).await,
            Request::CancelTasks { jobs, states, uid, .. } => {
                command(Command::CancelTasks { jobs, states, uid }, uid).await
            }
            Request::UpdateTasks { updates, uid, .. } => {
                command(Command::UpdateTasks { updates, uid }, uid).await
            }
            Request::NoteProgress { node, attempt, stay, report } => {
                command(Command::NoteProgress { node, attempt, stay, report }, ROOT).await
            }
            Request::Requeue { attempt, uid, rerun: Some(rerun), .. } => {
                command(Command::RequeueEnded { attempt, uid, is_held: rerun.is_held }, uid).await
            }
            Request::Requeue { attempt, uid, .. } => command(Command::Requeue { attempt, uid }, uid).await,
            Request::Suspend { job, uid, .. } => {
                self.command_on(job, by, once(Command::Suspend { job, cause: Cause::User(uid) }.into()), uid)
                    .await
            }
            Request::Suspended { node, attempt, order, refusal } => {
                command(Command::Suspended { node, attempt, order, refusal: refusal.map(shortened) }, ROOT)
                    .await
            }
            Request::Resume { job, uid, .. } => {
                self.command_on(job, by, once(Command::Resume { job, uid }.into()), uid).await
            }
            Request::MoveRunning { attempt, last_move, to, uid, .. } => {
                self.command_on(
                    attempt.job,
                    by,
                    once(Ask::Move(MoveRequest { attempt, last_move, to, uid })),
                    uid,
                )
                .await
            }
            Request::Saved { node, attempt, stay, outcome } => {
                command(Command::Saved { node, attempt, stay, outcome: outcome.map_err(shortened) }, ROOT)
                    .await
            }
            Request::AwaitMove { node, attempt, stay } => {
                let verdict = |state: &RackState| state.queue.may_thaw(node, attempt, stay);
                self.long_poll(self.news.of_job(attempt.job), verdict).await?;
                // A deposed leader may not even know that the move has begun.
                self.group.read(|replicated| Response::MayThaw(verdict(&replicated.state))).await
            }
            Request::Rehearsed { node, attempt, stay, refusal, is_lost } => {
                let refusal = refusal.map(shortened);
                command(Command::Rehearsed { node, attempt, stay, refusal, is_lost }, ROOT).await
            }
            Request::ListCheckpoints { node, attempt, stay } => {
                command(Command::ListCheckpoints { node, attempt, stay }, ROOT).await
            }
            Request::NoteCheckpoint { node, attempt, stay, lack } => {
                command(Command::NoteCheckpoint { node, attempt, stay, lack: lack.map(shortened) }, ROOT)
                    .await
            }
            Request::Stored { node, attempt, stay, order } => {
                command(Command::Stored { node, attempt, stay, order }, ROOT).await
            }
            Request::HoldSignal { job, signal, recipients, uid, .. } => {
                command(Command::HoldSignal { job, signal, recipients, uid }, uid).await
            }
            Request::Update { job, task_only, changes, uid, .. } => {
                command(Command::Update { job, task_only, changes, uid }, uid).await
            }
            Request::Allow { holder, settings, .. } => {
                command(Command::Allow { holder, settings }, ROOT).await
            }
            Request::Shares { uid } => {
                self.group.read(|it| Response::Shares(it.state.shares(Timestamp::now(), uid))).await
            }
            Request::Script { job, uid } => {
                let script = self.group.read(|it| it.state.queue.script_of(job, uid)).await?;
                Ok(script.map_or_else(Response::Refused, |script| Response::Script(script.into())))
            }
            Request::Claim { nodes } => {
                let Some(attempt) = by else {
                    return Ok(Response::Refused("only a job can claim nodes".into()));
                };
                // This keeps what is oversized out of the log.
                let view = self.read(|state| state.members.view.clone());
                let nodes = nodes.into_iter().filter(|name| view.members.contains_key(name)).collect();
                command(Command::Claim { job: attempt.job, nodes }, ROOT).await
            }
            Request::Move { attempt, uid } => {
                // Inside a job, the compute node probes the link itself.
                if let Some(node) =
                    self.read(|state| state.queue.node_to_begin_on(attempt, uid)).filter(|_| by.is_none())
                {
                    self.detector.lock().note_missed_by_command(node);
                }
                command(Command::Move { attempt, uid }, uid).await
            }
            Request::PartLost { reason, is_out_of_memory } => match by {
                Some(attempt) if is_out_of_memory => {
                    command(Command::PartOutOfMemory { attempt, reason: shortened(reason) }, ROOT).await
                }
                Some(attempt) => {
                    command(Command::PartLost { attempt, reason: shortened(reason) }, ROOT).await
                }
                None => Ok(Response::Refused("only a job can have lost a part".into())),
            },
            Request::Jobs { filter, uid } => {
                let page = self.group.read(|replicated| replicated.state.jobs(&self.proposer.gauges(), &filter, uid)).await?;
                Ok(page.map_or_else(Response::Refused, |(jobs, more)| Response::Jobs { jobs, more }))
            }
            Request::RequeuedAttempts { after, uid } => {
                if after.is_none()
                    && let Some(failure) = self.note_lost_records().await
                {
                    return Ok(failure);
                }
                let (jobs, more) = self.group.read(|it| it.state.requeued_attempts(after, uid)).await?;
                Ok(Response::Jobs { jobs, more })
            }
            Request::ForgetNode { node, .. } => command(Command::ForgetNode { node }, ROOT).await,
            Request::Revoke { uid, issued_until } => {
                Ok(match command(Command::Revoke { uid, issued_until }, ROOT).await? {
                    Response::Done if !self.copy_revocations().await => Response::Refused(
                        "the credentials are revoked, but the storage nodes have not saved that; revoke again once they answer"
                            .into(),
                    ),
                    response => response,
                })
            }
            Request::Drain { node, draining, .. } => command(Command::Drain { node, draining }, ROOT).await,
        }
    }

    /// Gives whether the storage nodes have vouched for the log in time.
    async fn await_vouching(&self) -> bool {
        let (mut vouched, censuses) = (self.vouched_after.subscribe(), self.group.censuses());
        let is_current = |after: &Option<u64>| *after == Some(*censuses.borrow());
        tokio::time::timeout(VOUCHING_TIMEOUT, vouched.wait_for(is_current)).await.is_ok()
    }

    /// `sacct` reads the archive next, so that must know of every loss by then. Gives the answer for it, if that fails.
    async fn note_lost_records(&self) -> Option<Response> {
        if self.await_vouching().await
            && let Ok(outcome) =
                tokio::time::timeout(ARCHIVE_TIMEOUT, self.append_to_archive(Vec::new())).await
        {
            return outcome.err().map(|error| Response::Refused(error.to_string()));
        }
        Some(Response::NotLeader { leader: None, reason: Some(ArchiveError::Unreachable.to_string()) })
    }

    async fn command(&self, by: Option<AttemptId>, ask: Ask, uid: u32) -> Answer {
        Ok(self.response_to(self.propose_for(by, ask).await?, uid))
    }

    /// Answers with the job, as it is afterwards.
    async fn command_on(&self, job: JobId, by: Option<AttemptId>, ask: Ask, uid: u32) -> Answer {
        Ok(match self.command(by, ask, uid).await? {
            Response::Done => {
                job_response(self.read(|state| state.job_given(&self.proposer.gauges(), job, uid)))
            }
            refusal => refusal,
        })
    }

    fn response_to(&self, reply: Reply, uid: u32) -> Response {
        match reply {
            Reply::NeedsIds => unreachable!("a submission is tried until it has ids"),
            Reply::Done => Response::Done,
            Reply::Refused(reason) => Response::Refused(reason),
            Reply::Submitted(job) | Reply::AwaitsChildren(job) => {
                job_response(self.read(|state| state.job_given(&self.proposer.gauges(), job, uid)))
            }
            Reply::Listed { spare_stay } => {
                Response::Listed { epoch: self.read(|state| state.members.view.epoch), spare_stay }
            }
            Reply::Joined(node) => {
                Response::Joined { node, view: self.read(|state| (*state.members.view).clone()) }
            }
        }
    }

    /// Whether the rack's size is settled, as far as a job's needs go. While it first starts, it is not.
    fn all_nodes_known(&self) -> bool {
        let view = self.news.view.borrow();
        let mut needed =
            self.config.nodes.keys().filter(|name| matches!(name.role, Role::Compute | Role::Memory));
        let is_known = |name: &NodeName| match name.role {
            Role::Memory => view.placement.rooms.contains_key(name),
            _ => view.members.contains_key(name),
        };
        self.started.elapsed() > START_UP || needed.all(is_known)
    }

    /// Even a deposed leader has only committed orders, so they need no quorum's confirmation.
    async fn orders(&self, node: NodeId, after: OrderNumber, seen: LogMark) -> Answer {
        self.group.confirm(seen).await?;
        let orders =
            |state: &RackState| Some(state.queue.orders(node, after)).filter(|orders| !orders.is_empty());
        let orders = self.long_poll(self.news.of_orders(node.name), orders).await?;
        Ok(Response::Orders(orders.unwrap_or_default(), self.group.mark()))
    }

    async fn watch(&self, id: JobId, seen: Option<Seen>, uid: u32) -> Answer {
        self.watched.lock().entry(id).and_modify(|asked| *asked = Instant::now());
        let is_waiting = seen.is_some();
        let answer = |state: &RackState| {
            let job = state.job_given(&self.proposer.gauges(), id, uid);
            let end = (is_waiting && job.is_err()).then(|| state.queue.end_of_forgotten(id, uid)).flatten();
            end.map_or_else(|| job_response(job), |(state, exit)| Response::Forgotten(state, exit))
        };
        if let Some(seen) = seen {
            let news = |state: &RackState| {
                Some(state.job_given(&self.proposer.gauges(), id, uid))
                    .filter(|job| !job.as_ref().is_ok_and(|job| Seen::from(job) == seen))
            };
            match self.long_poll(self.news.of_job(id), news).await? {
                // A deposed leader may be behind what the asker has seen, so only progress is passed on unconfirmed.
                Some(Ok(job)) if has_advanced(&job, &seen) => return Ok(Response::Job(job.into())),
                None => return Ok(self.read(answer)),
                Some(_) => {}
            }
        }
        self.group.read(|replicated| answer(&replicated.state)).await
    }

    async fn long_poll<T>(
        &self,
        signal: &Notify,
        news: impl Fn(&RackState) -> Option<T>,
    ) -> Result<Option<T>, GroupError> {
        let deadline = tokio::time::Instant::now() + LONG_POLL;
        let mut group = self.group.watch();
        loop {
            let signalled = signal.notified();
            if let Some(news) = self.read(&news) {
                return Ok(Some(news));
            }
            tokio::select! {
                waited = timeout_at(deadline, signalled) => if waited.is_err() { return Ok(None) },
                _ = group.wait_for(|status| !status.is_leader) => return Err(GroupError::NotLeader(None)),
            }
        }
    }
}

fn job_response(job: Result<JobInfo, String>) -> Response {
    job.map_or_else(Response::Refused, |job| Response::Job(job.into()))
}

fn has_advanced(job: &JobInfo, seen: &Seen) -> bool {
    let stage = |state| match state {
        JobState::Pending => 0,
        JobState::Running | JobState::Suspended => 1,
        JobState::Completing => 2,
        _ => 3,
    };
    (job.attempt.attempt, stage(job.state)) > (seen.attempt, stage(seen.state))
}
