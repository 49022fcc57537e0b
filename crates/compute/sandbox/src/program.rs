//! What a job takes over from the command that started it, and what the rack adds.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use rustix::fs::Mode;
use rustix::process::Resource;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{
    ArrayTask, CLUSTER_NAME, DEFAULT_PARTITION, JobSpec, Limit, OptionalVariable, Program, Tasks, Timestamp,
    VirtualNode,
};

pub const DEFAULT_PATH: &str = "/usr/local/bin:/usr/bin:/bin";
/// A script that has this variable gets its user's login environment beneath its own.
pub const LOGIN_VARIABLE: &str = "SLURM_GET_USER_ENV";
/// As that variable's value, it says that the script's `PATH` is only a default, which the login's replaces.
pub const LOGIN_WITH_PATH: &str = "PATH";

pub const LIMITS: [(Limit, Resource); 5] = [
    (Limit::CoreSize, Resource::Core),
    (Limit::CpuTime, Resource::Cpu),
    (Limit::FileSize, Resource::Fsize),
    (Limit::OpenFiles, Resource::Nofile),
    (Limit::StackSize, Resource::Stack),
];

/// A program with this process's environment, umask, limits and ignored signals. Call it before anything
/// handles a signal.
pub fn inherit_from_caller() -> Program {
    let umask = rustix::process::umask(Mode::from_bits_truncate(0o077));
    rustix::process::umask(umask);
    let soft_limit = |resource| rustix::process::getrlimit(resource).current.unwrap_or(u64::MAX);
    Program {
        environment: std::env::vars_os().collect(),
        umask: umask.bits(),
        // Rust's runtime ignores SIGPIPE whatever our caller did.
        ignored_signals: sk_sys::launch::ignored_signals() & !(1 << (libc::SIGPIPE - 1)),
        limits: LIMITS.map(|(limit, resource)| (limit, soft_limit(resource))).into(),
        ..Program::default()
    }
}

/// A `PATH` by which a script's `srun` is ours, also where the image has a real Slurm's.
pub fn path_with_our_commands(path: Option<&OsStr>) -> OsString {
    let others = std::env::split_paths(path.unwrap_or(DEFAULT_PATH.as_ref()));
    let others = others.filter(|folder| folder != Path::new(JOB_COMMANDS_DIR));
    std::env::join_paths([JOB_COMMANDS_DIR.into()].into_iter().chain(others)).expect("no part has a colon")
}

/// Tells the job who it is, under our names and under Slurm's, which scripts already use.
pub fn describe_job(program: &mut Program, node: &VirtualNode, spec: &JobSpec, task: Option<ArrayTask>) {
    let text = |value: &dyn ToString| Some(value.to_string());
    let (id, name, cpus) = (node.attempt.job, node.compute.name, node.resources.cpus);
    let tasks = spec.tasks.unwrap_or(Tasks::one(cpus));
    let nodes: Vec<_> = [&name].into_iter().chain(&node.other_nodes).map(NodeName::to_string).collect();
    let cpus_by_node: Vec<_> = node.resources.cpus_by_node(nodes.len() as u32).collect();
    // With no number of tasks, Slurm counts those that would fit, and `mpirun` starts so many.
    let tasks_by_node = match program.omitted.contains(&OptionalVariable::Ntasks) {
        true => cpus_by_node.iter().map(|cpus| cpus / tasks.cpus_each.max(1)).collect(),
        false => tasks_by_node(tasks, nodes.len() as u32),
    };
    let nodes = nodes.join(",");
    let indexes = spec.batch.as_ref().and_then(|batch| batch.array.as_ref()).map(|array| &array.indexes);
    let step = |indexes: &Vec<u32>| indexes.get(1).map_or(1, |second| second.abs_diff(indexes[0]));
    // An attached job may have been moved, but has never run before.
    let restarts = if spec.batch.is_some() { node.attempt.attempt } else { 0 };
    let facts = [
        ("JOB_ID", text(&id)),
        ("JOB_NAME", text(&spec.name)),
        ("JOB_NODELIST", text(&nodes)),
        ("JOB_NUM_NODES", text(&tasks.nodes)),
        ("NTASKS", text(&tasks.count)),
        ("CPUS_PER_TASK", text(&tasks.cpus_each)),
        ("CPUS_ON_NODE", text(&cpus)),
        ("JOB_CPUS_PER_NODE", Some(in_short_form(&cpus_by_node))),
        ("MEM_PER_NODE", text(&(node.resources.memory.0 >> 20))),
        ("RESTART_COUNT", text(&restarts).filter(|_| restarts > 0)),
        ("ARRAY_JOB_ID", task.map(|task| task.array.to_string())),
        ("ARRAY_TASK_ID", task.map(|task| task.index.to_string())),
        ("ARRAY_TASK_COUNT", indexes.map(|indexes| indexes.len().to_string())),
    ];
    let started = Timestamp::now().0 / 1000;
    // Slurm gives a job with no limit a year.
    let ends = started.saturating_add(spec.time_limit_seconds.unwrap_or(365 * 86_400));
    let only_slurms = [
        ("SLURM_JOBID", text(&id)),
        ("SLURM_NODELIST", text(&nodes)),
        ("SLURMD_NODENAME", text(&name)),
        ("SLURM_NNODES", text(&tasks.nodes)),
        ("SLURM_NPROCS", text(&tasks.count)),
        ("SLURM_TASKS_PER_NODE", Some(in_short_form(&tasks_by_node))),
        ("SLURM_JOB_UID", text(&node.user.uid)),
        ("SLURM_JOB_GID", text(&node.user.gid)),
        ("SLURM_JOB_QOS", text(&spec.queueing.qos)),
        ("SLURM_JOB_START_TIME", text(&started)),
        ("SLURM_JOB_END_TIME", text(&ends)),
        ("SLURM_GTIDS", text(&0)),
        ("SLURM_JOB_PARTITION", spec.labels.partition.clone().or(text(&DEFAULT_PARTITION))),
        ("SLURM_JOB_ACCOUNT", spec.labels.account.clone()),
        ("SLURM_CLUSTER_NAME", text(&CLUSTER_NAME)),
        ("SLURM_PROCID", text(&0)),
        ("SLURM_LOCALID", text(&0)),
        ("SLURM_NODEID", text(&0)),
        ("SLURM_STEP_ID", None),
        ("SLURM_STEPID", None),
        ("SLURM_ARRAY_TASK_MIN", indexes.and_then(|indexes| indexes.iter().min()).map(u32::to_string)),
        ("SLURM_ARRAY_TASK_MAX", indexes.and_then(|indexes| indexes.iter().max()).map(u32::to_string)),
        ("SLURM_ARRAY_TASK_STEP", indexes.map(|indexes| step(indexes).to_string())),
    ];
    for (fact, value) in facts {
        program.set_variable(&format!("SPLITKERNEL_{fact}"), value.as_ref().map(|it| it.replace('\0', "")));
        program.set_variable(&format!("SLURM_{fact}"), value.map(|value| value.replace('\0', "")));
    }
    for (key, value) in only_slurms {
        program.set_variable(key, value.map(|value| value.replace('\0', "")));
    }
    for name in program.omitted.clone().into_iter().flat_map(OptionalVariable::names) {
        program.set_variable(name, None::<&str>);
    }
    program.set_variable("SPLITKERNEL_CONTAINER_IMAGE", program.image.clone());
}

/// The first nodes take what is left over.
fn tasks_by_node(Tasks { count, .. }: Tasks, nodes: u32) -> Vec<u32> {
    (0..nodes).map(|node| count / nodes + u32::from(node < count % nodes)).collect()
}

/// As Slurm writes a number for each node, such as `3(x2),2`.
fn in_short_form(numbers: &[u32]) -> String {
    let run =
        |run: &[u32]| if run.len() == 1 { run[0].to_string() } else { format!("{}(x{})", run[0], run.len()) };
    numbers.chunk_by(u32::eq).map(run).collect::<Vec<_>>().join(",")
}

/// The most digits to which a number in a file's name is padded.
const PADDING_MAX: usize = 10;

/// What the letters in the name of an output file stand for.
#[derive(Clone, Copy)]
pub struct FileNaming<'a> {
    job: JobId,
    name: &'a str,
    array_task: Option<ArrayTask>,
    node: Option<NodeName>,
    /// How often the job has been requeued.
    pub restarts: u32,
    /// The rest is for the tasks of `srun`.
    pub step: Option<u32>,
    pub node_number: u32,
    pub rank: u32,
}

impl<'a> FileNaming<'a> {
    pub fn of_job(job: JobId, name: &'a str, array_task: Option<ArrayTask>, node: Option<NodeName>) -> Self {
        Self { job, name, array_task, node, restarts: 0, step: None, node_number: 0, rank: 0 }
    }

    /// Fills in `%j` and its kin, as in sbatch(1). A width, as in `%3a`, pads with zeros. A pattern with a backslash
    /// is taken as it is, but for the backslashes.
    pub fn expand(&self, pattern: &Path) -> PathBuf {
        let mut expanded = Vec::new();
        let mut rest = pattern.as_os_str().as_bytes();
        if rest.contains(&b'\\') {
            let mut bytes = rest.iter().copied();
            let unescaped =
                || bytes.next().and_then(|byte| if byte == b'\\' { bytes.next() } else { Some(byte) });
            return OsString::from_vec(std::iter::from_fn(unescaped).collect()).into();
        }
        while let Some(at) = rest.iter().position(|&byte| byte == b'%') {
            expanded.extend(&rest[..at]);
            let digits = rest[at + 1..].iter().take(2).take_while(|byte| byte.is_ascii_digit()).count();
            let width =
                String::from_utf8_lossy(&rest[at + 1..][..digits]).parse().unwrap_or(0).min(PADDING_MAX);
            let value = rest.get(at + 1 + digits).and_then(|&letter| self.value_of(letter, width));
            rest = &rest[at + if value.is_some() { digits + 2 } else { 1 }..];
            expanded.extend(value.as_deref().unwrap_or("%").bytes());
        }
        expanded.extend(rest);
        OsString::from_vec(expanded).into()
    }

    fn value_of(&self, letter: u8, width: usize) -> Option<String> {
        let Self { job, array_task, step, .. } = *self;
        Some(match (letter, step) {
            (b'J', Some(step)) => format!("{job:0width$}.{step}"),
            (b'j' | b'J', _) => format!("{job:0width$}"),
            (b'A', _) => format!("{:0width$}", array_task.map_or(job, |task| task.array)),
            (b'a', _) => format!("{:0width$}", array_task.map_or(0, |task| task.index)),
            (b'b', _) => format!("{:0width$}", array_task.map_or(0, |task| task.index % 10)),
            (b'r', _) => format!("{:0width$}", self.restarts),
            // Slurm's SLUID differs from job to job, and from one run of a job to the next.
            (b'S', _) => format!("s{job}-{}", self.restarts),
            (b's', _) => step.map_or("batch".into(), |step| format!("{step:0width$}")),
            (b'n', _) => format!("{:0width$}", self.node_number),
            (b't', _) => format!("{:0width$}", self.rank),
            (b'N', _) => self.node?.to_string(),
            (b'x', _) => self.name.replace('/', "_"),
            (b'%', _) => "%".into(),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_patterns_expand_as_under_slurm() {
        let task = Some(ArrayTask { array: JobId(40), index: 7 });
        let expand =
            |pattern: &str| FileNaming::of_job(JobId(42), "a/b", task, None).expand(pattern.as_ref());
        assert_eq!(expand("out/%x-%j.txt"), Path::new("out/a_b-42.txt"));
        assert_eq!(expand("%A_%3a"), Path::new("40_007"));
        assert_eq!(expand("%b.%r.%20j"), Path::new("7.0.0000000042"));
        assert_eq!(expand(r"\%j-%a"), Path::new("%j-%a"));
        assert_eq!(expand("100%% %q %"), Path::new("100% %q %"));
    }
}
