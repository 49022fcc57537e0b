//! The kernel's cache of one mount's names.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::CWD;
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

pub struct NameCache(OwnedFd);

impl NameCache {
    pub fn of(mount: &Path) -> io::Result<Self> {
        Ok(Self(fspick(CWD, mount, FsPickFlags::FSPICK_CLOEXEC)?))
    }

    /// Drops every name that is not in use, absent ones too, which FUSE has no way to ask for. A remount that changes
    /// nothing does so (`fs/super.c`). It also waits for the mount's dirty pages.
    pub fn shrink(&self) -> io::Result<()> {
        Ok(fsconfig_reconfigure(&self.0)?)
    }
}
