//! Extended attributes. The kernel checks who may use them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{Errno, INodeNo, XattrFlags};
use sk_sys::clock::file_time;

use super::{Inode, Tree};

/// For all of a job's together, since they are neither paged nor charged.
const BYTES_MAX: u64 = 4 << 20;
/// For one inode's. It has room for the largest value that Linux allows.
const INODE_BYTES_MAX: u64 = 128 << 10;

/// Roughly what one takes in memory.
fn bytes_of(name: &OsStr, value: &[u8]) -> u64 {
    (80 + name.len() + value.len()) as u64
}

impl Inode {
    pub(super) fn xattr_bytes(&self) -> u64 {
        self.xattrs.iter().map(|(name, value)| bytes_of(name, value)).sum()
    }

    /// As listxattr(2) gives them.
    pub fn xattr_names(&self) -> Vec<u8> {
        self.xattrs.keys().flat_map(|name| [name.as_bytes(), &[0]].concat()).collect()
    }
}

impl Tree {
    pub fn set_xattr(
        &mut self,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
    ) -> Result<(), Errno> {
        let (total, inode) = (self.xattr_bytes, self.inode(ino)?);
        let old = match inode.xattrs.get(name) {
            _ if !name.as_bytes().starts_with(b"user.") => return Err(Errno::EOPNOTSUPP),
            Some(_) if flags.contains(XattrFlags::XATTR_CREATE) => return Err(Errno::EEXIST),
            None if flags.contains(XattrFlags::XATTR_REPLACE) => return Err(Errno::ENODATA),
            old => old.map_or(0, |old| bytes_of(name, old)),
        };
        let changed = |bytes: u64| bytes - old + bytes_of(name, value);
        if changed(total) > BYTES_MAX || changed(inode.xattr_bytes()) > INODE_BYTES_MAX {
            return Err(Errno::ENOSPC);
        }
        inode.xattrs.insert(name.into(), value.into());
        inode.attributes.ctime = file_time();
        self.xattr_bytes = changed(total);
        Ok(())
    }

    pub fn remove_xattr(&mut self, ino: INodeNo, name: &OsStr) -> Result<(), Errno> {
        let inode = self.inode(ino)?;
        let value = inode.xattrs.remove(name).ok_or(Errno::ENODATA)?;
        inode.attributes.ctime = file_time();
        self.xattr_bytes -= bytes_of(name, &value);
        Ok(())
    }
}
