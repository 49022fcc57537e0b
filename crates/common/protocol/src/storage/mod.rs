//! Files: what clients and storage monitors say to each other.
//!
//! A file is a list of [`Extent`]s, each a byte range of an immutable chunk. Chunks are spread over all
//! storage nodes and travel by the [`ChunksRpc`] service. Everything else (names, inodes, extents, sessions,
//! locks, and which nodes hold each chunk) is the state of one consensus group, behind the [`NamesRpc`] service.
//!
//! A writer first stores a chunk on the disks of at least two nodes, then commits extents that name it. A
//! commit replaces exactly the bytes that it names, so writers never undo each other, and an old disk can
//! only lack data, never contradict it.
//!
//! Only nodes and the rack's administrator are served. They say which of their users makes a change.

mod changes;
mod checkpoints;
mod chunks;
mod error;
mod feed;
mod files;
mod leases;
mod locks;
mod names;
mod nodes;
mod queries;
mod reports;
mod sessions;
mod snapshots;

pub use changes::*;
pub use checkpoints::*;
pub use chunks::*;
pub use error::*;
pub use feed::*;
pub use files::*;
pub use leases::*;
pub use locks::*;
pub use names::*;
pub use nodes::*;
pub use queries::*;
pub use reports::*;
pub use sessions::*;
pub use snapshots::*;
