//! Fetching the contents that a node's tables name and it lacks, whether it is new to them or they were corrupt.

use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::memory::{Found, JobKey};
use sk_protocol::page::{DigestKey, PageVersion};
use sk_protocol::placement::{Filled, GroupId};

use super::Node;
use crate::store::{Contents, Page, Shard, Store};

/// Each plan looks through all of a region's versions, of which forks can make millions.
const PLANNED_PAGES: usize = 1 << 16;

/// The search for one region's wanted pages, through the group's other nodes in turn.
#[derive(Clone)]
pub struct Pull {
    pub job: JobKey,
    pub pages: Vec<PageVersion>,
    pub group: GroupId,
    view_epoch: Epoch,
    digest_key: DigestKey,
    /// Those not yet asked, the next one last.
    sources: Vec<NodeId>,
    /// It is ahead of us, so a page that it no longer has is about to be replaced here too.
    previous: Option<NodeId>,
    everyone_answered: bool,
}

impl<F: Page> Node<F> {
    /// The regions of a group that lack contents.
    pub fn wanting_regions(&self, group: GroupId) -> Vec<(JobKey, u64)> {
        if !self.is_in_chain(group) || self.waits_for_a_holder(group) || self.awaits_donors(group) {
            return Vec::new();
        }
        let shards = self.store.shards(group);
        shards
            .iter()
            .flat_map(|(&job, shard)| shard.wanting_regions().map(move |region| (job, region)))
            .collect()
    }

    /// [Split](Pull::split) it to fit in messages.
    pub fn plan_pull(&self, job: JobKey, region: u64) -> Option<Pull> {
        let group = self.store.group_of(job.attempt, region);
        let wanted =
            |shard: &Shard<F>| (shard.digest_key, shard.wanted(region).take(PLANNED_PAGES).collect());
        let (digest_key, pages) = self.store.shards(group).get(&job).map(wanted)?;
        let mut sources: Vec<_> =
            self.view.placement.group(group).keepers().filter(|&node| node != self.me).collect();
        sources.reverse();
        // The incoming node ahead of a returning one lacks most pages, so it cannot tell which are about to be replaced.
        let chain = self.view.placement.group(group);
        let previous =
            if chain.is_joining(self.me) { chain.holders.last().copied() } else { self.previous_in(group) };
        Some(Pull {
            job,
            pages,
            group,
            view_epoch: self.view.epoch,
            digest_key,
            sources,
            previous,
            everyone_answered: true,
        })
    }

    /// The groups of which this node, coming in, now has everything.
    pub fn filled(&self) -> Vec<Filled> {
        let complete = self.described.iter().filter(|&&group| self.store.wanted_count(group) == 0);
        let complete = complete.filter(|&&group| !self.waits_for_a_holder(group));
        complete.map(|&group| Filled { group, changed: self.view.placement.group(group).changed }).collect()
    }

    /// Ends a pull. What nobody has is given up, so that the rest of its group can become whole.
    pub fn finish_pull(&mut self, pull: Pull) {
        let keepers_are_the_same = pull.view_epoch >= self.view.placement.group(pull.group).changed;
        let mut shards = self.store.shards_mut(pull.group);
        let Some(shard) =
            shards.get_mut(&pull.job).filter(|_| pull.everyone_answered && keepers_are_the_same)
        else {
            return;
        };
        let mut lost = pull.pages;
        lost.retain(|&page| matches!(shard.contents(page), Some(Contents::Wanted)));
        lost.iter().for_each(|&page| shard.set_contents(page, Contents::Lost));
        lost.retain(|&page| shard.is_live(page));
        drop(shards);
        self.report_lost_pages(pull.job, pull.group, lost);
    }
}

impl Pull {
    /// Who to ask for `pages` now.
    pub fn source(&self) -> Option<NodeId> {
        self.sources.last().copied().filter(|_| !self.pages.is_empty())
    }

    /// Into pulls of no more than this many pages.
    pub fn split(mut self, pages: usize) -> Vec<Self> {
        let all = std::mem::take(&mut self.pages);
        all.chunks(pages).map(|pages| Self { pages: pages.to_vec(), ..self.clone() }).collect()
    }

    pub fn everyone_answered(&self) -> bool {
        self.everyone_answered
    }

    pub fn no_answer(&mut self) {
        self.sources.pop();
        self.everyone_answered = false;
    }

    /// Takes the source's answer, which has an entry for each of `pages`.
    pub fn absorb<F: Page>(&mut self, store: &Store<F>, answer: Vec<Result<F, Found>>) {
        let is_previous = self.sources.pop() == self.previous;
        let mut intact = Vec::new();
        for (page, entry) in std::mem::take(&mut self.pages).into_iter().zip(answer) {
            match entry {
                Ok(frame) if page.matches(self.digest_key, &frame) => intact.push((page, frame)),
                Ok(_) => {}
                Err(Found::Absent) if is_previous => {}
                Err(_) => self.pages.push(page),
            }
        }
        if let Some(shard) = store.shards_mut(self.group).get_mut(&self.job) {
            intact.into_iter().for_each(|(page, frame)| shard.set_contents(page, Contents::Held(frame)));
        }
    }
}
