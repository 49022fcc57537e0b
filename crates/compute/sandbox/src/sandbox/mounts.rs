//! Bind mounts that are restricted before they become visible.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;

use anyhow::Context;
use rustix::fs::CWD;
use rustix::mount::{MountAttrFlags, MountFlags, MoveMountFlags, OpenTreeFlags, move_mount, open_tree};

/// Set-user-id bits and device files never work, whichever it is.
#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    Writable,
    ReadOnly,
    /// Read-only, together with everything that is mounted below.
    ReadOnlyTree,
}

const COPY: OpenTreeFlags = OpenTreeFlags::OPEN_TREE_CLONE.union(OpenTreeFlags::OPEN_TREE_CLOEXEC);

pub fn bind(source: impl AsRef<Path>, target: impl AsRef<Path>, access: Access) -> anyhow::Result<()> {
    let (source, target) = (source.as_ref(), target.as_ref());
    let flags = if access == Access::ReadOnlyTree { COPY | OpenTreeFlags::AT_RECURSIVE } else { COPY };
    let tree = open_tree(CWD, source, flags).map_err(io::Error::from);
    tree.and_then(|tree| attach(&tree, target, access))
        .with_context(|| format!("cannot mount {} at {}", source.display(), target.display()))
}

pub fn bind_open(source: BorrowedFd<'_>, target: &Path, access: Access) -> io::Result<()> {
    attach(&open_tree(source, "", COPY | OpenTreeFlags::AT_EMPTY_PATH)?, target, access)
}

/// A mount that is in no namespace yet.
pub fn copy_of(source: &Path) -> io::Result<OwnedFd> {
    Ok(open_tree(CWD, source, COPY)?)
}

pub fn make_read_only(mount: &Path) -> io::Result<()> {
    Ok(rustix::mount::mount_remount(mount, MountFlags::BIND | MountFlags::RDONLY | MountFlags::NOSUID, "")?)
}

pub fn attach(tree: &OwnedFd, target: &Path, access: Access) -> io::Result<()> {
    let mut attributes = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
    attributes.set(MountAttrFlags::MOUNT_ATTR_RDONLY, access != Access::Writable);
    sk_sys::launch::restrict_mounts(tree.as_fd(), attributes.bits())?;
    Ok(move_mount(tree, "", CWD, target, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}
