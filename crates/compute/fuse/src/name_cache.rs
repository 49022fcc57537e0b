//! The kernel's cache of one mount's names.

use std::io;
use std::path::Path;

use rustix::fs::CWD;
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

/// Drops every name that is not in use, absent ones too, which FUSE has no way to ask for. A remount that changes
/// nothing does so (`fs/super.c`). It also waits for the mount's dirty pages.
pub fn drop_unused_names(mount: &Path) -> io::Result<()> {
    Ok(fsconfig_reconfigure(fspick(CWD, mount, FsPickFlags::FSPICK_CLOEXEC)?)?)
}
