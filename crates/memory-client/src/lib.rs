//! A compute node's side of the memory service: ordered changes with two copies, and verified reads.
//!
//! [`log`] and [`search`] are the protocol, as plain values. The rest owns the sockets and threads.

mod client;
mod error;
mod fetch;
mod fetcher;
mod job;
pub mod log;
mod reader;
pub mod search;

pub use client::MemoryClient;
pub use error::MemoryLost;
pub use fetch::{LinkEstimate, Urgency};
pub use fetcher::{Fetched, Fetcher};
pub use job::{Done, JobPages, WriteBatch};
pub use reader::Reader;
pub use sk_memory_link::PageSource;
