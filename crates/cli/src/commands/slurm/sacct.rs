//! `sacct`

use std::cmp::Reverse;

use anyhow::{Result, anyhow, bail};
use sk_protocol::archive::RecordFilter;
use sk_protocol::job::{JobInfo, Timestamp, Usage};
use sk_protocol::sharing::Qos;

use super::accounting::{Style, list_fields};
use super::columns;
use super::fields::{FIELDS, Row, USAGE_FIELDS, check_time_format, is_requeued, local_time};
use super::period::Period;
use super::selection::{Selection, split_ids, states_among};
use crate::job::syntax::NodeList;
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
    /// Only these jobs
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
    /// These ask for what is so anyway.
    #[arg(short = 'X', long, short_aliases = ['a', 'L'], aliases = ["allusers", "allclusters", "array", "expand-patterns", "federation", "local", "use-local-uid"], hide = true)]
    allocations: bool,
    #[arg(short = 'M', long, hide = true, env = "SLURM_CLUSTERS", value_parser = super::this_cluster)]
    clusters: Option<String>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    if arguments.style.helpformat {
        return list_fields();
    }
    let Arguments { jobs, users, names, states, partitions, accounts, qos, nodelist: nodes, .. } = arguments;
    let mut jobs = split_ids(&jobs);
    let format = match (&arguments.format[..], arguments.brief, arguments.long) {
        (_, true, _) => BRIEF_FORMAT.into(),
        (_, _, true) => LONG_FORMAT.into(),
        ([], ..) => USUAL_FORMAT.into(),
        (given, ..) => given.join(","),
    };
    let columns = columns::for_accounting(FIELDS, &format)?;
    check_time_format()?;
    let period = Period::new(arguments.starttime, arguments.endtime, !jobs.is_empty())?;
    // The job's line has what Slurm gives for its script. Other steps are not recorded.
    jobs.iter_mut().for_each(|id| *id = id.trim_end_matches(".batch").into());
    let only_steps = jobs.extract_if(.., |id| id.contains('.')).count() > 0 && jobs.is_empty();
    let (wanted_states, names_jobs) = (states_among(&states)?, !jobs.is_empty());
    let wants_requeued = states.iter().any(|name| ["RQ", "REQUEUED", "ALL"].contains(&&*name.to_uppercase()));
    let selection =
        Selection { jobs, users, names, partitions, accounts, qos, nodes, ..Selection::default() };

    let queue = Queue::connect(rack)?.with_timeout();
    let remembered = selection.find(&queue).await?;
    let (mut attempts, mut is_whole) = (remembered.jobs, Ok(()));
    if !only_steps && (!names_jobs || arguments.duplicates || !remembered.unknown.is_empty()) {
        is_whole = add_archived(&queue, &selection, &period, &mut attempts).await;
    }
    // Of two records of one attempt, the managers' is the first, and stays.
    attempts.sort_by_cached_key(|job| (job.attempt.job, job.submitted, Reverse(job.attempt.attempt)));
    attempts
        .dedup_by_key(|job| (job.attempt.job, job.submitted, arguments.duplicates.then_some(job.attempt)));
    attempts.retain(|job| {
        // A step's CPUs and memory are in its job's line already.
        (job.step_of.is_none() || names_jobs)
            && !only_steps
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
    if arguments.truncate {
        attempts.iter_mut().for_each(|job| period.truncate(job));
    }
    if columns.iter().any(|column| USAGE_FIELDS.contains(&column.field.names[0])) {
        is_whole = is_whole.and(complete_usage(&queue, &mut attempts).await);
    }
    let rows = attempts.into_iter().map(|job| Row::new(job, true)).collect();
    arguments.style.print(columns, rows)?;
    is_whole.map_err(|error| anyhow!("jobs may be missing from this list: {error:#}"))
}

/// Gives running jobs their figures so far, and adds to each job what its steps have used on other nodes.
pub async fn complete_usage(queue: &Queue, attempts: &mut Vec<JobInfo>) -> Result<()> {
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
    for job in attempts {
        let (id, run) = (Some(job.attempt.job), job.started..=job.ended.or(Some(Timestamp(u64::MAX))));
        let own = steps[steps.partition_point(|step| step.step_of < id)..]
            .iter()
            .take_while(|step| step.step_of == id);
        let Some(report) = &mut job.report else { continue };
        for step in own.filter(|step| run.contains(&Some(step.submitted))) {
            let Some(elsewhere) = &step.report else { continue };
            report.usage = report.usage.map(|usage| elsewhere.usage.into_iter().fold(usage, Usage::plus));
            if step.resources.memory == job.resources.memory {
                report.cover(elsewhere);
            }
        }
    }
    is_whole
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
