//! The tree as a checkpoint holds it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo};
use sk_cache::shared::Object;
use sk_manifest::SharedInode;

use super::{Inode, Tree};
use crate::seals::Seals;

const KINDS: [(FileType, u32); 7] = [
    (FileType::RegularFile, libc::S_IFREG),
    (FileType::Directory, libc::S_IFDIR),
    (FileType::Symlink, libc::S_IFLNK),
    (FileType::NamedPipe, libc::S_IFIFO),
    (FileType::Socket, libc::S_IFSOCK),
    (FileType::CharDevice, libc::S_IFCHR),
    (FileType::BlockDevice, libc::S_IFBLK),
];

impl Tree {
    pub fn save(&self) -> Vec<SharedInode> {
        self.inodes.values().map(Inode::save).collect()
    }

    /// For a tree that has only its root.
    pub fn restore(&mut self, saved: Vec<SharedInode>) {
        self.inodes.extend(saved.into_iter().map(|it| (INodeNo(it.number), Inode::restore(it))));
        self.xattr_bytes = self.inodes.values().map(Inode::xattr_bytes).sum();
        let places = || self.inodes.values().flat_map(|inode| inode.listing.keys());
        (self.names, self.next_place) =
            (places().count() as u64, places().max().map_or(self.next_place, |it| it + 1));
    }

    /// A checkpoint may have inodes whose last user was gone, though the kernel had yet to say so.
    pub fn bury_all_unused(&mut self) {
        Vec::from_iter(self.inodes.keys().copied()).into_iter().for_each(|ino| self.bury_if_unused(ino));
    }

    /// The files whose times the kernel may have changed.
    pub fn known_files(&self) -> Vec<INodeNo> {
        self.inodes
            .iter()
            .filter(|(_, it)| it.lookups > 0 && it.object.is_some())
            .map(|(&ino, _)| ino)
            .collect()
    }

    pub fn objects(&self) -> impl Iterator<Item = Object> {
        self.inodes.values().filter_map(|inode| inode.object)
    }
}

impl Inode {
    fn save(&self) -> SharedInode {
        let FileAttr { ino, size, atime, mtime, ctime, kind, perm, nlink, uid, gid, .. } = self.attributes;
        let since_1970 = |time: SystemTime| match time.duration_since(UNIX_EPOCH) {
            Ok(later) => (false, later),
            Err(earlier) => (true, earlier.duration()),
        };
        SharedInode {
            number: ino.0,
            mode: KINDS.iter().find(|it| it.0 == kind).expect("all kinds are listed").1 | u32::from(perm),
            owner: [uid, gid],
            links: nlink,
            size,
            times: [atime, mtime, ctime].map(since_1970),
            link_target: self.link_target.clone(),
            seals: self.seals.bits(),
            xattrs: self.xattrs.clone().into_iter().collect(),
            allocated: Vec::new(),
            object: self.object.map(|object| object.0),
            entries: self.entries.iter().map(|(name, (ino, place))| (name.clone(), ino.0, *place)).collect(),
        }
    }

    fn restore(saved: SharedInode) -> Self {
        let SharedInode {
            number,
            mode,
            owner: [uid, gid],
            links,
            size,
            times,
            link_target,
            seals,
            xattrs,
            object,
            entries,
            allocated: _,
        } = saved;
        let kind =
            KINDS.iter().find(|it| it.1 == mode & libc::S_IFMT).map_or(FileType::RegularFile, |it| it.0);
        let time = |(is_early, distance): (bool, Duration)| match is_early {
            true => UNIX_EPOCH - distance,
            false => UNIX_EPOCH + distance,
        };
        let ([atime, mtime, ctime], new) =
            (times.map(time), Self::new(INodeNo(number), kind, mode as u16 & 0o7777, uid, gid));
        Self {
            attributes: FileAttr { nlink: links, size, atime, mtime, ctime, ..new.attributes },
            link_target,
            seals: Seals::from_bits_retain(seals),
            xattrs: xattrs.into_iter().collect(),
            object: object.map(Object),
            listing: entries.iter().map(|(name, _, place)| (*place, name.clone())).collect(),
            entries: entries.into_iter().map(|(name, ino, place)| (name, (INodeNo(ino), place))).collect(),
            ..new
        }
    }
}
