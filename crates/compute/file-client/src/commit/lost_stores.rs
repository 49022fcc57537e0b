//! Gives up writes that cannot be saved, and marks their ranges in the inode if nobody is sure to hear of that.
//!
//! A job hears of a loss or fails, and a `write` is followed by a `close` that can fail. But on a login machine nothing need
//! follow a store to a mapping. So the rack's status names the marked files. The mark is taken back if `msync` or `fsync` does
//! report the loss.
//!
//! A mark keeps nobody from reading. The kernel reads whole pages, so an error for a lost byte would take synced ones with it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use sk_file_tree::Ranges;
use sk_protocol::storage::FileError;

use super::Committer;
use crate::inode::batch::Segment;
use crate::inode::changed_pages::by_page;
use crate::inode::{Inode, State};

impl Committer {
    /// Later writes go too, so that the file never has a hole where its writer put data.
    pub(super) async fn lose_pending(&self, inode: &Inode, error: FileError) {
        let may_mark = !matches!(error, FileError::SessionEnded | FileError::InodeGone)
            && !self.is_disposable_index(inode).await;
        let ranges = {
            let state = &mut *inode.state.lock();
            let patches = state.pending.patches().filter(|_| may_mark && state.losses.has_no_job());
            let ranges: Ranges = patches.flat_map(stored_ranges).collect();
            state.lost_marks.add(&ranges, state.handles.mappable_ids());
            give_up(inode, state, error);
            ranges
        };
        if ranges.count() > 0 {
            let asked_at = Instant::now();
            match self.session.mark_lost(inode.id, ranges.iter().collect()).await {
                Ok(attributes) => _ = inode.learn(attributes, asked_at),
                Err(error) => {
                    tracing::warn!(inode = %inode.id, %error, "cannot mark lost stores in their file")
                }
            }
        }
    }

    /// For ranges whose loss has been reported to all who may have stored to them.
    pub(super) async fn unmark_lost(self: &Arc<Self>, inode: &Arc<Inode>, ranges: Vec<Range<u64>>) {
        // The last mark may still be on its way.
        self.commit_all(inode).await;
        let asked_at = Instant::now();
        match self.session.unmark_lost(inode.id, ranges).await {
            Ok(attributes) => _ = inode.learn(attributes, asked_at),
            Err(error) => tracing::warn!(inode = %inode.id, %error, "cannot take back a mark of lost stores"),
        }
    }
}

fn give_up(inode: &Inode, state: &mut State, error: FileError) {
    let (settled, has_stores) = (state.pending.settled_count(), state.pending.has_patches());
    state.pending.lose_all();
    state.distrust_cache();
    if error == FileError::InodeGone && !state.handles.is_open() {
        return;
    }
    if error != FileError::SessionEnded {
        tracing::warn!(inode = %inode.id, %error, "writes were lost; their job gets the error, or fails");
    }
    state.losses.add_batches(settled, error, has_stores);
}

/// For each page, from its first stored byte to its last.
fn stored_ranges(patch: Segment<&[u8]>) -> impl Iterator<Item = Range<u64>> {
    let is_stored = move |&at: &u64| {
        let index = (at - patch.offset) as usize;
        patch.before.is_some_and(|before| before[index] != patch.after[index])
    };
    by_page(&patch.range())
        .filter_map(move |page| Some(page.clone().find(is_stored)?..page.rev().find(is_stored)? + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_byte_is_lost_before_a_pages_first_store_or_after_its_last() {
        let (before, mut after) = ([0; 3 * 4096], [0; 3 * 4096]);
        [5, 9, 8192].into_iter().for_each(|at| after[at] = 1);
        let ranges = stored_ranges(Segment { offset: 4096, after: &after[..], before: Some(&before[..]) });
        assert_eq!(Vec::from_iter(ranges), [4101..4106, 12288..12289]);
    }
}
