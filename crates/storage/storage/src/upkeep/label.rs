//! Says which names group this disk's chunks belong to, and how much of their history that group must know.
//!
//! It is an empty file named like `group-123.life-4`, which no torn write can damage.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use sk_protocol::ids::GroupId;
use sk_protocol::storage::Life;

/// While a file of this name exists, no chunk is deleted merely because the group does not know it.
pub const KEEP_FILE: &str = "keep-unknown-chunks";

#[derive(Clone, Copy)]
pub struct Label {
    pub group: GroupId,
    pub life: Life,
}

impl Label {
    pub fn read(folder: &Path) -> io::Result<Option<Self>> {
        let parse = |name: &str| {
            let (group, life) = name.strip_prefix("group-")?.split_once(".life-")?;
            Some(Self { group: GroupId(group.parse().ok()?), life: Life(life.parse().ok()?) })
        };
        let files = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
        Ok(files.iter().filter_map(|file| parse(file.file_name().to_str()?)).max_by_key(|label| label.life))
    }

    /// A group that gives a life again has forgotten it, and perhaps the files that were written since.
    pub fn replace(self, old: Option<Self>, folder: &Path, has_chunks: bool) -> io::Result<()> {
        if has_chunks && old.is_none_or(|old| old.life >= self.life) {
            File::create(folder.join(KEEP_FILE))?;
            File::open(folder)?.sync_all()?;
        }
        match old {
            // An earlier attempt got this far.
            _ if self.path(folder).try_exists()? => {}
            Some(old) => fs::rename(old.path(folder), self.path(folder))?,
            None => drop(File::create(self.path(folder))?),
        }
        File::open(folder)?.sync_all()
    }

    fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("group-{}.life-{}", self.group, self.life))
    }
}
