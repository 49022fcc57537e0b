//! A block device that holds nothing: loop(4).

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use rustix::fs::{MemfdFlags, memfd_create};

/// Somebody else may take a free device before we do.
const ATTEMPTS: usize = 100;

/// The kernel frees it once this is dropped and no mount uses it.
pub struct EmptyLoopDevice {
    path: PathBuf,
    _file: File,
}

impl EmptyLoopDevice {
    pub fn new(name: &str) -> io::Result<Self> {
        let (control, contents) =
            (File::open("/dev/loop-control")?, memfd_create(name, MemfdFlags::CLOEXEC)?);
        // SAFETY: it is made of integers.
        let mut config: loop_config = unsafe { std::mem::zeroed() };
        (config.fd, config.info.lo_flags) = (contents.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
        let attempt = || {
            // SAFETY: it takes no argument.
            let number = checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE.into()) })?;
            let path = PathBuf::from(format!("/dev/loop{number}"));
            let file = File::options().read(true).write(true).open(&path)?;
            // SAFETY: the kernel only reads the configuration.
            checked(unsafe { libc::ioctl(file.as_raw_fd(), LOOP_CONFIGURE.into(), &raw const config) })?;
            Ok(Self { path, _file: file })
        };
        (1..ATTEMPTS).find_map(|_| attempt().ok()).map_or_else(attempt, Ok)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

fn checked(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
