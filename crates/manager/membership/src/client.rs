//! The manager's requests as methods.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::config::RackConfig;
use sk_protocol::ids::{AttemptId, Epoch, JobId, LogMark, NodeId, NodeName};
use sk_protocol::job::{
    JobInfo, JobReport, JobSpec, JobState, Order, Outcome, Recipients, Timestamp, VirtualNode,
};
use sk_protocol::manager::Ticketing::{self, Wanted};
use sk_protocol::manager::{
    JOBS_AT_ONCE_MAX, JobFilter, OrderNumber, RackStatus, Request, Rerun, Response, Seen, Since, Token,
};
use sk_protocol::sharing::{Holder, JobChange, Setting, ShareInfo, TaskUpdate};
use sk_protocol::size::ByteSize;
use sk_protocol::view::RackView;
use sk_transport::Endpoint;

use crate::route::{ManagerError, Route, Waiting};

const ELECTION: Duration = Duration::from_millis(1500);

/// Every call finds the leader, outlasts elections, and takes effect once. Clones share their connections.
#[derive(Clone)]
pub struct ManagerClient {
    route: Arc<Route>,
    uid: u32,
    timeout: Option<Duration>,
    explain: Arc<dyn Fn(&str) + Send + Sync>,
}

/// Sends a request, and takes apart the one kind of response that it can get.
macro_rules! ask {
    ($client:expr, $request:expr, $response:pat => $value:expr) => {
        match $client.ask($request).await? {
            $response => Ok($value),
            _ => Err(wrong_kind()),
        }
    };
}

fn wrong_kind() -> ManagerError {
    ManagerError::Refused("the manager gave an answer of the wrong kind".into())
}

impl ManagerClient {
    /// Acts as root, and waits for a leader for as long as it takes.
    pub fn new(endpoint: &Endpoint, config: &RackConfig) -> Self {
        let explain = Arc::new(|reason: &str| tracing::warn!("waiting: {reason}"));
        Self { route: Arc::new(Route::new(endpoint, config)), uid: 0, timeout: None, explain }
    }

    /// Sees and cancels only this user's jobs. A user's own credential does so whatever is said here.
    pub fn acting_as(self, uid: u32) -> Self {
        Self { uid, ..self }
    }

    /// Gives up after this long without a leader. The request may still take effect.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    /// `explain` is told the reason, once a call, when the call has waited longer than an election takes.
    pub fn on_wait(self, explain: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self { explain: Arc::new(explain), ..self }
    }

    /// For an array, gives the task that has the array's id.
    pub async fn submit(&self, spec: JobSpec) -> Result<JobInfo, ManagerError> {
        let (token, mut since, spec) = (Token(rand::random()), Since::NotYet, Box::new(spec));
        let began = Instant::now();
        loop {
            match self.ask(Request::Submit { token, age: began.elapsed(), since, spec: spec.clone() }).await?
            {
                Response::Position(position) => since = Since::Position(position),
                Response::Job(job) => return Ok(*job),
                _ => return Err(wrong_kind()),
            }
        }
    }

    pub async fn job(&self, job: JobId) -> Result<JobInfo, ManagerError> {
        ask!(self, Request::Watch { job, seen: None, uid: self.uid }, Response::Job(job) => *job)
    }

    /// Returns when the job's state, reason, attempt or node differs. An attached job stays queued only while watched.
    ///
    /// Of a job that has been forgotten meanwhile, only the state and exit are news. It has no time of its end.
    pub async fn watch(&self, known: &JobInfo) -> Result<JobInfo, ManagerError> {
        let seen = Seen::from(known);
        loop {
            let request = Request::Watch { job: known.attempt.job, seen: Some(seen.clone()), uid: self.uid };
            let job = match self.ask(request).await? {
                Response::Job(job) => *job,
                Response::Forgotten(state, exit) => {
                    JobInfo { state, exit: Some(exit), reason: None, hold: None, ..known.clone() }
                }
                _ => return Err(wrong_kind()),
            };
            if Seen::from(&job) != seen {
                return Ok(job);
            }
        }
    }

    /// An array's id cancels all its tasks. Running jobs are still COMPLETING when this returns.
    pub async fn cancel(&self, job: JobId) -> Result<(), ManagerError> {
        ask!(self, Request::Cancel { job, uid: self.uid, ticket: Wanted }, Response::Done => ())
    }

    /// Spares the rest of the array, also if this is its first task.
    pub async fn cancel_task(&self, job: JobId) -> Result<(), ManagerError> {
        ask!(self, Request::CancelTask { job, uid: self.uid, ticket: Wanted }, Response::Done => ())
    }

    /// See [`Request::CancelTasks`]. Where one request cannot take them all, they go in the given order.
    pub async fn cancel_tasks(&self, jobs: &[JobId], states: &[JobState]) -> Result<(), ManagerError> {
        for jobs in jobs.chunks(JOBS_AT_ONCE_MAX) {
            let request = Request::CancelTasks {
                jobs: jobs.into(),
                states: states.into(),
                uid: self.uid,
                ticket: Wanted,
            };
            ask!(self, request, Response::Done => ())?;
        }
        Ok(())
    }

    /// See [`Request::UpdateTasks`].
    pub async fn update_tasks(&self, updates: Vec<TaskUpdate>) -> Result<(), ManagerError> {
        ask!(self, Request::UpdateTasks { updates, uid: self.uid, ticket: Wanted }, Response::Done => ())
    }

    /// See [`Request::Update`].
    pub async fn update(
        &self,
        job: JobId,
        task_only: bool,
        changes: Vec<JobChange>,
    ) -> Result<(), ManagerError> {
        ask!(self, Request::Update { job, task_only, changes, uid: self.uid, ticket: Wanted }, Response::Done => ())
    }

    /// See [`Request::Allow`].
    pub async fn allow(&self, holder: Holder, settings: Option<Vec<Setting>>) -> Result<(), ManagerError> {
        ask!(self, Request::Allow { holder, settings, ticket: Wanted }, Response::Done => ())
    }

    pub async fn shares(&self) -> Result<Vec<ShareInfo>, ManagerError> {
        ask!(self, Request::Shares { uid: self.uid }, Response::Shares(shares) => shares)
    }

    pub async fn script(&self, job: JobId) -> Result<Vec<u8>, ManagerError> {
        ask!(self, Request::Script { job, uid: self.uid }, Response::Script(script) => script.into())
    }

    pub async fn requeue(&self, attempt: AttemptId, rerun: Option<Rerun>) -> Result<(), ManagerError> {
        ask!(self, Request::Requeue { attempt, rerun, uid: self.uid, ticket: Wanted }, Response::Done => ())
    }

    /// The job is still RUNNING when this returns. [`Self::watch`] shows whether it could be suspended.
    pub async fn suspend(&self, job: JobId) -> Result<JobInfo, ManagerError> {
        ask!(self, Request::Suspend { job, uid: self.uid, ticket: Wanted }, Response::Job(job) => *job)
    }

    /// The job is still SUSPENDED when this returns, if it has to wait for room.
    pub async fn resume(&self, job: JobId) -> Result<JobInfo, ManagerError> {
        ask!(self, Request::Resume { job, uid: self.uid, ticket: Wanted }, Response::Job(job) => *job)
    }

    /// The job is still on its node when this returns. [`Self::watch`] shows whether it could be moved.
    pub async fn move_running(&self, job: &JobInfo, to: Option<NodeName>) -> Result<JobInfo, ManagerError> {
        let request = Request::MoveRunning {
            attempt: job.attempt,
            last_move: job.last_move,
            to,
            uid: self.uid,
            ticket: Wanted,
        };
        ask!(self, request, Response::Job(job) => *job)
    }

    /// Asks for another node for an attached job that has not begun. [`Self::watch`] shows whether there was one.
    pub async fn move_elsewhere(&self, attempt: AttemptId) -> Result<(), ManagerError> {
        ask!(self, Request::Move { attempt, uid: self.uid }, Response::Done => ())
    }

    /// See [`Request::Claim`].
    pub async fn claim(&self, nodes: Vec<NodeName>) -> Result<(), ManagerError> {
        ask!(self, Request::Claim { nodes }, Response::Done => ())
    }

    /// Ends the job that the caller is in. See [`Request::PartLost`].
    pub async fn part_lost(&self, reason: String, is_out_of_memory: bool) -> Result<(), ManagerError> {
        ask!(self, Request::PartLost { reason, is_out_of_memory }, Response::Done => ())
    }

    pub async fn jobs(&self, filter: JobFilter) -> Result<Vec<JobInfo>, ManagerError> {
        let filter = |last: Option<AttemptId>| JobFilter {
            after: last.map_or(filter.after, |it| it.job),
            ..filter.clone()
        };
        self.all_pages(|last| Request::Jobs { filter: filter(last), uid: self.uid }).await
    }

    /// See [`Request::RequeuedAttempts`].
    pub async fn requeued_attempts(&self) -> Result<Vec<JobInfo>, ManagerError> {
        self.all_pages(|after| Request::RequeuedAttempts { after, uid: self.uid }).await
    }

    /// `request` is told the last attempt so far.
    async fn all_pages(
        &self,
        request: impl Fn(Option<AttemptId>) -> Request,
    ) -> Result<Vec<JobInfo>, ManagerError> {
        let mut all = Vec::<JobInfo>::new();
        loop {
            let request = request(all.last().map(|job| job.attempt));
            let (page, more) = ask!(self, request, Response::Jobs { jobs, more } => (jobs, more))?;
            let is_last = !more || page.is_empty();
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    pub async fn leaders_status(&self) -> Result<RackStatus, ManagerError> {
        ask!(self, Request::Status { from_any_replica: false }, Response::Status(status) => status)
    }

    /// The leader's word, or if none turns up, any replica's.
    pub async fn status(&self) -> Result<RackStatus, ManagerError> {
        let brief =
            self.clone().with_timeout(self.timeout.map_or(ELECTION, |timeout| ELECTION.min(timeout / 2)));
        match brief.leaders_status().await {
            Ok(status) => Ok(status),
            _ => ask!(self, Request::Status { from_any_replica: true }, Response::Status(status) => status),
        }
    }

    /// Like [`Self::status`], but it claims all copies only if every chunk that was committed before the call has them.
    /// That takes up to a second longer while files are being written.
    pub async fn confirmed_status(&self) -> Result<RackStatus, ManagerError> {
        let mut status = self.status().await?;
        if status.fully_replicated {
            let shortfall = match self.ask(Request::AwaitCopies).await {
                Ok(Response::Shortfall(shortfall)) => shortfall,
                other => Some(other.err().unwrap_or_else(wrong_kind).to_string()),
            };
            status.fully_replicated = shortfall.is_none();
            status.problems.extend(shortfall);
        }
        Ok(status)
    }

    pub async fn view(&self) -> Result<RackView, ManagerError> {
        ask!(self, Request::View, Response::View(view) => view)
    }

    /// Starts or calls off a drain. A restart of the node also ends it.
    pub async fn drain(&self, node: NodeName, draining: bool) -> Result<(), ManagerError> {
        ask!(self, Request::Drain { node, draining, ticket: Wanted }, Response::Done => ())
    }

    pub async fn forget_node(&self, node: NodeName) -> Result<(), ManagerError> {
        ask!(self, Request::ForgetNode { node, ticket: Wanted }, Response::Done => ())
    }

    pub async fn revoke(&self, uid: u32, issued_until: Timestamp) -> Result<(), ManagerError> {
        ask!(self, Request::Revoke { uid, issued_until }, Response::Done => ())
    }

    /// Fails as the submission would, and queues nothing.
    pub async fn test_submission(&self, spec: JobSpec) -> Result<(), ManagerError> {
        ask!(self, Request::TestSubmission { spec: spec.into() }, Response::Done => ())
    }

    /// Take this once per incarnation.
    pub fn orders(&self, node: NodeId) -> Orders {
        let client = Self { timeout: None, ..self.clone() };
        Orders { client, node, after: OrderNumber(0), seen: LogMark::default(), fetched: VecDeque::new() }
    }

    /// Refused if the attempt is to be stopped, or the node is fenced.
    pub async fn begin(&self, node: NodeId, attempt: AttemptId) -> Result<(), ManagerError> {
        ask!(self, Request::Begin { node, attempt }, Response::Done => ())
    }

    /// Tries for as long as it takes. A fenced node's word is ignored. Gives the job if its children have yet to stop.
    pub async fn ended(&self, job: &VirtualNode, outcome: Outcome) -> Option<JobInfo> {
        let VirtualNode { compute: node, attempt, stay, .. } = *job;
        let client = Self { timeout: None, ..self.clone() };
        let response = client
            .ask(Request::Ended { node, attempt, outcome: outcome.into(), stay, age: Duration::ZERO })
            .await
            .inspect_err(|error| {
                tracing::error!(job = %attempt.job, "the manager refused a job's outcome: {error}");
            });
        if let Ok(Response::Job(job)) = response { Some(*job) } else { None }
    }

    /// Tries for as long as it takes, and says whether the job's limit is still no longer than this.
    pub async fn overdue(&self, node: NodeId, attempt: AttemptId, limit: Duration) -> bool {
        let request = Request::Overdue { node, attempt, limit_seconds: Some(limit.as_secs()) };
        Self { timeout: None, ..self.clone() }.ask(request).await.is_ok()
    }

    /// Gives the job's new reservation. It waits for a leader for as long as it takes.
    pub async fn grow_memory(&self, job: &VirtualNode, wanted: ByteSize) -> Result<ByteSize, ManagerError> {
        let request = Request::GrowMemory { node: job.compute, attempt: job.attempt, wanted };
        ask!(Self { timeout: None, ..self.clone() }, request, Response::Job(job) => job.resources.memory)
    }

    /// Waits until the move to this stay is over, and says whether the job is still where it was.
    pub async fn may_thaw(&self, job: &VirtualNode, stay: u16) -> bool {
        let client = Self { timeout: None, ..self.clone() };
        loop {
            let request = Request::AwaitMove { node: job.compute, attempt: job.attempt, stay };
            match client.ask(request).await {
                Ok(Response::MayThaw(None)) => {}
                answer => return matches!(answer, Ok(Response::MayThaw(Some(true)))),
            }
        }
    }

    /// Tries for as long as it takes, and says whether the job has moved to this virtual node.
    pub async fn rehearsed(&self, job: &VirtualNode, refusal: Option<String>, is_lost: bool) -> bool {
        let VirtualNode { compute: node, attempt, stay, .. } = *job;
        let request = Request::Rehearsed { node, attempt, stay, refusal, is_lost };
        Self { timeout: None, ..self.clone() }.ask(request).await.is_ok()
    }

    /// Tries for as long as it takes. Gives the fields of [`Response::Listed`].
    pub async fn list_checkpoints(&self, job: &VirtualNode) -> Result<(Epoch, u16), ManagerError> {
        let request = Request::ListCheckpoints { node: job.compute, attempt: job.attempt, stay: job.stay };
        let client = Self { timeout: None, ..self.clone() };
        ask!(client, request, Response::Listed { epoch, spare_stay } => (epoch, spare_stay))
    }

    /// Tries for as long as it takes, and says whether the job has left this virtual node.
    pub async fn stored(&self, job: &VirtualNode, order: OrderNumber) -> bool {
        let request = Request::Stored { node: job.compute, attempt: job.attempt, stay: job.stay, order };
        Self { timeout: None, ..self.clone() }.ask(request).await.is_ok()
    }

    /// See [`Request::NoteProgress`]. Tries for as long as it takes.
    pub async fn note_progress(&self, job: &VirtualNode, report: JobReport) {
        let VirtualNode { compute: node, attempt, stay, .. } = *job;
        self.report(Request::NoteProgress { node, attempt, stay, report: report.into() }).await;
    }

    /// See [`Request::HoldSignal`].
    pub async fn hold_signal(
        &self,
        job: JobId,
        signal: i32,
        recipients: Recipients,
    ) -> Result<(), ManagerError> {
        ask!(self, Request::HoldSignal { job, signal, recipients, uid: self.uid, ticket: Wanted }, Response::Done => ())
    }

    /// Tells the manager how an order went. Tries for as long as it takes.
    pub async fn report(&self, report: Request) {
        _ = Self { timeout: None, ..self.clone() }.ask(report).await;
    }

    pub(crate) async fn join(&self, request: Request) -> Result<(NodeId, RackView), ManagerError> {
        ask!(self, request, Response::Joined { node, view } => (node, view))
    }

    async fn ask(&self, mut request: Request) -> Result<Response, ManagerError> {
        loop {
            let response =
                self.route.ask(&request, Waiting { timeout: self.timeout, explain: &*self.explain }).await?;
            match (response, request.ticket_mut()) {
                (Response::Ticket(ticket), Some(ticketing @ Wanted)) => *ticketing = Ticketing::With(ticket),
                (response, _) => return Ok(response),
            }
        }
    }
}

/// What the manager tells one incarnation of a compute node to do.
pub struct Orders {
    client: ManagerClient,
    node: NodeId,
    after: OrderNumber,
    seen: LogMark,
    fetched: VecDeque<(OrderNumber, Order)>,
}

impl Orders {
    /// Safe to cancel.
    pub async fn next(&mut self) -> (OrderNumber, Order) {
        loop {
            if let Some(order) = self.fetched.pop_front() {
                return order;
            }
            let response = self
                .client
                .ask(Request::Orders { node: self.node, after: self.after, seen: self.seen })
                .await;
            let Ok(Response::Orders(orders, mark)) = response else {
                panic!("only a compute node asks for orders, and it is never refused: {response:?}");
            };
            self.seen = mark;
            for (number, order) in orders {
                self.after = number;
                self.fetched.push_back((number, order));
            }
        }
    }
}
