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
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, FileError, FileKind, InodeId, Name, PAGE_ITEMS_MAX, Place};
use sk_storage_client::Session;
use tokio::time::timeout;

use crate::Result;
use crate::callers::system_calls;
use crate::inode::folder::Told;
use crate::inode::{Inode, Inodes};
use crate::kernel_cache::KernelCache;
use crate::lending::Loans;

/// A thread whose first try went through may never ask again.
const SIGHTINGS_MAX: usize = 1024;
const THREADS_MAX: usize = 1 << 14;
/// Our lookup can wait for a lock that the asking thread holds, if the folder has moved in the middle of its call.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// That is no rarity for nodes that race to rename one folder, and holds up all renames of the loser's node.
const LOOKUP_TIMEOUT_IN_RENAME: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// A lookup that has found a folder away from where the kernel had it.
struct Sighting {
    thread: u32,
    folder: InodeId,
    place: Place,
    /// If this is the old name in a rename, the folder that is to have the new one.
    goal: Option<InodeId>,
}

/// What a thread has found at the last two places that it has looked up, the newer first.
type LastLookups = [Option<Lookup>; 2];

struct Lookup {
    place: Place,
    found: Option<InodeId>,
    at: Instant,
}

pub struct MovedFolders {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    loans: Arc<Loans>,
    sightings: Mutex<VecDeque<Sighting>>,
    /// What each thread has last asked about, and when.
    last_asked: Mutex<HashMap<u32, (InodeId, Instant)>>,
    last_found: Mutex<HashMap<u32, LastLookups>>,
}

fn is_misplaced(inode: &Inode) -> bool {
    let state = inode.state.lock();
    state.attributes().links > 0 && !state.place.is_only_in(state.attributes().parent)
}

impl MovedFolders {
    pub fn new(
        session: Session,
        inodes: Arc<Inodes>,
        kernel_cache: Arc<KernelCache>,
        loans: Arc<Loans>,
    ) -> Self {
        Self {
            session,
            inodes,
            kernel_cache,
            loans,
            sightings: Mutex::default(),
            last_asked: Mutex::default(),
            last_found: Mutex::default(),
        }
    }

    pub fn note_outcome(&self, thread: u32, place: &Place, found: Option<InodeId>) {
        let mut last_found = self.last_found.lock();
        if last_found.len() >= THREADS_MAX {
            let time = |[newer, _]: &LastLookups| newer.as_ref().map(|it| it.at);
            let median =
                *Vec::from_iter(last_found.values().map(time)).select_nth_unstable(THREADS_MAX / 2).1;
            last_found.retain(|_, lookups| time(lookups) > median);
        }
        let [newer, older] = last_found.entry(thread).or_default();
        // The kernel asks twice about a name that has changed.
        let last = newer.replace(Lookup { place: place.clone(), found, at: Instant::now() });
        *older = last.filter(|last| last.place != *place).or(older.take());
    }

    /// The inodes that the kernel has at the names which the thread is changing. It has looked each up last, unless that was lent.
    pub fn take_found<const N: usize>(&self, thread: u32, places: [&Place; N]) -> [Option<Arc<Inode>>; N] {
        let lookups = self.last_found.lock().remove(&thread).unwrap_or_default();
        places.map(|place| {
            let looked_up =
                lookups.iter().flatten().find(|it| it.place == *place).map(|it| (it.at, it.found));
            let lent = self.loans.last_lent_at(place).map(|(inode, at)| (at, Some(inode)));
            self.inodes.get(looked_up.max(lent)?.1?).ok()
        })
    }

    /// `thread` is about to be told that the folder is here.
    pub fn note_answer(&self, thread: u32, folder: InodeId, place: Place) {
        let Ok(inode) = self.inodes.get(folder) else { return };
        {
            let known = &mut inode.state.lock().place;
            known.note_answer(&place, thread, Instant::now());
            if known.is_only_in(place.0) {
                return;
            }
        }
        self.loans.recall_attributes(&inode);
        if !self.kernel_cache.prober().is_probing(thread) {
            // A lookup follows the check of its own folder's permissions, unless a rename has walked its second path since.
            let goal =
                self.last_asked.lock().get(&thread).map(|asked| asked.0).filter(|&asked| asked != place.0);
            let mut sightings = self.sightings.lock();
            sightings.truncate(SIGHTINGS_MAX - 1);
            sightings.push_front(Sighting { thread, folder, place, goal });
        }
    }

    /// Returns once the kernel has the new names of the folders that `thread` has met, and of the inode, if it is one.
    pub async fn catch_up(&self, thread: u32, inode: &Inode) {
        self.note_question(thread, inode.id);
        while let Some(Sighting { folder, place, goal, .. }) = self.take_sighting(thread) {
            // After a timeout the thread's own lookup moves the folder, or its call fails with `ESTALE`.
            _ = timeout(LOOKUP_TIMEOUT, self.settle_at(folder, place)).await;
            if let Some(goal) = goal {
                // After a timeout the same holds for the new name.
                _ = timeout(LOOKUP_TIMEOUT, self.look_up_new_name(thread, goal)).await;
            }
        }
        if is_misplaced(inode) {
            let is_renaming = system_calls::is_renaming(thread).await;
            let patience = if is_renaming { LOOKUP_TIMEOUT_IN_RENAME } else { LOOKUP_TIMEOUT };
            // After a timeout the next `getattr` tries anew.
            _ = timeout(patience, self.find_and_settle(inode)).await;
        }
    }

    /// The folder, or one above it, may move again meanwhile.
    async fn find_and_settle(&self, inode: &Inode) -> Result<()> {
        let mut folder = inode.state.lock().attributes();
        while is_misplaced(inode) {
            match self.path_of(folder).await {
                Ok(path) if self.settle(inode, folder.parent, path.clone()).await => break,
                Ok(_) | Err(FileError::NotFound | FileError::InodeGone) => {}
                Err(error) => return Err(error),
            }
            let asked_at = Instant::now();
            let newer = inode.learn(self.session.attributes(inode.id).await?, asked_at);
            if std::mem::replace(&mut folder, newer) == newer {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }

    /// It looks up no old name, since the thread that waits for it may have that folder's lock.
    async fn settle_at(&self, folder: InodeId, (parent, name): Place) {
        let Ok(inode) = self.inodes.get(folder) else { return };
        let mut others = inode.state.lock().place.outside(parent);
        others.retain(|told| self.is_applied(told));
        if self.kernel_cache.prober().look_up([(parent, vec![name])]).await == Some(folder) {
            inode.state.lock().place.rule_out(&others);
        }
    }

    /// Has the kernel find the folder by this path, which ends in `parent`. Says whether it is now known to be nowhere else.
    ///
    /// A thread may have yet to apply an answer with an older place. A lookup of that name waits for it (`d_alloc_parallel`), and
    /// the path is walked afterwards. It is walked before too, or the folder would have no name for a moment.
    async fn settle(&self, inode: &Inode, parent: InodeId, path: (InodeId, Vec<Name>)) -> bool {
        let others = inode.state.lock().place.outside(parent);
        let mut paths = vec![path.clone()];
        let unapplied = others.iter().filter(|told| !self.is_applied(told));
        paths.extend(unapplied.map(|Told { place: (parent, name), .. }| (*parent, vec![name.clone()])));
        paths.push(path);
        paths.dedup();
        let is_found = self.kernel_cache.prober().look_up(paths).await == Some(inode.id);
        let known = &mut inode.state.lock().place;
        if is_found {
            known.rule_out(&others);
        }
        is_found && known.is_only_in(parent)
    }

    /// A thread applies an answer before it asks again or exits.
    fn is_applied(&self, Told { thread, at, .. }: &Told) -> bool {
        let has_asked_again = self.last_asked.lock().get(thread).is_some_and(|asked| asked.1 > *at);
        let has_exited = || std::fs::exists(format!("/proc/{thread}")).is_ok_and(|exists| !exists);
        *thread != system_calls::UNSEEN && (has_asked_again || has_exited())
    }

    /// Returns once the kernel knows the folder at its present place.
    pub async fn show(&self, folder: Attributes) -> Result<()> {
        self.kernel_cache.prober().look_up([self.path_of(folder).await?]).await;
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
            && let Ok(found @ Attributes { kind: FileKind::Directory, .. }) =
                self.session.lookup(goal, &name).await
        {
            self.settle_at(found.inode, (goal, name)).await;
        }
    }

    fn note_question(&self, thread: u32, inode: InodeId) {
        let mut last_asked = self.last_asked.lock();
        if last_asked.len() >= THREADS_MAX {
            last_asked.clear();
        }
        last_asked.insert(thread, (inode, Instant::now()));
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
