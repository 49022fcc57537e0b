//! A chunk on disk: its bytes, then the writer's checksum of each block.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::{ReadWriteFlags, preadv2};
use sk_protocol::storage::{BLOCK_BYTES, Blocks};

const CHECKSUM_BYTES: usize = 8;
/// Copying more takes longer than waking another thread for it.
const CACHED_READ_BYTES_MAX: usize = 128 << 10;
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

fn bytes_of(blocks: &Range<u32>, length: u32) -> Range<usize> {
    blocks.start as usize * BLOCK_BYTES..(blocks.end as usize * BLOCK_BYTES).min(length as usize)
}

fn checksums_position(offset: u64, length: u32, first_block: u32) -> u64 {
    offset + u64::from(length) + u64::from(first_block) * CHECKSUM_BYTES as u64
}

/// Like [`read`], but only for a few blocks that are in the page cache, and so it never waits.
pub fn read_cached(path: &Path, offset: u64, length: u32, blocks: &Range<u32>) -> Option<Blocks> {
    let bytes =
        Some(bytes_of(blocks, length)).filter(|bytes| (1..=CACHED_READ_BYTES_MAX).contains(&bytes.len()))?;
    let file =
        openat2(CWD, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::CACHED).ok()?;
    let read = |position, length| {
        let mut data = vec![0; length];
        let got = preadv2(&file, &mut [IoSliceMut::new(&mut data)], position, ReadWriteFlags::NOWAIT);
        (got == Ok(length)).then_some(data)
    };
    let data = read(offset + bytes.start as u64, bytes.len())?;
    let checksum_bytes = data.len().div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES;
    let checksums = read(checksums_position(offset, length, blocks.start), checksum_bytes)?;
    Some(Blocks { checksums: decode_checksums(&checksums), data: data.into() })
}

pub fn read(path: &Path, offset: u64, length: u32, blocks: Range<u32>) -> io::Result<Blocks> {
    let Range { start, end } = bytes_of(&blocks, length);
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
    file.read_exact_at(&mut checksums, checksums_position(offset, length, blocks.start))?;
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
