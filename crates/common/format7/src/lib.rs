//! Converts the disks of format 7, the last with positional encodings, to format 8.
//!
//! The crate has frozen copies of the old types, and writes format 8 by frozen types too. Every later release reads that
//! format, so no change to live code calls for a change here.
//!
//! Each replica converts its own log, record by record. Every entry keeps its place and its term, so Raft settles
//! uncommitted ends and replicas that lag as after any restart. Chunks, and job logs among them, need no conversion.

mod files;
mod manager;
mod names;
mod protocol;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use sk_consensus::{Disk, Folder};
use sk_protocol::ids::Role;

pub use crate::manager::predecessor as manager;

/// The format that this crate reads.
pub const FORMAT: u32 = 7;

/// The files that replace a disk's old ones.
///
/// Each file names its own format, and is replaced at once. So after a power cut the conversion simply starts again, and
/// passes over what is done. The caller changes the disk's label last.
pub struct Conversion {
    folder: std::path::PathBuf,
    files: Vec<(String, Vec<u8>)>,
}

impl Conversion {
    /// Changes nothing, so a disk that cannot be converted is left as it was.
    pub fn prepare(disk: &Path, role: Role) -> anyhow::Result<Self> {
        let (folder, machine): (_, &dyn files::Machine) = match role {
            Role::Manager => (disk.join("raft"), &manager::Files),
            _ => (disk.join("names"), &names::Files),
        };
        let mut files = Vec::new();
        for name in [files::SNAPSHOT, files::LOG] {
            let path = folder.join(name);
            let old = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                read => read.with_context(|| format!("cannot read {}", path.display()))?,
            };
            let converted = files::convert(name, &old, machine);
            files
                .extend(converted.with_context(|| {
                    format!("cannot convert {}, and nothing was changed", path.display())
                })?);
        }
        Ok(Self { folder, files })
    }

    /// All is durable on return. After a failure it may be called again.
    pub fn write(&self) -> std::io::Result<()> {
        if !self.folder.try_exists()? {
            return Ok(());
        }
        // It only caches what the other role's nodes say.
        match fs::remove_file(self.folder.join("partner")) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed?,
        }
        // Opening syncs the folder, and so also what an interrupted conversion has renamed.
        let folder = Folder::open(&self.folder)?;
        self.files.iter().try_for_each(|(name, contents)| folder.replace(name, contents))
    }
}

/// Decodes a value that takes all of `bytes`.
fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> anyhow::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    anyhow::ensure!(rest.is_empty(), "more bytes follow its end");
    Ok(value)
}
