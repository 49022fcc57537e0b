//! Requests that find, make and list names.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{
    Errno, FileHandle, FopenFlags, INodeNo, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, Request,
};
use sk_protocol::storage::{FileError, FileKind, InodeId, NAME_BYTES_MAX, NewInode, Place, RenameMode};

use super::{Volume, convert};
use crate::callers::jobs::Caller;
use crate::client::Client;
use crate::inode::directory;
use crate::inode::lease_state::Lifetimes;
use crate::names::namespace::ATTRIBUTE_LIFETIME;

impl Volume {
    pub(super) fn serve_lookup(&self, request: &Request, parent: InodeId, name: &OsStr, reply: ReplyEntry) {
        if name.len() > NAME_BYTES_MAX {
            return reply.error(Errno::ENAMETOOLONG);
        }
        let (root, place, thread) = (self.root, (parent, convert::name(name)), request.pid());
        if let Some((folder, name)) = self.client.loans.for_trial_lookup(parent, &place.1, thread) {
            return root.answer_entry(reply, &folder, Lifetimes { name, ..Lifetimes::default() });
        }
        let retry = self.retries.find(thread, request.uid(), &place).map(|it| (it, self.user(request)));
        let caller = if retry.is_some() { self.making(request, place.clone()) } else { self.asking(request) };
        let (job, retries) = (caller.job().cloned(), self.retries.clone());
        self.serve_entry(caller, reply, async move |client| {
            let outcome = match retry {
                Some((retry, user)) => Box::pin(retries.look_up(retry, &client, thread, user.as_ref())).await,
                None => client.namespace.lookup(parent, &place.1).await,
            };
            if !root.is_scratch() {
                if let Err(error) = client.moved_folders.check_ancestors(thread, &place, outcome).await {
                    outcome.iter().for_each(|found| client.kernel_cache.forget(found.inode, 1));
                    return Err(error);
                }
                client.moved_folders.note_outcome(thread, &place, outcome.ok().map(|found| found.inode));
            }
            let found = match outcome {
                Err(FileError::InodeGone) if !parent.is_read_only() => return Err(FileError::NotFound),
                outcome if parent == InodeId::SCRATCH => return Ok((outcome?, root.lifetimes())),
                // Inode 0 tells the kernel that the name is absent.
                Err(FileError::NotFound) => {
                    let name = if root.is_scratch() { root.lifetime() } else { Lifetimes::OF_ABSENT_NAME };
                    return Ok((directory(InodeId(0), 0), Lifetimes { name, ..Lifetimes::default() }));
                }
                outcome => outcome?,
            };
            if parent.split_snapshot().is_some() && found.kind != FileKind::Fifo {
                // Nothing in a snapshot changes, until it is deleted.
                return Ok((found, Lifetimes { name: ATTRIBUTE_LIFETIME, attributes: ATTRIBUTE_LIFETIME }));
            }
            client.inodes.note_parent(found.inode, parent);
            if found.kind == FileKind::Directory && !root.is_scratch() {
                client.moved_folders.note_answer(thread, found.inode, place.clone());
            }
            if found.kind == FileKind::Symlink {
                client.note_read(found.inode, job.as_ref());
            }
            if job.is_some() {
                client.standbys.before_showing(found.inode, job.as_ref()).await?;
            }
            match client.loans.for_lookup(found.inode, &place, thread) {
                Some(lent) => Ok(lent),
                None => Ok((client.revalidator.for_lookup(found).await?, root.lifetimes())),
            }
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
        let (user, root, thread) = (self.user(request), self.root, request.pid());
        self.serve_entry(self.making(request, (parent, name.clone())), reply, async move |client| {
            let made = client.namespace.make(parent, name.clone(), inode, user.as_ref()).await?;
            client.inodes.note_parent(made.inode, parent);
            if made.kind == FileKind::Directory && !root.is_scratch() {
                client.moved_folders.note_answer(thread, made.inode, (parent, name.clone()));
            }
            client.loans.note_creation(made.inode, (parent, name), thread).await;
            Ok((made, root.lifetimes()))
        });
    }

    pub(super) fn serve_link(
        &self,
        request: &Request,
        ino: INodeNo,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let (inode, parent, name) = (self.root.inode(ino), self.root.inode(parent), convert::name(name));
        let (user, root, thread) = (self.user(request), self.root, request.pid());
        let caller = self.making(request, (parent, name.clone()));
        let job = caller.job().cloned();
        let work = async move |client: Arc<Client>| {
            let _locked = client.note_locked(inode);
            let linked = client.namespace.link(inode, parent, name, user.as_ref()).await?;
            client.standbys.before_showing(inode, job.as_ref()).await?;
            client.loans.note_change(parent, thread);
            client.revalidator.for_change(linked, false, thread).await
        };
        self.client.files.end_writes_to(inode);
        self.serve(caller, reply, work, move |reply, answer| {
            root.answer_entry(reply, &answer.0, root.lifetimes())
        });
    }

    pub(super) fn serve_rename(
        &self,
        request: &Request,
        from: Place,
        to: Place,
        mode: RenameMode,
        reply: ReplyEmpty,
    ) {
        let user = self.user(request);
        let (job, is_shared) = (self.client.jobs.of_thread(request.pid()), !self.root.is_scratch());
        let (mut caller, thread) = (self.making(request, to.clone()), request.pid());
        caller.locked = vec![from.clone(), to.clone()];
        self.serve_empty(caller, reply, async move |client| {
            if is_shared {
                client.files.prepare_rename(job.as_ref(), &from).await?;
                if mode == RenameMode::Exchange {
                    client.files.prepare_rename(job.as_ref(), &to).await?;
                }
            }
            let found = client.moved_folders.take_found(thread, [&from, &to]);
            client.namespace.rename(from, to, mode, found, user.as_ref(), thread).await
        });
    }

    pub(super) fn serve_opendir(&self, caller: Caller, directory: InodeId, reply: ReplyOpen) {
        if self.client.kernel_cache.prober().is_probing(caller.thread) {
            // It only names the mount with this. No other handle has the number.
            return reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE);
        }
        let opener = caller.owner();
        let is_unsupervised = self.root.is_unsupervised();
        let work = async move |client: Arc<Client>| {
            let in_use =
                if is_unsupervised { Some(client.lock_mirror.before_open(directory).await?) } else { None };
            client.directories.open(directory, opener, in_use).await
        };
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

    /// For a directory.
    pub(super) fn serve_sync(&self, caller: Caller, reply: ReplyEmpty) {
        if self.root.is_scratch() {
            return reply.ok();
        }
        self.serve_empty(caller, reply, async |client| client.session.flush().await);
    }
}
