//! Changes the kernel's size for a file without losing the pages that a direct read may have pinned.
//!
//! The kernel takes every page out of a file when the answer to a `setattr` changes its size (`fuse_do_setattr`). So on a
//! login machine that answer repeats the size that the kernel has. A notice raises it beforehand. Only a `getattr` can lower
//! it, which the kernel ignores during a truncation. That follows afterwards, and until then no page beyond the new end is
//! cached, so that each use of one comes to us and waits.
//!
//! An answer that raises the size also has the kernel zero what it caches of the new part, whenever the asking thread next
//! runs. By then that can be another node's bytes, and the zeros would pass for stores. So any node raises the size of a
//! mapped file by a notice.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::storage::FileError;
use sk_sys::measuring::has_unsaved_pages;
use tokio::time::{sleep, timeout};

use super::resizer::Resizer;
use crate::Result;
use crate::inode::{Inode, State, whole_pages};
use crate::kernel_cache::KernelCache;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const LOOK_PERIOD: Duration = Duration::from_millis(2);
/// A truncation holds write-backs up, and an earlier cut may be waiting for one. After this long the truncation fails.
const CUT_TIMEOUT: Duration = Duration::from_secs(10);

/// Call it before a truncation changes anything. Once the kernel's size has fallen, our thread removes the pages beyond it, which
/// must not be new ones. The kernel ignores any cut that begins later.
pub async fn outwait_cut(kernel_cache: &KernelCache, inode: &Inode) -> Result<()> {
    let is_falling = inode.state.lock().ceiling.is_falling();
    if is_falling && let Some(present) = kernel_cache.prober().kernel_size(inode.id).await {
        timeout(CUT_TIMEOUT, await_cut(inode, present)).await.map_err(|_| FileError::Mapped)?;
    }
    Ok(())
}

/// Gives the size for the answer to a truncation to `size`, or nothing if the kernel must drop all pages.
pub async fn size_for_truncation(kernel_cache: &KernelCache, inode: &Arc<Inode>, size: u64) -> Option<u64> {
    let may_be_pinned = kernel_cache.may_have_pinned_pages(inode);
    if size == 0 || (!may_be_pinned && inode.state.lock().mapping.leave_truncation_to_kernel()) {
        return None;
    }
    let present = kernel_cache.prober().kernel_size(inode.id).await?;
    if size < present && !may_be_pinned {
        return None;
    }
    if size < present {
        cut_off(kernel_cache, inode, present, size).await.then_some(present)
    } else {
        Some(extend(kernel_cache, inode, present, size).await)
    }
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

async fn await_cut(inode: &Inode, present: u64) {
    let is_cutting = |state: &State| state.ceiling.is_falling() && present <= state.ceiling.limit_of_reads();
    while is_cutting(&inode.state.lock()) {
        sleep(LOOK_PERIOD).await;
    }
}

/// Makes the cached pages right for a truncation to `size`, which is no less than the kernel's, and then raises that.
async fn extend(kernel_cache: &KernelCache, inode: &Arc<Inode>, present: u64, size: u64) -> u64 {
    let (read_until, is_current) = {
        let state = inode.state.lock();
        (state.kernel_size.get(), state.kernel_is_current() && state.ceiling.blank_below(size).is_none())
    };
    let adds_only_a_hole = is_current && read_until == present;
    // A write-back zeroes what lies beyond the kernel's size, so that must first cover all that reads have brought.
    let present = raise(kernel_cache, inode, present, size.min(read_until)).await;
    if present < size && !present.is_multiple_of(PAGE_BYTES) {
        // This erases any stores beyond the old end, which must not become part of the file.
        let erase = move |file: &File| sk_sys::write_back::start(file.as_fd(), present - 1..present);
        kernel_cache.prober().with_file(inode.id, erase).await;
    }
    if !adds_only_a_hole {
        Resizer::outwait_stragglers(inode).await;
    }
    inode.state.lock().kernel_size.let_grow(size);
    if !adds_only_a_hole {
        // A dirty page leaves just after our answer. Whoever has changed it elsewhere is still waiting for that.
        let start = inode.state.lock().ceiling.blank_below(present).unwrap_or(present);
        try_to_drop(kernel_cache, inode, start..size).await;
    }
    raise(kernel_cache, inode, present, size).await
}

/// Drops the pages that a truncation to `size` cuts off. Says whether the kernel can then keep its larger size for now.
async fn cut_off(kernel_cache: &KernelCache, inode: &Arc<Inode>, present: u64, size: u64) -> bool {
    let blank = {
        let mut state = inode.state.lock();
        if state.handles.has_appender() {
            // The next append would leave its descriptor's offset beyond the old end.
            return false;
        }
        state.kernel_size.let_grow(present);
        state.ceiling.blank_below(size)
    };
    if let Some(start) = blank {
        try_to_drop(kernel_cache, inode, start..size).await;
    }
    try_to_drop(kernel_cache, inode, size..present).await
}

/// Drops the outdated pages that have any of these bytes, and says whether they are gone. It waits for as long as that takes,
/// unless one of them is dirty: a truncation holds write-backs up, so that drop can end only after our answer.
async fn try_to_drop(kernel_cache: &KernelCache, inode: &Arc<Inode>, bytes: Range<u64>) -> bool {
    let mut left = vec![whole_pages(&bytes)];
    while let Some(pages) = left.pop() {
        if pages.is_empty() {
            continue;
        }
        let mut dropping = std::pin::pin!(kernel_cache.drop_outdated_pages(inode, pages.clone()));
        while timeout(LOOK_PERIOD, &mut dropping).await.is_err() {
            if let Some(read) = inode.state.lock().first_short_read_in(&pages) {
                // That read waits for the truncation's end. Its pages stay empty until then, so only the others need to go.
                left.extend([pages.start..read.start, read.end..pages.end]);
                break;
            }
            let pages = pages.clone();
            let is_dirty = move |file: &File| has_unsaved_pages(file, &pages);
            if kernel_cache.prober().with_file(inode.id, is_dirty).await != Some(false) {
                return false;
            }
        }
    }
    true
}
