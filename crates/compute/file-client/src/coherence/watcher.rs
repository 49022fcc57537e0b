//! Shows other machines' writes in the files that are already open here.
//!
//! The kernel serves reads and mappings from its cache without asking us. So while any file is open for reading, we poll the
//! names group's list of recent writes, in one request for all files, and have the outdated pages dropped.
//!
//! A write can fall between a file's `open` and the moment that we begin to watch it. So each file's version is also
//! checked once: in the first poll that finds it open, and again after a gap in the list, as when another replica leads.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{DataVersion, FeedCursor, FeedPoll, FileError, InodeId, PAGE_ITEMS_MAX};
use sk_storage_client::Session;
use tokio::sync::Semaphore;

use crate::Result;
use crate::coherence::revalidator::Revalidator;
use crate::inode::Inode;

/// A closed file's write must show within a second, of which its writer's delegation may take 0.1 s.
const POLL_PERIOD: Duration = Duration::from_millis(300);
/// Each takes a request to the names group and a thread.
const REFRESHES_AT_ONCE: usize = 32;
/// A refresh that takes longer is waiting for a lost node's lease or for a stalled `write`, and gives its place to the next.
const SLOW_REFRESH: Duration = Duration::from_millis(100);

pub struct Watcher {
    session: Session,
    revalidator: Arc<Revalidator>,
    /// No inode's state is locked while this is.
    files: Mutex<Files>,
    refreshes: Semaphore,
}

#[derive(Default)]
struct Files {
    watched: HashMap<InodeId, Arc<Inode>>,
    /// The watched files whose versions have yet to be checked.
    unchecked: HashSet<InodeId>,
    /// The files that a task is refreshing, each with the newest version that we have heard of.
    refreshing: HashMap<InodeId, DataVersion>,
}

fn cached_version(inode: &Inode) -> DataVersion {
    inode.state.lock().cached_version().unwrap_or_default()
}

impl Watcher {
    pub fn start(session: Session, revalidator: Arc<Revalidator>) -> Arc<Self> {
        let refreshes = Semaphore::new(REFRESHES_AT_ONCE);
        let watcher = Arc::new(Self { session, revalidator, files: Mutex::default(), refreshes });
        tokio::spawn(Self::run(Arc::downgrade(&watcher)));
        watcher
    }

    /// The file has got its first handle that can read.
    pub fn watch(&self, inode: &Arc<Inode>) {
        let mut files = self.files.lock();
        files.watched.insert(inode.id, inode.clone());
        files.unchecked.insert(inode.id);
    }

    /// The file has lost its last such handle.
    pub fn unwatch(&self, id: InodeId) {
        let mut files = self.files.lock();
        files.watched.remove(&id);
        files.unchecked.remove(&id);
    }

    /// Until the session ends.
    async fn run(watcher: Weak<Self>) {
        let mut cursor = None;
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            let Some(watcher) = watcher.upgrade() else { return };
            if watcher.poll(&mut cursor).await == Err(FileError::SessionEnded) {
                return;
            }
        }
    }

    /// If it fails, it leaves no cursor, so that the next poll checks every file.
    async fn poll(self: &Arc<Self>, cursor: &mut Option<FeedCursor>) -> Result<()> {
        let mut position = cursor.take();
        loop {
            let unchecked: Vec<_> = {
                let Files { watched, unchecked, .. } = &mut *self.files.lock();
                if watched.is_empty() {
                    return Ok(());
                }
                let page = unchecked.extract_if(|_| true).take(PAGE_ITEMS_MAX as usize);
                page.map(|id| watched[&id].clone()).collect()
            };
            let is_last_page = unchecked.len() < PAGE_ITEMS_MAX as usize;
            let unchecked = unchecked.iter().map(|inode| (inode.id, cached_version(inode))).collect();
            let news = self.session.poll_feed(FeedPoll { cursor: position, unchecked }).await?;
            position = Some(news.cursor);
            let mut files = self.files.lock();
            for (id, version) in news.written {
                self.begin_refresh(&mut files, id, version);
            }
            if news.has_gap {
                files.unchecked = files.watched.keys().copied().collect();
            } else if is_last_page {
                *cursor = position;
                return Ok(());
            }
        }
    }

    fn begin_refresh(self: &Arc<Self>, files: &mut Files, id: InodeId, version: DataVersion) {
        if let Some(inode) = files.watched.get(&id)
            && files.refreshing.insert(id, version).is_none()
        {
            tokio::spawn(self.clone().refresh_until_current(inode.clone()));
        }
    }

    async fn refresh_until_current(self: Arc<Self>, inode: Arc<Inode>) {
        loop {
            let place = self.refreshes.acquire().await;
            let wanted = self.files.lock().refreshing[&inode.id];
            let mut refresh = std::pin::pin!(self.refresh(&inode, wanted));
            let in_time = tokio::time::timeout(SLOW_REFRESH, &mut refresh).await;
            drop(place);
            let outcome = match in_time {
                Ok(outcome) => outcome,
                Err(_) => refresh.await,
            };
            let mut files = self.files.lock();
            if outcome.is_err() && files.watched.contains_key(&inode.id) {
                files.unchecked.insert(inode.id);
            }
            if files.refreshing[&inode.id] == wanted {
                files.refreshing.remove(&inode.id);
                return;
            }
        }
    }

    async fn refresh(&self, inode: &Arc<Inode>, wanted: DataVersion) -> Result<()> {
        // A program that has been overwritten can get no new pages, so it keeps the old ones while nobody else reads them.
        let has_readers = {
            let state = inode.state.lock();
            state.handles.readers() > state.runners.count()
        };
        if has_readers && cached_version(inode) < wanted {
            let asked_at = Instant::now();
            inode.learn(self.session.attributes(inode.id).await?, asked_at);
            self.revalidator.refresh_pages(inode).await;
        }
        Ok(())
    }
}
