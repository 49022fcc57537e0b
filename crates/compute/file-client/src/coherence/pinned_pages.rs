//! Changes the kernel's size for a file without losing the pages that a direct read may have pinned.
//!
//! The kernel takes every page out of a file when the answer to a `setattr` changes its size (`fuse_do_setattr`). So on a
//! login machine that answer repeats the size that the kernel has. A notice raises it beforehand. Only a `getattr` can lower
//! it, which the kernel ignores during a truncation. That follows afterwards, and until then no page beyond the new end is
//! cached, so that each use of one comes to us and waits.

use std::sync::Arc;
use std::time::Duration;

use sk_sys::measuring::has_unsaved_pages;
use tokio::time::{sleep, timeout};

use super::resizer::Resizer;
use crate::callers::system_calls;
use crate::inode::Inode;
use crate::kernel_cache::KernelCache;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const LOOK_PERIOD: Duration = Duration::from_millis(2);
/// A truncation holds write-backs up, and with them whatever waits for their pages. After this long we let it go on.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(3);

/// For the question that comes before a write or a truncation. During a truncation no dirty page can be dropped.
pub async fn prepare_truncation(kernel_cache: &KernelCache, inode: &Arc<Inode>, thread: u32) {
    if kernel_cache.may_have_pinned_pages(inode) && system_calls::is_truncating(thread).await {
        kernel_cache.write_back(inode).await;
    }
}

/// Gives the size for the answer to a truncation to `size`, or nothing if the kernel must drop all pages.
pub async fn size_for_truncation(kernel_cache: &KernelCache, inode: &Arc<Inode>, size: u64) -> Option<u64> {
    if size == 0 || !kernel_cache.may_have_pinned_pages(inode) {
        return None;
    }
    let present = timeout(TRUNCATION_TIMEOUT, clear_end(kernel_cache, inode, size)).await.ok()??;
    Some(raise(kernel_cache, inode, present, size).await)
}

/// Gives the size for the answer to any other `setattr`. The pages must be ready for `size`.
pub async fn size_for_change(kernel_cache: &KernelCache, inode: &Inode, size: u64) -> u64 {
    match kernel_cache.prober().kernel_size(inode.id).await {
        Some(present) => raise(kernel_cache, inode, present, size).await,
        None => size,
    }
}

/// For a truncation or `fallocate` to this size, with the inode's lock held. After our answer the kernel zeroes what it has
/// cached beyond its old size, so that size must first cover all that reads have brought.
pub async fn raise_before_extension(kernel_cache: &KernelCache, inode: &Inode, size: u64) {
    let (size, is_needed) = {
        let state = inode.state.lock();
        (size.min(state.kernel_size.get()), state.kernel_size.is_in_doubt() && state.handles.may_be_mapped())
    };
    if is_needed {
        size_for_change(kernel_cache, inode, size).await;
    }
    inode.state.lock().kernel_size.note_extension(size);
}

async fn raise(kernel_cache: &KernelCache, inode: &Inode, present: u64, size: u64) -> u64 {
    if present < size {
        kernel_cache.raise_size(inode, size).await;
    }
    present.max(size)
}

/// Drops the pages between the old end and the new one that the truncation makes wrong. Gives the kernel's size.
async fn clear_end(kernel_cache: &KernelCache, inode: &Arc<Inode>, size: u64) -> Option<u64> {
    while inode.state.lock().ceiling.is_falling() {
        sleep(LOOK_PERIOD).await;
    }
    let present = kernel_cache.prober().kernel_size(inode.id).await?;
    if size > present {
        Resizer::outwait_stragglers(inode).await;
    }
    let between = {
        let mut state = inode.state.lock();
        if size < present && state.handles.has_appender() {
            // The next append would leave its descriptor's offset beyond the old end.
            return None;
        }
        state.kernel_size.let_grow(present.max(size));
        let start = present.min(state.ceiling.blank_below(size).unwrap_or(size));
        start / PAGE_BYTES * PAGE_BYTES..present.max(size).next_multiple_of(PAGE_BYTES)
    };
    if size == present {
        return Some(present);
    }
    let mut dropping = std::pin::pin!(kernel_cache.drop_outdated_pages(inode, between.clone()));
    while timeout(LOOK_PERIOD, &mut dropping).await.is_err() {
        if size < present {
            // Another thread is using the part that is cut off, and the drop would wait for the truncation's end.
            let cut_off = size..present;
            let is_stored_to = kernel_cache
                .prober()
                .with_file(inode.id, move |file| has_unsaved_pages(file, &cut_off))
                .await?;
            if is_stored_to || !inode.state.lock().short_reads().is_empty() {
                return None;
            }
        }
    }
    Some(present)
}
