//! How many handles of each kind the kernel has for one file, and what follows when they come and go.

use std::collections::{BTreeMap, BTreeSet};

use fuser::OpenAccMode;

use super::State;
use super::handles::OpenFile;

#[derive(Default)]
pub struct HandleCounts {
    open: usize,
    /// The exclusive or of their ids.
    ids: u64,
    reading: usize,
    writing: usize,
    appending: usize,
    /// The ids of those that could back a writable shared mapping.
    mappable: BTreeSet<u64>,
    /// A descriptor of one of those has been closed, so a mapping may have outlived the last.
    may_be_mapped_after_close: bool,
    /// On a login machine, by the id of each of those handles, the process that opened it.
    openers: BTreeMap<u64, u32>,
}

impl HandleCounts {
    pub fn is_open(&self) -> bool {
        self.open > 0
    }

    /// The id of the file's handle, if it has just one.
    pub fn only_id(&self) -> Option<u64> {
        (self.open == 1).then_some(self.ids)
    }

    pub fn readers(&self) -> usize {
        self.reading
    }

    pub fn has_writer(&self) -> bool {
        self.writing > 0
    }

    pub fn has_appender(&self) -> bool {
        self.appending > 0
    }

    /// Whether the file could have a writable shared mapping.
    pub fn may_be_mapped(&self) -> bool {
        !self.mappable.is_empty()
    }

    pub fn mappable_ids(&self) -> &BTreeSet<u64> {
        &self.mappable
    }

    pub fn may_be_mapped_after_close(&self) -> bool {
        self.may_be_mapped_after_close
    }

    pub fn note_opener(&mut self, file: &OpenFile, process: u32) {
        self.openers.insert(file.id, process);
    }

    pub fn openers(&self) -> Vec<u32> {
        self.openers.values().copied().collect()
    }

    /// One of the handle's descriptors is being closed.
    pub fn note_close(&mut self, file: &OpenFile) {
        self.may_be_mapped_after_close |= file.is_mappable();
    }

    pub(super) fn note_appender(&mut self) {
        self.appending += 1;
    }
}

impl State {
    pub fn add_handle(&mut self, file: &OpenFile) {
        let handles = &mut self.handles;
        handles.open += 1;
        handles.ids ^= file.id;
        handles.reading += usize::from(file.access != OpenAccMode::O_WRONLY);
        handles.writing += usize::from(file.access != OpenAccMode::O_RDONLY);
        handles.mappable.extend(file.is_mappable().then_some(file.id));
        if file.is_mappable() && std::mem::take(&mut self.lacks_twins) {
            self.distrust_cache();
            self.twins.mark_incomplete();
        }
    }

    pub fn end_handle(&mut self, file: &OpenFile) {
        let handles = &mut self.handles;
        handles.open -= 1;
        handles.openers.remove(&file.id);
        handles.ids ^= file.id;
        handles.reading -= usize::from(file.access != OpenAccMode::O_WRONLY);
        handles.writing -= usize::from(file.access != OpenAccMode::O_RDONLY);
        handles.appending -= usize::from(file.has_appended());
        handles.mappable.remove(&file.id);
        if !self.handles.has_writer() {
            self.guard.forget_cached_writes();
        }
        if !self.needs_guard() {
            self.guard.end_note();
        }
        self.losses.end_handle(file);
        self.lost_marks.end_handle(file.id);
        if let Some(job) = file.job().filter(|_| file.is_mappable()) {
            self.losses.remove_mappable_handle(&job, file.inode.id);
        }
        if !self.handles.may_be_mapped() {
            self.handles.may_be_mapped_after_close = false;
            self.end_use_as_index();
            if !self.twins.are_worth_keeping() {
                self.drop_twins();
            }
        }
        if !self.handles.is_open() {
            self.layouts.clear();
            self.ceiling.note_last_close();
        }
    }
}
