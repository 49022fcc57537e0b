//! `splitkernel logs`

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use rand::seq::SliceRandom;
use sk_compute::FileNaming;
use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::ids::{AttemptId, Role};
use sk_protocol::job::{JobInfo, kill_message};
use sk_protocol::view::MemberState;
use sk_transport::Client;

use crate::job::Queue;
use crate::job::syntax::JobName;
use crate::output;
use crate::rack::Rack;

const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How many times to try another compute node, or the same again. This outlasts a node's restart.
const READ_TRIES: usize = 40;

#[derive(clap::Args)]
pub struct Arguments {
    /// An array's id stands for all its tasks, and 40_3 for one of them
    #[arg(value_name = "ID")]
    job: JobName,
    /// Go on printing until the job has ended
    #[arg(short, long)]
    follow: bool,
    /// Print only this attempt of a requeued job; the first is 0 [default: all, in order]
    #[arg(long, value_name = "N")]
    attempt: Option<u32>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    let mut reader = LogReader { queue: &queue, node: None, last_piece: Bytes::new() };
    for job in queue.find(arguments.job).await? {
        match print_job(&mut reader, job, &arguments).await {
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe) =>
            {
                break;
            }
            printed => printed?,
        }
    }
    Ok(())
}

async fn print_job(reader: &mut LogReader<'_>, mut job: JobInfo, arguments: &Arguments) -> Result<()> {
    let (id, name) = (job.attempt.job, JobName::of(&job));
    let Some(files) = &job.output else {
        bail!("job {name} has no log; its output went to its `run` command")
    };
    for (stream, pattern) in [("output", &files.output), ("errors", &files.error)] {
        if let Some(pattern) = pattern {
            let node = job.compute.as_ref().map(|(node, _)| node.name);
            let path =
                files.directory.join(FileNaming::of_job(id, &job.name, job.array_task, node).expand(pattern));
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
    loop {
        // The state is older than what is read, so an ended attempt's log is then complete.
        reader.print_rest(AttemptId { job: id, attempt }, &mut offset).await?;
        if attempt < job.attempt.attempt {
            if arguments.attempt.is_some() {
                return Ok(());
            }
            (attempt, offset) = (attempt + 1, 0);
            output::notice(format_args!("job {name} was requeued; attempt {attempt} follows"));
        } else if arguments.follow && !job.state.has_ended() {
            tokio::time::sleep(FOLLOW_INTERVAL).await;
            job = reader.queue.manager.job(id).await?;
        } else {
            break;
        }
    }
    // The job's pid 1 writes this line itself, if it gets the chance.
    if let Some(line) = job.exit.zip(job.reason).map(|(exit, reason)| kill_message(id, exit, &reason))
        && !reader.last_piece.trim_ascii_end().ends_with(line.as_bytes())
    {
        output::notice(line);
    }
    Ok(())
}

/// Logs are on storage nodes, which only nodes may talk to. Any compute node reads them for their owner.
struct LogReader<'a> {
    queue: &'a Queue,
    node: Option<Client<ComputeRpc>>,
    last_piece: Bytes,
}

impl LogReader<'_> {
    async fn print_rest(&mut self, attempt: AttemptId, offset: &mut u64) -> Result<()> {
        loop {
            let piece = self.read(attempt, *offset).await?;
            if piece.is_empty() {
                return Ok(io::stdout().flush()?);
            }
            io::stdout().write_all(&piece)?;
            *offset += piece.len() as u64;
            self.last_piece = piece;
        }
    }

    async fn read(&mut self, attempt: AttemptId, offset: u64) -> Result<Bytes> {
        let mut trouble = "logs are read through a compute node, and none answers".to_owned();
        for _ in 0..READ_TRIES {
            if self.node.is_none() {
                self.node = self.any_compute_node().await?;
            }
            if let Some(node) = &self.node
                && let Ok(answer) = node.call(Request::ReadLog { attempt, offset }, READ_TIMEOUT).await
            {
                match answer.map_err(|refusal| anyhow!(refusal))? {
                    Response::Log(piece) => return Ok(piece),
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
