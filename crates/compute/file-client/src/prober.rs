//! The threads that read for a [`Probe`], and the readers that one must outwait.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::Builder;
use std::time::Duration;

use parking_lot::Mutex;
use sk_fuse::{Probe, time_if_runnable};
use sk_protocol::storage::InodeId;
use sk_sys::file_handle::open_fuse_inode;

/// A reader unlocks its pages as soon as it runs again, and long before it has used this much of a CPU.
const TIME_TO_UNLOCK: Duration = Duration::from_millis(10);

/// It is given the mount's path.
type Order = Box<dyn FnOnce(&Path) + Send>;

#[derive(Default)]
pub struct Prober {
    orders: OnceLock<Sender<Order>>,
    threads: Arc<Mutex<HashSet<u32>>>,
}

impl Prober {
    /// For the mount at `mount` in the calling thread's namespace, which the threads inherit.
    pub fn start(&self, mount: PathBuf) -> io::Result<()> {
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
        let ((probe, read), threads) = (Probe::new(offset), self.threads.clone());
        let order = move |mount: &Path| {
            let thread = sk_colocation::this_thread();
            threads.lock().insert(thread);
            _ = File::open(mount)
                .and_then(|root| open_fuse_inode(root.as_fd(), inode.0))
                .map(|it| read(&it.into()));
            threads.lock().remove(&thread);
        };
        self.orders.get().map(|orders| orders.send(Box::new(order)));
        probe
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
