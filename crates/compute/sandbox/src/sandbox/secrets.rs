//! The folders on this machine that jobs must not see into, since they hold credentials or other users' data.
//!
//! Any node's `data_dir` may be on this machine, or on a file system that it mounts, so all those paths are hidden. The same
//! path may also name an unrelated folder here. To a job that would seem empty, so the node refuses to run jobs instead.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::bail;
use sk_protocol::config::{DISK_LABEL_SEPARATOR, RackConfig};

/// A new file system has this folder.
const LOST_AND_FOUND: &str = "lost+found";

pub struct Secrets {
    folders: BTreeSet<PathBuf>,
    /// Those that jobs would otherwise see, and in which no node's label has been found yet.
    unlabelled: BTreeSet<PathBuf>,
}

impl Secrets {
    /// Jobs see none of the host's folders that are `covered`.
    pub fn new(rack_dir: &Path, config: &RackConfig, mut covered: BTreeSet<PathBuf>) -> anyhow::Result<Self> {
        let resolve = |folder: &Path| folder.canonicalize().unwrap_or(folder.into());
        let mut folders: BTreeSet<_> = config.nodes.values().map(|node| resolve(&node.data_dir)).collect();
        covered.insert(resolve(rack_dir));
        let is_shown = |folder: &&PathBuf| !covered.iter().any(|cover| folder.starts_with(cover));
        let unlabelled = folders.iter().filter(is_shown).cloned().collect();
        folders.insert(resolve(rack_dir));
        let mut secrets = Self { folders, unlabelled };
        secrets.check().map(|()| secrets)
    }

    pub fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        self.folders.iter()
    }

    /// Fails if one of the folders holds files that are no node's.
    pub fn check(&mut self) -> anyhow::Result<()> {
        for folder in self.unlabelled.clone() {
            let stranger = entries_of(&folder).find(|entry| !is_label(entry) && !self.is_expected(entry));
            // A node makes its label before anything else, so this order is safe beside one that is starting.
            if entries_of(&folder).any(|entry| is_label(&entry)) {
                self.unlabelled.remove(&folder);
            } else if let Some(stranger) = stranger {
                bail!(
                    "{} is a data_dir in rack.toml, which jobs must not see, but on this machine it holds {} and no \
                     node's data; give that node a data_dir that no compute machine uses for anything else",
                    folder.display(),
                    stranger.display()
                );
            }
        }
        Ok(())
    }

    /// One secret folder may lie within another.
    fn is_expected(&self, entry: &Path) -> bool {
        entry.ends_with(LOST_AND_FOUND) || self.folders.iter().any(|folder| folder.starts_with(entry))
    }
}

fn entries_of(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn is_label(entry: &Path) -> bool {
    entry.file_name().is_some_and(|name| name.to_string_lossy().contains(DISK_LABEL_SEPARATOR))
}
