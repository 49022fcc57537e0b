//! Puts a new mount in the place of a dead one, and of every bind of it.
//!
//! At no moment is a place bare, since a program would then save its files on the disk below.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::mount::{MountAttrFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags};

use crate::table::{self, Place};

pub fn is_dead(directory: &Path) -> bool {
    rustix::fs::statfs(directory).err() == Some(rustix::io::Errno::NOTCONN)
}

/// Shows `source`, which may be a file or folder in a mount, in place of the dead mount at `directory`.
pub fn replace(source: impl AsFd, directory: &Path, restrictions: MountAttrFlags) -> io::Result<()> {
    let clone =
        OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_EMPTY_PATH;
    let tree = rustix::mount::open_tree(source, "", clone)?;
    sk_sys::mounts::restrict(tree.as_fd(), restrictions.bits())?;
    let beneath = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
    rustix::mount::move_mount(tree, "", CWD, directory, beneath)?;
    Ok(rustix::mount::unmount(directory, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW)?)
}

/// Takes `below` from `root` without following links, which the file system's users control.
pub fn locate(root: &Path, below: &Path) -> io::Result<impl AsFd + use<>> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let root = rustix::fs::open(root, flags, Mode::empty())?;
    Ok(rustix::fs::openat2(
        root,
        below,
        flags,
        Mode::empty(),
        ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS,
    )?)
}

/// Where the file system with this device number is mounted.
pub fn places_of(device: (u32, u32)) -> io::Result<Vec<Place>> {
    Ok(table::places_in(&std::fs::read("/proc/self/mountinfo")?, device).collect())
}
