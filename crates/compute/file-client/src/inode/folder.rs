//! Where the kernel has a shared folder, and what it has of its listing.

use sk_protocol::storage::{Attributes, InodeId};

#[derive(Default)]
pub struct KernelPlace {
    parent: Option<InodeId>,
    /// The subfolders that the kernel has elsewhere, once that has been looked into under the present lease.
    strays: Option<Vec<InodeId>>,
}

impl KernelPlace {
    pub fn parent(&self) -> Option<InodeId> {
        self.parent
    }

    pub fn note_parent(&mut self, parent: InodeId) {
        self.parent = Some(parent);
    }

    /// The kernel has looked the folder up in `parent`. Says whether it still has it in another.
    pub fn note_lookup(&mut self, parent: InodeId) -> bool {
        *self.parent.get_or_insert(parent) != parent
    }

    pub fn strays(&self) -> Option<Vec<InodeId>> {
        self.strays.clone()
    }

    pub fn note_strays(&mut self, strays: Vec<InodeId>) {
        self.strays = Some(strays);
    }

    pub fn forget_strays(&mut self) {
        self.strays = None;
    }
}

#[derive(Default)]
pub struct CachedListing {
    /// The folder's attributes that it belongs to. Every change to the entries moves their version.
    listed: Option<Attributes>,
    handles: usize,
    /// Whether the kernel has been given entries since its copy was dropped.
    has_pages: bool,
}

impl CachedListing {
    pub fn listed(&self) -> Option<Attributes> {
        self.listed
    }

    pub fn is_in_use(&self) -> bool {
        self.handles > 0
    }

    pub fn has_pages(&self) -> bool {
        self.has_pages
    }

    pub fn add_handle(&mut self) {
        self.handles += 1;
    }

    pub fn end_handle(&mut self) {
        self.handles -= 1;
    }

    pub fn note_pages(&mut self) {
        self.has_pages = true;
    }

    /// The kernel's copy has been dropped, and its next will belong to these attributes.
    pub fn begin_anew(&mut self, listed: Attributes) {
        *self = Self { listed: Some(listed), ..Self::default() };
    }
}
