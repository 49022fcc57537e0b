//! Speaks to the storage monitors, and hides their failures.
//!
//! [`StorageClient`] finds the names group's leader and moves chunks. A [`Session`] on top of it reads and
//! changes files. It keeps the drafts of scratch folders, and what it has leased. No call fails because a node did: calls
//! wait, and are safe to cancel. The FUSE client, the manager's fence and the storage monitors' own repair
//! all use this crate.

mod client;
mod drafts;
mod fetch;
mod leader;
mod leases;
mod ledger;
mod prefetch;
mod read;
mod session;
mod spread;
mod store;

pub use client::StorageClient;
pub use fetch::FetchError;
pub use leases::{Attempt, Holder, LeaseUser, Loss, Route, Term};
pub use ledger::Hold;
pub use session::Session;
pub use store::StoredChunk;
