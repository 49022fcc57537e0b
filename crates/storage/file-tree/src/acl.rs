//! POSIX access control lists, in the form of their extended attributes: acl(5), linux/posix_acl_xattr.h.

use sk_protocol::storage::{ACCESS_ACL, Attributes, FileError, Identity, Xattrs};

use crate::Outcome;

const HEADER: [u8; 4] = 2u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

pub(crate) struct Acl(Vec<Entry>);

struct Entry {
    tag: u16,
    permissions: u16,
    id: u32,
}

impl Acl {
    pub fn parse(value: &[u8]) -> Outcome<Self> {
        let Some((entries, [])) = value.strip_prefix(&HEADER).map(<[u8]>::as_chunks) else {
            return Err(FileError::Invalid);
        };
        let entry = |bytes: &[u8; 8]| {
            let word = u64::from_le_bytes(*bytes);
            Entry { tag: word as u16, permissions: (word >> 16) as u16 & 0o7, id: (word >> 32) as u32 }
        };
        let acl = Self(entries.iter().map(entry).collect());
        if [OWNER, OWNING_GROUP, OTHERS].iter().all(|&tag| acl.has(tag)) {
            Ok(acl)
        } else {
            Err(FileError::Invalid)
        }
    }

    /// Whether it says more than a mode can.
    pub fn is_extended(&self) -> bool {
        self.has(MASK)
    }

    /// The permission bits that it stands for.
    pub fn mode(&self) -> u16 {
        self.0
            .iter()
            .filter_map(|entry| Some(entry.permissions << self.shift_of(entry.tag)?))
            .fold(0, |all, bits| all | bits)
    }

    /// A `chmod` leaves the stored list as it is, so the entries that the mode stands for are taken from the mode.
    pub fn encode_with(&self, mode: u16) -> Vec<u8> {
        let encode = |entry: &Entry| {
            let permissions = self.shift_of(entry.tag).map_or(entry.permissions, |shift| mode >> shift & 0o7);
            (u64::from(entry.tag) | u64::from(permissions) << 16 | u64::from(entry.id) << 32).to_le_bytes()
        };
        HEADER.into_iter().chain(self.0.iter().flat_map(encode)).collect()
    }

    fn has(&self, tag: u16) -> bool {
        self.0.iter().any(|entry| entry.tag == tag)
    }

    /// Where the mode has this entry's bits.
    fn shift_of(&self, tag: u16) -> Option<u16> {
        match tag {
            OWNER => Some(6),
            MASK => Some(3),
            OWNING_GROUP if !self.is_extended() => Some(3),
            OTHERS => Some(0),
            _ => None,
        }
    }
}

/// The access check of acl(5), or of the mode alone if the inode has no list.
pub fn check_access(user: &Identity, inode: &Attributes, xattrs: &Xattrs, wanted: u16) -> Outcome<()> {
    // Linux does not look at the list if its mask is empty (`acl_permission_check`).
    let goes_by_mode = user.uid == inode.uid || user.is_privileged_over(inode) || inode.mode & 0o070 == 0;
    let Some(value) = xattrs.get(ACCESS_ACL).filter(|_| !goes_by_mode) else {
        return user.check_access(inode, wanted);
    };
    let Acl(entries) = Acl::parse(value)?;
    let grants = |entry: &Entry| entry.permissions & (inode.mode >> 3) & wanted == wanted;
    let is_member = |entry: &&Entry| match entry.tag {
        OWNING_GROUP => user.groups.contains(&inode.gid),
        tag => tag == GROUP && user.groups.contains(&entry.id),
    };
    let mut groups = entries.iter().filter(is_member).peekable();
    let is_allowed = match entries.iter().find(|entry| entry.tag == USER && entry.id == user.uid) {
        Some(own) => grants(own),
        None if groups.peek().is_some() => groups.any(grants),
        None => inode.mode & wanted == wanted,
    };
    if is_allowed { Ok(()) } else { Err(FileError::AccessDenied) }
}
