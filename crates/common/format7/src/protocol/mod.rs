//! The types of the crate `protocol` that a disk of format 7 holds, as they were then.

pub mod ids;
pub mod job;
pub mod placement;
mod reconcile;
pub mod storage;
pub mod view;
