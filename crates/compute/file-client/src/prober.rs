//! The threads that make calls on our own mount, to touch an inode or read for a [`Probe`], and the readers that a probe
//! must outwait.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::Builder;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, chownat};
use sk_fuse::{Probe, time_if_runnable};
use sk_protocol::storage::InodeId;
use sk_sys::file_handle::{locate_fuse_inode, open_fuse_inode};
use tokio::sync::oneshot;

/// A reader unlocks its pages as soon as it runs again, and long before it has used this much of a CPU.
const TIME_TO_UNLOCK: Duration = Duration::from_millis(10);

/// It is given the mount's path.
type Order = Box<dyn FnOnce(&Path) + Send>;

#[derive(Default)]
pub struct Prober {
    orders: OnceLock<Sender<Order>>,
    /// The inode that the kernel calls 1.
    top: OnceLock<InodeId>,
    threads: Arc<Mutex<HashSet<u32>>>,
}

impl Prober {
    /// For the mount at `mount` in the calling thread's namespace, which the threads inherit.
    pub fn start(&self, mount: PathBuf, top: InodeId) -> io::Result<()> {
        _ = self.top.set(top);
        let (sender, orders) = mpsc::channel::<Order>();
        Builder::new().name("fuse-prober".into()).spawn(move || {
            for (order, mount) in orders.into_iter().zip(std::iter::repeat(mount)) {
                _ = Builder::new().name("fuse-probe".into()).spawn(move || order(&mount));
            }
        })?;
        _ = self.orders.set(sender);
        Ok(())
    }

    /// No answer to such a thread may have pages dropped, which would wait for the very lock that it asks about.
    pub fn is_probing(&self, thread: u32) -> bool {
        self.threads.lock().contains(&thread)
    }

    /// It is abandoned if we lack the right to open files by their numbers.
    pub fn probe(&self, inode: InodeId, offset: u64) -> Probe {
        let (probe, read) = Probe::new(offset);
        self.on_own_thread(move |root| _ = open_fuse_inode(root.as_fd(), inode.0).map(|it| read(&it.into())));
        probe
    }

    /// Has the kernel send us a `setattr`, with the inode's lock held. Says whether it has taken our answer.
    pub async fn touch(&self, inode: InodeId) -> bool {
        let (tell, outcome) = oneshot::channel();
        let is_top = self.top.get() == Some(&inode);
        self.on_own_thread(move |root| {
            let touched = locate_fuse_inode(root.as_fd(), if is_top { INodeNo::ROOT.0 } else { inode.0 })
                .and_then(|file| Ok(chownat(file, "", None, None, AtFlags::EMPTY_PATH)?));
            _ = tell.send(touched.is_ok());
        });
        outcome.await.unwrap_or(false)
    }

    /// `call` is given the top of the mount, or is dropped.
    fn on_own_thread(&self, call: impl FnOnce(&File) + Send + 'static) {
        let threads = self.threads.clone();
        let order = move |mount: &Path| {
            let thread = sk_colocation::this_thread();
            threads.lock().insert(thread);
            _ = File::open(mount).map(|root| call(&root));
            threads.lock().remove(&thread);
        };
        self.orders.get().map(|orders| orders.send(Box::new(order)));
    }
}

/// The threads that may not have run since their reads were answered, with their CPU times when we first looked.
#[derive(Default)]
pub struct Readers(Vec<(u32, Option<Duration>)>);

impl Readers {
    pub fn new(threads: impl IntoIterator<Item = u32>) -> Self {
        Self(threads.into_iter().map(|thread| (thread, None)).collect())
    }

    /// Ask only once their reads have been answered.
    pub fn have_let_go(&mut self) -> bool {
        self.0.retain_mut(|(thread, first)| {
            time_if_runnable(*thread).is_some_and(|time| time < *first.get_or_insert(time) + TIME_TO_UNLOCK)
        });
        self.0.is_empty()
    }
}
