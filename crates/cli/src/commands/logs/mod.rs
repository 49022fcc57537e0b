//! `splitkernel logs`

mod room;

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use rand::seq::SliceRandom;
use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::ids::{AttemptId, Role};
use sk_protocol::job::{Exit, JobInfo, JobState, kill_message};
use sk_protocol::view::MemberState;
use sk_transport::Client;

use crate::job::Queue;
use crate::job::paths::output_paths;
use crate::job::syntax::JobName;
use crate::output;
use crate::rack::Rack;

const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How many times to try another compute node, or the same again. This outlasts a node's restart.
const READ_TRIES: usize = 40;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("room").conflicts_with_all(["follow", "attempt"]))]
pub struct Arguments {
    /// An array's id stands for all its tasks, and 40_3 for one of them
    #[arg(value_name = "ID", required_unless_present_any = ["usage", "user"], conflicts_with_all = ["usage", "user"])]
    job: Option<JobName>,
    /// Go on printing until the job has ended
    #[arg(short, long)]
    follow: bool,
    /// Print only this attempt of a requeued job; the first is 0 [default: all, in order]
    #[arg(long, value_name = "N")]
    attempt: Option<u32>,
    /// Show how much room each user's logs take, and which are the largest; only root sees other users'
    #[arg(long, group = "room")]
    usage: bool,
    /// Delete the logs of the job or user, but for those of jobs that have not ended
    #[arg(long, group = "room")]
    remove: bool,
    /// With --usage or --remove: all the logs of this user
    #[arg(short, long, requires = "room")]
    user: Option<String>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    match (arguments.job, arguments.user.as_deref()) {
        (Some(name), _) if arguments.remove => room::remove_jobs(&queue, name).await,
        (Some(name), _) => print_jobs(&queue, name, &arguments).await,
        (None, Some(user)) if arguments.remove => room::remove_users(&queue, user).await,
        (None, user) => room::print_usage(&queue, user).await,
    }
}

async fn print_jobs(queue: &Queue, name: JobName, arguments: &Arguments) -> Result<()> {
    let mut reader = LogReader { queue, node: None, last_piece: Bytes::new() };
    let mut gone = Vec::new();
    let jobs = match queue.find_or_recall(name).await {
        Ok(jobs) => jobs,
        Err(unknown) => {
            let mut attempts = room::unrecorded_attempts(queue, name, &unknown).await?;
            attempts.retain(|it| arguments.attempt.is_none_or(|wanted| wanted == it.attempt));
            ensure!(!attempts.is_empty(), unknown);
            output::notice(format_args!("job {name} has no record, so how it ended is unknown"));
            for attempt in attempts {
                reader.print_rest(attempt, &mut 0).await?;
            }
            return Ok(());
        }
    };
    for job in jobs {
        let name = JobName::of(&job);
        match print_job(&mut reader, job, arguments).await {
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe) =>
            {
                break;
            }
            is_whole => gone.extend((!is_whole?).then_some(name)),
        }
    }
    let [first, others @ ..] = &gone[..] else { return Ok(()) };
    let others =
        if others.is_empty() { String::new() } else { format!(", and so are {} more", others.len()) };
    bail!(
        "the log of job {first} is gone{others}; logs are removed after keep_logs_days, and by `logs --remove`"
    )
}

/// Returns false if the job has had a log that is gone.
async fn print_job(reader: &mut LogReader<'_>, mut job: JobInfo, arguments: &Arguments) -> Result<bool> {
    let (id, name) = (job.attempt.job, JobName::of(&job));
    ensure!(job.output.is_some(), "job {name} has no log; its output went to its `run` command");
    for (stream, path) in ["output", "errors"].into_iter().zip(output_paths(&job)) {
        if let Some(path) = path {
            output::notice(format_args!("job {name} writes its {stream} to {}", path.display()));
        }
    }
    let mut attempt = arguments.attempt.unwrap_or(0);
    ensure!(
        attempt <= job.attempt.attempt,
        "the last attempt of job {name} is number {}",
        job.attempt.attempt
    );
    let mut offset = 0;
    let has_log = loop {
        // The state is older than what is read, so an ended attempt's log is then complete.
        let has_log = reader.print_rest(AttemptId { job: id, attempt }, &mut offset).await?;
        if attempt < job.attempt.attempt {
            if !has_log {
                output::notice(format_args!(
                    "attempt {attempt} of job {name} has no log: it printed nothing there, or its log was removed"
                ));
            }
            if arguments.attempt.is_some() {
                return Ok(true);
            }
            (attempt, offset) = (attempt + 1, 0);
            output::notice(format_args!("job {name} was requeued; attempt {attempt} follows"));
        } else if arguments.follow && !job.state.has_ended() {
            tokio::time::sleep(FOLLOW_INTERVAL).await;
            job = reader.queue.manager.job(id).await?;
        } else {
            break has_log;
        }
    };
    // A job that has a report got as far as making its log. So, as a rule, did one that was killed and has none, as when
    // its node had failed.
    let was_cut_off = job.exit == Some(Exit::KILLED) && (job.has_begun || job.state == JobState::NodeFail);
    let is_gone = !has_log && job.may_have_printed_to_log() && (job.report.is_some() || was_cut_off);
    // The job's pid 1 writes this line itself, if it gets the chance.
    if let Some(line) = job.exit.zip(job.reason).map(|(exit, reason)| kill_message(id, exit, &reason))
        && !reader.last_piece.trim_ascii_end().ends_with(line.as_bytes())
    {
        output::notice(line);
    }
    Ok(!is_gone)
}

/// Logs are on storage nodes, which only nodes may talk to. Any compute node reads them for their owner.
struct LogReader<'a> {
    queue: &'a Queue,
    node: Option<Client<ComputeRpc>>,
    last_piece: Bytes,
}

impl LogReader<'_> {
    /// Returns whether the attempt has a log.
    async fn print_rest(&mut self, attempt: AttemptId, offset: &mut u64) -> Result<bool> {
        loop {
            let piece = match self.read(attempt, *offset).await? {
                Some(piece) if !piece.is_empty() => piece,
                end => return Ok(io::stdout().flush().map(|()| end.is_some())?),
            };
            io::stdout().write_all(&piece)?;
            *offset += piece.len() as u64;
            self.last_piece = piece;
        }
    }

    async fn read(&mut self, attempt: AttemptId, offset: u64) -> Result<Option<Bytes>> {
        let mut trouble = "logs are read through a compute node, and none answers".to_owned();
        for _ in 0..READ_TRIES {
            if self.node.is_none() {
                self.node = self.any_compute_node().await?;
            }
            if let Some(node) = &self.node
                && let Ok(answer) = node.call(Request::ReadLog { attempt, offset }, READ_TIMEOUT).await
            {
                match answer.map_err(|refusal| anyhow!(refusal))? {
                    Response::Log(piece) => return Ok(Some(piece)),
                    Response::NoLog => return Ok(None),
                    Response::LogUnreadable(why) => {
                        trouble = format!("the log of job {} cannot be read: {why}", attempt.job)
                    }
                    _ => break,
                }
            }
            self.node = None;
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
        bail!("{trouble}; see `splitkernel status`")
    }

    async fn any_compute_node(&self) -> Result<Option<Client<ComputeRpc>>> {
        let mut nodes: Vec<_> = self.queue.manager.view().await?.members.into_iter().collect();
        nodes.retain(|(name, node)| name.role == Role::Compute && node.state != MemberState::Fenced);
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|(_, node)| node.state != MemberState::Suspected);
        Ok(nodes.pop().map(|(name, node)| self.queue.endpoint.client(name, node.address)))
    }
}
