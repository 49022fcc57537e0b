//! Large chunks get a file each, so that deleting one frees its space with no copying.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use sk_protocol::storage::{Blocks, ChunkId, SessionId};

use super::body;
use super::index::{Condition, Entry, Index, Place};

pub struct OwnFiles {
    folder: PathBuf,
    directory: File,
}

impl OwnFiles {
    pub fn open(folder: &Path, index: &mut Index) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        for file in fs::read_dir(folder)? {
            let file = file?;
            if let Some(id) = file.file_name().to_str().and_then(parse_name) {
                let length = body::length(file.metadata()?.len());
                index.insert(id, Entry::new(Place::OwnFile, length, Condition::Unchecked));
            }
        }
        Ok(Self { folder: folder.into(), directory: File::open(folder)? })
    }

    pub fn path(&self, id: ChunkId) -> PathBuf {
        self.folder.join(format!("{}-{}", id.session, id.sequence))
    }

    /// Writes in place: whatever is intact in an older file of this name has the same bytes.
    pub fn write(&self, id: ChunkId, blocks: &Blocks) -> io::Result<()> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(self.path(id))?;
        file.write_all_at(&blocks.data, 0)?;
        file.write_all_at(&body::encode_checksums(blocks), blocks.data.len() as u64)?;
        let size = body::size(blocks.data.len() as u32) as u64;
        if file.metadata()?.len() > size {
            file.set_len(size)?;
        }
        if id.is_scratch() {
            return Ok(());
        }
        file.sync_data()?;
        self.directory.sync_all()
    }
}

fn parse_name(name: &str) -> Option<ChunkId> {
    let (session, sequence) = name.split_once('-')?;
    Some(ChunkId { session: SessionId(session.parse().ok()?), sequence: sequence.parse().ok()? })
}
