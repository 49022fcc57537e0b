//! Private file mappings that are paged: making them so late, and their `SIGBUS`.
//!
//! None may become paged during a remote write, whose pins would stay with the old pages.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use sk_sys::ptrace::Tracee;

use super::charges::Charges;
use super::ignored_signals;
use super::tracees::{AddressSpace, SpaceKey, Tracees};
use crate::addresses::PAGE;
use crate::call::{LayoutCall, Remap};
use crate::filter::LARGE_FILE_MAPPING;
use crate::paged::{Paged, file_parts};
use crate::procfs;

/// A thread that waits for its `vfork` child, for one, does not stop. The next scan will try again.
const STOP_TIMEOUT: Duration = Duration::from_millis(200);

/// For a call that is about to make a large writable mapping out of one that was not.
pub fn page_before(
    tracees: &mut Tracees,
    charges: &Charges,
    tracee: Tracee,
    call: &LayoutCall,
) -> io::Result<()> {
    let key = tracees.task(tracee).space;
    match call {
        LayoutCall::MakeWritable(range) => page(tracees, charges, key, range, LARGE_FILE_MAPPING),
        LayoutCall::Remap(Remap { from, new_length: LARGE_FILE_MAPPING.., .. })
            if tracees.space(key).paged().is_some_and(|paged| !paged.covers(from)) =>
        {
            // All of it, or the program could no longer move it as one.
            let whole = procfs::mapping_at(tracee.0, from.start)?.filter(|it| it.is_writable());
            whole.map_or(Ok(()), |whole| page(tracees, charges, key, &whole.range, PAGE))
        }
        _ => Ok(()),
    }
}

/// Pages the file mappings of at least `least_bytes` within `range`, if all the space's threads can be stopped.
pub fn page(
    tracees: &mut Tracees,
    charges: &Charges,
    key: SpaceKey,
    range: &Range<u64>,
    least_bytes: u64,
) -> io::Result<()> {
    let space = tracees.space(key);
    let Some(paged) = space.paged().filter(|paged| space.layout_call.is_none() && !paged.covers(range))
    else {
        return Ok(());
    };
    let agent = paged.agent().clone();
    let parts = || agent.by_pid(|pid| file_parts(pid, range, least_bytes));
    if parts()?.is_empty() || !stop_all(tracees, key) {
        return Ok(());
    }
    for part in parts()? {
        paged_at(tracees, key).expect_to_page(&part.range);
        charges.update(tracees);
        paged_at(tracees, key).page_file_part(part)?;
    }
    Ok(())
}

fn paged_at(tracees: &mut Tracees, key: SpaceKey) -> &mut Paged {
    tracees.space_mut(key).paged_mut().expect("no stop has been taken since it was seen to be paged")
}

/// They stay stopped until we take their stops.
fn stop_all(tracees: &mut Tracees, key: SpaceKey) -> bool {
    let users = tracees.space(key).users.clone();
    users.iter().filter(|user| !procfs::is_still(user.0)).for_each(|&user| tracees.pause(user));
    let deadline = Instant::now() + STOP_TIMEOUT;
    users.iter().all(|user| {
        while !procfs::is_still(user.0) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_micros(50));
        }
        procfs::is_still(user.0)
    })
}

/// Has the threads stop at every call wherever an access beyond a file's end is to fail, so that we can forget that end.
pub fn watch_ends_of_files(tracees: &mut Tracees, now: Instant) {
    let spaces = tracees.spaces().filter_map(|it| Some((it.space()?, it)));
    let waiting =
        spaces.filter(|(space, _)| space.needs_watch()).map(|(space, it)| (space.clone(), it.users.clone()));
    for (space, users) in Vec::from_iter(waiting) {
        for user in users {
            let process = tracees.task(user).process;
            ignored_signals::watch(tracees, process);
        }
        // The watch must outlast the last call that fails.
        space.note_watch(now + ignored_signals::WATCH_TIME / 2);
    }
}

/// Lets the next accesses beyond the ends of files look at those files again. A thread that has yet to meet the poison faults anew.
pub fn forget_ends_of_files(space: &AddressSpace) -> io::Result<()> {
    let Some(paged) = space.paged().filter(|_| space.layout_call.is_none()) else { return Ok(()) };
    let mut beyond = paged.space().take_poisoned().into_iter().filter(|&address| paged.is_from_file(address));
    beyond.try_for_each(|address| paged.clear_poison(address))
}

/// The pager fails an access beyond the end of a file by poisoning the page, which the kernel may report as bad hardware,
/// and goes on reporting after the file has grown. Returns whether the signal is such a stale one.
pub fn correct_bus_error(space: &AddressSpace, tracee: Tracee) -> io::Result<bool> {
    let (Some(paged), Some(address)) = (space.paged(), tracee.poisoned_address()?) else { return Ok(false) };
    let Some(is_past_end) = paged.is_past_end_of_file(address) else { return Ok(false) };
    if space.layout_call.is_none() {
        paged.clear_poison(address)?;
    }
    tracee.set_signal_code(libc::BUS_ADRERR)?;
    Ok(!is_past_end)
}
