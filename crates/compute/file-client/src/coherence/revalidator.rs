//! Keeps the kernel's copy of a shared file's size, mode and pages in step with what we know.
//!
//! The kernel cannot be relied on to take attributes from a lookup or a `getattr`. It discards an answer that a write has
//! overtaken, and it applies the others with no lock: a larger size then shows the zeros behind its old last page, and a
//! count of links is lowered again by an `unlink` that is still on its way out (`fs/fuse/inode.c`, `fs/fuse/dir.c`).
//!
//! So we have it discard those answers, which `stat` passes on all the same. What it believes changes only in the
//! answer to a `setattr`, which it always takes, and for which it holds the inode's lock. When its copy is out of date, a
//! thread of ours [touches](crate::kernel_cache::prober::Prober::touch) the inode to bring one about.
//!
//! A folder has no size to keep, and its callers often hold its lock. Its permissions [are updated](folder_access) without a touch.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::MutexGuard;
use sk_protocol::storage::{Attributes, FileKind, InodeId};

use crate::Result;
use crate::callers::system_calls;
use crate::coherence::resizer::{Resizer, outwait};
use crate::coherence::{folder_access, pinned_pages};
use crate::commit::Committer;
use crate::inode::{Inode, Inodes, SizePromise, State};
use crate::kernel_cache::gate::Gate;
use crate::kernel_cache::prober::Resize;
use crate::kernel_cache::{KernelCache, WHOLE_FILE};

/// For a request whose sender may itself hold the inode's lock. After this long the kernel gets an ordinary answer.
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

/// For a sender that holds the lock in some other call than `lseek`, and needs no size.
const GATE_TIMEOUT: Duration = Duration::from_millis(500);

pub type Answer = (Attributes, Option<SizePromise>);

pub struct Revalidator {
    inodes: Arc<Inodes>,
    pub(super) kernel_cache: Arc<KernelCache>,
    pub(super) committer: Arc<Committer>,
    resizer: Arc<Resizer>,
}

fn has_current_access(state: &State) -> bool {
    state.kernel_copy.has_permissions_of(&state.attributes())
        && state.kernel_copy.has_links_of(&state.attributes())
}

/// The file may have shrunk since they were chosen, and its pages been read again.
fn within_ceiling(state: &State, attributes: Attributes) -> Attributes {
    Attributes { size: attributes.size.min(state.ceiling.size()), ..attributes }
}

/// The answer to a folder's `setattr`.
fn force_on_folder(folder: &Arc<Inode>, thread: u32) -> Answer {
    let mut state = folder.state.lock();
    let attributes = state.visible_attributes();
    state.folder_permissions.note_forced((&attributes).into(), thread);
    (attributes, Some(SizePromise::make(folder, &mut state, attributes.size, thread)))
}

fn may_raise_by_notice(state: &State, size: u64) -> bool {
    !state.ceiling.is_falling() && size <= state.ceiling.size().min(state.size())
}

impl Revalidator {
    pub fn new(
        inodes: Arc<Inodes>,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        resizer: Arc<Resizer>,
    ) -> Self {
        Self { inodes, kernel_cache, committer, resizer }
    }

    /// Returns once the kernel has the size, pages and permissions that we knew at the call. It waits for the inode's lock.
    pub async fn revalidate(&self, inode: &Arc<Inode>) {
        self.touch_unless(inode, State::kernel_is_current).await;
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
        if inode.is_folder() {
            // Each check of its permissions is preceded by a `getattr`, which tries again.
            _ = folder_access::update(&self.kernel_cache, inode).await;
        } else if !self.kernel_cache.touch(inode).await {
            // The kernel has forgotten the inode, or we lack the right to touch it. So the drop must not wait for a touch.
            let _locked = Gate::note_locked(inode);
            self.drop_outdated_pages(inode).await;
        }
    }

    /// Returns once a touch that began after the call has ended, or the kernel is up to date. If this is dropped, that
    /// touch goes on, so however many give up, at most one is left waiting.
    async fn try_to_revalidate(self: &Arc<Self>, inode: &Arc<Inode>) {
        let turn = inode.touching.clone().lock_owned().await;
        if !inode.state.lock().kernel_is_current() {
            let (this, inode) = (self.clone(), inode.clone());
            _ = tokio::spawn(async move {
                this.touch(&inode).await;
                drop(turn);
            })
            .await;
        }
    }

    /// The kernel's size is too large. Never waits.
    pub fn correct_size(self: &Arc<Self>, inode: &Arc<Inode>) {
        if !inode.state.lock().ceiling.is_descending() {
            let (resizer, inode) = (self.resizer.clone(), inode.clone());
            tokio::spawn(async move { resizer.shrink(&inode).await });
        }
        // An append that has begun raises it again, and so does the next, until a touch comes between.
        _ = self.try_to_revalidate(inode).now_or_never();
    }

    /// The answer to a lookup that has found these attributes. The size can wait for an `open`.
    pub async fn for_lookup(self: &Arc<Self>, found: Attributes) -> Result<Attributes> {
        let inode = self.inodes.get(found.inode)?;
        if found.kind == FileKind::Directory && inode.is_shared() {
            // If the kernel has no inode, it makes one from this answer, and asks again before it checks permissions.
            _ = folder_access::update(&self.kernel_cache, &inode).await;
            return Ok(folder_access::answer(&mut inode.state.lock()));
        }
        self.touch_unless(&inode, has_current_access).await;
        Ok(self.for_show(&inode))
    }

    /// The answer to a `getattr`. If it names a handle, its thread may be in `lseek` and hold the inode's lock.
    pub async fn for_getattr(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        thread: u32,
        names_a_handle: bool,
    ) -> Result<Attributes> {
        if inode.is_shared() && inode.is_folder() {
            folder_access::update(&self.kernel_cache, inode).await?;
            return Ok(folder_access::answer(&mut inode.state.lock()));
        }
        Ok(self.for_getattr_of_file(inode, thread, names_a_handle).await)
    }

    async fn for_getattr_of_file(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        thread: u32,
        names_a_handle: bool,
    ) -> Attributes {
        if !inode.is_shared() || inode.state.lock().kernel_is_current() {
            return self.for_show(inode);
        }
        // With no writer and no touch, a new size can neither be overtaken nor cut off a write.
        if !names_a_handle || inode.state.lock().handles.has_writer() || inode.touching.try_lock().is_err() {
            // After a timeout we do without the inode's lock.
            _ = tokio::time::timeout(LOCK_TIMEOUT, self.try_to_revalidate(inode)).await;
            if inode.state.lock().kernel_is_current() {
                return self.for_show(inode);
            }
        }
        let may_be_written = {
            let state = inode.state.lock();
            state.handles.may_be_mapped() || !state.cached_writes.is_idle()
        };
        let locked = match may_be_written {
            false if names_a_handle => {
                // The drop of outdated pages makes our answer void, so a `read` would stop at the old size.
                self.try_to_grow(inode).await;
                None
            }
            false => None,
            true if names_a_handle && system_calls::is_seeking(thread).await => {
                Some(Gate::note_locked(inode))
            }
            true => {
                // The kernel drops all pages when an answer changes its size, and would not wait for a write.
                self.try_to_grow(inode).await;
                return self.for_show(inode);
            }
        };
        let attributes = self.drop_outdated_pages(inode).await;
        let attributes = Resizer::when_quiet(inode, |state| {
            state.kernel_copy.forget();
            // No write can begin until a thread that has the inode's lock has dropped the pages.
            if locked.is_none() {
                state.exposure.note_unexpected_size(thread);
            }
            within_ceiling(state, attributes)
        })
        .await;
        _ = self.try_to_revalidate(inode).now_or_never();
        attributes
    }

    /// Returns once the kernel has no page of an older version than we knew at the call. It does without the inode's
    /// lock, whose holder may be waiting for another node.
    pub async fn refresh_pages(self: &Arc<Self>, inode: &Arc<Inode>) {
        if !inode.state.lock().kernel_is_current() {
            // After a timeout we do without the inode's lock.
            _ = tokio::time::timeout(LOCK_TIMEOUT, self.try_to_revalidate(inode)).await;
        }
        if !inode.state.lock().kernel_is_current() {
            self.drop_outdated_pages(inode).await;
            _ = self.try_to_revalidate(inode).now_or_never();
        }
    }

    /// Like [`Self::refresh_pages`], but the kernel's size also covers that version. A mapping gives `SIGBUS` beyond that size.
    pub async fn refresh_pages_and_size(self: &Arc<Self>, inode: &Arc<Inode>) {
        let without_lock = async {
            loop {
                tokio::time::sleep(LOCK_TIMEOUT).await;
                let is_resizing = inode.state.lock().mapping.is_resizing();
                let grow = || tokio::spawn(self.clone().grow_between_writes(inode.clone()));
                let is_truncating = is_resizing && !*inode.is_extending.lock().await;
                if !is_truncating && grow().await.is_ok_and(|has_grown| has_grown) {
                    return;
                }
            }
        };
        if !inode.state.lock().kernel_is_current() {
            tokio::select! {
                () = self.try_to_revalidate(inode) => {}
                () = without_lock => self.try_to_revalidate(inode).now_or_never().unwrap_or(()),
            }
        }
    }

    async fn try_to_grow(self: &Arc<Self>, inode: &Arc<Inode>) {
        let growing = tokio::spawn(self.clone().grow_between_writes(inode.clone()));
        // After a timeout the kernel keeps its old size until the write under way has ended. An `open` or a lock waits for that.
        _ = tokio::time::timeout(GATE_TIMEOUT, growing).await;
    }

    /// Says whether the kernel has the size.
    async fn grow_between_writes(self: Arc<Self>, inode: Arc<Inode>) -> bool {
        let size = self.drop_outdated_pages(&inode).await.size;
        let prober = self.kernel_cache.prober();
        if prober.kernel_size(inode.id).await >= Some(size) {
            return true;
        }
        if let is_extending = inode.is_extending.lock().await
            && *is_extending
        {
            // The kernel ignores the answer to a `getattr` meanwhile.
            let is_safe = may_raise_by_notice(&inode.state.lock(), size);
            if is_safe {
                pinned_pages::size_for_change(&self.kernel_cache, &inode, size).await;
            }
            return is_safe;
        }
        self.grow_unless_held_up(&inode, size).await
    }

    /// The kernel can hold our `getattr` up until a `write` that extends the file is over, and that waits for our pass.
    /// We cannot tell such a `write` from its requests. So the pass is given back, once no late answer can change the size.
    async fn grow_unless_held_up(&self, inode: &Arc<Inode>, size: u64) -> bool {
        let (pass, prober) =
            (self.kernel_cache.gate().pass(inode, WHOLE_FILE).await, self.kernel_cache.prober());
        let mut growing = std::pin::pin!(prober.grow_to(inode.id, size));
        loop {
            match tokio::time::timeout(LOCK_TIMEOUT, &mut growing).await {
                Ok(has_grown) => return has_grown,
                Err(_) if inode.state.lock().cached_writes.is_idle() => {}
                Err(_) => break,
            }
        }
        let answered = inode.state.lock().cached_writes.forbid_growth();
        outwait(answered).await;
        // With the new size it goes on to drop pages, which needs the pass.
        let _pass = (prober.kernel_size(inode.id).await >= Some(size)).then_some(pass);
        let has_grown = growing.await;
        inode.state.lock().cached_writes.allow_growth();
        has_grown
    }

    /// The answer to a `getattr` of one of our own threads.
    pub fn for_own_thread(&self, inode: &Inode, thread: u32) -> Attributes {
        let mut state = inode.state.lock();
        let attributes = state.visible_attributes();
        if attributes.kind == FileKind::Directory {
            return folder_access::answer(&mut state);
        }
        match self.kernel_cache.prober().resize_of(thread) {
            Some(Resize::Up(size)) if !state.ceiling.is_falling() && state.cached_writes.allows_growth() => {
                state.cached_writes.note_growth(thread, |other| self.kernel_cache.prober().is_probing(other));
                return within_ceiling(&state, Attributes { size, ..attributes });
            }
            Some(Resize::Down(descent)) if state.ceiling.is_under_way(descent) => {
                state.kernel_copy.forget();
                state.exposure.note_unexpected_size(thread);
                return Attributes { size: descent.size, ..attributes };
            }
            // The kernel then ignores the answer, in which a new size would have it drop the file's pages.
            _ => MutexGuard::unlocked(&mut state, || self.kernel_cache.drop_attributes(inode)),
        }
        attributes
    }

    /// Attributes for an answer that is to change nothing in the kernel's copy of a file. Never waits.
    pub fn for_show(&self, inode: &Inode) -> Attributes {
        let (attributes, was_linked) = {
            let state = inode.state.lock();
            (state.visible_attributes(), state.was_linked())
        };
        // Of a scratch file, only the count of links can go wrong.
        if (inode.is_shared() || was_linked) && attributes.kind != FileKind::Directory {
            // This makes void every answer to a request that has been sent.
            self.kernel_cache.drop_attributes(inode);
        }
        attributes
    }

    /// The answer to the `setattr` of a touch.
    pub async fn for_touch(&self, id: InodeId, thread: u32) -> Result<Answer> {
        let inode = self.inodes.get(id)?;
        inode.state.lock().ceiling.note_promises_kept();
        let _locked = Gate::note_locked(&inode);
        self.committer.note_end_of_write(&inode);
        KernelCache::lend_lock(&inode).await;
        if inode.is_folder() {
            return Ok(force_on_folder(&inode, thread));
        }
        let attributes = self.catch_up(&inode).await;
        let answer = |state: &mut State| {
            let attributes = within_ceiling(state, attributes);
            state.offer_to_kernel(&attributes);
            // Somebody who could not wait for the lock may have begun to drop pages for a later version.
            if attributes.size != state.size() || inode.revalidating.try_lock().is_err() {
                state.kernel_copy.forget();
            }
            (attributes, Some(SizePromise::make(&inode, state, attributes.size, thread)))
        };
        Ok(Resizer::when_quiet(&inode, answer).await)
    }

    /// The answer to a program's `setattr` or `link`, for which the kernel holds the inode's lock too.
    pub async fn for_change(
        self: &Arc<Self>,
        changed: Attributes,
        is_truncation: bool,
        thread: u32,
    ) -> Result<Answer> {
        let inode = self.inodes.get(changed.inode)?;
        if !inode.is_shared() {
            return Ok((changed, None));
        }
        if inode.is_folder() {
            return Ok(force_on_folder(&inode, thread));
        }
        let answer = |state: &mut State, attributes: Attributes| {
            state.note_kernel_size(attributes.size);
            // We never learn when the kernel has taken it in.
            if !state.kernel_copy.has_permissions_of(&attributes) || attributes.size > state.size() {
                state.kernel_copy.forget();
            } else if !state.kernel_copy.has_links_of(&attributes) {
                state.kernel_copy.forget_links();
            }
            (attributes, Some(SizePromise::make(&inode, state, attributes.size, thread)))
        };
        if is_truncation {
            // If this gives no size, the kernel is left to drop all pages, as it does when our answer changes its size.
            let size = pinned_pages::size_for_truncation(&self.kernel_cache, &inode, changed.size).await;
            if size.is_none() {
                self.kernel_cache.expect_kernels_drop(&inode, changed.size).await;
                pinned_pages::raise_before_extension(&self.kernel_cache, &inode, changed.size).await;
            }
            let mut state = inode.state.lock();
            if size.is_none() && changed.size < state.ceiling.size() {
                state.ceiling.note_truncation(changed.size, Some(thread));
            }
            let size = size.unwrap_or(changed.size);
            state.note_answer_to_truncation(size);
            let answer = answer(&mut state, Attributes { size, ..changed });
            if size > changed.size {
                state.kernel_copy.forget();
                let (this, inode) = (self.clone(), inode.clone());
                tokio::spawn(async move { this.revalidate(&inode).await });
            }
            return Ok(answer);
        }
        let attributes = self.catch_up(&inode).await;
        Ok(Resizer::when_quiet(&inode, |state| answer(state, within_ceiling(state, attributes))).await)
    }

    /// With the inode's lock held.
    async fn catch_up(&self, inode: &Arc<Inode>) -> Attributes {
        let (has_misplaced_appends, may_grow) = {
            let state = inode.state.lock();
            let is_being_read = state.handles.is_open() && state.attributes().kind == FileKind::Regular;
            (
                state.has_outdated_pages() && state.pending.has_appends(),
                is_being_read && !state.kernel_is_current(),
            )
        };
        if has_misplaced_appends {
            // Only then is the size known.
            self.committer.commit_all(inode).await;
        }
        let size_before = inode.state.lock().kernel_size.get();
        let mut attributes = self.drop_outdated_pages(inode).await;
        if may_grow || attributes.size > size_before {
            // If a `setattr` makes the file longer, the kernel takes the new part for a hole, and zeroes it in its old
            // last page. That may have been read again by now.
            let has_grown = self.kernel_cache.prober().grow_to(inode.id, attributes.size).await;
            let would_be_zeroed = !has_grown && {
                let state = inode.state.lock();
                state.mapping.is_claimed() && may_raise_by_notice(&state, attributes.size)
            };
            if would_be_zeroed || self.kernel_cache.may_have_pinned_pages(inode) {
                attributes.size =
                    pinned_pages::size_for_change(&self.kernel_cache, inode, attributes.size).await;
            }
        }
        inode.state.lock().exposure.settle();
        attributes
    }

    /// Gives attributes whose size is safe for the kernel to take: it has no page of an older version.
    async fn drop_outdated_pages(&self, inode: &Arc<Inode>) -> Attributes {
        let _turn = inode.revalidating.lock().await;
        if self.kernel_cache.may_have_pinned_pages(inode) && inode.state.lock().may_await_own_commit() {
            inode.outwait_own_commits().await;
        }
        let has_shrunk = {
            let state = inode.state.lock();
            state.size() < state.kernel_size.get()
        };
        if has_shrunk {
            self.resizer.shrink(inode).await;
        }
        #[expect(clippy::result_large_err, reason = "the attributes are an answer as usual as the size")]
        let begin = |state: &mut State| {
            let size = state.size();
            state.kernel_size.let_grow(size);
            state.ceiling.raise(size);
            if !state.has_outdated_pages() && !state.ceiling.has_zeros_below(size, size) {
                return Err(state.visible_attributes());
            }
            state.begin_dropping_outdated_pages();
            Ok(size)
        };
        let size = match Resizer::when_quiet(inode, begin).await {
            Ok(size) => size,
            Err(current) => return current,
        };
        self.kernel_cache.drop_all_outdated_pages(inode).await;
        let mut state = inode.state.lock();
        state.end_dropping_outdated_pages();
        let newest = state.visible_attributes();
        let size = if state.has_outdated_pages() { size } else { newest.size };
        state.kernel_size.let_grow(size);
        Attributes { size, ..newest }
    }
}
