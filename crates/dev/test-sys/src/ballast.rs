//! Gives every run of a benchmark equally warm memory.

use std::io;

const PAGE_BYTES: usize = 4096;

/// Memory that has been touched, and is held only so that nobody else has it yet.
pub struct Ballast {
    address: usize,
    bytes: usize,
}

impl Ballast {
    pub fn touch(bytes: usize, huge_pages: bool) -> io::Result<Self> {
        let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: a new anonymous mapping overlaps nothing.
        let address = unsafe { libc::mmap(std::ptr::null_mut(), bytes, access, kind, -1, 0) };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let ballast = Self { address: address as usize, bytes };
        // Starting a program must not have to copy the ballast's page tables.
        ballast.advise(0, bytes, libc::MADV_DONTFORK)?;
        ballast.advise(0, bytes, if huge_pages { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE })?;
        ballast.advise(0, bytes, libc::MADV_POPULATE_WRITE)?;
        Ok(ballast)
    }

    /// Frees all but the first page of every `stride` bytes.
    pub fn thin_out(&self, stride: usize) -> io::Result<()> {
        (0..self.bytes / stride)
            .try_for_each(|n| self.advise(n * stride + PAGE_BYTES, stride - PAGE_BYTES, libc::MADV_DONTNEED))
    }

    fn advise(&self, offset: usize, bytes: usize, advice: libc::c_int) -> io::Result<()> {
        assert!(offset + bytes <= self.bytes);
        // SAFETY: the range lies in our own mapping, whose contents nothing refers to.
        match unsafe { libc::madvise((self.address + offset) as *mut _, bytes, advice) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl Drop for Ballast {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and nothing refers to it.
        unsafe { libc::munmap(self.address as *mut _, self.bytes) };
    }
}
