//! Open files: the table of their handles, and in the modules below, what programs do with them.

mod closing;
pub mod databases;
pub mod locks;
mod opening;
pub mod reader;
pub mod release_barrier;
mod saving;
pub mod writer;

use std::sync::Arc;
use std::time::Duration;

use fuser::OpenAccMode;
use sk_protocol::storage::{AttributeChanges, Attributes, Identity, InodeId};
use sk_storage_client::{Hold, Session};
use tokio::runtime::Handle;

pub use self::opening::Made;
pub use self::saving::SavedFiles;
use crate::Result;
use crate::coherence::mappings::Mappings;
use crate::coherence::revalidator::Revalidator;
use crate::coherence::truncations::Truncations;
use crate::coherence::truncations::turns::Turn;
use crate::coherence::watcher::Watcher;
use crate::commit::Committer;
use crate::files::locks::Locks;
use crate::files::release_barrier::ReleaseBarrier;
use crate::inode::handles::{Handles, OpenFile};
use crate::inode::{Inode, Inodes};
use crate::kernel_cache::KernelCache;
use crate::names::namespace::Namespace;

/// For a request that must not depend on another thread's `write`, or may itself hold the lock that shows its end.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct OpenFiles {
    session: Session,
    inodes: Arc<Inodes>,
    revalidator: Arc<Revalidator>,
    mappings: Arc<Mappings>,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    namespace: Arc<Namespace>,
    locks: Arc<Locks>,
    truncations: Arc<Truncations>,
    watcher: Arc<Watcher>,
    handles: Handles<OpenFile>,
    pub release_barrier: ReleaseBarrier,
    runtime: Handle,
}

impl OpenFiles {
    #[expect(clippy::too_many_arguments, reason = "opening and closing concern every part")]
    pub fn new(
        session: Session,
        inodes: Arc<Inodes>,
        revalidator: Arc<Revalidator>,
        mappings: Arc<Mappings>,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        namespace: Arc<Namespace>,
        locks: Arc<Locks>,
        truncations: Arc<Truncations>,
        watcher: Arc<Watcher>,
    ) -> Self {
        Self {
            session,
            inodes,
            revalidator,
            mappings,
            kernel_cache,
            committer,
            namespace,
            locks,
            truncations,
            watcher,
            handles: Handles::default(),
            release_barrier: ReleaseBarrier::default(),
            runtime: Handle::current(),
        }
    }

    pub fn get(&self, handle: u64) -> Arc<OpenFile> {
        self.handles.get(handle)
    }

    pub fn all(&self) -> Vec<Arc<OpenFile>> {
        self.handles.all()
    }

    /// A new size has reached other nodes' mappings when this returns.
    pub async fn set_attributes(
        &self,
        id: InodeId,
        changes: AttributeChanges,
        user: Option<&Identity>,
        turn: Option<&Turn>,
    ) -> Result<Attributes> {
        let change = self.namespace.set_attributes(id, changes, user);
        match changes.size {
            Some(_) => self.truncations.truncate(&self.inodes.get(id)?, turn, change).await,
            None => change.await,
        }
    }

    fn add_handle(&self, inode: Arc<Inode>, access: OpenAccMode, hold: Hold) -> Arc<OpenFile> {
        let (_, file) = self.handles.insert(|id| OpenFile::new(id, inode, access, hold));
        let mut state = file.inode.state.lock();
        state.add_handle(&file);
        self.inodes.note_writers(&file.inode, &state);
        if file.is_watched(&state) && state.handles.readers() == 1 {
            self.watcher.watch(&file.inode);
        }
        drop(state);
        file
    }

    fn end_handle(&self, file: &OpenFile) {
        let mut state = file.inode.state.lock();
        state.end_handle(file);
        self.inodes.note_writers(&file.inode, &state);
        if file.is_watched(&state) && state.handles.readers() == 0 {
            self.watcher.unwatch(file.inode.id);
        }
    }
}
