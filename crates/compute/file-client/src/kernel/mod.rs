//! The FUSE side: one volume for each mount.
//!
//! No handler ever waits. It answers at once or hands the request to the runtime, so a slow storage node,
//! a blocked lock or an eviction cannot hold up the requests that would end the wait.

mod attributes;
mod contents;
mod convert;
mod directories;
mod handles;
mod locks;
mod placement;
mod replies;
mod requests;
mod retries;
mod stand_ins;
mod xattrs;

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fuser::{
    FileAttr, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, OpenAccMode, OpenFlags, ReplyAttr,
    ReplyEntry, Request, RequestId, Version,
};
use parking_lot::Mutex;
use sk_colocation::Colocation;
use sk_fuse::{EmptyLoopDevice, Mount, MountSettings, ReadAheadThread, StandIns};
use sk_protocol::storage::{Attributes, FileError, Identity, InodeId, Place};
use sk_sys::rack_files::REOPENED_OUTPUT_FLAGS;
use tokio::sync::Notify;

use crate::callers::jobs::{Caller, Effect, Purpose};
use crate::callers::system_calls::UNSEEN;
use crate::client::Client;
use crate::inode::handles::OpenFile;
use crate::inode::lease_state::Lifetimes;
use crate::inode::{Sharing, directory};
use crate::names::namespace::SCRATCH_LIFETIME;
use crate::{Access, Result};

const THREADS: usize = 2;
const REQUEST_BYTES_MAX: u32 = 1 << 20;
const BACKGROUND_REQUESTS_MAX: u16 = 32;
/// From this protocol version on, the kernel drops cached pages after a direct write as well as before it.
const COHERENT_DIRECT_WRITES: Version = Version(7, 46);
const MOUNT_NAME: &str = "splitkernel";

pub struct Volume {
    client: Arc<Client>,
    root: Root,
    direct_writes: bool,
    /// We refuse changes ourselves, since the kernel would refuse our own touches too.
    is_read_only: bool,
    has_logged_unseen_caller: AtomicBool,
    colocation: Colocation,
    read_ahead: Option<ReadAheadThread>,
    stand_ins: Arc<StandIns>,
    retries: Arc<retries::Retries>,
    lock_waiters: Arc<Mutex<HashMap<RequestId, Arc<Notify>>>>,
}

/// The inode at the top of a mount, which the kernel calls 1. All others keep their numbers.
#[derive(Clone, Copy)]
struct Root(InodeId);

impl Root {
    fn is_scratch(self) -> bool {
        self.0 == InodeId::SCRATCH
    }

    /// A login machine's programs have no supervisor.
    fn is_unsupervised(self) -> bool {
        self.0 == InodeId::FILES
    }

    fn inode(self, number: INodeNo) -> InodeId {
        if number == INodeNo::ROOT { self.0 } else { InodeId(number.0) }
    }

    fn number(self, inode: InodeId) -> INodeNo {
        if inode == self.0 { INodeNo::ROOT } else { INodeNo(inode.0) }
    }

    fn attr(self, attributes: &Attributes) -> FileAttr {
        convert::file_attr(self.number(attributes.inode), attributes)
    }

    fn answer_entry(self, reply: ReplyEntry, found: &Attributes, lifetimes: Lifetimes) {
        reply.entry_with_ttls(&lifetimes.attributes, &lifetimes.name, &self.attr(found), Generation(0));
    }

    fn answer_attr(self, reply: ReplyAttr, attributes: &Attributes) {
        reply.attr(&self.lifetime(), &self.attr(attributes));
    }

    fn lifetimes(self) -> Lifetimes {
        Lifetimes { name: self.lifetime(), attributes: self.lifetime() }
    }

    /// Of names and attributes in the kernel's cache, unless they are [lent](crate::lending).
    fn lifetime(self) -> Duration {
        if self.is_scratch() { SCRATCH_LIFETIME } else { Duration::ZERO }
    }
}

/// Such a user's change to a file's contents clears its set-id bits. A write-back has no user.
fn is_by_ordinary_user(request: &Request) -> bool {
    request.uid().is_some_and(|uid| uid != 0)
}

impl Volume {
    pub fn mount(client: &Arc<Client>, root: InodeId, at: &Path, access: Access) -> io::Result<Mount> {
        let root = Root(root);
        if !root.is_scratch() {
            // The kernel never looks its root up. A directory's attributes are asked for before they are shown.
            client.inodes.remember(directory(root.0, 0), Sharing::Shared, Instant::now());
        }
        // Only a compute node's shared mount has one. A login machine's would be busy when its user unmounts it.
        let read_ahead = (root.0 == InodeId::ROOT).then(|| ReadAheadThread::start(at.into())).transpose()?;
        let is_read_only = access == Access::ReadOnly;
        let needs_block_device = root.is_unsupervised() && !is_read_only;
        let block_device = needs_block_device.then(|| EmptyLoopDevice::new(MOUNT_NAME)).transpose()?;
        let volume = Self {
            client: client.clone(),
            root,
            direct_writes: false,
            is_read_only,
            has_logged_unseen_caller: false.into(),
            colocation: Colocation::default(),
            read_ahead,
            stand_ins: Arc::default(),
            retries: Arc::default(),
            lock_waiters: Arc::default(),
        };
        let settings = MountSettings {
            name: MOUNT_NAME,
            threads: THREADS,
            read_ahead_bytes: client.budget.read_ahead_bytes,
            dirty_bytes: Some(client.budget.kernel_dirty_bytes),
            block_device,
        };
        let mount = Mount::new(volume, at, &settings)?;
        client.kernel_cache.attach(root.is_scratch(), &mount)?;
        if !root.is_scratch() {
            client.kernel_cache.prober().start(mount.whereabouts(), root.0)?;
            client.files.release_barrier.start(mount.whereabouts(), THREADS)?;
        }
        if root.0 == InodeId::ROOT {
            client.loans.start(mount.directory())?;
        }
        Ok(mount)
    }

    fn negotiate(&mut self, config: &mut KernelConfig) -> io::Result<()> {
        // The write-back cache makes small writes cheap, but the kernel then ignores other machines' changes
        // to a file's size, and hides which bytes of a page were written.
        let wanted = match self.root.is_scratch() {
            // Without the second, the kernel would ask about capabilities before each `write`.
            true => InitFlags::FUSE_WRITEBACK_CACHE | InitFlags::FUSE_HANDLE_KILLPRIV_V2,
            false => InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS,
        };
        let acls = InitFlags::FUSE_POSIX_ACL | InitFlags::FUSE_DONT_MASK;
        config
            .add_capabilities(
                wanted | acls | InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_CACHE_SYMLINKS,
            )
            .map_err(|missing| io::Error::other(format!("this kernel's FUSE lacks {missing:?}")))?;
        // Few kernels have it. A supervisor passes a job's `sync` on, and a login mount hears of it through its block device.
        _ = config.add_capabilities(InitFlags::FUSE_HAS_SYNCFS);
        if self.root.is_unsupervised() {
            self.client.kernel_cache.spare_mapped_pages();
            // Without this, a `getattr` that changes a file's size drops all its pages.
            _ = config.add_capabilities(InitFlags::FUSE_EXPLICIT_INVAL_DATA);
        }
        // With it, the parts of one append could arrive out of order.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(REQUEST_BYTES_MAX).expect("FUSE allows this size");
        config.set_max_background(BACKGROUND_REQUESTS_MAX).expect("it is not zero");
        // A direct write drops its pages before we hear of it, and on a login machine a direct read may have pinned those.
        self.direct_writes = self.root.0 == InodeId::ROOT && config.kernel_abi() >= COHERENT_DIRECT_WRITES;
        Ok(())
    }

    /// We drop stale pages ourselves. What is opened only for writing is seldom read soon, so it skips the cache.
    fn open_flags(&self, flags: OpenFlags) -> FopenFlags {
        let mut open_flags = match flags.acc_mode() {
            OpenAccMode::O_WRONLY if self.direct_writes => {
                FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_DIRECT_IO
            }
            _ => FopenFlags::FOPEN_KEEP_CACHE,
        };
        open_flags
            .set(FopenFlags::FOPEN_NONSEEKABLE, flags.0 & REOPENED_OUTPUT_FLAGS == REOPENED_OUTPUT_FLAGS);
        open_flags
    }

    fn file(&self, handle: fuser::FileHandle) -> Arc<OpenFile> {
        self.client.files.get(handle.0)
    }

    fn asking(&self, request: &Request) -> Caller {
        self.caller(request, Purpose::Question)
    }

    /// For a request that may leave steps unsaved.
    fn changing(&self, request: &Request) -> Caller {
        self.if_allowed(self.caller(request, Purpose::Change))
    }

    fn naming(&self, request: &Request) -> Caller {
        self.if_allowed(self.caller(request, Purpose::Naming))
    }

    fn making(&self, request: &Request, place: Place) -> Caller {
        let mut caller = self.naming(request);
        if self.client.inodes.is_log(place.0) {
            return caller.with_effect(Effect::None);
        }
        caller.new_name = Some(place);
        caller
    }

    fn saving(&self, request: &Request) -> Caller {
        self.caller(request, Purpose::Saving)
    }

    fn caller(&self, request: &Request, purpose: Purpose) -> Caller {
        let purpose = if self.root.is_scratch() { Purpose::Question } else { purpose };
        Caller::begin(request.pid(), self.client.jobs.of_thread(request.pid()), purpose)
    }

    /// Has the request fail unless its caller may change files.
    fn if_allowed(&self, mut caller: Caller) -> Caller {
        caller.permission = self.check_may_change(caller.thread);
        caller
    }

    /// For a `syncfs`, or a folder's `fsync`. It vouches for earlier changes, and makes none.
    fn syncing(&self, request: &Request) -> Caller {
        self.caller(request, Purpose::Change)
    }

    /// A login mount must see a writer's calls and mappings in `/proc`, to place its appends and to recognise its databases.
    fn check_may_change(&self, thread: u32) -> Result<()> {
        let is_unseen = self.root.is_unsupervised() && thread == UNSEEN;
        if is_unseen && !self.has_logged_unseen_caller.swap(true, Ordering::Relaxed) {
            tracing::warn!(
                "programs outside this mount's pid namespace can only read; mount in theirs, or in one above it"
            );
        }
        if is_unseen || self.is_read_only { Err(FileError::ReadOnly) } else { Ok(()) }
    }

    /// Nobody else can change a scratch file, so the kernel's own check is final.
    fn user(&self, request: &Request) -> Option<Identity> {
        let (uid, gid) = request.uid().zip(request.gid()).filter(|_| !self.root.is_scratch())?;
        self.client.jobs.identity_of(request.pid(), uid, gid)
    }
}
