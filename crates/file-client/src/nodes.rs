//! The inodes that the kernel knows, or that still have something to save.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, FileError, InodeId};

use crate::client::Result;
use crate::node::{Node, Sharing};

/// Locks are taken in this order: the table, a node's state, the unsettled nodes.
#[derive(Default)]
pub struct Nodes {
    table: Mutex<Table>,
    unsettled: Mutex<HashMap<InodeId, Arc<Node>>>,
}

#[derive(Default)]
struct Table {
    entries: HashMap<InodeId, Entry>,
    /// When a file that we had written last left the table, with the only record of its newest size.
    written_file_left_at: Option<Instant>,
    renamed_at: Option<Instant>,
}

struct Entry {
    node: Arc<Node>,
    kernel_references: u64,
}

impl Nodes {
    pub fn get(&self, inode: InodeId) -> Result<Arc<Node>> {
        self.table.lock().entries.get(&inode).map(|entry| entry.node.clone()).ok_or(FileError::InodeGone)
    }

    /// Counts a reference that is about to go to the kernel.
    pub fn remember(&self, attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Arc<Node> {
        self.table.lock().remember(attributes, sharing, asked_at)
    }

    /// Like `remember`, but refuses an answer that one of our own commits may have overtaken.
    pub fn remember_if_current(
        &self,
        attributes: Attributes,
        sharing: Sharing,
        asked_at: Instant,
    ) -> Option<Arc<Node>> {
        let mut table = self.table.lock();
        let current =
            table.entries.contains_key(&attributes.inode) || table.written_file_left_at < Some(asked_at);
        current.then(|| table.remember(attributes, sharing, asked_at))
    }

    /// Takes a reference like the kernel's, which `forget` gives back. Fails if the node has left the table.
    pub fn keep(&self, node: &Arc<Node>) -> bool {
        let mut table = self.table.lock();
        let entry = table.entries.get_mut(&node.id).filter(|entry| Arc::ptr_eq(&entry.node, node));
        entry.map(|entry| entry.kernel_references += 1).is_some()
    }

    /// Calls `at_last` if the kernel has no reference left.
    pub fn forget(&self, inode: InodeId, count: u64, at_last: impl FnOnce(&Node)) {
        let mut table = self.table.lock();
        let Some(entry) = table.entries.get_mut(&inode) else { return };
        entry.kernel_references = entry.kernel_references.saturating_sub(count);
        if entry.kernel_references == 0 {
            at_last(&entry.node);
            table.remove_if_unused(inode);
        }
    }

    /// A rename changes directories, and may have taken a link from any file. Its answer tells of none of them.
    pub fn note_rename(&self) {
        self.table.lock().renamed_at = Some(Instant::now());
    }

    pub fn renamed_since(&self, time: Instant) -> bool {
        self.table.lock().renamed_at >= Some(time)
    }

    /// Call it after giving the node something to save or to release.
    pub fn mark_unsettled(&self, node: &Arc<Node>) {
        self.unsettled.lock().entry(node.id).or_insert_with(|| node.clone());
    }

    pub fn unsettled(&self) -> Vec<Arc<Node>> {
        self.unsettled.lock().values().cloned().collect()
    }

    pub fn unmark_if_settled(&self, node: &Node) {
        let mut table = self.table.lock();
        let state = node.state.lock();
        if state.is_settled() && *node.releases.borrow() == 0 {
            self.unsettled.lock().remove(&node.id);
            drop(state);
            table.remove_if_unused(node.id);
        }
    }

    /// Some of the nodes beyond `limit`, for the kernel to drop if it can.
    pub fn surplus(&self, limit: usize) -> Vec<Arc<Node>> {
        let table = self.table.lock();
        let surplus = table.entries.len().saturating_sub(limit);
        table.entries.values().take(surplus).map(|entry| entry.node.clone()).collect()
    }
}

impl Table {
    fn remember(&mut self, attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Arc<Node> {
        let entry = self.entries.entry(attributes.inode).or_insert_with(|| Entry {
            node: Arc::new(Node::new(attributes, sharing, asked_at)),
            kernel_references: 0,
        });
        entry.kernel_references += 1;
        entry.node.clone()
    }

    fn remove_if_unused(&mut self, inode: InodeId) {
        let Some(entry) = self.entries.get(&inode).filter(|entry| entry.kernel_references == 0) else {
            return;
        };
        let state = entry.node.state.lock();
        // A scratch file's writer may never learn of a loss, so its readers have to.
        if !state.is_settled() || (state.losses.last.is_some() && !entry.node.is_shared()) {
            return;
        }
        if state.written_at.is_some() && state.attributes.links > 0 {
            self.written_file_left_at = Some(Instant::now());
        }
        drop(state);
        self.entries.remove(&inode);
    }
}
