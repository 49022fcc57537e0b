//! Lets the kernel keep the listing of a leased directory that is read again and again.
//!
//! `opendir` still comes to us, and decides whether its handle uses the kernel's copy. The kernel fills that copy from
//! our answers, and trusts it only once one of them has said that the listing ends. So it is kept to one state of the
//! directory, that of every handle which uses it, and their positions mean the same whoever answers.

use std::sync::Arc;
use std::time::Duration;

use sk_protocol::storage::{Attributes, InodeId};
use sk_storage_client::Session;

use super::cursor::Cursor;
use crate::inode::{Inode, Inodes};
use crate::kernel_cache::KernelCache;

/// Dropping a page waits for its reader, whose job may be stalled. Only descriptors that were open before the change
/// can see what is left.
const DROP_TIMEOUT: Duration = Duration::from_millis(250);

/// A handle that uses the kernel's copy.
pub struct ListingUser(Arc<Inode>);

impl Drop for ListingUser {
    fn drop(&mut self) {
        self.0.state.lock().listing.end_handle();
    }
}

pub struct CachedListings {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
}

impl CachedListings {
    pub fn new(session: Session, inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        Self { session, inodes, kernel_cache }
    }

    /// Gives a cursor with the whole listing in it, if a new handle may use the kernel's copy. That is from the second
    /// time on that the directory is found in the same state.
    pub async fn open(&self, id: InodeId) -> Option<(Cursor, ListingUser)> {
        let (leased, inode) = (self.session.leased(id)?, self.inodes.get(id).ok()?);
        let _turn = inode.revalidating.try_lock().ok()?;
        if inode.state.lock().listing.listed() != Some(leased) {
            self.adopt_state(&inode, leased).await;
            return None;
        }
        let mut cursor = Cursor::new(id);
        cursor.seek(&self.session, 0).await.ok()?;
        if !cursor.is_whole() {
            return None;
        }
        inode.state.lock().listing.add_handle();
        let user = ListingUser(inode.clone());
        // Only now, or whoever releases the lease could miss this handle.
        (self.session.leased(id) == Some(leased)).then_some((cursor, user))
    }

    async fn adopt_state(&self, inode: &Arc<Inode>, leased: Attributes) {
        let has_pages = match &inode.state.lock().listing {
            listing if listing.is_in_use() => return,
            listing => listing.has_pages(),
        };
        if has_pages {
            self.kernel_cache.drop_all_pages(inode).await;
        }
        inode.state.lock().listing.begin_anew(leased);
    }

    /// Call it before giving the kernel these entries, or none at the end, for a handle that uses its copy.
    pub async fn feed(&self, ListingUser(inode): &ListingUser, cursor: &Cursor, is_end: bool) {
        let state = {
            let mut state = inode.state.lock();
            state.listing.note_pages();
            self.kernel_cache.record(&state, 0..cursor.bytes(), false);
            state.listing.listed()
        };
        if is_end && self.session.leased(inode.id) != state {
            self.kernel_cache.drop_all_pages(inode).await;
        }
    }

    /// For the end of the lease, since an open handle may be rewound.
    pub async fn invalidate(&self, inode: &Arc<Inode>) {
        // After a timeout the drop goes on, and no new handle uses the listing.
        _ = tokio::time::timeout(DROP_TIMEOUT, self.kernel_cache.drop_all_pages(inode)).await;
    }
}
