//! Jobs' `/tmp` folders. Each exists only here until it is used, so a job that has no need of one costs the
//! storage monitors nothing.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::User;
use sk_protocol::storage::{
    Attributes, Change, DataVersion, FileError, FileKind, InodeId, Timestamp, scratch_name,
};
use sk_storage_client::Session;
use tokio::sync::OnceCell;

use crate::client::{Client, Result};
use crate::node::Sharing;

/// The folders' own inode numbers start far above any that the storage monitors will give.
const FIRST_FOLDER_INODE: u64 = 1 << 62;
/// A job that has used this many names asks the storage monitors about all others too.
const NAMES_NOTED_MAX: usize = 16_384;

#[derive(Default)]
pub struct ScratchFolders(Mutex<Folders>);

#[derive(Default)]
struct Folders {
    by_inode: HashMap<InodeId, Arc<Folder>>,
    by_name: HashMap<Vec<u8>, InodeId>,
    added: u64,
}

pub struct Folder {
    attempt: AttemptId,
    attributes: Attributes,
    stored: OnceCell<InodeId>,
    /// Hashes of all names ever given anywhere below it. Nobody else gives any, so the rest are free.
    names: Mutex<HashSet<u64>>,
}

impl Folder {
    pub fn sharing(&self) -> Sharing {
        Sharing::Scratch(self.attempt)
    }

    pub fn stored(&self) -> Option<InodeId> {
        self.stored.get().copied()
    }

    pub async fn store(&self, session: &Session) -> Result<InodeId> {
        let Attributes { uid, gid, .. } = self.attributes;
        let make = async || {
            Ok(session
                .change(Change::MakeScratch { attempt: self.attempt, uid, gid })
                .await?
                .attributes
                .inode)
        };
        self.stored.get_or_try_init(make).await.copied()
    }
}

impl ScratchFolders {
    pub fn add(&self, attempt: AttemptId, user: &User) {
        let mut folders = self.0.lock();
        let inode = InodeId(FIRST_FOLDER_INODE + folders.added);
        folders.added += 1;
        let attributes =
            Attributes { uid: user.uid, gid: user.gid, ..directory(inode, 0o1777, SystemTime::now().into()) };
        folders.by_name.insert(scratch_name(attempt).into_bytes(), inode);
        folders.by_inode.insert(
            inode,
            Arc::new(Folder { attempt, attributes, stored: OnceCell::new(), names: Mutex::default() }),
        );
    }

    fn remove(&self, attempt: AttemptId) -> Option<Arc<Folder>> {
        let mut folders = self.0.lock();
        let inode = folders.by_name.remove(scratch_name(attempt).as_bytes())?;
        folders.by_inode.remove(&inode)
    }

    pub fn get(&self, inode: InodeId) -> Option<Arc<Folder>> {
        self.0.lock().by_inode.get(&inode).cloned()
    }

    pub fn lookup(&self, name: &[u8]) -> Result<Attributes> {
        let folders = self.0.lock();
        folders.by_name.get(name).map(|inode| folders.by_inode[inode].attributes).ok_or(FileError::NotFound)
    }

    /// Call it before the name is given.
    pub fn note_name(&self, sharing: Sharing, parent: InodeId, name: &[u8]) {
        let Some(folder) = self.folder_of(sharing) else { return };
        let mut names = folder.names.lock();
        if names.len() < NAMES_NOTED_MAX {
            names.insert(hash(parent, name));
        }
    }

    pub fn never_had(&self, sharing: Sharing, parent: InodeId, name: &[u8]) -> bool {
        self.folder_of(sharing).is_some_and(|folder| {
            let names = folder.names.lock();
            names.len() < NAMES_NOTED_MAX && !names.contains(&hash(parent, name))
        })
    }

    fn folder_of(&self, sharing: Sharing) -> Option<Arc<Folder>> {
        let Sharing::Scratch(attempt) = sharing else { return None };
        let folders = self.0.lock();
        folders.by_name.get(scratch_name(attempt).as_bytes()).map(|inode| folders.by_inode[inode].clone())
    }

    /// For a job's folder, and for the root of the mount, which only root may enter.
    pub fn attributes(&self, inode: InodeId) -> Option<Attributes> {
        match inode {
            InodeId::SCRATCH => Some(directory(inode, 0o700, Timestamp::default())),
            _ => self.get(inode).map(|folder| folder.attributes),
        }
    }
}

fn hash(parent: InodeId, name: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((parent, name))
}

/// A directory that the storage monitors have not described.
pub fn directory(inode: InodeId, mode: u16, time: Timestamp) -> Attributes {
    Attributes {
        inode,
        kind: FileKind::Directory,
        mode,
        uid: 0,
        gid: 0,
        // By convention, one link means that subdirectories are not counted.
        links: 1,
        device: 0,
        size: 0,
        stored_bytes: 0,
        accessed: time,
        modified: time,
        changed: time,
        version: DataVersion::default(),
    }
}

impl Client {
    pub async fn remove_scratch(&self, attempt: AttemptId) -> Result<()> {
        let Some(folder) = self.scratch.remove(attempt) else { return Ok(()) };
        for node in self.nodes.unsettled().iter().filter(|node| node.sharing == folder.sharing()) {
            node.state.lock().abandon();
        }
        // The kernel then forgets the folder's files, and frees their pages.
        if let Some(notifier) = self.notifiers.of(folder.sharing()).get().cloned() {
            let name = scratch_name(attempt);
            self.runtime.spawn_blocking(move || notifier.inval_entry(fuser::INodeNo::ROOT, name.as_ref()));
        }
        if folder.stored().is_some() {
            self.session.change(Change::RemoveScratch(attempt)).await?;
        }
        Ok(())
    }
}
