//! Memory that threads, other processes and the kernel may all change at once, and the calls that move its pages.
//!
//! It is made of atomics and is never unmapped, so none of these calls can break what Rust assumes about it.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicU64;

use zerocopy::FromBytes;

pub const PAGE_WORDS: usize = 512;
pub const HUGE_PAGE_PAGES: usize = 512;

#[derive(FromBytes)]
#[repr(C, align(4096))]
pub struct Page(pub [AtomicU64; PAGE_WORDS]);

/// Zeros that begin at a huge page's boundary.
pub fn private<T: FromBytes + Sync>(count: usize, huge_pages: bool) -> io::Result<&'static [T]> {
    map(count, libc::MAP_PRIVATE, if huge_pages { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE })
}

/// Zeros that stay shared with the processes that we fork.
pub fn shared<T: FromBytes + Sync>(count: usize) -> io::Result<&'static [T]> {
    map(count, libc::MAP_SHARED, libc::MADV_POPULATE_WRITE)
}

fn map<T: FromBytes + Sync>(count: usize, sharing: i32, advice: i32) -> io::Result<&'static [T]> {
    let alignment = HUGE_PAGE_PAGES * size_of::<Page>();
    assert!(align_of::<T>() <= alignment);
    let bytes = count.strict_mul(size_of::<T>()).next_multiple_of(alignment);
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_ANONYMOUS | libc::MAP_NORESERVE);
    // SAFETY: a new anonymous mapping overlaps nothing.
    let start = unsafe {
        libc::mmap(std::ptr::null_mut(), bytes.strict_add(alignment), access, kind | sharing, -1, 0)
    };
    if start == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the aligned part lies within the mapping, which is never unmapped. Any bytes are a valid `T`, and the
    // advice changes none.
    unsafe {
        let start = start.byte_add(start.addr().wrapping_neg() % alignment);
        libc::madvise(start, bytes, advice);
        Ok(std::slice::from_raw_parts(start.cast(), count))
    }
}

/// Pages for a vectored call. A call that moves bytes takes those off the front, and returns how many it moved.
#[derive(Default)]
pub struct Spans {
    vectors: Vec<libc::iovec>,
    first: usize,
}

impl Spans {
    /// Replaces the list. Neighbours become one span.
    pub fn set(&mut self, spans: impl IntoIterator<Item = &'static [Page]>) -> &mut Self {
        self.vectors.clear();
        self.first = 0;
        for next in spans.into_iter().map(vector) {
            match self.vectors.last_mut() {
                Some(last) if last.iov_base.addr() + last.iov_len == next.iov_base.addr() => {
                    last.iov_len += next.iov_len;
                }
                _ => self.vectors.push(next),
            }
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        self.first == self.vectors.len()
    }

    /// Gives the writing end of a pipe references to as many frames as it has room for.
    pub fn lend(&mut self, pipe: impl AsFd) -> io::Result<usize> {
        let pipe = pipe.as_fd().as_raw_fd();
        // SAFETY: the vectors describe pages, which the kernel may read or write at any time.
        self.transfer(|vectors, count| unsafe {
            libc::vmsplice(pipe, vectors, count, libc::SPLICE_F_NONBLOCK)
        })
    }

    pub fn write(&mut self, to: impl AsFd) -> io::Result<usize> {
        let to = to.as_fd().as_raw_fd();
        // SAFETY: as in `lend`.
        self.transfer(|vectors, count| unsafe { libc::writev(to, vectors, count as i32) })
    }

    pub fn read(&mut self, from: impl AsFd) -> io::Result<usize> {
        let from = from.as_fd().as_raw_fd();
        // SAFETY: as in `lend`.
        self.transfer(|vectors, count| unsafe { libc::readv(from, vectors, count as i32) })
    }

    /// Fails with `WouldBlock` if the socket has nothing.
    pub fn try_receive(&mut self, socket: impl AsFd) -> io::Result<usize> {
        // SAFETY: as in `lend`. All zeros are a message with no address and no control data.
        self.transfer(|vectors, count| unsafe {
            let mut message = libc::msghdr { msg_iov: vectors, msg_iovlen: count, ..std::mem::zeroed() };
            libc::recvmsg(socket.as_fd().as_raw_fd(), &raw mut message, libc::MSG_DONTWAIT)
        })
    }

    /// Drops the frames, with one flush of the TLBs. `pidfd` must be that of this very process.
    pub fn discard(&mut self, pidfd: impl AsFd) -> io::Result<usize> {
        // SAFETY: as in `lend`. The kernel refuses this advice for any other process.
        self.transfer(|vectors, count| unsafe {
            let pidfd = pidfd.as_fd().as_raw_fd();
            libc::syscall(libc::SYS_process_madvise, pidfd, vectors, count, libc::MADV_DONTNEED, 0) as isize
        })
    }

    fn transfer(&mut self, call: impl FnOnce(*mut libc::iovec, usize) -> isize) -> io::Result<usize> {
        let rest = &mut self.vectors[self.first..];
        let moved = length(call(rest.as_mut_ptr(), rest.len()))?;
        let mut left = moved;
        while left > 0 {
            let vector = &mut self.vectors[self.first];
            let step = left.min(vector.iov_len);
            vector.iov_base = vector.iov_base.wrapping_byte_add(step);
            vector.iov_len -= step;
            self.first += usize::from(vector.iov_len == 0);
            left -= step;
        }
        Ok(moved)
    }
}

/// Copies what a process that we have forked has at `theirs`.
pub fn read_from_child(child: i32, theirs: &'static [Page], ours: &[Page]) -> io::Result<()> {
    // SAFETY: of our memory only `ours` is written, which is made of atomics.
    whole(unsafe { libc::process_vm_readv(child, &vector(ours), 1, &vector(theirs), 1, 0) }, ours)
}

/// `theirs` must have been mapped before the fork.
pub fn write_to_child(child: i32, theirs: &'static [Page], ours: &[Page]) -> io::Result<()> {
    // SAFETY: even if `child` were this process, only atomics would be written.
    whole(unsafe { libc::process_vm_writev(child, &vector(ours), 1, &vector(theirs), 1, 0) }, ours)
}

/// A userfaultfd that is used on pages alone. It may be that of a child, which has the pages at the same addresses.
pub struct PageFaults(pub OwnedFd);

impl PageFaults {
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call takes no memory, and returns a descriptor that nothing else knows of.
        let faults = unsafe {
            let descriptor = length(libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) as isize)?;
            Self(OwnedFd::from_raw_fd(descriptor as i32))
        };
        control(faults.0.as_fd(), 3, 0x3F, &mut [0xAA, 0, 0])?;
        Ok(faults)
    }

    /// A thread that touches one of these pages while it is missing waits to be woken.
    pub fn catch_missing(&self, pages: &'static [Page]) -> io::Result<()> {
        control(self.0.as_fd(), 3, 0x00, &mut [address(pages), size_of_val(pages) as u64, 1, 0])
    }

    /// Lets frames be moved here. The kernel still fills a missing page by itself.
    pub fn admit_moves(&self, pages: &'static [Page]) -> io::Result<()> {
        control(self.0.as_fd(), 3, 0x00, &mut [address(pages), size_of_val(pages) as u64, 2, 0])
    }

    /// Fills missing pages, and wakes nobody.
    pub fn copy(&self, from: &[Page], to: &'static [Page]) -> io::Result<()> {
        assert_eq!(from.len(), to.len());
        control(self.0.as_fd(), 3, 0x03, &mut [address(to), address(from), size_of_val(to) as u64, 1, 0])
    }

    /// Moves frames to missing pages, and wakes nobody. Only the process that has the pages can do this.
    pub fn move_frames(&self, from: &'static [Page], to: &'static [Page]) -> io::Result<()> {
        assert_eq!(from.len(), to.len());
        let mut moved = 0;
        loop {
            let mut call = [address(to) + moved, address(from) + moved, size_of_val(to) as u64 - moved, 1, 0];
            match control(self.0.as_fd(), 3, 0x05, &mut call) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    moved += (call[4] as i64).max(0) as u64
                }
                outcome => return outcome,
            }
        }
    }

    pub fn wake(&self, pages: &'static [Page]) -> io::Result<()> {
        control(self.0.as_fd(), 2, 0x02, &mut [address(pages), size_of_val(pages) as u64])
    }
}

/// The requests are numbered as in `linux/userfaultfd.h`.
fn control<const WORDS: usize>(
    faults: BorrowedFd,
    direction: u64,
    number: u64,
    argument: &mut [u64; WORDS],
) -> io::Result<()> {
    let request = direction << 30 | (8 * WORDS as u64) << 16 | 0xAA << 8 | number;
    // SAFETY: the argument is as large as the request says, and every address in it is that of pages.
    length(unsafe { libc::ioctl(faults.as_raw_fd(), request, argument.as_mut_ptr()) } as isize).map(drop)
}

fn address(pages: &[Page]) -> u64 {
    pages.as_ptr().expose_provenance() as u64
}

fn vector(pages: &[Page]) -> libc::iovec {
    libc::iovec { iov_base: pages.as_ptr().cast_mut().cast(), iov_len: size_of_val(pages) }
}

fn length(outcome: isize) -> io::Result<usize> {
    usize::try_from(outcome).map_err(|_| io::Error::last_os_error())
}

fn whole(outcome: isize, pages: &[Page]) -> io::Result<()> {
    if length(outcome)? == size_of_val(pages) { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}
