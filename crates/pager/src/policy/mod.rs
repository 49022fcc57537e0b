//! What to fetch, what to evict and how much to cache. These decide speed, never correctness.

pub mod appetite;
mod geometry;
pub mod load;
pub mod readahead;
pub mod replacement;
pub mod scouting;

pub use geometry::{Geometry, Headroom};
