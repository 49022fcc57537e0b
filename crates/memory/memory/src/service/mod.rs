//! What the monitor does for its peers: it takes changes, serves reads, answers queries and keeps its copies whole.

pub mod changes;
pub mod pollers;
mod pull_size;
pub mod queries;
pub mod reads;
pub mod repair;
pub mod scrub;
pub mod tiering;
