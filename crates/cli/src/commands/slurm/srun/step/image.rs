//! Keeps a step's tasks in one container image while the rack is being upgraded. Until [`ROOTS_SINCE`], other nodes find
//! the image by a path that may have been given to another.
//!
//! [`ROOTS_SINCE`]: sk_protocol::steps::ROOTS_SINCE

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::fs::{StatVfsMountFlags, statvfs};
use serde::{Deserialize, Serialize};

pub fn own_image() -> Option<PathBuf> {
    std::env::var_os("SPLITKERNEL_CONTAINER_IMAGE").map(Into::into)
}

/// The inode numbers of the files and folders at the top of an image, by their names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ImageEntries(BTreeMap<String, u64>);

impl ImageEntries {
    /// Those of this job's root, which are all of the rack's files that are read-only there.
    pub fn of_own_root() -> io::Result<Self> {
        let (rack, mut entries) = (std::fs::metadata("/rack")?.dev(), BTreeMap::new());
        for entry in std::fs::read_dir("/")? {
            let entry = entry?;
            if let (Ok(name), Ok(found)) = (entry.file_name().into_string(), entry.metadata())
                && found.dev() == rack
                && statvfs(entry.path())?.f_flag.contains(StatVfsMountFlags::RDONLY)
            {
                entries.insert(name, found.ino());
            }
        }
        Ok(Self(entries))
    }

    /// An entry that has only been removed is no sign of another image.
    pub fn check_not_replaced_in(&self, folder: &Path) -> Result<()> {
        for (name, &number) in &self.0 {
            ensure!(
                folder.join(name).metadata().ok().is_none_or(|found| found.ino() == number),
                "the job's image has been replaced since it started, so other nodes would not get its /{name}; \
                 put the image back, or submit the job again"
            );
        }
        Ok(())
    }
}
