//! Turns a job's options into the least that it needs, the nodes that it may use, and the rules by which it may grow.

use anyhow::{Context, Result, bail, ensure};
use sk_protocol::job::{LAYOUTS_SINCE, MemoryRule, Resources, Sizing, Tasks};
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_protocol::size::{ByteSize, GIB, MIB};

use super::{JobOptions, TaskOptions};
use crate::job::Queue;

const DEFAULT_TASK_MEMORY: ByteSize = ByteSize(GIB);
/// Of a longer range of nodes only the start is kept, since the managers bound the size of a job's record.
const NODE_COUNTS_MAX: usize = 2048;

pub struct Size {
    pub tasks: Tasks,
    /// Those of the job's first node.
    pub resources: Resources,
    pub sizing: Sizing,
}

impl Size {
    pub async fn asked_for(
        job: &JobOptions,
        options: &TaskOptions,
        queue: &Queue,
        default_per_cpu: Option<ByteSize>,
    ) -> Result<Self> {
        let (cpus_each, listed) = (job.cpus.unwrap_or(1), job.listed_nodes());
        let excluded = job.exclude.clone().map(|list| list.0).unwrap_or_default();
        if let Some(node) = listed.iter().find(|node| excluded.contains(node)) {
            bail!("{node} is named by -w and is excluded by -x; leave it out of one of them");
        }
        let lay_out = |fit| options.lay_out(cpus_each, Some(listed.len() as u32).filter(|&n| n > 0), fit);
        let (mut tasks, is_exclusive) = (lay_out(1), options.exclusive.is_some());
        let mut resources = Resources {
            memory_max: job.mem_max,
            cache: job.cache,
            // A job that cannot use all the nodes that it lists may begin on any of them.
            node: listed.first().copied().filter(|_| listed.len() <= tasks.nodes as usize),
            listed: if listed.len() > 1 { listed.into() } else { Vec::new() },
            excluded,
            is_exclusive,
            ..Resources::default()
        };
        let is_plain =
            tasks.count == 1 && !is_exclusive && listed.len() <= 1 && more_nodes(options, tasks).is_empty();
        // Most jobs are one task, and need not ask what the rack is like.
        let mut nodes = if is_plain { Vec::new() } else { queue.compute_nodes().await? };
        nodes.retain(|node| !resources.excluded.contains(&node.name));
        let largest = nodes.iter().filter(|it| resources.may_begin_on(it.name)).map(|it| it.cpus).max();
        if !is_plain {
            ensure!(
                largest != Some(0),
                "no compute node that the job may use has joined the rack yet; try again later"
            );
            tasks = lay_out(largest.unwrap_or(0) / cpus_each);
            options.check_per_node(tasks)?;
            ensure!(
                tasks.nodes as usize <= nodes.len().max(1),
                "{} tasks on {} nodes can never fit: the job may use {} compute nodes; ask for fewer",
                tasks.count,
                tasks.nodes,
                nodes.len()
            );
        }

        resources.cpus = tasks.most_on_a_node().checked_mul(cpus_each).context("that is too many CPUs")?;
        resources.cpus = resources.cpus.max(options.mincpus.unwrap_or(0));
        let mem = job.mem.filter(|size| size.0 > 0);
        let memory = match (mem, job.mem_per_cpu.or(default_per_cpu)) {
            (Some(_), _) => MemoryRule::Fixed,
            (_, Some(each)) => MemoryRule::PerCpu(each),
            _ => MemoryRule::PerTask(DEFAULT_TASK_MEMORY),
        };
        let (more_nodes, mut sizing) = (more_nodes(options, tasks), Sizing::default());
        let needs_layouts = is_exclusive || listed.len() > 1 || !more_nodes.is_empty();
        if needs_layouts && queue.while_rack_is_up(queue.manager.view()).await??.version < LAYOUTS_SINCE {
            settle_for_version_14(&mut resources, tasks, &nodes);
        } else if needs_layouts {
            let tasks_per_node = options.ntasks.is_none().then(|| options.ntasks_per_node.unwrap_or(1));
            sizing = Sizing { more_nodes, tasks_per_node, memory };
        }
        resources.memory = memory.size(resources.cpus, tasks.most_on_a_node()).or(mem).unwrap_or_default();
        if mem != job.mem {
            // Under Slurm, zero means all of a node's memory. Memory is the rack's, and one job must not reserve it all.
            queue.require_version(Resources::GROWTH_SINCE, "--mem=0").await?;
            let rack_bytes = queue.while_rack_is_up(queue.manager.leaders_status()).await??.reservable_bytes;
            let share = ByteSize(rack_bytes / u64::from(tasks.nodes) / MIB * MIB);
            if share.0 > 0 && share < resources.memory {
                (resources.memory, sizing.memory) = (share, MemoryRule::Fixed);
            }
            resources.memory_max.get_or_insert(share.max(resources.memory));
        }
        if let Some(most) = job.mem_max {
            let is_asked_for = mem.or(job.mem_per_cpu).is_some();
            ensure!(
                most >= resources.memory || !is_asked_for,
                "--mem-max {most} is less than the {} that the job is to start with; raise it, or lower --mem",
                resources.memory
            );
            if most < resources.memory {
                (resources.memory, sizing.memory) = (most, MemoryRule::Fixed);
            }
            queue.require_version(Resources::GROWTH_SINCE, "--mem-max").await?;
        }
        Ok(Self { tasks, resources, sizing })
    }
}

/// The numbers in the job's `-N` that are above its least. No node is left without a task.
fn more_nodes(options: &TaskOptions, least: Tasks) -> Vec<u32> {
    // The managers would size such a job's nodes by its tasks alone, and forget `--mincpus`.
    let takes_least = options.use_min_nodes || options.mincpus.is_some_and(|cpus| cpus > least.cpus_each);
    let counts = options.nodes.iter().filter(|_| !takes_least).flat_map(|counts| &counts.0);
    let is_useful = |&count: &u32| count > least.nodes && options.ntasks.is_none_or(|tasks| count <= tasks);
    counts.copied().filter(is_useful).take(NODE_COUNTS_MAX).collect()
}

/// Until the rack has been upgraded, its managers know only one required node, excluded ones, and one number of CPUs.
fn settle_for_version_14(resources: &mut Resources, tasks: Tasks, nodes: &[NodeInfo]) {
    let listed = std::mem::take(&mut resources.listed);
    if !listed.is_empty() {
        let mut others: Vec<_> = nodes.iter().filter(|node| !listed.contains(&node.name)).collect();
        others.sort_by_key(|node| {
            (node.state != NodeState::Up, i64::from(node.allocated_cpus) - i64::from(node.cpus))
        });
        let lacking = (tasks.nodes as usize).saturating_sub(listed.len());
        resources.excluded.extend(others.iter().skip(lacking).map(|node| node.name));
    }
    if std::mem::take(&mut resources.is_exclusive) {
        let sizes = nodes.iter().filter(|node| resources.may_begin_on(node.name)).map(|node| node.cpus);
        resources.cpus = sizes.fold(resources.cpus, u32::max);
    }
}
