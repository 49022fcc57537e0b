//! Another process's userfaultfd: its faults arrive here, and its pages are installed from here.
//!
//! Every address in this module is one of that process. The descriptor must not belong to our own address
//! space, where installing pages would change memory behind Rust's back.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::LazyLock;

use linux_raw_sys::general;

const fn request(direction: u64, number: u64, words: u64) -> u64 {
    direction << 30 | (words * 8) << 16 | 0xAA << 8 | number
}
const API: u64 = request(3, 0x3F, 3);
const WAKE: u64 = request(2, 0x02, 2);
const COPY: u64 = request(3, 0x03, 5);
const WRITE_PROTECT: u64 = request(3, 0x06, 3);
const POISON: u64 = request(3, 0x08, 4);
/// Takes `[start, length, mode, 0]`.
pub const REGISTER: u64 = request(3, 0x00, 4);
/// Takes `[to, from, length, mode, 0]`, and works only from inside the address space.
pub const MOVE: u64 = request(3, 0x05, 5);
pub const MOVE_WITHOUT_WAKING: u64 = 1;

const FEATURE_WRITE_PROTECT: u64 = general::UFFD_FEATURE_PAGEFAULT_FLAG_WP as u64;
const FEATURE_EVENT_FORK: u64 = general::UFFD_FEATURE_EVENT_FORK as u64;
const FEATURE_EVENT_REMAP: u64 = general::UFFD_FEATURE_EVENT_REMAP as u64;
const FEATURE_THREAD_ID: u64 = general::UFFD_FEATURE_THREAD_ID as u64;
const COPY_WITHOUT_WAKING: u64 = general::UFFDIO_COPY_MODE_DONTWAKE as u64;
const COPY_PROTECTED: u64 = general::UFFDIO_COPY_MODE_WP as u64;
const UNPROTECT_WITHOUT_WAKING: u64 = 2;
const MODE_MISSING: u64 = general::UFFDIO_REGISTER_MODE_MISSING as u64;
const MODE_WRITE_PROTECT: u64 = general::UFFDIO_REGISTER_MODE_WP as u64;

#[derive(Debug)]
pub struct Userfaultfd(OwnedFd);

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub address: u64,
    /// The page is there, but write-protected.
    pub protected: bool,
    pub thread: u32,
}

#[derive(Debug)]
pub enum Event {
    Fault(Fault),
    /// The child's descriptor. The parent's `fork` goes on once this has been read.
    Fork(Userfaultfd),
    Remap,
}

/// How far an install got, and why it stopped there.
#[derive(Debug)]
pub struct Incomplete {
    pub bytes: usize,
    pub error: io::Error,
}

impl From<OwnedFd> for Userfaultfd {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor)
    }
}

impl AsFd for Userfaultfd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Userfaultfd {
    /// Agrees on features with the kernel. It must come first, and only once; forks inherit the result.
    pub fn enable(&self) -> io::Result<()> {
        let needed = FEATURE_WRITE_PROTECT | FEATURE_EVENT_FORK | FEATURE_EVENT_REMAP | FEATURE_THREAD_ID;
        // SAFETY: sets a flag on a descriptor that we own.
        if unsafe { libc::fcntl(self.0.as_raw_fd(), libc::F_SETFL, libc::O_NONBLOCK) } < 0 {
            return Err(io::Error::last_os_error());
        }
        self.control(API, &mut [0xAA, needed, 0])
    }

    /// Asks for the missing-page and write-protect faults of `range`.
    pub fn register(&self, range: Range<u64>) -> io::Result<()> {
        self.control(
            REGISTER,
            &mut [range.start, range.end - range.start, MODE_MISSING | MODE_WRITE_PROTECT, 0],
        )
    }

    /// Installs copies of `pages` at `address`, which must be missing and within one mapping. Wakes nobody.
    pub fn install(&self, address: u64, pages: &[u8], is_protected: bool) -> Result<(), Incomplete> {
        let mode = COPY_WITHOUT_WAKING | if is_protected { COPY_PROTECTED } else { 0 };
        let mut copy = [address, pages.as_ptr() as u64, pages.len() as u64, mode, 0];
        self.control(COPY, &mut copy)
            .map_err(|error| Incomplete { bytes: (copy[4] as i64).max(0) as usize, error })
    }

    /// Has the kernel make the page table for `address`, and installs nothing.
    ///
    /// There is no call for that. But a copy makes the table first, and this one then finds its source unreadable.
    pub fn make_page_table(&self, address: u64) {
        static UNREADABLE: LazyLock<Option<u64>> = LazyLock::new(|| {
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            // SAFETY: a new mapping at an address of the kernel's choice changes no memory that is in use.
            let start = unsafe { libc::mmap(std::ptr::null_mut(), 1, libc::PROT_NONE, flags, -1, 0) };
            (start != libc::MAP_FAILED).then_some(start as u64)
        });
        if let Some(source) = *UNREADABLE {
            let outcome = self.control(COPY, &mut [address, source, 4096, COPY_WITHOUT_WAKING, 0]);
            assert!(outcome.is_err(), "the kernel has copied an unreadable page");
        }
    }

    /// When this returns, no thread can store to the pages that `range` has.
    pub fn protect(&self, range: Range<u64>) -> io::Result<()> {
        self.control(WRITE_PROTECT, &mut [range.start, range.end - range.start, 1])
    }

    /// Allows stores again, and wakes nobody.
    pub fn unprotect(&self, range: Range<u64>) -> io::Result<()> {
        self.control(WRITE_PROTECT, &mut [range.start, range.end - range.start, UNPROTECT_WITHOUT_WAKING])
    }

    /// Makes every access to these missing pages fail, and wakes those that wait.
    pub fn poison(&self, range: Range<u64>) -> io::Result<()> {
        self.control(POISON, &mut [range.start, range.end - range.start, 0, 0])
    }

    /// Makes the threads that wait in `range` try their access again.
    pub fn wake(&self, range: Range<u64>) -> io::Result<()> {
        self.control(WAKE, &mut [range.start, range.end - range.start])
    }

    /// The next event, if one is waiting.
    pub fn next_event(&self) -> io::Result<Option<Event>> {
        let mut message = [0u64; 4];
        // SAFETY: the kernel writes one 32-byte message into 32 bytes that we own.
        if unsafe { libc::read(self.0.as_raw_fd(), message.as_mut_ptr().cast(), 32) } < 0 {
            let error = io::Error::last_os_error();
            return if error.kind() == io::ErrorKind::WouldBlock { Ok(None) } else { Err(error) };
        }
        Ok(Some(match message[0] as u8 {
            0x12 => Event::Fault(Fault {
                protected: message[1] & 2 != 0,
                address: message[2],
                thread: message[3] as u32,
            }),
            0x13 => {
                let child = message[1] as i32;
                // SAFETY: the read has just put this descriptor in our table, and nothing else knows of it.
                let child = unsafe {
                    libc::fcntl(child, libc::F_SETFD, libc::FD_CLOEXEC);
                    libc::fcntl(child, libc::F_SETFL, libc::O_NONBLOCK);
                    OwnedFd::from_raw_fd(child)
                };
                Event::Fork(Self(child))
            }
            0x14 => Event::Remap,
            other => unreachable!("userfaultfd event {other:#x} was not asked for"),
        }))
    }

    fn control<const WORDS: usize>(&self, request: u64, argument: &mut [u64; WORDS]) -> io::Result<()> {
        assert_eq!(request >> 16 & 0x3FFF, WORDS as u64 * 8);
        // SAFETY: the argument is as large as the request says. Of our memory, the kernel otherwise only
        // reads the source of a copy, which the caller borrows.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), request, argument.as_mut_ptr()) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
