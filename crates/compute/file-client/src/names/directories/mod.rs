//! Open directories.

mod cached_listings;
mod cursor;
pub mod lock_mirror;

use std::sync::{Arc, OnceLock};

use sk_fuse::Owner;
use sk_protocol::storage::{FileError, InodeId};
use sk_storage_client::Session;
use tokio::sync::{Mutex, OwnedMutexGuard};

use self::cached_listings::{CachedListings, ListingUser};
use self::cursor::Cursor;
use self::lock_mirror::FolderInUse;
use crate::Result;
use crate::inode::handles::{Handles, OpenFile};
use crate::inode::{Inode, Inodes};
use crate::kernel_cache::KernelCache;

pub struct Directories {
    session: Session,
    listings: CachedListings,
    handles: Handles<OpenDirectory>,
}

pub struct OpenDirectory {
    pub id: InodeId,
    cursor: Arc<Mutex<Cursor>>,
    pub opener: Option<Owner>,
    listing_user: Option<ListingUser>,
    /// Locks belong to open files, so a directory gets one with its first lock.
    pub for_locks: OnceLock<Arc<OpenFile>>,
    _in_use: Option<FolderInUse>,
}

impl OpenDirectory {
    pub fn uses_kernel_cache(&self) -> bool {
        self.listing_user.is_some()
    }

    /// The memory that its names take, unless it is being read.
    pub fn bytes(&self) -> u64 {
        self.cursor.try_lock().map_or(0, |cursor| cursor.bytes())
    }
}

impl Directories {
    pub fn new(session: Session, inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        let listings = CachedListings::new(session.clone(), inodes, kernel_cache);
        Self { session, listings, handles: Handles::default() }
    }

    pub async fn open(
        &self,
        id: InodeId,
        opener: Option<Owner>,
        in_use: Option<FolderInUse>,
    ) -> Result<(u64, Arc<OpenDirectory>)> {
        self.session.check_not_fenced().await?;
        let (cursor, listing_user) = self.listings.open(id).await.unzip();
        let cursor = Arc::new(cursor.unwrap_or_else(|| Cursor::new(id)).into());
        Ok(self.handles.insert(|_| OpenDirectory {
            id,
            cursor,
            opener,
            listing_user,
            for_locks: OnceLock::new(),
            _in_use: in_use,
        }))
    }

    /// Gives the handle's cursor, with the entries from `position` on.
    pub async fn read(&self, handle: u64, position: u64) -> Result<OwnedMutexGuard<Cursor>> {
        let opened = self.handles.get(handle);
        let mut cursor = opened.cursor.clone().lock_owned().await;
        match cursor.seek(&self.session, position).await {
            // `readdir` takes this for the end. That is right for a removed folder, which was empty, but not for a snapshot's.
            Err(FileError::InodeGone) if !opened.id.is_read_only() => return Err(FileError::NotFound),
            outcome => outcome?,
        }
        if let Some(user) = &opened.listing_user {
            self.listings.feed(user, &cursor, cursor.entries_from(position).is_empty()).await;
        }
        Ok(cursor)
    }

    pub fn get(&self, handle: u64) -> Arc<OpenDirectory> {
        self.handles.get(handle)
    }

    pub fn release(&self, handle: u64) -> Option<Arc<OpenDirectory>> {
        self.handles.remove(handle)
    }

    pub fn all(&self) -> Vec<Arc<OpenDirectory>> {
        self.handles.all()
    }

    pub async fn drop_cached_listing(&self, inode: &Arc<Inode>) {
        self.listings.invalidate(inode).await;
    }
}
