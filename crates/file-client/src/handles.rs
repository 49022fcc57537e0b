//! Opening and closing files.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use fuser::OpenAccMode;
use parking_lot::{Mutex, RwLock};
use sk_fuse::ReadPattern;
use sk_protocol::storage::{FileError, InodeId};
use sk_storage_client::Hold;

use crate::client::{Client, Notifiers, Result};
use crate::data::Layouts;
use crate::inode::{Inode, Sharing};

/// A file that loses its last name outlives two of our heartbeats, which are further apart than this. So an
/// `open` that races a rename over the file still gets the old one, as it would on Linux.
const ORPHAN_LIFETIME_MIN: Duration = Duration::from_millis(150);

pub struct OpenFile {
    pub id: u64,
    pub inode: Arc<Inode>,
    pub access: OpenAccMode,
    /// Losses after this many are this handle's to report.
    pub losses_at_open: u64,
    pub read_pattern: Mutex<ReadPattern>,
    _hold: Hold,
}

impl OpenFile {
    fn is_mappable(&self) -> bool {
        self.access == OpenAccMode::O_RDWR && self.inode.is_shared()
    }
}

/// Open files or directories, by the number that the kernel has for them.
pub struct Handles<T = OpenFile> {
    open: RwLock<HashMap<u64, Arc<T>>>,
    next_id: AtomicU64,
}

impl<T> Default for Handles<T> {
    fn default() -> Self {
        Self { open: RwLock::default(), next_id: AtomicU64::new(1) }
    }
}

impl<T> Handles<T> {
    pub fn insert(&self, make: impl FnOnce(u64) -> T) -> (u64, Arc<T>) {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let value = Arc::new(make(id));
        self.open.write().insert(id, value.clone());
        (id, value)
    }

    pub fn get(&self, id: u64) -> Arc<T> {
        self.open.read().get(&id).expect("the kernel uses a handle only until it releases it").clone()
    }

    pub fn remove(&self, id: u64) -> Option<Arc<T>> {
        self.open.write().remove(&id)
    }
}

impl Client {
    /// Asks the storage monitors, or a lease whose term lasts, so that it sees the last close anywhere.
    pub async fn open(self: &Arc<Self>, id: InodeId, access: OpenAccMode) -> Result<Arc<OpenFile>> {
        let inode = self.inodes.get(id)?;
        let hold = self.session.hold(id);
        let asked_at = Instant::now();
        let layout = self.session.layout(id, 0, Layouts::EXTENTS_AT_OPEN).await?;
        {
            let mut state = inode.state.lock();
            let held_in_time = state.open_handles > 0 || asked_at < state.linked_at + ORPHAN_LIFETIME_MIN;
            if layout.attributes.links == 0 && !held_in_time {
                // Our hold may have come too late. This has the kernel look the name up again.
                return Err(FileError::InodeGone);
            }
            state.learn_layout(0, layout, asked_at);
        }
        let file = self.add_handle(inode, access, hold);
        self.revalidate(&file.inode).await;
        Ok(file)
    }

    pub fn add_handle(&self, inode: Arc<Inode>, access: OpenAccMode, hold: Hold) -> Arc<OpenFile> {
        let losses_at_open = match inode.sharing {
            Sharing::Shared => inode.state.lock().losses.count,
            Sharing::Scratch(_) => 0,
        };
        let (_, file) = self.handles.insert(|id| OpenFile {
            id,
            inode,
            access,
            losses_at_open,
            read_pattern: Mutex::default(),
            _hold: hold,
        });
        let mut state = file.inode.state.lock();
        state.open_handles += 1;
        state.writing_handles += usize::from(access != OpenAccMode::O_RDONLY);
        if file.is_mappable() {
            if state.mappable_handles == 0 && state.has_cached_pages {
                // Those pages have no twins.
                state.cached_version = None;
            }
            state.mappable_handles += 1;
        }
        drop(state);
        file
    }

    /// Drops the kernel's pages and size if they are older than the newest version that we have heard of.
    pub async fn revalidate(&self, inode: &Arc<Inode>) {
        let _turn = inode.revalidating.lock().await;
        {
            let mut state = inode.state.lock();
            let version = Some(state.attributes.version);
            if !inode.is_shared() || std::mem::replace(&mut state.cached_version, version) == version {
                return;
            }
        }
        self.drop_all_pages(inode).await;
    }

    pub async fn drop_all_pages(&self, inode: &Arc<Inode>) {
        let (notifiers, inode) = (self.notifiers.clone(), inode.clone());
        sk_fuse::escort::leave();
        _ = self.runtime.spawn_blocking(move || notifiers.drop_pages(&inode, Notifiers::WHOLE_FILE)).await;
    }

    /// One descriptor's `close`.
    pub async fn close(self: &Arc<Self>, file: &OpenFile, lock_owner: u64) -> Result<()> {
        let saved = if file.access == OpenAccMode::O_RDONLY { Ok(()) } else { self.sync(file).await };
        self.unlock_where(&file.inode, |held| held.is_record_lock_of(lock_owner)).await?;
        saved
    }

    /// The end of a handle, after its last descriptor and mapping. Counts as under way from this call on.
    pub fn release(self: &Arc<Self>, id: u64) {
        let Some(file) = self.handles.remove(id) else { return };
        let state = file.inode.state.lock();
        // What a mapping wrote arrives after `close`.
        let must_commit = file.is_mappable() && !state.pending.is_empty();
        let must_unlock = state.lock_owners.iter().any(|held| held.handle == id);
        drop(state);
        if !must_commit && !must_unlock {
            return Self::end_handle(&file);
        }
        file.inode.releases.send_modify(|count| *count += 1);
        self.inodes.mark_unsettled(&file.inode);
        let client = self.clone();
        self.runtime.spawn(async move {
            client.commit_all(&file.inode).await;
            if let Err(error) = client.unlock_where(&file.inode, |held| held.handle == id).await {
                tracing::debug!(%error, "the locks went with the file or the session");
            }
            Self::end_handle(&file);
            file.inode.releases.send_modify(|count| *count -= 1);
        });
    }

    fn end_handle(file: &OpenFile) {
        let mut state = file.inode.state.lock();
        state.open_handles -= 1;
        state.writing_handles -= usize::from(file.access != OpenAccMode::O_RDONLY);
        state.mappable_handles -= usize::from(file.is_mappable());
        if state.mappable_handles == 0 {
            state.twins.clear();
        }
        if state.open_handles == 0 {
            state.layouts.clear();
        }
    }

    pub async fn publish(self: &Arc<Self>) -> Result<()> {
        for inode in self.inodes.unsettled() {
            // `close` has waited for ordinary writes, but a mapping's release may not have reached us yet.
            if inode.state.lock().pending.has_patches() {
                self.commit_all(&inode).await;
            }
            inode.await_releases().await;
        }
        // A loss is for the jobs that it hits.
        _ = self.session.flush().await;
        self.session.downgrade_delegations();
        self.session.confirm_alive().await
    }
}
