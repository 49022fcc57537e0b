//! Moving pages from one form to another.
//!
//! Contents never change, so a move copies them with no lock held, and then swaps the handles of those that are still
//! as it found them. Until then the old form serves reads. No other node is involved, and both keep their copies.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use sk_protocol::memory::JobKey;
use sk_protocol::page::{DigestKey, PAGE_BYTES, PageVersion};

use super::contents::{Compressed, Contents, Form};
use super::region::Region;
use super::shard::page_of;
use super::versions::Version;
use super::{Page, Store};

/// A batch holds its pages twice for a moment, in frames that reads could otherwise use.
const BATCH_PAGES: usize = 128;

/// Gives all of a region's pages that can take it a new form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub job: JobKey,
    pub region: u64,
    pub to: Form,
}

/// Some pages of a move, as they were when it began.
pub struct Batch<F> {
    of: Move,
    digest_key: DigestKey,
    pages: Vec<(PageVersion, Contents<F>)>,
}

/// A batch with each page's new form, which is `None` where it did not compress.
pub struct Converted<F> {
    batch: Batch<F>,
    results: Vec<Option<Contents<F>>>,
}

impl<F: Page> Store<F> {
    pub fn begin_move(&self, of: Move) -> Vec<Batch<F>> {
        let shards = self.shards(self.group_of(of.job.attempt, of.region));
        let found = shards.get(&of.job).and_then(|shard| Some((shard.digest_key, shard.region(of.region)?)));
        let Some((digest_key, region)) = found else {
            return Vec::new();
        };
        region.has_moved.store(true, Ordering::Relaxed);
        region.cold_reads.store(0, Ordering::Relaxed);
        let repacks = of.to == Form::Compressed && is_fragmented(region);
        let moves = |version: &&Version<F>| match (&version.contents, of.to) {
            (Contents::Held(_), Form::Compressed) => !version.is_incompressible,
            (Contents::Compressed(_), Form::Compressed) => repacks,
            (Contents::Held(_) | Contents::Compressed(_), Form::Spilled) => true,
            (Contents::Compressed(_) | Contents::Spilled(_), Form::Plain) => true,
            _ => false,
        };
        // Pages that only checkpoints have go to disk before the rest, and stay there.
        let live = region.live_versions();
        let is_kept =
            |version: &&Version<F>| live.as_ref().is_some_and(|live| !live.contains(&version.digest.0));
        let only_kept = of.to == Form::Spilled && region.versions().filter(moves).any(|it| is_kept(&it));
        let mut pages = region
            .versions()
            .filter(moves)
            .filter(|version| of.to == Form::Compressed || is_kept(version) == only_kept)
            .map(|version| (page_of(of.region, version), version.contents.clone()));
        let next_batch = || Some(Batch { of, digest_key, pages: pages.by_ref().take(BATCH_PAGES).collect() });
        std::iter::from_fn(next_batch).take_while(|batch| !batch.pages.is_empty()).collect()
    }

    /// Gives `None` if there is no room for the new form, or the disk fails. The old form then stays.
    pub fn convert(&self, batch: Batch<F>) -> Option<Converted<F>> {
        let mut frames = self.load(batch.pages.iter().map(|(_, contents)| contents))?;
        // What a bad disk gives back must not go on counting as a copy, in a frame where nothing points to the disk.
        for ((page, contents), frame) in batch.pages.iter().zip(&mut frames) {
            if matches!(contents, Contents::Spilled(_))
                && frame.take_if(|frame| !page.matches(batch.digest_key, frame)).is_some()
            {
                self.media.note_corrupt_slot();
            }
        }
        let readable: Vec<&[u8]> = frames.iter().flatten().map(|frame| &frame[..]).collect();
        let converted: Vec<_> = match batch.of.to {
            Form::Plain => frames.iter().flatten().map(|frame| Some(Contents::Held(frame.clone()))).collect(),
            Form::Compressed => {
                let packed = Compressed::pack(&readable, &*self.media)?;
                packed.into_iter().map(|page| page.map(Contents::Compressed)).collect()
            }
            Form::Spilled => self.spill(&readable)?,
        };
        let mut converted = converted.into_iter();
        let result = |frame: &Option<F>| match frame {
            Some(_) => converted.next(),
            None => Some(Some(Contents::Wanted)),
        };
        Some(Converted { results: frames.iter().map_while(result).collect(), batch })
    }

    /// Spills as many as there is room for.
    fn spill(&self, mut pages: &[&[u8]]) -> Option<Vec<Option<Contents<F>>>> {
        let slots = self.slots.take(pages.len());
        for run in slots.chunk_by(|one, next| one.number() + 1 == next.number()) {
            self.media.write(run[0].number(), pages.split_off(..run.len())?).ok()?;
        }
        Some(slots.into_iter().map(|slot| Some(Contents::Spilled(slot))).collect())
    }

    /// Returns how many pages have made each of [`Form::MOVES`].
    pub fn finish_move(&self, Converted { batch, results }: Converted<F>) -> [u64; Form::MOVES.len()] {
        let Move { job, region, .. } = batch.of;
        let mut shards = self.shards_mut(self.group_of(job.attempt, region));
        let Some(shard) = shards.get_mut(&job) else { return [0; _] };
        let mut moved = [0; _];
        for ((page, old), result) in batch.pages.iter().zip(results) {
            shard.change(*page, |version| match result {
                // It was found corrupt meanwhile, or has been replaced by a good copy.
                _ if !version.contents.is_same(old) => {}
                Some(contents) => {
                    let forms = old.form().zip(contents.form());
                    let kind = Form::MOVES.iter().position(|&(from, to, _)| forms == Some((from, to)));
                    kind.into_iter().for_each(|kind| moved[kind] += 1);
                    version.contents = contents;
                }
                None => version.is_incompressible = true,
            });
        }
        moved
    }
}

/// Whether so many compressed pages have died that packing the rest again would free a good share of their frames.
fn is_fragmented<F: Page>(region: &Region<F>) -> bool {
    let mut frames = BTreeSet::new();
    for version in region.versions() {
        if let Contents::Compressed(page) = &version.contents {
            frames.extend(page.frames().map(|frame| frame.as_ptr()));
        }
    }
    let counts = region.counts();
    let needed =
        counts.compressed_bytes as usize / PAGE_BYTES + (counts.compressed as usize).div_ceil(BATCH_PAGES);
    frames.len() > needed + needed / 4
}
