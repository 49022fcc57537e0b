//! Which pages give up their frames when DRAM is short, and which get them back.
//!
//! Readers ask for a region's *first copy* once its nodes spill, so the second costs nobody anything on disk.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::ids::NodeId;
use sk_protocol::memory::JobKey;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::PlacementMap;

use super::moves::{Form, Move};
use super::versions::Counts;
use super::{Page, Store};

/// A region that is in use would soon be written again, or pay for its form at many reads.
const COLD: Duration = Duration::from_secs(2);
const ABANDONED: Duration = Duration::from_secs(60);

/// All of a node's regions at one moment.
pub struct Census {
    pub regions: Vec<RegionUse>,
    /// Tables and lists.
    pub heap_bytes: usize,
}

pub struct RegionUse {
    pub job: JobKey,
    pub region: u64,
    pub is_first_copy: bool,
    pub idle: Duration,
    pub counts: Counts,
}

impl<F: Page> Store<F> {
    pub fn census(&self, now: Duration, me: NodeId, map: &PlacementMap) -> Census {
        let mut census = Census { regions: Vec::new(), heap_bytes: 0 };
        for (id, group) in map.iter() {
            for (&job, shard) in self.shards(id).iter() {
                for (number, region) in shard.regions() {
                    let is_first_copy = group.first_copy(number) == Some(me);
                    let (idle, counts) = (region.idle_time(now), region.counts());
                    census.regions.push(RegionUse { job, region: number, is_first_copy, idle, counts });
                    census.heap_bytes += region.heap_bytes();
                }
            }
        }
        census
    }
}

impl Census {
    pub fn pages_by_job(&self) -> BTreeMap<JobKey, u64> {
        let mut pages = BTreeMap::new();
        self.regions.iter().for_each(|one| *pages.entry(one.job).or_default() += u64::from(one.counts.all));
        pages
    }
}

/// The forms that a node may give its pages now.
#[derive(Clone, Copy)]
pub struct Means {
    pub compresses: bool,
    pub has_disk_room: bool,
}

/// What freeing a region's frames costs jobs, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    ColdSecondCopy,
    ColdCompressed,
    Abandoned,
    /// Writes then go no faster than the disk.
    HotSecondCopy,
    HotCompressed,
    /// Reads then wait for the disk.
    FirstCopy,
}

/// One round of moves, which brings the frames in use towards a target from either side.
pub struct Plan {
    target_bytes: u64,
    is_short: bool,
    /// In both, the next one is last.
    victims: Vec<(Harm, Move)>,
    recalls: Vec<Recall>,
}

struct Recall {
    of: Move,
    bytes: u64,
    /// Reads have just had to wait for the disk.
    is_urgent: bool,
}

impl Plan {
    /// Frames are freed only if the node `is_short`, or to let in a first copy that is being read from disk.
    pub fn new(mut census: Census, means: Means, target_bytes: u64, is_short: bool) -> Self {
        census.regions.sort_by_key(|region| region.idle);
        let mut victims: Vec<_> = census.regions.iter().flat_map(|region| region.ways_out(means)).collect();
        victims.sort_by_key(|&(harm, _)| Reverse(harm));
        let recalls = census.regions.iter().rev().filter_map(RegionUse::way_back);
        let mut recalls: Vec<_> = recalls.filter(|_| !is_short).collect();
        recalls.sort_by_key(|recall| recall.is_urgent);
        Self { target_bytes, is_short, victims, recalls }
    }

    pub fn next(&mut self, used_bytes: u64) -> Option<Move> {
        if self.is_short {
            return self.victims.pop_if(|_| used_bytes > self.target_bytes).map(|(_, victim)| victim);
        }
        let recall = self.recalls.last()?;
        if used_bytes + recall.bytes <= self.target_bytes {
            return self.recalls.pop().map(|recall| recall.of);
        }
        let victim = self.victims.pop_if(|(harm, _)| recall.is_urgent && *harm <= Harm::HotSecondCopy);
        victim.map(|(_, victim)| victim)
    }
}

impl RegionUse {
    fn ways_out(&self, means: Means) -> impl Iterator<Item = (Harm, Move)> {
        let Counts { held, incompressible, compressed, .. } = self.counts;
        let is_cold = self.idle >= COLD;
        // Compressing again packs what is left of pages that have died, which matters only where nothing can spill.
        let may_shrink = held > incompressible || (compressed > 0 && !means.has_disk_room);
        let compress = (means.compresses && may_shrink && (self.is_first_copy || !means.has_disk_room))
            .then_some((if is_cold { Harm::ColdCompressed } else { Harm::HotCompressed }, Form::Compressed));
        let harm = match (self.is_first_copy, is_cold) {
            (false, true) => Harm::ColdSecondCopy,
            (false, false) => Harm::HotSecondCopy,
            (true, _) if self.idle >= ABANDONED => Harm::Abandoned,
            (true, _) => Harm::FirstCopy,
        };
        let spill = (means.has_disk_room && held + compressed > 0).then_some((harm, Form::Spilled));
        compress.into_iter().chain(spill).map(|(harm, to)| (harm, self.moved(to)))
    }

    fn way_back(&self) -> Option<Recall> {
        let Counts { compressed, spilled, .. } = self.counts;
        let is_hot = self.idle < COLD;
        (self.is_first_copy && (spilled > 0 || (compressed > 0 && is_hot))).then(|| Recall {
            of: self.moved(Form::Plain),
            bytes: u64::from(compressed + spilled) * PAGE_BYTES as u64,
            is_urgent: spilled > 0 && is_hot,
        })
    }

    fn moved(&self, to: Form) -> Move {
        Move { job: self.job, region: self.region, to }
    }
}
