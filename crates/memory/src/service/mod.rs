//! What the monitor does for its peers: it takes changes, serves reads, answers queries and repairs its copies.

pub mod changes;
pub mod queries;
pub mod reads;
pub mod repair;
mod seats;
