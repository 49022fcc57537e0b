//! Extended attributes, and what a new inode inherits from its folder's default ACL.

use sk_protocol::storage::{
    ACCESS_ACL, DEFAULT_ACL, FileError, FileKind, FileTime, InodeId, NewInode, XattrChange, XattrMode, Xattrs,
};

use crate::acl::Acl;
use crate::inode::SET_GROUP_ID;
use crate::{Outcome, Tree};

/// For all of an inode's together. It has room for the largest value that Linux allows.
const BYTES_MAX: u64 = 68 << 10;
const PERMISSION_BITS: u16 = 0o777;

/// Roughly what they take in memory.
pub fn xattr_bytes(xattrs: &Xattrs) -> u64 {
    xattrs.iter().map(|(name, value)| (80 + name.len() + value.len()) as u64).sum()
}

/// Gives the new inode its mode, and returns its ACLs.
pub(crate) fn inherit(folder: &Xattrs, new: &mut NewInode) -> Outcome<Xattrs> {
    let Some(value) = folder.get(DEFAULT_ACL).filter(|_| new.kind != FileKind::Symlink) else {
        return Ok(Xattrs::new());
    };
    let acl = Acl::parse(value)?;
    new.mode = (new.mode | new.masked_bits) & (acl.mode() | !PERMISSION_BITS);
    let names = [(ACCESS_ACL, acl.is_extended()), (DEFAULT_ACL, new.kind == FileKind::Directory)];
    Ok(names
        .into_iter()
        .filter(|&(_, is_inherited)| is_inherited)
        .map(|(name, _)| (name.into(), value.clone()))
        .collect())
}

impl Tree {
    pub(crate) fn xattrs(&self, id: InodeId) -> Outcome<Xattrs> {
        let inode = self.any_inode(id)?;
        let mut xattrs = inode.xattrs.clone();
        if let Some(value) = xattrs.get_mut(ACCESS_ACL) {
            *value = Acl::parse(value)?.encode_with(inode.attributes.mode);
        }
        Ok(xattrs)
    }

    pub(crate) fn set_xattr(&mut self, id: InodeId, change: XattrChange, now: FileTime) -> Outcome<InodeId> {
        let (inode, XattrChange { name, mut value, .. }) = (self.inode(id)?, change.clone());
        let (mut xattrs, mut mode) = (inode.xattrs.clone(), inode.attributes.mode);
        let is_acl = name == ACCESS_ACL || name == DEFAULT_ACL;
        match (change.mode, xattrs.remove(&name)) {
            (XattrMode::Create, Some(_)) => return Err(FileError::Exists),
            (XattrMode::Replace, None) if !is_acl => return Err(FileError::NoXattr),
            _ => {}
        }
        match value.as_deref().filter(|_| is_acl).map(Acl::parse).transpose()? {
            Some(acl) if name == ACCESS_ACL => {
                mode = mode & !PERMISSION_BITS & !(if change.clears_set_group_id { SET_GROUP_ID } else { 0 })
                    | acl.mode();
                value = value.filter(|_| acl.is_extended());
            }
            Some(_) if !inode.is_directory() => return Err(FileError::AccessDenied),
            _ => {}
        }
        xattrs.extend(value.map(|value| (name, value)));
        if xattr_bytes(&xattrs) > BYTES_MAX {
            return Err(FileError::NoSpace);
        }
        self.replace_xattrs(id, xattrs)?;
        let inode = self.inode_mut(id)?;
        inode.attributes.mode = mode;
        inode.mark_changed(now);
        Ok(id)
    }

    pub(crate) fn replace_xattrs(&mut self, id: InodeId, xattrs: Xattrs) -> Outcome<()> {
        let (added, inode) = (xattr_bytes(&xattrs), self.inode_mut(id)?);
        inode.attributes.has_xattrs = !xattrs.is_empty();
        let removed = xattr_bytes(&std::mem::replace(&mut inode.xattrs, xattrs));
        self.text_bytes = (self.text_bytes + added).saturating_sub(removed);
        Ok(())
    }
}
