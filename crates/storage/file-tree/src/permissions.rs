//! Who may make a change, by the rules of `path_resolution(7)`, `inode(7)` and each call's own manual page.

use sk_protocol::storage::{
    AttributeChanges, Attributes, Change, FileError, FileKind, HOMES_NAME, Identity, InodeId, RenameMode,
    SetTime,
};

use crate::{Inode, Outcome, Tree, check_access};

const STICKY: u16 = 0o1000;
const SET_ID: u16 = 0o6000;

impl Tree {
    /// It looks only at the inodes that the change [touches](Change::touched). It passes one that must fail for a name
    /// that is taken or absent, since Linux gives that error first.
    pub fn check_permission(&self, change: &Change, user: &Identity) -> Outcome<()> {
        match change {
            _ if change.new_name() == Some((InodeId::FILES, HOMES_NAME.as_bytes()))
                && self.find(InodeId::FILES, HOMES_NAME.as_bytes())?.is_none() =>
            {
                Err(FileError::NotPermitted)
            }
            Change::Link { inode, parent, name } | Change::LinkUnnamed { inode, parent, name }
                if self.find(*parent, name)?.is_none() =>
            {
                let file = &self.inode(*inode)?.attributes;
                let may_use = || self.check_access(user, *inode, Identity::READ | Identity::WRITE).is_ok();
                permit_if(!user.links_are_protected || acts_as_owner(user, file) || may_use())?;
                self.check_entry(user, *parent, None)
            }
            Change::Create { parent, name, .. } if self.find(*parent, name)?.is_none() => {
                self.check_entry(user, *parent, None)
            }
            Change::Unlink { parent, name } | Change::RemoveDirectory { parent, name, .. } => {
                self.find(*parent, name)?.map_or(Ok(()), |child| self.check_entry(user, *parent, Some(child)))
            }
            Change::Rename { parent, name, new_parent, new_name, mode, .. } => {
                let Some(moving) = self.find(*parent, name)? else { return Ok(()) };
                let displaced = self.find(*new_parent, new_name)?;
                if displaced == Some(moving) || (*mode == RenameMode::NoReplace && displaced.is_some()) {
                    return Ok(());
                }
                self.check_entry(user, *parent, Some(moving))?;
                self.check_entry(user, *new_parent, displaced)?;
                let exchanged = displaced.filter(|_| *mode == RenameMode::Exchange);
                for id in [moving].into_iter().chain(exchanged).filter(|_| parent != new_parent) {
                    let moved = &self.inode(id)?.attributes;
                    // Its `..` changes.
                    if moved.kind == FileKind::Directory {
                        self.check_access(user, id, Identity::WRITE)?;
                    }
                }
                Ok(())
            }
            Change::SetAttributes { inode, changes } => check_attributes(user, self.inode(*inode)?, changes),
            Change::CreateUnnamed { parent, .. } => self.check_entry(user, *parent, None),
            Change::SetXattr { inode, change } => {
                let file = &self.inode(*inode)?.attributes;
                if !change.name.starts_with(b"user.") {
                    return permit_if(acts_as_owner(user, file));
                }
                permit_if(
                    file.kind != FileKind::Directory || file.mode & STICKY == 0 || acts_as_owner(user, file),
                )?;
                self.check_access(user, *inode, Identity::WRITE)
            }
            _ => Ok(()),
        }
    }

    fn check_access(&self, user: &Identity, id: InodeId, wanted: u16) -> Outcome<()> {
        let inode = self.inode(id)?;
        check_access(user, &inode.attributes, &inode.xattrs, wanted)
    }

    /// For adding a name to a directory, or taking away that of `child`.
    fn check_entry(&self, user: &Identity, directory: InodeId, child: Option<InodeId>) -> Outcome<()> {
        let directory = &self.inode(directory)?.attributes;
        self.check_access(user, directory.inode, Identity::WRITE | Identity::EXECUTE)?;
        match child.filter(|_| directory.mode & STICKY != 0 && directory.uid != user.uid) {
            Some(child) => permit_if(acts_as_owner(user, &self.inode(child)?.attributes)),
            None => Ok(()),
        }
    }
}

fn check_attributes(user: &Identity, inode: &Inode, changes: &AttributeChanges) -> Outcome<()> {
    let old = &inode.attributes;
    if user.is_privileged_over(old) {
        return Ok(());
    }
    let is_owner = user.uid == old.uid;
    permit_if(changes.uid.is_none_or(|uid| is_owner && uid == old.uid))?;
    permit_if(changes.gid.is_none_or(|gid| is_owner && (gid == old.gid || user.groups.contains(&gid))))?;
    // The kernel clears set-id bits in the name of whoever writes to a file.
    let only_clears_set_id = |mode: u16| {
        old.kind == FileKind::Regular
            && mode & !old.mode == 0
            && mode != old.mode
            && mode | SET_ID == old.mode | SET_ID
    };
    permit_if(changes.mode.is_none_or(|mode| is_owner || only_clears_set_id(mode)))?;
    let times = [changes.accessed, changes.modified];
    permit_if(is_owner || !times.iter().any(|time| matches!(time, Some(SetTime::To(_)))))?;
    if changes.size.is_some() || (!is_owner && times != [None; 2]) {
        check_access(user, old, &inode.xattrs, Identity::WRITE)?;
    }
    Ok(())
}

fn acts_as_owner(user: &Identity, inode: &Attributes) -> bool {
    user.uid == inode.uid || user.is_privileged_over(inode)
}

fn permit_if(is_permitted: bool) -> Outcome<()> {
    if is_permitted { Ok(()) } else { Err(FileError::NotPermitted) }
}
