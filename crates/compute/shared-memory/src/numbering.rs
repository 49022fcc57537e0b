//! How an inode's number says which volume it is in.
//!
//! The high bits are the volume's number. The low bits are 0 for its root, and are never used twice.

use fuser::INodeNo;

const LOW_BITS: u32 = 34;
/// They count from 1, since the mount's own root is in no volume.
pub const VOLUME_NUMBERS: u64 = (1 << (u64::BITS - LOW_BITS)) - 1;

pub fn root_of(volume: u64) -> INodeNo {
    INodeNo(volume << LOW_BITS)
}

/// The inode that a volume makes after so many others, if there is a number left for it.
pub fn inode_of(volume: u64, earlier: u64) -> Option<INodeNo> {
    (earlier + 1 < 1 << LOW_BITS).then(|| INodeNo(root_of(volume).0 + earlier + 1))
}

pub fn volume_of(ino: INodeNo) -> u64 {
    ino.0 >> LOW_BITS
}
