//! `sacct`

use std::cmp::Reverse;

use anyhow::{Result, anyhow, bail};
use sk_protocol::archive::RecordFilter;
use sk_protocol::job::{JobInfo, Timestamp};
use sk_protocol::sharing::Qos;

use super::columns::{self, Column};
use super::fields::{FIELDS, Row, check_time_format, local_time};
use super::period::Period;
use super::selection::{Selection, states_among};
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
    #[arg(short, long, value_delimiter = ',', value_name = "IDS")]
    jobs: Vec<String>,
    /// Only those of these users; only root sees other users' jobs
    #[arg(short, long = "user", alias = "uid", value_delimiter = ',')]
    users: Vec<String>,
    /// Only those with these names
    #[arg(long = "name", value_delimiter = ',')]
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
    /// List the columns that there are
    #[arg(short = 'e', long)]
    helpformat: bool,
    /// Show less
    #[arg(short, long)]
    brief: bool,
    /// Show more
    #[arg(short, long)]
    long: bool,
    /// Print no header
    #[arg(short, long)]
    noheader: bool,
    /// End each value with a |
    #[arg(short, long)]
    parsable: bool,
    /// Put a | between values
    #[arg(short = 'P', long)]
    parsable2: bool,
    /// Use this for the |
    #[arg(long, default_value = "|", hide_default_value = true)]
    delimiter: String,
    /// These ask for what is so anyway.
    #[arg(short = 'X', long, short_alias = 'a', aliases = ["allusers", "array", "noconvert"], hide = true)]
    allocations: bool,
    #[arg(short = 'M', long, hide = true)]
    clusters: Option<String>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    if arguments.helpformat {
        return FIELDS.iter().flat_map(|field| field.names).try_for_each(output::print);
    }
    let Arguments { mut jobs, users, names, states, partitions, accounts, qos, nodelist: nodes, .. } =
        arguments;
    let format = match (&arguments.format[..], arguments.brief, arguments.long) {
        (_, true, _) => BRIEF_FORMAT.into(),
        (_, _, true) => LONG_FORMAT.into(),
        ([], ..) => USUAL_FORMAT.into(),
        (given, ..) => given.join(","),
    };
    let mut columns = columns::for_accounting(FIELDS, &format)?;
    check_time_format()?;
    let period = Period::new(arguments.starttime, arguments.endtime, !jobs.is_empty())?;
    // The job's line has what Slurm gives for its script. Other steps are not recorded.
    jobs.iter_mut().for_each(|id| *id = id.trim_end_matches(".batch").into());
    let only_steps = jobs.extract_if(.., |id| id.contains('.')).count() > 0 && jobs.is_empty();
    let (wanted_states, names_jobs) = (states_among(&states)?, !jobs.is_empty());
    let selection =
        Selection { jobs, users, names, partitions, accounts, qos, nodes, ..Selection::default() };

    let queue = Queue::connect(rack)?.with_timeout();
    let remembered = selection.find(&queue).await?;
    let (mut attempts, mut is_whole) = (remembered.jobs, Ok(()));
    if !only_steps && (!names_jobs || arguments.duplicates || !remembered.unknown.is_empty()) {
        is_whole = add_archived(&queue, &selection, &period, &mut attempts).await;
    }
    attempts.retain(|job| {
        // A step's CPUs and memory are in its job's line already.
        (job.step_of.is_none() || names_jobs)
            && !only_steps
            && period.has(job)
            && (states.is_empty() || wanted_states.iter().any(|&state| period.has_in_state(job, state)))
    });
    // Of two records of one attempt, the managers' is the first, and stays.
    attempts.sort_by_cached_key(|job| (job.attempt.job, job.submitted, Reverse(job.attempt.attempt)));
    attempts
        .dedup_by_key(|job| (job.attempt.job, job.submitted, arguments.duplicates.then_some(job.attempt)));
    attempts.sort_by_cached_key(|job| job.attempt);
    if arguments.truncate {
        attempts.iter_mut().for_each(|job| period.truncate(job));
    }
    let rows: Vec<_> = attempts.into_iter().map(|job| Row::new(job, true)).collect();

    if arguments.parsable || arguments.parsable2 {
        columns
            .iter_mut()
            .for_each(|column| (column.width, column.after) = (None, arguments.delimiter.clone()));
        columns.last_mut().filter(|_| arguments.parsable2).into_iter().for_each(|last| last.after.clear());
        columns::print(&columns, &rows, !arguments.noheader)?;
    } else {
        print_table(&columns, &rows, !arguments.noheader)?;
    }
    is_whole.map_err(|error| anyhow!("jobs may be missing from this list: {error:#}"))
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

fn print_table(columns: &[Column<Row>], rows: &[Row], with_header: bool) -> Result<()> {
    if with_header {
        columns::print(columns, &[], true)?;
        output::print(
            columns.iter().map(|it| it.cell(&"-".repeat(it.width.unwrap_or(1)))).collect::<String>(),
        )?;
    }
    output::print_lines(rows.iter().map(|row| columns.iter().map(|column| cell(column, row)).collect()))
}

/// A value that is cut short ends in `+`.
fn cell(column: &Column<Row>, row: &Row) -> String {
    let value = (column.field.value)(row);
    match column.width.filter(|&width| value.chars().count() > width) {
        Some(width) => column.cell(&value.chars().take(width - 1).chain(['+']).collect::<String>()),
        None => column.cell(&value),
    }
}
