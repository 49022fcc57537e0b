//! Makes the kernel give up the pages of a job's objects.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::RwLock;
use sk_cache::shared::{self, Object, Run};
use sk_cache::table::addresses_of;

use crate::flusher::Flusher;
use crate::page_cache::PageCache;

/// The kernel's cache of one job's objects, each of which it knows as a file.
pub struct ObjectFiles {
    page_cache: Arc<PageCache>,
    inodes: RwLock<HashMap<Object, INodeNo>>,
    pub flusher: Flusher,
}

impl ObjectFiles {
    pub fn new(page_cache: Arc<PageCache>) -> Self {
        Self { flusher: Flusher::new(page_cache.clone()), page_cache, inodes: RwLock::default() }
    }

    pub fn add(&self, object: Object, ino: INodeNo) -> Object {
        self.inodes.write().insert(object, ino);
        object
    }

    pub fn remove(&self, object: Object) {
        self.inodes.write().remove(&object);
    }

    pub fn inode(&self, object: Object) -> Option<INodeNo> {
        self.inodes.read().get(&object).copied()
    }
}

impl shared::PageCache for ObjectFiles {
    /// Invalidating would write dirty pages back too, but with a round trip for each.
    fn start_write_back(&self, runs: &[Run]) {
        for runs in runs.chunk_by(|a, b| a.object == b.object) {
            let is_one_page = runs.len() == 1 && runs[0].indexes.end - runs[0].indexes.start == 1;
            if let Some(ino) = self.inode(runs[0].object).filter(|_| !is_one_page) {
                self.flusher.start(ino, runs.iter().map(|run| addresses_of(&run.indexes)).collect());
            }
        }
    }

    fn invalidate(&self, run: &Run) {
        if let Some(ino) = self.inode(run.object) {
            self.page_cache.invalidate(ino, addresses_of(&run.indexes));
        }
    }
}
