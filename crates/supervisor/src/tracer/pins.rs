//! Calls for which the kernel would write to pages behind the page tables.
//!
//! The eviction of shared memory cannot see such pins, and would lose the write. So direct reads go through the kernel's
//! cache instead, and shared memory is not evicted during a `process_vm_writev`, of which a long one is cut up.

use std::io;

use rustix::fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl};
use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::{Sequel, Tracer};
use crate::inject::Position;
use crate::procfs;
use crate::remote_write::RemoteWrite;

impl Tracer {
    /// Returns false if the thread must wait. These calls take turns, so that eviction can run in between.
    pub(super) fn begin_remote_write(&mut self, tracee: Tracee, entry: &Registers) -> io::Result<bool> {
        if self.is_writing_remotely() {
            self.remote_writers.push_back(tracee);
            return Ok(false);
        }
        let begun = self.task(tracee).remote_write.take();
        if let Some(mut write) = begun.or_else(|| RemoteWrite::of(&self.reach(tracee), entry).map(Box::new)) {
            // A piece is described in the agent's scratch page.
            let space = self.space_of(tracee);
            match (space.paged(), &space.turn) {
                (Some(_), _) => {}
                (None, None) => self.adopt(tracee, Position::Trapped)?,
                (None, Some(_)) => {
                    space.waiting.push_back(tracee);
                    return Ok(false);
                }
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

/// Gives an open file that can be read these `flags`, or its present ones, without `O_DIRECT`. Returns `None` if it
/// is no such file: on a pipe the flag means something else, and direct writes only read the pages that they pin.
pub(super) fn read_through_cache(tracee: Tracee, descriptor: i32, flags: Option<i32>) -> Option<()> {
    procfs::open_file(tracee.0, descriptor).filter(|(kind, _)| *kind == FileType::RegularFile)?;
    let file = tracee.descriptor(descriptor).ok()?;
    let present = fcntl_getfl(&file).ok().filter(|it| !it.intersects(OFlags::WRONLY | OFlags::PATH))?;
    let wanted = flags.map_or(present, |flags| OFlags::from_bits_retain(flags as u32));
    // We could set `O_NOATIME` where the thread may not.
    fcntl_setfl(&file, wanted - OFlags::DIRECT - (OFlags::NOATIME - present)).ok()
}
