//! Which pages give up their frames when DRAM is short, and which get them back.
//!
//! Readers ask for a region's *first copy* once its nodes spill, so the second costs nobody anything on disk.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sk_protocol::ids::NodeId;
use sk_protocol::memory::JobKey;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::{GroupId, PlacementMap};

use super::contents::Form;
use super::moves::Move;
use super::versions::Counts;
use super::{Page, Store};

/// A region that is in use would soon be written again, or pay for its form at many reads.
const COLD: Duration = Duration::from_secs(2);
/// A first copy that is unused for this long goes to disk before any page that is in use.
const ABANDONED: Duration = Duration::from_secs(10);
/// Once a compressed region has been read this many times over, that has cost about as much as making it plain and
/// compressing another would.
const READS_TO_RECALL: u32 = 2;

/// What a region takes in a census and a plan, with the room to sort them.
const PLANNING_BYTES: usize = size_of::<RegionUse>() + 2 * size_of::<Recall>();

/// All of a node's regions at one moment.
pub struct Census {
    pub regions: Vec<RegionUse>,
    pub holdings: BTreeMap<JobKey, Holding>,
}

/// What one job has on this node.
#[derive(Clone, Copy, Default)]
pub struct Holding {
    /// Without those that only its checkpoints have.
    pub pages: u64,
    /// Tables, lists and layouts.
    pub records_bytes: u64,
    pub reservation_bytes: u64,
    /// One of its groups that has this node in its chain, by way of which its writer can be told.
    pub group: Option<GroupId>,
}

pub struct RegionUse {
    pub job: JobKey,
    pub region: u64,
    pub is_first_copy: bool,
    pub idle: Duration,
    /// Lately. Its second copy would then have to be spilled again and again.
    pub is_rewritten: bool,
    pub cold_reads: u32,
    pub counts: Counts,
    /// The pages that only checkpoints have. Those are taken to be the first of the spilled ones.
    pub kept: u32,
}

impl<F: Page> Store<F> {
    pub fn census(&self, now: Duration, me: NodeId, map: &PlacementMap) -> Census {
        let mut census = Census { regions: Vec::new(), holdings: BTreeMap::new() };
        for (id, group) in map.iter() {
            for (&job, shard) in self.shards(id).iter() {
                let holding = census.holdings.entry(job).or_default();
                holding.records_bytes += shard.heap_bytes() as u64;
                holding.reservation_bytes = shard.reservation_bytes;
                holding.group = holding.group.or(group.chain().any(|node| node == me).then_some(id));
                for (number, region) in shard.regions() {
                    let is_first_copy = group.keeps_first_copy(me, number);
                    let (idle, counts) = (region.used.age(now), region.counts());
                    let is_rewritten = region.rewritten.age(now) < COLD;
                    let live = region.live_pages() as u32;
                    census.regions.push(RegionUse {
                        job,
                        region: number,
                        is_first_copy,
                        idle,
                        is_rewritten,
                        cold_reads: region.cold_reads.load(Ordering::Relaxed),
                        counts,
                        kept: counts.all - live,
                    });
                    holding.pages += u64::from(live);
                    holding.records_bytes += (region.heap_bytes() + PLANNING_BYTES) as u64;
                }
            }
        }
        census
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
    Checkpoint,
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
    /// Of the victims so far.
    worst: Option<Harm>,
    spares_first_copies: bool,
    /// In both, the next one is last.
    victims: Vec<(Harm, Move)>,
    recalls: Vec<Recall>,
}

struct Recall {
    of: Move,
    bytes: u64,
    is_first_copy: bool,
    /// The most that making room for it may cost. With none, it waits for room.
    worth: Option<Harm>,
}

impl Plan {
    /// Frames are freed only if the node `is_short`, or to let in a first copy that is on disk or much read.
    pub fn new(mut census: Census, means: Means, target_bytes: u64, is_short: bool) -> Self {
        census.regions.sort_unstable_by_key(|region| region.idle);
        let mut victims: Vec<_> = census.regions.iter().flat_map(|region| region.ways_out(means)).collect();
        // This sort keeps the order of equals without a second copy of the list.
        victims.sort_by_cached_key(|&(harm, _)| Reverse(harm));
        let recalls = census.regions.iter().rev().filter_map(RegionUse::way_back);
        let mut recalls: Vec<_> = recalls.filter(|_| !is_short).collect();
        recalls.sort_by_cached_key(|recall| (recall.is_first_copy, recall.worth));
        Self { target_bytes, is_short, worst: None, spares_first_copies: false, victims, recalls }
    }

    /// Call this once a move has freed frames. Second copies have arrived since the census, so only a new plan may spill
    /// first copies, unless this one has had to already.
    pub fn note_progress(&mut self) {
        if self.worst < Some(Harm::FirstCopy) && !std::mem::replace(&mut self.spares_first_copies, true) {
            self.victims.retain(|&(harm, _)| harm < Harm::FirstCopy);
        }
    }

    pub fn next(&mut self, used_bytes: u64) -> Option<Move> {
        if self.is_short {
            let (harm, victim) = self.victims.pop_if(|_| used_bytes > self.target_bytes)?;
            self.worst = Some(harm);
            return Some(victim);
        }
        let recall = self.recalls.last()?;
        // Second copies come back only once the shortage is well over, so that both holders share the reads again.
        let ceiling_bytes = if recall.is_first_copy { self.target_bytes } else { self.target_bytes / 2 };
        if used_bytes + recall.bytes <= ceiling_bytes {
            return self.recalls.pop().map(|recall| recall.of);
        }
        let victim = self.victims.pop_if(|(harm, _)| Some(*harm) <= recall.worth);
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
        let harm = match (self.is_first_copy, self.is_rewritten) {
            (false, false) => Harm::ColdSecondCopy,
            (false, true) => Harm::HotSecondCopy,
            (true, _) if self.idle >= ABANDONED => Harm::Abandoned,
            (true, _) => Harm::FirstCopy,
        };
        let spill = (means.has_disk_room && held + compressed > 0).then_some((harm, Form::Spilled));
        let kept = (means.has_disk_room && self.kept > self.counts.spilled)
            .then_some((Harm::Checkpoint, Form::Spilled));
        kept.into_iter().chain(compress).chain(spill).map(|(harm, to)| (harm, self.moved(to)))
    }

    fn way_back(&self) -> Option<Recall> {
        let (compressed, spilled) = (self.counts.compressed, self.counts.spilled.saturating_sub(self.kept));
        let is_hot = self.idle < COLD;
        (spilled > 0 || (self.is_first_copy && compressed > 0 && is_hot)).then(|| Recall {
            of: self.moved(Form::Plain),
            bytes: u64::from(compressed + spilled) * PAGE_BYTES as u64,
            is_first_copy: self.is_first_copy,
            worth: match is_hot {
                _ if !self.is_first_copy => None,
                true if spilled > 0 => Some(Harm::HotSecondCopy),
                true if self.cold_reads / READS_TO_RECALL >= compressed => Some(Harm::Abandoned),
                // It went to disk during a burst, before the pages that came then had cooled.
                _ if spilled > 0 => Some(Harm::ColdCompressed),
                _ => None,
            },
        })
    }

    fn moved(&self, to: Form) -> Move {
        Move { job: self.job, region: self.region, to }
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeName, Role};

    use super::*;

    const MEANS: Means = Means { compresses: true, has_disk_room: true };
    const PLAIN: Counts = Counts {
        all: 1,
        wanted: 0,
        held: 1,
        incompressible: 0,
        compressed: 0,
        compressed_bytes: 0,
        spilled: 0,
    };

    /// Each region is its place in the list: whether it is a first copy, its idle seconds and its pages.
    fn census(regions: &[(bool, u64, Counts)]) -> Census {
        let owner = NodeId { name: NodeName::new(Role::Compute, 0), incarnation: Incarnation(1) };
        let job = JobKey { attempt: AttemptId { job: JobId(1), attempt: 0 }, owner };
        let describe = |(region, &(is_first_copy, idle, counts))| RegionUse {
            job,
            region,
            is_first_copy,
            idle: Duration::from_secs(idle),
            is_rewritten: idle == 0,
            cold_reads: 0,
            kept: 0,
            counts,
        };
        Census { regions: (0..).zip(regions).map(describe).collect(), holdings: BTreeMap::new() }
    }

    fn moves(plan: &mut Plan, used_bytes: u64) -> Vec<(u64, Form)> {
        std::iter::from_fn(|| plan.next(used_bytes)).map(|next| (next.region, next.to)).collect()
    }

    #[test]
    fn cold_pages_go_before_hot_ones_and_first_copies_reach_the_disk_last() {
        let regions = [(true, 0, PLAIN), (false, 0, PLAIN), (true, 9, PLAIN), (false, 9, PLAIN)];
        let (cheap, last) = (
            [(3, Form::Spilled), (2, Form::Compressed), (1, Form::Spilled), (0, Form::Compressed)],
            [(2, Form::Spilled), (0, Form::Spilled)],
        );
        assert_eq!(moves(&mut Plan::new(census(&regions), MEANS, 0, true), 1), [&cheap[..], &last].concat());
        let mut plan = Plan::new(census(&regions), MEANS, 0, true);
        plan.note_progress();
        assert_eq!(moves(&mut plan, 1), cheap);
    }

    #[test]
    fn a_first_copy_that_is_read_from_disk_displaces_only_cheaper_pages() {
        let spilled = Counts { held: 0, spilled: 1, ..PLAIN };
        let regions = [(true, 0, spilled), (false, 0, PLAIN), (true, 0, PLAIN), (false, 0, spilled)];
        let mut plan = Plan::new(census(&regions), MEANS, 1 << 20, false);
        assert_eq!(moves(&mut plan, 1 << 20), [(1, Form::Spilled)]);
        assert_eq!(moves(&mut plan, 1 << 19), [(0, Form::Plain)]);
        assert_eq!(moves(&mut plan, 0), [(3, Form::Plain)]);
    }

    #[test]
    fn a_compressed_region_that_is_read_again_and_again_displaces_cold_pages() {
        let compressed = Counts { held: 0, compressed: 1, ..PLAIN };
        for (cold_reads, victims) in [(1, &[][..]), (2, &[(1, Form::Compressed)])] {
            let mut census = census(&[(true, 0, compressed), (true, 9, PLAIN), (true, 0, PLAIN)]);
            census.regions[0].cold_reads = cold_reads;
            assert_eq!(moves(&mut Plan::new(census, MEANS, 1 << 20, false), 1 << 20), victims);
        }
    }
}
