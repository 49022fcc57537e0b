//! The memory service: ordered changes down a chain of nodes, reads from any of them, and rare queries.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ids::{AttemptId, Epoch, JobId, NodeId};
use crate::page::{Digest, Mapping, PageNumber, PageVersion, Salt, SpaceId};
use crate::placement::GroupId;
use crate::rpc::{Payload, Rpc, Service};
use crate::typed_number;

/// A [`Hello`], then [`Downstream`] messages one way and [`Upstream`] messages the other.
pub const CHANGES: Service = Service::new("memory-changes").bulk();
/// The reader's incarnation in eight bytes, then [`ReadRequest`]s. A program is waiting for these.
pub const DEMAND_READS: Service = Service::new("memory-demand").bulk();
/// The same, served by other threads.
pub const PREFETCH_READS: Service = Service::new("memory-prefetch").bulk();

/// The most pages in one message of any kind.
pub const MAX_PAGES: usize = 1024;

typed_number! {
    /// Counts one job's changes to one group, from 1.
    ///
    /// Nodes apply them in this order and only once, so a late or repeated write cannot revive a stale page.
    Sequence(u64)
}

typed_number! {
    /// Counts one node's connections to another. What arrives on a superseded one is ignored.
    Session(u64)
}

/// Memory is filed under the compute node that wrote it, which alone can change it or fetch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobKey {
    pub attempt: AttemptId,
    pub owner: NodeId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub node: NodeId,
    pub session: Session,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Downstream {
    /// A write's pages follow it on the wire.
    Change(Change),
    /// Gives an incoming node one job's page tables in one group. It fetches the pages by itself.
    Tables {
        epoch: Epoch,
        group: GroupId,
        job: JobKey,
        tables: ShardImage,
    },
    /// All of the group's tables have been sent, and these are its jobs.
    TablesDone {
        epoch: Epoch,
        group: GroupId,
        jobs: Vec<JobKey>,
    },
    Ping,
}

impl Downstream {
    /// The map that it was sent under. A node must not handle it under an earlier one.
    pub fn epoch(&self) -> Epoch {
        match self {
            Self::Change(Change { epoch, .. })
            | Self::Tables { epoch, .. }
            | Self::TablesDone { epoch, .. } => *epoch,
            Self::Ping => Epoch(0),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub epoch: Epoch,
    pub job: JobKey,
    pub salt: Salt,
    pub reservation_bytes: u64,
    /// The groups that the edit is for. It leaves all others alone.
    pub steps: Vec<Step>,
    pub edit: Edit,
    /// Its writer has sent it before. So its pages were copied, and cannot have changed on the way by being lent.
    pub is_repeat: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub group: GroupId,
    pub sequence: Sequence,
    /// Every earlier change was acknowledged. If a node lacks some, they are lost, and it must not wait.
    pub is_oldest: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    Write {
        spaces: Vec<SpaceId>,
        pages: Vec<PageVersion>,
    },
    Fork {
        parent: SpaceId,
        child: SpaceId,
    },
    Discard {
        space: SpaceId,
        pages: Range<PageNumber>,
    },
    SetLayout {
        space: SpaceId,
        layout: Arc<[Mapping]>,
    },
    DropSpace {
        space: SpaceId,
    },
    /// Frees everything, and needs no earlier change to have arrived.
    Close,
    /// Frees all of the owner's other jobs. The heir to a lost group may have missed their end.
    KeepOnly {
        jobs: Vec<AttemptId>,
    },
}

impl Edit {
    pub fn pages(&self) -> &[PageVersion] {
        match self {
            Self::Write { pages, .. } => pages,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Upstream {
    /// The sender and everyone after it in these groups' chains hold exactly these changes.
    Held {
        job: JobKey,
        steps: Vec<(GroupId, Sequence)>,
    },
    /// A link further down broke, or a page arrived damaged. Whatever these groups have not acknowledged must be sent again.
    Resend {
        groups: Vec<GroupId>,
    },
    /// The node is full, and this job has more there than it reserved in all.
    OverReservation {
        job: JobKey,
    },
    Pong,
    /// One of this job's pages has failed its digest on arrival, and again when it was sent once more.
    Damaged {
        job: JobKey,
    },
}

/// One job's part of one group, without the contents of its pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardImage {
    pub salt: Salt,
    pub applied: Sequence,
    pub has_gaps: bool,
    pub layouts: Vec<(SpaceId, Arc<[Mapping]>)>,
    pub regions: Vec<(u64, Vec<TableImage>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableImage {
    pub spaces: Vec<SpaceId>,
    pub slots: Vec<(u16, Digest)>,
}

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

pub struct MemoryRpc;

impl Rpc for MemoryRpc {
    const SERVICE: &'static str = "memory";
    const BULK: bool = true;
    type Request = Query;
    type Response = Result<Answer, String>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// From a memory node that repairs its copy. Answered with `Pages`.
    Pull { job: JobKey, pages: Vec<PageVersion> },
    /// From the job's compute node, which got these wrong. Answered with `Checked`.
    Check { job: JobKey, pages: Vec<PageVersion> },
    /// From the administrator: what a job has in these groups. Answered with `Usage`.
    Describe { job: JobKey, groups: Vec<GroupId> },
    /// From the administrator: a space's current pages in one region. Answered with `Pages`.
    Peek { job: JobKey, space: SpaceId, region: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// `contents` has the pages that were found, one after another.
    Pages {
        found: Vec<Found>,
        contents: Payload,
    },
    Checked,
    Usage(Usage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Intact,
    /// A page table has it, but its contents are corrupt or not there.
    Damaged,
    /// No page table has it.
    Absent,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Frames, each counted once however many spaces share it.
    pub frames: u64,
    pub spaces: std::collections::BTreeMap<SpaceId, SpaceUsage>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SpaceUsage {
    pub pages: u64,
    /// Those whose frame another space has too.
    pub shared_pages: u64,
    pub layout: Option<Arc<[Mapping]>>,
}
