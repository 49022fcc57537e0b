//! The programs that the load runs. Each attached one says `ready` on both its outputs, and then answers every line with a line.

pub mod deposits;
pub mod files;
pub mod memory;
pub mod movable;
