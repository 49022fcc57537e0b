//! `sacct`

use anyhow::{Context, Result};
use chrono::{Local, NaiveDate, NaiveTime, TimeDelta};
use sk_protocol::job::Timestamp;

use super::columns::{self, Column};
use super::fields::{FIELDS, Row};
use super::selection::Selection;
use crate::job::Queue;
use crate::job::syntax::NodeList;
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
    /// Only those in these states, such as F,TO
    #[arg(short, long = "state", value_delimiter = ',')]
    states: Vec<String>,
    /// Only those that named these partitions
    #[arg(short = 'r', long = "partition", value_delimiter = ',')]
    partitions: Vec<String>,
    /// Only those that named these accounts
    #[arg(short = 'A', long, value_delimiter = ',')]
    accounts: Vec<String>,
    /// Only those on these nodes
    #[arg(short = 'N', long, value_name = "NODES")]
    nodelist: Option<NodeList>,
    /// Leave out those that had ended by then, such as 2027-01-31T08:00 or now-2days [default: today, unless -j]
    #[arg(short = 'S', long, value_name = "TIME", value_parser = moment)]
    starttime: Option<Timestamp>,
    /// Leave out those that were submitted later
    #[arg(short = 'E', long, value_name = "TIME", value_parser = moment)]
    endtime: Option<Timestamp>,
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
    #[arg(short = 'X', long, short_alias = 'a', aliases = ["allusers", "noconvert"], hide = true)]
    allocations: bool,
    #[arg(short = 'M', long, hide = true)]
    clusters: Option<String>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    if arguments.helpformat {
        return FIELDS.iter().flat_map(|field| field.names).try_for_each(output::print);
    }
    let Arguments { mut jobs, users, names, states, partitions, accounts, nodelist: nodes, .. } = arguments;
    let format = match (&arguments.format[..], arguments.brief, arguments.long) {
        (_, true, _) => BRIEF_FORMAT.into(),
        (_, _, true) => LONG_FORMAT.into(),
        ([], ..) => USUAL_FORMAT.into(),
        (given, ..) => given.join(","),
    };
    let mut columns = columns::for_accounting(FIELDS, &format)?;
    let since = arguments.starttime.or(if jobs.is_empty() { Some(moment("today")?) } else { None });
    // The job's line has what Slurm gives for its script. Other steps are not recorded.
    jobs.iter_mut().for_each(|id| *id = id.trim_end_matches(".batch").into());
    let only_steps = jobs.extract_if(.., |id| id.contains('.')).count() > 0 && jobs.is_empty();
    let selection = Selection { jobs, users, names, states, partitions, accounts, nodes, active_only: false };
    let mut jobs = selection.find(&Queue::connect(rack)?.with_timeout()).await?.jobs;
    jobs.retain(|job| {
        let is_too_old = job.ended.zip(since).is_some_and(|(ended, since)| ended < since);
        !only_steps && !is_too_old && arguments.endtime.is_none_or(|until| job.submitted <= until)
    });
    let rows: Vec<_> = jobs.into_iter().map(|job| Row::new(job, true)).collect();

    if arguments.parsable || arguments.parsable2 {
        columns
            .iter_mut()
            .for_each(|column| (column.width, column.after) = (None, arguments.delimiter.clone()));
        columns.last_mut().filter(|_| arguments.parsable2).into_iter().for_each(|last| last.after.clear());
        return columns::print(&columns, &rows, !arguments.noheader);
    }
    if !arguments.noheader {
        columns::print(&columns, &[], true)?;
        output::print(
            columns.iter().map(|it| it.cell(&"-".repeat(it.width.unwrap_or(1)))).collect::<String>(),
        )?;
    }
    rows.iter()
        .try_for_each(|row| output::print(columns.iter().map(|column| cell(column, row)).collect::<String>()))
}

/// A value that is cut short ends in `+`.
fn cell(column: &Column<Row>, row: &Row) -> String {
    let value = (column.field.value)(row);
    match column.width.filter(|&width| value.chars().count() > width) {
        Some(width) => column.cell(&value.chars().take(width - 1).chain(['+']).collect::<String>()),
        None => column.cell(&value),
    }
}

/// In local time.
fn moment(text: &str) -> Result<Timestamp> {
    let now = Local::now();
    let relative = |offset: &str| {
        let unit = offset.trim_start_matches(|letter: char| !letter.is_alphabetic());
        let units = [("seconds", 1), ("minutes", 60), ("hours", 3600), ("days", 86_400), ("weeks", 604_800)];
        let (_, seconds) = units.into_iter().find(|(name, _)| name.starts_with(unit))?;
        let count =
            if offset.is_empty() { 0 } else { offset[..offset.len() - unit.len()].parse::<i32>().ok()? };
        now.checked_add_signed(TimeDelta::seconds(i64::from(count) * seconds))
    };
    let absolute = || {
        let (day, time) = match text.split_once('T') {
            Some((day, time)) => (day.parse().ok()?, time),
            None if ["today", "midnight"].contains(&text) => (now.date_naive(), "00:00"),
            None if text.contains(':') => (now.date_naive(), text),
            None => (text.parse::<NaiveDate>().ok()?, "00:00"),
        };
        day.and_time(time.parse::<NaiveTime>().ok()?).and_local_timezone(Local).earliest()
    };
    let at = text.strip_prefix("now").map_or_else(absolute, relative);
    let at = at.context("write a time such as 2027-01-31, 2027-01-31T08:00, 08:00 or now-2days")?;
    Ok(Timestamp(at.timestamp_millis().max(0) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moments_read_as_under_slurm() {
        let seconds = |text| moment(text).unwrap().0 / 1000;
        assert_eq!(seconds("2027-01-31T08:00") - seconds("2027-01-31"), 8 * 3600);
        assert_eq!(seconds("2027-01-31T08:00:07") - seconds("2027-01-31T08:00"), 7);
        assert_eq!((seconds("now-1hour").abs_diff(seconds("now")) + 30) / 60, 60);
        assert!(["soon", "now-1fortnight", "2027-13-01"].iter().all(|text| moment(text).is_err()));
    }
}
