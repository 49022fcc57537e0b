//! What to fetch, what to evict, and who may run. These decide speed, never correctness, and none knows of another.

pub mod load;
pub mod prefetch;
pub mod replacement;

use self::prefetch::{Clusters, Companions, FirstTouch, Prefetcher, Streams, Strides};
use self::replacement::{Replacement, ReuseScores};

/// Makes prefetchers, in the order of their say, from a seed.
pub type Prefetchers = Box<dyn Fn(u64) -> Vec<Box<dyn Prefetcher>> + Send + Sync>;

/// The default is what is shipped. A replay can leave parts out.
pub struct Policies {
    /// Each shard has these for each address space.
    pub by_address: Prefetchers,
    pub by_thread: Prefetchers,
    pub replacement: Box<dyn Replacement>,
    /// Whether regions that seem only to be read are filled write-protected, so that they can be dropped unread.
    pub tracks_clean_pages: bool,
}

impl Default for Policies {
    fn default() -> Self {
        Self {
            by_address: Box::new(|seed| {
                let (clusters, companions) = (Box::new(Clusters::new(seed)), Box::new(Companions::new(seed)));
                vec![Box::<Streams>::default(), Box::new(FirstTouch), clusters, companions]
            }),
            by_thread: Box::new(|_| vec![Box::<Strides>::default()]),
            replacement: Box::new(ReuseScores),
            tracks_clean_pages: true,
        }
    }
}

/// Why a page is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It was missed, or came along with a neighbour that was.
    Miss,
    /// A scan is about to pass over it.
    Scan,
    /// A walk down a column is. The next few columns share the page, so keeping others instead would not pay.
    Stride,
}
