//! What to fetch, what to evict and how much to cache. These decide speed, never correctness.

mod geometry;
pub mod itinerary;
pub mod load;
pub mod readahead;
pub mod replacement;
pub mod scouting;
pub mod tally;

pub use geometry::{Geometry, Headroom};
