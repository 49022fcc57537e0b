//! What to fetch, what to evict and how much to cache. These decide speed, never correctness.

pub mod appetite;
mod geometry;
pub mod readahead;
pub mod replacement;
mod writes;

pub use geometry::{Geometry, Headroom};
pub use writes::WriteHistory;
