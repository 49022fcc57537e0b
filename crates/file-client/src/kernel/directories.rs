//! Requests that find, make and list names.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{Errno, FileHandle, FopenFlags, INodeNo, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen};
use sk_protocol::storage::{FileError, FileKind, InodeId, NAME_BYTES_MAX, NewInode};

use super::{Volume, convert};
use crate::client::Client;
use crate::directory::Cursor;
use crate::inode::directory;
use crate::jobs::Visit;

impl Volume {
    pub(super) fn serve_lookup(&self, visit: Visit, parent: InodeId, name: &OsStr, reply: ReplyEntry) {
        if name.len() > NAME_BYTES_MAX {
            return reply.error(Errno::ENAMETOOLONG);
        }
        let (root, thread, name) = (self.root, visit.thread, convert::name(name));
        self.client.cached_names.note_lookup(thread);
        let work = async move |client: Arc<Client>| match client.lookup(parent, &name).await {
            // Inode 0 tells the kernel that it may remember the name's absence.
            Err(FileError::NotFound) if root.is_scratch() && parent != root.0 => {
                Ok((client, name, directory(InodeId(0), 0)))
            }
            Err(FileError::InodeGone) => Err(FileError::NotFound),
            outcome => outcome.map(|found| (client, name, found)),
        };
        self.serve(visit, reply, work, move |reply, (client, name, found)| {
            if root.is_scratch() || found.kind != FileKind::Directory {
                return root.answer_entry(reply, &found, root.name_lifetime());
            }
            // The answer may be from before the lease.
            let is_fixed = || {
                client.session.leases_name(parent, &name, found.inode)
                    && client.session.leased(found.inode) == Some(found)
            };
            let answer = |lifetime| root.answer_entry(reply, &found, lifetime);
            client.cached_names.answer(thread, found.inode.0, is_fixed, answer);
        });
    }

    pub(super) fn serve_make(
        &self,
        visit: Visit,
        parent: INodeNo,
        name: &OsStr,
        inode: NewInode,
        reply: ReplyEntry,
    ) {
        let (parent, name) = (self.root.inode(parent), convert::name(name));
        self.serve_entry(visit, reply, async move |client| client.make(parent, name, inode).await);
    }

    pub(super) fn serve_opendir(&self, visit: Visit, directory: InodeId, reply: ReplyOpen) {
        let (handle, _) = self.directories.insert(|_| Cursor::new(directory).into());
        // A handle that is never released does no harm, since the mount ends with the session.
        self.serve(
            visit,
            reply,
            async |client| client.session.check_not_fenced().await,
            move |reply, ()| reply.opened(FileHandle(handle), FopenFlags::empty()),
        );
    }

    pub(super) fn serve_readdir(
        &self,
        visit: Visit,
        handle: FileHandle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        let (root, cursor) = (self.root, self.directories.get(handle.0));
        let work = async move |client: Arc<Client>| {
            let mut cursor = cursor.lock_owned().await;
            match cursor.seek(&client, position).await {
                Err(FileError::InodeGone) => Err(FileError::NotFound),
                outcome => outcome.map(|()| cursor),
            }
        };
        self.serve(visit, reply, work, move |mut reply, cursor| {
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
    pub(super) fn serve_sync(&self, visit: Visit, reply: ReplyEmpty) {
        if self.root.is_scratch() {
            return reply.ok();
        }
        self.serve_empty(visit, reply, async |client| client.session.flush().await);
    }
}
