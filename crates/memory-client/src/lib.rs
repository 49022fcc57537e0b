//! A compute node's side of the memory service: ordered changes with two copies, and verified reads.
//!
//! [`log`] and [`search`] are the protocol, as plain values. The rest owns the sockets and threads.

mod avoidance;
mod client;
mod error;
mod job;
mod line;
pub mod log;
mod reader;
pub mod search;

pub use client::MemoryClient;
pub use error::MemoryLost;
pub use job::{Done, JobPages, WriteBatch};
pub use reader::{Reader, Urgency};
pub use sk_memory_link::PageSource;
