//! What `squeue` and `sacct` can show of a job, in Slurm's words.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use chrono::format::StrftimeItems;
use chrono::{DateTime, Local};
use sk_protocol::job::{Exit, Hold, JobInfo, JobReport, JobState, TaskUsage, Tasks, Timestamp, Usage};
use sk_protocol::sharing::{HeldBy, Limited, Qos, Queueing};
use sk_protocol::size::ByteSize;

use super::columns::{Field, field};
use crate::job::paths::output_paths;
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
    /// A running job's end is when its time limit runs out, as for all commands but `sacct`.
    pub shows_deadline: bool,
    pub units: Option<Units>,
    /// For the row of a step. Its `job` then has the step's name, state, times and nodes.
    pub step: Option<Step>,
}

pub struct Step {
    /// A number, or `batch` for the job's script.
    pub name: String,
    pub cpus: u64,
    /// Absent if the job's node has taken the figures with it.
    pub usage: Option<TaskUsage>,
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
    field('u', &["User", "UserName"], "USER", |row| row.of_job(users::name_of(row.job.uid))),
    field('U', &["UID", "UserID"], "UID", |row| row.of_job(row.job.uid)),
    field('P', &["Partition"], "PARTITION", |row| row.of_job(row.job.labels.partition())),
    field('a', &["Account"], "ACCOUNT", |row| row.or_null(row.job.labels.account.clone())),
    field('k', &["Comment"], "COMMENT", |row| row.or_null(row.job.labels.comment.clone())),
    field('q', &["QOS"], "QOS", |row| row.of_job(row.job.queueing.qos)),
    field('y', &["Nice"], "NICE", |row| row.job.queueing.nice.to_string()),
    field('Q', &["Priority", "PriorityLong"], "PRIORITY", |row| row.of_job(priority(row.job.queueing))),
    field(' ', &["Cluster"], "CLUSTER", |_| sk_protocol::job::CLUSTER_NAME.into()),
    field('b', &["Gres", "tres-per-node"], "TRES_PER_NODE", |_| "N/A".into()),
    field('T', &["State"], "STATE", |row| match row.canceller() {
        Some(uid) => format!("CANCELLED by {uid}"),
        None => state_name(&row.job),
    }),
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
        row.job.nodes().next().map_or("n/a".into(), |it| it.to_string())
    }),
    field(' ', &["ExitCode", "exit_code"], "EXIT_CODE", |row| match row.job.exit_of_process() {
        // Of Slurm's commands, only `sacct` takes off what a shell adds for a signal.
        Some(Exit::Code(code @ 128..)) if row.is_for_sacct() => format!("{}:0", code - 128),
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
    field('n', &["ReqNodes"], "REQ_NODES", |row| match row.is_for_accounting {
        true => row.tasks().nodes.to_string(),
        false => match &row.job.resources.listed[..] {
            [] => NodeList(row.job.resources.node.into_iter().collect()).to_string(),
            listed => NodeList(listed.into()).to_string(),
        },
    }),
    field(' ', &["NTasks", "NumTasks"], "TASKS", |row| row.tasks().count.to_string()),
    field('C', &["NumCPUs", "ReqCPUS"], "CPUS", |row| row.cpus().to_string()),
    field(' ', &["NCPUS", "AllocCPUS"], "CPUS", |row| row.job.started.map_or(0, |_| row.cpus()).to_string()),
    field('c', &["MinCpus", "cpus-per-task"], "MIN_CPUS", |row| row.tasks().cpus_each.to_string()),
    field('m', &["MinMemory"], "MIN_MEMORY", |row| row.requested(row.job.resources.memory)),
    field(' ', &["ReqMem"], "REQ_MEM", |row| row.of_job(row.requested(row.memory()))),
    field(' ', &["ReqTRES", "tres-alloc"], "TRES_ALLOC", |row| row.of_job(row.resources())),
    field(' ', &["AllocTRES"], "TRES_ALLOC", |row| {
        row.job.started.map_or(String::new(), |_| row.resources())
    }),
    field(' ', &["MaxRSS"], "MAX_RSS", |row| row.size(row.task_usage().map(|it| it.largest_bytes))),
    field(' ', &["AveRSS"], "AVE_RSS", |row| {
        row.size(row.task_usage().map(|it| it.total_bytes / u64::from(row.tasks().count.max(1))))
    }),
    field(' ', &["MaxPages"], "MAX_PAGES", |row| {
        row.job.report.as_ref().map_or(String::new(), |it| it.misses.to_string())
    }),
    field(' ', &["TotalCPU"], "TOTAL_CPU", |row| row.cpu_time(|it| it.user_ms + it.system_ms)),
    field(' ', &["UserCPU"], "USER_CPU", |row| row.cpu_time(|it| it.user_ms)),
    field(' ', &["SystemCPU"], "SYSTEM_CPU", |row| row.cpu_time(|it| it.system_ms)),
    field(' ', &["AveCPU"], "AVE_CPU", |row| {
        let ms = row.task_usage().map(|it| (it.user_ms + it.system_ms) / u64::from(row.tasks().count.max(1)));
        ms.map_or(String::new(), |ms| duration(ms / 1000, true))
    }),
    field(' ', &["MaxDiskRead"], "MAX_DISK_READ", |row| row.traffic(|it| it.file_read_bytes, 1)),
    field(' ', &["MaxDiskWrite"], "MAX_DISK_WRITE", |row| row.traffic(|it| it.file_written_bytes, 1)),
    field(' ', &["AveDiskRead"], "AVE_DISK_READ", |row| {
        row.traffic(|it| it.file_read_bytes, row.tasks().count)
    }),
    field(' ', &["AveDiskWrite"], "AVE_DISK_WRITE", |row| {
        row.traffic(|it| it.file_written_bytes, row.tasks().count)
    }),
    field('M', &["Elapsed", "TimeUsed"], "TIME", |row| row.duration(Some(row.elapsed()))),
    field(' ', &["ElapsedRaw"], "TIME", |row| row.elapsed().to_string()),
    field(' ', &["CPUTime"], "CPU_TIME", |row| row.duration(Some(row.elapsed() * row.cpus()))),
    field(' ', &["CPUTimeRAW"], "CPU_TIME", |row| (row.elapsed() * row.cpus()).to_string()),
    field(' ', &["Suspended"], "SUSPENDED", |row| row.duration(Some(row.suspended_ms() / 1000))),
    field('l', &["Timelimit"], "TIME_LIMIT", |row| row.of_job(row.duration(row.job.time_limit_seconds))),
    field('L', &["TimeLeft"], "TIME_LEFT", |row| {
        row.duration(row.job.time_limit_seconds.map(|limit| limit.saturating_sub(row.elapsed())))
    }),
    field('V', &["Submit", "SubmitTime"], "SUBMIT_TIME", |row| row.moment(Some(row.job.submitted))),
    field('S', &["Start", "StartTime"], "START_TIME", |row| match row.job.started {
        None if row.is_for_accounting && row.job.ended.is_some() => "None".into(),
        started => row.moment(started.or(row.job.queueing.begin.filter(|_| !row.is_for_accounting))),
    }),
    field(' ', &["Eligible", "EligibleTime"], "ELIGIBLE_TIME", |row| row.moment(row.eligible())),
    field('e', &["End", "EndTime"], "END_TIME", |row| row.moment(row.end_or_deadline())),
    field('Z', &["WorkDir"], "WORK_DIR", |row| {
        row.or_null(row.job.output.as_ref().map(|files| files.directory.display().to_string()))
    }),
    field(' ', &["SubmitLine"], "SUBMIT_LINE", |row| row.or_null(row.job.labels.submit_line.clone())),
    field(' ', &["StdOut"], "STDOUT", |row| row.output_file(false)),
    field(' ', &["StdErr"], "STDERR", |row| row.output_file(true)),
    field(' ', &["BatchFlag"], "BATCH_FLAG", |row| u8::from(row.job.output.is_some()).to_string()),
    field(' ', &["PendingTime"], "PENDING_TIME", |row| {
        row.seconds_waited_since(row.job.submitted).to_string()
    }),
    field(' ', &["Planned", "Reserved"], "PLANNED", |row| {
        row.duration(Some(row.eligible().map_or(0, |since| row.seconds_waited_since(since))))
    }),
    field(' ', &["TimelimitRaw"], "TIME_LIMIT", |row| {
        row.of_job(
            row.job.time_limit_seconds.map_or("UNLIMITED".into(), |seconds| seconds.div_ceil(60).to_string()),
        )
    }),
    field('x', &["ExcNodes"], "EXC_NODES", |row| NodeList(row.job.resources.excluded.clone()).to_string()),
    // No job has any of these.
    field('Y', &["SchedNodes"], "SCHEDNODES", |row| row.or_null(None)),
    field('f', &["Feature", "Constraints"], "FEATURES", |row| row.or_null(None)),
    field('v', &["Reservation"], "RESERVATION", |row| row.or_null(None)),
    field('W', &["Licenses"], "LICENSES", |row| row.or_null(None)),
    field('w', &["WCKey"], "WCKEY", |row| row.or_null(None)),
    // The rack does not measure these, but many formats name them.
    field(' ', &["MaxVMSize", "AveVMSize"], "", |_| String::new()),
];

/// Those that count what a job's steps have used on other nodes.
pub const USAGE_FIELDS: [&str; 10] = [
    "MaxRSS",
    "AveRSS",
    "TotalCPU",
    "UserCPU",
    "SystemCPU",
    "AveCPU",
    "MaxDiskRead",
    "MaxDiskWrite",
    "AveDiskRead",
    "AveDiskWrite",
];

/// Each has its power of 1024.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Units {
    #[value(skip)]
    Unconverted = 0,
    K = 1,
    M = 2,
    G = 3,
    T = 4,
    P = 5,
}

impl Units {
    fn express(self, bytes: u64) -> String {
        let unit = 1u64 << (10 * self as u32);
        match self {
            Self::Unconverted => bytes.to_string(),
            _ if bytes == 0 => "0".into(),
            _ if bytes.is_multiple_of(unit) => format!("{}{self:?}", bytes / unit),
            _ => format!("{:.2}{self:?}", bytes as f64 / unit as f64),
        }
    }
}

impl Row {
    pub fn new(job: JobInfo, is_for_accounting: bool) -> Self {
        let (id, shows_deadline) = (JobName::of(&job).to_string(), !is_for_accounting);
        Self { id, job, is_for_accounting, shows_deadline, units: None, step: None }
    }

    /// `scontrol` writes most values as the accounts do, but shows deadlines.
    fn is_for_sacct(&self) -> bool {
        self.is_for_accounting && !self.shows_deadline
    }

    /// The user who cancelled the job, whom `sacct` names in the job's own line.
    fn canceller(&self) -> Option<u32> {
        let job = Some(&self.job).filter(|_| self.is_for_sacct() && self.step.is_none())?;
        let reason = job.reason.as_deref().filter(|_| job.state == JobState::Cancelled && !is_requeued(job));
        reason?.strip_prefix("it was cancelled by user ")?.parse().ok()
    }

    pub fn raw_id(&self) -> String {
        let has_several_tasks = self.id.ends_with(']');
        let id = if has_several_tasks { JobName::of(&self.job).id } else { self.job.attempt.job };
        self.step.as_ref().map_or(id.to_string(), |step| format!("{id}.{}", step.name))
    }

    /// As under Slurm, a step's row leaves out what only a job has.
    fn of_job(&self, text: impl ToString) -> String {
        if self.step.is_some() { String::new() } else { text.to_string() }
    }

    /// On all its nodes.
    pub fn memory(&self) -> ByteSize {
        ByteSize(self.job.resources.memory.0.saturating_mul(self.tasks().nodes.into()))
    }

    pub fn resources(&self) -> String {
        format!("cpu={},mem={},node={}", self.cpus(), self.requested(self.memory()), self.tasks().nodes)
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
            NodeList(self.job.nodes().collect()).to_string()
        } else {
            none.into()
        }
    }

    pub fn tasks(&self) -> Tasks {
        self.job.tasks.unwrap_or(Tasks::one(self.job.resources.cpus))
    }

    /// On all its nodes.
    pub fn cpus(&self) -> u64 {
        self.step.as_ref().map_or_else(|| self.job.resources.total_cpus(self.tasks().nodes), |step| step.cpus)
    }

    /// With the run up to the checkpoint that it has gone on from, as its time limit and its CPU time count.
    pub fn elapsed(&self) -> u64 {
        self.job.seconds_run() + self.job.resumed_at_ms / 1000
    }

    pub fn suspended_ms(&self) -> u64 {
        self.job.suspended.total_ms(self.job.ended.unwrap_or_else(Timestamp::now))
    }

    fn duration(&self, seconds: Option<u64>) -> String {
        seconds.map_or("UNLIMITED".into(), |seconds| duration(seconds, self.is_for_accounting))
    }

    /// `squeue` shows when a running job will reach its time limit.
    pub fn end_or_deadline(&self) -> Option<Timestamp> {
        let limit = self.job.started.zip(self.job.time_limit_seconds).filter(|_| self.shows_deadline);
        let deadline = limit.map(|(start, limit)| {
            Timestamp(
                (start.0 + self.suspended_ms())
                    .saturating_sub(self.job.resumed_at_ms)
                    .saturating_add(limit.saturating_mul(1000)),
            )
        });
        self.job.ended.or(deadline)
    }

    /// Since when it may start. That is unknown while it is held, or waits for another job.
    pub fn eligible(&self) -> Option<Timestamp> {
        let Queueing { begin, held_by, .. } = self.job.queueing;
        let is_kept_back = held_by.is_some() || self.job.hold == Some(Hold::Dependency);
        begin.max(Some(self.job.submitted)).filter(|_| self.job.started.is_some() || !is_kept_back)
    }

    fn seconds_waited_since(&self, since: Timestamp) -> u64 {
        self.job.started.or(self.job.ended).unwrap_or_else(Timestamp::now).0.saturating_sub(since.0) / 1000
    }

    fn usage(&self) -> Option<Usage> {
        self.job.report.as_ref()?.usage
    }

    /// Under an hour, Slurm gives milliseconds in place of the hours.
    fn cpu_time(&self, ms_of: fn(TaskUsage) -> u64) -> String {
        match self.task_usage().map_or(0, ms_of) {
            ms @ 1..3_600_000 => format!("{:02}:{:02}.{:03}", ms / 60_000, ms / 1000 % 60, ms % 1000),
            ms => duration(ms / 1000, true),
        }
    }

    /// A job's peak is that of its fullest node.
    pub fn task_usage(&self) -> Option<TaskUsage> {
        let of_job = |report: &JobReport| {
            let (usage, peak) = (report.usage.unwrap_or_default(), report.peak_memory_bytes);
            let [user_ms, system_ms] =
                [usage.user_cpu_seconds, usage.system_cpu_seconds].map(|it| (it * 1000.0).round() as u64);
            TaskUsage { user_ms, system_ms, largest_bytes: peak, total_bytes: peak }
        };
        self.step.as_ref().map_or_else(|| self.job.report.as_ref().map(of_job), |step| step.usage)
    }

    fn size(&self, bytes: Option<u64>) -> String {
        bytes.map_or(String::new(), |bytes| self.units.unwrap_or(Units::K).express(bytes >> 10 << 10))
    }

    fn traffic(&self, bytes_of: fn(Usage) -> u64, tasks: u32) -> String {
        let bytes = self.usage().map(|usage| bytes_of(usage) / u64::from(tasks.max(1)));
        bytes.map_or(String::new(), |bytes| self.units.unwrap_or(Units::M).express(bytes))
    }

    fn requested(&self, ByteSize(bytes): ByteSize) -> String {
        let units = match self.units {
            None if bytes.is_multiple_of(1 << 30) => Units::G,
            None | Some(Units::Unconverted) => Units::M,
            Some(units) => units,
        };
        units.express(bytes.div_ceil(1 << 20).saturating_mul(1 << 20))
    }

    fn output_file(&self, of_errors: bool) -> String {
        let [output, error] = output_paths(&self.job);
        self.or_null(error.filter(|_| of_errors).or(output).map(|path| path.display().to_string()))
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
/// Whether `scontrol requeue` has ended this attempt. Slurm has a state for that.
pub fn is_requeued(job: &JobInfo) -> bool {
    job.was_requeued && job.state != JobState::NodeFail
}

pub fn state_name(job: &JobInfo) -> String {
    if is_requeued(job) { "REQUEUED".into() } else { job.state.to_string() }
}

/// As under Slurm, it is 0 for a held job. It leaves out fair share, which changes with every job that starts.
pub fn priority(Queueing { qos, nice, held_by, .. }: Queueing) -> i32 {
    let of_qos = match qos {
        Qos::Urgent => 50_000,
        Qos::Normal => 30_000,
        Qos::Low => 10_000,
    };
    if held_by.is_some() { 0 } else { of_qos - nice.clamp(-9999, 9999) }
}

pub fn reason(job: &JobInfo) -> &'static str {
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

pub fn duration(all_seconds: u64, always_has_hours: bool) -> String {
    match (all_seconds / 86_400, all_seconds / 3600 % 24, all_seconds / 60 % 60, all_seconds % 60) {
        (0, hours, minutes, seconds) if always_has_hours => format!("{hours:02}:{minutes:02}:{seconds:02}"),
        (0, 0, minutes, seconds) => format!("{minutes}:{seconds:02}"),
        (0, hours, minutes, seconds) => format!("{hours}:{minutes:02}:{seconds:02}"),
        (days, hours, minutes, seconds) => format!("{days}-{hours:02}:{minutes:02}:{seconds:02}"),
    }
}
