//! Opens after which the kernel could write to a page behind our back.
//!
//! They are judged by the file that they gave, since a name can reach it in any number of ways.

use std::io;

use sk_sys::ptrace::Tracee;

use super::{Tracer, pins};
use crate::call::answered;
use crate::inject::{Borrowed, Position};
use crate::procfs;

impl Tracer {
    pub(super) fn end_open(&mut self, tracee: Tracee, result: i32, may_be_direct: bool) -> io::Result<()> {
        if result < 0 {
            return Ok(());
        }
        // Such a write holds its page for an instant with no call that we see, and an eviction then would lose it.
        if procfs::writes_to_memory(tracee.0, result) {
            return self.undo_open(tracee, result);
        }
        if may_be_direct {
            pins::read_through_cache(tracee, result, None);
        }
        Ok(())
    }

    fn undo_open(&mut self, tracee: Tracee, descriptor: i32) -> io::Result<()> {
        tracee.set_registers(&answered(&tracee.registers()?, -i64::from(libc::EACCES)))?;
        let mut thread = Borrowed::new(&mut self.stops, tracee, Position::Returning)?;
        thread.close(descriptor)?;
        let missed_job_control = thread.give_back()?;
        self.task(tracee).must_pause |= missed_job_control;
        Ok(())
    }
}
