//! Takes a batch out of its process, so that no store to it is lost. There are two ways.
//!
//! The frame of an [exclusive](crate::table::Region::is_exclusive) page is *held*, the page is dropped, and only then is
//! the frame read. That costs one TLB shootdown for the whole batch, and stops no store to any other page.
//!
//! A store to any other page might replace its frame. So that is write-protected, copied and then dropped. One call protects
//! a whole span, the pages between the victims too, and another lifts that again.

use std::io;
use std::ops::Range;

use sk_protocol::page::PAGE_BYTES;

use super::victims::{Batch, Method, Victims};
use crate::cache::Cache;
use crate::host::Fatal;
use crate::policy::Heuristic;
use crate::process::{HeldFrames, Process};
use crate::table::{Page, REGION, overlap, runs};

/// Protecting the pages in a wider gap, and lifting that, costs more than another TLB shootdown.
const WIDEST_GAP: u64 = 256;

#[derive(Default)]
pub struct Detached {
    /// Each with the index of its part, in the order of their places in the buffer.
    pub suspects: Vec<(usize, Page)>,
    /// How many of them the buffer has. The frames of the others are held.
    pub copied: usize,
    frames: Option<Box<dyn HeldFrames>>,
    /// The pages whose contents are unknown, and which the process still has.
    pub kept: Vec<Range<Page>>,
    /// Some of the job's cached pages have been through a fork.
    may_be_shared: bool,
}

pub fn run(cache: &Cache, batch: &Batch, buffer: &mut [u8]) -> Detached {
    let (process, may_be_shared) = (&*batch.space.process, cache.budget.doubtful() > 0);
    let mut detached = Detached { may_be_shared, ..Detached::default() };
    let list = || batch.parts.iter().map(|part| exclusive_suspects(cache, batch, part)).collect::<Vec<_>>();
    let (exclusive, mut to_lift) = (list(), Vec::new());
    let mut to_hold = Vec::new();
    for (index, (part, exclusive)) in batch.parts.iter().zip(&exclusive).enumerate() {
        let (held, others) = choose_ways(&part.suspects, exclusive);
        to_lift.extend(detached.copy(batch, index, &others, buffer));
        to_hold.push(held);
    }
    let held: Vec<_> = to_hold.iter().flat_map(|pages| runs(pages.iter().copied())).collect();
    // A fill may complete a region before its frames are held. From then on the kernel leaves them alone.
    let hold = || process.hold_and_drop(&held, &detached.leaving(batch), &|| list() == exclusive);
    let (frames, kept) = (!held.is_empty()).then(hold).flatten().unzip();
    for (index, pages) in to_hold.iter().enumerate() {
        match frames {
            Some(_) => detached.suspects.extend(pages.iter().map(|&page| (index, page))),
            None => to_lift.extend(detached.copy(batch, index, pages, buffer)),
        }
    }
    detached.frames = frames;
    if batch.method != Method::Copy {
        match kept.unwrap_or_else(|| process.drop_pages(&detached.leaving(batch))) {
            Ok(kept) => detached.kept.extend(kept),
            Err(error) => detached.give_up(cache, batch, error),
        }
        to_lift.iter().for_each(|pages| _ = process.unprotect(pages));
    }
    detached
}

/// Splits suspects into those whose frames are to be held, and those that are to be protected.
///
/// The kernel frees held frames one by one, so a page that protection covers anyway is cheaper to copy.
fn choose_ways(suspects: &[Page], exclusive: &[Page]) -> (Vec<Page>, Vec<Page>) {
    let (mut held, mut protected) = (Vec::<Page>::with_capacity(exclusive.len()), Vec::<Page>::new());
    let mut exclusive = exclusive.iter().peekable();
    for page in suspects {
        if exclusive.next_if_eq(&page).is_some() {
            held.push(*page);
            continue;
        }
        if let Some(&last) = protected.last().filter(|&last| page - last <= WIDEST_GAP) {
            protected.extend(held.drain(held.partition_point(|&held| held < last)..));
        }
        protected.push(*page);
    }
    (held, protected)
}

fn exclusive_suspects(cache: &Cache, batch: &Batch, part: &Victims) -> Vec<Page> {
    if batch.method != Method::Protect || !cache.settings.policies.has(Heuristic::HeldFrames) {
        return Vec::new();
    }
    let (id, mut pages) = (batch.space.id, Vec::with_capacity(part.suspects.len()));
    cache.shards.with(part.protection.pages.start, |locked| {
        // An `mremap` may have completed a region, of which the table has yet to hear.
        if locked.spaces[&id].change.is_none() {
            for group in part.suspects.chunk_by(|a, b| a / REGION == b / REGION) {
                let region = locked.shard.parts[&id].table.region(group[0]).expect("its pages are busy");
                pages.extend(group.iter().filter(|&&page| region.is_exclusive(page)));
            }
        }
    });
    pages
}

/// Unless the pages are to stay, `into` then has contents that no thread can change.
fn protect_and_read(
    process: &dyn Process,
    method: Method,
    may_be_shared: bool,
    pages: &[Page],
    into: &mut [u8],
) -> io::Result<()> {
    let (Some(first), Some(last)) = (pages.first(), pages.last()) else { return Ok(()) };
    let runs = runs(pages.iter().copied());
    if method != Method::Copy {
        process.protect(&(*first..last + 1)).or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Err(error),
            _ => runs.iter().try_for_each(|run| process.protect(run)),
        })?;
    } else if may_be_shared {
        return process.read_shared(&runs, into);
    }
    process.read(&runs, into)
}

impl Detached {
    pub fn is_kept(&self, page: Page) -> bool {
        self.kept.iter().any(|run| run.contains(&page))
    }

    /// Copies some suspects of one part to the next places in `buffer`, and returns where protection is to be lifted afterwards.
    fn copy(&mut self, batch: &Batch, part: usize, pages: &[Page], buffer: &mut [u8]) -> Vec<Range<Page>> {
        let spans = pages.chunk_by(|a, b| b - a <= WIDEST_GAP);
        spans.flat_map(|pages| self.copy_span(batch, part, pages, buffer)).collect()
    }

    fn copy_span(
        &mut self,
        batch: &Batch,
        part: usize,
        pages: &[Page],
        buffer: &mut [u8],
    ) -> Vec<Range<Page>> {
        let into = &mut buffer[self.copied * PAGE_BYTES..][..pages.len() * PAGE_BYTES];
        if protect_and_read(&*batch.space.process, batch.method, self.may_be_shared, pages, into).is_err() {
            self.kept.extend(runs(pages.iter().copied()));
        }
        self.suspects.extend(pages.iter().map(|&page| (part, page)));
        self.copied += pages.len();
        match *pages {
            [first, .., last] if last - first >= pages.len() as u64 => {
                let protected =
                    batch.parts[part].to_lift.iter().map(|pages| overlap(pages, &(first..last + 1)));
                protected.filter(|pages| !pages.is_empty()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// All the victims but those that could not be copied.
    fn leaving(&self, batch: &Batch) -> Vec<Range<Page>> {
        let of_part = |part: &Victims| {
            let mut pages = [&part.clean[..], &part.suspects].concat();
            pages.retain(|&page| !self.is_kept(page));
            pages.sort_unstable();
            runs(pages)
        };
        batch.parts.iter().flat_map(of_part).collect()
    }

    /// Sees to it that `buffer` has the first `count` suspects.
    pub fn copy_until(&mut self, cache: &Cache, batch: &Batch, count: usize, buffer: &mut [u8]) {
        if let Some(frames) = self.frames.as_mut().filter(|_| count > self.copied) {
            let outcome = frames.read(&mut buffer[self.copied * PAGE_BYTES..count * PAGE_BYTES]);
            self.copied = count;
            outcome.unwrap_or_else(|error| self.give_up(cache, batch, error));
        }
    }

    /// We cannot tell which pages are gone, or what they held, so the job's memory is unknown.
    fn give_up(&mut self, cache: &Cache, batch: &Batch, error: io::Error) {
        if cache.shards.with_space(batch.space.id, |space| space.is_closing) == Some(false) {
            cache.host.kill(Fatal::NotEvicted(error));
        }
        self.kept = batch.parts.iter().map(|part| part.protection.pages.clone()).collect();
    }
}
