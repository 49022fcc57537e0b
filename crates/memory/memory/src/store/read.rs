//! Reading pages, whatever their form.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sk_protocol::memory::{Found, JobKey};
use sk_protocol::page::{DigestKey, PageVersion};

use super::contents::Contents;
use super::region::Region;
use super::{Page, Shards, Store, in_one_region};

/// Frames for cold pages are short only while other answers that hold some are being sent.
const FRAMES_RETRY: Duration = Duration::from_micros(200);
const REGIONS_AT_ONCE: usize = 16;
const CHECKED_AT_ONCE: usize = 128;

/// The pages of a read that are not plain or were found under an earlier stay, each with its place in the read.
type Cold<F> = Vec<(usize, Contents<F>)>;

/// A page's contents, with the stay under which they were found and that stay's key.
type InStay<C> = (JobKey, DigestKey, C);

pub struct Ready<F> {
    pub frames: Vec<Option<F>>,
    /// The kernel may read lent frames after we have freed them. A reader bears that once, and asks again. So frames are
    /// lent only from regions in which no move has ever begun, and never those made for one answer.
    pub may_lend: bool,
}

impl<F: Page> Store<F> {
    /// Gives `None` if it would have to wait, as for the disk. Then call [`Self::read`] where waiting harms nobody.
    pub fn try_read(&self, job: JobKey, pages: &[PageVersion]) -> Option<Ready<F>> {
        let (Ready { frames, may_lend }, cold) = self.look_up(job, pages);
        let needs_disk = cold.iter().any(|(_, contents)| matches!(contents, Contents::Spilled(_)));
        if needs_disk { None } else { Some(Ready { frames: self.complete(frames, &cold)?, may_lend }) }
    }

    /// Does not check contents: the reader will. The frames must not be lent.
    ///
    /// Gives `None` after a short pause if frames are short, since the caller may be the one who has to free them.
    pub fn read(&self, job: JobKey, pages: &[PageVersion]) -> Option<Vec<Option<F>>> {
        let (ready, cold) = self.look_up(job, pages);
        let frames = self.complete(ready.frames, &cold);
        if frames.is_none() {
            std::thread::sleep(FRAMES_RETRY);
        }
        frames
    }

    /// Gives pages only if they are intact. A corrupt one is thrown away, and is wanted from then on.
    ///
    /// This does not count as a use, and may wait for the disk. Drop each frame before taking the next, or
    /// several callers could hold all the frames that cold pages may have, and wait for more.
    pub fn read_checked(&self, job: JobKey, pages: &[PageVersion]) -> impl Iterator<Item = Result<F, Found>> {
        let runs = pages.chunk_by(in_one_region).flat_map(|run| run.chunks(CHECKED_AT_ONCE));
        runs.flat_map(move |run| self.check_run(job, run))
    }

    fn check_run(&self, job: JobKey, pages: &[PageVersion]) -> Vec<Result<F, Found>> {
        let group = self.group_of(job.attempt, pages[0].number.region());
        let shards = self.shards(group);
        let look_up = |&page| {
            let own =
                || shards.get(&job).and_then(|shard| Some((job, shard.digest_key, shard.contents(page)?)));
            find_in_stays(&shards, job, page)
                .or_else(own)
                .map(|(stay, key, contents)| (stay, key, contents.clone()))
        };
        let found: Vec<_> = pages.iter().map(look_up).collect();
        drop(shards);
        let mut frames =
            retry(|| self.load(found.iter().flatten().map(|(.., contents)| contents))).into_iter();
        let check = |(&page, found): (&PageVersion, &Option<InStay<Contents<F>>>)| {
            let &(job, digest_key, ref contents) = found.as_ref().ok_or(Found::Absent)?;
            let intact = frames.next().flatten().filter(|frame| page.matches(digest_key, frame));
            if intact.is_none() && contents.is_here() {
                tracing::warn!(job = %job.attempt.job, page = %page.number, "found a corrupt page");
                if matches!(contents, Contents::Spilled(_)) {
                    self.media.note_corrupt_slot();
                }
                if let Some(shard) = self.shards_mut(group).get_mut(&job)
                    && shard.contents(page).is_some_and(|now| now.is_same(contents))
                {
                    shard.set_contents(page, Contents::Wanted);
                }
            }
            intact.ok_or(Found::Damaged)
        };
        pages.iter().zip(&found).map(check).collect()
    }

    /// A page is half a dozen cache misses away, each behind the last. So each step is taken for several pages before
    /// the next, and their misses overlap. Locks and handles, whose atomic operations stall the CPU, are steps apart.
    fn look_up(&self, job: JobKey, pages: &[PageVersion]) -> (Ready<F>, Cold<F>) {
        let mut may_lend = true;
        let (mut frames, mut cold, mut missing) = (Vec::with_capacity(pages.len()), Vec::new(), Vec::new());
        self.with_regions(job, pages, |runs, regions| {
            let each =
                runs.iter().zip(regions).flat_map(|(run, region)| run.iter().map(move |page| (page, region)));
            let newest: Vec<_> =
                each.clone().map(|(page, region)| region?.newest(page.number.slot())).collect();
            let found = each
                .zip(newest)
                .map(|((page, region), newest)| Some((region?, region?.contents_from(newest, page.digest)?)));
            let found: Vec<_> = found.collect();
            for region in regions.iter().flatten() {
                region.used.note();
                may_lend &= !region.has_moved.load(Ordering::Relaxed);
            }
            for found in found {
                frames.push(match found {
                    Some((_, Contents::Held(frame))) => Some(frame.clone()),
                    Some((region, contents)) if contents.is_here() => {
                        region.cold_reads.fetch_add(1, Ordering::Relaxed);
                        cold.push((frames.len(), contents.clone()));
                        None
                    }
                    _ => {
                        missing.push(frames.len());
                        None
                    }
                });
            }
        });
        for (place, page) in missing.into_iter().map(|place| (place, pages[place])) {
            let shards =
                self.groups[self.group_of(job.attempt, page.number.region()).index()].read_recursive();
            if let Some((.., contents)) = find_in_stays(&shards, job, page) {
                cold.push((place, contents.clone()));
            }
        }
        (Ready { frames, may_lend }, cold)
    }

    /// Loads into the CPU's cache what a write of these pages will change, overlapping the misses as a read does.
    /// Returns how many regions the write will add.
    pub fn prefetch_records(&self, job: JobKey, pages: &[PageVersion]) -> usize {
        let mut new_regions = 0;
        self.with_regions(job, pages, |runs, regions| {
            new_regions += regions[..runs.len()].iter().filter(|region| region.is_none()).count();
            let runs = || runs.iter().zip(regions).filter_map(|(run, region)| Some((run, region?)));
            runs().for_each(|(_, region)| _ = std::hint::black_box(region.sole_space()));
            let mut newest = Vec::with_capacity(pages.len());
            for (run, region) in runs() {
                newest.extend(run.iter().map(|page| (region, region.newest(page.number.slot()))));
            }
            for (region, index) in newest {
                std::hint::black_box(index.map(|index| region.contents_at(index).is_here()));
            }
        });
        new_regions
    }

    /// Cuts the pages into runs that lie in one region each, and shows `visit` several at a time, with their regions.
    fn with_regions(
        &self,
        job: JobKey,
        pages: &[PageVersion],
        mut visit: impl FnMut(&[&[PageVersion]], [Option<&Region<F>>; REGIONS_AT_ONCE]),
    ) {
        let runs: Vec<_> = pages.chunk_by(in_one_region).collect();
        for (turn, runs) in runs.chunks(REGIONS_AT_ONCE).enumerate() {
            if turn > 0 {
                self.media.give_way();
            }
            let numbers = runs.iter().map(|run| run[0].number.region());
            // A writer holds one lock and waits for no other, and these do not queue behind one that waits.
            let lock = |number| self.groups[self.group_of(job.attempt, number).index()].read_recursive();
            let groups = step(numbers.clone().map(lock).map(Some));
            let shards = step(groups.iter().map(|group| group.as_ref()?.get(&job)));
            visit(runs, step(shards.iter().zip(numbers).map(|(shard, number)| (*shard)?.region(number))));
        }
    }

    fn complete(&self, mut frames: Vec<Option<F>>, cold: &Cold<F>) -> Option<Vec<Option<F>>> {
        if !cold.is_empty() {
            let loaded = self.load(cold.iter().map(|(_, contents)| contents))?;
            cold.iter().zip(loaded).for_each(|(&(place, _), frame)| frames[place] = frame);
        }
        Some(frames)
    }

    /// A plain frame for each page that can be read. Gives `None` if frames are short.
    pub(super) fn load<'a>(&self, pages: impl Iterator<Item = &'a Contents<F>>) -> Option<Vec<Option<F>>>
    where
        F: 'a,
    {
        let (mut frames, mut compressed, mut spilled) = (Vec::new(), Vec::new(), Vec::new());
        for (place, contents) in pages.enumerate() {
            frames.push(None);
            match contents {
                Contents::Held(frame) => frames[place] = Some(frame.clone()),
                Contents::Compressed(page) => compressed.push((place, page)),
                Contents::Spilled(slot) => spilled.push((slot.number(), place)),
                Contents::Wanted | Contents::Lost => {}
            }
        }
        spilled.sort_unstable();
        // For each new frame, the page that it is, if that could be read.
        let mut places = Vec::new();
        let made = self.media.make_frames(compressed.len() + spilled.len(), &mut |buffers| {
            let (unpacked, mut buffers) = buffers.split_at_mut(compressed.len());
            for (&(place, page), buffer) in compressed.iter().zip(unpacked) {
                places.push(page.unpack(buffer).then_some(place));
                self.media.give_way();
            }
            for run in spilled.chunk_by(|one, next| one.0 + 1 == next.0) {
                let buffers = buffers.split_off_mut(..run.len()).expect("a frame a page");
                let is_read = self.media.read(run[0].0, buffers).is_ok();
                places.extend(run.iter().map(|&(_, place)| is_read.then_some(place)));
            }
        })?;
        for (frame, place) in made.into_iter().zip(places) {
            place.into_iter().for_each(|place| frames[place] = Some(frame.clone()));
        }
        Some(frames)
    }
}

/// A node that was away while the job moved or resumed has its pages under an earlier stay, and that may be their last
/// copy. A read names each page by its digest, so it can get no stale one, and only what `Inherit` would give it.
fn find_in_stays<F: Page>(
    shards: &Shards<F>,
    job: JobKey,
    page: PageVersion,
) -> Option<InStay<&Contents<F>>> {
    let is_earlier =
        |key: &JobKey| key.attempt < job.attempt && key.attempt.at_stay(0) == job.attempt.at_stay(0);
    let stays = shards.range(..=job).rev().take_while(|(key, _)| key.attempt.job == job.attempt.job);
    stays.filter(|&(key, _)| *key == job || is_earlier(key)).find_map(|(&key, shard)| {
        Some((key, shard.digest_key, shard.contents(page).filter(|contents| contents.is_here())?))
    })
}

fn step<T>(mut results: impl Iterator<Item = Option<T>>) -> [Option<T>; REGIONS_AT_ONCE] {
    std::array::from_fn(|_| results.next().flatten())
}

fn retry<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    loop {
        match attempt() {
            Some(result) => return result,
            None => std::thread::sleep(FRAMES_RETRY),
        }
    }
}
