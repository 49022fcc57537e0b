//! Has the kernel follow folders that other nodes have moved.
//!
//! A folder has one name in the kernel's cache, which moves only when a lookup finds it elsewhere (`fs/dcache.c`). That
//! leaves three gaps. In each, the kernel asks for a folder's permissions while it walks the call's path. So a thread of ours
//! looks the new name up before we answer that `getattr`. If it cannot, the answer is `ESTALE`.
//!
//! - `..` is followed with no lookup, and would lead from a working folder to its old parent.
//! - A lookup only tries the locks for the move, one of which every rename between folders holds. If that fails, the
//!   kernel gives up its locks and makes the call once more, and then reports `ESTALE`. So both of a rename's names must
//!   be right by then, though the first try has looked up only one.
//! - The kernel refuses to put a folder below itself, and judges that by its cache. If that is out of date, we refuse the lookup
//!   that comes just before, so that the kernel makes the call once more.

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
/// For how long we begin again for a folder that keeps moving away before the kernel has found it.
const PURSUIT_TIME: Duration = Duration::from_secs(30);
/// The same for a folder whose path is only to be shown.
const SHOWINGS_MAX: u32 = 8;
/// It bounds the work for each lookup.
const ANCESTORS_MAX: usize = 64;
/// Only where we cannot see whether the asking thread holds a lock that our lookup waits for.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// That is no rarity for nodes that race to rename one folder, and holds up all renames of the loser's node.
const LOOKUP_TIMEOUT_IN_RENAME: Duration = Duration::from_millis(250);
/// For each folder on a rename's paths.
const GIVING_WAY_MAX: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// A thread's call has met a folder away from where the kernel had it.
struct Sighting {
    thread: u32,
    folder: InodeId,
    /// Where the thread has found it, if it has looked it up.
    place: Option<Place>,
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

/// Of a folder and those that the kernel may have above it.
#[derive(Default)]
struct Ancestry {
    /// No lease says that they are where the kernel has them.
    in_doubt: Vec<Arc<Inode>>,
    /// They are above one of those.
    above_doubt: Vec<Arc<Inode>>,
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
            self.add_sighting(Sighting { thread, folder, place: Some(place), goal });
        }
    }

    /// Call it before a lookup is answered. It fails if the kernel would go on to take one folder for another's ancestor, which it
    /// may no longer be. The thread has locks, so it is the call's second try that corrects the kernel.
    pub async fn check_ancestors(
        &self,
        thread: u32,
        place: &Place,
        outcome: Result<Attributes>,
    ) -> Result<()> {
        let found = match outcome {
            Ok(Attributes { kind: FileKind::Directory, inode, .. }) => Some(inode),
            Err(FileError::NotFound) => None,
            _ => return Ok(()),
        };
        if self.kernel_cache.prober().is_probing(thread) {
            return Ok(());
        }
        let source = self.last_lookup_if_latest_request(thread, place);
        let above_target = self.doubtful_ancestry(place.0);
        let above_source = source.map(|(parent, _)| self.doubtful_ancestry(parent)).unwrap_or_default();
        let is_source = |folder: &Arc<Inode>| {
            source.is_some_and(|(_, found)| found == Some(folder.id))
                || folder.state.lock().lease.has_lent_name()
        };
        let is_found = |folder: &Arc<Inode>| Some(folder.id) == found;
        let matters = above_target.above_doubt.iter().any(is_found)
            || ((above_target.above_doubt.iter().any(is_source)
                || above_source.above_doubt.iter().any(is_found))
                && system_calls::is_renaming(thread).await);
        let mut outcome = Ok(());
        for folder in above_target.in_doubt.iter().chain(&above_source.in_doubt).filter(|_| matters) {
            let asked_at = Instant::now();
            match self.session.attributes(folder.id).await {
                Err(FileError::InodeGone) => continue,
                attributes => folder.learn(attributes?, asked_at),
            };
            if is_misplaced(folder) {
                self.add_sighting(Sighting { thread, folder: folder.id, place: None, goal: None });
                outcome = Err(FileError::InodeGone);
            }
        }
        if outcome.is_err() {
            // The second try must ask about it.
            self.inodes.get(place.0).iter().for_each(|parent| self.loans.recall_attributes(parent));
        }
        outcome
    }

    /// The folder in which the thread has last looked up another name, and what it has found. A rename asks nothing between its two lookups.
    fn last_lookup_if_latest_request(
        &self,
        thread: u32,
        except: &Place,
    ) -> Option<(InodeId, Option<InodeId>)> {
        let asked_at = self.last_asked.lock().get(&thread).map(|asked| asked.1);
        let last_found = self.last_found.lock();
        let last = last_found.get(&thread)?.iter().flatten().find(|it| it.place != *except)?;
        (Some(last.at) > asked_at).then_some((last.place.0, last.found))
    }

    fn doubtful_ancestry(&self, folder: InodeId) -> Ancestry {
        let (mut ancestry, mut next) = (Ancestry::default(), vec![(folder, false)]);
        // Places that were told at different times can form a loop.
        for _ in 0..ANCESTORS_MAX {
            let Some((id, is_above_doubt)) = next.pop() else { break };
            let Ok(folder) = self.inodes.get(id) else { continue };
            let (leased_parent, mut is_in_doubt) = (self.session.leased(id).map(|it| it.parent), false);
            // The folders at the top of the mount cannot move.
            for place in folder.state.lock().place.all().filter(|place| place.0 != InodeId::ROOT) {
                let is_true = leased_parent == Some(place.0) || self.session.leased_at(place) == Some(id);
                is_in_doubt |= !is_true;
                let step = (place.0, is_above_doubt || !is_true);
                if place.0 != InodeId::FILES && !next.contains(&step) {
                    next.push(step);
                }
            }
            ancestry.in_doubt.extend(is_in_doubt.then(|| folder.clone()));
            ancestry.above_doubt.extend(is_above_doubt.then_some(folder));
        }
        ancestry
    }

    /// Returns once the kernel has the new names of the folders that `thread` has met, and of the inode, if it is one.
    pub async fn catch_up(&self, thread: u32, inode: &Inode) -> Result<()> {
        self.note_question(thread, inode.id);
        if self.kernel_cache.prober().is_lookup_held_up() && inode.is_folder() {
            Box::pin(self.give_way_if_renaming(thread)).await;
        }
        if !is_misplaced(inode) && !self.sightings.lock().iter().any(|it| it.thread == thread) {
            return Ok(());
        }
        let following = Box::pin(self.follow(thread, inode));
        let patience = match system_calls::is_walking_a_path(thread).await {
            // It holds no lock, so whoever is in the way of our lookup does not wait for it.
            Some(true) => return following.await,
            // It has resolved its paths, so no `..` is left to follow.
            Some(false) => return Ok(()),
            None if system_calls::is_renaming(thread).await => LOOKUP_TIMEOUT_IN_RENAME,
            None => LOOKUP_TIMEOUT,
        };
        // On this error the kernel gives up its locks, and makes the call once more.
        timeout(patience, following).await.unwrap_or(Err(FileError::InodeGone))
    }

    /// Our lookups only try the lock for which renames queue, so a stream of renames would starve them.
    async fn give_way_if_renaming(&self, thread: u32) {
        let began = Instant::now();
        if system_calls::is_renaming(thread).await
            && system_calls::is_walking_a_path(thread).await == Some(true)
        {
            while self.kernel_cache.prober().is_lookup_held_up() && began.elapsed() < GIVING_WAY_MAX {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn follow(&self, thread: u32, inode: &Inode) -> Result<()> {
        while let Some(Sighting { folder, place, goal, .. }) = self.take_sighting(thread) {
            match (place, self.inodes.get(folder)) {
                // If this fails, the thread's own lookup moves the folder, or gives `ESTALE`.
                (Some(place), _) => self.settle_at(folder, place).await,
                (None, Ok(folder)) => self.find_and_settle(&folder).await?,
                (None, Err(_)) => {}
            }
            if let Some(goal) = goal {
                self.look_up_new_name(thread, goal).await;
            }
        }
        self.find_and_settle(inode).await
    }

    /// The folder, or one above it, may move again meanwhile.
    async fn find_and_settle(&self, inode: &Inode) -> Result<()> {
        let (mut folder, deadline) = (inode.state.lock().attributes(), Instant::now() + PURSUIT_TIME);
        // The shorter the path, the likelier it lasts. But the kernel may lack the new parent, or have that below the folder.
        let mut is_from_top = false;
        while is_misplaced(inode) {
            if Instant::now() > deadline {
                return Err(FileError::InodeGone);
            }
            let path = match is_from_top {
                true => self.path_of(folder).await,
                false => self.find_in_parent(&folder).await.map(|(_, name)| (folder.parent, vec![name])),
            };
            match path {
                Ok(path) if self.settle(inode, folder.parent, path.clone()).await => break,
                Ok(_) | Err(FileError::NotFound | FileError::InodeGone) => {}
                Err(error) => return Err(error),
            }
            let asked_at = Instant::now();
            let newer = match self.session.attributes(inode.id).await {
                // A removed folder keeps the parent that it had.
                Err(FileError::InodeGone) => break,
                attributes => inode.learn(attributes?, asked_at),
            };
            let has_stayed = std::mem::replace(&mut folder, newer).parent == newer.parent;
            if std::mem::replace(&mut is_from_top, has_stayed) && has_stayed {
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

    /// Has the kernel find the folder by this path, which ends in `parent`. Says whether it has. Any other place is then a later one.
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
        if is_found {
            inode.state.lock().place.rule_out(&others);
        }
        is_found
    }

    /// A thread applies an answer before it asks again or exits.
    fn is_applied(&self, Told { thread, at, .. }: &Told) -> bool {
        let has_asked_again = self.last_asked.lock().get(thread).is_some_and(|asked| asked.1 > *at);
        let has_exited = || std::fs::exists(format!("/proc/{thread}")).is_ok_and(|exists| !exists);
        *thread != system_calls::UNSEEN && (has_asked_again || has_exited())
    }

    /// Has the kernel look the folder up at its present place. Says whether it was still there.
    pub async fn show(&self, folder: Attributes) -> Result<bool> {
        Ok(self.kernel_cache.prober().look_up([self.path_of(folder).await?]).await == Some(folder.inode))
    }

    /// The same, by its id. Only a folder that has been removed is `NotFound`. One that keeps moving may not be shown.
    pub async fn locate(&self, folder: InodeId) -> Result<()> {
        for _ in 0..SHOWINGS_MAX {
            let found = match self.session.attributes(folder).await {
                Ok(Attributes { links: 0, .. }) | Err(FileError::InodeGone) => {
                    return Err(FileError::NotFound);
                }
                found => found?,
            };
            match self.show(found).await {
                Ok(true) => break,
                Ok(false) | Err(FileError::NotFound | FileError::InodeGone) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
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

    fn add_sighting(&self, sighting: Sighting) {
        let mut sightings = self.sightings.lock();
        sightings.truncate(SIGHTINGS_MAX - 1);
        sightings.push_front(sighting);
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
