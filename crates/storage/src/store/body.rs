//! A chunk on disk: its bytes, then the writer's checksum of each block.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::OFlags;
use sk_protocol::storage::{BLOCK_BYTES, Blocks};

const CHECKSUM_BYTES: usize = 8;
pub const SECTOR_BYTES: usize = 4096;

pub fn size(length: u32) -> usize {
    length as usize + (length as usize).div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
}

/// The inverse of [`size`].
pub fn length(size: u64) -> u32 {
    let blocks = size.div_ceil((BLOCK_BYTES + CHECKSUM_BYTES) as u64);
    size.saturating_sub(blocks * CHECKSUM_BYTES as u64) as u32
}

pub fn encode_checksums(blocks: &Blocks) -> Vec<u8> {
    blocks.checksums.iter().flat_map(|checksum| checksum.to_le_bytes()).collect()
}

fn decode_checksums(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

pub fn read(path: &Path, offset: u64, length: u32, blocks: Range<u32>) -> io::Result<Blocks> {
    let start = blocks.start as usize * BLOCK_BYTES;
    let end = (blocks.end as usize * BLOCK_BYTES).min(length as usize);
    if start >= end {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let file = File::open(path)?;
    let mut data = Vec::with_capacity(end - start);
    while data.len() < end - start {
        let position = offset + (start + data.len()) as u64;
        if rustix::io::pread(&file, spare_capacity(&mut data), position)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    data.truncate(end - start);
    let mut checksums = vec![0; data.len().div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES];
    let position = offset + u64::from(length) + u64::from(blocks.start) * CHECKSUM_BYTES as u64;
    file.read_exact_at(&mut checksums, position)?;
    Ok(Blocks { checksums: decode_checksums(&checksums), data: data.into() })
}

/// Reads the whole chunk past the page cache, where the file system allows that: the cache would hide
/// damage to the disk, and a scrub would push out what readers want.
pub fn read_from_disk(path: &Path, offset: u64, length: u32) -> io::Result<Blocks> {
    let skipped = offset as usize % SECTOR_BYTES;
    let wanted = skipped + size(length);
    let span = wanted.next_multiple_of(SECTOR_BYTES);
    let mut buffer = vec![0; span + SECTOR_BYTES];
    let aligned = buffer.as_ptr().align_offset(SECTOR_BYTES);
    let got = (OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path))
        .and_then(|file| file.read_at(&mut buffer[aligned..aligned + span], offset - skipped as u64));
    match got {
        Ok(got) if got >= wanted => {
            let mut data = Bytes::from(buffer).slice(aligned + skipped..aligned + wanted);
            let checksums = decode_checksums(&data.split_off(length as usize));
            Ok(Blocks { checksums, data: data.into() })
        }
        Err(error) if error.kind() != ErrorKind::InvalidInput => Err(error),
        _ => read(path, offset, length, 0..u32::MAX),
    }
}
