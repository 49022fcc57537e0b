//! Speaks to the storage monitors, and hides their failures.
//!
//! [`StorageClient`] finds the names group's leader and moves chunks. A [`Session`] on top of it reads and
//! changes files. It keeps nothing but the drafts of scratch folders. No call fails because a node did: calls
//! wait, and are safe to cancel. The FUSE client, the manager's fence and the storage monitors' own repair
//! all use this crate.

mod client;
mod drafts;
mod fetch;
mod leader;
mod ledger;
mod read;
mod session;
mod spread;
mod store;

pub use client::StorageClient;
pub use fetch::FetchError;
pub use ledger::Hold;
pub use session::Session;
pub use store::StoredChunk;
