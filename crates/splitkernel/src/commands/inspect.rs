//! `splitkernel inspect`. Unless it is told to flush first, it never asks the job's compute node.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use sk_protocol::compute::{ComputeRpc, Request};
use sk_protocol::ids::NodeName;
use sk_protocol::memory::{Answer, Found, JobKey, MemoryRpc, Query, SpaceUsage, Usage};
use sk_protocol::page::{Mapping, PAGE_BYTES, PageNumber, REGION_BYTES, REGION_PAGES, SpaceId};
use sk_protocol::placement::GroupId;
use sk_protocol::size::ByteSize;
use sk_protocol::view::RackView;
use sk_transport::{Client, Peer};

use crate::job::Queue;
use crate::job::syntax::JobName;
use crate::output;
use crate::rack::Rack;

const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(600);
const PAGE: u64 = PAGE_BYTES as u64;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_name = "ID")]
    job: JobName,
    /// First have the compute node write back its cached pages and its layouts
    #[arg(long)]
    flush: bool,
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
    let queue = Queue::connect(rack)?.impatient();
    ensure!(
        *queue.endpoint.identity() == Peer::Admin,
        "memory nodes answer only the rack's administrator; `splitkernel jobs` shows what your jobs use"
    );
    let name = arguments.job;
    let running = queue.find(name).await?.into_iter().filter(|job| !job.state.has_ended());
    let (attempt, (owner, address)) = running
        .filter_map(|job| Some((job.attempt, job.compute?)))
        .next()
        .with_context(|| format!("job {name} is not running, so it has no memory"))?;
    if arguments.flush {
        let compute = queue.endpoint.client::<ComputeRpc>(owner.name, address);
        let flushed = compute.call(Request::Flush(attempt.job), FLUSH_TIMEOUT).await;
        flushed
            .with_context(|| format!("{} did not flush the job", owner.name))?
            .map_err(|why| anyhow!(why))?;
    }
    let view = queue.manager.view().await?;
    let nodes =
        view.members.iter().map(|(&name, member)| (name, queue.endpoint.client(name, &member.address)));
    let memory = Memory { job: JobKey { attempt, owner }, nodes: nodes.collect(), view };
    match arguments.read.zip(arguments.space) {
        Some((address, space)) => memory.copy_out(SpaceId(space), address, arguments.length.0).await,
        None if arguments.json => print_json(&memory.survey().await?),
        None => print_tables(&memory.survey().await?),
    }
}

struct Memory {
    job: JobKey,
    view: RackView,
    nodes: BTreeMap<NodeName, Client<MemoryRpc>>,
}

#[derive(Default)]
struct Survey {
    spaces: BTreeMap<SpaceId, SpaceUsage>,
    /// Second copies included.
    frames: BTreeMap<NodeName, u64>,
}

impl Memory {
    async fn ask(&self, node: NodeName, query: Query) -> Result<Answer> {
        let answer = self.nodes[&node].call(query, QUERY_TIMEOUT).await.map_err(anyhow::Error::from);
        answer
            .and_then(|answer| answer.map_err(|why| anyhow!(why)))
            .with_context(|| format!("cannot ask {node}"))
    }

    async fn describe(&self, node: NodeName, groups: Vec<GroupId>) -> Result<Usage> {
        match self.ask(node, Query::Describe { job: self.job, groups }).await? {
            Answer::Usage(usage) => Ok(usage),
            _ => bail!("{node} answered another question"),
        }
    }

    /// Each group's spaces are counted at its first holder alone.
    async fn survey(&self) -> Result<Survey> {
        let mut shares = BTreeMap::<(NodeName, bool), Vec<GroupId>>::new();
        for (id, group) in self.view.placement.iter() {
            for (position, holder) in group.holders.iter().enumerate() {
                shares.entry((holder.name, position == 0)).or_default().push(id);
            }
        }
        let mut survey = Survey::default();
        for ((node, is_first), groups) in shares {
            let usage = self.describe(node, groups).await?;
            *survey.frames.entry(node).or_default() += usage.frames;
            for (id, part) in usage.spaces.into_iter().filter(|_| is_first) {
                let space = survey.spaces.entry(id).or_default();
                space.pages += part.pages;
                space.shared_pages += part.shared_pages;
                space.layout = space.layout.take().or(part.layout);
            }
        }
        Ok(survey)
    }

    async fn copy_out(&self, space: SpaceId, mut address: u64, length: u64) -> Result<()> {
        let end = address.checked_add(length).context("that range ends beyond the last address")?;
        let layout = self.survey().await?.spaces.remove(&space).and_then(|space| space.layout);
        let layout =
            layout.with_context(|| format!("memory nodes have no layout of space {space}; use --flush"))?;
        let end_of = |mapping: &Mapping| mapping.address + mapping.pages * PAGE;
        while address < end {
            let mapping = layout.iter().find(|mapping| (mapping.address..end_of(mapping)).contains(&address));
            let mapping =
                mapping.with_context(|| format!("space {space} has no paged memory at {address:#x}"))?;
            let number = PageNumber(mapping.first.0 + (address - mapping.address) / PAGE);
            let region = self.region(space, number.region()).await?;
            let rest = &region[number.slot() * PAGE_BYTES + (address % PAGE) as usize..];
            let length = (rest.len() as u64).min(end.min(end_of(mapping)) - address);
            std::io::stdout().write_all(&rest[..length as usize])?;
            address += length;
        }
        Ok(std::io::stdout().flush()?)
    }

    /// A page that has never been written back is all zeros.
    async fn region(&self, space: SpaceId, region: u64) -> Result<Vec<u8>> {
        let map = &self.view.placement;
        let mut failure = anyhow!("no memory node has that part of the job");
        for holder in &map.group(GroupId::of(self.job.attempt, region, map.group_count())).holders {
            match self.ask(holder.name, Query::Peek { job: self.job, space, region }).await {
                Ok(Answer::Pages { found, contents })
                    if found.len() == REGION_PAGES && !found.contains(&Found::Damaged) =>
                {
                    let mut bytes = vec![0; REGION_BYTES];
                    let places =
                        bytes.chunks_mut(PAGE_BYTES).zip(found).filter(|&(_, found)| found == Found::Intact);
                    places
                        .zip(contents.chunks_exact(PAGE_BYTES))
                        .for_each(|((place, _), page)| place.copy_from_slice(page));
                    return Ok(bytes);
                }
                Ok(_) => failure = anyhow!("the copy on {} is damaged", holder.name),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}

fn print_json(survey: &Survey) -> Result<()> {
    let space = |(id, space): (&SpaceId, &SpaceUsage)| {
        let mapping = |mapping: &Mapping| json!({"address": mapping.address, "bytes": mapping.pages * PAGE});
        json!({
            "space": id,
            "held_bytes": space.pages * PAGE,
            "shared_bytes": space.shared_pages * PAGE,
            "mappings": space.layout.as_ref().map(|layout| Vec::from_iter(layout.iter().map(mapping))),
        })
    };
    let node = |(name, frames): (&NodeName, &u64)| json!({"name": name, "used_bytes": frames * PAGE});
    output::print_json(&json!({
        "spaces": Vec::from_iter(survey.spaces.iter().map(space)),
        "nodes": Vec::from_iter(survey.frames.iter().map(node)),
    }))
}

fn print_tables(survey: &Survey) -> Result<()> {
    if survey.spaces.is_empty() {
        return output::print(
            "All of this job's memory is in its compute node's cache; --flush writes it back.",
        );
    }
    let size = |pages: u64| ByteSize(pages * PAGE).to_string();
    let spaces = survey.spaces.iter().map(|(id, space)| {
        let of_layout =
            |sum_up: &dyn Fn(&[Mapping]) -> String| space.layout.as_deref().map_or("-".into(), sum_up);
        [
            id.to_string(),
            of_layout(&|layout| layout.len().to_string()),
            of_layout(&|layout| size(layout.iter().map(|mapping| mapping.pages).sum())),
            size(space.pages),
            size(space.shared_pages),
        ]
    });
    output::print_table(["SPACE", "MAPPINGS", "MAPPED", "HELD", "SHARED"], spaces)?;
    output::print("")?;
    output::print_table(
        ["NODE", "USED"],
        survey.frames.iter().map(|(node, &frames)| [node.to_string(), size(frames)]),
    )
}
