//! What the kernel is known to believe of an inode, besides its pages.

use sk_protocol::storage::{Attributes, FileKind};

/// While it is known, the kernel's size is that of the version which its pages belong to.
#[derive(Clone, Copy, Debug, Default)]
pub struct KernelCopy {
    /// The mode, the owner and the group.
    permissions: Option<(u16, u32, u32)>,
    /// The kernel refuses to link a file that it takes to have no name.
    links: Option<u32>,
    /// False while these are only in the answer to a call of ours that has yet to return.
    is_accepted: bool,
}

impl KernelCopy {
    pub fn offered(attributes: &Attributes) -> Self {
        let Attributes { mode, uid, gid, links, .. } = *attributes;
        Self { permissions: Some((mode, uid, gid)), links: Some(links), is_accepted: false }
    }

    pub fn accepted(attributes: &Attributes) -> Self {
        Self { is_accepted: true, ..Self::offered(attributes) }
    }

    /// Our own call has returned. Whatever has been forgotten meanwhile stays so.
    pub fn confirm(&mut self) {
        self.is_accepted = true;
    }

    pub fn follow_permissions(&mut self, attributes: &Attributes) {
        self.permissions = self.permissions.and(Self::offered(attributes).permissions);
    }

    pub fn forget(&mut self) {
        *self = Self::default();
    }

    pub fn forget_links(&mut self) {
        self.links = None;
    }

    pub fn has_permissions_of(&self, attributes: &Attributes) -> bool {
        self.is_accepted && self.permissions == Self::offered(attributes).permissions
    }

    pub fn has_links_of(&self, attributes: &Attributes) -> bool {
        attributes.kind == FileKind::Directory || self.links == Some(attributes.links)
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::storage::InodeId;

    use super::*;

    #[test]
    fn an_answer_counts_only_once_its_call_has_returned_and_nothing_has_overtaken_it() {
        let attributes = crate::inode::directory(InodeId::ROOT, 0o755);
        let mut copy = KernelCopy::offered(&attributes);
        assert!(!copy.has_permissions_of(&attributes));
        copy.confirm();
        assert!(copy.has_permissions_of(&attributes));
        copy.forget();
        copy.confirm();
        assert!(!copy.has_permissions_of(&attributes));
    }
}
