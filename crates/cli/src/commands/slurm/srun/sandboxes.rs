//! How a step reaches the other nodes of a job that has [sandboxes](sk_protocol::steps).

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures::future::join_all;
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

    /// Those of the job's nodes that a step can have without asking the managers, in the given order.
    ///
    /// A node that has had a step is among them even if it has failed. No other has the files that were left there.
    /// So is a stand-in, which was chosen for a step.
    pub async fn at_hand(&self, nodes: Vec<NodeName>, held: &[NodeName]) -> Result<Vec<NodeName>> {
        let states = self.states(None).await?;
        let is_at_hand = async |node: NodeName| match states.get(&node) {
            _ if !held.contains(&node) => true,
            Some(SandboxState::Empty(_)) => {
                matches!(
                    timeout(REACH_TIMEOUT, self.dial(node, Service::of::<ComputeRpc>())).await,
                    Ok(Ok(_))
                )
            }
            state => state.is_none_or(SandboxState::has_been_entered),
        };
        let answers = join_all(nodes.iter().copied().map(is_at_hand)).await;
        Ok(nodes
            .into_iter()
            .zip(answers)
            .filter_map(|(node, is_at_hand)| is_at_hand.then_some(node))
            .collect())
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
        let reason = outcome.reason.unwrap_or_default();
        self.ask(Request::TasksLost { state: outcome.state, reason }).await?;
        // The script must not go on as if the step had merely failed, so we wait to be killed along with it.
        std::future::pending().await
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
                    match self.knock(node, sandbox).await {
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

    async fn states(&self, entering: Option<AttemptId>) -> Result<BTreeMap<NodeName, SandboxState>> {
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
