//! One handler for each FUSE request, which only translates it and passes it on. Those left out
//! answer `ENOSYS` once, and the kernel never sends them again.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fuser::*;
use sk_protocol::storage::{FileKind, Lock, LockFamily, NewInode, RenameMode};
use sk_sys::rack_files;

use super::contents::IncomingWrite;
use super::replies::answer_statfs;
use super::{Volume, convert};
use crate::client::Client;
use crate::gate::Gate;
use crate::handles::OpenFile;
use crate::identity::check_open;
use crate::jobs::JobRecord;
use crate::kernel_cache::KernelCache;
use crate::open_files::WRITE_TIMEOUT;
use crate::placement;
use crate::release_barrier::SENTINEL;
use crate::system_calls;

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
        self.serve_lookup(self.asking(request), self.root.inode(parent), name, reply);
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
        _: bool,
        reply: ReplyAttr,
    ) {
        let (inode, changes) = (self.root.inode(ino), convert::attribute_changes(changes));
        if self.client.kernel_cache.prober().is_probing(request.pid()) {
            return self.serve_touch(request, inode, reply);
        }
        // `ftruncate` needs only its descriptor, whatever has become of the file's mode.
        let is_open_for_writing = |handle| self.file(handle).access != OpenAccMode::O_RDONLY;
        let is_allowed = changes.size.is_some() && handle.is_some_and(is_open_for_writing);
        let user = if is_allowed { None } else { self.user(request) };
        let thread = request.pid();
        self.client.files.end_writes_to(inode);
        self.serve_attr(self.changing(request), reply, async move |client| {
            if let Some(size) = changes.size.filter(|_| handle.is_some()) {
                placement::refuse_rollback(&client, &*client.inodes.get(inode)?, size, thread).await?;
            }
            // A `write` that has announced itself clears set-id bits before it copies.
            let is_mode = changes.size.is_none() && (changes.mode.is_some() || changes.clears_set_id);
            let written = client.inodes.get(inode).ok();
            let written = written.filter(|it| is_mode && !it.state.lock().cached_writes.is_idle());
            let locked = client.note_locked(inode);
            // Earlier stores to a mapping must not move the time later. A truncation holds write-backs up.
            if changes.modified.is_some()
                && changes.size.is_none()
                && let Ok(known) = client.inodes.get(inode)
                && known.state.lock().mappable_handles > 0
            {
                client.kernel_cache.collect_stores(&known).await;
            }
            let changed = client.namespace.set_attributes(inode, changes, user.as_ref()).await?;
            let answer = client.revalidator.for_change(changed, changes.size.is_some(), thread).await;
            drop(locked);
            if let Some(inode) = written {
                Gate::announce(&inode).await;
            }
            answer
        });
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr) {
        match size {
            _ if self.root.is_scratch() => reply.error(Errno::ENOSYS),
            0 if name == "security.capability" => {
                self.serve_capabilities(request, self.root.inode(ino), reply)
            }
            _ => reply.error(Errno::EOPNOTSUPP),
        }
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
        _: Mode,
        device: u32,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        let inode = NewInode { device, ..convert::new_inode(convert::file_kind(kind), mode, owner) };
        self.serve_make(request, parent, name, inode, reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        owner: Owner,
        _: &Contexts,
        reply: ReplyEntry,
    ) {
        self.serve_make(request, parent, name, convert::new_inode(FileKind::Directory, mode, owner), reply);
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
        let (inode, parent, name) = (self.root.inode(ino), self.root.inode(parent), convert::name(name));
        let (user, root, thread) = (self.user(request), self.root, request.pid());
        let work = async move |client: Arc<Client>| {
            let _locked = client.note_locked(inode);
            let linked = client.namespace.link(inode, parent, name, user.as_ref()).await?;
            client.revalidator.for_change(linked, false, thread).await
        };
        self.client.files.end_writes_to(inode);
        self.serve(self.naming(request), reply, work, move |reply, answer| {
            root.answer_entry(reply, &answer.0)
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (parent, name, user) = (self.root.inode(parent), convert::name(name), self.user(request));
        let mut caller = self.naming(request);
        caller.locked = vec![(parent, name.clone())];
        self.serve_empty(caller, reply, async move |client| {
            client.namespace.unlink(parent, name, user.as_ref()).await
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (parent, name, user) = (self.root.inode(parent), convert::name(name), self.user(request));
        self.serve_empty(self.naming(request), reply, async move |client| {
            client.namespace.remove_directory(parent, name, user.as_ref()).await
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
        let user = self.user(request);
        let (job, is_shared) = (self.client.jobs.of_thread(request.pid()), !self.root.is_scratch());
        let mut caller = self.naming(request);
        caller.locked = vec![from.clone(), to.clone()];
        self.serve_empty(caller, reply, async move |client| {
            if is_shared {
                client.files.prepare_rename(job.as_ref(), &from).await?;
            }
            let (parent, moves_both) = (from.0, is_shared && mode == RenameMode::Exchange && from.0 != to.0);
            let other = if moves_both { client.moved_folders.folder_at(to.0, &to.1).await } else { None };
            client.namespace.rename(from, to, mode, user.as_ref()).await?;
            other.inspect(|&folder| client.moved_folders.note_parent(folder, parent));
            Ok(())
        });
    }

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let (inode, open_flags) = (self.root.inode(ino), self.open_flags(flags));
        let is_probe = self.client.kernel_cache.prober().is_probing(request.pid());
        let (thread, ids) =
            (request.pid(), request.uid().zip(request.gid()).filter(|_| !self.root.is_scratch()));
        let check = move |file: &_| ids.map_or(Ok(()), |ids| check_open(file, flags, thread, ids));
        let is_unsupervised = self.root.is_unsupervised();
        let work = async move |client: Arc<Client>| {
            if is_probe {
                return client.files.open_for_probe(inode);
            }
            if flags.acc_mode() != OpenAccMode::O_RDONLY {
                client.databases.claim_joined(thread).await?;
            }
            let file = client.files.open(inode, flags, check).await?;
            if is_unsupervised {
                client.mappings.claim_for(&file).await.inspect_err(|_| client.files.release(file.id))?;
            }
            Ok(file)
        };
        let caller = self.asking(request);
        let job = caller.job().cloned();
        self.serve(caller, reply, work, move |reply, file| reply.opened(handle_for(&file, job), open_flags));
    }

    fn create(
        &self,
        request: &Request,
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
        let (root, name, open_flags) = (self.root, convert::name(name), self.open_flags(flags));
        let (inode, user) = (convert::new_inode(FileKind::Regular, mode, owner), self.user(request));
        let thread = request.pid();
        let work = async move |client: Arc<Client>| {
            client.databases.claim_joined(thread).await?;
            let (answer, file) =
                client.files.create(root.inode(parent), name, inode, flags, user.as_ref(), thread).await?;
            if root.is_unsupervised() {
                client.mappings.claim_for(&file).await.inspect_err(|_| {
                    client.files.release(file.id);
                    client.kernel_cache.forget(file.inode.id, 1);
                })?;
            }
            Ok((answer, file))
        };
        let caller = self.naming(request);
        let job = caller.job().cloned();
        self.serve(caller, reply, work, move |reply, ((attributes, _promise), file)| {
            let (attr, handle) = (root.attr(&attributes), handle_for(&file, job));
            reply.created_with_ttls(
                &root.lifetime(),
                &root.lifetime(),
                &attr,
                Generation(0),
                handle,
                open_flags,
            );
        });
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
        let incoming = IncomingWrite::new(request, offset, write_flags, flags, owner);
        self.serve_write(self.saving(request), self.file(handle), incoming, data, reply);
    }

    fn flush(&self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        if self.root.is_scratch() {
            // Nobody else can open the file, and the kernel keeps its locks.
            return reply.error(Errno::ENOSYS);
        }
        let file = self.file(handle);
        // A new agent closes its copies of a process's descriptors, while the whole job waits. That is no `close` of the program's.
        let has_work =
            file.access != OpenAccMode::O_RDONLY || !file.inode.state.lock().lock_owners.is_empty();
        if has_work && !self.root.is_unsupervised() && system_calls::is_agent(request.pid()) {
            return reply.ok();
        }
        for held in &mut file.inode.state.lock().lock_owners {
            held.may_be_closed |= held.handle == file.id;
        }
        self.client.committer.note_other_call(&file.inode, request.pid());
        if !has_work {
            return reply.ok();
        }
        self.serve_empty(self.saving(request), reply, async move |client| {
            client.files.close(&file, owner.0).await
        });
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
        let (file, thread) = (self.file(handle), request.pid());
        self.client.committer.note_end_of_write(&file.inode);
        self.serve_empty(self.saving(request), reply, async move |client| {
            let _locked = client.note_locked(file.inode.id);
            let syncing = async {
                client.databases.claim_joined(thread).await?;
                if file.inode.is_shared() {
                    client.files.commit_stores_of(file.job().as_ref()).await;
                }
                client.files.fsync(&file).await
            };
            // It may be waiting for the mapping of a node whose truncation waits for this lock.
            KernelCache::lend_lock_during(&file.inode, syncing).await
        });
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
        // With the write-back cache, the kernel has no bytes that we will not get, and nobody else sees the files.
        if request.uid() != Some(0) || self.root.is_scratch() {
            return reply.error(Errno::ENOTTY);
        }
        let (caller, done) = (self.asking(request), |reply: ReplyIoctl, ()| reply.ioctl(0, &[]));
        match (command, argument.try_into().map(u64::from_ne_bytes)) {
            (sk_sys::write_back::DROP_PAGES, _) if !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) => {
                let file = self.file(handle);
                let work = async move |client: Arc<Client>| {
                    // Another thread's write may be waiting for the supervisor that asks.
                    _ = tokio::time::timeout(WRITE_TIMEOUT, client.kernel_cache.drop_all_pages(&file.inode))
                        .await;
                    Ok(())
                };
                self.serve(caller, reply, work, done)
            }
            (rack_files::SAVE_ALL, _) => {
                self.serve(caller, reply, async |client| client.files.save_all().await, done)
            }
            (rack_files::NOTE_MAPPING | rack_files::NOTE_READ_MAPPING, Ok(number)) => {
                let is_writable = command == rack_files::NOTE_MAPPING;
                let id = self.root.inode(INodeNo(number));
                let work = async move |client: Arc<Client>| {
                    client.databases.before_mapping(&client.inodes.get(id)?, is_writable).await
                };
                self.serve(caller, reply, work, done)
            }
            (rack_files::SAVE_STORES, Ok(number)) => {
                let id = self.root.inode(INodeNo(number));
                let work = async move |client: Arc<Client>| {
                    client.files.save_stores_after_close(&client.inodes.get(id)?).await
                };
                self.serve(caller, reply, work, done)
            }
            _ => reply.error(Errno::ENOTTY),
        }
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
        self.client.files.end_writes_to(file.inode.id);
        self.serve_fallocate(self.changing(request), file, offset..offset + length, mode, reply);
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

    fn fsyncdir(&self, request: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.serve_sync(self.changing(request), reply);
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.serve_empty(self.changing(request), reply, async |client| client.files.save_all().await);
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
        let work = async move |client: Arc<Client>| {
            client.files.await_closed_locks(&file).await;
            match client.session.test_lock(file.inode.id, lock).await? {
                Some(_) => {
                    client.databases.after_conflict(&file, &lock).await?;
                    client.session.confirm_conflict(file.inode.id, lock).await
                }
                None => Ok(None),
            }
        };
        self.serve(self.asking(request), reply, work, move |reply, conflict| match conflict {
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

fn handle_for(file: &OpenFile, opener: Option<Arc<JobRecord>>) -> FileHandle {
    file.note_user(opener.as_ref());
    FileHandle(file.id)
}
