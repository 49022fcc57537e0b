//! The options that say what a job needs. `run`, `submit`, `sbatch` and `srun` share them.

mod mail;
mod size;

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::value_parser;
use sk_protocol::config::TimeLimit;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::job::{DEFAULT_PARTITION, Dependency, JobSpec, Labels, Program, Tasks, Timestamp, Warning};
use sk_protocol::manager::NodeInfo;
use sk_protocol::sharing::{HeldBy, Qos, Queueing};
use sk_protocol::size::ByteSize;
use sk_protocol::version::Version;

use self::mail::MailOptions;
use self::size::Size;
use super::dependency::Dependencies;
use super::paths::{FILES_VARIABLE, Paths};
use super::syntax::{self, NodeCounts, NodeList};
use super::{Queue, moments};
use crate::output;

#[derive(clap::Args)]
pub struct JobOptions {
    /// The CPUs that the job, or each of its tasks, gets and sees [default: 1]
    #[arg(short, long = "cpus-per-task", alias = "cpus", value_name = "CPUS")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub cpus: Option<u32>,
    /// The job's reservation, and the RAM that it sees; beyond this its largest process is killed; with 0 it grows as needed [default: the operator's, or 1G]
    #[arg(long, value_name = "SIZE", value_parser = syntax::size, conflicts_with = "mem_per_cpu")]
    pub mem: Option<ByteSize>,
    /// The same, for each of its CPUs
    #[arg(long, value_name = "SIZE", value_parser = syntax::size)]
    pub mem_per_cpu: Option<ByteSize>,
    /// Let the reservation grow by itself up to this, while the rack has room
    #[arg(long, value_name = "SIZE", value_parser = syntax::size)]
    pub mem_max: Option<ByteSize>,
    /// The most of the job's memory that its compute node holds [default: the node decides]
    #[arg(long, value_name = "SIZE", value_parser = syntax::size)]
    cache: Option<ByteSize>,
    /// The directory to start in [default: this one if the job can see it, else /tmp]
    #[arg(short = 'D', long, alias = "workdir", value_name = "DIR")]
    pub chdir: Option<PathBuf>,
    /// Run it with this unpacked image, a folder among the rack's files, as its read-only root
    #[arg(long, value_name = "DIR")]
    pub container_image: Option<PathBuf>,
    /// Run on this compute node, or on as many of these as the job can use
    #[arg(short = 'w', long, value_name = "NODES")]
    pub nodelist: Option<NodeList>,
    /// Keep off these compute nodes, such as compute-[0-3,7]
    #[arg(short = 'x', long, value_name = "NODES")]
    pub exclude: Option<NodeList>,
    /// The name under which the job is listed [default: the program's]
    #[arg(short = 'J', long, value_name = "NAME")]
    pub job_name: Option<String>,
    /// End the job after MINUTES, MINUTES:SECONDS, HOURS:MINUTES:SECONDS or DAYS-HOURS[:MINUTES[:SECONDS]]
    #[arg(short, long, value_name = "TIME", value_parser = syntax::seconds)]
    time: Option<u64>,
    /// Send this signal so long before the time limit: to the tasks of srun, or with B: to the first process
    #[arg(long, value_name = "[B:]SIGNAL[@SECONDS]", value_parser = syntax::warning)]
    signal: Option<Warning>,
    /// Wait for other jobs: after, afterany, afterok, afternotok, aftercorr or singleton
    #[arg(short, long, value_name = "KIND:ID[:ID…][,…]")]
    dependency: Option<Dependencies>,
    /// When the job ends, write what its memory cost to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Take this partition's defaults and limits, or those of the first in a list that allows the job's time
    #[arg(short, long, value_name = "NAME[,…]")]
    partition: Option<String>,
    /// Charge the job to this account [default: your first, if the operator has given you any]
    #[arg(short = 'A', long, value_name = "NAME")]
    account: Option<String>,
    /// low, normal or urgent; other jobs are suspended for an urgent one, which takes a privileged user
    #[arg(short, long)]
    qos: Option<String>,
    /// Start after those of your jobs that have a lower number [default: 0, or 100 if no number follows]
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "100", value_name = "N")]
    nice: Option<i32>,
    /// Keep the job in the queue until `scontrol release`
    #[arg(short = 'H', long)]
    hold: bool,
    /// Start no sooner than this, such as 16:00, now+2hours or 2027-01-31T08:00
    #[arg(short, long, value_name = "TIME", value_parser = moments::future)]
    begin: Option<Timestamp>,
    /// Words to keep with the job
    #[arg(long, value_name = "TEXT")]
    comment: Option<String>,
    #[command(flatten)]
    mail: MailOptions,
}

/// How many tasks `srun` is to start, and where.
#[derive(Default, clap::Args)]
pub struct TaskOptions {
    /// The number of tasks that srun starts
    #[arg(short = 'n', long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub ntasks: Option<u32>,
    /// Spread them over this many compute nodes, or the most of MIN-MAX that are free [default: as few as hold them]
    #[arg(short = 'N', long, value_name = "N", value_parser = syntax::node_counts)]
    pub nodes: Option<NodeCounts>,
    /// Of a range of nodes, take the fewest that hold the tasks
    #[arg(long)]
    pub use_min_nodes: bool,
    /// Put this many on each
    #[arg(long, alias = "tasks-per-node", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub ntasks_per_node: Option<u32>,
    /// Take at least this many CPUs on each
    #[arg(long, value_name = "CPUS")]
    pub mincpus: Option<u32>,
    /// Take all the CPUs of each of the job's compute nodes
    #[arg(conflicts_with = "oversubscribe")]
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "node", value_name = "HOW")]
    pub exclusive: Option<String>,
}

impl TaskOptions {
    /// `listed` is the number of nodes that were named, and `fit` the most tasks that one node holds.
    pub fn lay_out(&self, cpus_each: u32, listed: Option<u32>, fit: u32) -> Tasks {
        let needed_for = |count: u32| count.div_ceil(self.ntasks_per_node.unwrap_or(fit).max(1));
        let needed = self.ntasks.map_or(1, needed_for).max(listed.unwrap_or(1));
        let nodes = self.nodes.as_ref().map(|counts| counts.nearest_to(needed)).or(listed);
        let count =
            self.ntasks.unwrap_or(nodes.unwrap_or(1).saturating_mul(self.ntasks_per_node.unwrap_or(1)));
        let nodes = nodes.unwrap_or(needed_for(count));
        Tasks { count, nodes: nodes.clamp(1, count), cpus_each }
    }

    /// Beside `--ntasks`, `--ntasks-per-node` is the most that a node may get.
    pub fn check_per_node(&self, Tasks { count, nodes, .. }: Tasks) -> Result<()> {
        let most = self.ntasks_per_node.unwrap_or(u32::MAX);
        ensure!(
            count.div_ceil(nodes) <= most,
            "{count} tasks do not fit {nodes} nodes with --ntasks-per-node={most}; ask for more nodes"
        );
        Ok(())
    }
}

impl JobOptions {
    pub fn time_limit_seconds(&self) -> Option<u64> {
        self.time.filter(|&seconds| seconds > 0)
    }

    /// Scripts from other sites name classes such as `long`, which change no result.
    fn qos(&self) -> Qos {
        let Some(name) = &self.qos else { return Qos::default() };
        let warn = |advice: &&str| output::notice(format_args!("warning: --qos={name} is ignored: {advice}"));
        name.parse().inspect_err(warn).unwrap_or_default()
    }

    pub fn listed_nodes(&self) -> &[NodeName] {
        self.nodelist.as_ref().map_or(&[], |list| &list.0)
    }

    pub fn memory_for(&self, cpus: u32) -> Option<ByteSize> {
        let size = self.mem.or(self.mem_per_cpu.map(|each| ByteSize(each.0.saturating_mul(cpus.into()))));
        size.filter(|size| size.0 > 0)
    }

    /// An attached job, named after `program` unless it is given a name.
    ///
    /// One that `ends_with_parent` gets no time limit from its partition.
    pub async fn spec(
        &self,
        queue: &Queue,
        tasks: &TaskOptions,
        program: &Path,
        ends_with_parent: bool,
    ) -> Result<JobSpec> {
        let name = || program.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let (config, time) = (&queue.config, self.time.map(TimeLimit::of));
        let partition =
            config.choose_partition(self.partition.as_deref(), time.filter(|_| !ends_with_parent));
        let partition = partition.map_err(anyhow::Error::msg)?;
        let time_limit_seconds =
            if ends_with_parent { self.time_limit_seconds() } else { partition.time_for(time).seconds() };
        let Size { tasks, resources, sizing } =
            Size::asked_for(self, tasks, queue, partition.memory_per_cpu).await?;
        let dependency = match &self.dependency {
            Some(written) => written.resolve(queue).await?,
            None => Dependency::default(),
        };
        if self.signal.is_some() && time_limit_seconds.is_none() {
            output::notice("warning: --signal does nothing without --time");
        }
        let is_ignored = |name: &&String| config.partitions.is_empty() && *name != DEFAULT_PARTITION;
        if let Some(partition) = self.partition.as_ref().filter(is_ignored) {
            output::notice(format_args!(
                "warning: --partition={partition} is ignored: the rack is one partition"
            ));
        }
        let partition =
            if config.partitions.is_empty() { self.partition.clone() } else { Some(partition.name) };
        let [account, comment] = [&self.account, &self.comment].map(Clone::clone);
        Ok(JobSpec {
            time_limit_seconds,
            warning: self.signal,
            dependency,
            tasks: Some(tasks),
            sizing,
            labels: Labels {
                partition,
                account,
                comment,
                mail: self.mail.asked_for(config)?,
                submit_line: Some(submit_line()),
            },
            queueing: Queueing {
                qos: self.qos(),
                nice: self.nice.unwrap_or(0),
                held_by: self.hold.then_some(HeldBy::Owner),
                begin: self.begin.filter(|&at| at > Timestamp::now()),
            },
            ..JobSpec::new(self.job_name.clone().unwrap_or_else(name), crate::users::caller()?, resources)
        })
    }

    /// As jobs see it.
    pub fn image(&self, paths: &Paths) -> Option<PathBuf> {
        self.container_image.as_deref().map(|image| paths.starting_directory(Some(image)))
    }

    pub fn program(&self, paths: &Paths, arguments: Vec<OsString>) -> Program {
        let directory = paths.starting_directory(self.chdir.as_deref());
        let mut program = sk_compute::inherit_from_caller();
        for (key, value) in &mut program.environment {
            if key == "PWD" {
                *value = directory.clone().into();
            } else if key == "HOME" {
                *value = paths.as_jobs_see_it(Path::new(value)).into();
            }
        }
        // The paths that a job holds stay good in the jobs that it starts.
        program.files_alias = program.variable(FILES_VARIABLE).map(Into::into);
        program.image = self.image(paths);
        Program { arguments, directory, directory_is_required: self.chdir.is_some(), ..program }
    }
}

fn submit_line() -> String {
    let words = std::env::args_os().map(|word| word.to_string_lossy().into_owned());
    let mut line = Vec::from_iter(words).join(" ");
    line.truncate(line.floor_char_boundary(Labels::SUBMIT_LINE_BYTES_MAX));
    line
}

impl Queue {
    /// For what an older manager would ignore, or could not read.
    pub async fn require_version(&self, since: Version, feature: &str) -> Result<()> {
        let view = self.while_rack_is_up(self.manager.view()).await??;
        view.version.require(since, feature).map_err(anyhow::Error::msg)
    }

    /// Waits for a leader, since a replica that has just started may know of no node's CPUs.
    pub async fn compute_nodes(&self) -> Result<Vec<NodeInfo>> {
        let mut nodes = self.while_rack_is_up(self.manager.leaders_status()).await??.nodes;
        nodes.retain(|node| node.name.role == Role::Compute);
        Ok(nodes)
    }
}
