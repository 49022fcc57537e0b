//! What a step is, and how its tasks are dealt out to nodes.

mod copying;
mod family;
mod image;
mod lineup;
mod nodes;
mod notes;
mod streams;
mod tasks;

use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sk_compute::FileNaming;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::{AttemptId, JobId, NodeName};
use sk_protocol::job::{ArrayTask, Exit, JobInfo, Program, Tasks};
use sk_protocol::size::{ByteSize, MIB};
use sk_protocol::steps::{ATTEMPT_VARIABLE, LINEUP_VARIABLE};

use self::image::ImageEntries;
pub use self::image::own_image;
use self::streams::Streams;
use self::tasks::{Children, Patience};
use super::cpus::{self, Claim, Turn};
use super::ledger::{Entry, Ledger};
use super::numbers;
use super::sandboxes::Sandboxes;
use crate::job::syntax::NodeList;
use crate::rack::Rack;

/// As the file for a step's errors, this keeps them with those of its `srun`.
pub const OWN_ERRORS: &str = "/dev/stderr";

#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    pub tasks: Tasks,
    pub listed_nodes: Vec<NodeName>,
    pub excluded_nodes: Vec<NodeName>,
    /// Nobody asked for that number of nodes, so with fewer at hand the tasks share CPUs.
    pub may_crowd: bool,
    /// It was planned before its job had nodes, and is to have all the tasks and nodes that the job then got.
    #[serde(default)]
    pub fills_job: bool,
    /// For each node outside the job's own. The default is the job's own.
    pub memory: Option<ByteSize>,
    pub binds_tasks: bool,
    /// Nobody has said how many CPUs a task is to have. So where the job has CPUs to spare, its tasks are not bound.
    #[serde(default)]
    pub uses_spare_cpus: bool,
    /// As given by `--ntasks-per-node`.
    #[serde(default)]
    pub tasks_per_node: Option<u32>,
    pub overlaps: bool,
    pub seconds: Option<u64>,
    #[serde(with = "sk_protocol::path_bytes::optional")]
    pub input: Option<PathBuf>,
    #[serde(with = "sk_protocol::path_bytes::optional")]
    pub output: Option<PathBuf>,
    #[serde(with = "sk_protocol::path_bytes::optional")]
    pub error: Option<PathBuf>,
    pub appends: bool,
    pub labels_lines: bool,
    pub is_unbuffered: bool,
    pub ends_on_failure: bool,
    /// The other tasks are killed so long after the first has ended.
    #[serde(default)]
    pub wait_seconds: Option<u64>,
    /// It fails unless it gets its CPUs within this time.
    #[serde(default)]
    pub immediate_seconds: Option<u64>,
    /// In place of its program's.
    #[serde(default)]
    pub name: Option<String>,
    /// An `srun` outside any job has started it. So no script has been told of the job's nodes, and none has run anything.
    #[serde(default)]
    pub is_whole_job: bool,
    /// For the `srun` on each other node, which runs only that node's tasks.
    pub part: Option<Part>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    number: u32,
    head: Option<JobId>,
    nodes: Vec<NodeName>,
    /// The variables of the step's own job that its child job has replaced.
    variables: Vec<(String, String)>,
    #[serde(default)]
    image: ImageEntries,
    /// Only the step's first `srun` needs these.
    #[serde(skip)]
    stand_ins: Vec<NodeName>,
    /// How far the step's memory may grow on a node outside its job's.
    #[serde(skip)]
    memory_max: Option<ByteSize>,
}

/// From our own variables, since some tools remove Slurm's.
pub struct ThisJob {
    pub id: JobId,
    node: NodeName,
    /// The node that its variables name. They stay as they are when it moves.
    first_node: NodeName,
    /// All the nodes that it holds, beginning with the one that runs its script.
    nodes: Vec<NodeName>,
    /// Its attempt, if it has a sandbox on each other node. We may be in one of those.
    sandboxed: Option<AttemptId>,
    /// Whether its first node keeps a lineup.
    has_lineup: bool,
    pub tasks: Tasks,
    /// For each of `nodes` in turn.
    cpus: Vec<u32>,
    memory: ByteSize,
}

impl ThisJob {
    /// For an `srun` outside the job. As under Slurm, its step has a task on each node unless it asks for others.
    pub fn visited(job: &JobInfo) -> Option<Self> {
        let (nodes, cpus): (Vec<_>, _) = (job.nodes().collect(), job.resources.cpus);
        let count = nodes.len() as u32;
        let tasks = Tasks { count, nodes: count, ..job.tasks.unwrap_or(Tasks::one(cpus)) };
        Some(Self {
            id: job.attempt.job,
            first_node: *nodes.first()?,
            node: *nodes.first()?,
            nodes,
            sandboxed: None,
            has_lineup: false,
            tasks,
            cpus: job.resources.cpus_by_node(count).collect(),
            memory: job.resources.memory,
        })
    }

    pub fn sandboxes(&self, rack: &Rack) -> Result<Option<Sandboxes>> {
        self.sandboxed.map(|attempt| Sandboxes::new(rack, attempt, self.nodes[0])).transpose()
    }

    /// On a node that the job does not hold, a step may have as many as on the first.
    pub fn cpus_on(&self, node: NodeName) -> u32 {
        self.cpus[self.nodes.iter().position(|&own| own == node).unwrap_or(0)]
    }

    pub fn most_cpus(&self) -> u32 {
        self.cpus.iter().copied().max().unwrap_or(0)
    }

    /// Its nodes that have too few CPUs for such a task.
    pub fn nodes_smaller_than(&self, cpus_each: u32) -> Vec<NodeName> {
        self.nodes.iter().copied().filter(|&node| self.cpus_on(node) < cpus_each).collect()
    }

    /// The number by which the ledger knows one of the job's nodes, or a stand-in.
    fn place_of(&self, node: NodeName) -> usize {
        self.nodes.iter().position(|&own| own == node).unwrap_or(self.nodes.len() + usize::from(node.index))
    }

    /// A script that names its node by a variable means the one that it has moved to.
    pub fn follow_move(&self, listed: &mut [NodeName]) {
        if !listed.contains(&self.node) {
            listed.iter_mut().filter(|node| **node == self.first_node).for_each(|node| *node = self.node);
        }
    }

    pub fn from_environment() -> Option<Self> {
        fn fact<T: FromStr>(name: &str) -> Option<T> {
            std::env::var(format!("SPLITKERNEL_{name}")).ok()?.parse().ok()
        }
        let tasks = Tasks {
            count: fact("NTASKS")?,
            nodes: fact("JOB_NUM_NODES")?,
            cpus_each: fact("CPUS_PER_TASK")?,
        };
        let memory = ByteSize(fact::<u64>("MEM_PER_NODE")? * MIB);
        let NodeList(mut nodes) = fact("JOB_NODELIST")?;
        let (id, listed) = (JobId(fact("JOB_ID")?), *nodes.first()?);
        let node = rustix::system::uname().nodename().to_string_lossy().parse().unwrap_or(listed);
        let attempt = std::env::var(ATTEMPT_VARIABLE).ok().and_then(|number| number.parse().ok());
        // A job on several nodes never moves.
        let first_node = if attempt.is_some() { node } else { std::mem::replace(&mut nodes[0], node) };
        Some(Self {
            id,
            first_node,
            node,
            sandboxed: attempt.map(|attempt| AttemptId { job: id, attempt }),
            has_lineup: std::env::var_os(LINEUP_VARIABLE).is_some(),
            tasks,
            cpus: fact::<String>("JOB_CPUS_PER_NODE")
                .and_then(|list| from_short_form(&list, nodes.len()))
                .or_else(|| Some(vec![fact("CPUS_ON_NODE")?; nodes.len()]))?,
            nodes,
            memory,
        })
    }
}

impl Step {
    /// Gives a step that is to fill its job the size and the nodes that the job has.
    pub fn settled_in(mut self, job: &ThisJob) -> Self {
        if std::mem::take(&mut self.fills_job) {
            (self.tasks, self.memory) = (job.tasks, None);
            self.binds_tasks &= job.tasks.count > 1;
            self.listed_nodes.retain(|node| job.nodes.contains(node));
        }
        self
    }

    /// Whether its first task may simply take our place.
    pub fn is_plain_on(&self, job: &ThisJob) -> bool {
        self.seconds.is_none()
            && self.listed_nodes.first().is_none_or(|&first| first == job.node)
            && !self.excluded_nodes.contains(&job.node)
    }

    pub async fn run(mut self, rack: &Rack, job: &ThisJob, mut program: Program) -> Result<Exit> {
        let is_first = self.part.is_none();
        let patience = self.immediate_seconds.filter(|_| is_first).map(Duration::from_secs);
        let deadline = patience.and_then(|patience| Instant::now().checked_add(patience));
        let turn = if self.overlaps { Turn::None } else { Turn::Until(deadline) };
        let only_claim = if is_first { self.take_free_node(rack, job, turn).await? } else { None };
        let part = match self.part.take() {
            Some(part) => part,
            None => self.plan(rack, job, &program).await?,
        };
        program.environment.retain(|(key, _)| !key.to_string_lossy().starts_with("SLURM_"));
        part.variables.iter().for_each(|(key, value)| program.set_variable(key, Some(value)));
        name_node(&mut program, job.node);
        let (ledger, is_child_job) = (Ledger::open()?, !is_first && job.sandboxed.is_none());
        if !is_first {
            part.image.check_not_replaced_in("/".as_ref())?;
            part.head.filter(|_| is_child_job).map(|head| ledger.lock(Entry::Head(head))).transpose()?;
            // This node has temporary folders of its own.
            if program.variable("TMPDIR").is_some_and(|folder| std::fs::create_dir_all(folder).is_err()) {
                program.set_variable("TMPDIR", Some("/tmp"));
            }
        }
        let own = part.nodes.iter().position(|&node| node == job.node).map(|number| number as u32);
        let ranks = own.map_or(0..0, |number| ranks_on(self.tasks, number));
        program.set_variable(
            "SLURM_GTIDS",
            Some(Vec::from_iter(ranks.clone().map(|rank| rank.to_string())).join(",")),
        );
        let cpus_here = cpus::allowed()?.len();
        if !is_first && !is_child_job {
            let held = if job.nodes.contains(&job.node) { job.cpus_on(job.node) } else { cpus_here as u32 };
            for key in ["SLURM_CPUS_ON_NODE", "SPLITKERNEL_CPUS_ON_NODE"] {
                program.set_variable(key, Some(held.to_string()));
            }
        }
        let cpus_wanted = ranks.len() * self.tasks.cpus_each as usize;
        let (claim, _elsewhere) = match only_claim {
            Some(claim) if own.is_some() => (claim, Vec::new()),
            Some(claim) => (Claim::take(0, turn)?, vec![claim]),
            None if is_first => (Claim::take(cpus_wanted, turn)?, self.claim_other_nodes(job, &part, turn)?),
            None => (Claim::take(cpus_wanted, turn)?, Vec::new()),
        };
        let binds_tasks = self.binds_tasks && !(self.uses_spare_cpus && cpus_wanted < cpus_here);

        let mut naming = naming_of(&program, job, part.number);
        let mut children = Children::new(Streams::open(&self, &naming)?, program.ignored_signals)?;
        let name = self.name.as_deref();
        let record =
            notes::Record::begin(part.number, name, &program, self.tasks, ranks.len() as u32, is_first);
        let start = || {
            for (local, rank) in ranks.enumerate() {
                (naming.node_number, naming.rank) = (own.unwrap_or(0), rank);
                let mut task = program.clone();
                for (key, value) in
                    [("PROCID", rank), ("LOCALID", local as u32), ("NODEID", naming.node_number)]
                {
                    task.set_variable(&format!("SLURM_{key}"), Some(value.to_string()));
                }
                let cpus = binds_tasks.then(|| claim.share(local, self.tasks.cpus_each as usize));
                cpus::confined_to(cpus, || children.start_task(&task, &naming))??;
            }
            for (number, &node) in (0..).zip(&part.nodes).filter(|&(_, &node)| is_first && node != job.node) {
                let arguments = self.relay_command(job, &part, number, node, &program)?;
                let mut relay = Program { arguments, ..program.clone() };
                name_node(&mut relay, node);
                children.start_relay(&relay)?;
            }
            anyhow::Ok(children.show_number(part.number)?)
        };
        let kill_wait = Duration::from_secs(rack.config()?.kill_wait_seconds);
        if let Err(error) = start() {
            children.abandon().await;
            return Err(error);
        }
        let patience = Patience {
            time_limit: self.seconds.map(Duration::from_secs),
            after_first_end: self.wait_seconds.map(Duration::from_secs),
            ends_on_failure: self.ends_on_failure,
            kill_wait,
        };
        Ok(record.end(children.wait(patience).await))
    }

    /// Every step takes its job's nodes in the same order, so that no two wait for each other.
    fn claim_other_nodes(&self, job: &ThisJob, part: &Part, turn: Turn) -> std::io::Result<Vec<Claim>> {
        let claim_on = |&node: &NodeName| {
            let tasks = ranks_on(self.tasks, part.nodes.iter().position(|&used| used == node)? as u32).len();
            let wanted = tasks * self.tasks.cpus_each as usize;
            Some(Claim::take_on(job.place_of(node), job.cpus_on(node) as usize, wanted, turn))
        };
        let others = job.nodes.iter().skip(1).chain(&part.stand_ins).filter(|&&node| node != job.node);
        others.filter_map(claim_on).collect()
    }

    /// Numbers the step, and chooses its nodes.
    async fn plan(&mut self, rack: &Rack, job: &ThisJob, program: &Program) -> Result<Part> {
        let sandboxes = job.sandboxes(rack)?;
        let (nodes, mut stand_ins) = self.claim_nodes(rack, job, sandboxes.as_ref()).await?;
        stand_ins.retain(|node| !job.nodes.contains(node));
        stand_ins.sort();
        self.tasks.nodes = nodes.len() as u32;
        let image = own_image().filter(|_| nodes != [job.node]).map(|_| ImageEntries::of_own_root());
        let image = image.transpose()?.unwrap_or_default();
        let number = match sandboxes {
            Some(sandboxes) => sandboxes.next_number().await?,
            None => numbers::next()?,
        };
        let Tasks { count, cpus_each, .. } = self.tasks;
        let list = NodeList(nodes.clone()).to_string();
        let text = |(key, value): &(std::ffi::OsString, std::ffi::OsString)| {
            Some((key.to_str()?.to_owned(), value.to_str()?.to_owned()))
        };
        let mut variables: Vec<_> = program.environment.iter().filter_map(text).collect();
        variables.retain(|(key, _)| {
            key.starts_with("SLURM_")
                || key.starts_with("SPLITKERNEL_ARRAY_")
                || key == "HOME"
                || key == "TMPDIR"
        });
        let mut set = |keys: &[&str], value: &dyn ToString| {
            variables.extend(keys.iter().map(|key| (format!("SLURM_{key}"), value.to_string())));
        };
        set(&["STEP_ID", "STEPID"], &number);
        set(&["NTASKS", "NPROCS", "STEP_NUM_TASKS"], &count);
        set(&["NNODES", "STEP_NUM_NODES"], &nodes.len());
        if cpus_each > 1 || program.variable("SLURM_CPUS_PER_TASK").is_some() {
            set(&["CPUS_PER_TASK"], &cpus_each);
        }
        self.tasks_per_node.inspect(|count| set(&["NTASKS_PER_NODE"], count));
        self.name.as_ref().inspect(|name| set(&["JOB_NAME"], name));
        set(&["STEP_NODELIST"], &list);
        let counts: Vec<_> =
            (0..self.tasks.nodes).map(|number| ranks_on(self.tasks, number).len().to_string()).collect();
        set(&["TASKS_PER_NODE", "STEP_TASKS_PER_NODE"], &counts.join(","));
        // Unlike under Slurm, a step may reach beyond its job's nodes.
        if nodes.len() > 1 && !nodes.iter().all(|node| job.nodes.contains(node)) {
            set(&["JOB_NODELIST", "NODELIST"], &list);
            set(&["JOB_NUM_NODES"], &nodes.len());
        } else if job.node != job.first_node {
            set(&["JOB_NODELIST", "NODELIST"], &NodeList(job.nodes.clone()));
        }
        let is_outside = |node| !job.nodes.contains(node) && !stand_ins.contains(node);
        let memory_max = match self.memory.is_none() && nodes.iter().any(is_outside) {
            true => nodes::grown_memory(rack, job).await?,
            false => None,
        };
        Ok(Part {
            memory_max,
            number,
            head: Ledger::open()?.head()?.or(Some(job.id)),
            nodes,
            variables,
            image,
            stand_ins,
        })
    }

    /// The command line that runs one other node's tasks.
    fn relay_command(
        &self,
        job: &ThisJob,
        part: &Part,
        number: u32,
        node: NodeName,
        program: &Program,
    ) -> Result<Vec<std::ffi::OsString>> {
        let (step, splitkernel) = (
            Step { part: Some(part.clone()), seconds: None, ..Streams::for_other_node(self) },
            format!("{JOB_COMMANDS_DIR}/splitkernel"),
        );
        if job.sandboxed.is_some() && (job.nodes.contains(&node) || part.stand_ins.contains(&node)) {
            let options = [splitkernel, "srun".into(), format!("--relay-to={node}")].map(Into::into);
            return Ok(options.into_iter().chain(super::arguments_for(&step, &program.arguments)?).collect());
        }
        let cpus = (ranks_on(self.tasks, number).len() as u32)
            .saturating_mul(self.tasks.cpus_each)
            .min(job.cpus_on(node));
        let options = [
            splitkernel,
            "run".into(),
            "--step".into(),
            format!("--nodelist={node}"),
            format!("--cpus-per-task={cpus}"),
            format!("--mem={}K", self.memory.unwrap_or(job.memory).0 >> 10),
            format!("--job-name={}.{}", job.id, part.number),
        ];
        let image = own_image().into_iter().flat_map(|image| ["--container-image".into(), image.into()]);
        Ok(options
            .into_iter()
            .map(Into::into)
            .chain(part.memory_max.map(|most| format!("--mem-max={}K", most.0 >> 10).into()))
            .chain(image)
            .chain(["--".into()])
            .chain(super::command_for(&step, &program.arguments)?)
            .collect())
    }
}

/// Our caller's `HOSTNAME` is that of the node on which it began, and bash would keep it.
fn name_node(program: &mut Program, node: NodeName) {
    program.set_variable("SLURMD_NODENAME", Some(node.to_string()));
    if program.variable("HOSTNAME").is_some() {
        program.set_variable("HOSTNAME", Some(node.to_string()));
    }
}

/// Reads Slurm's list of a number for each node, such as `3(x2),2`.
fn from_short_form(list: &str, nodes: usize) -> Option<Vec<u32>> {
    let mut numbers = Vec::new();
    for item in list.split(',') {
        let (number, times) =
            item.strip_suffix(')').and_then(|it| it.split_once("(x")).unwrap_or((item, "1"));
        numbers.extend(std::iter::repeat_n(number.parse::<u32>().ok()?, nodes.min(times.parse().ok()?)));
    }
    Some(numbers).filter(|numbers| numbers.len() == nodes)
}

/// Consecutive tasks share a node, and the first nodes take what is left over.
fn ranks_on(Tasks { count, nodes, .. }: Tasks, node_number: u32) -> Range<u32> {
    let first = |number: u32| number * (count / nodes) + number.min(count % nodes);
    first(node_number)..first(node_number + 1)
}

fn naming_of<'a>(program: &'a Program, job: &ThisJob, step: u32) -> FileNaming<'a> {
    let text = |name: &str| program.variable(&format!("SLURM_{name}")).and_then(|value| value.to_str());
    let id = |name| text(name).and_then(|id| id.parse().ok()).map(JobId);
    let index = text("ARRAY_TASK_ID").and_then(|index| index.parse().ok());
    let array_task = id("ARRAY_JOB_ID").zip(index).map(|(array, index)| ArrayTask { array, index });
    let name = text("JOB_NAME").unwrap_or_default();
    let mut naming = FileNaming::of_job(id("JOB_ID").unwrap_or(job.id), name, array_task, Some(job.node));
    naming.step = Some(step);
    naming.restarts = text("RESTART_COUNT").and_then(|count| count.parse().ok()).unwrap_or(0);
    naming
}
