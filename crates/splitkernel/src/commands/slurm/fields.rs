//! What `squeue` and `sacct` can show of a job, in Slurm's words.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use chrono::format::StrftimeItems;
use chrono::{DateTime, Local};
use sk_protocol::ids::NodeName;
use sk_protocol::job::{DEFAULT_PARTITION, Exit, Hold, JobInfo, JobState, Tasks, Timestamp};
use sk_protocol::sharing::{HeldBy, Limited, Qos, Queueing};
use sk_protocol::size::ByteSize;

use super::columns::{Field, field};
use crate::job::summary;
use crate::job::syntax::{JobName, NodeList};
use crate::users;

pub const STATE_CODES: [(JobState, &str); 10] = [
    (JobState::Pending, "PD"),
    (JobState::Running, "R"),
    (JobState::Suspended, "S"),
    (JobState::Completing, "CG"),
    (JobState::Completed, "CD"),
    (JobState::Failed, "F"),
    (JobState::Cancelled, "CA"),
    (JobState::Timeout, "TO"),
    (JobState::NodeFail, "NF"),
    (JobState::OutOfMemory, "OOM"),
];

/// For strftime(3).
static TIME_FORMAT: LazyLock<String> = LazyLock::new(|| {
    let given = std::env::var("SLURM_TIME_FORMAT").ok().filter(|it| !["", "standard"].contains(&it.as_str()));
    given.unwrap_or("%Y-%m-%dT%H:%M:%S".into())
});

pub struct Row {
    pub job: JobInfo,
    /// Such as `40`, `40_3`, or for the waiting tasks of an array `40_[4-9]`.
    pub id: String,
    /// `sacct` writes `00:01:05` and nothing, where `squeue` writes `1:05` and `(null)`.
    pub is_for_accounting: bool,
}

pub const FIELDS: &[Field<Row>] = &[
    field(' ', &["JobID"], "JOBID", |row| if row.is_for_accounting { row.id.clone() } else { row.raw_id() }),
    field('i', &["JobArrayID"], "JOBID", |row| row.id.clone()),
    field('A', &["JobIDRaw"], "JOBID", Row::raw_id),
    field('F', &["ArrayJobID"], "ARRAY_JOB_ID", |row| JobName::of(&row.job).id.to_string()),
    field('K', &["ArrayTaskID"], "ARRAY_TASK_ID", |row| {
        row.id.split_once('_').map_or("N/A", |(_, indexes)| indexes.trim_matches(['[', ']'])).into()
    }),
    field('j', &["JobName", "Name"], "NAME", |row| row.job.name.clone()),
    field('u', &["User", "UserName"], "USER", |row| users::name_of(row.job.uid)),
    field('U', &["UID", "UserID"], "UID", |row| row.job.uid.to_string()),
    field('P', &["Partition"], "PARTITION", |row| partition_of(&row.job).into()),
    field('a', &["Account"], "ACCOUNT", |row| row.or_null(row.job.labels.account.clone())),
    field('k', &["Comment"], "COMMENT", |row| row.or_null(row.job.labels.comment.clone())),
    field('q', &["QOS"], "QOS", |row| row.job.queueing.qos.to_string()),
    field('y', &["Nice"], "NICE", |row| row.job.queueing.nice.to_string()),
    field('Q', &["Priority", "PriorityLong"], "PRIORITY", |row| priority(row.job.queueing).to_string()),
    field(' ', &["Cluster"], "CLUSTER", |_| sk_protocol::job::CLUSTER_NAME.into()),
    field('b', &["Gres", "tres-per-node"], "TRES_PER_NODE", |_| "N/A".into()),
    field('T', &["State"], "STATE", |row| row.job.state.to_string()),
    field('t', &["StateCompact"], "ST", |row| {
        STATE_CODES.iter().find(|(state, _)| *state == row.job.state).map_or("", |(_, code)| code).into()
    }),
    field('r', &["Reason"], "REASON", |row| reason(&row.job).into()),
    field(' ', &["Explanation", "AdminComment"], "EXPLANATION", |row| {
        row.or_null(summary::explanation(&row.job))
    }),
    field('R', &["ReasonList"], "NODELIST(REASON)", |row| match row.job.state {
        JobState::Pending | JobState::Failed | JobState::Timeout | JobState::OutOfMemory => {
            format!("({})", reason(&row.job))
        }
        _ => row.node(),
    }),
    field('N', &["NodeList"], "NODELIST", Row::node),
    field('B', &["BatchHost"], "EXEC_HOST", |row| {
        nodes_of(&row.job).next().map_or("n/a".into(), |it| it.to_string())
    }),
    field(' ', &["ExitCode", "exit_code"], "EXIT_CODE", |row| match row.job.exit {
        Some(Exit::Code(code)) => format!("{code}:0"),
        Some(Exit::Signal(signal)) => format!("0:{signal}"),
        None => "0:0".into(),
    }),
    field(' ', &["Restarts", "RestartCnt"], "RESTART_COUNT", |row| row.job.attempt.attempt.to_string()),
    field('D', &["NNodes", "NumNodes"], "NODES", |row| row.tasks().nodes.to_string()),
    field(' ', &["AllocNodes"], "ALLOC_NODES", |row| match (row.is_for_accounting, row.job.started) {
        (false, _) => row.node(),
        (true, started) => started.map_or(0, |_| row.tasks().nodes).to_string(),
    }),
    field(' ', &["ReqNodes"], "REQ_NODES", |row| match row.is_for_accounting {
        true => row.tasks().nodes.to_string(),
        false => NodeList(row.job.resources.node.into_iter().collect()).to_string(),
    }),
    field(' ', &["NTasks", "NumTasks"], "TASKS", |row| row.tasks().count.to_string()),
    field('C', &["NCPUS", "NumCPUs", "AllocCPUS", "ReqCPUS"], "CPUS", |row| row.cpus().to_string()),
    field('c', &["MinCpus", "cpus-per-task"], "MIN_CPUS", |row| row.tasks().cpus_each.to_string()),
    field('m', &["MinMemory"], "MIN_MEMORY", |row| exact(row.job.resources.memory)),
    field(' ', &["ReqMem"], "REQ_MEM", |row| exact(row.memory())),
    field(' ', &["ReqTRES", "tres-alloc"], "TRES_ALLOC", Row::resources),
    field(' ', &["AllocTRES"], "TRES_ALLOC", |row| {
        row.job.started.map_or(String::new(), |_| row.resources())
    }),
    field(' ', &["MaxRSS"], "MAX_RSS", |row| {
        row.job.report.as_ref().map_or(String::new(), |report| format!("{}K", report.peak_memory_bytes >> 10))
    }),
    field('M', &["Elapsed", "TimeUsed"], "TIME", |row| row.duration(Some(row.elapsed()))),
    field(' ', &["ElapsedRaw"], "TIME", |row| row.elapsed().to_string()),
    field(' ', &["CPUTime"], "CPU_TIME", |row| row.duration(Some(row.elapsed() * row.cpus()))),
    field(' ', &["CPUTimeRAW"], "CPU_TIME", |row| (row.elapsed() * row.cpus()).to_string()),
    field(' ', &["Suspended"], "SUSPENDED", |row| row.duration(Some(row.suspended_ms() / 1000))),
    field('l', &["Timelimit"], "TIME_LIMIT", |row| row.duration(row.job.time_limit_seconds)),
    field('L', &["TimeLeft"], "TIME_LEFT", |row| {
        row.duration(row.job.time_limit_seconds.map(|limit| limit.saturating_sub(row.elapsed())))
    }),
    field('V', &["Submit", "SubmitTime"], "SUBMIT_TIME", |row| row.moment(Some(row.job.submitted))),
    field('S', &["Start", "StartTime"], "START_TIME", |row| {
        row.moment(row.job.started.or(row.job.queueing.begin.filter(|_| !row.is_for_accounting)))
    }),
    field(' ', &["Eligible", "EligibleTime"], "ELIGIBLE_TIME", |row| {
        let Queueing { begin, held_by, .. } = row.job.queueing;
        row.moment(begin.max(Some(row.job.submitted)).filter(|_| held_by.is_none()))
    }),
    field('e', &["End", "EndTime"], "END_TIME", |row| {
        let limit = row.job.started.zip(row.job.time_limit_seconds).filter(|_| !row.is_for_accounting);
        let deadline = limit.map(|(start, limit)| {
            Timestamp((start.0 + row.suspended_ms()).saturating_add(limit.saturating_mul(1000)))
        });
        row.moment(row.job.ended.or(deadline))
    }),
    field('Z', &["WorkDir"], "WORK_DIR", |row| {
        row.or_null(row.job.output.as_ref().map(|files| files.directory.display().to_string()))
    }),
    // The rack does not measure these.
    field(
        ' ',
        &["TotalCPU", "UserCPU", "SystemCPU", "AveCPU", "AveRSS", "MaxVMSize", "MaxDiskRead", "MaxDiskWrite"],
        "",
        |_| String::new(),
    ),
];

impl Row {
    pub fn new(job: JobInfo, is_for_accounting: bool) -> Self {
        Self { id: JobName::of(&job).to_string(), job, is_for_accounting }
    }

    fn raw_id(&self) -> String {
        let has_several_tasks = self.id.ends_with(']');
        if has_several_tasks { JobName::of(&self.job).id } else { self.job.attempt.job }.to_string()
    }

    /// On all its nodes.
    fn memory(&self) -> ByteSize {
        ByteSize(self.job.resources.memory.0.saturating_mul(self.tasks().nodes.into()))
    }

    fn resources(&self) -> String {
        format!("cpu={},mem={},node={}", self.cpus(), exact(self.memory()), self.tasks().nodes)
    }

    /// What `squeue -S` sorts a field by, before its text.
    pub fn rank(&self, field: &Field<Row>) -> (Option<u64>, Option<u32>) {
        let limit = self.job.time_limit_seconds.unwrap_or(u64::MAX);
        let number = match field.letter {
            'i' => return (Some(JobName::of(&self.job).id.0), self.job.array_task.map(|task| task.index)),
            'M' => Some(self.elapsed()),
            'l' => Some(limit),
            'L' => Some(limit.saturating_sub(self.elapsed())),
            'm' => Some(self.job.resources.memory.0),
            _ => (field.value)(self).parse().ok(),
        };
        (number, None)
    }

    fn or_null(&self, text: Option<String>) -> String {
        text.unwrap_or(if self.is_for_accounting { "" } else { "(null)" }.into())
    }

    fn node(&self) -> String {
        let none = if self.is_for_accounting { "None assigned" } else { "" };
        if self.job.compute.is_some() {
            NodeList(nodes_of(&self.job).collect()).to_string()
        } else {
            none.into()
        }
    }

    fn tasks(&self) -> Tasks {
        self.job.tasks.unwrap_or(Tasks::one(self.job.resources.cpus))
    }

    fn cpus(&self) -> u64 {
        self.tasks().count.saturating_mul(self.tasks().cpus_each).max(self.job.resources.cpus).into()
    }

    fn elapsed(&self) -> u64 {
        self.job.seconds_run()
    }

    fn suspended_ms(&self) -> u64 {
        self.job.suspended.total_ms(self.job.ended.unwrap_or_else(Timestamp::now))
    }

    fn duration(&self, seconds: Option<u64>) -> String {
        let Some(all) = seconds else { return "UNLIMITED".into() };
        match (all / 86_400, all / 3600 % 24, all / 60 % 60, all % 60) {
            (0, hours, minutes, seconds) if self.is_for_accounting => {
                format!("{hours:02}:{minutes:02}:{seconds:02}")
            }
            (0, 0, minutes, seconds) => format!("{minutes}:{seconds:02}"),
            (0, hours, minutes, seconds) => format!("{hours}:{minutes:02}:{seconds:02}"),
            (days, hours, minutes, seconds) => format!("{days}-{hours:02}:{minutes:02}:{seconds:02}"),
        }
    }

    fn moment(&self, at: Option<Timestamp>) -> String {
        at.and_then(local_time)
            .unwrap_or_else(|| if self.is_for_accounting { "Unknown" } else { "N/A" }.into())
    }
}

/// Call it before any time is printed.
pub fn check_time_format() -> Result<()> {
    let is_valid = TIME_FORMAT.contains('%') && StrftimeItems::new(&TIME_FORMAT).parse().is_ok();
    ensure!(
        is_valid,
        "SLURM_TIME_FORMAT={} is not supported; use `standard`, or a format of strftime's",
        *TIME_FORMAT
    );
    Ok(())
}

pub fn local_time(at: Timestamp) -> Option<String> {
    let at = DateTime::from_timestamp_millis(at.0.try_into().ok()?)?.with_timezone(&Local);
    let mut text = String::new();
    at.format(&TIME_FORMAT).write_to(&mut text).ok().map(|()| text)
}

/// The one that runs its script is the first.
pub fn nodes_of(job: &JobInfo) -> impl Iterator<Item = NodeName> {
    job.compute.iter().map(|(node, _)| node.name).chain(job.other_nodes.iter().copied())
}

pub fn partition_of(job: &JobInfo) -> &str {
    job.labels.partition.as_deref().unwrap_or(DEFAULT_PARTITION)
}

/// As under Slurm, it is 0 for a held job. It leaves out fair share, which changes with every job that starts.
fn priority(Queueing { qos, nice, held_by, .. }: Queueing) -> i32 {
    let of_qos = match qos {
        Qos::Urgent => 50_000,
        Qos::Normal => 30_000,
        Qos::Low => 10_000,
    };
    if held_by.is_some() { 0 } else { of_qos - nice.clamp(-9999, 9999) }
}

fn reason(job: &JobInfo) -> &'static str {
    match (job.state, job.hold) {
        (_, Some(Hold::Dependency)) => "Dependency",
        (_, Some(Hold::ArrayLimit)) => "JobArrayTaskLimit",
        (_, Some(Hold::Held(HeldBy::Owner))) => "JobHeldUser",
        (_, Some(Hold::Held(HeldBy::Root))) => "JobHeldAdmin",
        (_, Some(Hold::BeginTime)) => "BeginTime",
        (_, Some(Hold::UserLimit(Limited::Cpus))) => "QOSMaxCpuPerUserLimit",
        (_, Some(Hold::UserLimit(Limited::Memory))) => "QOSMaxMemoryPerUser",
        (_, Some(Hold::UserLimit(Limited::Jobs))) => "QOSMaxJobsPerUserLimit",
        (_, Some(Hold::AccountLimit(Limited::Cpus))) => "AssocGrpCpuLimit",
        (_, Some(Hold::AccountLimit(Limited::Memory))) => "AssocGrpMemLimit",
        (_, Some(Hold::AccountLimit(Limited::Jobs))) => "AssocGrpJobsLimit",
        (_, Some(Hold::Priority)) => "Priority",
        (JobState::Pending, None) => "Resources",
        (JobState::Failed, _) => "NonZeroExitCode",
        (JobState::Timeout, _) => "TimeLimit",
        (JobState::NodeFail, _) => "NodeDown",
        (JobState::OutOfMemory, _) => "OutOfMemory",
        _ => "None",
    }
}

fn exact(ByteSize(bytes): ByteSize) -> String {
    if bytes.is_multiple_of(1 << 30) {
        format!("{}G", bytes >> 30)
    } else {
        format!("{}M", bytes.div_ceil(1 << 20))
    }
}
