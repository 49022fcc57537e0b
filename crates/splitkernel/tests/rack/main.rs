//! Tests that drive the real binary on running racks. They need root.

mod dashboard;
mod garbage;
mod lifecycle;
mod operators;
mod security;
mod semantics;
mod small_cache;
mod storage;
mod storage_sessions;
