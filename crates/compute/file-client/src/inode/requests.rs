//! Guards that tell an inode's state for how long one of the kernel's requests is unanswered.

use std::ops::Range;
use std::sync::Arc;

use super::{Inode, State};

/// A read or a write-back of cached pages, which the kernel keeps locked until it is answered.
pub struct PageRequest(Arc<Inode>, Range<u64>);

impl PageRequest {
    pub fn begin(inode: &Arc<Inode>, bytes: Range<u64>) -> Self {
        inode.state.lock().exposure.begin_request(&bytes);
        Self(inode.clone(), bytes)
    }
}

impl Drop for PageRequest {
    fn drop(&mut self) {
        self.0.state.lock().exposure.end_request(&self.1);
    }
}

/// A truncation, or a `fallocate` that may extend the file.
pub struct Resizing<'a>(&'a Inode);

impl<'a> Resizing<'a> {
    pub fn begin(inode: &'a Inode) -> Self {
        inode.state.lock().mapping.begin_resize();
        Self(inode)
    }
}

impl Drop for Resizing<'_> {
    fn drop(&mut self) {
        self.0.state.lock().mapping.end_resize();
    }
}

/// An answer from which the kernel will take a size. Keep this until it has been sent.
#[must_use]
pub struct SizePromise {
    inode: Arc<Inode>,
    ticket: u64,
    thread: u32,
}

impl SizePromise {
    pub fn make(inode: &Arc<Inode>, state: &mut State, size: u64, thread: u32) -> Self {
        state.kernel_size.let_grow(size);
        Self { inode: inode.clone(), ticket: state.ceiling.promise(size, thread), thread }
    }
}

impl Drop for SizePromise {
    fn drop(&mut self) {
        let mut state = self.inode.state.lock();
        state.ceiling.note_sent(self.ticket);
        state.folder_permissions.note_forced_sent(self.thread);
    }
}
