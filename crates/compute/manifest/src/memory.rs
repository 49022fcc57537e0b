//! Address spaces: the kernel's mappings, the supervisor's record of what is paged, and the pager's tables.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use sk_protocol::codec::is_default;
use sk_protocol::page::{DigestKey, SpaceId};
use sk_protocol::version::Version;

use crate::files::FileIndex;

/// See [`AddressSpace::is_light`].
pub const LIGHT_PROCESSES_SINCE: Version = Version(15);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AddressSpace {
    /// In ascending order.
    pub mappings: Vec<Mapping>,
    /// The first eleven fields of `struct prctl_mm_map`: where its code, data, heap, stack and arguments are.
    pub landmarks: [u64; 11],
    pub auxiliary_vector: Vec<u8>,
    /// The private pages that the pager does not have, such as libraries' data. Their contents follow the manifest.
    pub unpaged: Vec<Range<u64>>,
    /// The pages that are resident in mappings which lock theirs only as they are touched.
    pub locked: Vec<Range<u64>>,
    pub paging: Paging,
    /// The pager has none of it. So all its private pages are `unpaged`, it has no [`Table`], and `paging` is empty.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_light: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    pub range: Range<u64>,
    pub protection: i32,
    /// For `mmap`.
    pub flags: i32,
    /// For `madvise`.
    pub advice: Vec<i32>,
    /// For `mlock2`, if it is locked.
    pub lock_flags: Option<u32>,
    pub backing: Backing,
    /// For `mbind`, unless it has the default.
    #[serde(default, skip_serializing_if = "is_default")]
    pub policy: Option<NumaPolicy>,
    /// For `PR_SET_VMA_ANON_NAME`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub label: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NumaPolicy {
    pub mode: u64,
    /// A bit for each NUMA node.
    pub nodes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Backing {
    Anonymous {
        is_paged: bool,
    },
    File {
        file: FileIndex,
        offset: u64,
    },
    /// The vDSO or its data, by the name that `/proc` gives it.
    Kernel {
        name: String,
    },
    /// The first page of the kernel's own System V segment.
    Segment {
        id: i32,
        may_write: bool,
    },
}

/// The supervisor's own records of a paged space.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Paging {
    pub parts: Vec<PagedPart>,
    pub has_had_stacks: bool,
    /// Its start, the break, and the end of what is mapped for it.
    pub heap: [u64; 3],
    pub attachments: Vec<Attachment>,
    /// Since version 15. It has called `mlockall` with `MCL_FUTURE`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub locks_future: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PagedPart {
    pub range: Range<u64>,
    /// The file that fills it, and the offset of its start there.
    pub file: Option<(FileIndex, u64)>,
    pub wiped_on_fork: bool,
    pub omitted_on_fork: bool,
    pub locked: bool,
    pub grows_down: bool,
}

/// A piece of what one `shmat` mapped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    pub range: Range<u64>,
    pub segment: i32,
    pub placeholder: u64,
}

/// What a pager needs before it can use another's spaces.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PagerState {
    pub digest_key: DigestKey,
    pub next_space: SpaceId,
}

/// The head of one space's page table. So many [`Region`]s follow it. Positions count pages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub space: SpaceId,
    pub extents: Vec<Extent>,
    /// Pages that were taken for a stack's growth.
    pub grown: Vec<u64>,
    pub regions: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub pages: Range<u64>,
    /// The number under which the memory nodes know its first page.
    pub first: u64,
    pub wiped_on_fork: bool,
    pub omitted_on_fork: bool,
}

/// The stored pages among 512 neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Region {
    pub index: u64,
    /// It was last filled in bulk.
    pub is_whole: bool,
    /// A bit for each page that is stored.
    pub stored: [u64; 8],
    /// For each of those, its digest and then its bank.
    pub versions: bytes::Bytes,
    /// A bit for each stored page that was also cached, and is worth fetching again before it is missed.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub warm: [u64; 8],
}
