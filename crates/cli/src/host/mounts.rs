//! Finds and removes mounts without ever touching them, since their servers may be dead or frozen.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::mount::{UnmountFlags, unmount};

/// The FUSE mounts at or below `dir`, oldest first.
pub fn fuse_mounts_under(dir: &Path) -> Result<Vec<PathBuf>> {
    let table = std::fs::read("/proc/self/mounts")?;
    let mounts = sk_fuse::mounts_in(&table).map(|(_, directory)| directory);
    Ok(mounts.filter(|mount| mount.starts_with(dir)).collect())
}

pub fn unmount_under(dir: &Path) -> Result<()> {
    for mount in fuse_mounts_under(dir)?.iter().rev() {
        match unmount(mount, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
            Err(_) if fuse_mounts_under(mount)?.is_empty() => {}
            outcome => outcome.with_context(|| format!("cannot unmount {}; try as root", mount.display()))?,
        }
    }
    Ok(())
}
