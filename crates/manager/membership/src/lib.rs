//! The manager as others see it: [`Membership`] for nodes, and [`ManagerClient`] for anyone.

mod client;
mod congestion;
mod exchange;
mod heartbeat;
mod membership;
mod observer;
mod probes;
mod revocations;
mod route;
mod starvation;
mod traffic;

pub use client::{ManagerClient, Orders};
pub use heartbeat::{Heartbeats, spawn_urgent_thread};
pub use membership::Membership;
pub use observer::Observer;
pub use route::ManagerError;
