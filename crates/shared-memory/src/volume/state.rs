//! All that a volume's lock guards.

use std::collections::VecDeque;
use std::mem::take;

use fuser::{Errno, FileAttr, INodeNo};

use super::budget::Budget;
use super::request::DataRequest;
use crate::contents::{Contents, PAGE};
use crate::numbering::space_of;
use crate::tree::Tree;

/// What an inode or a name is charged, roughly what it takes here and in the kernel.
const NAME_BYTES: u64 = 1024;

pub struct State {
    pub tree: Tree,
    pub contents: Contents,
    pub(super) budget: Budget,
    /// Calls that write to pages behind the page tables. Dropping a page could lose that write, so while there
    /// are any, all pages stay.
    pub pins: u32,
    /// No eviction may begin, but reads must still wait for room.
    pub(super) is_about_to_be_pinned: bool,
    /// What counts against the reservation.
    pub(super) charged_bytes: u64,
    /// For the fetchers, which also try again what has waited.
    pub(super) ready: VecDeque<DataRequest>,
    /// These wait for room. The kernel bounds them: one a thread, and a few write-backs.
    pub(super) waiting: Vec<DataRequest>,
    /// These need lost pages. They are answered only when their processes have been killed.
    pub(super) doomed: Vec<DataRequest>,
    pub(super) has_threads: bool,
}

impl State {
    pub(super) fn new(tree: Tree, contents: Contents, budget: Budget) -> Self {
        Self {
            tree,
            contents,
            budget,
            pins: 0,
            is_about_to_be_pinned: false,
            charged_bytes: 0,
            ready: VecDeque::new(),
            waiting: Vec::new(),
            doomed: Vec::new(),
            has_threads: false,
        }
    }

    pub fn attributes(&mut self, ino: INodeNo) -> Result<FileAttr, Errno> {
        let blocks = self.contents.stored_bytes(space_of(ino)) / 512;
        Ok(FileAttr { blocks, ..self.tree.inode(ino)?.attributes })
    }

    pub(super) fn name_bytes(&self) -> u64 {
        self.tree.size() * NAME_BYTES
    }

    /// What the volume takes of the job's cache: its names, the kernel's pages and the buffer.
    pub(super) fn local_bytes(&self) -> u64 {
        self.name_bytes() + self.contents.blocks.cached_pages * PAGE + self.contents.buffered_bytes()
    }

    pub(super) fn free_dead_files(&mut self) {
        for ino in take(&mut self.tree.dead) {
            self.contents.remove_file(space_of(ino));
        }
    }

    /// Passes the waiting requests that now have room to the fetchers.
    pub(super) fn admit_waiting(&mut self) {
        let mut waiting = take(&mut self.waiting);
        let admitted: Vec<_> = waiting.extract_if(.., |request| request.has_room(self)).collect();
        self.waiting = waiting;
        self.ready.extend(admitted);
    }

    pub(super) fn must_send(&self) -> bool {
        self.contents.buffered_bytes() > self.budget.buffer_bytes / 2
    }

    pub(super) fn must_evict(&self) -> bool {
        let staying = self.contents.blocks.cached_pages - self.contents.blocks.leaving_pages;
        self.pins == 0 && !self.is_about_to_be_pinned && staying * PAGE > self.budget.eviction_start_bytes()
    }
}
