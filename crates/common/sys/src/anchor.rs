//! A file that can be mapped, and that keeps another file open for as long as it is.
//!
//! It is an io_uring that is never enabled, with the other file registered in it.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

const IORING_SETUP_R_DISABLED: u32 = 1 << 6;
const IORING_REGISTER_FILES: u32 = 2;

pub struct Anchor(OwnedFd);

impl Anchor {
    pub fn new() -> io::Result<Self> {
        let mut parameters = [0u32; 30];
        parameters[2] = IORING_SETUP_R_DISABLED;
        // SAFETY: the kernel reads and writes one `io_uring_params`, which has these 120 bytes.
        let ring = unsafe { libc::syscall(libc::SYS_io_uring_setup, 1, parameters.as_mut_ptr()) };
        if ring < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is new, and nothing else knows of it.
        Ok(Self(unsafe { OwnedFd::from_raw_fd(ring as i32) }))
    }

    pub fn hold(self, file: BorrowedFd) -> io::Result<()> {
        let ring = self.0.as_raw_fd();
        let files = [file.as_raw_fd()];
        // SAFETY: the kernel reads as many descriptors as we say.
        match unsafe {
            libc::syscall(libc::SYS_io_uring_register, ring, IORING_REGISTER_FILES, files.as_ptr(), 1)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl AsFd for Anchor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
