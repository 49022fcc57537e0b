//! One handler for each FUSE request. Those left out, extended attributes among them, answer `ENOSYS` once,
//! and the kernel never sends them again.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use fuser::*;
use sk_fuse::escort;
use sk_protocol::storage::{
    AttributeChanges, Change, FileError, FileKind, InodeId, Lock, LockFamily, NAME_BYTES_MAX, NewInode,
};

use super::{Volume, convert, fail};
use crate::client::Client;
use crate::data::{Parked, Source, Write};
use crate::directory::Cursor;
use crate::node::directory;

const SMALL_WRITE_BYTES: u32 = 128 << 10;
const STATFS_BLOCK_BYTES: u32 = 4096;
/// There is no fixed number of inodes, but programs want to see some free.
const STATFS_FREE_INODES: u64 = 1 << 32;

type Contexts<'a> = [SecurityContext<'a>];

impl Filesystem for Volume {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.negotiate(config)
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.lock_waiters.lock().get(&request).inspect(|waiter| waiter.notify_one());
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if name.len() > NAME_BYTES_MAX {
            return reply.error(Errno::ENAMETOOLONG);
        }
        let (parent, name) = (self.root.inode(parent), convert::name(name));
        let root = self.root;
        let work = async move |client: Arc<Client>| match client.lookup(parent, &name).await {
            // Inode 0 tells the kernel that it may remember the name's absence.
            Err(FileError::NotFound) if root.is_scratch() && parent != root.0 => Ok(directory(InodeId(0), 0)),
            Err(FileError::InodeGone) => Err(FileError::NotFound),
            outcome => outcome,
        };
        self.serve_entry(reply, work);
        escort::follow(request.pid());
    }

    fn forget(&self, _: &Request, ino: INodeNo, count: u64) {
        self.client.forget(self.root.inode(ino), count);
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let inode = self.root.inode(ino);
        match self.client.recent_attributes(inode) {
            Some((attributes, lifetime)) => reply.attr(&lifetime, &self.root.attr(&attributes)),
            None => self.serve_attr(reply, async move |client| client.attributes(inode).await),
        }
    }

    fn setattr(
        &self,
        _: &Request,
        ino: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (inode, changes) = (self.root.inode(ino), convert::attribute_changes(changes));
        self.serve_attr(reply, async move |client| client.set_attributes(inode, changes).await);
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        let inode = self.root.inode(ino);
        let work = async move |client: Arc<Client>| client.session.read_link(inode).await;
        self.serve(reply, work, |reply, target| reply.data(&target));
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        device: u32,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        let inode = NewInode { device, ..convert::new_inode(convert::file_kind(kind), mode, owner) };
        self.serve_make(parent, name, inode, reply);
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        self.serve_make(parent, name, convert::new_inode(FileKind::Directory, mode, owner), reply);
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        let inode = NewInode::new(FileKind::Symlink, 0o777, owner.uid, owner.gid);
        self.serve_make(parent, name, NewInode { target: convert::name(target.as_os_str()), ..inode }, reply);
    }

    fn link(&self, _: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (inode, parent, name) = (self.root.inode(ino), self.root.inode(parent), convert::name(name));
        self.serve_entry(reply, async move |client| client.link(inode, parent, name).await);
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (parent, name) = (self.root.inode(parent), convert::name(name));
        self.serve_empty(reply, async move |client| client.unlink(parent, name).await);
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (parent, name) = (self.root.inode(parent), convert::name(name));
        self.serve_empty(reply, async move |client| client.remove_directory(parent, name).await);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let Some(mode) = convert::rename_mode(flags) else { return reply.error(Errno::EINVAL) };
        let from = (self.root.inode(parent), convert::name(name));
        let to = (self.root.inode(new_parent), convert::name(new_name));
        self.serve_empty(reply, async move |client| client.rename(from, to, mode).await);
    }

    fn open(&self, _: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let (inode, open_flags) = (self.root.inode(ino), self.open_flags(flags.acc_mode()));
        let work = async move |client: Arc<Client>| client.open(inode, flags.acc_mode()).await;
        self.serve(reply, work, move |reply, file| reply.opened(FileHandle(file.id), open_flags));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &Contexts,
        reply: ReplyCreate,
    ) {
        let (root, name, open_flags) = (self.root, convert::name(name), self.open_flags(flags.acc_mode()));
        let inode = convert::new_inode(FileKind::Regular, mode, owner);
        let work =
            async move |client: Arc<Client>| client.create(root.inode(parent), name, inode, flags).await;
        self.serve(reply, work, move |reply, (attributes, file)| {
            let (attr, handle) = (root.attr(&attributes), FileHandle(file.id));
            reply.created_with_ttls(
                &root.attribute_lifetime(),
                &root.name_lifetime(),
                &attr,
                Generation(0),
                handle,
                open_flags,
            );
        });
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (client, file) = (self.client.clone(), self.file(handle));
        self.client.runtime.spawn(async move {
            // Only reads and writes that bypass the cache say whose they are.
            let into_cache = owner.is_none();
            let answer = |contents: Result<Vec<bytes::Bytes>, _>| match contents {
                Ok(pieces) => {
                    reply.data_vectored(&pieces.iter().map(|piece| IoSlice::new(piece)).collect::<Vec<_>>())
                }
                Err(error) => fail(reply, error),
            };
            client.read(&file, offset..offset + u64::from(size), into_cache, answer).await;
        });
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let file = self.file(handle);
        let source = match owner {
            _ if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) => Source::WriteBack,
            Some(_) => Source::Direct,
            None => Source::WriteThrough,
        };
        let write = Write { offset, source, append: flags.0 & libc::O_APPEND != 0 };
        // The kernel does these two itself, except for direct writes.
        let sync = source == Source::Direct && flags.0 & libc::O_DSYNC != 0;
        let old_mode = file.node.state.lock().attributes.mode;
        let mode = Some(convert::without_set_id(old_mode))
            .filter(|&mode| mode != old_mode && write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID));

        let length = data.len() as u32;
        if !sync && mode.is_none() {
            match self.client.try_write(&file, write, data) {
                Ok(true) => {
                    reply.written(length);
                    let is_small = source != Source::WriteBack && length <= SMALL_WRITE_BYTES;
                    return if is_small { escort::follow(request.pid()) } else { escort::leave() };
                }
                Ok(false) => {}
                Err(error) => return fail(reply, error),
            }
        }
        let data = Parked::new(data);
        let work = async move |client: Arc<Client>| {
            if mode.is_some() {
                client.set_attributes(file.node.id, AttributeChanges { mode, ..Default::default() }).await?;
                client.notifiers.drop_attributes(&file.node);
            }
            client.write(&file, write, &data).await?;
            if sync { client.sync(&file).await } else { Ok(()) }
        };
        self.serve(reply, work, move |reply, ()| reply.written(length));
    }

    fn flush(&self, _: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        if self.root.is_scratch() {
            // Nobody else can open the file, and the kernel keeps its locks.
            return reply.error(Errno::ENOSYS);
        }
        let file = self.file(handle);
        if file.access == OpenAccMode::O_RDONLY && file.node.state.lock().lock_owners.is_empty() {
            return reply.ok();
        }
        self.serve_empty(reply, async move |client| client.close(&file, owner.0).await);
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.client.release(handle.0);
        reply.ok();
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let file = self.file(handle);
        self.serve_empty(reply, async move |client| client.fsync(&file).await);
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (file, end) = (self.file(handle), offset + length);
        self.serve_empty(reply, async move |client| {
            if mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE) {
                client.punch(&file, offset..end).await?;
            }
            if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) {
                client.sync(&file).await?;
                client.change(Change::Extend { inode: file.node.id, size: end }).await?;
            }
            Ok(())
        });
    }

    fn lseek(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        if self.root.is_scratch() {
            // We may not have seen the newest pages. The kernel then calls the whole file data.
            return reply.error(Errno::ENOSYS);
        }
        let file = self.file(handle);
        let work =
            async move |client: Arc<Client>| client.seek(&file.node, offset, whence == Whence::Data).await;
        self.serve(reply, work, |reply, found| match found {
            Some(offset) => reply.offset(offset),
            None => reply.error(Errno::ENXIO),
        });
    }

    fn opendir(&self, _: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let (handle, _) = self.directories.insert(|_| Cursor::new(self.root.inode(ino)).into());
        // A handle that is never released does no harm, since the mount ends with the session.
        self.serve(
            reply,
            async |client| client.session.check_not_fenced().await,
            move |reply, ()| reply.opened(FileHandle(handle), FopenFlags::empty()),
        );
    }

    fn readdir(&self, _: &Request, _: INodeNo, handle: FileHandle, position: u64, mut reply: ReplyDirectory) {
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

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.directories.remove(handle.0);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.serve(
            reply,
            async |client| client.session.space().await,
            |reply, space| {
                let block = STATFS_BLOCK_BYTES;
                let (total, free) =
                    (space.total_bytes / u64::from(block), space.free_bytes / u64::from(block));
                let inodes = space.inodes + STATFS_FREE_INODES;
                reply.statfs(
                    total,
                    free,
                    free,
                    inodes,
                    STATFS_FREE_INODES,
                    block,
                    NAME_BYTES_MAX as u32,
                    block,
                );
            },
        );
    }

    fn getlk(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let (file, mode) = (self.file(handle), convert::lock_mode(lock_type));
        let lock = Lock { family: LockFamily::Record, owner: owner.0, pid: 0, mode, first, last };
        let work = async move |client: Arc<Client>| client.session.test_lock(file.node.id, lock).await;
        self.serve(reply, work, move |reply, conflict| match conflict {
            Some(found) => reply.locked(found.first, found.last, convert::lock_type(found.mode), found.pid),
            None => reply.locked(first, last, LockType::Unlock, 0),
        });
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let mode = convert::lock_mode(lock_type);
        let lock = Lock { family: LockFamily::Record, owner: owner.0, pid, mode, first, last };
        self.serve_lock(request, self.file(handle), lock, wait, reply);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let mode = convert::lock_mode(lock_type);
        let lock = Lock { family: LockFamily::Flock, owner: owner.0, pid, mode, first: 0, last: u64::MAX };
        self.serve_lock(request, self.file(handle), lock, wait, reply);
    }
}
