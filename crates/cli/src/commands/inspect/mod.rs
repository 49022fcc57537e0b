//! `splitkernel inspect`. It asks the job's compute node only for `--flush`, `--movable` and `--core`.

mod memory;
mod print;

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::memory::JobKey;
use sk_protocol::page::{PAGE_BYTES, SpaceId};
use sk_protocol::size::ByteSize;
use sk_transport::Peer;

use self::memory::Memory;
use crate::job::Queue;
use crate::job::syntax::JobName;
use crate::rack::Rack;

const FLUSH_TIMEOUT: Duration = Duration::from_secs(600);
const CORE_TIMEOUT: Duration = Duration::from_secs(3 * 3600);
const PAGE: u64 = PAGE_BYTES as u64;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_name = "ID")]
    job: JobName,
    /// First have the compute node write back its cached pages and its layouts
    #[arg(long)]
    flush: bool,
    /// Only say whether the job's processes could be moved to another compute node, and if not, why. It pauses them for a moment
    #[arg(long, conflicts_with_all = ["flush", "json", "read"])]
    movable: bool,
    /// Only write core.PID, a core file of this process, to its working directory. The job is paused meanwhile, and then runs on
    #[arg(long, value_name = "PID", conflicts_with_all = ["flush", "json", "read", "movable"])]
    core: Option<u32>,
    /// Print JSON, with every mapping
    #[arg(long)]
    json: bool,
    /// Copy memory from this virtual address, in hexadecimal, to standard output. Stop and flush the job first
    #[arg(long, value_name = "ADDRESS", value_parser = hexadecimal, requires = "space", conflicts_with = "json")]
    read: Option<u64>,
    /// The address space to read
    #[arg(long, value_name = "NUMBER", requires = "read")]
    space: Option<u64>,
    /// How much to read
    #[arg(long, value_name = "SIZE", default_value = "4K", requires = "read")]
    length: ByteSize,
}

fn hexadecimal(text: &str) -> Result<u64, std::num::ParseIntError> {
    u64::from_str_radix(text.trim_start_matches("0x"), 16)
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    if let Some(pid) = arguments.core {
        return dump_core(&queue, arguments.job, pid).await;
    }
    ensure!(
        arguments.movable || *queue.endpoint.identity() == Peer::Admin,
        "memory nodes answer only the rack's administrator; `splitkernel jobs` shows what your jobs use"
    );
    let name = arguments.job;
    let running = queue.find(name).await?.into_iter().filter(|job| !job.state.has_ended());
    let (attempt, memory_id, (owner, address)) = running
        .filter_map(|job| {
            Some((job.attempt, job.resumes.unwrap_or(job.attempt).at_stay(job.stay), job.compute?))
        })
        .next()
        .with_context(|| format!("job {name} is not running on any node"))?;
    let compute = queue.endpoint.client::<ComputeRpc>(owner.name, address);
    if arguments.movable {
        let described = compute.call(Request::Describe { attempt }, FLUSH_TIMEOUT).await;
        described
            .with_context(|| format!("{} did not describe the job", owner.name))?
            .map_err(|why| anyhow!(why))?;
        println!("nothing in the processes of job {name} keeps it from being moved");
        return Ok(());
    }
    if arguments.flush {
        let flushed = compute.call(Request::Flush(attempt.job), FLUSH_TIMEOUT).await;
        flushed
            .with_context(|| format!("{} did not flush the job", owner.name))?
            .map_err(|why| anyhow!(why))?;
    }
    let view = queue.manager.view().await?;
    let memory = Memory::new(JobKey { attempt: memory_id, owner }, view, &queue.endpoint);
    match arguments.read.zip(arguments.space) {
        Some((address, space)) => memory.copy_out(SpaceId(space), address, arguments.length.0).await,
        None if arguments.json => print::json(&memory.survey().await?),
        None => print::tables(&memory.survey().await?),
    }
}

async fn dump_core(queue: &Queue, name: JobName, pid: u32) -> Result<()> {
    let job = queue.find(name).await?.pop().expect("at least one is found");
    match queue.ask_node(&job, Request::DumpCore { attempt: job.attempt, pid }, CORE_TIMEOUT).await? {
        Ok(Response::CoreFile(file)) => {
            crate::output::print(format_args!("wrote {file} in that process's working directory"))
        }
        Ok(other) => Err(anyhow!("its node answered {other:?}")),
        Err(refusal) => Err(anyhow!(refusal)),
    }
}
