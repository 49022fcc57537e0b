//! Bounds the writes for which room cannot be made ahead: those that are too long, and those of unknown extent.
//!
//! We hear of their pages only by write-backs, which then wait for room. So while such a write lasts, the kernel is allowed
//! few dirty pages in the whole mount. It cannot be so always, since stores through mappings count too, and would crawl.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use sk_pager::{Account, Usage};

use crate::page_cache::PageCache;

/// The share of the cache that may be dirty, and the least.
const SHARES: u64 = 8;
const LEAST_BYTES: u64 = 1 << 20;
/// `sendfile` and its kin take a file's lock anew for every few pages.
const LINGER: Duration = Duration::from_millis(10);

pub struct Throttle {
    page_cache: Arc<PageCache>,
    account: Account,
    /// While it is on: the files that may have such a write, or dirty pages from one.
    files: Mutex<Option<BTreeSet<INodeNo>>>,
}

impl Throttle {
    pub fn new(page_cache: Arc<PageCache>, account: Account) -> Self {
        Self { page_cache, account, files: Mutex::default() }
    }

    /// For a write that has the file's lock.
    pub fn until_written(self: &Arc<Self>, ino: INodeNo, cache_bytes: u64) {
        let mut files = self.files.lock();
        let was_off = files.is_none();
        files.get_or_insert_default().insert(ino);
        if was_off {
            self.set(Some((cache_bytes / SHARES).max(LEAST_BYTES)));
            let throttle = self.clone();
            sk_colocation::unpin();
            // With no thread to be had it stays on, which is only slow.
            _ = std::thread::Builder::new().name("shm-throttle".into()).spawn(move || throttle.follow());
        }
    }

    fn follow(&self) {
        loop {
            std::thread::sleep(LINGER);
            let mut files = self.files.lock();
            if files.take_if(|files| files.is_empty()).is_some() {
                return self.set(None);
            }
            let written = files.replace(BTreeSet::new());
            drop(files);
            written.into_iter().flatten().for_each(|ino| _ = self.page_cache.sync(ino));
        }
    }

    fn set(&self, dirty_bytes: Option<u64>) {
        self.page_cache.limit_dirty_bytes(dirty_bytes);
        self.account.set(Usage { local_bytes: dirty_bytes.unwrap_or(0), total_bytes: 0 });
    }
}
