//! Finds and removes mounts without ever touching them, since their servers may be dead or frozen.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::mount::{UnmountFlags, unmount};

/// The FUSE mounts at or below `dir`, oldest first.
pub fn fuse_mounts_under(dir: &Path) -> Result<Vec<PathBuf>> {
    let table = std::fs::read("/proc/self/mounts")?;
    let mounts = table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ').skip(1);
        let (path, kind) = (fields.next()?, fields.next()?);
        kind.starts_with(b"fuse").then(|| unescape(path))
    });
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

/// The table writes blanks and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_first_chunk::<3>()) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | (digit & 7)));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}
