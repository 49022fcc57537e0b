//! Which nodes a step runs on.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use sk_protocol::compute::ComputeRpc;
use sk_protocol::ids::NodeName;
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_transport::Service;
use tokio::time::timeout;

use super::{Step, ThisJob, lineup};
use crate::commands::slurm::srun::sandboxes::{REACH_TIMEOUT, Sandboxes};
use crate::job::Queue;
use crate::output;
use crate::rack::Rack;

const NODES_POLL: Duration = Duration::from_millis(500);

impl Step {
    /// Returns the step's nodes and the job's lineup. It chooses again if the lineup has changed, or a node's drain has begun.
    pub(super) async fn claim_nodes(
        &self,
        rack: &Rack,
        job: &ThisJob,
        sandboxes: Option<&Sandboxes>,
    ) -> Result<(Vec<NodeName>, Vec<NodeName>)> {
        let (mut refusals, mut change) = (0, None);
        loop {
            let lineup = match sandboxes {
                Some(sandboxes) => sandboxes.lineup(change.take()).await?,
                None => job.nodes.clone(),
            };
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
                nodes.extend(sandboxes.at_hand(own.clone(), &job.nodes).await?);
                nodes.truncate(wanted);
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
            if sandboxes.is_none() || next == lineup {
                return Ok((nodes, lineup));
            }
            change = Some((lineup, next));
        }
    }

    /// Asks the managers for more. Of those within reach it takes the job's own, and then those that have the most CPUs to spare.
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
                nodes.extend(first_in_reach(&queue, &others, wanted - nodes.len()).await);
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

/// Keeps nodes from outside the job from being drained. The inner error is a refusal.
async fn claim(rack: &Rack, nodes: Vec<NodeName>) -> Result<Result<(), String>> {
    if nodes.is_empty() {
        return Ok(Ok(()));
    }
    let queue = Queue::connect(rack)?;
    Ok(queue.while_rack_is_up(queue.manager.claim(nodes)).await?.map_err(|refusal| refusal.to_string()))
}

/// Makes up the count with nodes that do not answer, if too few do.
async fn first_in_reach(queue: &Queue, nodes: &[NodeInfo], count: usize) -> Vec<NodeName> {
    let (mut reached, mut silent) = (Vec::new(), Vec::new());
    let mut answers = stream::iter(nodes)
        .map(async |node| {
            let link = queue.endpoint.connect(node.name, &node.address, Service::of::<ComputeRpc>());
            (node.name, nodes.len() <= count || matches!(timeout(REACH_TIMEOUT, link).await, Ok(Ok(_))))
        })
        .buffered(count + 1);
    while reached.len() < count
        && let Some((node, has_answered)) = answers.next().await
    {
        if has_answered { reached.push(node) } else { silent.push(node) }
    }
    reached.into_iter().chain(silent).take(count).collect()
}
