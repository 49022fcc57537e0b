//! `process_vm_writev`, which pins pages and writes to them behind the page tables.
//!
//! The eviction of shared memory cannot see such pins, and would lose the write. So it pauses during the call, and a long
//! call is cut into pieces.

use std::io;

use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::{Sequel, Tracer};
use crate::inject::Position;
use crate::remote_write::RemoteWrite;

impl Tracer {
    /// Returns false if the thread must wait. These calls run one at a time, so that eviction can run in between.
    pub(super) fn begin_remote_write(&mut self, tracee: Tracee, entry: &Registers) -> io::Result<bool> {
        if self.is_writing_remotely() {
            self.remote_writers.push_back(tracee);
            return Ok(false);
        }
        let begun = self.task(tracee).remote_write.take();
        if let Some(mut write) = begun.or_else(|| RemoteWrite::of(&self.reach(tracee), entry).map(Box::new)) {
            // A piece is described in the agent's scratch page.
            let space = self.space_of(tracee);
            if space.paged().is_none() {
                if !space.admit(tracee) {
                    return Ok(false);
                }
                self.adopt(tracee, Position::Trapped)?;
            }
            let scratch = self.space_of(tracee).paged().expect("it was adopted").agent().area().scratch();
            write.begin_piece(tracee, scratch)?;
            self.task(tracee).remote_write = Some(write);
        }
        self.job.memory.pages_may_be_pinned();
        self.task(tracee).sequel = Some(Sequel::Unpin { _pinned: self.job.shared_files.pin() });
        Ok(true)
    }

    pub(super) fn end_remote_write(&mut self, tracee: Tracee, result: i64) -> io::Result<()> {
        let task = self.task(tracee);
        if let Some(write) = task.remote_write.take() {
            task.remote_write = write.end_piece(tracee, result)?.map(Box::new);
        }
        Ok(())
    }

    pub(super) fn is_writing_remotely(&self) -> bool {
        self.tasks.values().any(|task| matches!(task.sequel, Some(Sequel::Unpin { .. })))
    }

    pub(super) fn admit_remote_writers(&mut self) -> io::Result<()> {
        while !self.remote_writers.is_empty()
            && !self.is_writing_remotely()
            && let Some(next) = self.remote_writers.pop_front()
        {
            if !self.stops.was_killed(next) {
                self.handle_unless_killed(next, Stop::Trapped)?;
            }
        }
        Ok(())
    }
}
