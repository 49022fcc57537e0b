//! Requests that open, sync and close files, and the supervisor's `ioctl`s on them.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{
    Errno, FileHandle, FopenFlags, Generation, INodeNo, IoctlFlags, LockOwner, OpenAccMode, OpenFlags,
    ReplyCreate, ReplyEmpty, ReplyIoctl, ReplyOpen, Request,
};
use sk_protocol::storage::{FileError, NewInode};
use sk_sys::ptrace::Tracee;
use sk_sys::rack_files::{self, OUTPUT_FILE_FLAGS, REOPENED_OUTPUT_FLAGS, SEQUENTIAL_OUTPUT_FLAGS};

use super::{Volume, convert};
use crate::Result;
use crate::callers::identity::check_open;
use crate::callers::jobs::JobRecord;
use crate::callers::{reopening, system_calls};
use crate::client::Client;
use crate::files::WRITE_TIMEOUT;
use crate::inode::handles::OpenFile;
use crate::kernel_cache::KernelCache;

impl Volume {
    pub(super) fn serve_open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        let (inode, open_flags) = (self.root.inode(ino), self.open_flags(flags));
        let is_probe = self.client.kernel_cache.prober().is_probing(request.pid());
        // A `close` would wait for all the file's write-backs, which a truncation holds up.
        let open_flags = if is_probe { open_flags | FopenFlags::FOPEN_NOFLUSH } else { open_flags };
        let (thread, ids) =
            (request.pid(), request.uid().zip(request.gid()).filter(|_| !self.root.is_scratch()));
        let check = move |file: &_, xattrs: &_| {
            ids.map_or(Ok(()), |ids| check_open(file, xattrs, flags, thread, ids))
        };
        let (is_unsupervised, caller) = (self.root.is_unsupervised(), self.asking(request));
        let caller = if flags.acc_mode() == OpenAccMode::O_RDONLY { caller } else { self.if_allowed(caller) };
        let job = caller.job().cloned();
        let work = async move |client: Arc<Client>| {
            // The kernel opens a file anew to ask about its flags, with the inode's lock held if they are to be set.
            if is_probe || (flags.0 == libc::O_RDONLY && !system_calls::is_opening_in_32_bits(thread).await) {
                if !is_probe {
                    client.namespace.fetch_attributes(&*client.inodes.get(inode)?).await?;
                }
                return client
                    .files
                    .open_for_probe(inode)
                    .inspect(|file| file.is_ours.store(true, Ordering::Relaxed))
                    .map(Some);
            }
            let is_sequential = flags.acc_mode() == OpenAccMode::O_WRONLY
                && flags.0 & REOPENED_OUTPUT_FLAGS == SEQUENTIAL_OUTPUT_FLAGS
                && client.is_open_as_output(inode);
            if flags.acc_mode() != OpenAccMode::O_RDONLY {
                if job.is_some()
                    && !is_sequential
                    && flags.0 & OUTPUT_FILE_FLAGS != OUTPUT_FILE_FLAGS
                    && client.is_open_as_output(inode)
                    && reopening::is_by_a_descriptors_name(thread, flags.0 & libc::O_APPEND != 0).await
                {
                    return Ok(None);
                }
                client.databases.claim_joined(thread).await?;
            }
            let file = client.files.open(inode, flags, check).await?;
            *file.next_offset.lock() = is_sequential.then_some(0);
            note_opener(&client, &file, flags, thread, job.as_ref()).await?;
            if is_unsupervised {
                client.files.claim_or_release(&file).await?;
            }
            Ok(Some(file))
        };
        self.serve(caller, reply, work, move |reply, file| match file {
            Some(file) => reply.opened(FileHandle(file.id), open_flags),
            None => reply.error(Errno::from_i32(rack_files::MUST_APPEND)),
        });
    }

    /// With no name, it is for `O_TMPFILE`.
    pub(super) fn serve_create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: Option<&OsStr>,
        inode: NewInode,
        flags: OpenFlags,
        reply: ReplyCreate,
    ) {
        let (root, name, open_flags) = (self.root, name.map(convert::name), self.open_flags(flags));
        let user = self.user(request);
        let caller = match name.clone() {
            Some(name) => self.making(request, (root.inode(parent), name)),
            None => self.naming(request),
        };
        let (thread, job, retries) = (request.pid(), caller.job().cloned(), self.retries.clone());
        let work = async move |client: Arc<Client>| {
            client.databases.claim_joined(thread).await?;
            let parent = root.inode(parent);
            let opened = match name.clone() {
                Some(name) => {
                    let opened = match retries.take_made(thread, &(parent, name.clone())) {
                        Some(made) => Box::pin(client.files.open_made(parent, made, &inode, flags)).await,
                        None => {
                            client
                                .files
                                .create(parent, name.clone(), inode.clone(), flags, user.as_ref())
                                .await
                        }
                    };
                    if let Err(FileError::InodeGone) = opened
                        && flags.0 & libc::O_EXCL == 0
                    {
                        retries.expect(thread, (parent, name), inode).await;
                    }
                    opened?
                }
                None => client.files.create_unnamed(parent, inode, flags, user.as_ref()).await?,
            };
            let file = opened.file.clone();
            if let Some(name) = name {
                client.loans.note_creation(file.inode.id, (parent, name), thread).await;
            }
            client.inodes.note_parent(file.inode.id, parent);
            note_opener(&client, &file, flags, thread, job.as_ref()).await?;
            if root.is_unsupervised() {
                let claimed = client.files.claim_or_release(&file).await;
                claimed.inspect_err(|_| client.kernel_cache.forget(file.inode.id, 1))?;
            }
            Ok((client.files.answer_creation(&opened, thread).await?, file))
        };
        self.serve(caller, reply, work, move |reply, ((attributes, _promise), file)| {
            let (attr, handle) = (root.attr(&attributes), FileHandle(file.id));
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

    pub(super) fn serve_flush(
        &self,
        request: &Request,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        if self.root.is_scratch() {
            // Nobody else can open the file, and the kernel keeps its locks.
            return reply.error(Errno::ENOSYS);
        }
        let file = self.file(handle);
        // A new agent closes its copies of a process's descriptors, while the whole job waits. That is no `close` of the program's.
        let has_work =
            file.access != OpenAccMode::O_RDONLY || !file.inode.state.lock().lock_owners.is_empty();
        let may_be_agent = !self.root.is_unsupervised() && file.opening_thread.get() != Some(&request.pid());
        if has_work && may_be_agent && system_calls::is_agent(request.pid()) {
            return reply.ok();
        }
        file.inode.state.lock().lock_owners.note_close(file.id);
        self.client.committer.note_other_call(&file.inode, request.pid());
        if !has_work {
            return reply.ok();
        }
        let caller = self.saving(request);
        if caller.job().is_some() {
            file.are_locks_described.store(false, Ordering::Relaxed);
        }
        self.serve_empty(caller, reply, async move |client| client.files.close(&file, owner.0).await);
    }

    pub(super) fn serve_fsync(&self, request: &Request, handle: FileHandle, reply: ReplyEmpty) {
        let (file, thread) = (self.file(handle), request.pid());
        self.client.committer.note_end_of_write(&file.inode);
        let caller = self.saving(request);
        file.note_user(caller.job());
        self.serve_empty(caller, reply, async move |client| {
            let _locked = client.note_locked(file.inode.id);
            let syncing = async {
                client.prepare_for_sync(&file).await?;
                client.databases.claim_joined(thread).await?;
                if file.inode.is_shared() {
                    client.files.commit_stores_of(file.job().as_ref()).await;
                }
                client.files.fsync(&file, thread).await
            };
            // It may be waiting for the mapping of a node whose truncation waits for this lock.
            KernelCache::lend_lock_during(&file.inode, syncing).await?;
            client.keep_if_output(&file).await
        });
    }

    pub(super) fn serve_ioctl(
        &self,
        request: &Request,
        handle: FileHandle,
        flags: IoctlFlags,
        command: u32,
        argument: &[u8],
        reply: ReplyIoctl,
    ) {
        // With the write-back cache, the kernel has no bytes that we will not get, and nobody else sees the files.
        if request.uid() != Some(0) || self.root.is_scratch() {
            return reply.error(Errno::ENOTTY);
        }
        let (caller, done) = (self.asking(request), |reply: ReplyIoctl, ()| reply.ioctl(0, &[]));
        let words: Vec<_> = argument.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
        // A supervisor has a pid namespace of its own.
        let resolve = |thread: u64| Tracee(request.pid() as i32).resolve(thread as i32).ok();
        let job_of = |thread| self.client.jobs.of_thread(resolve(thread)? as u32);
        match (command, &words[..]) {
            (sk_sys::write_back::DROP_PAGES, _) if !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) => {
                let file = self.file(handle);
                let work = async move |client: Arc<Client>| {
                    // Another thread's write may be waiting for the supervisor that asks. After a timeout the drop goes on.
                    _ = tokio::time::timeout(WRITE_TIMEOUT, client.kernel_cache.drop_all_pages(&file.inode))
                        .await;
                    Ok(())
                };
                self.serve(caller, reply, work, done)
            }
            (rack_files::LOCKS, _) if !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) => {
                self.serve_list_locks(caller, self.file(handle), reply)
            }
            (rack_files::NEXT_OFFSET, _) if !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) => {
                let next = *self.file(handle).next_offset.lock();
                reply.ioctl(next.is_some().into(), &next.unwrap_or(0).to_ne_bytes())
            }
            (rack_files::SET_NEXT_OFFSET, &[next]) if !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) => {
                *self.file(handle).next_offset.lock() = Some(next);
                done(reply, ())
            }
            (rack_files::SAVE_ALL, &[thread]) => {
                let job = job_of(thread);
                let work = async move |client: Arc<Client>| {
                    client.sync_all().await?;
                    job.map_or(Ok(()), |job| job.check_losses())
                };
                self.serve(caller, reply, work, done)
            }
            (rack_files::NOTE_MAPPING | rack_files::NOTE_READ_MAPPING, &[number, thread, start, end]) => {
                let job = job_of(thread);
                let is_writable = command == rack_files::NOTE_MAPPING;
                let id = self.root.inode(INodeNo(number));
                let work = async move |client: Arc<Client>| {
                    client.prepare_for_mapping(id).await?;
                    let inode = client.inodes.get(id)?;
                    job.inspect(|job| inode.state.lock().losses.note_mapping(job, start..end));
                    client.databases.before_mapping(&inode, is_writable).await
                };
                self.serve(caller, reply, work, done)
            }
            (rack_files::SAVE_STORES, &[number]) => {
                let id = self.root.inode(INodeNo(number));
                let work = async move |client: Arc<Client>| {
                    client.files.save_stores_after_close(&client.inodes.get(id)?).await
                };
                self.serve(caller, reply, work, done)
            }
            (rack_files::LOCATE_FOLDER, &[number]) => {
                let id = self.root.inode(INodeNo(number));
                let work = async move |client: Arc<Client>| client.moved_folders.locate(id).await;
                self.serve(caller, reply, work, done)
            }
            _ => reply.error(Errno::ENOTTY),
        }
    }
}

/// Fails only if this node is fenced.
async fn note_opener(
    client: &Client,
    file: &OpenFile,
    flags: OpenFlags,
    thread: u32,
    job: Option<&Arc<JobRecord>>,
) -> Result<()> {
    file.note_user(job);
    if file.access != OpenAccMode::O_WRONLY {
        client.note_read(file.inode.id, job);
    }
    _ = file.opening_thread.set(thread);
    file.is_output.store(flags.0 & OUTPUT_FILE_FLAGS == OUTPUT_FILE_FLAGS, Ordering::Relaxed);
    if file.access == OpenAccMode::O_RDONLY {
        // While the file's attributes are lent, reads of its cached pages send no request.
        file.inode.state.lock().ceiling.note_reader(thread);
    } else {
        client.loans.recall_attributes(&file.inode);
    }
    let is_ours = job.is_none() && !client.jobs.all().is_empty() && system_calls::is_in_this_process(thread);
    file.is_ours.store(is_ours, Ordering::Relaxed);
    if !is_ours {
        client.standbys.before_showing(file.inode.id, job).await?;
    }
    Ok(())
}
