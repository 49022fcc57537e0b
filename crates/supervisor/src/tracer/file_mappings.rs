//! Private file mappings that are paged: making them so late, and their `SIGBUS`.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use sk_sys::ptrace::Tracee;

use super::{Memory, SpaceKey, Tracer};
use crate::addresses::PAGE;
use crate::call::{LayoutCall, Remap};
use crate::paged::{LARGE_FILE_MAPPING, Paged, file_parts};
use crate::procfs;

/// A thread that waits for its `vfork` child, for one, does not stop. The patrol will try again.
const PATIENCE_FOR_STOPS: Duration = Duration::from_millis(200);

impl Tracer {
    /// For a call that is about to make a large writable mapping out of one that was not.
    pub(super) fn page_file_mappings_before(&mut self, tracee: Tracee, call: &LayoutCall) -> io::Result<()> {
        let key = self.tasks[&tracee].space;
        match call {
            LayoutCall::MakeWritable(range) => self.page_file_mappings(key, range, LARGE_FILE_MAPPING),
            LayoutCall::Remap(Remap { from, new_length: LARGE_FILE_MAPPING.., .. })
                if self.spaces[&key].paged().is_some_and(|paged| !paged.covers(from)) =>
            {
                let mappings = procfs::mappings(tracee.0)?;
                // All of it, or the program could no longer move it as one.
                let whole = mappings.iter().find(|it| it.range.contains(&from.start) && it.is_writable());
                whole.map_or(Ok(()), |whole| self.page_file_mappings(key, &whole.range, PAGE))
            }
            _ => Ok(()),
        }
    }

    /// Pages the file mappings of at least `least_bytes` within `range`, if all the space's threads can be stopped.
    pub(super) fn page_file_mappings(
        &mut self,
        key: SpaceKey,
        range: &Range<u64>,
        least_bytes: u64,
    ) -> io::Result<()> {
        let space = &self.spaces[&key];
        let Some(paged) = space.paged().filter(|paged| space.layout_call.is_none() && !paged.covers(range))
        else {
            return Ok(());
        };
        let agent = paged.agent().clone();
        let parts = || agent.by_pid(|pid| file_parts(pid, range, least_bytes));
        if parts()?.is_empty() || self.is_writing_remotely() || !self.stop_all(key) {
            return Ok(());
        }
        for part in parts()? {
            self.paged_at(key).expect_to_page(&part.range);
            self.charge();
            self.paged_at(key).page_file_part(part)?;
        }
        Ok(())
    }

    fn paged_at(&mut self, key: SpaceKey) -> &mut Paged {
        match self.spaces.get_mut(&key).map(|space| &mut space.memory) {
            Some(Memory::Paged(paged)) => paged,
            _ => unreachable!("no stop has been taken since it was seen to be paged"),
        }
    }

    /// They stay stopped until we take their stops.
    fn stop_all(&mut self, key: SpaceKey) -> bool {
        let users = self.spaces[&key].users.clone();
        users.iter().filter(|user| !procfs::is_still(user.0)).for_each(|&user| self.task(user).pause(user));
        let deadline = Instant::now() + PATIENCE_FOR_STOPS;
        users.iter().all(|user| {
            while !procfs::is_still(user.0) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_micros(50));
            }
            procfs::is_still(user.0)
        })
    }

    /// The pager fails an access beyond the end of a file by poisoning the page, which the kernel may report as bad hardware,
    /// and goes on reporting after the file has grown. Returns whether the signal is such a stale one.
    pub(super) fn correct_bus_error(&mut self, tracee: Tracee) -> io::Result<bool> {
        let space = self.space_of(tracee);
        let (Some(paged), Some(address)) = (space.paged(), tracee.poisoned_address()?) else {
            return Ok(false);
        };
        let Some(is_past_end) = paged.is_past_end_of_file(address) else { return Ok(false) };
        if space.layout_call.is_none() {
            paged.clear_poison(address)?;
        }
        tracee.set_signal_code(libc::BUS_ADRERR)?;
        Ok(!is_past_end)
    }
}
