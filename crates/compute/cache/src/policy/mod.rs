//! What to fetch, what to evict, and who may run. These decide speed, never correctness, and none knows of another.

pub mod displacement;
pub(crate) mod fork_server;
pub mod hit_density;
pub mod load;
pub mod partition;
pub mod prefetch;
pub mod replacement;
pub(crate) mod windows;

use strum::{Display, EnumIter, EnumString};

use self::prefetch::{Clusters, Companions, FirstTouch, Prefetcher, Streams, Strides};
use self::replacement::{Fifo, Replacement, ReuseScores};

/// What can be switched off, to see whether it pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumIter, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Heuristic {
    Streams,
    FirstTouch,
    Strides,
    Clusters,
    Companions,
    ReuseScores,
    /// Victims are ranked by a model that learns from the job's earlier victims.
    HitDensity,
    /// Regions that seem only to be read are filled write-protected, so that they can be dropped unread.
    CleanPages,
    /// Victims' frames are held while they are dropped, where that is safe, so that nothing need be write-protected.
    HeldFrames,
    /// A page that a forked relative has cached is copied from there.
    SiblingCopies,
    /// Forked processes copy shared pages unhindered, and are charged for their faults.
    MeteredCopies,
    /// A parent that forks one worker after another keeps the pages that they use.
    ForkServers,
    /// It waits with a fork if the cache holds it and its workers, but not one more.
    DelayedForks,
    Runahead,
    ContinuousRunahead,
    /// Runahead compiles the slices of long loops, and does not only interpret them.
    CompiledSlices,
    LoadControl,
    /// A thread spins in its lone misses, while a vacant CPU serves them.
    Spinning,
    /// A small miss asks for its pages before it is planned.
    EarlyRequests,
}

pub struct Policies {
    omitted: u32,
    pub replacement: Box<dyn Replacement>,
}

/// What is shipped.
impl Default for Policies {
    fn default() -> Self {
        Self::without(&[])
    }
}

impl Policies {
    pub fn without(heuristics: &[Heuristic]) -> Self {
        let replacement: Box<dyn Replacement> = match heuristics.contains(&Heuristic::ReuseScores) {
            true => Box::new(Fifo),
            false => Box::new(ReuseScores),
        };
        Self { omitted: heuristics.iter().fold(0, |bits, &it| bits | 1 << it as u32), replacement }
    }

    pub fn has(&self, heuristic: Heuristic) -> bool {
        self.omitted & 1 << heuristic as u32 == 0
    }

    /// Each shard has these for each address space, in the order of their say.
    pub fn by_address(&self, seed: u64) -> Vec<Box<dyn Prefetcher>> {
        self.chosen([
            (Heuristic::Streams, Box::<Streams>::default()),
            (Heuristic::FirstTouch, Box::new(FirstTouch)),
            (Heuristic::Clusters, Box::new(Clusters::new(seed))),
            (Heuristic::Companions, Box::new(Companions::new(seed))),
        ])
    }

    pub fn by_thread(&self) -> Vec<Box<dyn Prefetcher>> {
        self.chosen([(Heuristic::Strides, Box::<Strides>::default())])
    }

    fn chosen<const N: usize>(&self, all: [(Heuristic, Box<dyn Prefetcher>); N]) -> Vec<Box<dyn Prefetcher>> {
        all.into_iter().filter_map(|(heuristic, it)| self.has(heuristic).then_some(it)).collect()
    }
}

/// Why a page is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It was missed, or came along with a neighbour that was.
    Miss,
    /// A scan is about to pass over it.
    Scan,
    /// A walk down a column is.
    Stride,
}
