//! A function for each FUSE request.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    Errno, FallocateFlags, FileHandle, FileType, Filesystem, INodeNo, InitFlags, KernelConfig, LockOwner,
    Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, SecurityContext, SetAttr,
    WriteFlags, XattrFlags,
};
use sk_cache::table::PAGE;
use sk_pager::KillReason;

use super::{
    FOREVER, Kernel, NewInode, OPENED, WRITING, reply_attributes, reply_empty, reply_entry, reply_xattr,
};
use crate::seals;
use crate::tree::{Inode, NAMES_MAX};
use crate::volume::{Volume, reply_changed};
use crate::writes::{self, CAPABILITY_ATTRIBUTE};

const WRITE_BYTES_MAX: u32 = 256 << 10;
/// Bounds the write-backs that wait in our memory for room.
const WRITE_BACKS_MAX: u16 = 16;
/// The longest that the kernel can keep, since write-backs wait for as long as the managers have no quorum.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(u16::MAX as u64);

// The signatures are long and say nothing, so each is kept to a line or two.
#[rustfmt::skip]
impl Filesystem for Kernel {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Background reads that wait for room would take the slots of the write-backs that make it.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_READ | InitFlags::FUSE_ASYNC_DIO);
        // Otherwise a `write` and the write-back of a store are two ways to us, with no order between them.
        // `FUSE_HANDLE_KILLPRIV_V2` must stay off: see `writes`.
        config.add_capabilities(InitFlags::FUSE_WRITEBACK_CACHE).map_err(|_| io::ErrorKind::Unsupported)?;
        _ = config.set_max_write(WRITE_BYTES_MAX);
        _ = config.set_max_background(WRITE_BACKS_MAX);
        // A congested mount starts no write-back unless somebody waits, and eviction would then clean page by page.
        _ = config.set_congestion_threshold(WRITE_BACKS_MAX);
        // A killed shim's own calls to the mount keep its connection open. This is for when nobody ever aborts that.
        _ = config.set_request_timeout(REQUEST_TIMEOUT);
        Ok(())
    }

    /// The connection has ended, and with it the pages that had yet to be written back.
    fn destroy(&self) {
        for volume in self.volumes.read().values() {
            let reason = "its shared memory was cut off, by an operator or after a wait of 18 hours";
            volume.memory.kill(KillReason::Supervision(reason.into()));
        }
    }

    fn lookup(&self, _: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if let Some(answer) = self.stand_in(folder, name) {
            return reply_entry(reply, answer);
        }
        if folder != INodeNo::ROOT {
            return reply_entry(reply, self.entry(folder, |tree| tree.find(folder, name)));
        }
        // Jobs cannot see the root. There every inode goes by its number, even one that was unlinked.
        let ino = INodeNo(name.to_str().and_then(|name| name.parse().ok()).unwrap_or(0));
        reply_entry(reply, self.entry(ino, |_| Ok(ino)));
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        _ = self.volume(ino).map(|volume| volume.with_tree(|tree| tree.forget(ino, lookups)));
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if ino == INodeNo::ROOT {
            return reply.attr(&FOREVER, &Inode::new(ino, FileType::Directory, 0o700, 0, 0).attributes);
        }
        reply_attributes(reply, self.attributes(ino, |_| Ok(ino)));
    }

    fn setattr(&self, request: &Request, ino: INodeNo, changes: SetAttr, _: Option<FileHandle>, _: bool,
        reply: ReplyAttr) {
        let changed = self.attributes(ino, |tree| {
            let inode = tree.inode(ino)?;
            if seals::forbid_changes(inode.seals, &inode.attributes, &changes) {
                return Err(Errno::EPERM);
            }
            inode.apply(&changes);
            Ok(ino)
        });
        match (changed, changes.size) {
            (Ok(_), Some(size)) => self.submit(request, ino, |volume, asked| {
                volume.with_true_size(ino, move |volume| volume.resize(asked, size, reply))
            }),
            (Ok(attributes), None) => reply_changed(reply, &attributes),
            (Err(error), _) => reply.error(error),
        }
    }

    /// This and the next are how we hear of a `write`. See [`writes`].
    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr) {
        if name != CAPABILITY_ATTRIBUTE || size != 0 {
            let value = self.with(ino, |tree| Ok(tree.inode(ino)?.xattrs.get(name).cloned())).ok().flatten();
            return reply_xattr(reply, size, value.ok_or(Errno::ENODATA));
        }
        self.submit(request, ino, |volume, asked| writes::announce(volume, asked, reply));
    }

    fn removexattr(&self, _: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if name != CAPABILITY_ATTRIBUTE {
            return reply_empty(reply, self.with(ino, |tree| tree.remove_xattr(ino, name)));
        }
        let refusal = self.with(ino, |tree| Ok(tree.inode(ino)?.writes.refusal)).ok().flatten();
        reply.error(refusal.unwrap_or(Errno::ENODATA));
    }

    fn setxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty) {
        reply_empty(reply, self.with(ino, |tree| tree.set_xattr(ino, name, value, flags)));
    }

    fn listxattr(&self, _: &Request, ino: INodeNo, size: u32, reply: ReplyXattr) {
        reply_xattr(reply, size, self.with(ino, |tree| Ok(tree.inode(ino)?.xattr_names())));
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        match self.with(ino, |tree| Ok(tree.inode(ino)?.link_target.clone())) {
            Ok(target) => reply.data(target.as_bytes()),
            Err(error) => reply.error(error),
        }
    }

    fn mknod(&self, request: &Request, folder: INodeNo, name: &OsStr, kind: FileType, mode: Mode, _: Mode, _: u32,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry) {
        if self.volume(folder).is_ok_and(|volume| volume.stand_ins.is_rebinding(0, folder, name)) {
            return self.lookup(request, folder, name, reply);
        }
        reply_entry(reply, self.make(folder, Some(name), owner, NewInode::new(kind, mode)));
    }

    fn mkdir(&self, _: &Request, folder: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry) {
        reply_entry(reply, self.make(folder, Some(name), owner, NewInode::new(FileType::Directory, mode)));
    }

    fn symlink(&self, _: &Request, folder: INodeNo, name: &OsStr, target: &Path,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry) {
        let new = NewInode { kind: FileType::Symlink, mode: Mode::from_bits_truncate(0o777), link_target: target.as_ref() };
        reply_entry(reply, self.make(folder, Some(name), owner, new));
    }

    fn create(&self, _: &Request, folder: INodeNo, name: &OsStr, mode: Mode, _: Mode, flags: OpenFlags, _: bool,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate) {
        self.reply_created(reply, flags, self.make(folder, Some(name), owner, NewInode::new(FileType::RegularFile, mode)));
    }

    fn tmpfile(&self, _: &Request, folder: INodeNo, mode: Mode, _: Mode, flags: OpenFlags, _: bool,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate) {
        let make = || self.make(folder, None, owner, NewInode::new(FileType::RegularFile, mode));
        self.reply_created(reply, flags, self.stand_in(folder, OsStr::new("")).unwrap_or_else(make));
    }

    fn link(&self, _: &Request, ino: INodeNo, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        reply_entry(reply, self.entry(folder, |tree| tree.link(ino, folder, name).map(|()| ino)));
    }

    fn unlink(&self, _: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        reply_empty(reply, self.with(folder, |tree| tree.unlink(folder, name)));
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, folder, name, reply);
    }

    fn rename(&self, _: &Request, folder: INodeNo, name: &OsStr, new_folder: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty) {
        if flags.contains(RenameFlags::RENAME_WHITEOUT) {
            return reply.error(Errno::EINVAL);
        }
        // The kernel's own cache of names is complete enough to have refused a RENAME_NOREPLACE.
        let exchange = flags.contains(RenameFlags::RENAME_EXCHANGE);
        reply_empty(reply, self.with(folder, |tree| tree.rename((folder, name), (new_folder, new_name), exchange)));
    }

    fn open(&self, _: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(self.handle_for(ino, flags), OPENED);
    }

    /// The kernel then never asks again.
    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn release(&self, _: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty) {
        if handle == WRITING {
            _ = self.volume(ino).map(|volume| volume.files.flusher.note_released(ino));
        }
        reply.ok();
    }

    fn read(&self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData) {
        self.submit(request, ino, |volume, asked| volume.read(asked, offset, length.into(), reply));
        // Waking two idle CPUs costs a miss several times what its fetch does.
        self.colocation.follow(request.pid());
    }

    fn write(&self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, data: &[u8], flags: WriteFlags,
        _: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite) {
        // Anything else is direct I/O from outside the job, which would go round the cached page.
        if !flags.contains(WriteFlags::FUSE_WRITE_CACHE) || !offset.is_multiple_of(PAGE) {
            return reply.error(Errno::EINVAL);
        }
        self.submit(request, ino, |volume, asked| volume.write_back(asked, offset, data, reply));
    }

    fn fallocate(&self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
        reply: ReplyEmpty) {
        if mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            return self.submit(request, ino, |volume, asked| volume.punch_hole(asked, offset, length, reply));
        }
        if !FallocateFlags::FALLOC_FL_KEEP_SIZE.contains(mode) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        self.submit(request, ino, |volume, asked| volume.with_true_size(ino, move |volume| {
            reply_empty(reply, volume.allocate(asked, offset..offset + length, !mode.is_empty()))
        }));
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn readdir(&self, _: &Request, folder: INodeNo, _: FileHandle, after: u64, mut reply: ReplyDirectory) {
        _ = self.with(folder, |tree| {
            Ok(tree.list(folder, after).any(|(place, name, inode)| reply.add(inode.ino, place, inode.kind, name)))
        });
        reply.ok();
    }

    fn statfs(&self, _: &Request, ino: INodeNo, reply: ReplyStatfs) {
        let sizes = |volume: Arc<Volume>| (volume.size_bytes() / PAGE, volume.taken_pages());
        let ((pages, used), names) = (self.volume(ino).map_or((0, 0), sizes), self.with(ino, |tree| Ok(tree.size() / 2)));
        let (free, names) = (pages.saturating_sub(used), names.unwrap_or(0));
        reply.statfs(pages, free, free, NAMES_MAX, NAMES_MAX.saturating_sub(names), PAGE as u32, 255, PAGE as u32);
    }
}
