//! Boils a loop down to the steps that its addresses depend on.
//!
//! A comparison in a sort takes some 300 steps, of which a dozen say where the next records are. So a few laps are
//! recorded, sliced backwards from the accesses that came to new pages, and then repeated as one straight line. That
//! takes every lap to go the way of those few, except that it heeds the branches that look like the loop's end.

mod recording;
mod slice;

pub use recording::{Event, Progress, Recording};
pub use slice::slice;
