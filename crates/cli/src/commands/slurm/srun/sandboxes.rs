//! How a step reaches the other nodes of a job that has [sandboxes](sk_protocol::steps).

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures::future::try_join_all;
use sk_protocol::compute::ComputeRpc;
use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::job::{Exit, JobState, Outcome, Program};
use sk_protocol::steps::{Request, Response, STEP_SERVICE, SandboxState, StepsRpc};
use sk_sys::launch::die_of;
use sk_transport::{AsyncLink, Service};
use tokio::time::{sleep, timeout};

use crate::job::signals::Signals;
use crate::job::{Queue, attached};
use crate::output;
use crate::rack::Rack;

pub const REACH_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// While a node is silent, so often we ask whether its sandbox has failed.
const STATE_POLL_PERIOD: Duration = Duration::from_millis(200);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// The job's first node may hear of a node's return later than the managers do, but not by this much.
const RETURN_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Sandboxes {
    queue: Queue,
    attempt: AttemptId,
    first_node: NodeName,
}

/// A link on which the node has said that it takes the step.
struct Admission {
    link: AsyncLink,
    sandbox: AttemptId,
    step: u64,
}

impl Sandboxes {
    pub fn new(rack: &Rack, attempt: AttemptId, first_node: NodeName) -> Result<Self> {
        Ok(Self { queue: Queue::connect(rack)?, attempt, first_node })
    }

    pub async fn next_number(&self) -> Result<u32> {
        match self.ask(Request::NextNumber).await? {
            Response::Number(number) => Ok(number),
            other => bail!("{} answered {other:?}", self.first_node),
        }
    }

    /// The job's lineup, after the change if that was taken.
    pub async fn lineup(&self, change: Option<(Vec<NodeName>, Vec<NodeName>)>) -> Result<Vec<NodeName>> {
        match self.ask(Request::Lineup { change }).await? {
            Response::Lineup(lineup) => Ok(lineup),
            other => bail!("{} answered {other:?}", self.first_node),
        }
    }

    /// The first `count` of these nodes of the lineup that a step can have without asking the managers.
    pub async fn at_hand(
        &self,
        nodes: &[NodeName],
        count: usize,
        held: &[NodeName],
        is_starting: bool,
    ) -> Result<Vec<NodeName>> {
        let (mut found, mut rest) = (Vec::new(), nodes);
        while found.len() < count && !rest.is_empty() {
            let asked = rest.split_off(..rest.len().min(count - found.len())).expect("there are so many");
            let answers =
                try_join_all(asked.iter().map(|&node| self.is_at_hand(node, held, is_starting))).await?;
            found.extend(
                asked.iter().zip(answers).filter_map(|(&node, is_at_hand)| is_at_hand.then_some(node)),
            );
        }
        Ok(found)
    }

    /// A node that has had a step is at hand even if it has failed. No other has the files that were left there.
    /// So is a stand-in, which was chosen for a step.
    ///
    /// Any other loses its place only once its sandbox is known to have failed. While it is merely silent, this waits.
    /// But a job that `is_starting` with this step keeps off a node that it cannot reach, as a new `run` does.
    pub async fn is_at_hand(&self, node: NodeName, held: &[NodeName], is_starting: bool) -> Result<bool> {
        let (grace, mut silent) = (Duration::from_secs(self.queue.config.grace_seconds), Duration::ZERO);
        while held.contains(&node) {
            let state = self.state_of(node, None).await?;
            let SandboxState::Empty(_) = state else { return Ok(state.has_been_entered()) };
            let (began, dial) = (Instant::now(), self.dial(node, Service::of::<ComputeRpc>()));
            if is_starting {
                return Ok(matches!(timeout(REACH_TIMEOUT, dial).await, Ok(Ok(_))));
            }
            let error = tokio::select! {
                link = dial => match link {
                    Ok(_) => break,
                    Err(error) => error,
                },
                () = self.await_change(node, &state) => continue,
            };
            silent += LONGEST_PAUSE + began.elapsed().min(CALL_TIMEOUT);
            if silent > grace {
                return self.end_job(JobState::NodeFail, format!("{node} cannot be reached: {error}")).await;
            }
            _ = timeout(LONGEST_PAUSE, self.await_change(node, &state)).await;
        }
        Ok(true)
    }

    async fn await_change(&self, node: NodeName, seen: &SandboxState) {
        loop {
            sleep(STATE_POLL_PERIOD).await;
            if self.state_of(node, None).await.ok().as_ref() != Some(seen) {
                return;
            }
        }
    }

    /// The script must not go on as if the step had merely failed, so we wait to be killed along with it.
    async fn end_job<T>(&self, state: JobState, reason: String) -> Result<T> {
        self.ask(Request::TasksLost { state, reason }).await?;
        std::future::pending().await
    }

    /// Runs the program on one of the job's nodes, with our streams and signals. If it is lost there, so is the job.
    pub async fn run_on(&self, node: NodeName, program: Program) -> Result<Exit> {
        let mut signals = Signals::catch(program.ignored_signals)?;
        let admission = tokio::select! {
            admission = self.await_admission(node) => admission?,
            signal = signals.next_fatal() => die_of(signal),
        };
        let outcome = match admission {
            Ok(admission) => self.follow(node, admission, program, &mut signals).await?,
            Err(reason) => Outcome::killed(JobState::NodeFail, reason),
        };
        if outcome.state == JobState::Completed {
            outcome.reason.inspect(|reason| output::notice(format_args!("on {node}: {reason}")));
            return Ok(outcome.exit);
        }
        self.end_job(outcome.state, outcome.reason.unwrap_or_default()).await
    }

    /// The inner error says why the node is given up.
    async fn await_admission(&self, node: NodeName) -> Result<Result<Admission, String>> {
        let grace = Duration::from_secs(self.queue.config.grace_seconds);
        let (mut pause, mut down, mut silent) = (FIRST_PAUSE, Duration::ZERO, Duration::ZERO);
        loop {
            let state = self.state_of(node, None).await?;
            down = if state == SandboxState::NodeDown { down + pause } else { Duration::ZERO };
            match state {
                SandboxState::Lost { reason } => return Ok(Err(reason)),
                SandboxState::NodeDown if down > RETURN_TIMEOUT => return Ok(Err(format!("{node} is down"))),
                SandboxState::NodeDown | SandboxState::Opening => {}
                SandboxState::Empty(sandbox) | SandboxState::Entered(sandbox) => {
                    let began = Instant::now();
                    let answer = tokio::select! {
                        answer = self.knock(node, sandbox) => answer,
                        () = self.await_change(node, &state) => continue,
                    };
                    match answer {
                        Ok(Some(admission)) => {
                            let entered = SandboxState::Entered(sandbox);
                            if state == entered || self.state_of(node, Some(sandbox)).await? == entered {
                                return Ok(Ok(admission));
                            }
                        }
                        Ok(None) => silent = Duration::ZERO,
                        Err(error) if silent > grace => {
                            return Ok(Err(format!("{node} cannot be reached: {error}")));
                        }
                        // A try that has met a suspension of the job counts only for so much.
                        Err(_) => silent += pause + began.elapsed().min(CALL_TIMEOUT),
                    }
                }
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Gives `None` if the node can be reached, but does not take the step now.
    async fn knock(&self, node: NodeName, sandbox: AttemptId) -> io::Result<Option<Admission>> {
        let mut link = self.dial(node, STEP_SERVICE).await?;
        let answer = async {
            link.send(&sandbox).await?;
            link.receive().await
        };
        let step = timeout(CALL_TIMEOUT, answer).await.ok().and_then(Result::ok).flatten();
        Ok(step.map(|step| Admission { link, sandbox, step }))
    }

    async fn follow(
        &self,
        node: NodeName,
        Admission { link, sandbox, step }: Admission,
        program: Program,
        signals: &mut Signals,
    ) -> Result<Outcome> {
        let verdict = async || match self.state_of(node, None).await {
            Ok(SandboxState::Lost { reason }) => Some(Outcome::killed(JobState::NodeFail, reason)),
            _ => None,
        };
        let dial = async |service| self.dial(node, service).await;
        let told = attached::follow_step(&self.queue, link, (sandbox, step), program, signals, dial, verdict);
        let broken = || Outcome::killed(JobState::NodeFail, format!("the link to {node} broke"));
        Ok(told.await?.unwrap_or_else(broken))
    }

    async fn state_of(&self, node: NodeName, entering: Option<AttemptId>) -> Result<SandboxState> {
        if node == self.first_node {
            return Ok(SandboxState::Entered(self.attempt));
        }
        self.states(entering).await?.remove(&node).with_context(|| format!("{node} is not the job's"))
    }

    pub async fn states(&self, entering: Option<AttemptId>) -> Result<BTreeMap<NodeName, SandboxState>> {
        match self.ask(Request::Sandboxes { entering }).await? {
            Response::Sandboxes(states) => Ok(states),
            other => bail!("{} answered {other:?}", self.first_node),
        }
    }

    /// Waits for as long as the job's first node is silent. If that node has failed, we are killed with the job.
    async fn ask(&self, request: Request) -> Result<Response> {
        let client =
            self.queue.endpoint.client::<StepsRpc>(self.first_node, self.address_of(self.first_node));
        loop {
            match client.call((self.attempt, request.clone()), CALL_TIMEOUT).await {
                Ok(answer) => return answer.map_err(|refusal| anyhow!(refusal)),
                Err(_) => sleep(LONGEST_PAUSE).await,
            }
        }
    }

    async fn dial(&self, node: NodeName, service: Service) -> io::Result<AsyncLink> {
        self.queue.endpoint.connect(node, self.address_of(node), service).await?.into_async()
    }

    /// Only for messages. Inside a job it is the compute node that connects, and it goes by the name.
    fn address_of(&self, node: NodeName) -> &str {
        self.queue.config.nodes.get(&node).map_or("", |node| &node.address)
    }
}
