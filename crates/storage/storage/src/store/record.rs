//! A chunk in a pack: a header that names it, then its body.

use std::fmt;

use sk_protocol::storage::{ChunkId, SessionId};
use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::body;

const MAGIC: u32 = u32::from_le_bytes(*b"skch");
/// Records begin at multiples of this, so that a scan finds the next one after damage.
pub const HEADER_BYTES: usize = size_of::<Header>();

/// A pack's file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackId {
    /// Counts the packs of one disk.
    pub number: u64,
    /// Random, and never shown to a user, who therefore cannot write bytes that pass for a header.
    pub key: u64,
}

impl PackId {
    pub fn parse(name: &str) -> Option<Self> {
        let (number, key) = name.split_once('-')?;
        Some(Self { number: number.parse().ok()?, key: key.parse().ok()? })
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.number, self.key)
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Header {
    magic: U32,
    length: U32,
    session: U64,
    sequence: U64,
    checksum: U64,
}

impl Header {
    /// It is valid only at this offset of this pack. After damage a scan looks for headers among users' bytes.
    pub fn new(id: ChunkId, length: u32, pack: PackId, offset: usize) -> Self {
        let (session, sequence) = (id.session.0.into(), id.sequence.into());
        let mut header = Self {
            magic: MAGIC.into(),
            length: length.into(),
            session,
            sequence,
            checksum: (offset as u64).into(),
        };
        header.checksum = XxHash3_64::oneshot_with_seed(pack.key, header.as_bytes()).into();
        header
    }

    pub fn chunk(&self, pack: PackId, offset: usize) -> Option<(ChunkId, u32)> {
        let id = ChunkId { session: SessionId(self.session.get()), sequence: self.sequence.get() };
        let length = self.length.get();
        (self.magic == MAGIC && Self::new(id, length, pack, offset).checksum == self.checksum)
            .then_some((id, length))
    }
}

pub fn record_size(length: u32) -> usize {
    (HEADER_BYTES + body::size(length)).next_multiple_of(HEADER_BYTES)
}
