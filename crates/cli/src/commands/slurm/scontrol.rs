//! `scontrol`, as far as scripts use it. Without it, they might reach a real Slurm with our jobs' ids.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use sk_protocol::config::Partition;
use sk_protocol::ids::Role;
use sk_protocol::job::{CLUSTER_NAME, JobInfo};
use sk_protocol::manager::{RackStatus, SCRIPTS_SINCE};
use sk_protocol::sharing::HeldBy;
use sk_protocol::size::ByteSize;

use super::fields::{FIELDS, Row, check_time_format};
use super::selection::Selection;
use super::sinfo::flags_of;
use super::updating::{self, JobList, own_hold};
use super::{SLURM_VERSION, columns, hostlist};
use crate::commands::suspend;
use crate::job::Queue;
use crate::job::paths::output_paths;
use crate::job::syntax::{JobName, NodeList};
use crate::output;
use crate::rack::{Rack, observer};

const ARRAY_FORMAT: &str = "JobId=%A ArrayJobId=%F ArrayTaskId=%K JobName=%j";
const SINGLE_FORMAT: &str = "JobId=%A JobName=%j";
const JOB_FORMAT: [&str; 7] = [
    "UserId=%u(%U) Account=%a Partition=%P Priority=%Q Nice=%y QOS=%q",
    "JobState=%T Reason=%r",
    "RunTime=%M TimeLimit=%l",
    "SubmitTime=%V StartTime=%S EndTime=%e",
    "NodeList=%N NumNodes=%D NumCPUs=%C MinMemoryNode=%m",
    "WorkDir=%Z",
    "Comment=%k",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Print each job or node on one line
    #[arg(short, long, global = true)]
    oneliner: bool,
    /// These ask for what is so anyway.
    #[arg(short, long, short_alias = 'a', alias = "all", global = true, hide = true, action = clap::ArgAction::Count)]
    details: u8,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Stop a running batch job, and queue it again
    Requeue(JobList),
    /// The same, and hold it there
    Requeuehold(JobList),
    /// Keep jobs from starting; only root can release a hold of root's
    Hold(JobList),
    /// The same, so that their owners can release them
    Uhold(JobList),
    /// Let held jobs start
    Release(JobList),
    /// Put jobs before the others of their owners', in this order
    Top(JobList),
    /// Change jobs, as in JobId=40 TimeLimit+=30
    ///
    /// The settings are TimeLimit, MinMemoryNode, MinMemoryCPU, StartTime, QOS, Nice, ArrayTaskThrottle, JobName and Comment.
    Update {
        #[arg(required = true, value_name = "NAME=VALUE")]
        settings: Vec<String>,
    },
    /// Pause running jobs, and free their CPUs and cache
    Suspend(suspend::Arguments),
    /// Let suspended jobs go on, as soon as there is room for them
    Resume(suspend::Arguments),
    /// Say whether the managers have a leader
    Ping,
    /// Print the version of Slurm that these commands imitate
    Version,
    /// Show jobs, nodes, settings or a list of names
    #[command(subcommand)]
    Show(Show),
    /// Write out something that the rack keeps
    #[command(subcommand)]
    Write(Written),
}

#[derive(clap::Subcommand)]
enum Written {
    /// The script of a job that has not ended, to slurm-ID.sh, to this file, or with - to the output
    #[command(name = "batch_script")]
    BatchScript { job: JobName, file: Option<PathBuf> },
}

#[derive(clap::Subcommand)]
enum Show {
    /// A job, or all that wait, run or have just ended, as pairs of a name and a value
    #[command(aliases = ["jobid", "jobs"])]
    Job { job: Option<JobName> },
    /// Some compute nodes, or all
    #[command(alias = "nodes")]
    Node { nodes: Option<NodeList> },
    /// A partition, or all
    #[command(alias = "partitions")]
    Partition { name: Option<String> },
    /// The settings that have a name in Slurm
    #[command(alias = "configuration")]
    Config,
    /// Each name of a list on a line of its own
    #[command(alias = "hostname")]
    Hostnames {
        #[arg(env = "SLURM_JOB_NODELIST")]
        list: String,
    },
    /// Names as a short list; with a / first, those in that file
    Hostlist { names: String },
    /// The same, in order
    Hostlistsorted { names: String },
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    super::this_cluster(&std::env::var("SLURM_CLUSTERS").unwrap_or_default())?;
    let records = match arguments.command {
        Command::Requeue(jobs) => return updating::requeue(rack, &jobs, None).await,
        Command::Requeuehold(jobs) => return updating::requeue(rack, &jobs, Some(own_hold())).await,
        Command::Hold(jobs) => return updating::hold(rack, &jobs, Some(own_hold())).await,
        Command::Uhold(jobs) => return updating::hold(rack, &jobs, Some(HeldBy::Owner)).await,
        Command::Release(jobs) => return updating::hold(rack, &jobs, None).await,
        Command::Top(jobs) => return updating::top(rack, &jobs).await,
        Command::Update { settings } => return updating::update(rack, &settings).await,
        Command::Suspend(jobs) => return suspend::suspend(rack, jobs).await,
        Command::Resume(jobs) => return suspend::resume(rack, jobs).await,
        Command::Show(Show::Hostnames { list }) => return output::print_lines(hostlist::expand(&list)?),
        Command::Show(Show::Hostlist { names }) => return print_hostlist(&names, false),
        Command::Show(Show::Hostlistsorted { names }) => return print_hostlist(&names, true),
        Command::Write(Written::BatchScript { job, file }) => return write_script(rack, job, file).await,
        Command::Version => return output::print(format_args!("slurm {SLURM_VERSION}")),
        Command::Ping => {
            let leader = status_of(rack)
                .await?
                .leader
                .context("Slurmctld(primary) is DOWN: the managers have no leader")?;
            return output::print(format_args!("Slurmctld(primary) at {leader} is UP"));
        }
        Command::Show(Show::Partition { name }) => partitions(rack, name).await?,
        Command::Show(Show::Config) => return print_config(rack),
        Command::Show(Show::Job { job }) => jobs(rack, job).await?,
        Command::Show(Show::Node { nodes }) => self::nodes(rack, nodes).await?,
    };
    let join =
        |lines: Vec<String>| if arguments.oneliner { lines.join(" ") } else { lines.join("\n   ") + "\n" };
    output::print_lines(records.into_iter().map(join))
}

fn print_hostlist(names: &str, is_sorted: bool) -> Result<()> {
    let read = || std::fs::read_to_string(names).with_context(|| format!("cannot read {names}"));
    let names = hostlist::expand(&if names.starts_with('/') { read()? } else { names.into() })?;
    output::print(hostlist::compress(&names, is_sorted))
}

async fn write_script(rack: &Rack, name: JobName, file: Option<PathBuf>) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    queue.require_version(SCRIPTS_SINCE, "writing a job's script").await?;
    let job = queue.find(name).await?[0].attempt.job;
    let script = queue.while_rack_is_up(queue.manager.script(job)).await??;
    let path = file.unwrap_or_else(|| format!("slurm-{name}.sh").into());
    if path.as_os_str() == "-" {
        return Ok(std::io::stdout().write_all(&script)?);
    }
    let write =
        || File::create(&path).and_then(|mut it| it.write_all(&script).and_then(|()| output::flush(it)));
    write().with_context(|| format!("cannot write {}", path.display()))?;
    output::print(format_args!("batch script for job {name} written to {}", path.display()))
}

/// The lines of each.
async fn jobs(rack: &Rack, name: Option<JobName>) -> Result<Vec<Vec<String>>> {
    check_time_format()?;
    let selection = Selection { jobs: name.iter().map(JobName::to_string).collect(), ..Selection::default() };
    let found = selection.find_recent(&Queue::connect(rack)?.with_timeout()).await?;
    ensure!(found.unknown.is_empty(), "Invalid job id specified");
    if found.jobs.is_empty() {
        return Ok(vec![vec!["No jobs in the system".into()]]);
    }
    found.jobs.into_iter().map(describe).collect()
}

fn describe(job: JobInfo) -> Result<Vec<String>> {
    let [output, error] = output_paths(&job);
    let files = [("StdErr", error.or(output.clone())), ("StdOut", output)];
    let first = if job.array_task.is_some() { ARRAY_FORMAT } else { SINGLE_FORMAT };
    let row = Row { shows_deadline: true, ..Row::new(job, true) };
    let mut lines = Vec::new();
    for format in [first].iter().chain(&JOB_FORMAT) {
        lines.push(columns::line(&columns::by_letters(FIELDS, format)?, &row));
    }
    for (name, path) in files {
        lines.extend(path.map(|path| output::harmless(&format!("{name}={}", path.display()))));
    }
    let mut last = columns::by_names(FIELDS, "Restarts: ,ExitCode:")?;
    last.iter_mut().for_each(|column| column.before = format!("{}=", column.field.names[0]));
    lines.push(columns::line(&last, &row));
    Ok(lines)
}

/// With only the compute nodes.
async fn status_of(rack: &Rack) -> Result<RackStatus> {
    let (config, endpoint) = rack.connect()?;
    let mut status = observer(&config, &endpoint).status().await?;
    status.nodes.retain(|node| node.name.role == Role::Compute);
    Ok(status)
}

async fn partitions(rack: &Rack, wanted: Option<String>) -> Result<Vec<Vec<String>>> {
    let (config, nodes) = (rack.config()?, status_of(rack).await?.nodes);
    let mut shown = config.all_partitions();
    match wanted {
        // Every name then stands for the whole rack.
        Some(name) if config.partitions.is_empty() => shown[0].name = name,
        Some(name) => {
            shown.retain(|it| it.name == name);
            ensure!(!shown.is_empty(), "Partition {name} not found");
        }
        None => {}
    }
    let describe = |Partition { name, is_default, memory_per_cpu, default_time, max_time }| {
        let default_time = default_time.map_or("NONE".into(), |it| it.to_string());
        let mut lines = vec![
            output::harmless(&format!("PartitionName={name}")),
            format!(
                "Default={} DefaultTime={default_time} MaxTime={max_time}",
                if is_default { "YES" } else { "NO" }
            ),
            format!("Nodes={}", NodeList(nodes.iter().map(|node| node.name).collect())),
            format!(
                "State=UP TotalCPUs={} TotalNodes={}",
                nodes.iter().map(|node| node.cpus).sum::<u32>(),
                nodes.len()
            ),
        ];
        lines.extend(memory_per_cpu.map(|ByteSize(bytes)| format!("DefMemPerCPU={}", bytes >> 20)));
        lines
    };
    Ok(shown.into_iter().map(describe).collect())
}

async fn nodes(rack: &Rack, names: Option<NodeList>) -> Result<Vec<Vec<String>>> {
    let status = status_of(rack).await?;
    let partitions = Vec::from_iter(rack.config()?.all_partitions().into_iter().map(|it| it.name)).join(",");
    let names = names.map_or_else(|| status.nodes.iter().map(|node| node.name).collect(), |list| list.0);
    let describe = |name| {
        let node = status.nodes.iter().find(|node| node.name == name);
        let node = node.with_context(|| format!("Node {name} not found"))?;
        Ok(vec![
            format!("NodeName={name} Arch=x86_64"),
            format!("CPUAlloc={} CPUTot={}", node.allocated_cpus, node.cpus),
            format!("NodeAddr={} NodeHostName={name}", node.address.rsplit_once(':').unwrap_or_default().0),
            // Memory is the rack's, so a job on any node may have all of it.
            format!("RealMemory={} AllocMem={}", status.reservable_bytes >> 20, status.reserved_bytes >> 20),
            format!("State={} Partitions={partitions}", flags_of(node).join("+")),
        ])
    };
    names.into_iter().map(describe).collect()
}

fn print_config(rack: &Rack) -> Result<()> {
    let (config, _) = rack.connect()?;
    let settings = [
        ("ClusterName", CLUSTER_NAME.into()),
        ("KillWait", format!("{} sec", config.kill_wait_seconds)),
        ("MinJobAge", format!("{} sec", config.min_job_age_seconds)),
        ("SLURM_VERSION", SLURM_VERSION.into()),
    ];
    let mut settings = Vec::<(_, String)>::from(settings);
    settings.extend(config.jobs.memory_per_cpu.map(|size| ("DefMemPerCPU", (size.0 >> 20).to_string())));
    settings.sort_by_key(|(name, _)| *name);
    output::print_lines(settings.into_iter().map(|(name, value)| format!("{name:23} = {value}")))
}
