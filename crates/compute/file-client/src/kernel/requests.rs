//! One handler for each FUSE request, which only translates it and passes it on. Those left out
//! answer `ENOSYS` once, and the kernel never sends them again.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fuser::*;
use sk_protocol::storage::{FileKind, Lock, LockFamily, NewInode, XattrMode};
use sk_sys::rack_files;
use sk_sys::stand_in::{self, Role};

use super::contents::IncomingWrite;
use super::replies::answer_statfs;
use super::{Volume, convert, is_by_ordinary_user};
use crate::callers::jobs::Effect;
use crate::callers::system_calls;
use crate::client::Client;
use crate::files::release_barrier::SENTINEL;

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
        if let Some(role) = self.stand_ins.for_lookup(request.pid(), parent, name) {
            return self.look_up_stand_in(request, parent, role, reply);
        }
        self.serve_lookup(request, self.root.inode(parent), name, reply);
    }

    fn forget(&self, _: &Request, ino: INodeNo, count: u64) {
        self.client.kernel_cache.forget(self.root.inode(ino), count);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        self.serve_getattr(request, self.root.inode(ino), handle.is_some(), reply);
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        clears_set_id: bool,
        reply: ReplyAttr,
    ) {
        let mut changes = convert::attribute_changes(changes);
        // The kernel clears only the set-id bits that it knows of.
        let is_users_truncation =
            changes.size.is_some() && is_by_ordinary_user(request) && !self.root.is_scratch();
        changes.clears_set_id |= clears_set_id || is_users_truncation;
        self.serve_setattr(request, self.root.inode(ino), changes, handle, reply);
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr) {
        if size == 0 && name == "security.capability" && !self.root.is_scratch() {
            return self.serve_capabilities(request, self.root.inode(ino), reply);
        }
        self.serve_getxattr(request, ino, Some(convert::name(name)), size, reply);
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, size: u32, reply: ReplyXattr) {
        self.serve_getxattr(request, ino, None, size, reply);
    }

    fn setxattr(
        &self,
        request: &Request,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.serve_setxattr(
            request,
            ino,
            convert::name(name),
            Some(value.into()),
            convert::xattr_mode(flags),
            reply,
        );
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.serve_setxattr(request, ino, convert::name(name), None, XattrMode::Replace, reply);
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        let inode = self.root.inode(ino);
        let work = async move |client: Arc<Client>| client.session.read_link(inode).await;
        self.serve(self.asking(request), reply, work, |reply, target| reply.data(&target));
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        umask: Mode,
        device: u32,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        if self.stand_ins.is_rebinding(request.pid(), parent, name) {
            return self.lookup(request, parent, name, reply);
        }
        let inode =
            NewInode { device, ..self.new_inode(parent, convert::file_kind(kind), (mode, umask), owner) };
        self.serve_make(request, parent, name, inode, reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        self.serve_make(
            request,
            parent,
            name,
            self.new_inode(parent, FileKind::Directory, (mode, umask), owner),
            reply,
        );
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        let inode = NewInode::new(FileKind::Symlink, 0o777, owner.uid, owner.gid);
        self.serve_make(
            request,
            parent,
            name,
            NewInode { target: convert::name(target.as_os_str()), ..inode },
            reply,
        );
    }

    fn link(&self, request: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.serve_link(request, ino, parent, name, reply);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (parent, name, user) = (self.root.inode(parent), convert::name(name), self.user(request));
        let (mut caller, thread) = (self.naming(request), request.pid());
        caller.locked = vec![(parent, name.clone())];
        self.serve_empty(caller, reply, async move |client| {
            let place = (parent, name);
            let [found] = client.moved_folders.take_found(thread, [&place]);
            let file = client.namespace.unlink(place, found.as_deref(), user.as_ref()).await?;
            let other = found.map(|it| it.id).filter(|&id| id != file);
            [parent, file].into_iter().chain(other).for_each(|id| client.loans.note_change(id, thread));
            Ok(())
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (parent, name, user) = (self.root.inode(parent), convert::name(name), self.user(request));
        let thread = request.pid();
        self.serve_empty(self.naming(request), reply, async move |client| {
            let place = (parent, name);
            let [found] = client.moved_folders.take_found(thread, [&place]);
            let victim = found.map(|folder| folder.id);
            client.namespace.remove_directory(place, victim, user.as_ref()).await?;
            client.loans.note_change(parent, thread);
            Ok(())
        });
    }

    fn rename(
        &self,
        request: &Request,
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
        self.serve_rename(request, from, to, mode, reply);
    }

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.serve_open(request, ino, flags, reply);
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &Contexts,
        reply: ReplyCreate,
    ) {
        let inode = self.new_inode(parent, FileKind::Regular, (mode, umask), owner);
        self.serve_create(request, parent, Some(name), inode, flags, reply);
    }

    fn tmpfile(
        &self,
        request: &Request,
        parent: INodeNo,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &Contexts,
        reply: ReplyCreate,
    ) {
        if let Some(Role::File(number)) = self.stand_ins.for_lookup(request.pid(), parent, OsStr::new("")) {
            return self.open_stand_in(request, parent, number, flags, reply);
        }
        let inode = self.new_inode(parent, FileKind::Regular, (mode, umask), owner);
        self.serve_create(request, parent, None, inode, flags, reply);
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // Only reads and writes that bypass the cache say whose they are.
        let into_cache = owner.is_none();
        self.serve_read(
            self.asking(request),
            self.file(handle),
            offset..offset + u64::from(size),
            into_cache,
            reply,
        );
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
        let (caller, file) = (self.saving(request), self.file(handle));
        let next_offset = file.next_offset.lock().filter(|_| flags.0 & libc::O_APPEND == 0);
        let flags = match next_offset {
            // Some programs append by seeking to the end before their first write.
            Some(next) if offset == next || (next == 0 && file.may_have_ended_at(offset)) => {
                OpenFlags(flags.0 | libc::O_APPEND)
            }
            Some(_) => return reply.error(Errno::ESPIPE),
            None => flags,
        };
        let incoming = IncomingWrite::new(request, offset, write_flags, flags, owner);
        if let Some(job) = caller.job().filter(|_| flags.0 & libc::O_APPEND != 0) {
            job.note_printed(file.inode.id, data);
        }
        self.serve_write(caller, file, incoming, data, reply);
    }

    fn flush(&self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        self.serve_flush(request, handle, owner, reply);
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
        self.client.files.release(handle.0);
        reply.ok();
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.serve_fsync(request, handle, reply);
    }

    fn ioctl(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        flags: IoctlFlags,
        command: u32,
        argument: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        if let Some(operation) = rack_files::flock_operation(command)
            && flags.contains(IoctlFlags::FUSE_IOCTL_DIR)
            && !self.root.is_scratch()
        {
            return self.serve_directory_lock(request, self.root.inode(ino), handle, operation, reply);
        }
        if command == stand_in::COMMAND {
            return self.plan_stand_in(request, argument, reply);
        }
        self.serve_ioctl(request, handle, flags, command, argument, reply);
    }

    fn fallocate(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let file = self.file(handle);
        self.serve_fallocate(request, file, offset..offset + length, mode, reply);
    }

    fn lseek(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let file = self.file(handle);
        let work = async move |client: Arc<Client>| {
            let _locked = client.note_locked(file.inode.id);
            client.reader.seek(&file, offset, whence == Whence::Data).await
        };
        self.serve(self.asking(request), reply, work, |reply, found| match found {
            Some(offset) => reply.offset(offset),
            None => reply.error(Errno::ENXIO),
        });
    }

    fn opendir(&self, request: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        if self.client.files.release_barrier.is_own_thread(request.pid()) {
            self.client.files.release_barrier.note_sentinel();
            return reply.opened(FileHandle(SENTINEL), FopenFlags::FOPEN_KEEP_CACHE);
        }
        self.serve_opendir(self.asking(request), self.root.inode(ino), reply);
    }

    fn readdir(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        self.serve_readdir(self.asking(request), handle, position, reply);
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        match handle.0 {
            SENTINEL => self.client.files.release_barrier.note_sentinel(),
            handle => {
                let directory = self.client.directories.release(handle);
                directory
                    .iter()
                    .flat_map(|it| it.for_locks.get())
                    .for_each(|file| self.client.files.release(file.id));
            }
        }
        reply.ok();
    }

    fn fsyncdir(&self, request: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.serve_sync(self.syncing(request).with_effect(Effect::Sync(self.root.inode(ino))), reply);
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        let caller = self.syncing(request).with_effect(Effect::None);
        let unsupervised = self.root.is_unsupervised().then_some(request.pid());
        self.serve_empty(caller, reply, async move |client| {
            let saved = client.sync_all().await?;
            match unsupervised {
                Some(thread) if !system_calls::ignores_syncs_outcome(thread).await => saved.report_losses(),
                _ => Ok(()),
            }
        });
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.serve(self.asking(request), reply, async |client| client.session.space().await, answer_statfs);
    }

    fn getlk(
        &self,
        request: &Request,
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
        self.serve_getlk(request, file, lock, reply);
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
        self.serve_lock(request, self.file(handle), lock, wait, reply, ReplyEmpty::ok);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: LockOwner,
        lock_type: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let mode = convert::lock_mode(lock_type);
        let file = self.file(handle);
        let lock = file.flock(mode, pid);
        self.serve_lock(request, file, lock, wait, reply, ReplyEmpty::ok);
    }
}
