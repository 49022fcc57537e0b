//! Keeps a drop on a login machine from losing an `O_DIRECT` read into a mapping in silence.
//!
//! A page that [must go](super::mapped_pages) may be pinned by such a read, and FUSE's drop ignores pins. Nothing shows us a pin,
//! but only a *direct reader* can have one: a process with a descriptor that reads with `O_DIRECT`. The pages that one has mapped
//! are therefore taken by the kernel's reclaim, which never takes a pinned page. If one stays, the file's handles fail.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::storage::FileError;
use sk_sys::maps::Maps;
use sk_sys::procfs;
use tokio::runtime::Handle;

use super::WHOLE_FILE;
use super::mapped_pages::Outcome;
use super::prober::Prober;
use crate::inode::changed_pages::by_page;
use crate::inode::{Inode, whole_pages};

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
/// A page that is still there after so many is pinned or stored to all the time, or is mapped by two processes.
const RECLAIM_ATTEMPTS: u32 = 200;
const RECLAIM_INTERVAL: Duration = Duration::from_millis(1);
/// Reclaim needs the reader's address space, which may be locked by a thread that waits for this very drop.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(30);

pub struct DirectReaders {
    prober: Arc<Prober>,
    runtime: Handle,
}

/// Whole pages of a file, in one of a direct reader's writable shared mappings.
#[derive(Clone)]
struct View {
    process: u32,
    bytes: Range<u64>,
    address: u64,
}

impl View {
    fn within(&self, bytes: &Range<u64>) -> Option<Self> {
        let bytes = self.bytes.start.max(bytes.start)..self.bytes.end.min(bytes.end);
        (!bytes.is_empty()).then(|| Self {
            address: self.address + (bytes.start - self.bytes.start),
            bytes,
            ..*self
        })
    }

    fn addresses(&self) -> Range<u64> {
        self.address..self.address + (self.bytes.end - self.bytes.start)
    }
}

/// The parts of `bytes` that none of the ranges covers.
fn gaps(bytes: Range<u64>, covered: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut covered: Vec<_> = covered.collect();
    covered.sort_unstable_by_key(|range| range.start);
    let (mut gaps, mut from) = (Vec::new(), bytes.start);
    for range in covered.into_iter().chain(std::iter::once(bytes.end..bytes.end)) {
        gaps.extend(Some(from..range.start).filter(|gap| !gap.is_empty()));
        from = from.max(range.end);
    }
    gaps
}

/// The processes that opened the file's mappable handles, and their descendants. If an opener is gone, any process could be
/// its heir. To look at all of them for every drop would take too long on a crowded machine.
fn possible_mappers(inode: &Inode) -> BTreeSet<u32> {
    let (mut left, mut found) = (inode.state.lock().handles.openers(), BTreeSet::new());
    // A zombie has no descriptors.
    if left.iter().any(|opener| procfs::numbers_in(&format!("/proc/{opener}/fdinfo")).next().is_none()) {
        return procfs::numbers_in("/proc").collect();
    }
    while let Some(process) = left.pop() {
        if found.insert(process) {
            for thread in procfs::numbers_in(&format!("/proc/{process}/task")) {
                let children = procfs::read_of_thread(thread, "children").unwrap_or_default();
                left.extend(children.split_ascii_whitespace().filter_map(|child| child.parse::<u32>().ok()));
            }
        }
    }
    found
}

/// See proc_pid_fdinfo(5).
fn is_direct_reader(process: u32) -> bool {
    let flags_of = |descriptor| {
        let info = procfs::read(process, &format!("fdinfo/{descriptor}")).ok()?;
        i32::from_str_radix(procfs::field(&info, "flags:")?, 8).ok()
    };
    procfs::numbers_in(&format!("/proc/{process}/fdinfo"))
        .filter_map(flags_of)
        .any(|flags| flags & libc::O_DIRECT != 0 && flags & libc::O_ACCMODE != libc::O_WRONLY)
}

/// A page that the kernel has filled has a twin, and no other can be pinned.
fn may_be_pinned(inode: &Inode, views: &[View]) -> bool {
    let twins = &inode.state.lock().twins;
    views.iter().any(|view| twins.has_any(&view.bytes))
}

/// Gives the parts of the views whose pages have stayed in the cache.
fn reclaim(file: &File, inode: &Inode, mut views: Vec<View>) -> io::Result<Vec<View>> {
    let mut attempts = 0;
    loop {
        let mut left = Vec::new();
        for view in &views {
            sk_sys::write_back::complete_within(file.as_fd(), view.bytes.clone())?;
            // It fails if the process or the mapping has gone, and the page is then evicted like any other.
            _ = sk_sys::write_back::page_out(view.process, view.addresses());
            let mut outcome = Outcome::default();
            outcome.evict(file, view.bytes.clone())?;
            left.extend(outcome.spared.iter().filter_map(|spared| view.within(spared)));
        }
        views = left;
        // A page stays while we serve a read or a write-back of it, however long that takes.
        let is_served = |page: Range<u64>| inode.state.lock().exposure.is_busy(page.start / PAGE_BYTES);
        attempts += u32::from(views.iter().any(|view| !by_page(&view.bytes).any(is_served)));
        if views.is_empty() || attempts == RECLAIM_ATTEMPTS {
            return Ok(views);
        }
        std::thread::sleep(RECLAIM_INTERVAL);
    }
}

fn fail_handles(inode: &Inode) {
    tracing::warn!(
        inode = %inode.id,
        "a mapped page had to be dropped while an O_DIRECT read may have been filling it, so the file's users get EIO or SIGBUS"
    );
    inode.state.lock().losses.add(FileError::Unreadable);
}

/// All of these block their thread.
impl DirectReaders {
    pub fn new(prober: Arc<Prober>, runtime: Handle) -> Self {
        Self { prober, runtime }
    }

    /// Takes the pages with any of these bytes out of the cache. `drop` does so without regard to pins.
    pub fn remove_pages(&self, inode: &Arc<Inode>, bytes: Range<u64>, drop: impl Fn(Range<u64>)) {
        let views = self.views(inode, &bytes);
        if views.is_empty() {
            drop(bytes.clone());
            // A direct reader may have come meanwhile.
            if self.fail_if_pinnable(inode, &bytes) {
                drop(bytes);
            }
            return;
        }
        gaps(bytes, views.iter().map(|view| view.bytes.clone())).into_iter().for_each(&drop);
        let (of, wanted) = (inode.clone(), views.clone());
        let reclaiming = self.prober.with_file(inode.id, move |file| reclaim(file, &of, wanted));
        let stayed = self.runtime.block_on(async { tokio::time::timeout(RECLAIM_TIMEOUT, reclaiming).await });
        let stayed = stayed.ok().flatten().unwrap_or(views);
        if may_be_pinned(inode, &stayed) {
            // Before the drop, so that the next use of the page gets no old bytes.
            fail_handles(inode);
        }
        stayed.into_iter().for_each(|view| drop(view.bytes));
    }

    /// For pages that go without regard to pins. Says whether it has failed the file's handles.
    pub fn fail_if_pinnable(&self, inode: &Inode, bytes: &Range<u64>) -> bool {
        let is_in_doubt = may_be_pinned(inode, &self.views(inode, bytes));
        if is_in_doubt {
            fail_handles(inode);
        }
        is_in_doubt
    }

    fn views(&self, inode: &Inode, bytes: &Range<u64>) -> Vec<View> {
        let pages = whole_pages(&(bytes.start..bytes.end.min(WHOLE_FILE.end)));
        let views_of = |process: u32| {
            let mappings = Maps::open(process as i32).and_then(|maps| maps.shared_within(&(0..u64::MAX)));
            (mappings.unwrap_or_default().into_iter())
                .filter(|it| {
                    it.is_writable() && it.inode == inode.id.0 && Some(it.device) == self.prober.device()
                })
                .map(move |it| View {
                    process,
                    bytes: it.offset..it.offset + it.bytes(),
                    address: it.range.start,
                })
        };
        let readers = possible_mappers(inode).into_iter().filter(|&process| is_direct_reader(process));
        readers.flat_map(views_of).filter_map(|view| view.within(&pages)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_outside_the_views_is_left_to_an_ordinary_drop() {
        assert_eq!(gaps(5..100, [40..60, 0..10, 45..50, 55..70].into_iter()), [10..40, 70..100]);
        assert_eq!(gaps(5..100, [90..110, 20..30].into_iter()), [5..20, 30..90]);
    }
}
