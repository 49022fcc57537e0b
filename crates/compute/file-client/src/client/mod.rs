//! Puts together the parts that all mounts of one session share. Each part uses only those made before it.

mod bursts;
pub mod checkpoints;
mod code_files;
mod effects;
pub mod hand_over;
pub mod housekeeping;
pub mod inquiries;
pub mod job_files;
mod job_locks;
pub mod leases;
pub mod records;
mod streams;
pub mod working_folders;

use std::io;
use std::sync::Arc;

use sk_protocol::size::ByteSize;
use sk_protocol::storage::InodeId;
use sk_storage_client::Session;
use tokio::runtime::Handle;

use crate::callers::jobs::Jobs;
use crate::callers::standbys::Standbys;
use crate::coherence::mappings::Mappings;
use crate::coherence::resizer::Resizer;
use crate::coherence::revalidator::Revalidator;
use crate::coherence::truncations::Truncations;
use crate::coherence::watcher::Watcher;
use crate::commit::Committer;
use crate::files::OpenFiles;
use crate::files::databases::Databases;
use crate::files::locks::Locks;
use crate::files::reader::Reader;
use crate::files::writer::Writer;
use crate::inode::Inodes;
use crate::kernel_cache::KernelCache;
use crate::kernel_cache::absent_names::AbsentNames;
use crate::kernel_cache::budget::Budget;
use crate::kernel_cache::gate::{Gate, Locked};
use crate::lending::Loans;
use crate::names::directories::Directories;
use crate::names::directories::lock_mirror::LockMirror;
use crate::names::moved_folders::MovedFolders;
use crate::names::namespace::Namespace;
use crate::names::scratch::ScratchFolders;

pub struct Client {
    pub session: Session,
    pub runtime: Handle,
    pub budget: Budget,
    pub jobs: Jobs,
    pub standbys: Arc<Standbys>,
    pub absent_names: AbsentNames,
    pub inodes: Arc<Inodes>,
    pub kernel_cache: Arc<KernelCache>,
    pub loans: Arc<Loans>,
    pub committer: Arc<Committer>,
    pub resizer: Arc<Resizer>,
    pub revalidator: Arc<Revalidator>,
    pub scratch: Arc<ScratchFolders>,
    pub truncations: Arc<Truncations>,
    pub namespace: Arc<Namespace>,
    pub locks: Arc<Locks>,
    /// Only a login mount uses it.
    pub lock_mirror: Arc<LockMirror>,
    pub files: Arc<OpenFiles>,
    pub databases: Databases,
    pub directories: Directories,
    pub moved_folders: MovedFolders,
    pub reader: Reader,
    pub writer: Writer,
}

impl Client {
    pub fn new(session: Session, bound: ByteSize) -> io::Result<Self> {
        session.begin_buffering_writes();
        let budget = Budget::within(bound);
        let inodes = Arc::new(Inodes::default());
        let kernel_cache = Arc::new(KernelCache::start(session.clone(), inodes.clone(), budget.page_cache)?);
        let standbys = Arc::new(Standbys::new(session.clone()));
        let loans =
            Arc::new(Loans::new(session.clone(), inodes.clone(), kernel_cache.clone(), standbys.clone()));
        let committer = Arc::new(Committer::new(session.clone(), kernel_cache.clone()));
        let resizer = Arc::new(Resizer::new(kernel_cache.clone()));
        let revalidator = Arc::new(Revalidator::new(
            inodes.clone(),
            kernel_cache.clone(),
            committer.clone(),
            resizer.clone(),
        ));
        let mappings = Arc::new(Mappings::new(session.clone(), revalidator.clone()));
        let scratch = Arc::new(ScratchFolders::new(session.clone(), inodes.clone(), kernel_cache.clone()));
        let truncations = Arc::new(Truncations::new(
            session.clone(),
            kernel_cache.clone(),
            committer.clone(),
            resizer.clone(),
        ));
        let namespace = Arc::new(Namespace::new(
            session.clone(),
            inodes.clone(),
            committer.clone(),
            scratch.clone(),
            truncations.clone(),
            loans.clone(),
        ));
        let locks = Arc::new(Locks::new(
            session.clone(),
            standbys.clone(),
            inodes.clone(),
            kernel_cache.clone(),
            committer.clone(),
            revalidator.clone(),
        ));
        let lock_mirror = Arc::new(LockMirror::new(session.clone(), kernel_cache.clone()));
        let files = Arc::new(OpenFiles::new(
            session.clone(),
            inodes.clone(),
            revalidator.clone(),
            mappings.clone(),
            kernel_cache.clone(),
            committer.clone(),
            namespace.clone(),
            locks.clone(),
            truncations.clone(),
            Watcher::start(session.clone(), revalidator.clone()),
        ));
        let databases = Databases::new(
            session.clone(),
            kernel_cache.clone(),
            committer.clone(),
            revalidator.clone(),
            mappings.clone(),
            files.clone(),
        );
        let directories = Directories::new(session.clone(), inodes.clone(), kernel_cache.clone());
        let moved_folders =
            MovedFolders::new(session.clone(), inodes.clone(), kernel_cache.clone(), loans.clone());
        let reader = Reader::new(
            session.clone(),
            kernel_cache.clone(),
            committer.clone(),
            revalidator.clone(),
            &budget,
        );
        let writer = Writer::new(
            inodes.clone(),
            kernel_cache.clone(),
            committer.clone(),
            namespace.clone(),
            budget.write_buffer_bytes,
        );
        Ok(Self {
            session,
            runtime: Handle::current(),
            budget,
            jobs: Jobs::default(),
            standbys,
            absent_names: AbsentNames::default(),
            inodes,
            kernel_cache,
            loans,
            committer,
            resizer,
            revalidator,
            scratch,
            truncations,
            namespace,
            locks,
            lock_mirror,
            files,
            databases,
            directories,
            moved_folders,
            reader,
            writer,
        })
    }

    /// For a request for which the kernel holds the inode's lock.
    pub fn note_locked(&self, id: InodeId) -> Option<Locked> {
        self.inodes.get(id).ok().map(|inode| Gate::note_locked(&inode))
    }
}
