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
use sk_storage_client::{Hold, Session};
use tokio::runtime::Handle;

use crate::coherence::mappings::Mappings;
use crate::coherence::revalidator::Revalidator;
use crate::coherence::truncations::Truncations;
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

    fn add_handle(&self, inode: Arc<Inode>, access: OpenAccMode, hold: Hold) -> Arc<OpenFile> {
        let (_, file) = self.handles.insert(|id| OpenFile::new(id, inode, access, hold));
        let mut state = file.inode.state.lock();
        state.open_handles += 1;
        state.reading_handles += usize::from(access != OpenAccMode::O_WRONLY);
        if file.is_watched(&state) && state.reading_handles == 1 {
            self.watcher.watch(&file.inode);
        }
        state.writing_handles += usize::from(access != OpenAccMode::O_RDONLY);
        if file.is_mappable() {
            if std::mem::take(&mut state.lacks_twins) {
                state.cached_version = None;
                state.twins.mark_incomplete();
            }
            state.mappable_handles += 1;
        }
        drop(state);
        file
    }

    fn end_handle(&self, file: &OpenFile) {
        let mut state = file.inode.state.lock();
        state.open_handles -= 1;
        state.reading_handles -= usize::from(file.access != OpenAccMode::O_WRONLY);
        if file.is_watched(&state) && state.reading_handles == 0 {
            self.watcher.unwatch(file.inode.id);
        }
        state.appending_handles -= usize::from(file.has_appended());
        state.writing_handles -= usize::from(file.access != OpenAccMode::O_RDONLY);
        state.mappable_handles -= usize::from(file.is_mappable());
        state.cached_write_at = state.cached_write_at.filter(|_| state.writing_handles > 0);
        if !state.needs_guard() {
            state.noted_guard = None;
        }
        if let Some(job) = file.job().filter(|_| file.is_mappable()) {
            state.losses.remove_mappable_handle(&job, file.inode.id);
        }
        if state.mappable_handles == 0 {
            (state.is_own_index, state.may_be_mapped_after_close) = (false, false);
            if std::mem::take(&mut state.has_noted_claim) {
                state.store_checks.first = None;
            }
            if !state.twins.are_worth_keeping() {
                state.drop_twins();
            }
        }
        if state.open_handles == 0 {
            state.layouts.clear();
            state.ceiling.note_last_close();
        }
    }
}
