//! Shows evicted pages as swapped in `/proc/PID/pagemap`. Programs take a page that is neither that nor present to hold zeros.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use zerocopy::IntoBytes;

use super::meter::Meter;
use crate::addresses::PAGE;

const ENTRY_BYTES: u64 = 8;
pub const FILE_BYTES: u64 = (1 << 47) / PAGE * ENTRY_BYTES;
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
/// The kernel shows these to us, but to no job.
const FRAME_NUMBER: u64 = (1 << 55) - 1;

pub fn read(original: &File, meter: &Meter, offset: u64, bytes: u32) -> io::Result<Vec<u64>> {
    let mut entries = vec![0; bytes as usize / ENTRY_BYTES as usize];
    let length = original.read_at(entries.as_mut_bytes(), offset)?;
    entries.truncate(length / ENTRY_BYTES as usize);
    entries.iter_mut().for_each(|entry| *entry &= !FRAME_NUMBER);
    mark_evicted(&mut entries, offset / ENTRY_BYTES, meter);
    Ok(entries)
}

fn mark_evicted(entries: &mut [u64], first_page: u64, meter: &Meter) {
    let pages = entries.len() as u64;
    let with_contents = meter.within(&(first_page * PAGE..(first_page + pages) * PAGE)).total();
    if with_contents == pages {
        entries.iter_mut().filter(|entry| **entry & PRESENT == 0).for_each(|entry| *entry |= SWAPPED);
    } else if with_contents > 0 {
        let (lower, upper) = entries.split_at_mut(entries.len() / 2);
        mark_evicted(lower, first_page, meter);
        mark_evicted(upper, first_page + pages / 2, meter);
    }
}
