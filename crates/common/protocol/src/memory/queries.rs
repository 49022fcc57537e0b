//! The rare requests: repair's, a reader's complaint, and the administrator's.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::JobKey;
use crate::page::{Mapping, PageVersion, SpaceId};
use crate::placement::GroupId;
use crate::rpc::{Payload, Rpc};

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
    /// From a manager: whether this group has a part of a suspended job's checkpoint. Answered with `IsKept`.
    FindPinned { job: JobKey, group: GroupId },
    /// From the administrator: whether the node has anything of any job. Answered with `IsKept`.
    FindAny,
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
    IsKept(bool),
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
    pub spaces: BTreeMap<SpaceId, SpaceUsage>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SpaceUsage {
    pub pages: u64,
    /// Those whose frame another space has too.
    pub shared_pages: u64,
    pub layout: Option<Arc<[Mapping]>>,
}
