//! Page-aligned memory that goes back to the kernel when it is dropped.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};

/// Zeroed at first. Unlike heap memory, its cost is exactly its length, and only while it lives.
pub struct PageBuffer {
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: the buffer owns its mapping, and gives access only through references to itself.
unsafe impl Send for PageBuffer {}
// SAFETY: as above.
unsafe impl Sync for PageBuffer {}

impl PageBuffer {
    pub fn new(length: usize) -> Self {
        let (protection, flags) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: a new mapping at an address that the kernel chooses touches nothing of ours.
        let start = unsafe { libc::mmap(ptr::null_mut(), length, protection, flags, -1, 0) };
        assert_ne!(start, libc::MAP_FAILED, "no memory for a buffer of {length} bytes");
        // SAFETY: advice about the mapping just made; it changes no contents.
        unsafe { libc::madvise(start, length, libc::MADV_HUGEPAGE) };
        Self { start: NonNull::new(start.cast()).expect("mmap does not return null"), length }
    }
}

impl Deref for PageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the mapping is this long, initialised, and lives as long as `self`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl DerefMut for PageBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and the borrow of `self` is exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.length) }
    }
}

impl Drop for PageBuffer {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and no reference to it outlives `self`.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.length) };
    }
}

/// Has the CPU begin to load these bytes into its cache.
pub fn prefetch(bytes: &[u8]) {
    for line in bytes.chunks(64) {
        // SAFETY: it is only a hint, and every x86-64 CPU has it.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) };
    }
}
