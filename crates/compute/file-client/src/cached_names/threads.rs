//! The threads that wait in the kernel: one puts names into its cache, and a few take them back.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{INodeNo, Notifier};
use parking_lot::{Condvar, Mutex};
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, openat2};
use rustix::time::ClockId;
use sk_colocation::this_thread;
use sk_protocol::storage::{InodeId, Place};
use sk_sys::file_handle::locate_fuse_inode;

use super::table::{Expiry, Table};
use super::{CachedNames, LIFETIME, clock};

const ORDERS_MAX: usize = 8192;
/// One may have to wait for a directory's lock, which should hold up no other name.
const EXPIRERS: usize = 4;
/// The program's own lookup should be done by then, or its answer, which has no lifetime, would undo the primer's.
const HEAD_START: Duration = Duration::from_micros(100);
const IDLE_TIME: Duration = Duration::from_millis(100);
/// The kernel rounds a lifetime up to its ticks, of at most 10 ms, and honours the last one whole.
const ROUNDING: Duration = Duration::from_millis(100);

pub struct Order {
    pub place: Place,
    pub at: Instant,
}

#[derive(Default)]
pub struct Shared {
    pub table: Mutex<Table>,
    pub has_work: Condvar,
    pub primer: AtomicU32,
}

/// For the mount at `mount` in the calling thread's namespace. The threads end after the client does.
pub fn start(names: &Arc<CachedNames>, mount: PathBuf, notifier: &Notifier) -> io::Result<SyncSender<Order>> {
    let (sender, orders) = sync_channel(ORDERS_MAX);
    let (shared, names) = (names.shared.clone(), Arc::downgrade(names));
    for _ in 0..EXPIRERS {
        let (shared, names, mount, notifier) =
            (shared.clone(), names.clone(), mount.clone(), notifier.clone());
        let expire = move || {
            while names.strong_count() > 0 {
                if shared.await_work(Duration::from_secs(60)) {
                    shared.expire_series(File::open(&mount).ok(), &notifier);
                }
            }
        };
        std::thread::Builder::new().name("fuse-expirer".into()).spawn(expire)?;
    }
    std::thread::Builder::new().name("fuse-primer".into()).spawn(move || {
        shared.primer.store(this_thread(), Ordering::Relaxed);
        while let Ok(first) = orders.recv() {
            if let Err(error) = shared.prime_series(&names, &mount, first, &orders) {
                tracing::debug!(%error, "names are left out of the kernel's cache");
            }
        }
    })?;
    Ok(sender)
}

/// Opening it by its handle would need no path, but makes the kernel expire its name.
fn locate(mount: &File, path: &Path) -> Option<OwnedFd> {
    let within = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    openat2(mount, path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty(), within).ok()
}

impl Shared {
    fn prime_series(
        &self,
        names: &Weak<CachedNames>,
        mount: &Path,
        first: Order,
        orders: &Receiver<Order>,
    ) -> io::Result<()> {
        let mount = File::open(mount)?;
        // Without this right, a program's own change to a cached name would have to wait it out.
        locate_fuse_inode(mount.as_fd(), INodeNo::ROOT.0)?;
        let mut located = None::<(InodeId, OwnedFd)>;
        for Order { place, at } in
            std::iter::once(first).chain(std::iter::from_fn(|| orders.recv_timeout(IDLE_TIME).ok()))
        {
            std::thread::sleep(HEAD_START.saturating_sub(at.elapsed()));
            let Some(names) = names.upgrade() else { break };
            let path = names.path_to(place.0);
            let is_leased = names.refresh_for_priming(&place);
            // It must not outlive its mount by waiting in the kernel.
            drop(names);
            if located.as_ref().is_none_or(|(directory, _)| *directory != place.0) {
                located = path.and_then(|path| locate(&mount, &path)).map(|found| (place.0, found));
            }
            if let Some((_, directory)) = &located
                && is_leased
            {
                self.prime(directory, &place);
            }
        }
        Ok(())
    }

    fn prime(&self, directory: &OwnedFd, place: &Place) {
        if !self.table.lock().begin_priming(place) {
            return;
        }
        look_up(directory, place);
        if self.table.lock().end_priming(place, clock(ClockId::Monotonic) + LIFETIME + ROUNDING) {
            self.has_work.notify_one();
        }
    }

    fn await_work(&self, timeout: Duration) -> bool {
        let mut table = self.table.lock();
        if !table.has_work() {
            self.has_work.wait_for(&mut table, timeout);
        }
        table.has_work()
    }

    fn expire_series(&self, mount: Option<File>, notifier: &Notifier) {
        let thread = this_thread();
        while self.await_work(IDLE_TIME) {
            let Some(expiry) = self.table.lock().begin_expiry(thread) else { continue };
            mount.as_ref().map(|mount| expire_without_a_lock(mount, &expiry));
            let (directory, name) = (INodeNo(expiry.place.0.0), OsStr::from_bytes(&expiry.place.1));
            let is_trusted = self.table.lock().end_expiry(thread);
            // This way needs the directory's lock. If that is not to be had, the name is waited out.
            if is_trusted && notifier.expire_entry(directory, name).is_ok() {
                self.table.lock().note_expired(&expiry);
            }
        }
    }
}

/// Opening an inode by its handle expires the newest of its names (`fuse_get_dentry` in fs/fuse/inode.c). Nothing rests on
/// that: the name counts as expired only once the lookup after it has reached us.
fn expire_without_a_lock(mount: &File, expiry: &Expiry) -> io::Result<()> {
    let _pinned = locate_fuse_inode(mount.as_fd(), expiry.inode.0)?;
    look_up(&locate_fuse_inode(mount.as_fd(), expiry.place.0.0)?, &expiry.place);
    Ok(())
}

fn look_up(directory: &OwnedFd, (_, name): &Place) {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
    _ = rustix::fs::statx(directory, OsStr::from_bytes(name), flags, StatxFlags::empty());
}
