//! Has the kernel follow folders that other nodes have moved.
//!
//! A folder has one name in the kernel's cache, which moves only when a lookup finds it elsewhere (`fs/dcache.c`). That
//! leaves two gaps, and in both the kernel asks for a folder's permissions first. So a thread of ours looks the new name
//! up before we answer that `getattr`.
//!
//! - `..` is followed with no lookup, and would lead from a working folder to its old parent.
//! - A lookup only tries the locks for the move, one of which every rename between folders holds. If that fails, the
//!   kernel gives up its locks and makes the call once more, and then reports `ESTALE`. So both of a rename's names must
//!   be right by then, though the first try has looked up only one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, FileError, FileKind, InodeId, Name, PAGE_ITEMS_MAX, Place};
use sk_storage_client::Session;
use tokio::time::timeout;

use crate::Result;
use crate::callers::system_calls;
use crate::inode::{Inode, Inodes};
use crate::kernel_cache::KernelCache;

/// A thread whose first try went through may never ask again.
const SIGHTINGS_MAX: usize = 1024;
const THREADS_MAX: usize = 1 << 14;
/// Our lookup can wait for a lock that the asking thread holds, if the folder has moved in the middle of its call.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// That is no rarity for nodes that race to rename one folder, and holds up all renames of the loser's node.
const LOOKUP_TIMEOUT_IN_RENAME: Duration = Duration::from_millis(250);

/// A lookup that has found a folder away from where the kernel had it.
struct Sighting {
    thread: u32,
    folder: InodeId,
    place: Place,
    /// If this is the old name in a rename, the folder that is to have the new one.
    goal: Option<InodeId>,
}

/// What a thread's last two lookups have found, the newer first.
type LastLookups = [(Place, Option<InodeId>); 2];

pub struct MovedFolders {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    sightings: Mutex<VecDeque<Sighting>>,
    /// What each thread has last asked about.
    last_asked: Mutex<HashMap<u32, InodeId>>,
    last_found: Mutex<HashMap<u32, LastLookups>>,
}

impl MovedFolders {
    pub fn new(session: Session, inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        Self {
            session,
            inodes,
            kernel_cache,
            sightings: Mutex::default(),
            last_asked: Mutex::default(),
            last_found: Mutex::default(),
        }
    }

    pub fn note_outcome(&self, thread: u32, place: &Place, found: Option<InodeId>) {
        let mut last_found = self.last_found.lock();
        if last_found.len() >= THREADS_MAX {
            last_found.clear();
        }
        let [newer, older] = last_found.entry(thread).or_default();
        *older = std::mem::replace(newer, (place.clone(), found));
    }

    /// The inodes that the kernel has at the names which the thread is changing. It has looked those up last.
    pub fn take_found<const N: usize>(&self, thread: u32, places: [&Place; N]) -> [Option<Arc<Inode>>; N] {
        let lookups = self.last_found.lock().remove(&thread).unwrap_or_default();
        places.map(|place| self.inodes.get(lookups.iter().find(|(at, _)| at == place)?.1?).ok())
    }

    /// A lookup by `thread` has found the folder here.
    pub fn note_lookup(&self, thread: u32, folder: InodeId, place: Place) {
        let Ok(inode) = self.inodes.get(folder) else { return };
        let has_moved = inode.state.lock().place.note_lookup(place.0);
        if has_moved && !self.kernel_cache.prober().is_probing(thread) {
            // A lookup follows the check of its own folder's permissions, unless a rename has walked its second path since.
            let goal = self.last_asked.lock().get(&thread).copied().filter(|&asked| asked != place.0);
            let mut sightings = self.sightings.lock();
            sightings.truncate(SIGHTINGS_MAX - 1);
            sightings.push_front(Sighting { thread, folder, place, goal });
        }
    }

    /// Returns once the kernel has the new names of the folders that `thread` has met, and of the inode, if it is one.
    pub async fn catch_up(&self, thread: u32, inode: &Inode) {
        let prober = self.kernel_cache.prober();
        self.note_question(thread, inode.id);
        while let Some(Sighting { folder, place: (parent, name), goal, .. }) = self.take_sighting(thread) {
            // After a timeout the thread's own lookup moves the folder, or its call fails with `ESTALE`.
            _ = timeout(LOOKUP_TIMEOUT, prober.look_up(parent, vec![name])).await;
            self.note_parent(folder, parent);
            if let Some(goal) = goal {
                // After a timeout the same holds for the new name.
                _ = timeout(LOOKUP_TIMEOUT, self.look_up_new_name(thread, goal)).await;
            }
        }
        let (folder, kernel_parent) = {
            let state = inode.state.lock();
            (state.attributes(), state.place.parent())
        };
        if folder.links == 0 || kernel_parent.is_none_or(|parent| parent == folder.parent) {
            return;
        }
        // It fails if something on the way has moved again, and then the next `getattr` tries anew.
        let Ok((top, path)) = self.path_of(folder).await else { return };
        let is_renaming = system_calls::is_renaming(thread).await;
        let patience = if is_renaming { LOOKUP_TIMEOUT_IN_RENAME } else { LOOKUP_TIMEOUT };
        if timeout(patience, prober.look_up(top, path)).await.is_ok() {
            inode.state.lock().place.note_parent(folder.parent);
        }
    }

    /// Returns once the kernel knows the folder at its present place.
    pub async fn show(&self, folder: Attributes) -> Result<()> {
        let (top, path) = self.path_of(folder).await?;
        self.kernel_cache.prober().look_up(top, path).await;
        Ok(())
    }

    /// The same, by its id. Only a folder that has been removed is `NotFound`. One that moves meanwhile may not be shown.
    pub async fn locate(&self, folder: InodeId) -> Result<()> {
        let found = match self.session.attributes(folder).await {
            Ok(Attributes { links: 0, .. }) | Err(FileError::InodeGone) => return Err(FileError::NotFound),
            found => found?,
        };
        match self.show(found).await {
            Err(FileError::NotFound | FileError::InodeGone) => Ok(()),
            outcome => outcome,
        }
    }

    async fn look_up_new_name(&self, thread: u32, goal: InodeId) {
        if let Some(name) = system_calls::new_name(thread).await
            && let Some(folder) = self.folder_at(goal, &name).await
        {
            self.kernel_cache.prober().look_up(goal, vec![name]).await;
            self.note_parent(folder, goal);
        }
    }

    pub async fn folder_at(&self, parent: InodeId, name: &Name) -> Option<InodeId> {
        let found = self.session.lookup(parent, name).await.ok()?;
        (found.kind == FileKind::Directory).then_some(found.inode)
    }

    /// The kernel now has the folder there.
    pub fn note_parent(&self, folder: InodeId, parent: InodeId) {
        _ = self.inodes.get(folder).map(|inode| inode.state.lock().place.note_parent(parent));
    }

    fn note_question(&self, thread: u32, inode: InodeId) {
        let mut last_asked = self.last_asked.lock();
        if last_asked.len() >= THREADS_MAX {
            last_asked.clear();
        }
        last_asked.insert(thread, inode);
    }

    fn take_sighting(&self, thread: u32) -> Option<Sighting> {
        let mut sightings = self.sightings.lock();
        let index = sightings.iter().position(|sighting| sighting.thread == thread)?;
        sightings.remove(index)
    }

    /// From a folder that cannot move, since the kernel may have the wrong place for any other.
    async fn path_of(&self, mut folder: Attributes) -> Result<(InodeId, Vec<Name>)> {
        let mut path = Vec::new();
        while folder.parent != InodeId::ROOT {
            let name;
            (folder, name) = self.find_in_parent(&folder).await?;
            path.push(name);
        }
        path.reverse();
        Ok((folder.inode, path))
    }

    /// Gives the parent, and the folder's name there.
    async fn find_in_parent(&self, folder: &Attributes) -> Result<(Attributes, Name)> {
        let mut after = Name::new();
        loop {
            let mut listing = self.session.list(folder.parent, after, PAGE_ITEMS_MAX).await?;
            let wanted = (folder.inode, FileKind::Directory);
            if let Some((name, ..)) = listing.entries.iter().find(|entry| (entry.1, entry.2) == wanted) {
                return Ok((listing.directory, name.clone()));
            }
            after = listing.entries.pop().filter(|_| listing.more).ok_or(FileError::NotFound)?.0;
        }
    }
}
