//! Tests that drive the real binary on running racks. They need root.

mod admission;
mod attached;
mod batch;
mod compute_faults;
mod dashboard;
mod every_kind;
mod fencing;
mod files;
mod garbage;
mod inspect;
mod isolation;
mod lifecycle;
mod manager_loss;
mod memory_faults;
mod memory_service;
mod operators;
mod outside_programs;
mod security;
mod semantics;
mod shared_memory;
mod small_cache;
mod storage;
mod storage_sessions;
mod turns;
mod virtual_node;
mod workloads;
