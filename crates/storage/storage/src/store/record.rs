//! A chunk in a pack: a header that names it, then its body.

use sk_protocol::storage::{ChunkId, SessionId};
use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::body;

const MAGIC: u32 = u32::from_le_bytes(*b"skch");
/// Records begin at multiples of this, so that a scan finds the next one after damage.
pub const HEADER_BYTES: usize = size_of::<Header>();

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
    pub fn new(id: ChunkId, length: u32) -> Self {
        let (session, sequence) = (id.session.0.into(), id.sequence.into());
        let mut header =
            Self { magic: MAGIC.into(), length: length.into(), session, sequence, checksum: 0.into() };
        header.checksum = XxHash3_64::oneshot(header.as_bytes()).into();
        header
    }

    pub fn chunk(&self) -> Option<(ChunkId, u32)> {
        let id = ChunkId { session: SessionId(self.session.get()), sequence: self.sequence.get() };
        let length = self.length.get();
        (self.magic == MAGIC && Self::new(id, length).checksum == self.checksum).then_some((id, length))
    }
}

pub fn record_size(length: u32) -> usize {
    (HEADER_BYTES + body::size(length)).next_multiple_of(HEADER_BYTES)
}
