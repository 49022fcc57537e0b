//! What another process's page tables hold.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

const PAGE: u64 = 4096;
const IS_PRESENT: u64 = libc::PAGE_IS_PRESENT as u64;
const IS_SWAPPED: u64 = libc::PAGE_IS_SWAPPED as u64;
const IS_FILE: u64 = libc::PAGE_IS_FILE as u64;
const IS_ZERO_PAGE: u64 = libc::PAGE_IS_PFNZERO as u64;
const IS_HUGE: u64 = libc::PAGE_IS_HUGE as u64;

pub struct Pagemap(File);

/// One page's entry, as in the kernel's `admin-guide/mm/pagemap`.
#[derive(Clone, Copy)]
pub struct PageEntry(u64);

impl PageEntry {
    pub fn is_held(self) -> bool {
        self.0 >> 62 != 0
    }

    /// Whether there is a page, and it is the process's own copy rather than a file's.
    pub fn is_anonymous(self) -> bool {
        self.is_held() && self.0 >> 61 & 1 == 0
    }

    /// Whether no other mapping has the page.
    pub fn is_exclusive(self) -> bool {
        self.0 >> 56 & 1 == 1
    }

    /// The physical frame.
    pub fn frame(self) -> Option<u64> {
        let (present, frame) = (self.0 >> 63 == 1, self.0 & ((1 << 55) - 1));
        (present && frame != 0).then_some(frame)
    }
}

impl Pagemap {
    pub fn open(pid: i32) -> io::Result<Self> {
        File::open(format!("/proc/{pid}/pagemap")).map(Self)
    }

    pub fn entries(&self, range: Range<u64>) -> io::Result<Vec<PageEntry>> {
        let mut bytes = vec![0; ((range.end - range.start) / PAGE * 8) as usize];
        self.0.read_exact_at(&mut bytes, range.start / PAGE * 8)?;
        Ok(bytes.as_chunks().0.iter().map(|word| PageEntry(u64::from_ne_bytes(*word))).collect())
    }

    /// The parts of `range` that have pages.
    pub fn populated(&self, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
        self.scan(range, IS_PRESENT | IS_SWAPPED, 0)
    }

    /// Those of them that are neither a file's nor the kernel's page of zeros, which a read of untouched memory maps.
    pub fn written(&self, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
        self.scan(range, IS_PRESENT | IS_SWAPPED, IS_FILE | IS_ZERO_PAGE)
    }

    /// Whether one huge page backs all of `range`.
    pub fn is_huge(&self, range: Range<u64>) -> bool {
        self.scan(range.clone(), IS_HUGE, 0).is_ok_and(|found| found == [range])
    }

    fn scan(&self, mut range: Range<u64>, any_of: u64, none_of: u64) -> io::Result<Vec<Range<u64>>> {
        let mut found = Vec::new();
        let mut runs = [[0u64; 3]; 64];
        while !range.is_empty() {
            let (vector, capacity) = (runs.as_mut_ptr() as u64, runs.len() as u64);
            let mut argument =
                [96, 0, range.start, range.end, 0, vector, capacity, 0, none_of, none_of, any_of, any_of];
            // SAFETY: the argument is a `pm_scan_arg`, whose vector has room for `capacity` regions.
            let count = unsafe { libc::ioctl(self.0.as_raw_fd(), libc::PAGEMAP_SCAN, argument.as_mut_ptr()) };
            let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
            found.extend(runs[..count].iter().map(|run| run[0]..run[1]));
            if count < runs.len() {
                break;
            }
            range.start = runs[count - 1][1];
        }
        Ok(found)
    }
}
