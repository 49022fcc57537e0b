//! How an inode's number says which volume it is in, and which space on the memory nodes holds its bytes.
//!
//! The high bits are the volume's number. The low bits are 0 for its root, and otherwise one more than the space's
//! id, which a job never uses twice.

use fuser::INodeNo;
use sk_protocol::page::SpaceId;

const LOW_BITS: u32 = 34;
/// They count from 1, since the mount's own root is in no volume.
pub const VOLUME_NUMBERS: u64 = (1 << (u64::BITS - LOW_BITS)) - 1;

pub fn root_of(volume: u64) -> INodeNo {
    INodeNo(volume << LOW_BITS)
}

/// Whether an inode's number has room for this id.
pub fn fits(file: SpaceId) -> bool {
    file.0 + 1 < 1 << LOW_BITS
}

pub fn inode_of(volume: u64, file: SpaceId) -> INodeNo {
    INodeNo(root_of(volume).0 + file.0 + 1)
}

pub fn volume_of(ino: INodeNo) -> u64 {
    ino.0 >> LOW_BITS
}

pub fn space_of(ino: INodeNo) -> SpaceId {
    SpaceId((ino.0 % (1 << LOW_BITS)).wrapping_sub(1))
}
