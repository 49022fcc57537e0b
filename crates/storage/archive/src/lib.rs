//! The records of ended attempts, and the removal of batch jobs' logs.
//!
//! Records lie in immutable files, the *segments*, in a folder of the storage nodes that no job or mount shows. Every
//! storage node runs an [`Archive`] on those files, and the managers and commands reach any of them through an
//! [`ArchiveClient`]. The servers need not agree on anything: a record is written at least once, a segment is removed
//! only when it has expired or another has its records, and readers drop the duplicates.
//! `docs/internals/archive.md` has the whole picture.

mod catalog;
mod client;
mod folder;
mod logs;
mod segment;
mod server;
mod upkeep;

pub use client::{ArchiveClient, Archived, Found};
pub use server::Archive;

/// Among the logs' folders, whose names are numbers.
pub const FOLDER_NAME: &str = "archive";

type Result<T, E = sk_protocol::archive::ArchiveError> = std::result::Result<T, E>;
