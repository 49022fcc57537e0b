//! The threads that make calls on our own mount, to touch an inode or read for a [`Probe`], and the readers that a probe
//! must outwait.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::AtomicU32;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::Builder;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FlockOperation, Mode, OFlags, StatxFlags, chownat, flock, openat, statx};
use rustix::io::{Errno, retry_on_intr};
use sk_fuse::{Probe, Whereabouts, time_if_runnable};
use sk_protocol::storage::{InodeId, Name};
use sk_sys::descriptors::spawn_apart;
use sk_sys::file_handle::{locate_fuse_inode, open_fuse_inode};
use tokio::sync::oneshot;

use crate::inode::Descent;
use crate::inode::folder_permissions::Permissions;
use crate::kernel_cache::write_leases::{Leases, open_or_borrow};

/// A reader unlocks its pages as soon as it runs again, and long before it has used this much of a CPU.
const TIME_TO_UNLOCK: Duration = Duration::from_millis(10);
const RESIZE_ATTEMPTS: u32 = 20;
const LOOKUP_INTERVAL: Duration = Duration::from_millis(1);
const LOOKUP_INTERVAL_MAX: Duration = Duration::from_millis(20);
/// A lookup that moves a folder needs a lock that every rename between folders holds, and a rename can wait for a lease to run out.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(60);

type FlockOrder = (FlockOperation, Sender<io::Result<()>>);
type Order = Box<dyn FnOnce(Whereabouts) + Send>;

/// What a thread's `getattr` is to make of the kernel's size.
#[derive(Clone, Copy)]
pub enum Resize {
    Down(Descent),
    Up(u64),
}

#[derive(Default)]
pub struct Prober {
    orders: OnceLock<Sender<Order>>,
    /// The inode that the kernel calls 1.
    top: OnceLock<InodeId>,
    device: OnceLock<u64>,
    /// See [`open_or_borrow`].
    last_lease_taker: Arc<AtomicU32>,
    threads: Arc<Mutex<HashMap<u32, Option<Resize>>>>,
    /// Each lookup that waits for a rename has a reference.
    held_up_lookups: Arc<()>,
}

impl Prober {
    /// For the mount at `mount` in the calling thread's namespace, which the threads inherit.
    pub fn start(&self, mount: Whereabouts, top: InodeId) -> io::Result<()> {
        _ = self.top.set(top);
        _ = self.device.set(rustix::fs::makedev(mount.device.0, mount.device.1));
        let (sender, orders) = mpsc::channel::<Order>();
        Builder::new().name("fuse-prober".into()).spawn(move || {
            for (order, mount) in orders.into_iter().zip(std::iter::repeat(mount)) {
                _ = Builder::new().name("fuse-prober".into()).spawn(move || order(mount));
            }
        })?;
        _ = self.orders.set(sender);
        Ok(())
    }

    pub fn has_started(&self) -> bool {
        self.orders.get().is_some()
    }

    /// No answer to such a thread may have pages dropped, which would wait for the very lock that it asks about.
    pub fn is_probing(&self, thread: u32) -> bool {
        self.threads.lock().contains_key(&thread)
    }

    /// The mount's, once it has been started.
    pub fn device(&self) -> Option<u64> {
        self.device.get().copied()
    }

    /// What the kernel calls a shared inode.
    pub fn number_of(&self, inode: InodeId) -> INodeNo {
        if self.top.get() == Some(&inode) { INodeNo::ROOT } else { INodeNo(inode.0) }
    }

    pub fn resize_of(&self, thread: u32) -> Option<Resize> {
        self.threads.lock().get(&thread).copied().flatten()
    }

    /// Says whether the kernel's size for the file is at most `end`, as far as we can tell.
    pub async fn ends_by(&self, inode: InodeId, end: u64) -> bool {
        self.kernel_size(inode).await.is_none_or(|size| size <= end)
    }

    pub async fn kernel_size(&self, inode: InodeId) -> Option<u64> {
        self.with_size(inode, |size, _| size).await.ok()
    }

    /// Has the kernel take a smaller size by asking for it, which unlike a touch needs no lock.
    pub async fn shrink_to(&self, inode: InodeId, descent: Descent) {
        self.resize(inode, Resize::Down(descent), move |size| size > descent.size).await;
    }

    /// The same for a larger size. No write may be under way. Says whether the kernel has taken it.
    pub async fn grow_to(&self, inode: InodeId, goal: u64) -> bool {
        self.resize(inode, Resize::Up(goal), move |size| size < goal).await
    }

    async fn resize(
        &self,
        inode: InodeId,
        how: Resize,
        is_due: impl Fn(u64) -> bool + Send + 'static,
    ) -> bool {
        let resized = self.with_size(inode, move |mut size, resize| {
            // An answer that we make void for somebody else takes this one with it.
            for _ in 0..RESIZE_ATTEMPTS {
                if is_due(size) {
                    size = resize(how);
                }
            }
            !is_due(size)
        });
        resized.await == Ok(true)
    }

    /// `work` is given the kernel's size, and a way to change it that gives the result.
    fn with_size<T: Send + 'static>(
        &self,
        inode: InodeId,
        work: impl FnOnce(u64, &dyn Fn(Resize) -> u64) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let threads = self.threads.clone();
        self.on_own_thread(move |root| {
            let file = locate_fuse_inode(root.as_fd(), inode.0)?;
            let look = |how| statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE);
            let size = || look(AtFlags::STATX_DONT_SYNC).map_or(0, |found| found.stx_size);
            Ok(work(size(), &|resize| {
                threads.lock().insert(sk_colocation::this_thread(), Some(resize));
                _ = look(AtFlags::STATX_FORCE_SYNC);
                size()
            }))
        })
    }

    /// It is abandoned if we lack the right to open files by their numbers.
    pub fn probe(&self, inode: InodeId, offset: u64) -> Probe {
        let (probe, read) = Probe::new(offset);
        self.on_own_thread(move |root| open_fuse_inode(root.as_fd(), inode.0).map(|it| read(&it.into())));
        probe
    }

    /// Calls `work` with the file open for reading. Gives nothing if either fails.
    pub async fn with_file<T: Send + 'static>(
        &self,
        inode: InodeId,
        work: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        // Without the file, a login machine would have to drop pages that a direct read may have pinned.
        let may_borrow = self.top.get() == Some(&InodeId::FILES);
        let last_taker = self.last_lease_taker.clone();
        let outcome = self.on_own_thread(move |root| match may_borrow {
            true => open_or_borrow(root, inode, &last_taker, work),
            false => work(&open_fuse_inode(root.as_fd(), inode.0)?.into()),
        });
        outcome.await.ok()
    }

    /// The same, but it breaks no write lease. The thread `opener` has opened the file's only handle.
    pub async fn with_file_sparing_leases<T: Send + 'static>(
        &self,
        inode: InodeId,
        opener: u32,
        work: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let last_taker = self.last_lease_taker.clone();
        let outcome = self.on_own_thread(move |root| match Leases::on_only_handle(root, inode, opener)? {
            leases if leases.has_write_lease() => {
                work(&*leases.borrow_descriptor().ok_or(io::ErrorKind::WouldBlock)?)
            }
            // One that is being broken is listed as what it will become, but still keeps us out.
            _ => open_or_borrow(root, inode, &last_taker, work),
        });
        outcome.await.ok()
    }

    /// Has the kernel send us a `setattr`, with the inode's lock held. Says whether it has taken our answer.
    pub async fn touch(&self, inode: InodeId) -> bool {
        let number = self.number_of(inode);
        let touched = self.on_own_thread(move |root| {
            Ok(chownat(locate_fuse_inode(root.as_fd(), number.0)?, "", None, None, AtFlags::EMPTY_PATH)?)
        });
        touched.await.is_ok()
    }

    /// Has the kernel ask for the inode's attributes, which takes no lock. Gives the permissions that it believes afterwards.
    pub async fn refresh_permissions(&self, inode: InodeId) -> Option<Permissions> {
        let number = self.number_of(inode);
        let believed = self.on_own_thread(move |root| {
            let file = locate_fuse_inode(root.as_fd(), number.0)?;
            let look = |how| statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS);
            look(AtFlags::STATX_FORCE_SYNC)?;
            let found = look(AtFlags::STATX_DONT_SYNC)?;
            Ok(Permissions { mode: found.stx_mode & 0o7777, uid: found.stx_uid, gid: found.stx_gid })
        });
        believed.await.ok()
    }

    /// The files of which the thread's process has a shared, writable mapping.
    pub async fn mapped_for_writing(&self, thread: u32) -> HashSet<InodeId> {
        self.mapped_with(thread, |rights| rights == "rw-s").await
    }

    /// The same for any shared mapping, since it may have been writable before.
    pub async fn mapped_shared(&self, thread: u32) -> HashSet<InodeId> {
        self.mapped_with(thread, |rights| rights.ends_with('s')).await
    }

    /// See proc_pid_maps(5).
    async fn mapped_with(&self, thread: u32, are_chosen: fn(&str) -> bool) -> HashSet<InodeId> {
        let (tell, outcome) = oneshot::channel();
        let order = move |Whereabouts { device: (major, minor), .. }| {
            let device = format!("{major:02x}:{minor:02x}");
            let file_of = |line: &str| match line.split_ascii_whitespace().collect::<Vec<_>>()[..] {
                [_, rights, _, on, file, ..] if on == device && are_chosen(rights) => {
                    file.parse().ok().map(InodeId)
                }
                _ => None,
            };
            let maps = std::fs::read(format!("/proc/{thread}/maps")).unwrap_or_default();
            _ = tell.send(String::from_utf8_lossy(&maps).lines().filter_map(file_of).collect());
        };
        self.orders.get().map(|orders| orders.send(Box::new(order)));
        outcome.await.unwrap_or_default()
    }

    /// A thread keeps the folder open until the result is dropped. It opens it for the first lock, or else for the next.
    pub fn hold_folder(&self, folder: InodeId) -> HeldFolder {
        let (number, (holder, orders)) = (self.number_of(folder), mpsc::channel::<FlockOrder>());
        let whereabouts = Arc::new(OnceLock::new());
        let held = HeldFolder { orders: holder, whereabouts: whereabouts.clone() };
        self.on_own_thread(move |root| {
            let mut descriptor = None;
            for (operation, outcome) in orders {
                let opened = descriptor.take().map_or_else(|| open_fuse_inode(root.as_fd(), number.0), Ok);
                _ = outcome.send(opened.and_then(|opened| {
                    whereabouts.get_or_init(|| (sk_colocation::this_thread(), opened.as_raw_fd()));
                    let opened = &*descriptor.insert(opened);
                    Ok(retry_on_intr(|| flock(opened, operation))?)
                }));
            }
            Ok(())
        });
        held
    }

    /// The folders of this mount that processes work in. It asks no file system.
    pub async fn working_folders(&self) -> HashSet<InodeId> {
        let (tell, outcome) = oneshot::channel();
        let order = move |Whereabouts { device, .. }| {
            let folder_of = |process| {
                let found =
                    statx(CWD, format!("/proc/{process}/cwd"), AtFlags::STATX_DONT_SYNC, StatxFlags::INO)
                        .ok()?;
                ((found.stx_dev_major, found.stx_dev_minor) == device).then_some(InodeId(found.stx_ino))
            };
            _ = tell.send(sk_sys::procfs::numbers_in("/proc").filter_map(folder_of).collect());
        };
        self.orders.get().map(|orders| orders.send(Box::new(order)));
        outcome.await.unwrap_or_default()
    }

    /// Has the kernel look up these paths in turn, each name until that is not `ESTALE`, this is dropped or
    /// [`LOOKUP_PATIENCE`] has passed. Gives what the last has led to.
    pub async fn look_up(&self, paths: impl IntoIterator<Item = (InodeId, Vec<Name>)>) -> Option<InodeId> {
        let paths: Vec<_> = paths.into_iter().map(|(start, path)| (self.number_of(start), path)).collect();
        let waiter = Arc::new(());
        let (wanted, held_up) = (Arc::downgrade(&waiter), Arc::downgrade(&self.held_up_lookups));
        let found = self.on_own_thread(move |root| {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let step = |folder: OwnedFd, name: &Name| {
                let (began, mut waiting) = (Instant::now(), None);
                loop {
                    match openat(&folder, &name[..], flags, Mode::empty()) {
                        Err(Errno::STALE)
                            if wanted.strong_count() > 0 && began.elapsed() < LOOKUP_PATIENCE =>
                        {
                            waiting.get_or_insert_with(|| held_up.upgrade());
                            std::thread::sleep(
                                (began.elapsed() / 8).clamp(LOOKUP_INTERVAL, LOOKUP_INTERVAL_MAX),
                            )
                        }
                        outcome => return outcome,
                    }
                }
            };
            let mut last = None;
            for (start, path) in paths {
                let start = locate_fuse_inode(root.as_fd(), start.0).ok();
                last = start.and_then(|start| path.iter().try_fold(start, step).ok());
            }
            let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            Ok(InodeId(statx(last.ok_or(Errno::NOENT)?, "", how, StatxFlags::INO)?.stx_ino))
        });
        found.await.ok()
    }

    /// Whether a lookup of ours is waiting for a moment without a rename.
    pub fn is_lookup_held_up(&self) -> bool {
        Arc::strong_count(&self.held_up_lookups) > 1
    }

    /// `call` is given the top of the mount. If it fails or is never made, so does the receiver.
    ///
    /// It has descriptors of its own: if we are killed while it waits for our answer, it must not be what keeps the
    /// connection open. Waking a task takes a descriptor of the runtime's, so a second thread passes the result on.
    fn on_own_thread<T: Send + 'static>(
        &self,
        call: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (threads, (tell, outcome)) = (self.threads.clone(), oneshot::channel());
        let order = move |mount: Whereabouts| {
            let (hand_over, result) = mpsc::channel();
            _ = spawn_apart("fuse-probe", move || {
                let thread = sk_colocation::this_thread();
                threads.lock().insert(thread, None);
                // A login machine's mount may have been replaced.
                if let Some(mount) = mount.path() {
                    _ = hand_over.send(File::open(mount).and_then(|root| call(&root)));
                }
                threads.lock().remove(&thread);
            });
            if let Ok(Ok(result)) = result.recv() {
                _ = tell.send(result);
            }
        };
        self.orders.get().map(|orders| orders.send(Box::new(order)));
        outcome
    }
}

/// A descriptor of our own for one of the mount's folders.
pub struct HeldFolder {
    orders: Sender<FlockOrder>,
    /// The thread, and the descriptor's number in that.
    whereabouts: Arc<OnceLock<(u32, RawFd)>>,
}

impl HeldFolder {
    /// The operation must not wait.
    pub async fn flock(&self, operation: FlockOperation) -> io::Result<()> {
        let (tell, outcome) = mpsc::channel();
        _ = self.orders.send((operation, tell));
        // The folder's thread lacks the descriptor that it would need to wake a task.
        tokio::task::spawn_blocking(move || outcome.recv()).await?.map_err(io::Error::other)?
    }

    /// For an operation that may wait for long. The result is ready once that has ended, in whatever way.
    pub fn await_flock(&self, operation: FlockOperation) -> oneshot::Receiver<()> {
        let ((tell, outcome), (wake, ended)) = (mpsc::channel(), oneshot::channel());
        _ = self.orders.send((operation, tell));
        _ = Builder::new().name("fuse-waker".into()).spawn(move || outcome.recv().map(|_| wake.send(())));
        ended
    }

    /// It tells at once, even if the thread has yet to return from its call: see proc_pid_fdinfo(5).
    pub fn has_lock(&self) -> bool {
        let info = |&(thread, descriptor)| sk_sys::procfs::read(thread, &format!("fdinfo/{descriptor}")).ok();
        self.whereabouts.get().and_then(info).is_some_and(|info| info.contains("\nlock:"))
    }
}

/// The threads that may not have run since their requests were answered, with their CPU times when we first looked.
#[derive(Default)]
pub struct Readers(Vec<(u32, Option<Duration>)>);

impl Readers {
    pub fn new(threads: impl IntoIterator<Item = u32>) -> Self {
        Self(threads.into_iter().map(|thread| (thread, None)).collect())
    }

    /// A zombie sleeps in no function either, but will never run.
    pub fn keep_only_runnable(&mut self) {
        self.0.retain(|&(thread, _)| sk_colocation::is_runnable(thread));
    }

    /// Ask only once their requests have been answered.
    pub fn have_let_go(&mut self) -> bool {
        self.0.retain_mut(|(thread, first)| {
            time_if_runnable(*thread).is_some_and(|time| time < *first.get_or_insert(time) + TIME_TO_UNLOCK)
        });
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

    use super::*;

    #[test]
    fn a_reader_that_can_run_has_let_go_only_once_it_has_had_a_cpu() {
        let (is_over, started) = (AtomicBool::new(false), AtomicU32::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                started.store(sk_colocation::this_thread(), Ordering::Relaxed);
                while !is_over.load(Ordering::Relaxed) {
                    std::hint::spin_loop()
                }
            });
            let thread =
                std::iter::repeat_with(|| started.load(Ordering::Relaxed)).find(|&it| it != 0).unwrap();
            let time = || loop {
                if let Some(time) = time_if_runnable(thread) {
                    return time;
                }
            };
            let (before, mut readers) = (time(), Readers::new([thread]));
            while !readers.have_let_go() {}
            let used = time() - before;
            is_over.store(true, Ordering::Relaxed);
            assert!(used >= TIME_TO_UNLOCK, "{used:?}");
        });
    }
}
