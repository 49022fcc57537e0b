//! Follows a job's container image by its inode number. Users update an image by turning a link or swapping folders.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use sk_sys::stand_in::{Role, StandIn};

use crate::sandbox::CONTAINER_IMAGE_DIR;

/// Of the image that pid 1 has mounted, if the job has one.
pub fn inode_number() -> io::Result<Option<u64>> {
    let found = statx(CWD, CONTAINER_IMAGE_DIR, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok(found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT).then_some(found.stx_ino))
}

/// Has the kernel look the folder up at its present place among the rack's `files`, so that pid 1 can open it by its number.
pub fn look_up(files: &Path, number: u64) -> io::Result<()> {
    let (files, stand_in) =
        (File::open(files)?, StandIn { folder: number, name: ".".into(), role: Role::File(number) });
    // The file client does that for a folder that still exists, and then refuses it as a stand-in.
    match stand_in.send(files.as_fd()) {
        Ok(()) => StandIn { role: Role::Withdrawn, ..stand_in }.send(files.as_fd()),
        Err(error) if error.kind() == io::ErrorKind::IsADirectory => Ok(()),
        Err(error) => Err(error),
    }
}
