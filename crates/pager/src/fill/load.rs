//! Gathers the contents of a fill.

use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use sk_memory_client::Reader;
use sk_protocol::page::{PAGE_BYTES, PageVersion, REGION_BYTES};
use sk_sys::buffer::PageBuffer;

use super::claim::Fill;
use crate::KillReason;
use crate::job::Job;
use crate::table::{Origin, PAGE, Page};

/// Never written, so it takes no memory.
static ZEROS: LazyLock<PageBuffer> = LazyLock::new(|| PageBuffer::new(REGION_BYTES));

pub struct Loaded<'a> {
    /// The fills' pages, side by side.
    pub contents: &'a [u8],
    /// How many came from the memory nodes.
    pub fetched: u64,
    /// Those that lie beyond the end of their file, and so have no contents.
    pub past_end: Vec<Page>,
}

pub fn load<'a>(
    job: &Job,
    reader: &mut Reader,
    fills: &[Fill],
    buffer: &'a mut [u8],
) -> Result<Loaded<'a>, KillReason> {
    let count: usize = fills.iter().map(|fill| fill.pages.len()).sum();
    let length = count * PAGE_BYTES;
    if fills.iter().all(Fill::is_blank) {
        return Ok(Loaded { contents: &ZEROS[..length], fetched: 0, past_end: Vec::new() });
    }
    if let [fill @ Fill { loan: Some(loan), .. }] = fills
        && loan.take(job, fill, buffer)
    {
        return Ok(Loaded { contents: &buffer[..length], fetched: 0, past_end: Vec::new() });
    }
    let pages =
        fills.iter().flat_map(|fill| fill.pages.iter().zip(&fill.versions).map(move |page| (fill, page)));
    let wanted: Vec<PageVersion> = pages
        .clone()
        .filter_map(|(fill, (_, version))| version.filter(|version| fill.unsent(version).is_none()))
        .collect();
    if !wanted.is_empty() {
        reader.read(&job.pages, &wanted, &mut buffer[..wanted.len() * PAGE_BYTES])?;
    }
    // The fetched pages are packed at the front. Spread them out from the back, and fill the gaps.
    let (mut packed, mut past_end) = (wanted.len(), Vec::new());
    for (index, (fill, (&page, version))) in (0..count).rev().zip(pages.rev()) {
        if packed == index + 1 {
            break;
        }
        let slot = index * PAGE_BYTES..(index + 1) * PAGE_BYTES;
        match version.as_ref().map(|version| fill.unsent(version)) {
            Some(Some(contents)) => buffer[slot].copy_from_slice(contents),
            Some(None) => {
                packed -= 1;
                buffer.copy_within(packed * PAGE_BYTES..(packed + 1) * PAGE_BYTES, slot.start);
            }
            None if read_origin(fill, page, &mut buffer[slot])? => {}
            None => past_end.push(page),
        }
    }
    Ok(Loaded { contents: &buffer[..length], fetched: wanted.len() as u64, past_end })
}

/// Says whether the page exists.
fn read_origin(fill: &Fill, page: Page, mut into: &mut [u8]) -> Result<bool, KillReason> {
    if let Origin::File { file, offset } = &fill.extent.origin {
        let mut offset = offset + (page - fill.extent.pages.start) * PAGE;
        while !into.is_empty() {
            let failed =
                |error| KillReason::Supervision(format!("a file that it maps could not be read: {error}"));
            match file.read_at(into, offset).map_err(failed)? {
                0 if into.len() == PAGE_BYTES => return Ok(false),
                0 => break,
                read => (into, offset) = (&mut into[read..], offset + read as u64),
            }
        }
    }
    into.fill(0);
    Ok(true)
}

impl Fill {
    fn unsent(&self, version: &PageVersion) -> Option<&[u8]> {
        self.outgoing.iter().find_map(|batch| batch.find(version))
    }

    /// Whether every page is zeros.
    pub fn is_blank(&self) -> bool {
        matches!(self.extent.origin, Origin::Zero) && self.versions.iter().all(Option::is_none)
    }
}
