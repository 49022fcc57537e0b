//! What benchmarks share: a temporary rack, programs to run on it, and ways to watch both.

pub mod cleanup;
pub mod cpus;
pub mod pages;
pub mod parallel;
pub mod procfs;
pub mod rack;
pub mod stats;
pub mod time_budget;
pub mod warm;
pub mod workloads;
