//! Counts once what forked processes share: in the cache by a `census`, and on the memory nodes for the job's `peak`.

mod census;
mod peak;

pub use census::{census, prepare_fork};
pub use peak::{recount, sample_peak};
