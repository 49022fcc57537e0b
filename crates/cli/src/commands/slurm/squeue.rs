//! `squeue`

use anyhow::{Result, ensure};
use clap::ArgAction;
use sk_protocol::job::{JobInfo, JobState};
use sk_protocol::sharing::Qos;

use super::fields::{FIELDS, Row, check_time_format};
use super::selection::{Selection, split_ids};
use super::{columns, json, steps};
use crate::job::Queue;
use crate::job::syntax::{self, NodeList};
use crate::rack::Rack;

const USUAL_FORMAT: &str = "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R";
const START_FORMAT: &str = "%.18i %.9P %.8j %.8u %.2t %.19S %.6D %20Y %R";
const LONG_FORMAT: &str = "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R";

#[derive(clap::Args)]
#[command(disable_help_flag = true, args_override_self = true, infer_long_args = true)]
pub struct Arguments {
    /// Only these jobs
    #[arg(short, long, num_args = 0..=1, value_name = "IDS")]
    jobs: Vec<String>,
    /// List the steps of running jobs, or only these, such as 40.2
    #[arg(short, long, value_delimiter = ',', num_args = 0..=1, value_name = "IDS")]
    steps: Option<Vec<String>>,
    /// List the waiting jobs, with the times that they have asked to begin at
    #[arg(long, conflicts_with = "steps")]
    start: bool,
    /// Only those of these users; only root sees other users' jobs
    #[arg(short, long = "user", alias = "users", env = "SQUEUE_USERS", value_delimiter = ',')]
    users: Vec<String>,
    /// Only yours
    #[arg(long, overrides_with = "users")]
    me: bool,
    /// Only those with these names
    #[arg(
        short,
        long = "name",
        short_alias = 'J',
        alias = "job-name",
        env = "SQUEUE_NAMES",
        value_delimiter = ','
    )]
    names: Vec<String>,
    /// Only those in these states, such as PD,R or all [default: those that have not ended]
    #[arg(short = 't', long, env = "SQUEUE_STATES", value_delimiter = ',')]
    states: Vec<String>,
    /// Only those that named these partitions
    #[arg(short, long = "partition", env = "SQUEUE_PARTITION", value_delimiter = ',')]
    partitions: Vec<String>,
    /// Only those that named these accounts
    #[arg(short = 'A', long = "account", env = "SQUEUE_ACCOUNT", value_delimiter = ',')]
    accounts: Vec<String>,
    /// Only those of these classes: low, normal or urgent
    #[arg(short, long, env = "SQUEUE_QOS", value_delimiter = ',')]
    qos: Vec<Qos>,
    /// Only those on these nodes
    #[arg(short = 'w', long, value_name = "NODES")]
    nodelist: Option<NodeList>,
    /// The columns, such as "%.10i %j %T" [default: SQUEUE_FORMAT, or else SQUEUE_FORMAT2 for -O]
    #[arg(short = 'o', long)]
    format: Option<String>,
    /// The columns by name, such as JobID:10,State,Explanation:80
    #[arg(short = 'O', long = "Format", value_name = "FIELDS")]
    fields: Option<String>,
    /// Sort by these letters of the format, such as u,-i [default: waiting jobs first]
    #[arg(
        short = 'S',
        long,
        env = "SQUEUE_SORT",
        value_delimiter = ',',
        allow_hyphen_values = true,
        value_name = "LETTERS"
    )]
    sort: Vec<String>,
    /// Show more
    #[arg(short, long)]
    long: bool,
    /// Give each waiting task of an array a line
    #[arg(short = 'r', long)]
    array: bool,
    /// Print JSON, with some of the fields that Slurm has
    #[arg(long, conflicts_with = "steps")]
    json: bool,
    /// Print no header
    #[arg(short = 'h', long)]
    noheader: bool,
    /// These ask for what is so anyway.
    #[arg(short, long, aliases = ["federation", "hide", "local", "sibling", "expand-patterns"], hide = true)]
    all: bool,
    #[arg(short = 'M', long, hide = true, env = "SLURM_CLUSTERS", value_parser = super::this_cluster)]
    clusters: Option<String>,
    /// Print help
    #[arg(long, action = ArgAction::Help)]
    help: (),
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let Arguments { jobs, users, names, mut states, partitions, accounts, qos, nodelist: nodes, .. } =
        arguments;
    let (letters, fields) = match (arguments.format, arguments.fields) {
        (None, None) if arguments.start || arguments.long || arguments.steps.is_some() => (None, None),
        (None, None) => (std::env::var("SQUEUE_FORMAT").ok(), std::env::var("SQUEUE_FORMAT2").ok()),
        (letters, fields) => (letters.filter(|_| fields.is_none()), fields),
    };
    check_time_format()?;
    let lists_tasks = arguments.array || std::env::var_os("SQUEUE_ARRAY").is_some();
    states.extend((arguments.start && states.is_empty()).then(|| "PENDING".into()));
    let jobs = split_ids(&jobs);
    let (active_only, named) = (states.is_empty(), jobs.len());
    let selection = Selection {
        jobs,
        users,
        names,
        states,
        partitions,
        accounts,
        qos,
        nodes,
        active_only,
        with_sandboxes: false,
    };
    let (selection, queue) = (selection.and_me(arguments.me), Queue::connect(rack)?.with_timeout());
    if let Some(ids) = arguments.steps {
        let columns = columns::chosen(steps::FIELDS, letters, fields, steps::USUAL_FORMAT)?;
        return columns::print(&columns, &steps::find(&queue, selection, &ids).await?, !arguments.noheader);
    }
    let usual = match (arguments.start, arguments.long) {
        (true, _) => START_FORMAT,
        (_, true) => LONG_FORMAT,
        _ => USUAL_FORMAT,
    };
    let columns = columns::chosen(FIELDS, letters, fields, usual)?;
    let mut found = selection.find_recent(&queue).await?;
    ensure!(named != 1 || found.unknown.is_empty(), "Invalid job id specified");

    found.jobs.sort_by_key(|job| job.state != JobState::Pending);
    let shares_line = |a: &JobInfo, b: &JobInfo| {
        let waiting_array =
            |job: &JobInfo| job.array_task.filter(|_| job.state == JobState::Pending).map(|it| it.array);
        !lists_tasks
            && waiting_array(a).is_some()
            && waiting_array(a) == waiting_array(b)
            && (a.queueing, a.time_limit_seconds) == (b.queueing, b.time_limit_seconds)
    };
    let mut rows: Vec<_> = found.jobs.chunk_by(shares_line).map(row_of).collect();
    for key in arguments.sort.iter().rev() {
        let letter = key.trim_start_matches(['+', '-']);
        ensure!(
            letter.len() == 1,
            "cannot sort by `{key}`; give letters of the format, with commas between them"
        );
        let field = columns::by_letters(FIELDS, &format!("%{letter}"))?[0].field;
        let order = |row: &Row| (row.rank(field), (field.value)(row));
        match key.starts_with('-') {
            true => rows.sort_by_cached_key(|row| std::cmp::Reverse(order(row))),
            false => rows.sort_by_cached_key(order),
        }
    }
    if arguments.json {
        json::print_queue(&rows)
    } else {
        columns::print(&columns, &rows, !arguments.noheader)
    }
}

fn row_of(jobs: &[JobInfo]) -> Row {
    let row = Row::new(jobs[0].clone(), false);
    let Some(first) = jobs[0].array_task.filter(|_| jobs.len() > 1) else { return row };
    let indexes = jobs.iter().filter_map(|job| job.array_task).map(|task| task.index);
    Row { id: format!("{}_[{}]", first.array, syntax::ranges(indexes)), ..row }
}
