//! A compute node's side of the memory service: ordered changes with two copies, and verified reads.
//!
//! [`log`] and [`search`] are the protocol, as plain values. The rest owns the sockets and threads.

mod client;
mod error;
pub mod log;
pub mod search;

pub use client::{Done, Fetched, Fetcher, JobPages, LinkEstimate, MemoryClient, Reader, Urgency, WriteBatch};
pub use error::MemoryLost;
pub use sk_memory_link::PageSource;
