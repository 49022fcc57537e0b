//! Holds the frames of a process's pages in a pipe, so that they can be read after the process has lost them.
//!
//! `vmsplice` gives a pipe a reference to each frame, and copies nothing. The kernel does not migrate, split or collapse
//! a frame that has such a reference. So every store before the page is dropped reaches the frame that the pipe has,
//! provided that the page was writable in place: not the zero page, and not shared by a fork.

use std::fs;
use std::io::{self, IoSlice, PipeReader, PipeWriter, Read};
use std::os::fd::{AsFd, BorrowedFd};

use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice};

use crate::buffer::PageBuffer;
use crate::splice::{as_pipe_owner, lend};

const PAGE_BYTES: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MADV_COLLAPSE: i32 = 25;
/// The most frames that a pipe holds.
pub const MOST_FRAMES: usize = 256;

/// A pipe that no job can reach.
pub struct FramePipe {
    reader: PipeReader,
    writer: PipeWriter,
    bytes: usize,
}

impl FramePipe {
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = as_pipe_owner(io::pipe)?;
        enlarge(reader.as_fd())?;
        Ok(Self { reader, writer, bytes: 0 })
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Moves all that another pipe holds into this one, and returns how many bytes that was. It never waits.
    pub(crate) fn take_from(&mut self, other: BorrowedFd) -> io::Result<usize> {
        let bytes = splice(other, None, &self.writer, None, usize::MAX >> 1, SpliceFlags::NONBLOCK)?;
        self.bytes += bytes;
        Ok(bytes)
    }

    /// Copies the next frames, and lets go of them.
    pub fn read(&mut self, into: &mut [u8]) -> io::Result<()> {
        let left = self.bytes.checked_sub(into.len()).ok_or(io::ErrorKind::UnexpectedEof)?;
        self.reader.read_exact(into).map(|()| self.bytes = left)
    }
}

pub(crate) fn enlarge(pipe: BorrowedFd) -> io::Result<()> {
    Ok(fcntl_setpipe_size(pipe, MOST_FRAMES * PAGE_BYTES).map(drop)?)
}

/// Tests on a page of our own that a store between the hold and the drop reaches the pipe, even after the kernel has been
/// asked to replace the frame. A kernel whose `vmsplice` copies would fail this.
pub fn keeps_stores() -> io::Result<bool> {
    let mut memory = PageBuffer::new(2 * HUGE_PAGE_BYTES);
    let skipped = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let region = &mut memory[skipped..][..HUGE_PAGE_BYTES];
    let advise = |region: &mut [u8], advice| {
        // SAFETY: the memory is ours alone, and zeros are as valid there as anything.
        unsafe { libc::madvise(region.as_mut_ptr().cast(), region.len(), advice) }
    };
    advise(region, libc::MADV_NOHUGEPAGE);
    region.fill(1);
    let (first, mut second) = (FramePipe::new()?, FramePipe::new()?);
    lend(&first.writer, &[IoSlice::new(&region[..PAGE_BYTES])])?;
    second.take_from(first.reader.as_fd())?;
    for protection in [libc::PROT_NONE, libc::PROT_READ | libc::PROT_WRITE] {
        // SAFETY: nothing uses the memory until it is writable again. No mapping is split, so that cannot fail.
        unsafe { libc::mprotect(region.as_mut_ptr().cast(), region.len(), protection) };
    }
    for advice in [libc::MADV_PAGEOUT, libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        advise(region, advice);
    }
    region[..PAGE_BYTES].fill(2);
    let (is_dropped, mut held) = (advise(region, libc::MADV_DONTNEED) == 0, [0; PAGE_BYTES]);
    second.read(&mut held)?;
    Ok(is_dropped && held == [2; PAGE_BYTES])
}

/// A page that has been in swap may no longer be writable in place.
pub fn has_swap() -> bool {
    let mut figures = std::mem::MaybeUninit::<libc::sysinfo>::zeroed();
    // SAFETY: the kernel writes one `sysinfo`, for which all zeros are valid too.
    unsafe { libc::sysinfo(figures.as_mut_ptr()) != 0 || figures.assume_init().totalswap != 0 }
}

/// Whether the kernel may make anonymous huge pages of less than 2 MiB. Splitting any huge page can leave the zero page.
pub fn has_small_huge_pages() -> bool {
    let is_on = |size: fs::DirEntry| match fs::read_to_string(size.path().join("enabled")) {
        Ok(setting) => size.file_name() != "hugepages-2048kB" && !setting.contains("[never]"),
        Err(error) => !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory),
    };
    fs::read_dir("/sys/kernel/mm/transparent_hugepage").map_or(true, |sizes| sizes.flatten().any(is_on))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_store_between_the_hold_and_the_drop_reaches_the_pipe() {
        assert!(super::keeps_stores().unwrap());
    }
}
