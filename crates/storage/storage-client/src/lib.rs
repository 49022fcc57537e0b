//! Speaks to the storage monitors, and hides their failures.
//!
//! [`StorageClient`] finds the names group's leader and moves chunks. A [`Session`] on top of it reads and
//! changes files. It keeps the drafts of scratch folders, and what it has leased. No call fails because a node did: calls
//! wait, and are safe to cancel. The FUSE client, the manager's fence and the storage monitors' own repair
//! all use this crate.

mod client;
mod ledger;
mod session;

pub use client::{FetchError, StorageClient, StoredChunk};
pub use ledger::Hold;
pub use session::{Attempt, Authorship, FolderWatch, Holder, LeaseUser, Leasing, Loss, Route, Session, Term};
