//! Requests that find, make and list names.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{
    Errno, FileHandle, FopenFlags, INodeNo, ReplyAttr, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl,
    ReplyOpen, Request,
};
use sk_protocol::storage::{FileError, FileKind, InodeId, LockMode, NAME_BYTES_MAX, NewInode};

use super::{Volume, convert};
use crate::client::Client;
use crate::inode::directory;
use crate::jobs::Caller;

impl Volume {
    pub(super) fn serve_lookup(&self, caller: Caller, parent: InodeId, name: &OsStr, reply: ReplyEntry) {
        if name.len() > NAME_BYTES_MAX {
            return reply.error(Errno::ENAMETOOLONG);
        }
        let (root, name, thread) = (self.root, convert::name(name), caller.thread);
        self.serve_entry(caller, reply, async move |client| {
            match client.namespace.lookup(parent, &name).await {
                Err(FileError::InodeGone) => Err(FileError::NotFound),
                outcome if parent == InodeId::SCRATCH => outcome,
                // Inode 0 tells the kernel that it may remember the name's absence.
                Err(FileError::NotFound) if root.is_scratch() => Ok(directory(InodeId(0), 0)),
                Ok(found) if found.kind == FileKind::Directory && !root.is_scratch() => {
                    client.moved_folders.note_lookup(thread, found.inode, (parent, name));
                    client.revalidator.for_lookup(found).await
                }
                outcome => client.revalidator.for_lookup(outcome?).await,
            }
        });
    }

    pub(super) fn serve_getattr(
        &self,
        request: &Request,
        id: InodeId,
        names_a_handle: bool,
        reply: ReplyAttr,
    ) {
        if id == InodeId::SCRATCH {
            // Only root may enter the root of that mount.
            return self.root.answer_attr(reply, &directory(id, 0o700));
        }
        let is_ours = self.client.kernel_cache.prober().is_probing(request.pid());
        if is_ours && let Ok(inode) = self.client.inodes.get(id) {
            let attributes = self.client.revalidator.for_own_thread(&inode, request.pid());
            return self.root.answer_attr(reply, &attributes);
        }
        let thread = request.pid();
        self.serve_attr(self.asking(request), reply, async move |client| {
            let inode = client.inodes.get(id)?;
            if names_a_handle {
                // A `read` asks so if it would pass the end.
                inode.state.lock().ceiling.note_reader(thread);
            }
            client.namespace.refresh_attributes(&inode).await?;
            client.moved_folders.catch_up(thread, &inode).await;
            Ok((client.revalidator.for_getattr(&inode, names_a_handle.then_some(thread)).await, None))
        });
    }

    /// The `setattr` of one of our own threads, which changes nothing.
    pub(super) fn serve_touch(&self, request: &Request, id: InodeId, reply: ReplyAttr) {
        let thread = request.pid();
        self.serve_attr(self.asking(request), reply, async move |client| {
            client.revalidator.for_touch(id, thread).await
        });
    }

    pub(super) fn serve_make(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        inode: NewInode,
        reply: ReplyEntry,
    ) {
        let (parent, name) = (self.root.inode(parent), convert::name(name));
        let user = self.user(request);
        self.serve_entry(self.naming(request), reply, async move |client| {
            let made = client.namespace.make(parent, name, inode, user.as_ref()).await?;
            client.namespace.note_made_or_moved(&made);
            Ok(made)
        });
    }

    pub(super) fn serve_opendir(&self, caller: Caller, directory: InodeId, reply: ReplyOpen) {
        if self.client.kernel_cache.prober().is_probing(caller.thread) {
            // It only names the mount with this. No other handle has the number.
            return reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE);
        }
        let opener = caller.owner();
        let work = async move |client: Arc<Client>| client.directories.open(directory, opener).await;
        self.serve(caller, reply, work, |reply, (handle, opened)| {
            let cached = FopenFlags::FOPEN_CACHE_DIR | FopenFlags::FOPEN_KEEP_CACHE;
            let flags = if opened.uses_kernel_cache() { cached } else { FopenFlags::FOPEN_KEEP_CACHE };
            reply.opened(FileHandle(handle), flags)
        });
    }

    pub(super) fn serve_readdir(
        &self,
        caller: Caller,
        handle: FileHandle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        let root = self.root;
        let work = async move |client: Arc<Client>| client.directories.read(handle.0, position).await;
        self.serve(caller, reply, work, move |mut reply, cursor| {
            for entry in cursor.entries_from(position) {
                let (number, kind) = (root.number(entry.inode), convert::file_type(entry.kind));
                if reply.add(number, entry.position + 1, kind, OsStr::from_bytes(&entry.name)) {
                    break;
                }
            }
            reply.ok();
        });
    }

    /// A `flock` that a job's supervisor has turned into an `ioctl`.
    pub(super) fn serve_directory_lock(
        &self,
        request: &Request,
        id: InodeId,
        handle: FileHandle,
        operation: i32,
        reply: ReplyIoctl,
    ) {
        let Ok(inode) = self.client.inodes.get(id) else { return reply.error(Errno::ESTALE) };
        let directory = self.client.directories.get(handle.0);
        let file = directory.for_locks.get_or_init(|| self.client.files.open_for_locks(inode)).clone();
        file.note_user(self.client.jobs.of_thread(request.pid()).as_ref());
        let mode = match operation & !libc::LOCK_NB {
            libc::LOCK_SH => LockMode::Shared,
            libc::LOCK_EX => LockMode::Exclusive,
            _ => LockMode::Unlocked,
        };
        let (lock, wait) = (file.flock(mode, request.pid()), operation & libc::LOCK_NB == 0);
        self.serve_lock(request, file, lock, wait, reply, |reply| reply.ioctl(0, &[]));
    }

    /// For a directory.
    pub(super) fn serve_sync(&self, caller: Caller, reply: ReplyEmpty) {
        if self.root.is_scratch() {
            return reply.ok();
        }
        self.serve_empty(caller, reply, async |client| client.session.flush().await);
    }
}
