//! What the monitors say to each other, and the names they use for things.

pub mod archive;
pub mod checkpoints;
pub mod codec;
pub mod compute;
pub mod config;
pub mod domains;
pub mod ids;
pub mod job;
pub mod manager;
mod member;
pub mod memory;
pub mod miss_curve;
pub mod page;
pub mod path_bytes;
pub mod placement;
mod reason;
pub mod rpc;
pub mod sharing;
pub mod size;
pub mod steps;
pub mod storage;
pub mod study;
mod timestamp;
pub mod version;
pub mod view;
pub mod view_change;
pub mod word_bytes;
