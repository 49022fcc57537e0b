//! The memory monitor: it owns address spaces and keeps their pages in two copies.
//!
//! [`store`] and [`node`] are the protocol, as plain values. [`run`] gives them sockets and threads.

mod budget;
mod disk;
mod frames;
mod monitor;
pub mod node;
mod rest;
mod service;
mod start;
mod status;
pub mod store;

use sk_transport::{MonitorFuture, NodeContext};

/// Runs the monitor.
#[inline(never)]
pub fn run(context: NodeContext) -> MonitorFuture<anyhow::Error> {
    Box::pin(start::run(context))
}

pub const CAPACITY_BYTES_MIN: u64 = budget::Budget::CAPACITY_BYTES_MIN;
