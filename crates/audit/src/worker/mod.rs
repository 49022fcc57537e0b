//! The programs that the load runs. Each says `ready`, and then answers every line with a line.

pub mod files;
pub mod memory;
