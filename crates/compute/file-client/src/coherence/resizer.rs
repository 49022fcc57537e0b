//! Moves the kernel's size for a shared file up and down, so that no reader gets zeros that nobody wrote.
//!
//! Readers take no lock, and a `write` that holds the inode's lock may be waiting for their pages. So nothing here
//! waits for that lock. The rules are the [ceiling's](crate::inode::Ceiling).

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::inode::{Descent, Inode, SizePromise, State};
use crate::kernel_cache::prober::Readers;
use crate::kernel_cache::{KernelCache, WHOLE_FILE};

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const LOOK_PERIOD: Duration = Duration::from_millis(1);
/// A thread that has not run for this long is either starved, or dead but not yet reaped.
const STARVATION_TIME: Duration = Duration::from_secs(2);
/// A `write` through the cache waits no longer for a cut, which may be waiting for a page that it has locked. Its answer
/// makes void a descent that the kernel has yet to take. The [guard](super::truncations) lets no other fall within the write.
const CUT_TIMEOUT: Duration = Duration::from_millis(50);

/// What an answer to a thread that holds the inode's lock will make of the kernel's size.
#[derive(Clone, Copy)]
pub struct Growth {
    pub size: u64,
    pub thread: u32,
    /// Where a `write` through the cache began.
    pub cached_from: Option<u64>,
}

impl Growth {
    fn first_written_page(self) -> u64 {
        self.cached_from.map_or(WHOLE_FILE.end, |offset| offset / PAGE_BYTES * PAGE_BYTES)
    }
}

pub struct Resizer {
    kernel_cache: Arc<KernelCache>,
}

/// Until each is asleep, or has run for long enough to have left its call. Such a thread waits for nothing but a CPU.
pub(super) async fn outwait(threads: impl IntoIterator<Item = u32>) {
    let (mut threads, began) = (Readers::new(threads), Instant::now());
    while !threads.have_let_go() {
        if began.elapsed() > STARVATION_TIME {
            threads.keep_only_runnable();
        }
        tokio::time::sleep(LOOK_PERIOD).await;
    }
}

/// A new read of the pages may be waiting for us, and the drop for that read. But it also shows that they are gone.
async fn await_drop_unless(dropping: impl Future<Output = ()>, is_needless: impl Fn() -> bool) {
    let mut dropping = std::pin::pin!(dropping);
    while !is_needless() && tokio::time::timeout(LOOK_PERIOD, &mut dropping).await.is_err() {}
}

impl Resizer {
    pub fn new(kernel_cache: Arc<KernelCache>) -> Self {
        Self { kernel_cache }
    }

    /// A reader looks at the size only after its page has come (`mm/filemap.c`), so it could take padding for the new
    /// contents although that page has been dropped.
    pub async fn outwait_stragglers(inode: &Inode) {
        let (threads, ticket) = {
            let ceiling = &mut inode.state.lock().ceiling;
            (ceiling.stragglers(), ceiling.tick())
        };
        while !threads.is_empty() && inode.state.lock().ceiling.is_sending_padding() {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
        outwait(threads).await;
        inode.state.lock().ceiling.forget_stragglers(ticket);
    }

    /// Calls `work` when the kernel's size is not falling, and no reader has yet to notice that it has.
    pub async fn when_quiet<T>(inode: &Inode, work: impl FnOnce(&mut State) -> T) -> T {
        loop {
            let is_falling = {
                let mut state = inode.state.lock();
                if state.ceiling.is_quiet() {
                    return work(&mut state);
                }
                state.ceiling.is_falling()
            };
            if is_falling {
                tokio::time::sleep(LOOK_PERIOD).await;
            } else {
                Self::outwait_stragglers(inode).await;
            }
        }
    }

    /// Gives nothing if it would have to wait.
    pub fn try_to_promise(inode: &Arc<Inode>, growth: Growth) -> Option<SizePromise> {
        Self::promise_if(inode, growth, |state| state.ceiling.is_quiet())
    }

    fn promise_if(
        inode: &Arc<Inode>,
        growth: Growth,
        is_due: impl Fn(&State) -> bool,
    ) -> Option<SizePromise> {
        let mut state = inode.state.lock();
        state.ceiling.is_about_to_rise = false;
        let is_safe = !state.ceiling.has_zeros_below(growth.size, growth.first_written_page());
        (is_safe && is_due(&state)).then(|| SizePromise::make(inode, &mut state, growth.size, growth.thread))
    }

    /// Call it last of all before the answer.
    pub async fn promise(&self, inode: &Arc<Inode>, growth: Growth) -> SizePromise {
        let began = Instant::now();
        let is_late = || growth.cached_from.is_some() && began.elapsed() > CUT_TIMEOUT;
        let is_due = |state: &State| state.ceiling.is_quiet() || (state.ceiling.is_falling() && is_late());
        loop {
            if let Some(promise) = Self::promise_if(inode, growth, is_due) {
                return promise;
            }
            if inode.state.lock().ceiling.is_falling() && !is_late() {
                tokio::time::sleep(LOOK_PERIOD).await;
                continue;
            }
            Self::outwait_stragglers(inode).await;
            let end = growth.first_written_page();
            let blank = inode.state.lock().ceiling.blank_below(growth.size.min(end));
            if let Some(from) = blank {
                self.drop_some_blank_pages(inode, from..end).await;
            }
            inode.state.lock().ceiling.is_about_to_rise = true;
            let padding = || inode.state.lock().ceiling.padding_below(growth.size);
            while let Some(pages) = padding() {
                inode.state.lock().kernel_size.let_grow(growth.size);
                let dropping = self.kernel_cache.drop_outdated_pages(inode, pages.clone());
                await_drop_unless(dropping, || padding().as_ref() != Some(&pages)).await;
            }
            Self::outwait_stragglers(inode).await;
        }
    }

    /// It stops at a read that waits for the kernel's size, which may not fall until our answer. That read's pages are not blank.
    async fn drop_some_blank_pages(&self, inode: &Arc<Inode>, mut pages: Range<u64>) {
        {
            let mut state = inode.state.lock();
            match state.first_short_read_in(&pages) {
                Some(read) if read.start <= pages.start => {
                    let ticket = state.ceiling.tick();
                    return state.ceiling.end_drop(&read, ticket);
                }
                Some(read) => pages.end = read.start,
                None => {}
            }
        }
        let dropping = self.kernel_cache.drop_outdated_pages(inode, pages.clone());
        await_drop_unless(dropping, || inode.state.lock().first_short_read_in(&pages).is_some()).await;
    }

    /// Returns once the thread has taken the size that it has just been promised.
    pub async fn outwait_promise(inode: &Inode, thread: u32) {
        while inode.state.lock().ceiling.has_unsent_promise() {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
        outwait([thread]).await;
    }

    /// Brings the kernel's size down to the file's. That fails during a truncation, or a `write` through the cache that
    /// extends the file. It must not be dropped halfway.
    pub async fn shrink(&self, inode: &Arc<Inode>) {
        let (descent, promisee) = loop {
            {
                let mut state = inode.state.lock();
                let size = state.size().min(state.kernel_size.get());
                if size >= state.ceiling.size() {
                    return;
                }
                if let Some(begun) = state.ceiling.begin_descent(size) {
                    break begun;
                }
            }
            tokio::time::sleep(LOOK_PERIOD).await;
        };
        outwait(promisee).await;
        // The answer to a `getattr` may be on its way, with the size from before.
        self.kernel_cache.drop_attributes(inode);
        if self.kernel_cache.prober().ends_by(inode.id, descent.size).await {
            Self::end_descent(inode, descent, true);
        } else {
            self.cut(inode, descent).await;
        }
    }

    /// Call it before a `write` through the cache, once no truncation can follow. Then no cut will fall within it.
    pub async fn finish_shrinking(&self, inode: &Arc<Inode>) {
        let is_too_large = |state: &State| state.size() < state.kernel_size.get().min(state.ceiling.size());
        loop {
            if is_too_large(&inode.state.lock()) {
                self.shrink(inode).await;
            }
            {
                let state = inode.state.lock();
                if !is_too_large(&state) && !state.ceiling.is_falling() {
                    return;
                }
            }
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// Call it before a `write` through the cache. While the kernel may be dropping pages by itself, a page that is read during
    /// the write is taken to lack the write's bytes. If that is wrong, a store over them can be lost.
    pub async fn outwait_kernels_drops(&self, inode: &Inode, writer: u32) {
        let threads = inode.state.lock().exposure.dropping_threads();
        if threads.is_empty() || !inode.state.lock().handles.may_be_mapped() {
            return;
        }
        // The kernel now ignores the answers that it has yet to take.
        self.kernel_cache.drop_attributes(inode);
        outwait(threads.iter().copied().filter(|&thread| thread != writer)).await;
        for thread in threads.into_iter().filter(|&it| it == writer || !sk_fuse::waits_for_a_lock(it)) {
            inode.state.lock().exposure.forget_dropping_thread(thread);
        }
    }

    async fn cut(&self, inode: &Arc<Inode>, descent: Descent) {
        let Descent { size, .. } = descent;
        // The kernel would zero the rest of the last page in place, while somebody may be copying it.
        let is_needless = || {
            let state = inode.state.lock();
            size.is_multiple_of(PAGE_BYTES)
                || state.short_reads().iter().any(|read| read.contains(&size))
                || !state.ceiling.is_under_way(descent)
        };
        let last_page = size / PAGE_BYTES * PAGE_BYTES;
        await_drop_unless(
            self.kernel_cache.drop_pages(inode, last_page..last_page + PAGE_BYTES),
            is_needless,
        )
        .await;
        let before = inode.state.lock().twins.clock();

        inode.state.lock().ceiling.begin_cut();
        let prober = self.kernel_cache.prober();
        // It sets the size at once, and then waits for the pages of the reads that wait for that.
        let mut cutting = std::pin::pin!(prober.shrink_to(inode.id, descent));
        let mut is_over = false;
        while !is_over {
            is_over = tokio::time::timeout(LOOK_PERIOD, &mut cutting).await.is_ok();
            if inode.state.lock().ceiling.is_under_way(descent) && prober.ends_by(inode.id, size).await {
                Self::end_descent(inode, descent, true);
            }
        }
        Self::end_descent(inode, descent, false);
        let State { ceiling, twins, .. } = &mut *inode.state.lock();
        if ceiling.size() == size {
            // The kernel has removed these pages, and may put pages of zeros in their place.
            twins.remove_older(size.next_multiple_of(PAGE_BYTES)..WHOLE_FILE.end, before);
        }
        ceiling.note_truncation(size, None);
        ceiling.end_cut();
    }

    fn end_descent(inode: &Inode, descent: Descent, has_kernel_followed: bool) {
        let mut state = inode.state.lock();
        if state.ceiling.end_descent(descent, has_kernel_followed) {
            state.kernel_size.note_cut(descent.size);
        }
    }
}
