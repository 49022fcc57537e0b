//! What to fetch, what to evict and how much to cache. These decide speed, never correctness.

mod geometry;
pub mod readahead;
pub mod replacement;

pub use geometry::Geometry;
pub use readahead::MissHistory;
