//! Keeps the kernel's copy of a shared file's size, mode and pages in step with what we know.
//!
//! The kernel cannot be relied on to take attributes from a lookup or a `getattr`. It discards an answer that a write has
//! overtaken, and it applies the others with no lock: a larger size then shows the zeros behind its old last page, and a
//! count of links is lowered again by an `unlink` that is still on its way out (`fs/fuse/inode.c`, `fs/fuse/dir.c`).
//!
//! So we have it discard those answers, which `stat` passes on all the same. What it believes changes only in the
//! answer to a `setattr`, which it always takes, and for which it holds the inode's lock. When its copy is out of date, a
//! thread of ours [touches](crate::prober::Prober::touch) the inode to bring one about.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use sk_protocol::storage::{Attributes, FileKind, InodeId};

use crate::Result;
use crate::commit::Committer;
use crate::inode::{Inode, Inodes, KernelCopy, State};
use crate::kernel_cache::KernelCache;

/// For a request whose sender may itself hold the inode's lock. After this long the kernel gets an ordinary answer.
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

pub struct Revalidator {
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
}

fn has_current_access(state: &State) -> bool {
    state.kernel_copy.has_permissions_of(&state.attributes)
        && state.kernel_copy.has_links_of(&state.attributes)
}

/// But for the links, which matter only after a lookup.
fn is_current(state: &State) -> bool {
    state.kernel_copy.has_permissions_of(&state.attributes) && !state.has_outdated_pages()
}

impl Revalidator {
    pub fn new(inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>, committer: Arc<Committer>) -> Self {
        Self { inodes, kernel_cache, committer }
    }

    /// Returns once the kernel has the size, pages and permissions that we knew at the call. It waits for the inode's lock.
    pub async fn revalidate(&self, inode: &Arc<Inode>) {
        self.touch_unless(inode, is_current).await;
    }

    async fn touch_unless(&self, inode: &Arc<Inode>, is_needless: fn(&State) -> bool) {
        if inode.is_shared() && !is_needless(&inode.state.lock()) {
            let _turn = inode.touching.lock().await;
            if !is_needless(&inode.state.lock()) {
                self.touch(inode).await;
            }
        }
    }

    /// With the inode's turn to be touched.
    async fn touch(&self, inode: &Arc<Inode>) {
        if !self.kernel_cache.touch(inode).await {
            // The kernel has forgotten the inode, or we lack the right to touch it.
            self.drop_outdated_pages(inode).await;
        }
    }

    /// Returns once a touch that began after the call has ended, or the kernel is up to date. If this is dropped, that
    /// touch goes on, so however many give up, at most one is left waiting.
    async fn try_to_revalidate(self: &Arc<Self>, inode: &Arc<Inode>) {
        let turn = inode.touching.clone().lock_owned().await;
        if !is_current(&inode.state.lock()) {
            let (this, inode) = (self.clone(), inode.clone());
            _ = tokio::spawn(async move {
                this.touch(&inode).await;
                drop(turn);
            })
            .await;
        }
    }

    /// The answer to a lookup that has found these attributes. The size can wait for an `open`.
    pub async fn for_lookup(self: &Arc<Self>, found: Attributes) -> Result<Attributes> {
        let inode = self.inodes.get(found.inode)?;
        if found.kind == FileKind::Directory {
            // A rename may look up the very directory that it has locked.
            return Ok(self.for_getattr(&inode, false).await);
        }
        self.touch_unless(&inode, has_current_access).await;
        Ok(self.for_show(&inode))
    }

    /// The answer to a `getattr`. One that `names_a_handle` may be from `lseek`, which holds the inode's lock.
    pub async fn for_getattr(self: &Arc<Self>, inode: &Arc<Inode>, names_a_handle: bool) -> Attributes {
        if !inode.is_shared() || is_current(&inode.state.lock()) {
            return self.for_show(inode);
        }
        // With no writer, an ordinary answer can neither be overtaken nor cut off a write.
        if !names_a_handle || inode.state.lock().writing_handles > 0 {
            _ = tokio::time::timeout(LOCK_TIMEOUT, self.try_to_revalidate(inode)).await;
            if is_current(&inode.state.lock()) {
                return self.for_show(inode);
            }
        }
        let attributes = self.drop_outdated_pages(inode).await;
        inode.state.lock().kernel_copy.forget();
        _ = self.try_to_revalidate(inode).now_or_never();
        attributes
    }

    /// Attributes for an answer that is to change nothing in the kernel's copy of a file. Never waits.
    pub fn for_show(&self, inode: &Inode) -> Attributes {
        let (attributes, was_linked) = {
            let state = inode.state.lock();
            (state.visible_attributes(), state.was_linked)
        };
        // Of a scratch file, only the count of links can go wrong.
        if (inode.is_shared() || was_linked) && attributes.kind != FileKind::Directory {
            // This makes void every answer to a request that has been sent.
            self.kernel_cache.drop_attributes(inode);
        }
        attributes
    }

    /// The answer to the `setattr` of a touch.
    pub async fn for_touch(&self, id: InodeId) -> Result<Attributes> {
        let inode = self.inodes.get(id)?;
        self.committer.note_end_of_write(&inode);
        let attributes = self.catch_up(&inode).await;
        inode.state.lock().kernel_copy = KernelCopy::offered(&attributes);
        Ok(attributes)
    }

    /// The answer to a program's `setattr` or `link`, for which the kernel holds the inode's lock too.
    pub async fn for_change(&self, changed: Attributes, is_truncation: bool) -> Result<Attributes> {
        let inode = self.inodes.get(changed.inode)?;
        if !inode.is_shared() {
            return Ok(changed);
        }
        // A truncation holds write-backs up, so no page can be dropped. Nor need it be, since the size is the caller's.
        let attributes = if is_truncation { changed } else { self.catch_up(&inode).await };
        let mut state = inode.state.lock();
        // We never learn when the kernel has taken it in.
        if !state.kernel_copy.has_permissions_of(&attributes) {
            state.kernel_copy.forget();
        } else if !state.kernel_copy.has_links_of(&attributes) {
            state.kernel_copy.forget_links();
        }
        Ok(attributes)
    }

    /// With the inode's lock held.
    async fn catch_up(&self, inode: &Arc<Inode>) -> Attributes {
        let has_misplaced_appends = {
            let state = inode.state.lock();
            state.has_outdated_pages() && state.pending.has_appends()
        };
        if has_misplaced_appends {
            // Only then is the size known.
            self.committer.commit_all(inode).await;
        }
        self.drop_outdated_pages(inode).await
    }

    /// Gives attributes whose size is safe for the kernel to take: it has no page of an older version.
    pub async fn drop_outdated_pages(&self, inode: &Arc<Inode>) -> Attributes {
        let _turn = inode.revalidating.lock().await;
        let size = {
            let mut state = inode.state.lock();
            if !state.has_outdated_pages() {
                return state.visible_attributes();
            }
            state.cached_version = Some(state.attributes.version);
            state.kernel_copy.forget();
            state.size()
        };
        self.kernel_cache.drop_all_pages(inode).await;
        let state = inode.state.lock();
        let newest = state.visible_attributes();
        if state.has_outdated_pages() { Attributes { size, ..newest } } else { newest }
    }
}
