//! A model of what Linux caches of a FUSE mount's names and attributes (`fs/fuse/dir.c`, `fs/fuse/inode.c`).

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::storage::{InodeId, Place};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Attributes {
    /// Every change raises it, as if it were the change time.
    pub stamp: u64,
    /// It must change only under the inode's lock.
    pub size: u64,
}

#[derive(Default)]
pub struct Kernel {
    inodes: BTreeMap<InodeId, Inode>,
    /// Those that no path leads to any longer stay, as an open file's does.
    dentries: Vec<Dentry>,
    hashed: BTreeMap<Place, usize>,
    /// Counts the changes to attributes. A request notes it, and its answer is void if the inode has changed since.
    pub attribute_version: u64,
}

struct Inode {
    attributes: Attributes,
    valid_until: Duration,
    version: u64,
}

struct Dentry {
    inode: Option<InodeId>,
    valid_until: Duration,
}

impl Kernel {
    pub fn cached_attributes(&self, id: InodeId, now: Duration) -> Option<Attributes> {
        self.inodes.get(&id).filter(|inode| now < inode.valid_until).map(|inode| inode.attributes)
    }

    pub fn size(&self, id: InodeId) -> Option<u64> {
        Some(self.inodes.get(&id)?.attributes.size)
    }

    pub fn dentry_at(&self, place: &Place) -> Option<usize> {
        self.hashed.get(place).copied()
    }

    pub fn inode_of(&self, dentry: usize) -> Option<InodeId> {
        self.dentries[dentry].inode
    }

    pub fn is_valid(&self, dentry: usize, now: Duration) -> bool {
        now < self.dentries[dentry].valid_until
    }

    /// Says whether the answer has changed the size.
    pub fn apply_attributes(
        &mut self,
        id: InodeId,
        attributes: Attributes,
        valid_until: Duration,
        asked_at: u64,
    ) -> bool {
        if self.inodes.get(&id).is_some_and(|inode| inode.version > asked_at) {
            return false;
        }
        self.attribute_version += 1;
        let old = self.inodes.insert(id, Inode { attributes, valid_until, version: self.attribute_version });
        old.is_some_and(|old| old.attributes.size != attributes.size)
    }

    /// `FUSE_NOTIFY_INVAL_INODE`, which does nothing for an inode that the kernel has yet to make.
    pub fn drop_attributes(&mut self, id: InodeId) {
        self.attribute_version += 1;
        self.inodes.entry(id).and_modify(|inode| inode.version = self.attribute_version);
        self.mark_attributes_old(id);
    }

    /// What the kernel does by itself after a change of names. It voids no answer.
    pub fn mark_attributes_old(&mut self, id: InodeId) {
        self.inodes.entry(id).and_modify(|inode| inode.valid_until = Duration::ZERO);
    }

    pub fn add_dentry(&mut self, place: Place, inode: Option<InodeId>, valid_until: Duration) {
        self.hashed.insert(place, self.dentries.len());
        self.dentries.push(Dentry { inode, valid_until });
    }

    pub fn renew_dentry(&mut self, dentry: usize, valid_until: Duration) {
        self.dentries[dentry].valid_until = valid_until;
    }

    pub fn unhash(&mut self, dentry: usize) {
        self.hashed.retain(|_, other| *other != dentry);
    }

    pub fn move_dentry(&mut self, dentry: usize, to: Place) {
        self.unhash(dentry);
        self.hashed.insert(to, dentry);
    }

    /// `open_by_handle_at` reaches only the inode's newest name.
    pub fn expire_by_handle(&mut self, id: InodeId) {
        if let Some(dentry) = self.dentries.iter_mut().rfind(|dentry| dentry.inode == Some(id)) {
            dentry.valid_until = Duration::ZERO;
        }
    }
}
