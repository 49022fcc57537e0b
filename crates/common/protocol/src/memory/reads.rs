//! Reads of pages, in fixed layouts, so that the pages can land where they are wanted.

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ids::{AttemptId, JobId};
use crate::page::{Digest, PageNumber, PageVersion};
use crate::rpc::Service;

/// The reader's incarnation in eight bytes, then [`ReadRequest`]s. A program is waiting for these.
pub const DEMAND_READS: Service = Service::new("memory-demand").bulk();
/// The same, served by other threads.
pub const PREFETCH_READS: Service = Service::new("memory-prefetch").bulk();

/// Followed by `pages` [`ReadEntry`]s.
///
/// The answer is the node's map epoch in eight bytes, then exactly that many pages, so that they can land in
/// place. A page that the node lacks is sent as filler, which fails its digest.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct ReadRequest {
    job: U64,
    attempt: U32,
    pages: U32,
}

impl ReadRequest {
    pub fn new(attempt: AttemptId, pages: usize) -> Self {
        Self { job: attempt.job.0.into(), attempt: attempt.attempt.into(), pages: (pages as u32).into() }
    }

    pub fn attempt(&self) -> AttemptId {
        AttemptId { job: JobId(self.job.get()), attempt: self.attempt.get() }
    }

    pub fn pages(&self) -> usize {
        self.pages.get() as usize
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct ReadEntry {
    number: U64,
    digest: [u8; 12],
}

impl From<PageVersion> for ReadEntry {
    fn from(page: PageVersion) -> Self {
        Self { number: page.number.0.into(), digest: page.digest.0 }
    }
}

impl From<ReadEntry> for PageVersion {
    fn from(entry: ReadEntry) -> Self {
        Self { number: PageNumber(entry.number.get()), digest: Digest(entry.digest) }
    }
}

/// The reader sends its [`Incarnation`](crate::ids::Incarnation), and gets a [`ReadGrant`] that lasts as long as
/// the link. It carries a key, so it is never in the clear.
pub const READ_SESSIONS: Service = Service::new("memory-sessions");

/// Lets all threads of one process read by datagram.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadGrant {
    pub session: u64,
    pub key: [u8; 16],
    /// The largest payload that fits in one packet between the two.
    pub datagram_bytes: u16,
    /// The node's own TCP port. A reader that reached it at another is behind a proxy, and must keep to TCP.
    pub link_port: u16,
    /// For demand reads, then for prefetches.
    pub ports: [u16; 2],
}
