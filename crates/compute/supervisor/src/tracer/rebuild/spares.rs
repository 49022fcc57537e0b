//! Gives a job the old version of a file that has changed while it was suspended, as a file with no name in its `/tmp`.
//!
//! Later moves take it along like any removed file, and it goes with the last process that uses it.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::ResolveFlags;
use sk_sys::ptrace::Tracee;

use crate::identity::Identity;
use crate::procfs::own_path;
use crate::system_files;

/// An executable `spare` stands for a program that may not be read.
pub fn copy_to_tmp(seed: Tracee, spare: &Path) -> io::Result<OwnedFd> {
    let is_execute_only = spare.metadata()?.permissions().mode() & 0o100 != 0;
    Ok(system_files::copy_to_tmp(seed, spare, is_execute_only)?.into())
}

/// Stands for a system file that is gone from its device, and whose number there may be another's by now.
pub fn vacancy(seed: Tracee, path: &CStr) -> io::Result<Identity> {
    let root = File::open(format!("/proc/{}/root", seed.0))?;
    let mut folders = Path::new(OsStr::from_bytes(path.to_bytes())).ancestors().skip(1);
    let nearest = folders.find_map(|folder| sk_sys::paths::locate(&root, folder, ResolveFlags::IN_ROOT).ok());
    Ok(Identity { number: 0, ..Identity::of(own_path(&nearest.map_or(root, File::from)))? })
}
