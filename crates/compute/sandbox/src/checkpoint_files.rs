//! The names of the files that a shim saves beside a checkpoint's manifest.

use std::path::{Path, PathBuf};

/// Where the copy of one of the rack's files is.
pub fn of_rack_file(checkpoint: &Path, inode: u64) -> PathBuf {
    checkpoint.with_extension(format!("rack-{inode}"))
}

pub fn inheritance_path(checkpoint: &Path) -> PathBuf {
    checkpoint.with_extension("pages")
}
