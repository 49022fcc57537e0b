//! Asks the memory nodes what they have of a job.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use sk_protocol::ids::NodeName;
use sk_protocol::memory::{Answer, Found, JobKey, MemoryRpc, Query, SpaceUsage, Usage};
use sk_protocol::page::{Mapping, PAGE_BYTES, PageNumber, REGION_BYTES, REGION_PAGES, SpaceId};
use sk_protocol::placement::GroupId;
use sk_protocol::view::RackView;
use sk_transport::{Client, Endpoint};

use super::PAGE;

const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// One job's memory, as the memory nodes have it.
pub struct Memory {
    job: JobKey,
    view: RackView,
    nodes: BTreeMap<NodeName, Client<MemoryRpc>>,
}

#[derive(Default)]
pub struct Survey {
    pub spaces: BTreeMap<SpaceId, SpaceUsage>,
    /// Second copies included.
    pub frames: BTreeMap<NodeName, u64>,
}

impl Memory {
    pub fn new(job: JobKey, view: RackView, endpoint: &Endpoint) -> Self {
        let nodes = view.members.iter().map(|(&name, member)| (name, endpoint.client(name, &member.address)));
        Self { job, nodes: nodes.collect(), view }
    }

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
    pub async fn survey(&self) -> Result<Survey> {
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

    pub async fn copy_out(&self, space: SpaceId, mut address: u64, length: u64) -> Result<()> {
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
