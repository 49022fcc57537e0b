//! The kernel's side of the mount. Nobody else changes these files, so it may cache all that it hears for ever.

mod requests;

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, Mode, OpenAccMode, OpenFlags,
    Owner, ReplyAttr, ReplyCreate, ReplyEmpty, ReplyEntry, ReplyXattr, Request,
};
use sk_colocation::Colocation;
use sk_sys::stand_in::Role;

use crate::Volumes;
use crate::numbering::volume_of;
use crate::tree::{Inode, Tree};
use crate::volume::{Asked, FOREVER, Volume};

const OPENED: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE;
const SET_GROUP: u16 = libc::S_ISGID as u16;
const READING: FileHandle = FileHandle(0);
const WRITING: FileHandle = FileHandle(1);

pub struct Kernel {
    pub volumes: Volumes,
    pub colocation: Colocation,
}

impl Kernel {
    fn volume(&self, ino: INodeNo) -> Result<Arc<Volume>, Errno> {
        self.volumes.read().get(&volume_of(ino)).cloned().ok_or(Errno::ENOENT)
    }

    /// Works on the names of the volume that `ino` is in.
    fn with<T>(&self, ino: INodeNo, work: impl FnOnce(&mut Tree) -> Result<T, Errno>) -> Result<T, Errno> {
        self.volume(ino)?.with_tree(work)
    }

    /// The attributes of the inode that `find` gives, in the volume that `ino` is in.
    fn attributes(
        &self,
        ino: INodeNo,
        find: impl FnOnce(&mut Tree) -> Result<INodeNo, Errno>,
    ) -> Result<FileAttr, Errno> {
        let volume = self.volume(ino)?;
        volume.with_tree(|tree| find(tree).and_then(|ino| Ok(volume.attributes(tree.inode(ino)?))))
    }

    /// The same, for a reply that gives the kernel a reference to the inode.
    fn entry(
        &self,
        ino: INodeNo,
        find: impl FnOnce(&mut Tree) -> Result<INodeNo, Errno>,
    ) -> Result<FileAttr, Errno> {
        self.attributes(ino, |tree| find(tree).and_then(|ino| tree.remember(ino).map(|()| ino)))
    }

    /// The answer to a lookup, or to an `O_TMPFILE` with an empty `name`, if a rebuild has asked for one.
    fn stand_in(&self, folder: INodeNo, name: &OsStr) -> Option<Result<FileAttr, Errno>> {
        let find = |it: &Arc<Volume>| Some((it.stand_ins.for_lookup(0, folder, name)?, it.clone()));
        let (role, volume) = self.volumes.read().values().find_map(find)?;
        Some(match role {
            Role::File(number) => self.entry(INodeNo(number), |_| Ok(INodeNo(number))),
            Role::Folder => Ok(volume.stand_ins.make_up_folder(folder)),
            Role::Socket | Role::Withdrawn => Err(Errno::ENOENT),
        })
    }

    /// For a file's bytes. A request for a job that has gone is dropped, which answers it with an error.
    fn submit(&self, request: &Request, ino: INodeNo, submit: impl FnOnce(&Arc<Volume>, Asked)) {
        let asked = Asked { thread: request.pid(), ino };
        _ = self.volume(ino).map(|volume| submit(&volume, asked));
    }

    fn handle_for(&self, ino: INodeNo, flags: OpenFlags) -> FileHandle {
        if flags.acc_mode() == OpenAccMode::O_RDONLY {
            return READING;
        }
        _ = self.volume(ino).map(|volume| volume.files.flusher.note_opened_for_writing(ino));
        WRITING
    }

    fn reply_created(&self, reply: ReplyCreate, flags: OpenFlags, result: Result<FileAttr, Errno>) {
        match result {
            Ok(new) => reply.created(&FOREVER, &new, Generation(0), self.handle_for(new.ino, flags), OPENED),
            Err(error) => reply.error(error),
        }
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
        self.entry(folder, |tree| {
            let parent = tree.inode(folder)?.attributes;
            if parent.perm & SET_GROUP != 0 {
                inode.attributes.gid = parent.gid;
                inode.attributes.perm |= if new.kind == FileType::Directory { SET_GROUP } else { 0 };
            }
            tree.create(inode, name.map(|name| (folder, name)))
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

fn reply_entry(reply: ReplyEntry, result: Result<FileAttr, Errno>) {
    match result {
        Ok(attributes) => reply.entry(&FOREVER, &attributes, Generation(0)),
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

/// With no `room`, the caller asks only for the length.
fn reply_xattr(reply: ReplyXattr, room: u32, result: Result<Vec<u8>, Errno>) {
    match result {
        Ok(bytes) if room == 0 => reply.size(bytes.len() as u32),
        Ok(bytes) if bytes.len() > room as usize => reply.error(Errno::ERANGE),
        Ok(bytes) => reply.data(&bytes),
        Err(error) => reply.error(error),
    }
}
