//! Requests that find, make and list names.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    Errno, FileHandle, FopenFlags, INodeNo, ReplyAttr, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen,
    Request,
};
use sk_protocol::storage::{FileError, InodeId, NAME_BYTES_MAX, NewInode, Place};

use super::{Volume, convert};
use crate::Result;
use crate::cached_names;
use crate::client::Client;
use crate::inode::directory;
use crate::jobs::Caller;

impl Volume {
    pub(super) fn serve_lookup(&self, caller: Caller, parent: InodeId, name: &OsStr, reply: ReplyEntry) {
        if name.len() > NAME_BYTES_MAX {
            return reply.error(Errno::ENAMETOOLONG);
        }
        let (root, place) = (self.root, (parent, convert::name(name)));
        if self.client.cached_names.is_primer(caller.thread)
            && let Some(found) = self.client.cached_names.prime(&place)
        {
            return root.answer_entry(reply, &found, [cached_names::LIFETIME; 2]);
        }
        if let Some(found) = self.client.cached_names.confirm_expiry(caller.thread, &place) {
            return root.answer_entry(reply, &found, [Duration::ZERO; 2]);
        }
        let thread = caller.thread;
        self.serve_entry(caller, reply, async move |client| {
            match client.namespace.lookup(parent, &place.1).await {
                // Inode 0 tells the kernel that it may remember the name's absence.
                Err(FileError::NotFound) if root.is_scratch() && parent != root.0 => {
                    Ok(directory(InodeId(0), 0))
                }
                Err(FileError::InodeGone) => Err(FileError::NotFound),
                Ok(found) if !root.is_scratch() => {
                    client.cached_names.count_lookup(thread, place, found.inode);
                    Ok(found)
                }
                outcome => outcome,
            }
        });
    }

    pub(super) fn serve_getattr(&self, request: &Request, inode: InodeId, reply: ReplyAttr) {
        if self.client.kernel_cache.prober().is_probing(request.pid())
            && let Ok(inode) = self.client.inodes.get(inode)
        {
            // The kernel then ignores the answer, in which a new size would have it drop the file's pages.
            self.client.kernel_cache.drop_attributes(&inode);
            let attributes = inode.state.lock().visible_attributes();
            return reply.attr(&Duration::ZERO, &self.root.attr(&attributes));
        }
        match self.client.namespace.recent_attributes(inode) {
            Some((attributes, lifetime)) => self.root.answer_attr(&self.client, reply, &attributes, lifetime),
            None => self.serve_attr(self.asking(request), reply, async move |client| {
                client.namespace.attributes(inode).await
            }),
        }
    }

    /// For a change that removes these names.
    pub(super) fn serve_removal<Work: Future<Output = Result<()>> + Send + 'static>(
        &self,
        request: &Request,
        places: Vec<Place>,
        reply: ReplyEmpty,
        work: impl FnOnce(Arc<Client>) -> Work,
    ) {
        let work = work(self.client.clone());
        self.serve_empty(self.changing(request), reply, async move |client| {
            client.cached_names.while_changing(places, None, work).await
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
        self.serve_entry(self.changing(request), reply, async move |client| {
            client.namespace.make(parent, name, inode, user.as_ref()).await
        });
    }

    pub(super) fn serve_opendir(&self, caller: Caller, directory: InodeId, reply: ReplyOpen) {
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
            for (entry, next) in cursor.entries_from(position).iter().zip(position + 1..) {
                let (number, kind) = (root.number(entry.inode), convert::file_type(entry.kind));
                if reply.add(number, next, kind, OsStr::from_bytes(&entry.name)) {
                    break;
                }
            }
            reply.ok();
        });
    }

    /// For a directory, or the whole file system.
    pub(super) fn serve_sync(&self, caller: Caller, reply: ReplyEmpty) {
        if self.root.is_scratch() {
            return reply.ok();
        }
        self.serve_empty(caller, reply, async |client| client.session.flush().await);
    }
}
