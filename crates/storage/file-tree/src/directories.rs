//! Directories and the names in them. Errors follow Linux's manual pages for each call.

use std::collections::BTreeMap;

use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{
    FileError, FileKind, FileTime, InodeId, NAME_BYTES_MAX, Name, NewInode, RenameMode, SYMLINK_BYTES_MAX,
    Xattrs, scratch_name,
};

use crate::inode::{Body, Directory, Inode, SET_GROUP_ID};
use crate::sizes::entry_bytes;
use crate::{Outcome, Tree, xattrs};

pub fn first_inodes() -> impl Iterator<Item = Inode> {
    let directory = |id, mode| {
        Inode::new(id, InodeId::ROOT, NewInode::new(FileKind::Directory, mode, 0, 0), FileTime::default())
    };
    let mut root = directory(InodeId::ROOT, 0o755);
    let folders = [
        ("files", InodeId::FILES, 0o1777),
        ("scratch", InodeId::SCRATCH, 0o711),
        ("logs", InodeId::LOGS, 0o700),
    ];
    let entries = folders.map(|(name, id, _)| (name.into(), id)).into();
    root.body = Body::Directory(Directory { entries });
    root.attributes.links += folders.len() as u32;
    folders.into_iter().map(move |(_, id, mode)| directory(id, mode)).chain([root])
}

/// Begins the names of discarded folders. Those of jobs' folders begin with a digit.
const DISCARDED: &str = "discarded-";

impl Tree {
    pub fn find(&self, parent: InodeId, name: &[u8]) -> Outcome<Option<InodeId>> {
        if name.len() > NAME_BYTES_MAX {
            return Err(FileError::NameTooLong);
        }
        Ok(self.inode(parent)?.directory()?.entries.get(name).copied())
    }

    /// Like `find`, for a name that is about to be added, replaced or removed.
    fn find_to_change(&self, parent: InodeId, name: &[u8]) -> Outcome<Option<InodeId>> {
        let found = self.find(parent, name)?;
        if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0) {
            Err(FileError::Invalid)
        } else if parent == InodeId::ROOT || parent == InodeId::SCRATCH {
            Err(FileError::NotPermitted)
        } else if self.inode(parent)?.attributes.links == 0 {
            Err(FileError::NotFound)
        } else {
            Ok(found)
        }
    }

    pub(crate) fn create(
        &mut self,
        parent: InodeId,
        name: Name,
        mut new: NewInode,
        id: InodeId,
        now: FileTime,
    ) -> Outcome<InodeId> {
        if self.find_to_change(parent, &name)?.is_some() {
            return Err(FileError::Exists);
        }
        if new.target.len() > SYMLINK_BYTES_MAX {
            return Err(FileError::NameTooLong);
        }
        let xattrs = self.inherit(parent, &mut new)?;
        self.add_inode(parent, name, new, id, now);
        self.replace_xattrs(id, xattrs).map(|()| id)
    }

    pub(crate) fn create_unnamed(
        &mut self,
        parent: InodeId,
        mut new: NewInode,
        id: InodeId,
        now: FileTime,
    ) -> Outcome<InodeId> {
        // The folder must be one that could take a name.
        self.find_to_change(parent, b"name")?;
        if new.kind != FileKind::Regular {
            return Err(FileError::Invalid);
        }
        let xattrs = self.inherit(parent, &mut new)?;
        self.last_inode = self.last_inode.max(id);
        self.history.note_birth(id, parent);
        self.insert(Inode::new(id, parent, new, now));
        self.drop_link(id);
        self.replace_xattrs(id, xattrs).map(|()| id)
    }

    /// Gives the new inode its group and mode, and returns its ACLs.
    pub fn inherit(&self, parent: InodeId, new: &mut NewInode) -> Outcome<Xattrs> {
        let Inode { attributes: folder, xattrs, .. } = self.inode(parent)?;
        if folder.mode & SET_GROUP_ID != 0 {
            new.gid = folder.gid;
            if new.kind == FileKind::Directory {
                new.mode |= SET_GROUP_ID;
            }
        }
        xattrs::inherit(xattrs, new)
    }

    pub(crate) fn link(
        &mut self,
        id: InodeId,
        parent: InodeId,
        name: Name,
        now: FileTime,
    ) -> Outcome<InodeId> {
        if self.find_to_change(parent, &name)?.is_some() {
            return Err(FileError::Exists);
        }
        let inode = self.inode_mut(id)?;
        if inode.is_directory() {
            return Err(FileError::NotPermitted);
        }
        if inode.attributes.links == 0 {
            return Err(FileError::NotFound);
        }
        inode.attributes.links += 1;
        self.attach(parent, name, id, now);
        Ok(id)
    }

    /// The kernel lets only a file from `O_TMPFILE` come back from having no name.
    pub(crate) fn link_unnamed(
        &mut self,
        id: InodeId,
        parent: InodeId,
        name: Name,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let Some((&number, _)) = self.orphans.iter().rfind(|(_, orphan)| **orphan == id) else {
            return self.link(id, parent, name, now);
        };
        if self.find_to_change(parent, &name)?.is_some() {
            return Err(FileError::Exists);
        }
        self.inode(id)?.file()?;
        self.orphans.remove(&number);
        self.history.note_birth(id, parent);
        self.named(id).attributes.links = 1;
        self.attach(parent, name, id, now);
        Ok(id)
    }

    pub(crate) fn remove_name(
        &mut self,
        parent: InodeId,
        name: &[u8],
        directory: bool,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let id = self.find_to_change(parent, name)?.ok_or(FileError::NotFound)?;
        self.check_removable(id, directory)?;
        self.detach(parent, name, now);
        self.drop_link(id);
        Ok(id)
    }

    pub(crate) fn rename(
        &mut self,
        (parent, name): (InodeId, Name),
        (new_parent, new_name): (InodeId, Name),
        mode: RenameMode,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let moving = self.find_to_change(parent, &name)?.ok_or(FileError::NotFound)?;
        let displaced = self.find_to_change(new_parent, &new_name)?;
        // Part of a tree may lack the ancestors, so they are looked at only if a directory changes its parent.
        let makes_loop = |moved: InodeId, into| {
            parent != new_parent && self.inodes[&moved].is_directory() && self.is_within(into, moved)
        };
        match (mode, displaced) {
            (RenameMode::NoReplace, Some(_)) => return Err(FileError::Exists),
            (RenameMode::Exchange, None) => return Err(FileError::NotFound),
            (_, Some(displaced)) if displaced == moving => return Ok(moving),
            _ if makes_loop(moving, new_parent) => return Err(FileError::Invalid),
            (RenameMode::Exchange, Some(displaced)) if makes_loop(displaced, parent) => {
                return Err(FileError::Invalid);
            }
            (RenameMode::Replace, Some(displaced)) => {
                self.check_removable(displaced, self.inode(moving)?.is_directory())?
            }
            _ => {}
        }
        self.detach(parent, &name, now);
        if let Some(displaced) = displaced {
            self.detach(new_parent, &new_name, now);
            match mode {
                RenameMode::Exchange => self.attach(parent, name, displaced, now),
                _ => self.drop_link(displaced),
            }
        }
        self.attach(new_parent, new_name, moving, now);
        Ok(moving)
    }

    pub(crate) fn make_scratch(
        &mut self,
        attempt: AttemptId,
        (uid, gid): (u32, u32),
        id: InodeId,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let name = scratch_name(attempt).into_bytes();
        if self.find(InodeId::SCRATCH, &name)?.is_some() {
            return Err(FileError::Exists);
        }
        Ok(self.add_inode(
            InodeId::SCRATCH,
            name,
            NewInode::new(FileKind::Directory, 0o1777, uid, gid),
            id,
            now,
        ))
    }

    pub(crate) fn remove_scratch(&mut self, attempt: AttemptId, now: FileTime) -> Outcome<InodeId> {
        let name = scratch_name(attempt).into_bytes();
        let top = self.find(InodeId::SCRATCH, &name)?.ok_or(FileError::NotFound)?;
        self.detach(InodeId::SCRATCH, &name, now);
        let mut doomed = vec![top];
        while let Some(id) = doomed.pop() {
            if let Body::Directory(directory) = &mut self.named(id).body {
                for (name, child) in std::mem::take(&mut directory.entries) {
                    self.text_bytes = self.text_bytes.saturating_sub(entry_bytes(&name));
                    doomed.push(child);
                }
            }
            self.drop_link(id);
        }
        Ok(top)
    }

    /// Whether there are more names than this below the folder. It looks at no more.
    pub fn has_more_names_below(&self, top: InodeId, count: usize) -> bool {
        let (mut waiting, mut found) = (vec![top], 0);
        while let Some(id) = waiting.pop() {
            let Ok(folder) = self.inodes[&id].directory() else { continue };
            found += folder.entries.len();
            if found > count {
                return true;
            }
            waiting.extend(folder.entries.values());
        }
        false
    }

    /// Moves a scratch folder, or a folder in one, to where no job looks. It stays until it has been emptied.
    pub fn discard(&mut self, parent: InodeId, name: &[u8], now: FileTime) -> Outcome<InodeId> {
        let folder = self.find(parent, name)?.ok_or(FileError::NotFound)?;
        self.detach(parent, name, now);
        self.attach(InodeId::SCRATCH, format!("{DISCARDED}{}", folder.0).into_bytes(), folder, now);
        Ok(folder)
    }

    /// With its name in [`InodeId::SCRATCH`].
    pub fn first_discarded(&self) -> Option<(&Name, InodeId)> {
        let all = &self.inode(InodeId::SCRATCH).ok()?.directory().ok()?.entries;
        let (name, &folder) = all.range(DISCARDED.as_bytes().to_vec()..).next()?;
        name.starts_with(DISCARDED.as_bytes()).then_some((name, folder))
    }

    /// It must be empty.
    pub fn remove_discarded(&mut self, name: &[u8], folder: InodeId, now: FileTime) {
        self.detach(InodeId::SCRATCH, name, now);
        self.drop_link(folder);
    }

    fn check_removable(&self, id: InodeId, as_directory: bool) -> Outcome<()> {
        match (self.inode(id)?.directory(), as_directory) {
            (Ok(_), false) => Err(FileError::IsDirectory),
            (Ok(directory), true) if !directory.entries.is_empty() => Err(FileError::NotEmpty),
            (Err(error), true) => Err(error),
            _ => Ok(()),
        }
    }

    pub fn is_within(&self, mut directory: InodeId, ancestor: InodeId) -> bool {
        while directory != ancestor && directory != InodeId::ROOT {
            directory = self.inodes[&directory].attributes.parent;
        }
        directory == ancestor
    }

    fn add_inode(
        &mut self,
        parent: InodeId,
        name: Name,
        new: NewInode,
        id: InodeId,
        now: FileTime,
    ) -> InodeId {
        self.last_inode = self.last_inode.max(id);
        self.text_bytes += if new.kind == FileKind::Symlink { new.target.len() as u64 } else { 0 };
        self.history.note_birth(id, parent);
        self.inodes.insert(id, Inode::new(id, parent, new, now).into());
        self.attach(parent, name, id, now);
        id
    }

    pub(crate) fn attach(&mut self, parent: InodeId, name: Name, id: InodeId, now: FileTime) {
        let child = self.named(id);
        child.mark_changed(now);
        if child.is_directory() {
            child.attributes.parent = parent;
            self.named(parent).attributes.links += 1;
        }
        self.text_bytes += entry_bytes(&name);
        self.entries_to_change(parent, now).insert(name.clone(), id);
        self.history.keep_name(parent, &name, None, Some(id));
    }

    fn detach(&mut self, parent: InodeId, name: &[u8], now: FileTime) {
        let id = self.entries_to_change(parent, now).remove(name).expect("the name was found");
        self.history.keep_name(parent, name, Some(id), None);
        self.text_bytes = self.text_bytes.saturating_sub(entry_bytes(name));
        let child = self.named(id);
        child.mark_changed(now);
        if child.is_directory() {
            self.named(parent).attributes.links -= 1;
        }
    }

    fn drop_link(&mut self, id: InodeId) {
        let inode = self.named(id);
        inode.attributes.links = if inode.is_directory() { 0 } else { inode.attributes.links - 1 };
        if inode.attributes.links == 0 {
            self.add_orphan(id);
        }
    }

    pub(crate) fn add_orphan(&mut self, id: InodeId) {
        self.orphans.insert(self.orphans_ever, id);
        self.orphans_ever += 1;
    }

    fn entries_to_change(&mut self, id: InodeId, now: FileTime) -> &mut BTreeMap<Name, InodeId> {
        let inode = self.named(id);
        inode.mark_modified(now);
        let Body::Directory(directory) = &mut inode.body else { unreachable!("a parent is a directory") };
        &mut directory.entries
    }

    fn named(&mut self, id: InodeId) -> &mut Inode {
        self.inode_mut(id).expect("every name leads to an inode")
    }
}
