//! The kernel's software events, and the rings that they write to (`perf_event_open(2)`).

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;

pub const SOFTWARE: u32 = 1;
pub const PAGE_FAULTS: u64 = 2;
pub const PAGE_WORDS: usize = 512;

/// `perf_event_attr`, as of Linux 3.7.
#[derive(Default)]
#[repr(C)]
pub struct Attributes {
    pub kind: u32,
    pub size: u32,
    pub config: u64,
    pub sample_period: u64,
    pub sample_type: u64,
    pub read_format: u64,
    pub flags: u64,
    /// In samples, or in bytes if the flags say so.
    pub wakeup: u32,
    pub unused: [u32; 7],
    pub sample_regs_user: u64,
    pub stack: u64,
}

impl Attributes {
    /// For all processes on one CPU.
    pub fn open(self, cpu: usize) -> io::Result<OwnedFd> {
        self.open_for(-1, cpu as i32)
    }

    /// For one thread on all CPUs. 0 is the calling one.
    pub fn open_for_thread(self, thread: i32) -> io::Result<OwnedFd> {
        self.open_for(thread, -1)
    }

    fn open_for(self, thread: i32, cpu: i32) -> io::Result<OwnedFd> {
        let (attributes, close_on_exec) = (Self { size: size_of::<Self>() as u32, ..self }, 8);
        // SAFETY: the kernel only reads the attributes, and returns a descriptor that nothing else knows of.
        unsafe {
            match libc::syscall(libc::SYS_perf_event_open, &attributes, thread, cpu, -1, close_on_exec) {
                -1 => Err(io::Error::last_os_error()),
                descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
            }
        }
    }
}

/// A page of header and then the records. It keeps its event open, and overwrites itself.
pub struct Ring(NonNull<[AtomicU64]>);

// SAFETY: it owns its mapping, and gives only atomic access to it.
unsafe impl Send for Ring {}
// SAFETY: as above.
unsafe impl Sync for Ring {}

impl Ring {
    pub fn map(event: &OwnedFd, pages: usize) -> io::Result<Self> {
        // Being read-only makes the ring overwrite itself.
        Self::map_with(event, 1 + pages, libc::PROT_READ)
    }

    /// Also for a BPF map.
    pub fn map_with(event: &OwnedFd, pages: usize, protection: i32) -> io::Result<Self> {
        let words = pages * PAGE_WORDS;
        // SAFETY: a new mapping at an address that the kernel chooses.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), 8 * words, protection, libc::MAP_SHARED, event.as_raw_fd(), 0)
        };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(Self(NonNull::slice_from_raw_parts(
            NonNull::new(start.cast()).expect("mmap does not return null"),
            words,
        )))
    }

    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is this long and lives as long as `self`. Relaxed loads work on read-only memory.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and no reference to it outlives `self`.
        unsafe { libc::munmap(self.0.as_ptr().cast(), 8 * self.0.len()) };
    }
}
