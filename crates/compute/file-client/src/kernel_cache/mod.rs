//! What the kernel caches of files: keeping its pages within the bound, and taking pages and attributes back.

pub mod absent_names;
pub mod budget;
mod direct_readers;
pub mod gate;
mod mapped_pages;
pub mod prober;
mod write_leases;

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::join;
use rustix::fs::{Advice, fadvise};
use sk_fuse::{Mount, PageCache, PageCacheLimits, ProbeState};
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{FileKind, InodeId};
use sk_storage_client::Session;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinHandle;

use crate::inode::{HeldLock, Inode, Inodes, Sharing, State};
use crate::kernel_cache::direct_readers::DirectReaders;
use crate::kernel_cache::gate::{Gate, STALL_TIME};
use crate::kernel_cache::mapped_pages::MappedPages;
use crate::kernel_cache::prober::Prober;

/// Set in the page cache's ledger on the entries that stand for a file's twins.
const TWIN_BIT: u64 = 1 << 63;
pub const WHOLE_FILE: Range<u64> = 0..i64::MAX as u64;
const LOOK_PERIOD: Duration = Duration::from_millis(5);
/// Where no probe can be made, a drop that sleeps through this many looks in a row is taken to wait for the write itself.
const UNPROBED_LOOKS: u32 = 100;
const LENDING_PERIOD: Duration = Duration::from_millis(20);
const STALLED_DROPS_MAX: usize = 4;
const PRUNE_BATCH: usize = 512;

pub struct KernelCache {
    session: Session,
    inodes: Arc<Inodes>,
    pages: Arc<PageCache>,
    /// Set if mapped pages are to be spared.
    mapped_pages: Arc<OnceLock<Arc<MappedPages>>>,
    notifiers: Arc<Notifiers>,
    prober: Arc<Prober>,
    gate: Arc<Gate>,
    runtime: Handle,
}

/// The way to the kernel, for each kind of mount.
#[derive(Default)]
struct Notifiers {
    shared: OnceLock<Notifier>,
    shared_channel: OnceLock<Weak<OwnedFd>>,
    scratch: OnceLock<Notifier>,
    has_pruned: AtomicBool,
    /// Set along with `mapped_pages`.
    direct_readers: OnceLock<DirectReaders>,
}

/// Does the `chore` after each `period` for which the `work` lasts. Neither holds the other up, and a chore is never cut short.
pub async fn repeat_during<T, Chore: Future<Output = ()>>(
    work: impl Future<Output = T>,
    period: Duration,
    chore: impl Fn() -> Chore,
) -> T {
    let end = Notify::new();
    let chores = async {
        while tokio::time::timeout(period, end.notified()).await.is_err() {
            chore().await;
        }
    };
    join(work.inspect(|_| end.notify_one()), chores).await.0
}

async fn drop_between_writes(
    gate: Arc<Gate>,
    notifiers: Arc<Notifiers>,
    inode: Arc<Inode>,
    range: Range<u64>,
) {
    let _pass = gate.pass(&inode, range.clone()).await;
    _ = notifiers.begin_drop(&inode, range).await;
}

/// On the evictor's thread, for which everybody waits.
fn evict(
    gate: &Arc<Gate>,
    notifiers: &Arc<Notifiers>,
    runtime: &Handle,
    inode: &Arc<Inode>,
    range: Range<u64>,
) {
    if inode.state.lock().attributes().kind == FileKind::Directory {
        // A listing's page is locked while it is copied to a job, which may be stalled.
        let (notifiers, inode) = (notifiers.clone(), inode.clone());
        runtime.spawn_blocking(move || notifiers.drop_pages(&inode, range));
    } else if let Some(_pass) = Gate::try_pass(inode, &range) {
        notifiers.drop_pages(inode, range);
    } else {
        // A `write` may stall too. Its file's pages then leave later, and reads of it are slowed meanwhile.
        let timeout = if Gate::is_stalled(inode) { Duration::ZERO } else { STALL_TIME };
        let dropping =
            runtime.spawn(drop_between_writes(gate.clone(), notifiers.clone(), inode.clone(), range));
        let (tell, dropped) = std::sync::mpsc::channel();
        runtime.spawn(async move { tell.send(dropping.await.is_ok()) });
        // After a timeout the drop goes on.
        _ = dropped.recv_timeout(timeout);
    }
}

impl KernelCache {
    pub fn start(session: Session, inodes: Arc<Inodes>, limits: PageCacheLimits) -> io::Result<Self> {
        let (notifiers, runtime) = (Arc::new(Notifiers::default()), Handle::current());
        let prober = Arc::new(Prober::default());
        let gate = Arc::new(Gate::new(prober.clone()));
        let mapped_pages = Arc::new(OnceLock::<Arc<MappedPages>>::new());
        let evict = {
            let (inodes, notifiers, gate, mapped_pages, runtime) =
                (inodes.clone(), notifiers.clone(), gate.clone(), mapped_pages.clone(), runtime.clone());
            move |key: u64, range| {
                let Ok(inode) = inodes.get(InodeId(key & !TWIN_BIT)) else { return };
                match mapped_pages.get().filter(|_| inode.state.lock().handles.may_be_mapped()) {
                    Some(mapped_pages) => mapped_pages.evict(inode.id, range),
                    None => evict(&gate, &notifiers, &runtime, &inode, range),
                }
            }
        };
        let pages = Arc::new(PageCache::start(limits, evict)?);
        Ok(Self { session, inodes, pages, mapped_pages, notifiers, prober, gate, runtime })
    }

    /// For a mount whose programs can read with `O_DIRECT`: see [`MappedPages`].
    pub fn spare_mapped_pages(&self) {
        let _runtime = self.runtime.enter();
        self.notifiers
            .direct_readers
            .get_or_init(|| DirectReaders::new(self.prober.clone(), self.runtime.clone()));
        self.mapped_pages.get_or_init(|| {
            MappedPages::start(self.session.clone(), self.inodes.clone(), self.prober.clone())
        });
    }

    /// Whether a drop of the file's pages could lose a direct read.
    pub fn may_have_pinned_pages(&self, inode: &Inode) -> bool {
        self.mapped_pages.get().is_some() && inode.state.lock().handles.may_be_mapped()
    }

    /// Call it before an answer for which the kernel drops all the file's pages by itself. The first `size` bytes still matter.
    pub async fn expect_kernels_drop(&self, inode: &Arc<Inode>, size: u64) {
        if size > 0 && self.may_have_pinned_pages(inode) {
            let (notifiers, inode) = (self.notifiers.clone(), inode.clone());
            let look =
                move || notifiers.direct_readers.get().map(|it| it.fail_if_pinnable(&inode, &(0..size)));
            _ = self.runtime.spawn_blocking(look).await;
        }
    }

    pub fn attach(&self, is_scratch: bool, mount: &Mount) -> io::Result<()> {
        if !is_scratch {
            _ = self.notifiers.shared_channel.set(mount.channel());
        }
        let slot = if is_scratch { &self.notifiers.scratch } else { &self.notifiers.shared };
        slot.set(mount.notifier()).map_err(|_| io::Error::other("a file client can be mounted only once"))
    }

    /// The bound, and each job's account.
    pub fn pages(&self) -> &PageCache {
        &self.pages
    }

    pub fn record(&self, state: &State, range: Range<u64>, with_twins: bool) {
        let id = state.attributes().inode;
        self.pages.record(state.owner(), id.0, range.clone());
        if with_twins {
            self.pages.record(state.owner(), id.0 | TWIN_BIT, range);
        }
    }

    /// The kernel has dropped `count` of its references to the inode.
    pub fn forget(&self, id: InodeId, count: u64) {
        self.inodes.forget(id, count, |inode| {
            self.pages.forget(id.0);
            self.pages.forget(id.0 | TWIN_BIT);
            // A file that a rename has replaced still has a link, as far as its attributes say.
            let is_gone = self.session.forget(id);
            let mut state = inode.state.lock();
            if is_gone || state.attributes().links == 0 {
                state.abandon();
            }
        });
    }

    /// Eviction has had to leave the file's pages alone, and the `write` that is to blame may be waiting for this read.
    pub async fn slow_down_if_stalled(inode: &Inode) {
        if Gate::is_stalled(inode) && inode.state.lock().waiters.awaited_passes() > STALLED_DROPS_MAX {
            tokio::time::sleep(STALL_TIME).await;
        }
    }

    pub async fn wait_for_room(&self) {
        if self.pages.is_full() {
            let pages = self.pages.clone();
            sk_colocation::unpin();
            _ = self.runtime.spawn_blocking(move || pages.wait_for_room()).await;
        }
    }

    /// It waits at the [`Gate`]. Once it has been polled, it goes on even if it is dropped.
    pub async fn drop_all_pages(&self, inode: &Arc<Inode>) {
        let (gate, notifiers) = (self.gate.clone(), self.notifiers.clone());
        sk_colocation::unpin();
        _ = self.runtime.spawn(drop_between_writes(gate, notifiers, inode.clone(), WHOLE_FILE)).await;
    }

    /// The same. A drop stops at each page that is being read, so the pages that nobody maps are evicted first.
    pub async fn drop_around_reads(&self, inode: &Arc<Inode>) {
        self.prober.with_file(inode.id, |file| Ok(fadvise(file, 0, None, Advice::DontNeed)?)).await;
        self.drop_all_pages(inode).await;
    }

    /// Returns once the kernel has sent us all that has been stored to the file's mappings.
    pub async fn collect_stores(&self, inode: &Arc<Inode>) {
        match self.mapped_pages.get() {
            Some(_) => self.write_back(inode).await,
            None => self.drop_all_pages(inode).await,
        }
    }

    /// The same, in large requests and leaving the pages in the cache. It takes longer to begin than a drop.
    pub async fn write_back(&self, inode: &Arc<Inode>) {
        if !self.try_to_write_back(inode).await {
            self.drop_all_pages(inode).await;
        }
    }

    /// Gives false if the file cannot be reached, as under a job's write lease.
    pub async fn try_to_write_back(&self, inode: &Inode) -> bool {
        sk_colocation::unpin();
        self.prober.with_file(inode.id, |file| sk_sys::write_back::complete(file.as_fd())).await.is_some()
    }

    /// Has a touch take the inode's lock, and wait. Gives nothing if no touch can be made.
    pub async fn hold_lock(self: &Arc<Self>, inode: &Arc<Inode>) -> Option<HeldLock> {
        let (tell, held) = oneshot::channel();
        let is_first = inode.state.lock().waiters.await_lock(tell);
        if is_first {
            let (this, inode) = (self.clone(), inode.clone());
            self.runtime.spawn(async move {
                let _turn = inode.touching.lock().await;
                if inode.state.lock().waiters.is_lock_awaited() && !this.touch(&inode).await {
                    inode.state.lock().waiters.take_lock_waiters();
                }
            });
        }
        held.await.ok()
    }

    /// For a touch. Returns when those who waited for the lock are done with it.
    pub async fn lend_lock(inode: &Inode) {
        let (held, mut released) = mpsc::channel(1);
        for waiter in inode.state.lock().waiters.take_lock_waiters() {
            _ = waiter.send(held.clone());
        }
        drop(held);
        released.recv().await;
    }

    /// For any other request for which the kernel holds the lock, outside a `write`.
    pub async fn lend_lock_during<T>(inode: &Inode, work: impl Future<Output = T>) -> T {
        // The work goes on meanwhile, since the borrower may need what it holds.
        repeat_during(work, LENDING_PERIOD, || Self::lend_lock(inode)).await
    }

    /// For a request that keeps writes out itself. Once it has been polled, it goes on even if it is dropped.
    pub async fn drop_pages(&self, inode: &Arc<Inode>, range: Range<u64>) {
        sk_colocation::unpin();
        _ = self.notifiers.begin_drop(inode, range).await;
    }

    /// The same, but pages that a direct read may have pinned stay if they are still right.
    pub async fn drop_outdated_pages(&self, inode: &Arc<Inode>, range: Range<u64>) {
        let Some(mapped_pages) =
            self.mapped_pages.get().filter(|_| self.may_have_pinned_pages(inode)).cloned()
        else {
            return self.drop_pages(inode, range).await;
        };
        let (notifiers, inode) = (self.notifiers.clone(), inode.clone());
        inode.drops.send_modify(|drops| drops.under_way += 1);
        let dropping = async move {
            let ticket = inode.state.lock().ceiling.tick();
            let outdated = mapped_pages.find_outdated(&inode, range.clone()).await;
            for pages in outdated.unwrap_or_else(|| vec![range.clone()]) {
                _ = notifiers.begin_drop(&inode, pages).await;
            }
            let mut state = inode.state.lock();
            let size = state.size().max(state.kernel_size.get());
            state.ceiling.end_check(&range, size, ticket);
            inode.drops.send_modify(|drops| drops.under_way -= 1);
        };
        sk_colocation::unpin();
        _ = self.runtime.spawn(dropping).await;
    }

    /// Leaves no page of an older version in the whole file. It waits at the [`Gate`].
    pub async fn drop_all_outdated_pages(self: &Arc<Self>, inode: &Arc<Inode>) {
        let (this, inode) = (self.clone(), inode.clone());
        let dropping = async move {
            let _pass = this.gate.pass(&inode, WHOLE_FILE).await;
            this.drop_outdated_pages(&inode, WHOLE_FILE).await;
        };
        sk_colocation::unpin();
        _ = self.runtime.spawn(dropping).await;
    }

    /// For writes that will never be committed, and are no longer pending. Nothing else would take them from a reader's mapping.
    pub fn drop_lost_bytes(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        state.distrust_cache();
        if inode.is_shared() && state.handles.readers() > state.runners.count() {
            let (this, inode) = (self.clone(), inode.clone());
            self.runtime.spawn(async move { this.drop_all_outdated_pages(&inode).await });
        }
    }

    /// See [`Prober::touch`]. Call it with the inode's turn to be touched.
    pub async fn touch(&self, inode: &Inode) -> bool {
        self.gate.touch(inode).await
    }

    pub fn gate(&self) -> &Arc<Gate> {
        &self.gate
    }

    pub fn prober(&self) -> &Prober {
        &self.prober
    }

    /// If the kernel has only the write's part of a page, that is not stale, and stays locked until we answer. Nothing in
    /// the request says so, but a probe does. A drop that is merely slow is waited for, however long it takes.
    pub async fn drop_unless_locked_for_write(&self, inode: &Arc<Inode>, page: Range<u64>) {
        let (offset, thread) = (page.start, Arc::new(OnceLock::new()));
        let of_drop = thread.clone();
        sk_colocation::unpin();
        let mut dropping = self
            .notifiers
            .begin_drop_after(inode, page, move || _ = of_drop.set(sk_colocation::this_thread()));
        let (mut probe, mut looks) = (None, 0);
        while looks < UNPROBED_LOOKS && tokio::time::timeout(LOOK_PERIOD, &mut dropping).await.is_err() {
            let probe = probe.get_or_insert_with(|| self.prober.probe(inode.id, offset));
            let is_busy = inode.state.lock().exposure.is_busy(offset / PAGE_BYTES as u64);
            let is_asleep = || thread.get().is_some_and(|&thread| !sk_colocation::is_runnable(thread));
            looks = match (!is_busy, probe.state()) {
                (true, ProbeState::Blocked | ProbeState::BeyondEnd) => return,
                (true, ProbeState::Abandoned) if is_asleep() => looks + 1,
                _ => 0,
            };
        }
    }

    /// Gives the kernel a larger size for a shared file, with no page dropped. Call it with the inode's lock held.
    pub async fn raise_size(&self, inode: &Inode, size: u64) {
        let Some(channel) = self.notifiers.shared_channel.get().and_then(Weak::upgrade) else { return };
        self.record(&inode.state.lock(), size - 1..size, false);
        let id = inode.id;
        sk_colocation::unpin();
        let mut raising =
            self.runtime.spawn_blocking(move || sk_sys::fuse_size::raise(channel.as_fd(), id.0, size));
        // Once the size has risen, the call may wait for a page whose write-back waits for our caller.
        while tokio::time::timeout(LOOK_PERIOD, &mut raising).await.is_err()
            && self.prober.kernel_size(id).await != Some(size)
        {}
    }

    /// Never waits.
    pub fn drop_attributes(&self, inode: &Inode) {
        self.notifiers.invalidate(inode, -1, 0);
    }

    /// Drops a name in the root of a mount, in the background. The kernel then forgets what is below it, and frees the pages.
    pub fn drop_top_name(&self, sharing: Sharing, name: String) {
        let mount = if sharing == Sharing::Shared { &self.notifiers.shared } else { &self.notifiers.scratch };
        if let Some(notifier) = mount.get().cloned() {
            self.runtime.spawn_blocking(move || notifier.inval_entry(INodeNo::ROOT, name.as_ref()));
        }
    }

    /// Returns once the kernel has dropped the name.
    pub async fn drop_name_now(&self, is_scratch: bool, folder: INodeNo, name: std::ffi::OsString) {
        let mount = if is_scratch { &self.notifiers.scratch } else { &self.notifiers.shared };
        if let Some(notifier) = mount.get().cloned().filter(|_| !name.is_empty()) {
            _ = self.runtime.spawn_blocking(move || notifier.inval_entry(folder, &name)).await;
        }
    }

    /// Asks the kernel to forget those of the inodes that are not in use, in the background.
    pub fn prune(&self, inodes: Vec<Arc<Inode>>) {
        let (shared, scratch): (Vec<_>, Vec<_>) = inodes.into_iter().partition(|inode| inode.is_shared());
        for inodes in [shared, scratch] {
            let Some(notifier) = inodes.first().and_then(|inode| self.notifiers.of(inode)).cloned() else {
                continue;
            };
            let numbers: Vec<_> = inodes.iter().map(|inode| INodeNo(inode.id.0)).collect();
            // A kernel before 6.18 refuses, and forgets inodes only when it is short of memory.
            let notifiers = self.notifiers.clone();
            self.runtime.spawn_blocking(move || {
                let pruned = numbers.chunks(PRUNE_BATCH).try_for_each(|batch| notifier.prune(batch));
                notifiers.has_pruned.fetch_or(pruned.is_ok(), Ordering::Relaxed);
            });
        }
    }

    pub fn has_pruned(&self) -> bool {
        self.notifiers.has_pruned.load(Ordering::Relaxed)
    }
}

impl Notifiers {
    fn of(&self, inode: &Inode) -> Option<&Notifier> {
        match inode.sharing {
            Sharing::Shared => self.shared.get(),
            Sharing::Scratch(_) => self.scratch.get(),
        }
    }

    /// On another thread. No `write` begins meanwhile.
    fn begin_drop(self: &Arc<Self>, inode: &Arc<Inode>, range: Range<u64>) -> JoinHandle<()> {
        self.begin_drop_after(inode, range, || ())
    }

    fn begin_drop_after(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        range: Range<u64>,
        first: impl FnOnce() + Send + 'static,
    ) -> JoinHandle<()> {
        let (notifiers, inode) = (self.clone(), inode.clone());
        inode.drops.send_modify(|drops| drops.under_way += 1);
        tokio::task::spawn_blocking(move || {
            first();
            notifiers.drop_pages(&inode, range);
            inode.drops.send_modify(|drops| drops.under_way -= 1);
        })
    }

    /// Has the kernel write dirty pages and drop them all, and the attributes too. It waits for page locks,
    /// and so for our own reads and writes: never call it from a thread that serves them.
    fn drop_pages(&self, inode: &Arc<Inode>, range: Range<u64>) {
        let (before, ticket, paddings) = {
            let mut state = inode.state.lock();
            (state.twins.clock(), state.exposure.begin_drop(), state.ceiling.tick())
        };
        let invalidate = |range: Range<u64>| {
            self.invalidate(inode, range.start as i64, (range.end.min(WHOLE_FILE.end) - range.start) as i64)
        };
        match self.direct_readers.get().filter(|_| inode.state.lock().handles.may_be_mapped()) {
            Some(direct_readers) => {
                direct_readers.remove_pages(inode, range.clone(), invalidate);
                // Reclaim leaves the attributes.
                self.invalidate(inode, -1, 0);
            }
            None => invalidate(range.clone()),
        }
        let mut state = inode.state.lock();
        state.exposure.end_drop(&range, ticket);
        state.ceiling.end_drop(&range, paddings);
        state.twins.remove_older(range, before);
    }

    fn invalidate(&self, inode: &Inode, offset: i64, length: i64) {
        if let Some(notifier) = self.of(inode)
            && let Err(error) = notifier.inval_inode(INodeNo(inode.id.0), offset, length)
        {
            tracing::debug!(%error, "the mount is gone, and its cache with it");
        }
    }
}
