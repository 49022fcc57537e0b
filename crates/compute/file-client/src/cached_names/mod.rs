//! Lets the kernel answer for busy leased names by itself, and takes them back before their leases go.
//!
//! The rule is that nobody, on this node or another, changes a name while the kernel may trust it. Two things stand
//! in the way:
//!
//! - **A lifetime begins when the thread that asked runs again,** which can be after we have taken the name back. So
//!   no program's lookup gets one. A thread of ours, the *primer*, repeats it, and knows when its own call returns.
//! - **FUSE's own way to take a name back needs its directory's lock,** which a program holds while its change waits
//!   for this very name. So an *expirer* thread has the kernel expire it by other means, and then looks it up. If that
//!   lookup reaches us, our answer leaves the kernel without a lifetime.
//!
//! The kernel never remembers that a name is absent, or an `open` could fail without a look at the session's term.

mod table;
mod threads;

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::Notifier;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use sk_protocol::storage::{Attributes, FileKind, InodeId, Place};
use sk_storage_client::Session;

pub use self::table::Gone;
use self::threads::{Order, Shared};

use crate::Result;
use crate::inode::{Inodes, Sharing};
use crate::kernel_cache::KernelCache;

/// Also the longest that a change can wait for a name that cannot be taken back.
pub const LIFETIME: Duration = Duration::from_secs(5);
const DEPTH_MAX: usize = 64;

fn clock(id: ClockId) -> Duration {
    let now = clock_gettime(id);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

pub struct CachedNames {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    shared: Arc<Shared>,
    /// Absent on a login machine, which has no leases.
    orders: OnceLock<SyncSender<Order>>,
}

impl CachedNames {
    pub fn new(session: Session, inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        Self { session, inodes, kernel_cache, shared: Arc::default(), orders: OnceLock::new() }
    }

    pub fn is_primer(&self, thread: u32) -> bool {
        thread != 0 && thread == self.shared.primer.load(Ordering::Relaxed)
    }

    pub fn contains(&self, inode: InodeId) -> bool {
        self.shared.table.lock().contains(inode)
    }

    /// Gives `None` if the kernel trusts no name of this inode.
    pub fn recall(&self, inode: InodeId) -> Option<Gone> {
        self.shared.table.lock().recall(inode).inspect(|_| _ = self.shared.has_work.notify_one())
    }

    /// The kernel has dropped `count` of its references to the inode. With the last go its name and its pages.
    pub fn forget(&self, id: InodeId, count: u64) {
        self.kernel_cache.forget(id, count, || self.shared.table.lock().remove(id));
    }

    /// Call it now and then.
    pub fn trim(&self) {
        // The kernel counts ticks, which can fall behind the fine clock, as when a virtual CPU is held up.
        let names = self.shared.table.lock().remove_outlived(clock(ClockId::MonotonicCoarse));
        if names > 0 {
            tracing::info!(names, "leases waited until the kernel forgot these names by itself");
        }
    }

    pub fn start(self: &Arc<Self>, mount: &Path, notifier: &Notifier) -> io::Result<()> {
        _ = self.orders.set(threads::start(self, mount.into(), notifier)?);
        Ok(())
    }

    /// Call it for a program's lookup that has found a shared inode.
    pub fn count_lookup(&self, thread: u32, (parent, name): Place, id: InodeId) {
        let Some(orders) = self.orders.get() else { return };
        let Ok(inode) = self.inodes.get(id) else { return };
        let earns = {
            let mut state = inode.state.lock();
            if state.attributes.kind == FileKind::Directory {
                state.lookups.place = Some((parent, name.clone()));
            }
            // An `open` of the other kinds need not come to us, and a writer's commits change attributes unseen.
            // Of several names, the kernel may not expire the one that we want it to.
            matches!(
                (state.attributes.kind, state.attributes.links),
                (FileKind::Regular, 1) | (FileKind::Directory, _)
            ) && state.writing_handles == 0
                && !self.is_primer(thread)
                && state.lookups.earn_priming(Instant::now(), LIFETIME)
        };
        if earns && self.session.leased_name(parent, &name).is_some() {
            _ = orders.try_send(Order { place: (parent, name), at: Instant::now() });
        }
    }

    /// From the top of the mount. If it is out of date, the primer's lookup goes astray and gets no lifetime.
    fn path_to(&self, mut directory: InodeId) -> Option<PathBuf> {
        let mut names = Vec::new();
        while directory != InodeId::ROOT && names.len() < DEPTH_MAX {
            let (parent, name) = self.inodes.get(directory).ok()?.state.lock().lookups.place.clone()?;
            names.push(OsString::from_vec(name));
            directory = parent;
        }
        (directory == InodeId::ROOT).then(|| names.iter().rev().collect())
    }

    /// Makes void any answer with older attributes that is still on its way into the kernel, where it would win
    /// against the primer's.
    fn refresh_for_priming(&self, (parent, name): &Place) -> bool {
        let asked_at = Instant::now();
        let Some(attributes) = self.session.leased_name(*parent, name) else { return false };
        let Ok(inode) = self.inodes.get(attributes.inode) else { return false };
        inode.learn(attributes, asked_at);
        self.kernel_cache.drop_attributes(&inode);
        true
    }

    /// For the primer's lookup. If it gives attributes, they and the name are good for [`LIFETIME`].
    pub fn prime(&self, place: &Place) -> Option<Attributes> {
        let asked_at = Instant::now();
        let leased = self.session.leased_name(place.0, &place.1)?;
        let inode = self.inodes.remember_if_current(leased, Sharing::Shared, asked_at)?;
        let is_primed = inode.learn(leased, asked_at) == leased && {
            // Whoever releases the lease takes this lock afterwards, and so finds the name unless we miss the lease.
            let mut table = self.shared.table.lock();
            self.session.leased_name(place.0, &place.1) == Some(leased) && table.prime(place, leased.inode)
        };
        if !is_primed {
            self.forget(leased.inode, 1);
        }
        is_primed.then_some(leased)
    }

    /// If this is an expirer's lookup, gives its answer. The lease is still held, so nobody need be asked.
    pub fn confirm_expiry(&self, thread: u32, place: &Place) -> Option<Attributes> {
        let id = self.shared.table.lock().note_lookup(thread, place)?;
        Some(self.inodes.remember_again(id)?.state.lock().visible_attributes())
    }

    /// Runs a change to these names, once the kernel trusts none of them, nor any name of a file that it links.
    pub async fn while_changing<T>(
        &self,
        places: Vec<Place>,
        linked: Option<InodeId>,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let cached: Vec<_> = {
            let mut table = self.shared.table.lock();
            places.iter().for_each(|(directory, _)| table.begin_change(*directory));
            places.iter().filter_map(|place| table.inode_at(place)).chain(linked).collect()
        };
        let _changing = Changing(self, places);
        join_all(cached.into_iter().filter_map(|inode| self.recall(inode))).await;
        change.await
    }
}

/// A change is under way in these directories.
struct Changing<'a>(&'a CachedNames, Vec<Place>);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        let mut table = self.0.shared.table.lock();
        self.1.iter().for_each(|(directory, _)| table.end_change(*directory));
    }
}
