//! Requests that find, make and list names.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{Errno, FileHandle, FopenFlags, INodeNo, ReplyDirectory, ReplyEntry, ReplyOpen};
use sk_protocol::storage::{FileError, InodeId, NAME_BYTES_MAX, NewInode};

use super::replies::fail;
use super::{Volume, convert};
use crate::client::Client;
use crate::directory::Cursor;
use crate::inode::directory;

impl Volume {
    pub(super) fn serve_lookup(&self, parent: InodeId, name: &OsStr, reply: ReplyEntry) {
        if name.len() > NAME_BYTES_MAX {
            return reply.error(Errno::ENAMETOOLONG);
        }
        let (root, name) = (self.root, convert::name(name));
        let work = async move |client: Arc<Client>| match client.lookup(parent, &name).await {
            // Inode 0 tells the kernel that it may remember the name's absence.
            Err(FileError::NotFound) if root.is_scratch() && parent != root.0 => Ok(directory(InodeId(0), 0)),
            Err(FileError::InodeGone) => Err(FileError::NotFound),
            outcome => outcome,
        };
        self.serve_entry(reply, work);
    }

    pub(super) fn serve_make(&self, parent: INodeNo, name: &OsStr, inode: NewInode, reply: ReplyEntry) {
        let (parent, name) = (self.root.inode(parent), convert::name(name));
        self.serve_entry(reply, async move |client| client.make(parent, name, inode).await);
    }

    pub(super) fn serve_opendir(&self, directory: InodeId, reply: ReplyOpen) {
        let (handle, _) = self.directories.insert(|_| Cursor::new(directory).into());
        // A handle that is never released does no harm, since the mount ends with the session.
        self.serve(
            reply,
            async |client| client.session.check_not_fenced().await,
            move |reply, ()| reply.opened(FileHandle(handle), FopenFlags::empty()),
        );
    }

    pub(super) fn serve_readdir(&self, handle: FileHandle, position: u64, mut reply: ReplyDirectory) {
        let (client, root, cursor) = (self.client.clone(), self.root, self.directories.get(handle.0));
        self.client.runtime.spawn(async move {
            let mut cursor = cursor.lock().await;
            let entries = match cursor.entries_from(&client, position).await {
                Err(FileError::InodeGone) => return reply.error(Errno::ENOENT),
                Err(error) => return fail(reply, error),
                Ok(entries) => entries,
            };
            for (entry, next) in entries.iter().zip(position + 1..) {
                let (number, kind) = (root.number(entry.inode), convert::file_type(entry.kind));
                if reply.add(number, next, kind, OsStr::from_bytes(&entry.name)) {
                    break;
                }
            }
            reply.ok();
        });
    }
}
