//! One file, directory, link or special file.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use sk_protocol::storage::{
    Attributes, DataVersion, FileError, FileKind, FileTime, InodeId, Name, NewInode, Xattrs,
};

use crate::Outcome;
use crate::extents::Extents;
use crate::ranges::Ranges;

pub const MODE_BITS: u16 = 0o7777;
pub const SET_GROUP_ID: u16 = 0o2000;
const DIRECTORY_SIZE: u64 = 4096;
const TICK: Duration = Duration::from_nanos(1);

#[derive(Clone)]
pub struct Inode {
    pub attributes: Attributes,
    pub body: Body,
    pub xattrs: Xattrs,
}

#[derive(Clone)]
pub enum Body {
    File(File),
    Directory(Directory),
    Symlink(Vec<u8>),
    Special,
}

#[derive(Clone, Default)]
pub struct File {
    pub extents: Extents,
    /// The whole length of its chunks, overwritten parts included.
    pub chunk_bytes: u64,
    /// Few files have any.
    pub flagged: Option<Box<FlaggedRanges>>,
}

#[derive(Clone, Default)]
pub struct FlaggedRanges {
    /// Holes, whose first write has room set aside for it. They read as zeros.
    pub reserved: Ranges,
    /// That room is for a scratch file's fewer copies. That counts only before version 16.
    pub is_scratch: bool,
    /// Stores to them were lost, and they read as they were last saved. They lie within the file's size.
    pub lost: Ranges,
}

impl FlaggedRanges {
    pub fn count(&self) -> usize {
        self.reserved.count() + self.lost.count()
    }
}

#[derive(Clone)]
pub struct Directory {
    pub entries: BTreeMap<Name, InodeId>,
}

impl Inode {
    pub fn new(id: InodeId, parent: InodeId, new: NewInode, now: FileTime) -> Self {
        let (links, size, body) = match new.kind {
            FileKind::Regular => (1, 0, Body::File(File::default())),
            FileKind::Directory => {
                (2, DIRECTORY_SIZE, Body::Directory(Directory { entries: BTreeMap::new() }))
            }
            FileKind::Symlink => (1, new.target.len() as u64, Body::Symlink(new.target)),
            _ => (1, 0, Body::Special),
        };
        let attributes = Attributes {
            inode: id,
            kind: new.kind,
            mode: new.mode & MODE_BITS,
            uid: new.uid,
            gid: new.gid,
            links,
            parent: if new.kind == FileKind::Directory { parent } else { InodeId::ROOT },
            device: new.device,
            size,
            stored_bytes: 0,
            reserved_bytes: 0,
            accessed: now,
            modified: now,
            changed: now,
            version: DataVersion(0),
            has_xattrs: false,
            shown_changed: None,
        };
        Self { attributes, body, xattrs: Xattrs::new() }
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.body, Body::Directory(_))
    }

    pub fn directory(&self) -> Outcome<&Directory> {
        match &self.body {
            Body::Directory(directory) => Ok(directory),
            _ => Err(FileError::NotDirectory),
        }
    }

    pub fn file(&self) -> Outcome<&File> {
        match &self.body {
            Body::File(file) => Ok(file),
            Body::Directory(_) => Err(FileError::IsDirectory),
            _ => Err(FileError::Invalid),
        }
    }

    /// Clients tell newer attributes from older by this time, so it never goes back, though a new leader's
    /// clock may.
    pub fn mark_changed(&mut self, now: FileTime) {
        let changed = &mut self.attributes.changed;
        *changed = if now >= *changed { now } else { (SystemTime::from(*changed) + TICK).into() };
    }

    /// The file gets the time of the write, and not that of its commit, unless the writer's clock would take it back
    /// before its last change or into the future.
    pub fn mark_written(&mut self, written_at: FileTime, clears_set_id: bool, now: FileTime) {
        if clears_set_id {
            self.attributes.mode = self.attributes.mode_without_set_id();
        }
        let earliest = self.attributes.modified.min(self.attributes.changed);
        self.mark_modified(if (earliest..=now).contains(&written_at) { written_at } else { now });
    }

    pub fn mark_modified(&mut self, now: FileTime) {
        self.attributes.modified = now;
        self.mark_changed(now);
        self.attributes.version.0 += 1;
    }
}
