//! The state that all mounts of one session share. Other modules add the operations.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use sk_fuse::{CachedNames, PageCache};
use sk_protocol::size::ByteSize;
use sk_protocol::storage::{FileError, InodeId};
use sk_storage_client::Session;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::budget::Budget;
use crate::data::Buffers;
use crate::handles::Handles;
use crate::inode::{Inode, Sharing, State};
use crate::inodes::Inodes;
use crate::jobs::Jobs;
use crate::scratch::ScratchFolders;

pub type Result<T> = std::result::Result<T, FileError>;

/// Set in the page cache's ledger on the entries that stand for a file's twins.
const TWIN_BIT: u64 = 1 << 63;

pub struct Client {
    pub session: Session,
    pub runtime: Handle,
    pub budget: Budget,
    pub inodes: Arc<Inodes>,
    pub handles: Handles,
    pub scratch: ScratchFolders,
    pub buffers: Arc<Buffers>,
    /// A permit is a byte.
    pub reads_in_flight: Semaphore,
    pub cached_names: CachedNames,
    pub jobs: Jobs,
    pub page_cache: PageCache,
    pub notifiers: Arc<Notifiers>,
}

impl Client {
    pub fn new(session: Session, bound: ByteSize) -> io::Result<Self> {
        let budget = Budget::within(bound);
        let inodes = Arc::new(Inodes::default());
        let notifiers = Arc::new(Notifiers::default());
        let page_cache = PageCache::start(budget.page_cache, {
            let (inodes, notifiers) = (inodes.clone(), notifiers.clone());
            move |key, range| {
                if let Ok(inode) = inodes.get(InodeId(key & !TWIN_BIT)) {
                    notifiers.drop_pages(&inode, range);
                }
            }
        })?;
        Ok(Self {
            session,
            runtime: Handle::current(),
            budget,
            inodes,
            handles: Handles::default(),
            scratch: ScratchFolders::default(),
            buffers: Buffers::new(budget.write_buffer_bytes),
            reads_in_flight: Semaphore::new(budget.reads_in_flight_bytes as usize),
            cached_names: CachedNames::default(),
            jobs: Jobs::default(),
            page_cache,
            notifiers,
        })
    }

    pub fn record_cached(&self, state: &State, range: Range<u64>, with_twins: bool) {
        let id = state.attributes.inode;
        self.page_cache.record(state.owner, id.0, range.clone());
        if with_twins {
            self.page_cache.record(state.owner, id.0 | TWIN_BIT, range);
        }
    }

    pub async fn wait_for_cache_room(self: &Arc<Self>) {
        if self.page_cache.is_full() {
            let client = self.clone();
            sk_fuse::escort::leave();
            _ = self.runtime.spawn_blocking(move || client.page_cache.wait_for_room()).await;
        }
    }

    /// The kernel has dropped `count` of its references to the inode.
    pub fn forget(&self, id: InodeId, count: u64) {
        self.inodes.forget(id, count, |inode| {
            self.page_cache.forget(id.0);
            self.page_cache.forget(id.0 | TWIN_BIT);
            // A file that a rename has replaced still has a link, as far as its attributes say.
            let is_gone = self.session.forget(id);
            let mut state = inode.state.lock();
            if is_gone || state.attributes.links == 0 {
                state.abandon();
            }
        });
    }
}

/// The way to the kernel's caches, for each kind of mount.
#[derive(Default)]
pub struct Notifiers {
    pub shared: OnceLock<Notifier>,
    pub scratch: OnceLock<Notifier>,
}

impl Notifiers {
    pub const WHOLE_FILE: Range<u64> = 0..i64::MAX as u64;

    pub fn of(&self, sharing: Sharing) -> &OnceLock<Notifier> {
        match sharing {
            Sharing::Shared => &self.shared,
            Sharing::Scratch(_) => &self.scratch,
        }
    }

    /// Has the kernel write dirty pages and drop them all, and the attributes too. It waits for page locks,
    /// and so for our own reads and writes: never call it from a thread that serves them.
    pub fn drop_pages(&self, inode: &Inode, range: Range<u64>) {
        let before = inode.state.lock().twins.clock();
        let length = range.end.min(Self::WHOLE_FILE.end) - range.start;
        self.invalidate(inode, range.start as i64, length as i64);
        inode.state.lock().twins.remove_older(range, before);
    }

    /// Never waits.
    pub fn drop_attributes(&self, inode: &Inode) {
        self.invalidate(inode, -1, 0);
    }

    fn invalidate(&self, inode: &Inode, offset: i64, length: i64) {
        if let Some(notifier) = self.of(inode.sharing).get()
            && let Err(error) = notifier.inval_inode(INodeNo(inode.id.0), offset, length)
        {
            tracing::debug!(%error, "the mount is gone, and its cache with it");
        }
    }
}
