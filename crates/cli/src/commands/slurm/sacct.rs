//! `sacct`

use std::cmp::Reverse;

use anyhow::{Result, anyhow, bail, ensure};
use sk_protocol::archive::RecordFilter;
use sk_protocol::job::{JobInfo, Timestamp, Usage};
use sk_protocol::sharing::Qos;

use super::accounting::{Style, list_fields};
use super::fields::{FIELDS, Row, USAGE_FIELDS, check_time_format, is_requeued, local_time};
use super::period::Period;
use super::selection::{Selection, split_ids, states_among};
use super::{columns, json, step_rows};
use crate::job::syntax::{JobName, NodeList};
use crate::job::{Queue, moments};
use crate::output;
use crate::rack::Rack;

const USUAL_FORMAT: &str = "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode";
const BRIEF_FORMAT: &str = "JobID,State,ExitCode";
const LONG_FORMAT: &str =
    "JobID,JobIDRaw,JobName,Partition,MaxRSS,NTasks,AllocCPUS,Elapsed,State,ExitCode,ReqMem";

#[derive(clap::Args)]
#[command(args_override_self = true, infer_long_args = true)]
pub struct Arguments {
    /// Only these jobs, or these steps, such as 40.batch or 40.2
    #[arg(short, long, value_name = "IDS")]
    jobs: Vec<String>,
    /// Only those of these users; only root sees other users' jobs
    #[arg(short, long = "user", alias = "uid", value_delimiter = ',')]
    users: Vec<String>,
    /// Only those with these names
    #[arg(short = 'J', long = "name", alias = "job-name", value_delimiter = ',')]
    names: Vec<String>,
    /// Only those that were in these states during the period, such as F,TO
    #[arg(short, long = "state", value_delimiter = ',')]
    states: Vec<String>,
    /// Only those that named these partitions
    #[arg(short = 'r', long = "partition", value_delimiter = ',')]
    partitions: Vec<String>,
    /// Only those that named these accounts
    #[arg(short = 'A', long, value_delimiter = ',')]
    accounts: Vec<String>,
    /// Only those of these classes: low, normal or urgent
    #[arg(short, long, value_delimiter = ',')]
    qos: Vec<Qos>,
    /// Only those on these nodes
    #[arg(short = 'N', long, value_name = "NODES")]
    nodelist: Option<NodeList>,
    /// Leave out those that had ended by then, such as 2027-01-31T08:00 or now-2days [default: today, unless -j]
    #[arg(short = 'S', long, value_name = "TIME", value_parser = moments::past)]
    starttime: Option<Timestamp>,
    /// Leave out those that were submitted later
    #[arg(short = 'E', long, value_name = "TIME", value_parser = moments::past)]
    endtime: Option<Timestamp>,
    /// Leave out the part of each run that is outside the period
    #[arg(short = 'T', long)]
    truncate: bool,
    /// Show every attempt of a requeued job, and not only the last
    #[arg(short = 'D', long)]
    duplicates: bool,
    /// The columns, such as JobID%20,State,MaxRSS
    #[arg(short = 'o', long, alias = "fields", env = "SACCT_FORMAT")]
    format: Vec<String>,
    /// Show less
    #[arg(short, long)]
    brief: bool,
    /// Show more
    #[arg(short, long)]
    long: bool,
    #[command(flatten)]
    style: Style,
    /// Show only jobs, and not their steps
    #[arg(short = 'X', long)]
    allocations: bool,
    /// Print JSON, with some of the fields that Slurm has
    #[arg(long)]
    json: bool,
    /// These ask for what is so anyway.
    #[arg(short, long, short_alias = 'L', aliases = ["allclusters", "array", "expand-patterns", "federation", "local", "use-local-uid"], hide = true)]
    allusers: bool,
    #[arg(short = 'M', long, hide = true, env = "SLURM_CLUSTERS", value_parser = super::this_cluster)]
    clusters: Option<String>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    if arguments.style.helpformat {
        return list_fields();
    }
    let Arguments { jobs, users, names, states, partitions, accounts, qos, nodelist: nodes, .. } = arguments;
    let wanted = Wanted::among(split_ids(&jobs))?;
    let jobs = wanted.jobs();
    let format = match (&arguments.format[..], arguments.brief, arguments.long) {
        (_, true, _) => BRIEF_FORMAT.into(),
        (_, _, true) => LONG_FORMAT.into(),
        ([], ..) => USUAL_FORMAT.into(),
        (given, ..) => given.join(","),
    };
    let columns = columns::for_accounting(FIELDS, &format)?;
    check_time_format()?;
    let period = Period::new(arguments.starttime, arguments.endtime, !jobs.is_empty())?;
    let (wanted_states, names_jobs) = (states_among(&states)?, !jobs.is_empty());
    let wants_requeued = states.iter().any(|name| ["RQ", "REQUEUED", "ALL"].contains(&&*name.to_uppercase()));
    let selection =
        Selection { jobs, users, names, partitions, accounts, qos, nodes, ..Selection::default() };

    let queue = Queue::connect(rack)?.with_timeout();
    let remembered = selection.find(&queue).await?;
    let (mut attempts, mut is_whole) = (remembered.jobs, Ok(()));
    if !names_jobs || arguments.duplicates || !remembered.unknown.is_empty() {
        is_whole = add_archived(&queue, &selection, &period, &mut attempts).await;
    }
    // Of two records of one attempt, the managers' is the first, and stays.
    attempts.sort_by_cached_key(|job| (job.attempt.job, job.submitted, Reverse(job.attempt.attempt)));
    attempts
        .dedup_by_key(|job| (job.attempt.job, job.submitted, arguments.duplicates.then_some(job.attempt)));
    attempts.retain(|job| {
        // A step's CPUs and memory are in its job's line already.
        (job.step_of.is_none() || names_jobs)
            && period.has(job)
            && (arguments.duplicates || !job.was_requeued)
            && (states.is_empty()
                || (wants_requeued && is_requeued(job))
                || wanted_states.iter().any(|&state| period.has_in_state(job, state)))
    });
    attempts.sort_by_cached_key(|job| job.attempt);
    if arguments.duplicates {
        // The earlier attempts' lines have that time.
        attempts.iter_mut().for_each(|job| job.resumed_at_ms = 0);
    }
    let needs_usage = arguments.json || columns.iter().any(|it| USAGE_FIELDS.contains(&it.field.names[0]));
    let mut parts = vec![Vec::new(); attempts.len()];
    if needs_usage || !arguments.allocations {
        is_whole = is_whole.and(ask_nodes(&queue, &mut attempts, &mut parts).await);
    }
    let mut rows = Vec::new();
    for (job, parts) in attempts.into_iter().zip(parts) {
        let mut steps = if arguments.allocations { Vec::new() } else { wanted.steps_of(&job, &parts)? };
        steps.retain(|step| period.has(&step.job));
        rows.push(Row::new(with_usage_of(&parts, job), true));
        rows.append(&mut steps);
    }
    if arguments.truncate {
        rows.iter_mut().for_each(|row| period.truncate(&mut row.job));
    }
    match arguments.json {
        true => json::print_accounts(&rows)?,
        false => arguments.style.print(columns, wanted.without_unnamed_jobs(rows)?)?,
    }
    is_whole.map_err(|error| anyhow!("jobs may be missing from this list: {error:#}"))
}

/// The jobs and steps that a command has named. With none, all are wanted.
pub struct Wanted(Vec<(String, Option<String>)>);

impl Wanted {
    pub fn among(ids: Vec<String>) -> Result<Self> {
        let split = |id: String| {
            let Some((job, step)) = id.split_once('.') else { return Ok((id, None)) };
            let is_a_step = ["batch", "extern", "interactive"].contains(&step) || step.parse::<u32>().is_ok();
            ensure!(is_a_step, "`{id}` is no step");
            Ok((job.into(), Some(step.into())))
        };
        ids.into_iter().map(split).collect::<Result<_>>().map(Self)
    }

    pub fn jobs(&self) -> Vec<String> {
        self.0.iter().map(|(job, _)| job.clone()).collect()
    }

    pub fn names_steps(&self) -> bool {
        self.0.iter().any(|(_, step)| step.is_some())
    }

    /// The steps that are named of this job. `None` stands for the whole job.
    fn named_of(&self, job: &JobInfo) -> Result<Vec<Option<&str>>> {
        if !self.names_steps() {
            return Ok(vec![None]);
        }
        let mut named = Vec::new();
        for (id, step) in &self.0 {
            let selection = Selection { jobs: vec![id.clone()], ..Selection::default() };
            named.extend(selection.filter()?(job).then_some(step.as_deref()));
        }
        Ok(named)
    }

    pub fn steps_of(&self, job: &JobInfo, parts: &[JobInfo]) -> Result<Vec<Row>> {
        let (named, mut rows) = (self.named_of(job)?, step_rows::of(job, parts));
        rows.retain(|row| named.contains(&None) || named.contains(&row.step.as_ref().map(|it| &*it.name)));
        if let count @ 1.. = step_rows::left_out(job, parts) {
            let job = JobName::of(job);
            output::notice(format_args!(
                "job {job}'s last {count} steps have no record; its own line counts them"
            ));
        }
        Ok(rows)
    }

    fn without_unnamed_jobs(&self, rows: Vec<Row>) -> Result<Vec<Row>> {
        let mut kept = Vec::new();
        for row in rows {
            if row.step.is_some() || self.named_of(&row.job)?.contains(&None) {
                kept.push(row);
            }
        }
        Ok(kept)
    }
}

/// Gives running jobs their figures so far, and each job its `parts`: its sandboxes, and its steps outside its nodes.
pub async fn ask_nodes(queue: &Queue, attempts: &mut Vec<JobInfo>, parts: &mut [Vec<JobInfo>]) -> Result<()> {
    let wide = attempts.iter().filter(|job| job.has_outside_steps || !job.other_nodes.is_empty());
    let since = wide.clone().filter_map(|job| job.started).min();
    let until = wide.map(|job| job.ended.unwrap_or(Timestamp(u64::MAX))).max();
    let (mut steps, mut is_whole) = (Vec::new(), Ok(()));
    if since.is_some() {
        let all = Selection { with_sandboxes: true, ..Selection::default() };
        steps = all.find(queue).await?.jobs;
        is_whole = add_archived(queue, &all, &Period::new(since, until.max(since), false)?, &mut steps).await;
        steps.retain(|job| job.step_of.is_some());
        steps.sort_by_key(|step| step.attempt);
        steps.dedup_by_key(|step| step.attempt);
    }
    let listed = attempts.len();
    attempts.append(&mut steps);
    let live = queue.live_figures(attempts).await;
    for job in attempts.iter_mut().filter(|job| job.report.is_none()) {
        job.report = live.get(&job.attempt).map(|live| live.report.clone());
    }
    let mut steps = attempts.split_off(listed);
    steps.sort_by_key(|step| step.step_of);
    for (job, parts) in attempts.iter().zip(parts) {
        let (id, run) = (Some(job.attempt.job), job.started..=job.ended.or(Some(Timestamp(u64::MAX))));
        let own = steps[steps.partition_point(|step| step.step_of < id)..]
            .iter()
            .take_while(|step| step.step_of == id);
        parts.extend(own.filter(|step| run.contains(&Some(step.submitted))).cloned());
    }
    is_whole
}

/// Adds to a job's figures what its steps have used on other nodes.
pub fn with_usage_of(parts: &[JobInfo], mut job: JobInfo) -> JobInfo {
    for part in parts {
        let Some((report, elsewhere)) = job.report.as_mut().zip(part.report.as_ref()) else { continue };
        report.usage = report.usage.map(|usage| elsewhere.usage.into_iter().fold(usage, Usage::plus));
        if part.resources.memory == job.resources.memory {
            report.cover(elsewhere);
        }
    }
    job
}

/// An attempt leaves the managers only once it is in the archive, so the archive is asked last.
async fn add_archived(
    queue: &Queue,
    selection: &Selection,
    period: &Period,
    attempts: &mut Vec<JobInfo>,
) -> Result<()> {
    let is_wanted = selection.filter()?;
    attempts.extend(queue.manager.requeued_attempts().await?.into_iter().filter(&is_wanted));
    let filter =
        RecordFilter { jobs: selection.ids()?, since: Some(period.since), until: Some(period.until) };
    let found = queue.archive()?.find(&filter).await?;
    attempts.extend(found.attempts.into_iter().map(|archived| archived.job).filter(&is_wanted));
    // A job that was submitted after the last missing record's end has all its own.
    let may_lack = |until: Timestamp| {
        let is_later = |id| attempts.iter().any(|job| job.attempt.job == id && job.submitted > until);
        period.since <= until && (filter.jobs.is_empty() || !filter.jobs.iter().copied().all(is_later))
    };
    // Workflow tools poll for their own jobs by id or name, and must not be stopped by a gap that is older than those.
    let is_a_poll = !filter.jobs.is_empty() || !selection.names.is_empty();
    if let Some(until) = found.lost_until.filter(|&until| may_lack(until) && !is_a_poll) {
        bail!(
            "records of jobs that ended up to {} may have been lost, as after `recover`; a period that starts later is whole",
            local_time(Timestamp(until.0.saturating_add(999))).unwrap_or_default()
        );
    }
    if let Some(until) = found.missing_until.filter(|&until| may_lack(until)) {
        output::notice(format_args!(
            "jobs that ended up to {} may be missing, since records expire after keep_records_days, or were lost",
            local_time(until).unwrap_or_default()
        ));
    }
    found.unreadable.into_iter().next().map_or(Ok(()), |why| Err(anyhow!(why)))
}
