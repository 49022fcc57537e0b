//! Keeps scratch files' writes on this node, since no other machine needs them.
//!
//! A scratch folder dies with its node, so sending its files protects nothing. A file's last batch is *kept* in a buffer of its
//! exact size, at the cost of the page cache, until the file is deleted, synced, checkpointed or moved. It is sent instead
//! if there is no room to keep it, if it may not fit the rack or its user's quota, or if it replaces bytes that have been sent.
//!
//! The rack may fill up while a batch is kept. So no call but a `write` to that file may lose it for lack of room.

use std::sync::Arc;

use sk_storage_client::Session;

use crate::commit::Committer;
use crate::inode::buffers::Buffers;
use crate::inode::{Inode, Inodes, State};
use crate::kernel_cache::KernelCache;

/// A kept file's inode must stay in memory too. This also bounds their number.
const INODE_BYTES: usize = 4 << 10;

pub struct KeptWrites {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    buffers: Arc<Buffers>,
}

impl KeptWrites {
    pub fn new(
        session: Session,
        inodes: Arc<Inodes>,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        bytes_max: u64,
    ) -> Self {
        Self { session, inodes, kernel_cache, committer, buffers: Buffers::new(bytes_max) }
    }

    /// Frees the write buffer of a file's open batch, if that can be kept. Says whether it is kept.
    pub fn try_to_keep(&self, inode: &Arc<Inode>, state: &mut State) -> bool {
        if inode.is_shared() {
            return false;
        }
        let is_near_quota = self.session.is_near_quota(state.attributes().uid);
        if is_near_quota && state.pending.is_kept() && !state.pending.was_kept_batch_refused() {
            // The quota counts only what has been sent. The batch stays kept if it is refused.
            self.committer.seal(inode, state);
        }
        let may_fit = !is_near_quota && !self.session.is_short_of_room();
        let may_keep = may_fit && !state.may_replace_stored_bytes();
        let copy = |data: &[u8]| may_keep.then(|| self.buffers.try_copy(data, INODE_BYTES))?;
        let is_kept = state.pending.keep(copy);
        if is_kept {
            self.inodes.mark_kept(inode);
        }
        is_kept
    }

    /// Has the page cache make room for what is kept now. Call it after keeping, and now and then.
    pub fn charge_page_cache(&self) {
        self.kernel_cache.pages().set_aside(self.buffers.used_bytes() as u64);
    }
}
