//! How pages are named and checked.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::typed_number;

pub const PAGE_BYTES: usize = 4096;
/// A region's pages live on the same memory nodes. It is as large as a huge page.
pub const REGION_PAGES: usize = 512;
pub const REGION_BYTES: usize = REGION_PAGES * PAGE_BYTES;

typed_number! {
    /// One address space or shared-memory object of a job. The compute node counts them up.
    SpaceId(u64)
}

typed_number! {
    /// A page's lasting name within its space.
    ///
    /// The space's layout maps addresses to these. A page keeps its number through `mremap` and `fork`, and
    /// placement depends on the job and the number alone, so neither call moves data.
    PageNumber(u64)
}

typed_number! {
    /// A job's random key for digests, so that no input makes two pages collide on every run.
    Salt(u64)
}

impl PageNumber {
    pub fn region(self) -> u64 {
        self.0 / REGION_PAGES as u64
    }

    /// Its place in its region.
    pub fn slot(self) -> usize {
        (self.0 % REGION_PAGES as u64) as usize
    }
}

/// Names one version of one page of one job: 96 bits of a keyed hash of its number and contents.
///
/// The writer keeps it, so it both checks a fetched page and tells whether a cached page has changed.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(transparent)]
pub struct Digest(pub [u8; 12]);

impl Digest {
    pub fn of(salt: Salt, number: PageNumber, contents: &[u8]) -> Self {
        assert_eq!(contents.len(), PAGE_BYTES);
        let seed = salt.0 ^ number.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = XxHash3_128::oneshot_with_seed(seed, contents).to_le_bytes();
        Self(std::array::from_fn(|i| hash[i]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageVersion {
    pub number: PageNumber,
    pub digest: Digest,
}

impl PageVersion {
    pub fn matches(&self, salt: Salt, contents: &[u8]) -> bool {
        Digest::of(salt, self.number, contents) == self.digest
    }
}

/// One entry of a space's layout: `pages` pages from `address` on are numbered from `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mapping {
    pub address: u64,
    pub pages: u64,
    pub first: PageNumber,
}
