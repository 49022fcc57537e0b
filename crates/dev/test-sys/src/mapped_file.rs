//! Changes a file by stores, for fault tests.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr};

/// Like `write_all_at`, but through a shared mapping. The file must be long enough, or the process gets `SIGBUS`.
pub fn store_at(file: &File, bytes: &[u8], offset: usize) -> io::Result<()> {
    let length = offset.checked_add(bytes.len()).ok_or(io::ErrorKind::InvalidInput)?;
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the mapping is new, nothing else refers to it, and the copy stays within it.
    unsafe {
        let start = libc::mmap(ptr::null_mut(), length, protection, libc::MAP_SHARED, file.as_raw_fd(), 0);
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        ptr::copy_nonoverlapping(bytes.as_ptr(), start.cast::<u8>().add(offset), bytes.len());
        libc::munmap(start, length);
    }
    Ok(())
}
