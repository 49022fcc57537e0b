//! Which nodes a step runs on.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use sk_protocol::compute::ComputeRpc;
use sk_protocol::ids::NodeName;
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_protocol::size::{ByteSize, MIB};
use sk_protocol::steps::SandboxState;
use sk_transport::Service;
use tokio::time::timeout;

use super::{Step, ThisJob, lineup};
use crate::commands::slurm::srun::cpus::{self, Claim, Turn};
use crate::commands::slurm::srun::ledger::Entry;
use crate::commands::slurm::srun::sandboxes::{REACH_TIMEOUT, Sandboxes};
use crate::job::Queue;
use crate::output;
use crate::rack::Rack;

const CANDIDATES_POLL: Duration = Duration::from_secs(2);
const NODES_POLL: Duration = Duration::from_millis(500);

impl Step {
    /// For a step on one node that names none. It waits for the first of its job's nodes that has the CPUs free, takes
    /// those, and names that node. Any other step waits for CPUs once it has its nodes.
    pub(super) async fn take_free_node(
        &mut self,
        rack: &Rack,
        job: &ThisJob,
        turn: Turn,
    ) -> Result<Option<Claim>> {
        let has_choice = self.tasks.nodes == 1 && self.listed_nodes.is_empty() && job.node == job.nodes[0];
        let (Turn::Until(deadline), true) = (turn, has_choice) else { return Ok(None) };
        let Some(sandboxes) = job.sandboxes(rack)? else { return Ok(None) };
        let count = self.tasks.count as usize * self.tasks.cpus_each as usize;
        let cpus_of = |node| match node == job.node {
            true => cpus::allowed(),
            false => Ok((0..job.cpus_on(node) as usize).collect()),
        };
        let _turn = cpus::await_turn(Entry::Search, deadline)?;
        // While our own node has room, nobody need be asked.
        let (mut candidates, mut asked) = (vec![job.node], None::<Instant>);
        loop {
            let mut could_fit = false;
            for &node in candidates.iter().filter(|node| !self.excluded_nodes.contains(node)) {
                let among = cpus_of(node)?;
                could_fit |= among.len() >= count;
                let Some(claim) = Claim::try_take(job.place_of(node), among, count)? else { continue };
                if sandboxes.is_at_hand(node, &job.nodes, false).await? {
                    self.listed_nodes = vec![node];
                    return Ok(Some(claim));
                }
            }
            match asked {
                Some(_) if !could_fit => return Ok(None),
                Some(_) => cpus::pause(deadline)?,
                None => {}
            }
            if asked.is_none_or(|asked| asked.elapsed() > CANDIDATES_POLL) {
                let states = sandboxes.states(None).await?;
                (candidates, asked) = (lineup_of(job, Some(&sandboxes), None).await?, Some(Instant::now()));
                candidates.retain(|node| states.get(node).is_none_or(SandboxState::is_open));
            }
        }
    }

    /// Returns the step's nodes and the job's lineup. It chooses again if the lineup has changed, or a node's drain has begun.
    pub(super) async fn claim_nodes(
        &self,
        rack: &Rack,
        job: &ThisJob,
        sandboxes: Option<&Sandboxes>,
    ) -> Result<(Vec<NodeName>, Vec<NodeName>)> {
        let (mut refusals, mut change) = (0, None);
        loop {
            let lineup = lineup_of(job, sandboxes, change.take()).await?;
            let has_shrunk = lineup.len() < job.nodes.len();
            let most = if self.may_crowd && has_shrunk { lineup.len() } else { usize::MAX };
            let wanted = most.min(self.tasks.nodes as usize);
            let mut fixed = Vec::new();
            for node in lineup::follow(&lineup, &job.nodes, &self.listed_nodes).into_iter().chain([job.node])
            {
                if fixed.len() < wanted && !fixed.contains(&node) && !self.excluded_nodes.contains(&node) {
                    fixed.push(node);
                }
            }
            let mut own = lineup.clone();
            own.retain(|node| !fixed.contains(node) && !self.excluded_nodes.contains(node));
            let mut nodes = fixed.clone();
            if let Some(sandboxes) = sandboxes.filter(|_| nodes.len() < wanted) {
                nodes.extend(
                    sandboxes.at_hand(&own, wanted - nodes.len(), &job.nodes, self.is_whole_job).await?,
                );
            }
            if nodes.len() < wanted {
                nodes = self.add_nodes(rack, job, nodes, wanted).await?;
            }
            let others = nodes.iter().filter(|node| !job.nodes.contains(node) && !lineup.contains(node));
            if let Err(refusal) = claim(rack, others.copied().collect()).await? {
                refusals += 1;
                if refusals == 2 {
                    output::notice(format_args!("waiting: {refusal}"));
                }
                tokio::time::sleep(NODES_POLL).await;
                continue;
            }
            own.truncate(wanted - fixed.len());
            let next = lineup::after_choice(&lineup, job.nodes.len(), &own, &nodes[fixed.len()..]);
            if sandboxes.is_none() || !job.has_lineup || next == lineup {
                return Ok((nodes, lineup));
            }
            change = Some((lineup, next));
        }
    }

    /// Asks the managers for more. It takes the job's own, and then those within reach that have the most CPUs to spare.
    async fn add_nodes(
        &self,
        rack: &Rack,
        job: &ThisJob,
        mut nodes: Vec<NodeName>,
        wanted: usize,
    ) -> Result<Vec<NodeName>> {
        let queue = Queue::connect(rack)?;
        let excluded =
            [queue.manager.job(job.id).await?.resources.excluded, self.excluded_nodes.clone()].concat();
        let mut has_explained = false;
        loop {
            let mut others = queue.compute_nodes().await?;
            others.retain(|node| !excluded.contains(&node.name) && !nodes.contains(&node.name));
            // A job must not go on as if a step had merely failed, only because a node is away.
            let may_wait = wanted <= nodes.len() + others.len();
            // A draining node will do if it is kept for this job.
            let is_up = |node: &NodeInfo| {
                node.state == NodeState::Up
                    || (node.state == NodeState::Draining && job.nodes.contains(&node.name))
            };
            let is_short =
                may_wait && nodes.len() + others.iter().filter(|node| is_up(node)).count() < wanted;
            for node in std::mem::take(&mut others) {
                let is_kept = async || queue.while_rack_is_up(queue.manager.claim(vec![node.name])).await;
                if is_up(&node) || (is_short && node.state == NodeState::Draining && is_kept().await?.is_ok())
                {
                    others.push(node);
                }
            }
            let found = nodes.len() + others.len();
            if found >= wanted || (self.may_crowd && found > 0) {
                others.sort_by_key(|node| {
                    let place = job.nodes.iter().position(|&own| own == node.name).unwrap_or(usize::MAX);
                    (!is_up(node), place, i64::from(node.allocated_cpus) - i64::from(node.cpus))
                });
                let own = if self.is_whole_job { &[] } else { &job.nodes[..] };
                nodes.extend(first_in_reach(&queue, &others, own, wanted - nodes.len()).await);
                return Ok(nodes);
            }
            let shortage = format!("the step needs {wanted} compute nodes, and {found} are up");
            ensure!(may_wait, shortage);
            if !std::mem::replace(&mut has_explained, true) {
                output::notice(format_args!("waiting: {shortage}"));
            }
            tokio::time::sleep(NODES_POLL).await;
        }
    }
}

/// The job's lineup, after the change if that was taken.
async fn lineup_of(
    job: &ThisJob,
    sandboxes: Option<&Sandboxes>,
    change: Option<(Vec<NodeName>, Vec<NodeName>)>,
) -> Result<Vec<NodeName>> {
    match sandboxes.filter(|_| job.has_lineup) {
        Some(sandboxes) => sandboxes.lineup(change).await,
        None => Ok(job.nodes.clone()),
    }
}

/// The most that the job has grown to or may grow to, if that is more than it began with.
pub(super) async fn grown_memory(rack: &Rack, job: &ThisJob) -> Result<Option<ByteSize>> {
    let queue = Queue::connect(rack)?;
    // A process that has given up root's rights is not shown its job.
    let resources = queue.while_rack_is_up(queue.manager.job(job.id)).await?.ok().map(|job| job.resources);
    // The job's variable is rounded down to a whole MiB.
    Ok(resources.map(|it| it.memory_max.unwrap_or(it.memory)).filter(|most| most.0 >= job.memory.0 + MIB))
}

/// Keeps nodes from outside the job from being drained. The inner error is a refusal.
async fn claim(rack: &Rack, nodes: Vec<NodeName>) -> Result<Result<(), String>> {
    if nodes.is_empty() {
        return Ok(Ok(()));
    }
    let queue = Queue::connect(rack)?;
    Ok(queue.while_rack_is_up(queue.manager.claim(nodes)).await?.map_err(|refusal| refusal.to_string()))
}

/// Makes up the count with nodes that do not answer, if too few do. Silence never costs one of the job's `own` its place.
async fn first_in_reach(queue: &Queue, nodes: &[NodeInfo], own: &[NodeName], count: usize) -> Vec<NodeName> {
    let (mut reached, mut silent) = (Vec::new(), Vec::new());
    let mut answers = stream::iter(nodes)
        .map(async |node| {
            let link = queue.endpoint.connect(node.name, &node.address, Service::of::<ComputeRpc>());
            let is_taken = nodes.len() <= count || own.contains(&node.name);
            (node.name, is_taken || matches!(timeout(REACH_TIMEOUT, link).await, Ok(Ok(_))))
        })
        .buffered(count + 1);
    while reached.len() < count
        && let Some((node, has_answered)) = answers.next().await
    {
        if has_answered { reached.push(node) } else { silent.push(node) }
    }
    reached.into_iter().chain(silent).take(count).collect()
}
