//! The kernel's side of the mount. Nobody else changes these files, so it may cache all that it hears for ever.

mod requests;

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, Mode, Owner, ReplyAttr,
    ReplyCreate, ReplyEmpty, ReplyEntry, Request,
};

use crate::Volumes;
use crate::numbering::volume_of;
use crate::tree::Inode;
use crate::volume::{DataRequest, Kind, State, Volume};

pub const FOREVER: Duration = Duration::from_secs(u32::MAX as u64);
const OPENED: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE.union(FopenFlags::FOPEN_NOFLUSH);

pub struct Kernel {
    pub volumes: Volumes,
}

impl Kernel {
    fn volume(&self, ino: INodeNo) -> Result<Arc<Volume>, Errno> {
        self.volumes.read().get(&volume_of(ino)).cloned().ok_or(Errno::ENOENT)
    }

    /// Works on the state of the volume that `ino` is in.
    fn with<T>(&self, ino: INodeNo, work: impl FnOnce(&mut State) -> Result<T, Errno>) -> Result<T, Errno> {
        self.volume(ino)?.with_state(work)
    }

    /// A request for a job that has gone is dropped, which answers it with an error.
    fn submit(&self, request: &Request, ino: INodeNo, offset: u64, kind: Kind<&[u8]>) {
        let request = DataRequest { ino, offset, thread: request.pid(), since: Instant::now(), kind };
        _ = self.volume(ino).map(|volume| volume.submit(request));
    }

    /// With no name, it is an `O_TMPFILE`.
    fn make(
        &self,
        folder: INodeNo,
        name: Option<&OsStr>,
        owner: Owner,
        new: NewInode,
    ) -> Result<FileAttr, Errno> {
        let mut inode =
            Inode::new(self.volume(folder)?.new_inode()?, new.kind, new.mode.bits(), owner.uid, owner.gid);
        inode.attributes.size = new.link_target.len() as u64;
        inode.link_target = new.link_target.into();
        self.with(folder, |state| {
            state.tree.create(inode, name.map(|name| (folder, name))).and_then(|ino| entry(state, ino))
        })
    }
}

struct NewInode<'a> {
    kind: FileType,
    mode: Mode,
    link_target: &'a OsStr,
}

impl NewInode<'_> {
    fn new(kind: FileType, mode: Mode) -> Self {
        Self { kind, mode, link_target: OsStr::new("") }
    }
}

/// The attributes for a reply that gives the kernel a reference to the inode.
fn entry(state: &mut State, ino: INodeNo) -> Result<FileAttr, Errno> {
    state.tree.remember(ino)?;
    state.attributes(ino)
}

fn reply_entry(reply: ReplyEntry, result: Result<FileAttr, Errno>) {
    match result {
        Ok(attributes) => reply.entry(&FOREVER, &attributes, Generation(0)),
        Err(error) => reply.error(error),
    }
}

fn reply_created(reply: ReplyCreate, result: Result<FileAttr, Errno>) {
    match result {
        Ok(attributes) => reply.created(&FOREVER, &attributes, Generation(0), FileHandle(0), OPENED),
        Err(error) => reply.error(error),
    }
}

fn reply_attributes(reply: ReplyAttr, result: Result<FileAttr, Errno>) {
    match result {
        Ok(attributes) => reply.attr(&FOREVER, &attributes),
        Err(error) => reply.error(error),
    }
}

fn reply_empty(reply: ReplyEmpty, result: Result<(), Errno>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error),
    }
}
