//! Gets the final contents of pages out of a process.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use sk_protocol::page::{PAGE_BYTES, REGION_BYTES};
use sk_sys::agent::Syscall;
use sk_sys::userfaultfd::{MOVE, MOVE_WITHOUT_WAKING};
use zerocopy::IntoBytes;

use super::Batch;
use crate::process::{Inside, Process};
use crate::rescue::copy_out;
use crate::table::{PAGE, Page, addresses_of, pages_of, runs};

const PATIENCE_FOR_EVENTS: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Write-protect the span, copy, and drop: a few TLB shootdowns however scattered the pages are.
    /// `lift` unprotects the pages in between afterwards; otherwise their next store does.
    Protect { lift: bool },
    /// Move the pages away first. Each costs a shootdown, but the kernel refuses those that it has pinned.
    Move,
    /// Leave the pages where they are.
    Copy,
}

impl Method {
    pub fn is_careless(self) -> bool {
        matches!(self, Method::Protect { .. })
    }
}

/// Puts the batch's pages side by side in `buffer`, and says which of them it got.
///
/// An error means that some pages may be gone with their contents unknown.
pub fn detach(batch: &Batch, buffer: &mut [u8]) -> io::Result<Vec<bool>> {
    let (process, pages) = (&*batch.process, &batch.pages[..]);
    let inside = process.inside().expect("only attached spaces are swept");
    let buffer = &mut buffer[..pages.len() * PAGE_BYTES];
    match batch.method {
        Method::Protect { lift } => {
            let taken = protect_and_drop(process, inside, pages, buffer);
            if lift {
                let _ = process.uffd.unprotect(addresses_of(&batch.operation.pages));
            }
            taken
        }
        Method::Move => move_out(process, inside, pages, buffer),
        Method::Copy => Ok(vec![copy_out(inside, &address_runs(pages), buffer).is_ok(); pages.len()]),
    }
}

fn address_runs(pages: &[Page]) -> Vec<Range<u64>> {
    runs(pages.iter().copied()).iter().map(addresses_of).collect()
}

/// The kernel refuses until a thread that has reported a `fork` or an `mremap` has run again. Giving up at once would
/// go through the whole cache in that time, and find nothing that can be evicted.
fn protect_patiently(process: &Process, range: Range<u64>) -> io::Result<()> {
    let deadline = Instant::now() + PATIENCE_FOR_EVENTS;
    loop {
        match process.uffd.protect(range.clone()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_micros(50));
            }
            result => return result,
        }
    }
}

fn protect_and_drop(
    process: &Process,
    inside: &Inside,
    pages: &[Page],
    buffer: &mut [u8],
) -> io::Result<Vec<bool>> {
    let runs = address_runs(pages);
    let protected = protect_patiently(process, runs[0].start..runs[runs.len() - 1].end);
    let protected = protected.or_else(|_| runs.iter().try_for_each(|run| process.uffd.protect(run.clone())));
    if protected.and_then(|()| copy_out(inside, &runs, buffer)).is_err() {
        return Ok(vec![false; pages.len()]);
    }
    let mut taken = Vec::with_capacity(pages.len());
    for (run, dropped) in runs.iter().zip(inside.drop_pages(&runs)?) {
        // A run that crosses into a locked or sealed mapping is dropped only in part.
        let left = if dropped { Vec::new() } else { inside.pagemap.populated(run.clone())? };
        taken.extend(pages_of(run).map(|page| !left.iter().any(|left| left.contains(&(page * PAGE)))));
    }
    Ok(taken)
}

fn move_out(process: &Process, inside: &Inside, pages: &[Page], buffer: &mut [u8]) -> io::Result<Vec<bool>> {
    let _target = inside.move_target.lock();
    let area = inside.agent.staging().end - REGION_BYTES as u64..inside.agent.staging().end;
    let unprotected = address_runs(pages).into_iter().try_for_each(|run| process.uffd.unprotect(run));
    if !process.features.can_move
        || unprotected.and_then(|()| process.uffd.register_for_moves(area.clone())).is_err()
    {
        return Ok(vec![false; pages.len()]);
    }
    // A page that a fork once shared cannot be moved until it has been written.
    let write = |run: &Range<u64>| {
        Syscall::new(libc::SYS_madvise, &[run.start, run.end - run.start, libc::MADV_POPULATE_WRITE as u64])
    };
    inside.agent.run(&address_runs(pages).iter().map(write).collect::<Vec<_>>(), &[])?;

    let slot = |index: usize| area.start + index as u64 * PAGE;
    let moves: Vec<[u64; 5]> = pages
        .iter()
        .enumerate()
        .map(|(index, page)| [slot(index), page * PAGE, PAGE, MOVE_WITHOUT_WAKING, 0])
        .collect();
    let argument = |index: usize| inside.agent.data_address() + (index * size_of::<[u64; 5]>()) as u64;
    let call =
        |index| Syscall::new(libc::SYS_ioctl, &[inside.agent.uffd_number() as u64, MOVE, argument(index)]);
    let results = inside.agent.run(&(0..pages.len()).map(call).collect::<Vec<_>>(), moves.as_bytes())?;
    inside.memory.gather(std::slice::from_ref(&(area.start..slot(pages.len()))), buffer)?;
    inside.drop_pages(&[area])?;

    // Moves refuse mappings that are not writable, and the kernel does not pin those for writing.
    let mut taken: Vec<bool> = results.iter().map(|&result| result == 0).collect();
    for run in
        runs((0..pages.len() as u64).filter(|&index| results[index as usize] == -i64::from(libc::EINVAL)))
    {
        let run = run.start as usize..run.end as usize;
        let part = &mut buffer[run.start * PAGE_BYTES..run.end * PAGE_BYTES];
        taken[run.clone()].copy_from_slice(&protect_and_drop(process, inside, &pages[run], part)?);
    }
    Ok(taken)
}
