//! Damages the pages that a memory node holds, in every form.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use sk_testkit::procfs;

use crate::worker::memory::is_a_workers_page;

const PAGE_BYTES: usize = 4096;
/// How Zstandard begins 4,096 bytes (RFC 8878, 3.1.1), and so how the first frame of each compressed batch begins.
const COMPRESSED_PAGE: [u8; 7] = [0x28, 0xb5, 0x2f, 0xfd, 0x60, 0x00, 0x0f];

/// In a tenth of the jobs' pages in frames and on disk, and in every batch of compressed ones. Gives their number.
pub fn flip_bits(node: u32, random: &mut SmallRng) -> Result<usize> {
    let open = |path: &std::path::Path| File::options().read(true).write(true).open(path);
    let mut flipped =
        flip_in(&open(format!("/proc/{node}/mem").as_ref())?, procfs::resident_pages(node), random);
    for descriptor in fs::read_dir(format!("/proc/{node}/fd"))? {
        let path = descriptor?.path();
        if fs::read_link(&path).is_ok_and(|file| file.ends_with("spill (deleted)")) {
            let spill = open(&path)?;
            flipped += flip_in(&spill, (0..spill.metadata()?.len()).step_by(PAGE_BYTES), random);
            spill.sync_data()?;
        }
    }
    Ok(flipped)
}

fn flip_in(file: &File, pages: impl IntoIterator<Item = u64>, random: &mut SmallRng) -> usize {
    let (mut page, mut flipped) = ([0; PAGE_BYTES], 0);
    for start in pages {
        if file.read_exact_at(&mut page, start).is_ok()
            && (page.starts_with(&COMPRESSED_PAGE) || is_a_workers_page(&page) && random.random_ratio(1, 10))
        {
            let offset = random.random_range(0..page.len());
            flipped += file.write_at(&[page[offset] ^ 1], start + offset as u64).unwrap_or(0);
        }
    }
    flipped
}
