//! Answers requests as a supervisor that rebuilds a job has asked. See [`sk_fuse::StandIns`].

use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{
    Errno, FileHandle, Generation, INodeNo, OpenFlags, ReplyCreate, ReplyEntry, ReplyIoctl, Request,
};
use sk_protocol::storage::{Attributes, FileError, FileKind, InodeId};
use sk_sys::stand_in::{Role, StandIn};

use super::Volume;
use crate::Result;
use crate::client::Client;
use crate::inode::directory;
use crate::inode::lease_state::Lifetimes;
use crate::names::namespace::SCRATCH_LIFETIME;

impl Volume {
    pub(super) fn plan_stand_in(&self, request: &Request, argument: &[u8], reply: ReplyIoctl) {
        let (caller, is_scratch) = (self.asking(request), self.root.is_scratch());
        let is_supervisor =
            request.uid() == Some(0) && caller.job().is_none() && !self.root.is_unsupervised();
        let Some(stand_in) = StandIn::decode(argument).filter(|_| is_supervisor) else {
            return reply.error(Errno::ENOTTY);
        };
        // Other jobs use the names in `/rack` meanwhile.
        let (stand_ins, thread) = (self.stand_ins.clone(), (!is_scratch).then_some(caller.thread));
        let folder = self.root.inode(INodeNo(stand_in.folder));
        let work = async move |client: Arc<Client>| {
            // The kernel would move a folder to the name that it stood in for. It learns the true place instead.
            if let Role::File(number) = stand_in.role
                && let found = attributes(&client, InodeId(number)).await?
                && (found.kind == FileKind::Directory && found.links > 0)
            {
                if !is_scratch {
                    client.moved_folders.show(found).await?;
                }
                return Err(FileError::IsDirectory);
            }
            // Nothing can stand in for this name, so it only asks whether the inode is still there.
            if let Role::File(number) = stand_in.role
                && stand_in.name == "."
            {
                let is_there = attributes(&client, InodeId(number)).await?.links > 0;
                return if is_there { Ok(()) } else { Err(FileError::NotFound) };
            }
            if !is_scratch
                && matches!(stand_in.role, Role::File(_))
                && names_an_open_file(&client, folder, &stand_in).await
            {
                return Err(FileError::Exists);
            }
            stand_ins.plan(stand_in.clone(), thread);
            client.kernel_cache.drop_name_now(is_scratch, INodeNo(stand_in.folder), stand_in.name).await;
            Ok(())
        };
        self.serve(caller, reply, work, |reply, ()| reply.ioctl(0, &[]));
    }

    pub(super) fn look_up_stand_in(&self, request: &Request, folder: INodeNo, role: Role, reply: ReplyEntry) {
        let (root, folder) = (self.root, self.root.inode(self.stand_ins.real_folder(folder)));
        match role {
            Role::File(number) => self.serve_entry(self.asking(request), reply, async move |client| {
                let found = remember(&client, folder, InodeId(number)).await?;
                let lifetimes = Lifetimes { name: Duration::ZERO, ..root.lifetimes() };
                Ok((client.revalidator.for_lookup(found).await?, lifetimes))
            }),
            Role::Folder => {
                let made_up = self.stand_ins.make_up_folder(root.number(folder));
                reply.entry_with_ttls(&SCRATCH_LIFETIME, &Duration::ZERO, &made_up, Generation(0))
            }
            Role::Socket | Role::Withdrawn => reply.error(Errno::ENOENT),
        }
    }

    /// For an `O_TMPFILE`.
    pub(super) fn open_stand_in(
        &self,
        request: &Request,
        folder: INodeNo,
        number: u64,
        flags: OpenFlags,
        reply: ReplyCreate,
    ) {
        let (root, id, open_flags) = (self.root, InodeId(number), self.open_flags(flags));
        let folder = root.inode(self.stand_ins.real_folder(folder));
        let work = async move |client: Arc<Client>| {
            let found = remember(&client, folder, id).await?;
            let opened =
                async { Ok((client.revalidator.for_lookup(found).await?, client.files.open_for_probe(id)?)) };
            opened.await.inspect_err(|_| client.kernel_cache.forget(id, 1))
        };
        self.serve(self.asking(request), reply, work, move |reply, (found, file)| {
            let (lifetime, handle) = (root.lifetime(), FileHandle(file.id));
            reply.created_with_ttls(
                &lifetime,
                &lifetime,
                &root.attr(&found),
                Generation(0),
                handle,
                open_flags,
            )
        });
    }
}

/// Dropping such a name would make `/proc` tell the file's users, in any job, that it has been deleted.
async fn names_an_open_file(client: &Client, folder: InodeId, stand_in: &StandIn) -> bool {
    // A folder that has been made up has no inode.
    if client.inodes.get(folder).is_err() || stand_in.name.is_empty() {
        return false;
    }
    let found = client.session.lookup(folder, stand_in.name.as_bytes()).await;
    found.and_then(|it| client.inodes.get(it.inode)).is_ok_and(|it| it.state.lock().handles.is_open())
}

/// Counts a reference that is about to go to the kernel.
async fn remember(client: &Client, folder: InodeId, file: InodeId) -> Result<Attributes> {
    let sharing = client.inodes.get(folder)?.sharing;
    loop {
        let asked_at = Instant::now();
        let attributes = attributes(client, file).await?;
        if let Some(inode) = client.inodes.remember_if_current(attributes, sharing, asked_at) {
            return Ok(inode.learn(attributes, asked_at));
        }
    }
}

/// Nothing holds a folder that has been removed, but a process can go on working in it.
async fn attributes(client: &Client, inode: InodeId) -> Result<Attributes> {
    match client.session.attributes(inode).await {
        Err(FileError::InodeGone) => Ok(Attributes { links: 0, ..directory(inode, 0o755) }),
        found => found,
    }
}
