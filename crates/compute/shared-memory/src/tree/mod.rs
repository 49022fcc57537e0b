//! The names and attributes in one job's `/dev/shm`. The kernel checks permissions and types.

mod saved;
mod xattrs;

use std::collections::{BTreeMap, HashMap};
use std::ffi::{OsStr, OsString};
use std::ops::Range;

use fuser::{Errno, FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use sk_cache::shared::Object;
use sk_fuse::fresh_attributes;
use sk_sys::clock::file_time;

use crate::seals::Seals;

/// Places 1 and 2 in a listing are for `.` and `..`.
const FIRST_PLACE: u64 = 3;
const NAME_BYTES_MAX: usize = 255;
/// Like tmpfs's `nr_inodes`, this counts hard links too.
pub const NAMES_MAX: u64 = 1 << 18;

pub struct Inode {
    /// While a file is open, the kernel has its own size and times, which may be newer.
    pub attributes: FileAttr,
    pub link_target: OsString,
    pub seals: Seals,
    pub xattrs: BTreeMap<OsString, Vec<u8>>,
    pub writes: Writes,
    /// Where a file's bytes are.
    pub object: Option<Object>,
    /// A folder's entries, each with its place in `listing`.
    entries: HashMap<OsString, (INodeNo, u64)>,
    /// In order of creation, so that a listing can be resumed while entries are being removed.
    listing: BTreeMap<u64, OsString>,
    /// How often the kernel has been told of this inode, and has not forgotten it.
    lookups: u64,
}

/// What a file knows of its writes.
#[derive(Default)]
pub struct Writes {
    /// Why the present one is refused.
    pub refusal: Option<Errno>,
    /// The indexes of the pages that the last one was to fill.
    pub expected: Range<u64>,
    /// The kernel has been given a page of the file, to which a process can store without our hearing of it.
    pub may_be_unseen: bool,
}

pub struct Tree {
    inodes: HashMap<INodeNo, Inode>,
    names: u64,
    pub xattr_bytes: u64,
    next_place: u64,
    /// The inodes that have no name and no user any more. Their contents must be freed.
    pub dead: Vec<(INodeNo, Option<Object>)>,
}

impl Inode {
    pub fn new(ino: INodeNo, kind: FileType, perm: u16, uid: u32, gid: u32) -> Self {
        let attributes = FileAttr { nlink: 0, uid, gid, ..fresh_attributes(ino, kind, perm) };
        Self {
            attributes,
            link_target: OsString::new(),
            seals: Seals::SEAL,
            xattrs: BTreeMap::new(),
            writes: Writes::default(),
            object: None,
            entries: HashMap::new(),
            listing: BTreeMap::new(),
            lookups: 0,
        }
    }

    /// The size aside, which may have to wait for pages.
    pub fn apply(&mut self, changes: &SetAttr) {
        let attributes = &mut self.attributes;
        let time = |time| if let TimeOrNow::SpecificTime(time) = time { time } else { file_time() };
        attributes.perm = changes.mode.map_or(attributes.perm, |mode| mode.bits());
        attributes.uid = changes.uid.unwrap_or(attributes.uid);
        attributes.gid = changes.gid.unwrap_or(attributes.gid);
        attributes.atime = changes.atime.map_or(attributes.atime, time);
        attributes.mtime = changes.mtime.map_or(attributes.mtime, time);
        attributes.ctime = changes.ctime.unwrap_or_else(file_time);
    }

    pub fn modified(&mut self, size: u64) {
        self.attributes.size = size;
        self.touch();
    }

    /// A folder's `.` is a link to itself, and its `..` one to its parent.
    fn dots(&self) -> u32 {
        (self.attributes.kind == FileType::Directory).into()
    }

    pub fn touch(&mut self) {
        self.attributes.mtime = file_time();
        self.attributes.ctime = self.attributes.mtime;
    }
}

impl Tree {
    pub fn new(root: INodeNo) -> Self {
        let mut inode = Inode::new(root, FileType::Directory, 0o1777, 0, 0);
        inode.attributes.nlink = 2;
        Self {
            inodes: HashMap::from([(root, inode)]),
            names: 0,
            xattr_bytes: 0,
            next_place: FIRST_PLACE,
            dead: Vec::new(),
        }
    }

    /// Inodes and names together, as a measure of the memory that the tree takes.
    pub fn size(&self) -> u64 {
        self.names + self.inodes.len() as u64 - 1
    }

    pub fn inode(&mut self, ino: INodeNo) -> Result<&mut Inode, Errno> {
        self.inodes.get_mut(&ino).ok_or(Errno::ENOENT)
    }

    pub fn find(&self, folder: INodeNo, name: &OsStr) -> Result<INodeNo, Errno> {
        if name.len() > NAME_BYTES_MAX {
            return Err(Errno::ENAMETOOLONG);
        }
        self.inodes.get(&folder).and_then(|folder| Some(folder.entries.get(name)?.0)).ok_or(Errno::ENOENT)
    }

    /// Call it for every reply that gives the kernel an entry.
    pub fn remember(&mut self, ino: INodeNo) -> Result<(), Errno> {
        self.inode(ino).map(|inode| inode.lookups += 1)
    }

    pub fn forget(&mut self, ino: INodeNo, lookups: u64) {
        if let Ok(inode) = self.inode(ino) {
            inode.lookups = inode.lookups.saturating_sub(lookups);
            self.bury_if_unused(ino);
        }
    }

    /// Without a name, the inode lasts until the kernel has remembered and forgotten it.
    pub fn create(&mut self, inode: Inode, name: Option<(INodeNo, &OsStr)>) -> Result<INodeNo, Errno> {
        if self.inodes.len() as u64 >= NAMES_MAX {
            return Err(Errno::ENOSPC);
        }
        let ino = inode.attributes.ino;
        self.inodes.insert(ino, inode);
        let named = name.map_or(Ok(()), |(folder, name)| self.link(ino, folder, name));
        named.map(|()| ino).inspect_err(|_| self.bury_if_unused(ino))
    }

    pub fn link(&mut self, ino: INodeNo, folder: INodeNo, name: &OsStr) -> Result<(), Errno> {
        match self.find(folder, name) {
            Ok(_) => Err(Errno::EEXIST),
            Err(Errno::ENOENT) if self.names >= NAMES_MAX => Err(Errno::ENOSPC),
            Err(Errno::ENOENT) => self.attach(ino, folder, name, None),
            Err(error) => Err(error),
        }
    }

    pub fn unlink(&mut self, folder: INodeNo, name: &OsStr) -> Result<(), Errno> {
        let ino = self.find(folder, name)?;
        if !self.inode(ino)?.entries.is_empty() {
            return Err(Errno::ENOTEMPTY);
        }
        self.detach(folder, name)?;
        self.bury_if_unused(ino);
        Ok(())
    }

    pub fn rename(
        &mut self,
        from: (INodeNo, &OsStr),
        to: (INodeNo, &OsStr),
        exchange: bool,
    ) -> Result<(), Errno> {
        let moved = self.find(from.0, from.1)?;
        // A name that lasts keeps its place, so that a listing has it exactly once.
        let [old_place, new_place] =
            [from, to].map(|(folder, name)| Some(self.inodes.get(&folder)?.entries.get(name)?.1));
        match self.find(to.0, to.1) {
            Ok(other) if exchange => {
                self.detach(from.0, from.1)?;
                self.detach(to.0, to.1)?;
                self.attach(other, from.0, from.1, old_place)?;
                return self.attach(moved, to.0, to.1, new_place);
            }
            Ok(_) => self.unlink(to.0, to.1)?,
            Err(Errno::ENOENT) => {}
            Err(error) => return Err(error),
        }
        self.detach(from.0, from.1)?;
        self.attach(moved, to.0, to.1, new_place)
    }

    /// The entries after a place, each with its own. The newest come first, so a listing never meets what is made during it.
    pub fn list(&self, folder: INodeNo, after: u64) -> impl Iterator<Item = (u64, &OsStr, &FileAttr)> {
        self.inodes.get(&folder).into_iter().flat_map(move |folder| {
            let dots =
                [(1, "."), (2, "..")].map(|(place, name)| (place, OsStr::new(name), &folder.attributes));
            let end = match after {
                ..FIRST_PLACE => u64::MAX,
                // A moved job goes on from the highest offset if its listing was over.
                _ if after == i64::MAX as u64 => 0,
                _ => after,
            };
            let entries = folder.listing.range(..end).rev();
            let entries = entries
                .map(|(place, name)| (*place, &**name, &self.inodes[&folder.entries[name].0].attributes));
            dots.into_iter().filter(move |(place, ..)| *place > after).chain(entries)
        })
    }

    fn attach(
        &mut self,
        ino: INodeNo,
        folder: INodeNo,
        name: &OsStr,
        place: Option<u64>,
    ) -> Result<(), Errno> {
        let place = place.unwrap_or(self.next_place);
        let dots = self.inode(ino)?.dots();
        let folder = self.inode(folder)?;
        folder.attributes.nlink += dots;
        folder.entries.insert(name.into(), (ino, place));
        folder.listing.insert(place, name.into());
        folder.touch();
        self.inode(ino)?.attributes.nlink += 1 + dots;
        self.next_place += 1;
        self.names += 1;
        Ok(())
    }

    fn detach(&mut self, folder: INodeNo, name: &OsStr) -> Result<(), Errno> {
        let dots = self.inode(self.find(folder, name)?)?.dots();
        let folder = self.inode(folder)?;
        folder.attributes.nlink -= dots;
        let (ino, place) = folder.entries.remove(name).ok_or(Errno::ENOENT)?;
        folder.listing.remove(&place);
        folder.touch();
        self.inode(ino)?.attributes.nlink -= 1 + dots;
        self.names -= 1;
        Ok(())
    }

    fn bury_if_unused(&mut self, ino: INodeNo) {
        if self.inodes.get(&ino).is_some_and(|inode| inode.attributes.nlink == 0 && inode.lookups == 0) {
            self.xattr_bytes -= self.inodes[&ino].xattr_bytes();
            self.dead.extend(self.inodes.remove(&ino).map(|inode| (ino, inode.object)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOT: INodeNo = INodeNo(1);

    fn tree_with(names: &[&str]) -> Tree {
        let mut tree = Tree::new(ROOT);
        for (ino, name) in (2..).zip(names) {
            let inode = Inode::new(INodeNo(ino), FileType::RegularFile, 0o600, 0, 0);
            tree.create(inode, Some((ROOT, name.as_ref()))).unwrap();
        }
        tree
    }

    #[test]
    fn an_unlinked_file_lives_until_the_kernel_forgets_it() {
        let mut tree = tree_with(&["a"]);
        tree.remember(INodeNo(2)).unwrap();
        tree.unlink(ROOT, "a".as_ref()).unwrap();
        assert!(tree.dead.is_empty());
        tree.forget(INodeNo(2), 1);
        assert_eq!((tree.size(), &tree.dead[..]), (0, &[(INodeNo(2), None)][..]));
    }

    #[test]
    fn a_listing_resumes_rightly_after_removals() {
        let mut tree = tree_with(&["c", "b", "a"]);
        let (place_of_b, ..) = tree.list(ROOT, 0).nth(3).unwrap();
        tree.unlink(ROOT, "a".as_ref()).unwrap();
        tree.unlink(ROOT, "b".as_ref()).unwrap();
        assert_eq!(tree.list(ROOT, place_of_b).map(|(_, name, _)| name).collect::<Vec<_>>(), ["c"]);
    }

    #[test]
    fn a_rename_frees_the_file_that_it_replaces() {
        let mut tree = tree_with(&["a", "b"]);
        tree.rename((ROOT, "a".as_ref()), (ROOT, "b".as_ref()), false).unwrap();
        assert_eq!(
            (tree.find(ROOT, "b".as_ref()), &tree.dead[..]),
            (Ok(INodeNo(2)), &[(INodeNo(3), None)][..])
        );
    }
}
